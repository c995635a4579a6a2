//go:build !linux

package timerslack

func slowMonitorThread() {}
