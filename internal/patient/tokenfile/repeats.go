package tokenfile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
)

// repeatIndex finds the keys that are repeated with different values, in 24 bytes a row. The first byte of a key
// selects the bucket, which keeps each reallocation and sort small.
type repeatIndex [256][]repeatEntry

type repeatEntry struct {
	keyPart [12]byte
	line    uint32
	value   uint64
}

func (index *repeatIndex) addEntry(key patient.Digest, line int, value uint64) {
	index[key[0]] = append(index[key[0]], repeatEntry{[12]byte(key[4:]), uint32(line), value})
}

// checkRepeats reports each line whose value differs from that of its key's first line.
func (index *repeatIndex) checkRepeats(keyName, valueName string) error {
	type conflict struct{ line, firstLine uint32 }
	var conflicts []conflict
	for _, entries := range index {
		slices.SortFunc(entries, func(a, b repeatEntry) int {
			return cmp.Or(bytes.Compare(a.keyPart[:], b.keyPart[:]), cmp.Compare(a.line, b.line))
		})
		var first repeatEntry
		for position, entry := range entries {
			if position == 0 || entry.keyPart != first.keyPart {
				first = entry
			} else if entry.value != first.value {
				conflicts = append(conflicts, conflict{entry.line, first.line})
			}
		}
	}
	slices.SortFunc(conflicts, func(a, b conflict) int { return cmp.Compare(a.line, b.line) })
	var problems Problems
	for _, found := range conflicts {
		problems.Add(int(found.line), fmt.Errorf("%s repeats line %d with a different %s", keyName, found.firstLine, valueName))
	}
	return problems.ToError()
}
