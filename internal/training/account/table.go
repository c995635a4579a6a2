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
)

// entryTable maps a patient index to its entry. It is a radix table, because the processor overlaps the cache
// misses of consecutive lookups in it, which it does not in a hash map.
type entryTable [patient.MaxShardCount][]*[groupsPerPage]entryGroup

// entryGroup has one element of entries for each set bit of slotMask, in order.
type entryGroup struct {
	slotMask uint64
	entries  []*entry
}

// findEntry returns nil if the table lacks index.
func (table *entryTable) findEntry(index patient.Index) *entry {
	pages, slot := table[patient.GetShard(index)], patient.GetSlot(index)
	if int(slot/slotsPerPage) >= len(pages) || pages[slot/slotsPerPage] == nil {
		return nil
	}
	group, bit := &pages[slot/slotsPerPage][slot/slotsPerGroup%groupsPerPage], uint64(1)<<(slot%slotsPerGroup)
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
