package enrollment

import "github.com/pomona-consortium/pomona/internal/patient"

// maxSlotsPerMember is the sparsest set that gets a flat bitset, which then
// takes 32 bytes for each member.
const maxSlotsPerMember = 256

// snapshot is an immutable set of patients of one shard. A nil snapshot is empty.
type snapshot struct {
	set         *patient.Set
	memberCount uint64
	// slotBits repeats set with one bit for each slot, which replaces two binary
	// searches with one load. It is nil for a sparse set.
	slotBits []uint64
	// sparse repeats set if slotBits is nil.
	sparse sparseTable
}

func newSnapshot(set *patient.Set) *snapshot {
	members := &snapshot{set: set, memberCount: set.GetCardinality()}
	if set.IsEmpty() {
		return members
	}
	lastSlot := patient.GetSlot(set.Maximum())
	if uint64(lastSlot) > maxSlotsPerMember*members.memberCount || patient.GetShard(set.Minimum()) != patient.GetShard(set.Maximum()) {
		members.sparse = newSparseTable(set)
		return members
	}
	members.slotBits = make([]uint64, lastSlot/64+1)
	for batch := range patient.IterateBatches(set) {
		for _, index := range batch {
			members.slotBits[patient.GetSlot(index)/64] |= 1 << (index % 64)
		}
	}
	return members
}

func (members *snapshot) countMembers() uint64 {
	if members == nil {
		return 0
	}
	return members.memberCount
}

// containsIndex requires an index of the snapshot's shard.
func (members *snapshot) containsIndex(index patient.Index) bool {
	if members == nil {
		return false
	}
	if word := int(patient.GetSlot(index) / 64); word < len(members.slotBits) {
		return members.slotBits[word]>>(index%64)&1 != 0
	}
	return members.set.Contains(index)
}

// appendMisses appends the indexes that are not members. It requires indexes of the snapshot's shard.
func (members *snapshot) appendMisses(misses, indexes []patient.Index) []patient.Index {
	if members != nil && members.slotBits == nil {
		return members.sparse.appendMisses(misses, indexes)
	}
	if members != nil && hasAllSlots(members.slotBits, indexes) {
		return misses
	}
	for _, index := range indexes {
		if !members.containsIndex(index) {
			misses = append(misses, index)
		}
	}
	return misses
}

// hasAllSlots misses the cache at nearly every index. Its loop is short so that those misses overlap.
func hasAllSlots(slotBits []uint64, indexes []patient.Index) bool {
	commonBits := uint64(1)
	for _, index := range indexes {
		word := int(patient.GetSlot(index) / 64)
		if word >= len(slotBits) {
			return false
		}
		commonBits &= slotBits[word] >> (index % 64)
	}
	return commonBits != 0
}
