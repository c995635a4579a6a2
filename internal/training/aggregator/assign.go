package aggregator

import (
	cryptorand "crypto/rand"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// collectPatients returns the eligible patients of lists.
func collectPatients(lists []*patientList) *patient.Set {
	var setsByShard [patient.MaxShardCount]*patient.Set
	visitShards(lists, func(pass shardPass) {
		slots := resizeZeroed(&pass.buffers.slotBits, pass.wordCount)
		for _, run := range pass.runs {
			addSlots(slots, run.getIndexes())
		}
		setsByShard[pass.shard] = roaring.AddOffset(roaring.FromDense(slots, false), patient.MakeIndex(pass.shard, 0))
	})
	collected := patient.NewSet()
	for _, set := range setsByShard {
		if set != nil {
			collected.Or(set)
		}
	}
	return collected
}

// addSlots is not inlined, because its loop would then spill registers.
//
//go:noinline
func addSlots(slotBits []uint64, indexes []patient.Index) {
	for _, index := range indexes {
		slotBits[patient.GetSlot(index)/64] |= 1 << (index % 64)
	}
}

// encodeExhausted returns the patients whom a member has reported as exhausted and none has named, or nil if there is none.
func encodeExhausted(members []*member, named *patient.Set) []byte {
	var lists []*patientList
	for _, member := range members {
		if member.exhausted != nil {
			lists, member.exhausted = append(lists, member.exhausted), nil
		}
	}
	if len(lists) == 0 {
		return nil
	}
	defer releaseIndexes(lists)
	if exhausted := roaring.AndNot(collectPatients(lists), named); !exhausted.IsEmpty() {
		return patient.EncodeSet(exhausted)
	}
	return nil
}

// assignPatients adds each eligible patient that is not in denied to the mask of one list that names it, because a
// patient in k updates would cost k² times what the ledger charges. The choice is uniform, secret, and independent for
// each patient, so that no client gets all patients that several hospitals share. denied must be a subset of
// collectPatients(lists).
//
// A naming is one position of one list. Whether its patient is shared or denied is unpredictable, so no loop branches on that.
func assignPatients(lists []*patientList, denied *patient.Set) {
	// Adjacent runs of a list share a byte of its mask.
	var masksMutex sync.Mutex
	visitShards(lists, func(pass shardPass) {
		buffers := pass.buffers
		sharedCount := buffers.classifyPatients(pass, denied)
		buffers.claims, buffers.sharedNamings = buffers.claims[:0], buffers.sharedNamings[:0]
		for _, run := range pass.runs {
			for indexes := range slices.Chunk(run.getIndexes(), roundwire.MaxAddedPositionCount) {
				buffers.claimUnshared(indexes)
			}
		}
		buffers.claimShared(sharedCount)

		masksMutex.Lock()
		defer masksMutex.Unlock()
		claims := buffers.claims
		for _, run := range pass.runs {
			for position := run.start; position < run.end; position += roundwire.MaxAddedPositionCount {
				run.list.mask.AddPositions(position, claims[0])
				claims = claims[1:]
			}
		}
	})
}

// passBuffers is the memory of one worker, which it reuses for each shard.
type passBuffers struct {
	// slotBits has one bit for each slot. A random access costs a Roaring bitmap two binary searches.
	slotBits []uint64
	words    []slotWord
	// firstRanks has, for each of words, the number of shared patients before it.
	firstRanks []uint32
	// claims has one bit for each naming, which is set if its list gets the patient.
	claims []uint64
	// sharedNamings has each naming of a shared patient, plus the patient's slot.
	sharedNamings []uint64
	// reservoirs has, by a shared patient's rank, a uniform choice among its namings so far, plus their number.
	reservoirs  []uint64
	randomWords [1024]uint32
}

// slotWord describes 64 slots. A patient's bit is in named if any list names it, and in shared if several do.
type slotWord struct{ named, shared uint64 }

// An element of sharedNamings or reservoirs is the index of a naming's bit in claims, times claimUnit, plus a smaller number.
const claimUnit = patient.MaxSlotCount

// resizeZeroed sets *buffer to length zero elements, and returns it.
func resizeZeroed[Element any](buffer *[]Element, length int) []Element {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	clear(*buffer)
	return *buffer
}

// classifyPatients sets words and firstRanks as if no list named a denied patient, and returns the number of shared patients.
func (buffers *passBuffers) classifyPatients(pass shardPass, denied *patient.Set) (sharedCount int) {
	words, firstRanks := resizeZeroed(&buffers.words, pass.wordCount), resizeZeroed(&buffers.firstRanks, pass.wordCount)
	for _, run := range pass.runs {
		addNamings(words, run.getIndexes())
	}
	for batch := range patient.IterateBatches(patient.SelectShard(denied, pass.shard)) {
		for _, index := range batch {
			words[patient.GetSlot(index)/64].named &^= 1 << (index % 64)
		}
	}
	for wordIndex := range words {
		word := &words[wordIndex]
		word.shared &= word.named
		firstRanks[wordIndex] = uint32(sharedCount)
		sharedCount += bits.OnesCount64(word.shared)
	}
	return sharedCount
}

//go:noinline
func addNamings(words []slotWord, indexes []patient.Index) {
	for _, index := range indexes {
		word, bit := &words[patient.GetSlot(index)/64], uint64(1)<<(index%64)
		word.named, word.shared = word.named|bit, word.shared|word.named&bit
	}
}

// claimUnshared appends one element to claims for at most 64 indexes of one list. Its bit i is set if no other list
// names indexes[i]. The namings of shared patients go to sharedNamings.
func (buffers *passBuffers) claimUnshared(indexes []patient.Index) {
	namedBits, sharedBits := readSlotBits(buffers.words, indexes)
	firstClaimIndex, namings := uint64(64*len(buffers.claims)), buffers.sharedNamings
	for remaining := sharedBits; remaining != 0; remaining &= remaining - 1 {
		position := bits.TrailingZeros64(remaining)
		namings = append(namings, (firstClaimIndex+uint64(position))*claimUnit+uint64(patient.GetSlot(indexes[position])))
	}
	buffers.claims, buffers.sharedNamings = append(buffers.claims, namedBits&^sharedBits), namings
}

//go:noinline
func readSlotBits(words []slotWord, indexes []patient.Index) (namedBits, sharedBits uint64) {
	for position := len(indexes) - 1; position >= 0; position-- {
		index := indexes[position]
		word := &words[patient.GetSlot(index)/64]
		namedBits, sharedBits = 2*namedBits+word.named>>(index%64)&1, 2*sharedBits+word.shared>>(index%64)&1
	}
	return namedBits, sharedBits
}

// claimShared sets the bit in claims of one naming of each shared patient. A patient's k-th naming replaces the choice
// with probability 1/k, to within 2^-32.
func (buffers *passBuffers) claimShared(sharedCount int) {
	var seed [kernel.SeedSize]byte
	cryptorand.Read(seed[:])
	words, firstRanks, reservoirs := buffers.words, buffers.firstRanks, resizeZeroed(&buffers.reservoirs, sharedCount)
	for start := 0; start < len(buffers.sharedNamings); start += len(buffers.randomWords) {
		namings := buffers.sharedNamings[start:min(start+len(buffers.randomWords), len(buffers.sharedNamings))]
		randomWords := buffers.randomWords[:len(namings)]
		kernel.ExpandMask(randomWords, start, &seed)
		for offset, naming := range namings {
			wordIndex := naming % claimUnit / 64
			reservoir := &reservoirs[int(firstRanks[wordIndex])+bits.OnesCount64(words[wordIndex].shared&(1<<(naming%64)-1))]
			counted := *reservoir + 1
			// replaceMask selects the claim's index if the product is below 2^32, and otherwise nothing.
			replaceMask := -((uint64(randomWords[offset])*(counted%claimUnit) - 1<<32) >> 63) * claimUnit
			*reservoir = counted ^ (counted^naming)&replaceMask
		}
	}
	claims := buffers.claims
	for _, reservoir := range reservoirs {
		claims[reservoir/claimUnit/64] |= 1 << (reservoir / claimUnit % 64)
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
	// wordCount words of 64 slots cover the patients of runs.
	wordCount int
	buffers   *passBuffers
}

var freePassBuffers memory.FreeList[*passBuffers]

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
		buffers, found := freePassBuffers.TakeValue()
		if !found {
			buffers = new(passBuffers)
		}
		defer freePassBuffers.FreeValue(buffers)
		for shard := firstShard; shard < len(runsByShard); shard += stride {
			if runs := runsByShard[shard]; len(runs) > 0 {
				visit(shardPass{uint32(shard), runs, int(patient.GetSlot(lastIndexes[shard])/64 + 1), buffers})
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
