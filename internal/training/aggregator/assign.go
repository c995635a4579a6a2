package aggregator

import (
	cryptorand "crypto/rand"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// drawSecretOrder returns a permutation of lists that no client can predict.
func drawSecretOrder(lists []*patientList) []*patientList {
	var seed [32]byte
	cryptorand.Read(seed[:])
	lists = slices.Clone(lists)
	rand.New(rand.NewChaCha8(seed)).Shuffle(len(lists), func(first, second int) { lists[first], lists[second] = lists[second], lists[first] })
	return lists
}

// collectPatients returns the eligible patients of lists.
func collectPatients(lists []*patientList) *patient.Set {
	collected := patient.NewSet()
	for pass := range iterateShards(lists) {
		for _, run := range pass.runs {
			pass.slots.addPatients(run.getIndexes())
		}
		collected.Or(roaring.AddOffset(roaring.FromDense(pass.slots[:pass.wordCount], false), patient.MakeIndex(pass.shard, 0)))
	}
	return collected
}

// assignPatients adds each eligible patient that is not in denied to the mask of the first list that
// names it. A patient in k updates would cost k² times what the ledger charges. denied must be a
// subset of collectPatients(lists).
func assignPatients(lists []*patientList, denied *patient.Set) {
	for pass := range iterateShards(lists) {
		for batch := range patient.IterateBatches(patient.SelectShard(denied, pass.shard)) {
			pass.slots.addPatients(batch)
		}
		for _, run := range pass.runs {
			for position := run.start; position < run.end; position += roundwire.MaxAddedPositionCount {
				indexes := run.list.indexes[position:min(position+roundwire.MaxAddedPositionCount, run.end)]
				run.list.mask.AddPositions(position, pass.slots.claimPatients(indexes))
			}
		}
	}
}

// collectAssigned returns the patients in the lists' masks.
func collectAssigned(lists []*patientList) *patient.Set {
	assignedLists := make([]*patientList, len(lists))
	for index, list := range lists {
		assignedLists[index] = list.selectAssigned()
	}
	defer releaseIndexes(assignedLists)
	return collectPatients(assignedLists)
}

// shardPass is the part of a pass over all lists that concerns one shard. One shard's bitset fits a
// core's L2 cache, where all shards' together would not.
type shardPass struct {
	shard uint32
	// runs is in the order of the lists.
	runs []patientRun
	// The first wordCount words of slots start as zero, and cover the patients of runs.
	slots     *slotSet
	wordCount int
}

var slotSetPool = sync.Pool{New: func() any { return new(slotSet) }}

// iterateShards yields a pass for each shard on which lists have an eligible patient.
func iterateShards(lists []*patientList) iter.Seq[shardPass] {
	return func(yield func(shardPass) bool) {
		var runsByShard [patient.MaxShardCount][]patientRun
		var lastIndexes [patient.MaxShardCount]patient.Index
		for _, list := range lists {
			for _, run := range list.runs {
				shard := patient.GetShard(run.lastIndex)
				runsByShard[shard], lastIndexes[shard] = append(runsByShard[shard], run), max(lastIndexes[shard], run.lastIndex)
			}
		}
		slots := slotSetPool.Get().(*slotSet)
		defer slotSetPool.Put(slots)
		for shard, runs := range runsByShard {
			if len(runs) == 0 {
				continue
			}
			wordCount := int(patient.GetSlot(lastIndexes[shard])/64 + 1)
			clear(slots[:wordCount])
			if !yield(shardPass{uint32(shard), runs, slots, wordCount}) {
				return
			}
		}
	}
}

// slotSet has one bit for each slot of a shard. A random access costs a Roaring bitmap two binary searches.
type slotSet [patient.MaxSlotCount / 64]uint64

// addPatients and claimPatients are not inlined, because their loops would then spill registers.
//
//go:noinline
func (slots *slotSet) addPatients(indexes []patient.Index) {
	for _, index := range indexes {
		slots[patient.GetSlot(index)/64] |= 1 << (index % 64)
	}
}

// claimPatients adds at most 64 indexes. Bit i of the result is set if indexes[i] was not a member.
//
//go:noinline
func (slots *slotSet) claimPatients(indexes []patient.Index) (claimedBits uint64) {
	for _, index := range indexes {
		word := &slots[patient.GetSlot(index)/64]
		updated := *word | 1<<(index%64)
		// The difference is zero or minus the added bit, so its sign tells without a branch.
		claimedBits = claimedBits>>1 | (*word-updated)&(1<<63)
		*word = updated
	}
	return claimedBits >> (64 - len(indexes))
}
