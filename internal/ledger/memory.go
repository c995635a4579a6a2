package ledger

const (
	// gcPercent is below Go's default because the heap is mostly columns, sets and
	// log entries, which hold no pointers and cost little to mark. A lower value
	// raises the p99 latency, because each collection delays commands by tens of milliseconds.
	gcPercent = 80
	// ballastBytes counts as live heap. Without it, a node with few patients and
	// many transactions would collect many times a second.
	ballastBytes = 192 << 20
)
