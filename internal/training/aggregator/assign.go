package aggregator

import (
	cryptorand "crypto/rand"
	"maps"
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

// namedPatients is the eligible patients of some lists.
type namedPatients struct {
	lists []*patientList
	all   *patient.Set
	// sharedByShard has those whom several lists name.
	sharedByShard [patient.MaxShardCount][]sharedWord
}

// sharedWord is a nonzero slotWord.Shared, with its index in passBuffers.words.
type sharedWord struct {
	index int
	bits  uint64
}

// collectPatients takes time in proportion to the lists, as assignPatients does, however many other patients exist.
func collectPatients(lists []*patientList) *namedPatients {
	named := &namedPatients{lists: lists}
	var setsByShard [patient.MaxShardCount]patient.PackedSet
	visitShards(lists, func(pass shardPass) {
		buffers := pass.buffers
		for _, run := range pass.runs {
			addNamings(buffers.words, buffers.usedWords, run.getIndexes())
		}
		shared := buffers.shared[:0]
		for group, usedBits := range buffers.usedWords {
			for ; usedBits != 0; usedBits &= usedBits - 1 {
				wordIndex := 64*group + bits.TrailingZeros64(usedBits)
				word, firstIndex := &buffers.words[wordIndex], patient.MakeIndex(pass.shard, uint32(64*wordIndex))
				buffers.marked.AddWord(firstIndex, word.Marked)
				if word.Shared != 0 {
					shared = append(shared, sharedWord{wordIndex, word.Shared})
				}
			}
		}
		setsByShard[pass.shard], named.sharedByShard[pass.shard], buffers.shared = buffers.marked.BuildSet(), slices.Clone(shared), shared
	})
	named.all = patient.UnpackUnion(setsByShard[:]...)
	return named
}

// addNamings marks the patients of the ascending indexes, and makes those shared who were marked. Patients who were enrolled
// together have nearby slots, and a change of their word for each of them would wait for the previous one's store.
func addNamings(words []slotWord, usedWords []uint64, indexes []patient.Index) {
	const groupLength = 8
	// The indexes before pendingStart are added.
	pendingStart := 0
	for start := 0; start+groupLength <= len(indexes); start += groupLength {
		group := (*[groupLength]patient.Index)(indexes[start:])
		first, last := group[0], group[groupLength-1]
		if last-first >= 64 {
			continue
		}
		if pendingStart < start {
			addEachNaming(words, usedWords, indexes[pendingStart:start])
		}
		pendingStart = start + groupLength
		// The bits below the first patient's belong to the next word.
		namedBits := uint64(1)<<(first%64) | 1<<(group[1]%64) | 1<<(group[2]%64) | 1<<(group[3]%64) |
			1<<(group[4]%64) | 1<<(group[5]%64) | 1<<(group[6]%64) | 1<<(last%64)
		nextBits := namedBits & (1<<(first%64) - 1)
		addWordNamings(words, usedWords, first, namedBits^nextBits)
		addWordNamings(words, usedWords, last, nextBits)
	}
	addEachNaming(words, usedWords, indexes[pendingStart:])
}

// addEachNaming is not inlined, because its loop would then spill registers.
//
//go:noinline
func addEachNaming(words []slotWord, usedWords []uint64, indexes []patient.Index) {
	for _, index := range indexes {
		addWordNamings(words, usedWords, index, 1<<(index%64))
	}
}

// addWordNamings adds namedBits to the word of index.
func addWordNamings(words []slotWord, usedWords []uint64, index patient.Index, namedBits uint64) {
	wordIndex := patient.GetSlot(index) / 64
	word := &words[wordIndex]
	word.Marked, word.Shared = word.Marked|namedBits, word.Shared|word.Marked&namedBits
	usedWords[wordIndex/64] |= 1 << (wordIndex % 64)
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
	if exhausted := roaring.AndNot(collectPatients(lists).all, named); !exhausted.IsEmpty() {
		return patient.EncodeSet(exhausted)
	}
	return nil
}

// assignPatients adds each eligible patient that is not in denied to the mask of one list that names it, because a
// patient in k updates would cost k² times what the ledger charges. The choice is uniform, secret, and independent for
// each patient, so that no client gets all patients that several hospitals share. denied must be a subset of
// named.all.
//
// A naming is one position of one list. Whether its patient is shared or denied is unpredictable, so no loop branches on that.
func (named *namedPatients) assignPatients(denied *patient.Set) {
	deniedByShard := maps.Collect(patient.PackSet(denied).SplitByShard())
	// Adjacent runs of a list share a byte of its mask.
	var masksMutex sync.Mutex
	visitShards(named.lists, func(pass shardPass) {
		buffers := pass.buffers
		sharedCount := buffers.classifyPatients(named.sharedByShard[pass.shard], deniedByShard[pass.shard])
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
	// words describes the slots, because a random access costs a Roaring bitmap two binary searches. usedWords has a bit for
	// each of words that may be nonzero, so that no pass reads or clears the others. Both are zero between passes.
	words     []slotWord
	usedWords []uint64
	// firstRanks has, for each of words that has a shared patient, the number of those before it.
	firstRanks []uint32
	marked     patient.SetBuilder
	shared     []sharedWord
	batch      []patient.Index
	// claims has one bit for each naming, which is set if its list gets the patient.
	claims []uint64
	// sharedNamings has each naming of a shared patient, plus the patient's slot.
	sharedNamings []uint64
	// reservoirs has, by a shared patient's rank, a uniform choice among its namings so far, plus their number.
	reservoirs  []uint64
	randomWords [1024]uint32
}

// slotWord describes 64 slots. A patient's bit is in Shared if several lists name it. collectPatients marks the named
// patients, and assignPatients the denied ones, who are then not shared.
type slotWord = kernel.SlotWord

// An element of sharedNamings or reservoirs is the index of a naming's bit in claims, times claimUnit, plus a smaller number.
const claimUnit = patient.MaxSlotCount

// resizeBuffer sets *buffer to length elements. Those beyond its former capacity are zero.
func resizeBuffer[Element any](buffer *[]Element, length int) []Element {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return *buffer
}

// runPass calls visit with buffers that cover the slots up to lastSlot, and then clears them.
func (buffers *passBuffers) runPass(lastSlot uint32, visit func()) {
	groupCount := int(lastSlot/64/64 + 1)
	words, usedWords := resizeBuffer(&buffers.words, 64*groupCount), resizeBuffer(&buffers.usedWords, groupCount)
	resizeBuffer(&buffers.firstRanks, len(words))
	visit()
	for group, usedBits := range usedWords {
		for ; usedBits != 0; usedBits &= usedBits - 1 {
			words[64*group+bits.TrailingZeros64(usedBits)] = slotWord{}
		}
	}
	clear(usedWords)
}

// classifyPatients sets words and firstRanks, and returns the number of shared patients who are not denied.
func (buffers *passBuffers) classifyPatients(shared []sharedWord, denied patient.PackedSet) (sharedCount int) {
	words, usedWords, firstRanks := buffers.words, buffers.usedWords, buffers.firstRanks
	for batch := range denied.IterateBatches(&buffers.batch) {
		addNamings(words, usedWords, batch)
	}
	for _, named := range shared {
		word := &words[named.index]
		word.Shared, firstRanks[named.index] = named.bits&^word.Marked, uint32(sharedCount)
		sharedCount += bits.OnesCount64(word.Shared)
		usedWords[named.index/64] |= 1 << (named.index % 64)
	}
	return sharedCount
}

// claimUnshared appends one element to claims for at most 64 indexes of one list. Its bit i is set if no other list
// names indexes[i]. The namings of shared patients go to sharedNamings.
func (buffers *passBuffers) claimUnshared(indexes []patient.Index) {
	deniedBits, sharedBits := kernel.ReadSlotBits(buffers.words, indexes[0]-patient.GetSlot(indexes[0]), indexes)
	firstClaimIndex, namings := uint64(64*len(buffers.claims)), buffers.sharedNamings
	for remaining := sharedBits; remaining != 0; remaining &= remaining - 1 {
		position := bits.TrailingZeros64(remaining)
		namings = append(namings, (firstClaimIndex+uint64(position))*claimUnit+uint64(patient.GetSlot(indexes[position])))
	}
	buffers.claims, buffers.sharedNamings = append(buffers.claims, (1<<len(indexes)-1)&^(deniedBits|sharedBits)), namings
}

// claimShared sets the bit in claims of one naming of each shared patient. A patient's k-th naming replaces the choice
// with probability 1/k, to within 2^-32.
func (buffers *passBuffers) claimShared(sharedCount int) {
	var seed [kernel.SeedSize]byte
	cryptorand.Read(seed[:])
	words, firstRanks, reservoirs := buffers.words, buffers.firstRanks, resizeBuffer(&buffers.reservoirs, sharedCount)
	clear(reservoirs)
	for start := 0; start < len(buffers.sharedNamings); start += len(buffers.randomWords) {
		namings := buffers.sharedNamings[start:min(start+len(buffers.randomWords), len(buffers.sharedNamings))]
		randomWords := buffers.randomWords[:len(namings)]
		kernel.ExpandMask(randomWords, start, &seed)
		for offset, naming := range namings {
			wordIndex := naming % claimUnit / 64
			reservoir := &reservoirs[int(firstRanks[wordIndex])+bits.OnesCount64(words[wordIndex].Shared&(1<<(naming%64)-1))]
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
	return collectPatients(assignedLists).all
}

// shardPass is the part of a pass over all lists that concerns one shard. One shard's bitset fits a
// core's L2 cache, where all shards' together would not.
type shardPass struct {
	shard uint32
	// runs is in the order of the lists.
	runs    []patientRun
	buffers *passBuffers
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
				buffers.runPass(patient.GetSlot(lastIndexes[shard]), func() { visit(shardPass{uint32(shard), runs, buffers}) })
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
