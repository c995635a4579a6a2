package replication

import "time"

const (
	// A flush costs flushCost of credit. Credit accrues with time, and each proposal or read adds requestCredit.
	flushCost     = 4 * time.Millisecond
	requestCredit = flushCost / 16
	// maxCredit lets an idle node answer a burst of dependent requests without delay.
	maxCredit = 64 * flushCost
)

// flushPacer bounds the share of the CPU that flushes take, by making their rate follow the load.
//
// A flush costs a sync and a message to each peer, which is as much as applying dozens of commands.
// With a fast disk, flushing whenever the log is idle would spend several cores on batches of one
// or two commands. So each flush must be paid for, by enough requests or by elapsed time. A lightly
// loaded node always has credit, and so has one whose batches are large. In between, a request waits
// for at most flushCost. journal/node-loop.md has the measurements.
type flushPacer struct {
	// emptyTime is when the credit was zero, had all of it accrued with time.
	emptyTime time.Time
}

func (pacer *flushPacer) addRequests(count int) {
	pacer.emptyTime = pacer.emptyTime.Add(-time.Duration(count) * requestCredit)
}

// getDelay returns the time until the credit covers a flush, which is not positive if it already does.
func (pacer *flushPacer) getDelay(now time.Time) time.Duration {
	if now.Sub(pacer.emptyTime) > maxCredit {
		pacer.emptyTime = now.Add(-maxCredit)
	}
	return flushCost - now.Sub(pacer.emptyTime)
}

func (pacer *flushPacer) chargeFlush() { pacer.emptyTime = pacer.emptyTime.Add(flushCost) }
