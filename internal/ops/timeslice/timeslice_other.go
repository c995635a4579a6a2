//go:build !linux

package timeslice

func shortenThreadSlices() {}
