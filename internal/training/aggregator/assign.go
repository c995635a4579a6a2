package aggregator

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// drawSecretOrder returns a permutation of lists that no client can predict.
func drawSecretOrder(lists []*patientList) []*patientList {
	var seed [32]byte
	cryptorand.Read(seed[:])
	lists = slices.Clone(lists)
	rand.New(rand.NewChaCha8(seed)).Shuffle(len(lists),
		func(first, second int) { lists[first], lists[second] = lists[second], lists[first] })
	return lists
}

// collectPatients returns the eligible patients of lists.
func collectPatients(lists []*patientList) *patient.Set {
	var setsByShard [patient.MaxShardCount]*patient.Set
	visitShards(lists, func(pass shardPass) {
		for _, run := range pass.runs {
			pass.slots.addPatients(run.getIndexes())
		}
		slots := roaring.FromDense(pass.slots[:pass.wordCount], false)
		setsByShard[pass.shard] = roaring.AddOffset(slots, patient.MakeIndex(pass.shard, 0))
	})
	collected := patient.NewSet()
	for _, set := range setsByShard {
		if set != nil {
			collected.Or(set)
		}
	}
	return collected
}

// assignPatients adds each eligible patient that is not in denied to the mask of the first list that
// names it. A patient in k updates would cost k² times what the ledger charges. denied must be a
// subset of collectPatients(lists).
func assignPatients(lists []*patientList, denied *patient.Set) {
	// Adjacent runs of a list share a byte of its mask.
	var masksMutex sync.Mutex
	visitShards(lists, func(pass shardPass) {
		for batch := range patient.IterateBatches(patient.SelectShard(denied, pass.shard)) {
			pass.slots.addPatients(batch)
		}
		var claims []uint64
		for _, run := range pass.runs {
			for indexes := range slices.Chunk(run.getIndexes(), roundwire.MaxAddedPositionCount) {
				claims = append(claims, pass.slots.claimPatients(indexes))
			}
		}
		masksMutex.Lock()
		defer masksMutex.Unlock()
		for _, run := range pass.runs {
			for position := run.start; position < run.end; position += roundwire.MaxAddedPositionCount {
				run.list.mask.AddPositions(position, claims[0])
				claims = claims[1:]
			}
		}
	})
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

var freeSlotSets memory.FreeList[*slotSet]

// patientsPerWorker is about 4 ms of a pass. Every client of the attempt waits for two passes.
const patientsPerWorker = 1 << 20

// visitShards calls visit, possibly concurrently, for each shard on which lists have an eligible patient.
func visitShards(lists []*patientList, visit func(shardPass)) {
	var runsByShard [patient.MaxShardCount][]patientRun
	var lastIndexes [patient.MaxShardCount]patient.Index
	patientCount := 0
	for _, list := range lists {
		patientCount += len(list.indexes)
		for _, run := range list.runs {
			shard := patient.GetShard(run.lastIndex)
			runsByShard[shard], lastIndexes[shard] = append(runsByShard[shard], run), max(lastIndexes[shard], run.lastIndex)
		}
	}
	visitEvery := func(firstShard, stride int) {
		slots, found := freeSlotSets.TakeValue()
		if !found {
			slots = new(slotSet)
		}
		defer freeSlotSets.FreeValue(slots)
		for shard := firstShard; shard < len(runsByShard); shard += stride {
			if runs := runsByShard[shard]; len(runs) > 0 {
				wordCount := int(patient.GetSlot(lastIndexes[shard])/64 + 1)
				clear(slots[:wordCount])
				visit(shardPass{uint32(shard), runs, slots, wordCount})
			}
		}
	}
	var workers sync.WaitGroup
	workerCount := min(1+patientCount/patientsPerWorker, runtime.GOMAXPROCS(0))
	for firstShard := 1; firstShard < workerCount; firstShard++ {
		workers.Go(func() { visitEvery(firstShard, workerCount) })
	}
	visitEvery(0, workerCount)
	workers.Wait()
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
