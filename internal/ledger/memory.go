package ledger

import "github.com/pomona-consortium/pomona/internal/ops/memory"

var heapOptions = memory.HeapOptions{
	// This is below Go's default because the heap is mostly columns, sets and log entries, which cost little to mark.
	MaxGCPercent:  80,
	MaxExtraBytes: 160 << 20,
	BusyGCPercent: 50,
	// This covers the heap of a node that holds all of the consortium's patients.
	HugePageBytes: 3 << 30,
}

// moveColumnsToHugePages halves the cost of a sparse debit, most of which is otherwise TLB misses.
func moveColumnsToHugePages(balances []uint64, policyIDs []uint8) {
	go func() {
		memory.MoveToHugePages(balances)
		memory.MoveToHugePages(policyIDs)
	}()
}
