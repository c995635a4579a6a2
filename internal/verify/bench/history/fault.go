package history

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// RecoveryGracePeriod is how long a fault window lasts after its fault has ended.
const RecoveryGracePeriod = 10 * time.Second

// Fault is when one fault of the workload was in effect.
type Fault struct {
	HasFired   bool
	Onset, End time.Duration
}

// IsActiveDuring reports whether the fault itself overlaps the interval from begin to end.
func (fault Fault) IsActiveDuring(begin, end time.Duration) bool {
	return fault.HasFired && begin <= fault.End && end >= fault.Onset
}

// IsWindowOpenDuring reports whether the fault's window overlaps the interval from begin to end.
func (fault Fault) IsWindowOpenDuring(begin, end time.Duration) bool {
	return fault.IsActiveDuring(begin-RecoveryGracePeriod, end)
}

// HasOnsetDuring reports whether the fault began in the interval from begin to end.
func (fault Fault) HasOnsetDuring(begin, end time.Duration) bool {
	return fault.HasFired && begin <= fault.Onset && fault.Onset <= end
}

// IsHospitalFaulty reports whether a fault of the hospital overlaps the interval from begin to end.
func IsHospitalFaulty(definition *workload.Workload, faults []Fault, hospital uint16, begin, end time.Duration) bool {
	for index, fault := range faults {
		if definition.Faults[index].Target == (workload.Target{Kind: workload.TargetHospital, Index: int(hospital)}) &&
			fault.IsActiveDuring(begin, end) {
			return true
		}
	}
	return false
}

// FaultLog is written by the fault injector during a run, and read by the generator. It is safe for
// concurrent use. Reads take no lock, because every client makes several in each round.
type FaultLog struct {
	writeMutex sync.Mutex
	faults     atomic.Pointer[[]Fault]
}

// NewFaultLog returns the log of faultCount faults, none of which has fired.
func NewFaultLog(faultCount int) *FaultLog {
	log := &FaultLog{}
	log.faults.Store(new(make([]Fault, faultCount)))
	return log
}

// RecordFault sets the interval of the workload's fault at index. Call it at the onset with the
// planned end, and again with the actual end.
func (log *FaultLog) RecordFault(index int, onset, end time.Duration) {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	faults := slices.Clone(log.ListFaults())
	faults[index] = Fault{HasFired: true, Onset: onset, End: end}
	log.faults.Store(&faults)
}

// ListFaults returns a snapshot of the log, which the caller must not modify.
func (log *FaultLog) ListFaults() []Fault { return *log.faults.Load() }
