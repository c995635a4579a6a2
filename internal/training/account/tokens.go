package account

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// RecordTokens durably records the index to which each token has resolved. A token's spend moves with it if the index
// changes, as it does when a restored ledger enrolls the patient again.
func (account *Account) RecordTokens(ctx context.Context, tokens []patient.Token, indexes []patient.Index) error {
	digests := make([]uint64, len(tokens))
	const chunkLength = 1 << 16
	var workers sync.WaitGroup
	for start := 0; start < len(tokens); start += chunkLength {
		workers.Go(func() {
			for position := start; position < min(start+chunkLength, len(tokens)); position++ {
				digest := sha256.Sum256(tokens[position][:])
				digests[position] = binary.LittleEndian.Uint64(digest[:])
			}
		})
	}
	workers.Wait()
	record := &statev1.AccountRecord{}
	err := account.store.runTransactionContext(ctx, func(state *state) (*statev1.AccountRecord, error) {
		for position, stored := range state.entries.findEntries(indexes) {
			digest, index := digests[position], indexes[position]
			if recorded, found := state.indexesByToken[digest]; !found || recorded != index || stored != nil && stored.isRetired {
				record.TokenDigests, record.TokenIndexes = append(record.TokenDigests, digest), append(record.TokenIndexes, index)
			}
		}
		if len(record.TokenDigests) == 0 {
			return nil, nil
		}
		return record, nil
	})
	if err != nil || len(record.TokenDigests) == 0 {
		return err
	}
	return account.store.syncFile()
}

func (state *state) applyTokens(record *statev1.AccountRecord) error {
	if len(record.TokenIndexes) != len(record.TokenDigests) {
		return fmt.Errorf("token_indexes has %d values, expected one for each of %d token_digests",
			len(record.TokenIndexes), len(record.TokenDigests))
	}
	if len(state.indexesByToken) == 0 {
		state.indexesByToken = make(map[uint64]patient.Index, len(record.TokenDigests))
	}
	// All spend is read before any is added, because one token's new index may be another's old one.
	moved := map[patient.Index]entry{}
	for position, digest := range record.TokenDigests {
		index := record.TokenIndexes[position]
		previous, found := state.indexesByToken[digest]
		state.indexesByToken[digest] = index
		if !found || previous == index {
			continue
		}
		if source := state.entries.findEntry(previous); source != nil {
			moved[index], source.isRetired = *source, true
		}
	}
	state.hasMovedSpend = state.hasMovedSpend || len(moved) > 0
	for index, source := range moved {
		state.addMovedSpend(index, source)
	}
	for _, stored := range state.entries.findEntries(record.TokenIndexes) {
		if stored != nil {
			stored.isRetired = false
		}
	}
	for position, stored := range state.entries.findEntries(record.RetiredIndexes) {
		if stored == nil {
			return fmt.Errorf("retired_indexes[%d] is unknown", position)
		}
		stored.isRetired = true
	}
	return nil
}

// addMovedSpend counts the pending uploads of source at their worst case, because they are settled under its index.
func (state *state) addMovedSpend(index patient.Index, source entry) {
	spend := source.settled
	spend.addSpend(Spend{MaxUnits: source.heldUnits, WorstCaseUnits: source.heldUnits})
	switch target := state.entries.findEntry(index); {
	case target == nil:
		state.entries.addEntry(&entry{settled: spend, index: index, policyID: source.policyID})
	case target.isRetired:
		// Its earlier spend has moved to another entry.
		target.settled = spend
	default:
		target.settled.addSpend(spend)
	}
}
