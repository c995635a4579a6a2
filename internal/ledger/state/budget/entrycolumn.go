package budget

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The entries of one import differ only in their patient and their units. The rest is a template, which the shard stores
// once. A patient whose only entry is charged in full needs just the template's number, because the priorSpendUnits
// column has the units. So reading or changing an entry takes the same time with any number of hospitals.
//
//	"j" number:8   SpendEntry without patient_index and units. Numbers are consecutive from 1.
//	"i" page:8     per slot of a whole page: template number:2, or zero. A page without any is absent.
const (
	templatePrefix     = 'j'
	templatePagePrefix = 'i'
	templateNumberSize = 2

	// maxTemplateSourceCount allows the operator and one hospital. Combinations of hospitals would exhaust the numbers.
	maxTemplateSourceCount = 2
)

type entryColumn struct {
	// templates is indexed by number - 1. numbers is its inverse, by the template's encoding.
	templates []*statev1.SpendEntry
	numbers   map[string]uint16
	pages     [patient.MaxSlotCount / pageSlotCount]*[pageSlotCount]uint16
	isDirty   [patient.MaxSlotCount / pageSlotCount]bool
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

// internTemplate returns the number of the template of entry, which must have one value and no replaced_units. It stores
// a new template, and returns zero if no number is free.
func (column *entryColumn) internTemplate(store statestore.Store, entry *statev1.SpendEntry) uint16 {
	template := copyWithUnits(entry, 0)
	encoded := statestore.Marshal(template)
	if number, found := column.numbers[string(encoded)]; found || len(column.templates) == math.MaxUint16 {
		return number
	}
	number := column.appendTemplate(template, encoded)
	store.Set(statestore.AppendIntegerKey([]byte{templatePrefix}, uint64(number)), encoded)
	return number
}

// copyWithUnits returns the fields of entry that a template has, with units as its only value.
func copyWithUnits(entry *statev1.SpendEntry, units uint64) *statev1.SpendEntry {
	return &statev1.SpendEntry{
		Origin: entry.Origin, Hospital: entry.Hospital, SpendId: entry.SpendId, SourceHospitals: entry.SourceHospitals, MayRepeat: entry.MayRepeat,
		Values: []*statev1.SpendValue{{Units: units, Order: entry.Values[0].Order, Shared: entry.Values[0].Shared}},
	}
}

func (column *entryColumn) appendTemplate(template *statev1.SpendEntry, encoded []byte) (number uint16) {
	column.templates = append(column.templates, template)
	number = uint16(len(column.templates))
	column.numbers[string(encoded)] = number
	return number
}

func (column *entryColumn) load(store statestore.Reader) (err error) {
	column.numbers = map[string]uint16{}
	store.Scan([]byte{templatePrefix}, []byte{templatePrefix + 1}, func(key, encoded []byte) bool {
		template := new(statev1.SpendEntry)
		err = proto.Unmarshal(encoded, template)
		number := column.appendTemplate(template, encoded)
		if err != nil || len(template.Values) != 1 || binary.BigEndian.Uint64(key[1:]) != uint64(number) {
			err = errors.Join(fmt.Errorf("entry template %d is missing or corrupt", number), err)
		}
		return err == nil
	})
	for page := 0; page < len(column.pages) && len(column.templates) > 0 && err == nil; page++ {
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
		if column.pages[page][offset] = number; int(number) > len(column.templates) {
			return fmt.Errorf("page %d has template number %d, expected at most %d", page, number, len(column.templates))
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
		entry := copyWithUnits(shard.entryColumn.templates[number-1], shard.priorSpendUnits[slot])
		if entry.Origin != originSpendID {
			entry.PatientIndex = index
		}
		set.Entries = []*statev1.SpendEntry{entry}
	}
	return set
}

// writeColumnEntry sets the patient's template number, and reports whether that describes record once it is charged.
func (shard *Shard) writeColumnEntry(index patient.Index, record *statev1.PriorSpendRecord) (isStored bool) {
	slot, entries := patient.GetSlot(index), record.SpendEntries.Entries
	var number uint16
	if record.Merge == nil && len(entries) == 1 {
		entry := entries[0]
		if len(entry.Values) == 1 && len(entry.ReplacedUnits) == 0 && len(entry.SourceHospitals) <= maxTemplateSourceCount &&
			(entry.Origin == originSpendID || entry.PatientIndex == index) && !isEntryUnbounded(entry, record.SpendEntries.Order) &&
			getEntryUnits(entry) <= shard.priorSpendUnits[slot]+*shard.getMutableBalance(slot) {
			number = shard.entryColumn.internTemplate(shard.store, entry)
		}
	}
	shard.entryColumn.setNumber(slot, number)
	return number > 0 || record.Merge == nil && len(entries) == 0
}

// getOrder returns the Rényi order of a patient's policy.
func (shard *Shard) getOrder(slot uint32) uint32 { return shard.policies[shard.policyIDs[slot]].Order }
