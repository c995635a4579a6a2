package receipt

import (
	"bytes"
	"fmt"
	"slices"
)

// A node's key log has the direct transactions whose reservations it has answered, so that a restored ledger does not charge
// their retries again. Those are too many for a file each, so a segment of the log has one receipt on each line, and a
// receipt has all the transactions that arrived during the previous write.
const segmentSuffix = ".keys.jsonl"

// Transactions is a pointer's target, so that [Details] is comparable.
type Transactions []Transaction

// Transaction identifies a reserved direct transaction.
type Transaction struct {
	Hospital       string `json:"hospital,omitempty"`
	Key            string `json:"key"`
	RequestDigest  []byte `json:"request_digest"`
	OpenTimeUnixMs int64  `json:"open_time_unix_ms"`
}

// parseSegment omits the last line if its write was interrupted, which leaves it without its end or with zeros.
func parseSegment(encoded []byte) (receipts []Receipt, err error) {
	lines := slices.Collect(bytes.Lines(encoded))
	for position, line := range lines {
		isTorn := position == len(lines)-1 && (!bytes.ContainsAny(line, "\r\n") || bytes.ContainsRune(line, 0))
		if receipt, err := parseReceipt(line); err == nil {
			receipts = append(receipts, receipt)
		} else if !isTorn {
			return nil, fmt.Errorf("line %d: %w", position+1, err)
		}
	}
	return receipts, nil
}
