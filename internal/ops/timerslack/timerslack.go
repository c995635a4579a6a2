// Package timerslack sets how late the kernel may wake a sleeping thread.
package timerslack

// SlowMonitorThread reduces the polling of the Go runtime's monitor thread in a process that syncs
// often. It does nothing on other systems, or in a program that uses cgo. See journal/node-loop.md.
func SlowMonitorThread() { slowMonitorThread() }
