package generator

import "time"

// The processes of a run exchange time zero as a wall-clock time, and then each uses its monotonic clock.

// readClocks returns the current time, with a wall-clock and a monotonic reading of the same instant.
// A thread that is preempted within time.Now gets readings that are milliseconds apart.
func readClocks() time.Time {
	const maxSkew = 20 * time.Microsecond
	for {
		if before, now := time.Now(), time.Now(); time.Since(before) <= maxSkew {
			return now
		}
	}
}

// addMonotonicReading converts a time from another process, which has only a wall-clock reading.
func addMonotonicReading(instant time.Time) time.Time {
	now := readClocks()
	return now.Add(instant.Sub(now))
}
