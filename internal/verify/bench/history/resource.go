package history

import "time"

// Soak is the part of a history that only a soak run has.
type Soak struct {
	Samples []ResourceSample
	// ReplicaCount is the size of each Raft group.
	ReplicaCount int
}

// ResourceSample is the service's use of resources at one instant.
type ResourceSample struct {
	Time time.Duration
	// MemoryBytes adds the resident set sizes, and DiskBytes the sizes of the files in the data directories.
	MemoryBytes, DiskBytes uint64
	// LedgerCPUTime adds the CPU time of all ledger nodes since their first start.
	LedgerCPUTime time.Duration
}

// Counters holds totals by name, either since some start or over an interval.
type Counters map[string]float64

// Machine is what one machine and the processes of the run on it have consumed.
type Machine struct {
	Name string
	// Time is since the Unix epoch in a single reading, and otherwise the interval's length.
	Time      time.Duration
	CPUCount  int
	Counters  Counters
	Processes []Process
}

// Process is one process of a Machine. Its name starts with its role.
type Process struct {
	Name string
	PID  int
	// PeakMemoryBytes is the highest resident size since the process started.
	PeakMemoryBytes uint64
	// Counters is from the kernel. Metrics is from the process, and keyed by a metric's name and label values, joined by spaces.
	Counters, Metrics Counters
}
