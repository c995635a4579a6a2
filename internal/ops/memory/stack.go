package memory

import "runtime"

// usesFrame is never set. As a variable, it makes GrowStack reserve its frame without clearing it.
var usesFrame bool

// GrowStack gives a new goroutine a 16 KiB stack in one step, while there is almost nothing to copy.
// An RPC otherwise doubles its stack two or three times, and each time the runtime adjusts every frame.
// journal/request-cost.md has the measurements.
//
//go:noinline
func GrowStack() {
	if usesFrame {
		var frame [10 << 10]byte
		runtime.KeepAlive(&frame)
	}
}
