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
// once. A patient with one spend that is charged in full needs just a template's number for each hospital that stated it,
// because the priorSpendUnits column has the units. So an entry's cost does not depend on the number of hospitals.
//
//	"j" number:8   SpendEntrySet with only entries, without patient_index and units. Numbers are consecutive from 1.
//	               Version 4 gives all of a patient's entries one template, and version 5 gives each its own.
//	"i" page:8     the template numbers of a whole page, as in entrypage.go. A page that never had any is absent.
const (
	templatePrefix     = 'j'
	templatePagePrefix = 'i'

	// maxCombinedTemplateNumber is the last number that a template with several hospitals can get. Their combinations
	// would otherwise leave no number for later imports.
	maxCombinedTemplateNumber = 1 << 14
)

type entryColumn struct {
	// The templates stay encoded, in memory without pointers. Decoded, those of a consortium's nodes would be millions of
	// objects, which every garbage collection marks. Template number n is described by templates[n-1].
	templateBytes []byte
	templates     []templateSummary
	// numbersByHash has each template at the first key, from the hash of its encoding upwards, that was free.
	numbersByHash map[uint64]uint16

	pages [patient.MaxSlotCount / pageSlotCount]*entryPage
}

type templateSummary struct {
	// end is where the encoding ends in templateBytes.
	end int
	// hospitalHash is set for the only entry of an import without a spend ID, unless it may repeat another.
	hospitalHash uint64
}

func (column *entryColumn) appendNumbers(numbers []uint16, slot uint32) []uint16 {
	return column.pages[slot/pageSlotCount].appendNumbers(numbers, slot%pageSlotCount)
}

func (column *entryColumn) setNumbers(slot uint32, numbers []uint16) {
	page := &column.pages[slot/pageSlotCount]
	if *page == nil {
		if len(numbers) == 0 {
			return
		}
		*page = new(entryPage)
	}
	(*page).setNumbers(slot%pageSlotCount, numbers)
}

// areOfOtherHospitals reports whether the templates with numbers are those of imports without a spend ID, by other
// hospitals than that of number. It may be false if they are.
func (column *entryColumn) areOfOtherHospitals(numbers []uint16, number uint16) bool {
	return !slices.ContainsFunc(numbers, func(other uint16) bool {
		hash := column.templates[other-1].hospitalHash
		return hash == 0 || hash == column.templates[number-1].hospitalHash
	})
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
	if number, _ := column.findTemplate(encoded); number > 0 || len(column.templates) >= maxNumber {
		return number
	}
	number := column.appendTemplate(encoded, template)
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
		start = column.templates[number-2].end
	}
	return column.templateBytes[start:column.templates[number-1].end]
}

// findTemplate returns the number of an encoded template, or zero, and its key in numbersByHash.
func (column *entryColumn) findTemplate(encoded []byte) (number uint16, key uint64) {
	for key = xxhash.Sum64(encoded); ; key++ {
		if number = column.numbersByHash[key]; number == 0 || bytes.Equal(column.getEncodedTemplate(number), encoded) {
			return number, key
		}
	}
}

func (column *entryColumn) appendTemplate(encoded []byte, template *statev1.SpendEntrySet) (number uint16) {
	_, key := column.findTemplate(encoded)
	column.templateBytes = append(column.templateBytes, encoded...)
	summary := templateSummary{end: len(column.templateBytes)}
	if entries := template.Entries; len(entries) == 1 && entries[0].Origin == originHospital && !entries[0].MayRepeat {
		summary.hospitalHash = xxhash.Sum64String(entries[0].Hospital)
	}
	column.templates = append(column.templates, summary)
	number = uint16(len(column.templates))
	column.numbersByHash[key] = number
	return number
}

func (column *entryColumn) load(store statestore.Reader) (err error) {
	column.numbersByHash = map[uint64]uint16{}
	store.Scan([]byte{templatePrefix}, []byte{templatePrefix + 1}, func(key, encoded []byte) bool {
		template := new(statev1.SpendEntrySet)
		err = proto.Unmarshal(encoded, template)
		number := column.appendTemplate(encoded, template)
		isMalformed := slices.ContainsFunc(template.Entries, func(entry *statev1.SpendEntry) bool { return len(entry.Values) != 1 })
		if err != nil || isMalformed || binary.BigEndian.Uint64(key[1:]) != uint64(number) {
			err = errors.Join(fmt.Errorf("entry template %d is missing or corrupt", number), err)
		}
		return err == nil
	})
	for page := 0; page < len(column.pages) && len(column.templates) > 0 && err == nil; page++ {
		if encoded, found := store.Get(makePageKey(templatePagePrefix, page*pageSlotCount)); found {
			if column.pages[page], err = decodeEntryPage(encoded, len(column.templates)); err != nil {
				return fmt.Errorf("page %d of template numbers: %w", page, err)
			}
		}
	}
	return err
}

func (column *entryColumn) flush(store statestore.Store) {
	for pageNumber, page := range column.pages {
		if page != nil && page.isDirty {
			store.Set(makePageKey(templatePagePrefix, pageNumber*pageSlotCount), page.encodePage())
			page.isDirty = false
		}
	}
}

// readColumnEntries returns the set of a migrated patient who is not itemized.
func (shard *Shard) readColumnEntries(index patient.Index) *statev1.SpendEntrySet {
	slot := patient.GetSlot(index)
	set := &statev1.SpendEntrySet{Order: shard.getOrder(slot), TokenCount: 1}
	for _, number := range shard.entryColumn.appendNumbers(nil, slot) {
		var template statev1.SpendEntrySet
		if err := template.UnmarshalVT(shard.entryColumn.getEncodedTemplate(number)); err != nil {
			panic(fmt.Sprintf("budget shard %d: entry template %d is corrupt: %v", shard.id, number, err))
		}
		set.Entries = append(set.Entries, copyEntries(template.Entries, index, shard.priorSpendUnits[slot])...)
	}
	slices.SortFunc(set.Entries, compareEntryIDs)
	return set
}

// writeColumnEntries sets the patient's template numbers, and reports whether they describe record once it is charged.
func (shard *Shard) writeColumnEntries(index patient.Index, record *statev1.PriorSpendRecord) (isStored bool) {
	slot, entries := patient.GetSlot(index), record.SpendEntries.Entries
	totalUnits, isUnbounded := sumEntries(record.SpendEntries)
	// Several entries each have the total if hospitals have shared one value.
	needsRecord := func(entry *statev1.SpendEntry) bool {
		return len(entry.Values) != 1 || getEntryUnits(entry) != totalUnits || len(entry.ReplacedUnits) > 0 ||
			entry.Origin != originSpendID && entry.PatientIndex != index
	}
	var numbers []uint16
	hasOnlyEntries := record.Merge == nil && len(record.SpendEntries.CorrectionIds) == 0
	if hasOnlyEntries && len(entries) > 0 && !isUnbounded && !slices.ContainsFunc(entries, needsRecord) &&
		totalUnits <= shard.priorSpendUnits[slot]+*shard.getMutableBalance(slot) {
		numbers = shard.internTemplates(entries)
	}
	shard.entryColumn.setNumbers(slot, numbers)
	return len(numbers) > 0 || hasOnlyEntries && len(entries) == 0
}

// internTemplates returns the template numbers that describe entries, or nil if too few are free.
func (shard *Shard) internTemplates(entries []*statev1.SpendEntry) (numbers []uint16) {
	templateLength := len(entries)
	if shard.hasFifthVersion() {
		templateLength = 1
	}
	for template := range slices.Chunk(entries, templateLength) {
		number := shard.entryColumn.internTemplate(shard.store, template...)
		if number == 0 {
			return nil
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// getOrder returns the Rényi order of a patient's policy.
func (shard *Shard) getOrder(slot uint32) uint32 { return shard.policies[shard.policyIDs[slot]].Order }
