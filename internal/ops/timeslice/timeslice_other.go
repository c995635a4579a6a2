//go:build !linux

package timeslice

func shortenThreadSlices() {}

func slowMonitorThread() {}
