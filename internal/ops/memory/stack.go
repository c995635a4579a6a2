package memory

import "runtime"

// GrowStack gives a new goroutine a 16 KiB stack in one step, while there is almost nothing to copy.
// An RPC otherwise doubles its stack two or three times, and each time the runtime adjusts every frame.
//
//go:noinline
func GrowStack() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}
