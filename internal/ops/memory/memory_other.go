//go:build !linux

package memory

func allocateHugeBlocks(uint64) ([][]byte, addressRange) { return nil, addressRange{} }

func getMachineBytes() int64 { return defaultMachineBytes }

func collapsePages(addressRange) {}
