package account

import (
	"math/bits"
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	slotsPerGroup = 64
	groupsPerPage = 64
	slotsPerPage  = slotsPerGroup * groupsPerPage

	lookupBatchLength = 64
)

// entryTable maps a patient index to its entry. It is a radix table, because a batch of lookups can overlap
// its cache misses, which it cannot in a Go map.
type entryTable [patient.MaxShardCount][]*[groupsPerPage]entryGroup

// entryGroup has one element of entries for each set bit of slotMask, in order.
type entryGroup struct {
	slotMask uint64
	entries  []*entry
}

// findEntries returns the entry of each of indexes, or nil where the table has none. Each pass over a batch reads
// one level of the table, so that its cache misses overlap.
func (table *entryTable) findEntries(indexes []patient.Index) []*entry {
	entries := make([]*entry, 0, len(indexes))
	var groups [lookupBatchLength]entryGroup
	for batch := range slices.Chunk(indexes, lookupBatchLength) {
		for position, index := range batch {
			groups[position] = table.getGroup(index)
		}
		for position, index := range batch {
			entries = append(entries, groups[position].findEntry(index))
		}
	}
	return entries
}

// findEntry returns nil if the table lacks index.
func (table *entryTable) findEntry(index patient.Index) *entry {
	return table.getGroup(index).findEntry(index)
}

func (table *entryTable) getGroup(index patient.Index) entryGroup {
	pages, slot := table[patient.GetShard(index)], patient.GetSlot(index)
	if int(slot/slotsPerPage) >= len(pages) || pages[slot/slotsPerPage] == nil {
		return entryGroup{}
	}
	return pages[slot/slotsPerPage][slot/slotsPerGroup%groupsPerPage]
}

func (group entryGroup) findEntry(index patient.Index) *entry {
	bit := uint64(1) << (index % slotsPerGroup)
	if group.slotMask&bit == 0 {
		return nil
	}
	return group.entries[bits.OnesCount64(group.slotMask&(bit-1))]
}

// addEntry requires that the table lacks the entry's index.
func (table *entryTable) addEntry(added *entry) {
	pages, slot := &table[patient.GetShard(added.index)], patient.GetSlot(added.index)
	for int(slot/slotsPerPage) >= len(*pages) {
		*pages = append(*pages, nil)
	}
	page := &(*pages)[slot/slotsPerPage]
	if *page == nil {
		*page = new([groupsPerPage]entryGroup)
	}
	group, bit := &(*page)[slot/slotsPerGroup%groupsPerPage], uint64(1)<<(slot%slotsPerGroup)
	group.entries = slices.Insert(group.entries, bits.OnesCount64(group.slotMask&(bit-1)), added)
	group.slotMask |= bit
}

// listEntries returns the entries in ascending order of index.
func (table *entryTable) listEntries() (entries []*entry) {
	for _, page := range slices.Concat(table[:]...) {
		if page != nil {
			for _, group := range page {
				entries = append(entries, group.entries...)
			}
		}
	}
	return entries
}
