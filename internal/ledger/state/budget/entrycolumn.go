package budget

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The entries of one import differ only in their patient and their units. The rest is a template, which the shard stores
// once. A patient with one spend that is charged in full needs just the template's number, because the priorSpendUnits
// column has the units. So reading or changing an entry takes the same time with any number of hospitals.
//
//	"j" number:8   SpendEntrySet with only entries, without patient_index and units. Numbers are consecutive from 1.
//	"i" page:8     per slot of a whole page: template number:2, or zero. A page without any is absent.
const (
	templatePrefix     = 'j'
	templatePagePrefix = 'i'
	templateNumberSize = 2

	// maxCombinedTemplateNumber is the last number that a template with several hospitals can get. Their combinations
	// would otherwise leave no number for later imports.
	maxCombinedTemplateNumber = 1 << 14
)

type entryColumn struct {
	// The templates stay encoded, in memory without pointers. Decoded, those of a consortium's nodes would be millions of
	// objects, which every garbage collection marks. Template number n ends at templateEnds[n-1] in templateBytes.
	templateBytes []byte
	templateEnds  []int
	// numbersByHash has each template at the first key, from the hash of its encoding upwards, that was free.
	numbersByHash map[uint64]uint16

	pages   [patient.MaxSlotCount / pageSlotCount]*[pageSlotCount]uint16
	isDirty [patient.MaxSlotCount / pageSlotCount]bool
}

func (column *entryColumn) getNumber(slot uint32) uint16 {
	if page := column.pages[slot/pageSlotCount]; page != nil {
		return page[slot%pageSlotCount]
	}
	return 0
}

func (column *entryColumn) setNumber(slot uint32, number uint16) {
	if column.getNumber(slot) == number {
		return
	}
	page := &column.pages[slot/pageSlotCount]
	if *page == nil {
		*page = new([pageSlotCount]uint16)
	}
	(*page)[slot%pageSlotCount], column.isDirty[slot/pageSlotCount] = number, true
}

// internTemplate returns the number of the template of entries, each of which must have one value and no replaced_units.
// It stores a new template, and returns zero if no number is free.
func (column *entryColumn) internTemplate(store statestore.Store, entries ...*statev1.SpendEntry) uint16 {
	template, maxNumber := &statev1.SpendEntrySet{Entries: copyEntries(entries, 0, 0)}, math.MaxUint16
	// The source hospitals always include the operator.
	if len(entries) > 1 || len(entries[0].SourceHospitals) > 2 {
		maxNumber = maxCombinedTemplateNumber
	}
	encoded := statestore.Marshal(template)
	if number, _ := column.findTemplate(encoded); number > 0 || len(column.templateEnds) >= maxNumber {
		return number
	}
	number := column.appendTemplate(encoded)
	store.Set(statestore.AppendIntegerKey([]byte{templatePrefix}, uint64(number)), encoded)
	return number
}

// copyEntries returns the fields of entries that a template has, for the patient at index and with units as each one's value.
func copyEntries(entries []*statev1.SpendEntry, index patient.Index, units uint64) []*statev1.SpendEntry {
	copies := make([]*statev1.SpendEntry, len(entries))
	for position, entry := range entries {
		copies[position] = &statev1.SpendEntry{
			Origin: entry.Origin, Hospital: entry.Hospital, SpendId: entry.SpendId, SourceHospitals: entry.SourceHospitals, MayRepeat: entry.MayRepeat,
			Values: []*statev1.SpendValue{{Units: units, Order: entry.Values[0].Order, Shared: entry.Values[0].Shared}},
		}
		if entry.Origin != originSpendID {
			copies[position].PatientIndex = index
		}
	}
	return copies
}

func (column *entryColumn) getEncodedTemplate(number uint16) []byte {
	start := 0
	if number > 1 {
		start = column.templateEnds[number-2]
	}
	return column.templateBytes[start:column.templateEnds[number-1]]
}

// findTemplate returns the number of an encoded template, or zero, and its key in numbersByHash.
func (column *entryColumn) findTemplate(encoded []byte) (number uint16, key uint64) {
	for key = xxhash.Sum64(encoded); ; key++ {
		if number = column.numbersByHash[key]; number == 0 || bytes.Equal(column.getEncodedTemplate(number), encoded) {
			return number, key
		}
	}
}

func (column *entryColumn) appendTemplate(encoded []byte) (number uint16) {
	_, key := column.findTemplate(encoded)
	column.templateBytes = append(column.templateBytes, encoded...)
	column.templateEnds = append(column.templateEnds, len(column.templateBytes))
	number = uint16(len(column.templateEnds))
	column.numbersByHash[key] = number
	return number
}

func (column *entryColumn) load(store statestore.Reader) (err error) {
	column.numbersByHash = map[uint64]uint16{}
	store.Scan([]byte{templatePrefix}, []byte{templatePrefix + 1}, func(key, encoded []byte) bool {
		template := new(statev1.SpendEntrySet)
		err = proto.Unmarshal(encoded, template)
		number := column.appendTemplate(encoded)
		isMalformed := slices.ContainsFunc(template.Entries, func(entry *statev1.SpendEntry) bool { return len(entry.Values) != 1 })
		if err != nil || isMalformed || binary.BigEndian.Uint64(key[1:]) != uint64(number) {
			err = errors.Join(fmt.Errorf("entry template %d is missing or corrupt", number), err)
		}
		return err == nil
	})
	for page := 0; page < len(column.pages) && len(column.templateEnds) > 0 && err == nil; page++ {
		if encoded, found := store.Get(makePageKey(templatePagePrefix, page*pageSlotCount)); found {
			err = column.loadPage(page, encoded)
		}
	}
	return err
}

func (column *entryColumn) loadPage(page int, encoded []byte) error {
	if len(encoded) != pageSlotCount*templateNumberSize {
		return fmt.Errorf("page %d of template numbers has %d bytes, expected %d", page, len(encoded), pageSlotCount*templateNumberSize)
	}
	column.pages[page] = new([pageSlotCount]uint16)
	for offset := range pageSlotCount {
		number := binary.LittleEndian.Uint16(encoded[offset*templateNumberSize:])
		if column.pages[page][offset] = number; int(number) > len(column.templateEnds) {
			return fmt.Errorf("page %d has template number %d, expected at most %d", page, number, len(column.templateEnds))
		}
	}
	return nil
}

func (column *entryColumn) flush(store statestore.Store) {
	for page, isDirty := range column.isDirty {
		if !isDirty {
			continue
		}
		encoded := make([]byte, 0, pageSlotCount*templateNumberSize)
		for _, number := range column.pages[page] {
			encoded = binary.LittleEndian.AppendUint16(encoded, number)
		}
		store.Set(makePageKey(templatePagePrefix, page*pageSlotCount), encoded)
	}
	clear(column.isDirty[:])
}

// readColumnEntries returns the set of a migrated patient who is not itemized.
func (shard *Shard) readColumnEntries(index patient.Index) *statev1.SpendEntrySet {
	slot := patient.GetSlot(index)
	set := &statev1.SpendEntrySet{Order: shard.getOrder(slot), TokenCount: 1}
	if number := shard.entryColumn.getNumber(slot); number > 0 {
		var template statev1.SpendEntrySet
		if err := template.UnmarshalVT(shard.entryColumn.getEncodedTemplate(number)); err != nil {
			panic(fmt.Sprintf("budget shard %d: entry template %d is corrupt: %v", shard.id, number, err))
		}
		set.Entries = copyEntries(template.Entries, index, shard.priorSpendUnits[slot])
	}
	return set
}

// writeColumnEntry sets the patient's template number, and reports whether that describes record once it is charged.
func (shard *Shard) writeColumnEntry(index patient.Index, record *statev1.PriorSpendRecord) (isStored bool) {
	slot, entries := patient.GetSlot(index), record.SpendEntries.Entries
	totalUnits, isUnbounded := sumEntries(record.SpendEntries)
	// Several entries each have the total if hospitals have shared one value.
	needsRecord := func(entry *statev1.SpendEntry) bool {
		return len(entry.Values) != 1 || getEntryUnits(entry) != totalUnits || len(entry.ReplacedUnits) > 0 ||
			entry.Origin != originSpendID && entry.PatientIndex != index
	}
	var number uint16
	if record.Merge == nil && len(entries) > 0 && !isUnbounded && !slices.ContainsFunc(entries, needsRecord) &&
		totalUnits <= shard.priorSpendUnits[slot]+*shard.getMutableBalance(slot) {
		number = shard.entryColumn.internTemplate(shard.store, entries...)
	}
	shard.entryColumn.setNumber(slot, number)
	return number > 0 || record.Merge == nil && len(entries) == 0
}

// getOrder returns the Rényi order of a patient's policy.
func (shard *Shard) getOrder(slot uint32) uint32 { return shard.policies[shard.policyIDs[slot]].Order }
