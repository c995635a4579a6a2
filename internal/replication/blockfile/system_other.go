//go:build !linux

package blockfile

func enableDirectIO(uintptr) {}

func allocateSpace(uintptr, int64, int64) error { return nil }

func punchHole(uintptr, int64, int64) error { return nil }

func truncateFile(uintptr, int64) error { return nil }
