// Package memory adjusts how the Go runtime uses memory. The collector's settings affect the whole process, so
// only its entry point changes them. journal/aggregator-speed.md has the measurements.
package memory

import (
	"runtime"
	"unsafe"
)

// UseHugePages asks the kernel to back the heap and its further growth with huge pages, up to maxBytes and a quarter
// of the machine's memory. That spares most page faults and TLB misses, which cost several times more in a
// virtual machine. Memory is still committed only on first use.
// It does nothing if the process may not map twice that size.
//
// The runtime has no such setting. But it never unmaps its heap and reuses the lowest free address
// first, so advice on the mapping of some blocks outlives the blocks.
func UseHugePages(maxBytes uint64) {
	allocateHugeBlocks(maxBytes)
	runtime.GC()
}

// MoveToHugePages asks the kernel to back the aligned 2 MiB ranges within elements with huge pages now. It changes no
// element, and other goroutines may use them meanwhile. Unlike [UseHugePages], it affects no later allocation.
func MoveToHugePages[Element uint8 | uint64](elements []Element) {
	const hugePageBytes = 2 << 20
	start := unsafe.Pointer(unsafe.SliceData(elements))
	data := unsafe.Slice((*byte)(start), uintptr(len(elements))*unsafe.Sizeof(Element(0)))
	for offset := int(-uintptr(start) % hugePageBytes); offset+hugePageBytes <= len(data); offset += hugePageBytes {
		collapsePages(data[offset : offset+hugePageBytes])
	}
}
