//go:build !linux

package memory

func allocateHugeBlocks(uint64) [][]byte { return nil }
