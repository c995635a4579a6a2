package tokenfile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

const oneTokenRemedy = "each token would get an allowance of its own, so keep only the tokens of the consortium's " +
	"one linkage rule"

// consistencyChecker finds the rows of one file that contradict each other.
type consistencyChecker struct {
	priorSpendByToken repeatIndex
	// tokenByRecord has one index for each of the header's recordIndexes, and firstRules one element for each of
	// its ruleIndexes.
	tokenByRecord []repeatIndex
	firstRules    []cell
	header        *header
}

type cell struct {
	text string
	line int
}

// addRow fails at the first row of a second linkage rule. The other checks need all rows.
func (checker *consistencyChecker) addRow(header *header, row Row, fields []string) error {
	if checker.header == nil {
		checker.header = header
		checker.tokenByRecord = make([]repeatIndex, len(header.recordIndexes))
		checker.firstRules = make([]cell, len(header.ruleIndexes))
	}
	for position, index := range header.ruleIndexes {
		rule, first := unwrapCell(getField(fields, index)), &checker.firstRules[position]
		if first.line == 0 {
			*first = cell{rule, row.Line}
		} else if !strings.EqualFold(rule, first.text) {
			return fmt.Errorf("line %d: %s names another linkage rule than on line %d: %s; "+
				"if the column means something else, remove it %s",
				row.Line, header.describeColumn(index), first.line, oneTokenRemedy, ignoreColumnRemedy)
		}
	}
	if !row.HasPriorSpend && len(header.recordIndexes) == 0 {
		return nil
	}
	digest := row.Token.GetDigest()
	if row.HasPriorSpend {
		checker.priorSpendByToken.addEntry(digest[:], row.Line, row.PriorSpendUnits)
	}
	for position, index := range header.recordIndexes {
		if record := unwrapCell(getField(fields, index)); !isMissingValue(record) {
			recordDigest := sha256.Sum256([]byte(record))
			checker.tokenByRecord[position].addEntry(recordDigest[:], row.Line, binary.LittleEndian.Uint64(digest[:]))
		}
	}
	return nil
}

// checkRows reports the contradictions among all rows. The error contains no token and no record ID.
func (checker *consistencyChecker) checkRows() error {
	var problems Problems
	for position := range checker.tokenByRecord {
		for _, found := range checker.tokenByRecord[position].listConflicts() {
			problems.Add(int(found.line), fmt.Errorf("record repeats line %d with a different token", found.firstLine))
		}
		if err := problems.ToError(); err != nil {
			return fmt.Errorf("%s has records with several tokens: %s; "+
				"if the column does not identify a person, remove it %s: %w",
				checker.header.describeColumn(checker.header.recordIndexes[position]), oneTokenRemedy, ignoreColumnRemedy, err)
		}
	}
	for _, found := range checker.priorSpendByToken.listConflicts() {
		problems.Add(int(found.line),
			fmt.Errorf("token repeats line %d with a different %s", found.firstLine, PriorSpendColumn))
	}
	return problems.ToError()
}

// repeatIndex finds keys that are repeated with different values, in 24 bytes a row. The first byte of a key's
// digest selects the bucket, which keeps each reallocation and sort small.
type repeatIndex [256][]repeatEntry

type repeatEntry struct {
	digestPart [12]byte
	line       uint32
	value      uint64
}

type conflict struct{ line, firstLine uint32 }

// addEntry requires a keyDigest of at least 16 bytes.
func (index *repeatIndex) addEntry(keyDigest []byte, line int, value uint64) {
	index[keyDigest[0]] = append(index[keyDigest[0]], repeatEntry{[12]byte(keyDigest[4:]), uint32(line), value})
}

// listConflicts returns the lines whose value differs from that of their key's first line, in ascending order.
func (index *repeatIndex) listConflicts() (conflicts []conflict) {
	for _, entries := range index {
		slices.SortFunc(entries, func(a, b repeatEntry) int {
			return cmp.Or(bytes.Compare(a.digestPart[:], b.digestPart[:]), cmp.Compare(a.line, b.line))
		})
		var first repeatEntry
		for position, entry := range entries {
			if position == 0 || entry.digestPart != first.digestPart {
				first = entry
			} else if entry.value != first.value {
				conflicts = append(conflicts, conflict{entry.line, first.line})
			}
		}
	}
	slices.SortFunc(conflicts, func(a, b conflict) int { return cmp.Compare(a.line, b.line) })
	return conflicts
}
