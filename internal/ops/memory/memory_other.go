//go:build !linux

package memory

func allocateHugeBlocks(uint64) [][]byte { return nil }

func getMachineBytes() int64 { return defaultMachineBytes }

func collapsePages([]byte) {}
