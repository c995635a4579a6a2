//go:build !linux

package blockfile

func enableDirectIO(uintptr) {}

func allocateSpace(uintptr, int64) error { return nil }
