package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/patient"
)

// compareTokens is bytes.Compare, without a call unless the first 8 bytes are equal.
func compareTokens(left, right *patient.Token) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(left[:]), binary.BigEndian.Uint64(right[:])); order != 0 {
		return order
	}
	return bytes.Compare(left[:], right[:])
}

// sortTokens puts Tokens in ascending order, and renumbers PatientOfRow. The operator sees the order of a lookup, and the file's order
// may be that of a column, such as the date of admission.
func (rows *Rows) sortTokens() {
	type numberedToken struct {
		token patient.Token
		index int32
	}
	// Each bucket has the tokens with one first byte, and is sorted by a worker of its own.
	var offsets [256 + 1]int
	for _, token := range rows.Tokens {
		offsets[int(token[0])+1]++
	}
	for bucket := range 256 {
		offsets[bucket+1] += offsets[bucket]
	}
	sorted, nextPositions := make([]numberedToken, len(rows.Tokens)), offsets
	for index, token := range rows.Tokens {
		sorted[nextPositions[token[0]]] = numberedToken{token, int32(index)}
		nextPositions[token[0]]++
	}
	rows.Tokens = make([]patient.Token, len(sorted))
	positionsByIndex := make([]int32, len(sorted))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for bucket := range 256 {
		workers.Go(func() error {
			start, end := offsets[bucket], offsets[bucket+1]
			slices.SortFunc(sorted[start:end], func(left, right numberedToken) int { return compareTokens(&left.token, &right.token) })
			for position := start; position < end; position++ {
				rows.Tokens[position], positionsByIndex[sorted[position].index] = sorted[position].token, int32(position)
			}
			return nil
		})
	}
	_ = workers.Wait()
	for row, index := range rows.PatientOfRow {
		rows.PatientOfRow[row] = positionsByIndex[index]
	}
}
