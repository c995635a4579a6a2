package budget

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The files named frozen_*.go have the prior spend of cluster versions 1 to 3. Stored logs must replay as they did, so
// their behavior never changes. A shard runs them until it has entered version 4 and migration.go has converted its slots.
//
// This file applies declarations at version 3, for imports, forwarded values and restores alike. frozen_priorsum.go
// combines the values. A patient with a single value that is charged in full has only the priorSpendUnits column, and
// one bit for each declaring hospital.

// declareValue applies a positive value to an enrolled patient, or lists it for forwarding if that is a duplicate.
func (batch *declarationBatch) declareValue(position int, slot uint32, value *statev1.PriorSpendValue) (isConflict bool) {
	shard, result := batch.shard, batch.result
	index := patient.MakeIndex(shard.id, slot)
	if previousUnits := shard.priorSpendUnits[slot]; shard.storeInColumn(index, value) {
		return batch.recordRise(position, shard.priorSpendUnits[slot] > previousUnits)
	}
	record := shard.readConvertedPriorSpend(index)
	if batch.forwardValue(position, record.Merge) {
		return false
	}
	previous := sumRecordPriorSpend(record)
	value.DuplicateCount = countDuplicates(record.Merge)
	shard.storeInRecord(index, record, value)
	total := sumRecordPriorSpend(record)
	if slices.Contains(total.unboundedHospitals, value.Hospital) {
		result.Enrollment.UnboundedPositions = append(result.Enrollment.UnboundedPositions, uint32(position))
	}
	if record.Merge.GetFinished() && len(record.Merge.Duplicates) == 0 {
		// A merge of version 2 has only the sum of its duplicates' values, which value may restate.
		result.KeptDigests = append(result.KeptDigests, shard.directory.digests[slot][:]...)
	}
	isRaised := total.units > previous.units || len(total.unboundedHospitals) > len(previous.unboundedHospitals)
	isBelowEarlier := value.Units < total.unitsByHospital[value.Hospital] && !isMergedValue(record, value)
	// A repetition of an unattributed value lowers a total in which that was added to the hospital's higher one.
	isLowered := total.units < previous.units && !value.Shared
	if isLowered {
		batch.raisedPositions = append(batch.raisedPositions, uint32(position))
	}
	return batch.recordRise(position, isRaised) || isLowered || isBelowEarlier || shard.isOverspent(index, record) ||
		batch.mayBeUncounted(record, value, total)
}

// mayBeUncounted reports whether the hospital's value for another token of the merged person may hide value, which would
// be wrong if they are separate spends. It depends only on stored values, so a repeated import gets the same result.
func (batch *declarationBatch) mayBeUncounted(record *statev1.PriorSpendRecord, value *statev1.PriorSpendValue, total priorSpendTotal) bool {
	if value.DuplicateCount == 0 {
		return false
	}
	isOfHospital := func(other *statev1.PriorSpendValue) bool { return other.Hospital == value.Hospital }
	// The hospital's latest total for the kept token describes the first coveredCount duplicates.
	var coveredCount uint32
	for _, other := range record.ValuesAfterMerge {
		if isOfHospital(other) {
			coveredCount = max(coveredCount, other.DuplicateCount)
		}
	}
	hasKeptTotal := coveredCount == value.DuplicateCount
	if !batch.isForwarded {
		return hasKeptTotal && value.Units < total.unitsByHospital[value.Hospital]
	}
	// The command does not name the duplicate. A merge of version 2 has no Duplicates until it is converted.
	position := slices.IndexFunc(record.Merge.Duplicates, func(token *statev1.TokenPriorSpend) bool { return hasMergedValue(token, value) })
	wasAdded := len(record.Merge.Duplicates) == 0 || position >= int(coveredCount)
	hasKeptValue := slices.ContainsFunc(record.PriorSpend.Values, func(other *statev1.PriorSpendValue) bool {
		return isOfHospital(other) && other.DuplicateCount < value.DuplicateCount
	}) || slices.Contains(record.PriorSpend.SourceHospitals, value.Hospital)
	return hasKeptTotal || !wasAdded && (hasKeptValue || value.DuplicateCount > 1)
}

// recordValueAfterMerge precedes [declarationBatch.declareValue] for the token that an enrollment names. It reports
// whether that token is merged, and value is new for it. Such a value counts as the hospital's total for the person,
// but may be a separate spend of the token, so it is a conflict even if the total does not rise. For one of several
// duplicates it stays a conflict, because the kept token's shard could take it for another duplicate's earlier value.
func (batch *declarationBatch) recordValueAfterMerge(position int, slot uint32, value *statev1.PriorSpendValue) (isConflict bool) {
	shard := batch.shard
	index := patient.MakeIndex(shard.id, slot)
	if !shard.itemized.Contains(index) {
		return false
	}
	record := shard.readConvertedPriorSpend(index)
	if record.Merge == nil || repeatsUnattributedValue(record.PriorSpend, value) ||
		slices.ContainsFunc(record.PriorSpend.Values, func(earlier *statev1.PriorSpendValue) bool {
			return earlier.DuplicateCount == 0 && impliesValue(earlier, value)
		}) {
		return false
	}
	batch.recordDuplicateCount(position, record, value)
	if isImpliedByAny(value, record.ValuesAfterMerge) {
		return len(record.Merge.KeptDigest) > 0 && countDuplicates(record.Merge) > 1
	}
	stored := proto.CloneOf(value)
	stored.DuplicateCount = countDuplicates(record.Merge)
	record.ValuesAfterMerge = addPriorValue(record.ValuesAfterMerge, stored)
	shard.writePriorSpend(index, record)
	batch.raisedPositions = append(batch.raisedPositions, uint32(position))
	return true
}

// recordDuplicateCount reports the count at the first declaration of value, so that a retry after a further merge gets the
// same result. record must be merged, and lack value from before its first merge.
func (batch *declarationBatch) recordDuplicateCount(position int, record *statev1.PriorSpendRecord, value *statev1.PriorSpendValue) {
	response, duplicateCount := batch.result.Enrollment, countDuplicates(record.Merge)
	for _, earlier := range record.ValuesAfterMerge {
		if impliesValue(earlier, value) {
			duplicateCount = min(duplicateCount, earlier.DuplicateCount)
		}
	}
	if response.DuplicateCounts == nil {
		response.DuplicateCounts = make([]uint32, len(response.PatientIndexes))
	}
	response.DuplicateCounts[position] = duplicateCount
}

func countDuplicates(state *statev1.MergeState) uint32 { return max(state.GetTokenCount(), 1) - 1 }

// isMergedValue reports whether the hospital declared the units of value for one of the tokens before the latest merge.
func isMergedValue(record *statev1.PriorSpendRecord, value *statev1.PriorSpendValue) bool {
	return slices.ContainsFunc(listTokenPriorSpends(record), func(token *statev1.TokenPriorSpend) bool { return hasMergedValue(token, value) })
}

func hasMergedValue(token *statev1.TokenPriorSpend, value *statev1.PriorSpendValue) bool {
	return value.DuplicateCount > 0 && token.UnattributedUnits == value.Units ||
		slices.ContainsFunc(token.Values, func(earlier *statev1.PriorSpendValue) bool {
			return earlier.DuplicateCount < value.DuplicateCount && earlier.Hospital == value.Hospital && earlier.Units == value.Units
		})
}

// isOverspent reports whether the person's spend is unbounded, or exceeds the allowance even if every hold is released.
func (shard *Shard) isOverspent(index patient.Index, record *statev1.PriorSpendRecord) bool {
	excessUnits, _ := shard.readExcess(index)
	var heldUnits uint64
	for _, held := range shard.holdIndex.listHolds(index) {
		heldUnits += held.record.CostUnits[shard.policyIDs[patient.GetSlot(index)]]
	}
	return excessUnits > heldUnits || len(sumRecordPriorSpend(record).unboundedHospitals) > 0 ||
		record.Merge.GetSpendUnits() == math.MaxUint64 || record.Merge.GetOverlapUnits() == math.MaxUint64
}

// storeInColumn applies value if the patient needs no PriorSpendRecord afterwards. That requires one amount, at the
// patient's own order and charged in full, which at most one hospital has declared without sharing it.
func (shard *Shard) storeInColumn(index patient.Index, value *statev1.PriorSpendValue) (isStored bool) {
	slot := patient.GetSlot(index)
	if shard.itemized.Contains(index) || value.Order != shard.policies[shard.policyIDs[slot]].Order {
		return false
	}
	table := shard.declarers
	if value.Shared {
		table = shard.sharers
	}
	switch chargedUnits := shard.priorSpendUnits[slot]; {
	case chargedUnits == 0 && value.Units <= *shard.getMutableBalance(slot):
		shard.chargePriorSpend(index, value.Units)
	case chargedUnits != value.Units:
		return false
	case hasPatient(table.Get(value.Hospital), index) || hasPatient(shard.declarers.Get(value.Hospital), index):
		return true
	case isInAnyRow(shard.declarers, index):
		if !value.Shared {
			return false
		}
	case !isInAnyRow(shard.sharers, index) && !shard.mayHaveEnrolled(value.Hospital, index):
		return false
	}
	modifyHospital(table, value.Hospital).patients.Add(index)
	return true
}

func isInAnyRow(table *statestore.Table[string, *hospital], index patient.Index) bool {
	for row := range table.IterateUnordered() {
		if row.patients.Contains(index) {
			return true
		}
	}
	return false
}

// listHospitalNames returns the sorted names of the rows that have the patient.
func listHospitalNames(table *statestore.Table[string, *hospital], index patient.Index) (names []string) {
	for _, row := range table.Select(func(row *hospital) bool { return row.patients.Contains(index) }) {
		names = append(names, row.name)
	}
	return names
}

// storeInRecord adds values to record, which must be converted, and stores and charges it.
func (shard *Shard) storeInRecord(index patient.Index, record *statev1.PriorSpendRecord, values ...*statev1.PriorSpendValue) {
	var unattributedUnits []uint64
	for _, token := range listTokenPriorSpends(record) {
		unattributedUnits = append(unattributedUnits, token.UnattributedUnits)
	}
	for _, value := range values {
		token := record.PriorSpend
		token.Values = addPriorValue(token.Values, value, unattributedUnits...)
		// Spend never falls, so a lower value indicates that the unattributed one has another owner.
		if value.DuplicateCount == 0 && value.Units < token.UnattributedUnits && slices.Contains(listPresumedOwners(token), value.Hospital) {
			token.RequiresEqualValue = true
		}
	}
	shard.writePriorSpend(index, record)
}

// listTokenPriorSpends returns the declarations of a converted record's token, and then those of its duplicates.
func listTokenPriorSpends(record *statev1.PriorSpendRecord) []*statev1.TokenPriorSpend {
	return append([]*statev1.TokenPriorSpend{record.PriorSpend}, record.Merge.GetDuplicates()...)
}

func sumRecordPriorSpend(record *statev1.PriorSpendRecord) priorSpendTotal {
	return sumPersonPriorSpend(listTokenPriorSpends(record), record.PriorSpend.Order)
}

// readConvertedPriorSpend returns the patient's record in the format of version 3, with the same total.
func (shard *Shard) readConvertedPriorSpend(index patient.Index) *statev1.PriorSpendRecord {
	record := shard.readPriorSpend(index)
	if record.PriorSpend != nil {
		return record
	}
	slot := patient.GetSlot(index)
	converted := &statev1.TokenPriorSpend{
		Order: shard.policies[shard.policyIDs[slot]].Order, UnattributedUnits: record.UnattributedUnits,
	}
	sources := append([]string{""}, listHospitalNames(shard.hospitals, index)...)
	for _, declaration := range record.Declarations {
		value := &statev1.PriorSpendValue{Hospital: declaration.Hospital, Units: declaration.Units, Order: converted.Order}
		if declaration.Unbounded {
			value.Order = 0
		}
		converted.Values = addPriorValue(converted.Values, value)
		if declaration.Units != record.UnattributedUnits {
			continue
		}
		if declaration.RepeatsUnattributed {
			converted.UnattributedUnits = 0
		} else {
			// Version 2 counted this equal value separately.
			sources = slices.DeleteFunc(sources, func(name string) bool { return name == declaration.Hospital })
		}
	}
	if !shard.itemized.Contains(index) {
		for _, name := range listHospitalNames(shard.sharers, index) {
			converted.UnattributedUnits, converted.Values = 0, addPriorValue(converted.Values,
				&statev1.PriorSpendValue{Hospital: name, Units: shard.priorSpendUnits[slot], Order: converted.Order, Shared: true})
		}
	}
	if converted.UnattributedUnits > 0 {
		converted.SourceHospitals, converted.RequiresEqualValue = sources, len(record.Declarations) > 0
	}
	record.PriorSpend, record.Declarations, record.UnattributedUnits = converted, nil, 0
	return record
}

// recordSourceHospitals precedes the enrollment of an existing patient by hospitalName. It stores which hospitals can
// be the source of an unattributed value, so that a later one is never taken for it.
func (shard *Shard) recordSourceHospitals(index patient.Index, hospitalName string) {
	isItemized := shard.itemized.Contains(index)
	if !isItemized && shard.priorSpendUnits[patient.GetSlot(index)] == 0 || shard.mayHaveEnrolled(hospitalName, index) ||
		!isItemized && (isInAnyRow(shard.declarers, index) || isInAnyRow(shard.sharers, index)) {
		return
	}
	if shard.readPriorSpend(index).UnattributedUnits > 0 {
		shard.writePriorSpend(index, shard.readConvertedPriorSpend(index))
	}
}

// declareForKeptTokens executes a DeclarePriorSpend at version 3.
func (shard *Shard) declareForKeptTokens(command *statev1.DeclarePriorSpend) *statev1.ShardResult {
	digests, err := splitDigests(command.TokenDigests)
	if err != nil {
		return reject(apierror.InvalidArgument, "%v", err)
	}
	if len(command.PriorSpendUnits) != len(digests) || slices.Contains(command.PriorSpendUnits, 0) {
		return reject(apierror.InvalidArgument, "prior_spend_units has %d values, expected a positive one for each of %d tokens",
			len(command.PriorSpendUnits), len(digests))
	}
	batch := shard.newDeclarationBatch()
	batch.isForwarded = true
	response := batch.result.Enrollment
	for position, digest := range digests {
		value := &statev1.PriorSpendValue{
			Hospital: command.Hospital, Units: command.PriorSpendUnits[position], Order: command.Order, Shared: command.SharesPriorSpend,
		}
		if slot, found := shard.directory.findSlot(digest); !found {
			batch.declareLostValue(position, digest, value)
		} else if batch.declareValue(position, slot, value) {
			response.ConflictPositions = append(response.ConflictPositions, uint32(position))
		}
	}
	batch.recordRequest(command.RequestId, len(digests))
	return batch.result
}

// declareLostValue keeps value until the token, which a restore has lost, is enrolled again.
func (batch *declarationBatch) declareLostValue(position int, digest patient.Digest, value *statev1.PriorSpendValue) {
	record := batch.shard.readLostPatient(digest)
	if batch.forwardValue(position, record.Merge) {
		return
	}
	value.DuplicateCount = countDuplicates(record.Merge)
	record.PriorSpendValues = addPriorValue(record.PriorSpendValues, value)
	batch.shard.store.Set(makeLostPatientKey(digest), statestore.Marshal(record))
}

// declareFirstValues gives a new patient lostValues, and value unless it is nil or repeats one of them.
func (shard *Shard) declareFirstValues(index patient.Index, value *statev1.PriorSpendValue, lostValues []*statev1.PriorSpendValue) {
	if value != nil && !isImpliedByAny(value, lostValues) {
		lostValues = append(lostValues, value)
	}
	for _, added := range lostValues {
		if added.DuplicateCount > 0 || !shard.storeInColumn(index, added) {
			shard.storeInRecord(index, shard.readConvertedPriorSpend(index), added)
		}
	}
}

func isImpliedByAny(value *statev1.PriorSpendValue, others []*statev1.PriorSpendValue) bool {
	return slices.ContainsFunc(others, func(other *statev1.PriorSpendValue) bool { return impliesValue(other, value) })
}

// ReplayDeclaration applies declared to a backup at version 3, at once or when the patient is enrolled. For a duplicate
// that lacks the value it changes nothing, and returns the digest of the token to replay it for instead.
func (shard *Shard) ReplayDeclaration(declared Declaration) (keptDigest []byte) {
	batch, value := shard.newDeclarationBatch(), declared.makeValue()
	slot, found := shard.directory.findSlot(declared.Digest)
	if !found {
		batch.declareLostValue(0, declared.Digest, value)
		return batch.result.ForwardedDigests
	}
	batch.declareValue(0, slot, value)
	if keptDigest = batch.result.ForwardedDigests; keptDigest != nil &&
		isImpliedByAny(value, shard.readConvertedPriorSpend(patient.MakeIndex(shard.id, slot)).PriorSpend.Values) {
		return nil
	}
	return keptDigest
}

func (declared Declaration) makeValue() *statev1.PriorSpendValue {
	return &statev1.PriorSpendValue{Hospital: declared.Hospital, Units: declared.Units, Order: declared.Order, Shared: declared.IsShared}
}

// mayHaveEnrolled is always true for the operator, whose enrollments without a hospital leave no record.
func (shard *Shard) mayHaveEnrolled(hospitalName string, index patient.Index) bool {
	return hospitalName == "" || hasPatient(shard.hospitals.Get(hospitalName), index)
}

// hasPatient accepts a nil row.
func hasPatient(row *hospital, index patient.Index) bool {
	return row != nil && row.patients.Contains(index)
}

// deriveDeclarations returns the record of a patient who is not itemized, without the shared values that
// [Shard.readConvertedPriorSpend] adds.
func (shard *Shard) deriveDeclarations(index patient.Index) *statev1.PriorSpendRecord {
	record := new(statev1.PriorSpendRecord)
	units := shard.priorSpendUnits[patient.GetSlot(index)]
	for _, declarer := range shard.declarers.Select(func(row *hospital) bool { return row.patients.Contains(index) }) {
		record.Declarations = append(record.Declarations,
			&statev1.PriorSpendDeclaration{Hospital: declarer.name, Units: units})
	}
	if len(record.Declarations) == 0 {
		record.UnattributedUnits = units
	}
	return record
}

// sumDeclarations returns the declared total of a record of version 2 or 3. If isUnbounded is set, it is a lower bound.
func sumDeclarations(record *statev1.PriorSpendRecord) (knownUnits uint64, isUnbounded bool) {
	if record.PriorSpend != nil {
		total := sumRecordPriorSpend(record)
		return total.units, len(total.unboundedHospitals) > 0
	}
	if knownUnits, isUnbounded = sumPriorSpend(record); isUnbounded {
		return 0, true
	}
	return knownUnits, false
}
