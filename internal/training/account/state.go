package account

import (
	"errors"
	"fmt"
	"math"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// maxPolicyCount is the number of values of a policy ID.
const maxPolicyCount = 256

// Spend is what a patient's uploads cost, in ledger units.
type Spend struct {
	// MinUnits counts the uploads that are known to be charged. An honest ledger has charged at least this.
	MinUnits uint64
	// MaxUnits adds the uploads whose outcome is not known.
	MaxUnits uint64
	// WorstCaseUnits counts every upload at the study's noise multiplier, whatever the operator reported.
	WorstCaseUnits uint64
}

func (spend *Spend) addSpend(other Spend) {
	spend.MinUnits = addUnits(spend.MinUnits, other.MinUnits)
	spend.MaxUnits = addUnits(spend.MaxUnits, other.MaxUnits)
	spend.WorstCaseUnits = addUnits(spend.WorstCaseUnits, other.WorstCaseUnits)
}

// addUnits saturates at math.MaxUint64, which exceeds every capacity.
func addUnits(left, right uint64) uint64 { return left + min(right, math.MaxUint64-left) }

// costTable has one cost for each policy ID.
type costTable [maxPolicyCount]uint64

func makeCostTable(costUnits []uint64) (table costTable) {
	copy(table[:], costUnits)
	return table
}

// entry is one patient's part of an account.
type entry struct {
	settled Spend
	// heldUnits is the worst-case cost of the pending uploads.
	heldUnits uint64
	index     patient.Index
	policyID  byte
	// isRetired means that the patient's token has another index now, whose entry includes this one's spend.
	isRetired bool
}

type pendingUpload struct {
	*statev1.PendingUpload
	// entries is in ascending order of index.
	entries []*entry
	// These limit the rate of GetUploadCharge calls, and are not durable. They are separate because a join waits
	// only for the calls that it starts.
	overdueQueries, blockingQueries queryBackoff
}

// state is the result of applying an account's records.
type state struct {
	// policies is indexed by ID.
	policies []*pomonav1.Policy
	entries  entryTable
	// entryCount is the number of patients that records have added.
	entryCount int
	uploads    map[uint64]*pendingUpload
	// indexesByToken has the latest index of each token digest.
	indexesByToken map[uint64]patient.Index
	// keptIndexes has the kept token of each duplicate of a merge.
	keptIndexes map[patient.Index]patient.Index
	// overlapUnits has, for each duplicate, the ledger's extra cost of the releases that had several of its person's tokens.
	overlapUnits    map[patient.Index]uint64
	ledgerPolicyIDs []byte
	generation      uint64
	// hasMovedSpend requires a snapshot, in which an agent that ignores token_digests also finds the moved spend.
	hasMovedSpend bool
	// observeUpload, if set, receives each upload that a record adds.
	observeUpload func(*statev1.PendingUpload)
}

func newState() *state {
	return &state{
		uploads: map[uint64]*pendingUpload{}, indexesByToken: map[uint64]patient.Index{},
		keptIndexes: map[patient.Index]patient.Index{}, overlapUnits: map[patient.Index]uint64{},
	}
}

// applyRecord retains parts of record. After an error, the caller must discard the state.
func (state *state) applyRecord(record *statev1.AccountRecord) error {
	for _, policy := range record.Policies {
		if err := validatePolicy(policy, len(state.policies)); err != nil {
			return err
		}
		state.policies = append(state.policies, policy)
	}
	if err := state.addPatients(record); err != nil {
		return err
	}
	for _, settlement := range record.Settlements {
		if state.uploads[settlement.UploadId] == nil {
			return fmt.Errorf("upload_id %d of a settlement is not pending", settlement.UploadId)
		}
		state.settleUpload(settlement)
	}
	for _, upload := range record.Uploads {
		if err := state.addUpload(upload); err != nil {
			return err
		}
	}
	state.generation = max(state.generation, record.Generation)
	if len(record.LedgerPolicyIds) > 0 {
		state.ledgerPolicyIDs = record.LedgerPolicyIds
	}
	return errors.Join(state.applyTokens(record), state.applyMerges(record))
}

// validatePolicy requires that the capacity implies the epsilon and delta that the policy states.
func validatePolicy(policy *pomonav1.Policy, expectedID int) error {
	if int(policy.GetId()) != expectedID || expectedID >= maxPolicyCount {
		return fmt.Errorf("policy ID is %d, expected %d and less than %d", policy.GetId(), expectedID, maxPolicyCount)
	}
	capacityUnits := policy.GetCapacityUnits()
	capacity := accounting.RoundDownToRDP(capacityUnits)
	epsilon, err := accounting.ComputeEpsilon(capacity, policy.GetDelta(), int(policy.GetOrder()))
	if err != nil {
		return fmt.Errorf("policy %q: %w", policy.GetName(), err)
	}
	// The negated comparison also refuses NaN.
	if !(epsilon <= policy.GetEpsilon()+roundingTolerance*(1+capacity)) || capacityUnits > accounting.MaxCapacityUnits {
		return fmt.Errorf("policy %q has capacity_units %d, which is epsilon %v, expected at most its epsilon %v",
			policy.GetName(), capacityUnits, epsilon, policy.GetEpsilon())
	}
	return nil
}

func (state *state) addPatients(record *statev1.AccountRecord) error {
	patientCount, spendCount := len(record.PatientIndexes), len(record.MinUnits)
	if len(record.PolicyIds) != patientCount || spendCount != 0 && spendCount != patientCount ||
		len(record.MaxUnits) != spendCount || len(record.WorstCaseUnits) != spendCount {
		return fmt.Errorf("a column does not have one value for each of %d patient_indexes", patientCount)
	}
	entries := make([]entry, patientCount)
	for position, index := range record.PatientIndexes {
		added := &entries[position]
		added.index, added.policyID = index, record.PolicyIds[position]
		if state.entries.findEntry(index) != nil || int(added.policyID) >= len(state.policies) {
			return fmt.Errorf("patient_indexes[%d] is repeated, or its policy ID %d is unknown",
				position, added.policyID)
		}
		if spendCount != 0 {
			added.settled = Spend{record.MinUnits[position], record.MaxUnits[position], record.WorstCaseUnits[position]}
		}
		state.entries.addEntry(added)
	}
	state.entryCount += patientCount
	return nil
}

func (state *state) addUpload(upload *statev1.PendingUpload) error {
	if state.uploads[upload.Id] != nil {
		return fmt.Errorf("upload id %d is repeated", upload.Id)
	}
	patients, err := patient.DecodeList(nil, upload.PatientList)
	if err != nil {
		return err
	}
	costs, entries := makeCostTable(upload.WorstCaseUnits), state.entries.findEntries(patients)
	for position, held := range entries {
		if held == nil {
			return fmt.Errorf("patient_list has an unknown patient at position %d", position)
		}
		held.heldUnits += costs[held.policyID]
	}
	state.uploads[upload.Id] = &pendingUpload{PendingUpload: upload, entries: entries}
	if state.observeUpload != nil {
		state.observeUpload(upload)
	}
	return nil
}

// settleUpload requires that the upload is pending.
func (state *state) settleUpload(settlement *statev1.UploadSettlement) {
	upload := state.uploads[settlement.UploadId]
	heldCosts, actualCosts := makeCostTable(upload.WorstCaseUnits), makeCostTable(settlement.CostUnits)
	for _, held := range upload.entries {
		charge := Spend{MaxUnits: actualCosts[held.policyID], WorstCaseUnits: heldCosts[held.policyID]}
		if settlement.Confirmed {
			charge.MinUnits = charge.MaxUnits
		}
		held.heldUnits -= charge.WorstCaseUnits
		if !settlement.Unsent {
			held.settled.addSpend(charge)
		}
	}
	delete(state.uploads, upload.Id)
}

func (state *state) buildSnapshot() *statev1.AccountRecord {
	snapshot := &statev1.AccountRecord{FormatVersion: formatVersion, Generation: state.generation, Policies: state.policies}
	for _, stored := range state.entries.listEntries() {
		snapshot.PatientIndexes = append(snapshot.PatientIndexes, stored.index)
		snapshot.PolicyIds = append(snapshot.PolicyIds, stored.policyID)
		snapshot.MinUnits = append(snapshot.MinUnits, stored.settled.MinUnits)
		snapshot.MaxUnits = append(snapshot.MaxUnits, stored.settled.MaxUnits)
		snapshot.WorstCaseUnits = append(snapshot.WorstCaseUnits, stored.settled.WorstCaseUnits)
		if stored.isRetired {
			snapshot.RetiredIndexes = append(snapshot.RetiredIndexes, stored.index)
		}
	}
	for digest, index := range state.indexesByToken {
		snapshot.TokenDigests, snapshot.TokenIndexes = append(snapshot.TokenDigests, digest), append(snapshot.TokenIndexes, index)
	}
	for duplicate, kept := range state.keptIndexes {
		snapshot.DuplicateIndexes, snapshot.KeptIndexes = append(snapshot.DuplicateIndexes, duplicate), append(snapshot.KeptIndexes, kept)
		snapshot.OverlapUnits = append(snapshot.OverlapUnits, state.overlapUnits[duplicate])
	}
	snapshot.Uploads, snapshot.LedgerPolicyIds = state.listUploads(), state.ledgerPolicyIDs
	return snapshot
}

func (state *state) listUploads() (uploads []*statev1.PendingUpload) {
	for _, upload := range state.uploads {
		uploads = append(uploads, upload.PendingUpload)
	}
	return uploads
}
