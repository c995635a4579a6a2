// Package timeslice lowers the wake-up latency of a process that shares its CPUs with busy ones.
//
// Linux lets a running thread finish its time slice, about 3 ms, before a thread that has just woken runs,
// and a transaction needs tens of wake-ups in sequence. From Linux 6.12 on, a thread can request a shorter
// slice, and then preempts those with a longer one. It needs no privilege, and its share of the CPU
// time stays the same. journal/tail-latency.md has the measurements.
package timeslice

// RequestShortSlices applies to the current process, and to the threads and processes that it starts. It
// does nothing on other systems, or under another scheduling policy than the default.
func RequestShortSlices() { shortenThreadSlices() }

// SlowMonitorThread reduces the polling of the Go runtime's monitor thread in a process that syncs
// often. It does nothing on other systems, or in a program that uses cgo. See journal/node-loop.md.
func SlowMonitorThread() { slowMonitorThread() }
