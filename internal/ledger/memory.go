package ledger

import "github.com/pomona-consortium/pomona/internal/ops/memory"

const (
	// gcPercent is below Go's default because the heap is mostly columns, sets and
	// log entries, which hold no pointers and cost little to mark. It is the
	// maximum: memory.LimitHeapHeadroom lowers it as those grow.
	gcPercent = 80
	// ballastBytes counts as live heap. Without it, a node with few patients and
	// many transactions would collect many times a second.
	ballastBytes = 192 << 20
	// hugePageBytes covers the heap of a node that holds all of the consortium's patients.
	hugePageBytes = 3 << 30
)

// moveColumnsToHugePages halves the cost of a sparse debit, most of which is otherwise TLB misses.
func moveColumnsToHugePages(balances []uint64, policyIDs []uint8) {
	go func() {
		memory.MoveToHugePages(balances)
		memory.MoveToHugePages(policyIDs)
	}()
}
