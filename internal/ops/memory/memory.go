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
func UseHugePages(maxBytes uint64) { adviseHeap(maxBytes) }

// addressRange is the bytes from start up to end. The zero value is empty.
type addressRange struct{ start, end uintptr }

// adviseHeap is [UseHugePages], and returns the advised range.
func adviseHeap(maxBytes uint64) addressRange {
	_, heap := allocateHugeBlocks(maxBytes)
	runtime.GC()
	return heap
}

// collapsePrefix asks the kernel to back the used parts of the first byteCount bytes with huge pages now. Advice does not affect the
// pages that were in use before it, nor a huge page of which the runtime has returned a part. It changes no byte.
func (pages addressRange) collapsePrefix(byteCount uint64) {
	const hugePageBytes, partBytes = 2 << 20, 32 << 20
	end := (pages.start + uintptr(min(byteCount, uint64(pages.end-pages.start)))) &^ (hugePageBytes - 1)
	for start := (pages.start + hugePageBytes - 1) &^ (hugePageBytes - 1); start < end; start += partBytes {
		collapsePages(addressRange{start, min(start+partBytes, end)})
	}
}

// MoveToHugePages asks the kernel to back the aligned 2 MiB ranges within elements with huge pages now. It changes no
// element, and other goroutines may use them meanwhile. Unlike [UseHugePages], it affects no later allocation.
func MoveToHugePages[Element uint8 | uint64](elements []Element) {
	start, byteCount := uintptr(unsafe.Pointer(unsafe.SliceData(elements))), uintptr(len(elements))*unsafe.Sizeof(Element(0))
	addressRange{start, start + byteCount}.collapsePrefix(uint64(byteCount))
}
