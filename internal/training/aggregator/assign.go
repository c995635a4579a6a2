package aggregator

import (
	cryptorand "crypto/rand"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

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

// assignPatients adds each eligible patient that is not in denied to the mask of one list that names it, because a
// patient in k updates would cost k² times what the ledger charges. The choice is uniform, secret, and independent for
// each patient, so that no client gets all patients that several hospitals share. denied must be a subset of
// collectPatients(lists).
func assignPatients(lists []*patientList, denied *patient.Set) {
	// Adjacent runs of a list share a byte of its mask.
	var masksMutex sync.Mutex
	visitShards(lists, func(pass shardPass) {
		var seed [32]byte
		cryptorand.Read(seed[:])
		random, namings := rand.New(rand.NewChaCha8(seed)), countNamings(pass)
		for batch := range patient.IterateBatches(patient.SelectShard(denied, pass.shard)) {
			for _, index := range batch {
				*namings.findCount(index) = 0
			}
		}
		var claims []uint64
		for _, run := range pass.runs {
			for indexes := range slices.Chunk(run.getIndexes(), roundwire.MaxAddedPositionCount) {
				claims = append(claims, namings.claimPatients(indexes, random))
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

// namingCounts has, for each patient of one shard, the number of lists that may still claim it.
type namingCounts struct {
	slots *slotSet
	// firstRanks has, for each word of slots, the number of members before it.
	firstRanks []uint32
	// counts is indexed by a patient's rank in slots. studyspec.MaxClientCount fits its type.
	counts []uint16
}

func countNamings(pass shardPass) *namingCounts {
	for _, run := range pass.runs {
		pass.slots.addPatients(run.getIndexes())
	}
	namings, patientCount := &namingCounts{slots: pass.slots, firstRanks: make([]uint32, pass.wordCount)}, 0
	for wordIndex, word := range pass.slots[:pass.wordCount] {
		namings.firstRanks[wordIndex] = uint32(patientCount)
		patientCount += bits.OnesCount64(word)
	}
	namings.counts = make([]uint16, patientCount)
	for _, run := range pass.runs {
		for _, index := range run.getIndexes() {
			*namings.findCount(index)++
		}
	}
	return namings
}

// findCount requires that some list names index.
func (namings *namingCounts) findCount(index patient.Index) *uint16 {
	wordIndex := patient.GetSlot(index) / 64
	return &namings.counts[int(namings.firstRanks[wordIndex])+bits.OnesCount64(namings.slots[wordIndex]&(1<<(index%64)-1))]
}

// claimPatients takes at most 64 indexes of one list. Bit i of the result is set if that list gets indexes[i].
func (namings *namingCounts) claimPatients(indexes []patient.Index, random *rand.Rand) (claimedBits uint64) {
	for position, index := range indexes {
		switch count := namings.findCount(index); {
		case *count == 0:
		case *count == 1 || random.IntN(int(*count)) == 0:
			*count = 0
			claimedBits |= 1 << position
		default:
			*count--
		}
	}
	return claimedBits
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

// patientsPerWorker is about 4 ms of a pass. Every client of the attempt waits for all passes.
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

// addPatients is not inlined, because its loop would then spill registers.
//
//go:noinline
func (slots *slotSet) addPatients(indexes []patient.Index) {
	for _, index := range indexes {
		slots[patient.GetSlot(index)/64] |= 1 << (index % 64)
	}
}
