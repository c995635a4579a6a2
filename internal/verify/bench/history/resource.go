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
