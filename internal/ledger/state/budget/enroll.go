package budget

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// hospital is the patients that one hospital enrolled on the shard.
type hospital struct {
	name     string
	patients *patient.Set
}

// enrollPatients adds the patients that are new, and adds the hospital to all of them.
// A patient's first enrollment fixes the policy. entries.go describes prior spend.
func (shard *Shard) enrollPatients(command *statev1.Enroll) *statev1.ShardResult {
	digests, err := splitDigests(command.TokenDigests)
	if err == nil {
		err = shard.validateEnrollment(command, digests)
	}
	if err != nil {
		return reject(apierror.InvalidArgument, "%v", err)
	}
	enrollDigests := (*declarationBatch).enrollBeforeFourthVersion
	if shard.hasFourthVersion() {
		if rejection := shard.checkMigration(); rejection != nil {
			return rejection
		}
		// An empty shard needs no MigratePriorSpend.
		shard.migratedSlotCount, enrollDigests = patient.MaxSlotCount, (*declarationBatch).enrollDigests
	}

	shard.policies[command.Policy.Id] = command.Policy
	batch := shard.newDeclarationBatch()
	response := batch.result.Enrollment
	response.PatientIndexes = make([]patient.Index, len(digests))
	enrollDigests(batch, command, digests)
	if command.Hospital != "" {
		modifyHospital(shard.hospitals, command.Hospital).patients.AddMany(response.PatientIndexes)
	}
	batch.result.RestatedPositions = shard.recordRestatement(command, response.PatientIndexes)
	if shard.hasThirdVersion() {
		batch.recordRequest(command.RequestId, len(digests))
	} else {
		shard.recordEnrollmentCounts(command.RequestId, response, false)
	}
	access := &pomonav1.AccessRecord{Kind: pomonav1.AccessKind_ACCESS_KIND_ENROLLMENT, Hospital: command.Hospital}
	shard.recordAccess(command.Caller, access, response.PatientIndexes...)
	return batch.result
}

// enrollDigests gives each of digests a slot and its value of command, and completes the response.
func (batch *declarationBatch) enrollDigests(command *statev1.Enroll, digests []patient.Digest) {
	shard, policy, response := batch.shard, command.Policy, batch.result.Enrollment
	source := newSpendSource(command.Hospital, command.SpendId, policy.Order, command.SharesPriorSpend)
	gapUnits, isRestored := shard.computeGapUnits(policy)
	_, hasEarlyWithdrawals := shard.store.Get([]byte(earlyWithdrawalKey))
	for position, digest := range digests {
		var units uint64
		if len(command.PriorSpendUnits) > 0 {
			units = command.PriorSpendUnits[position]
		}
		slot, found := shard.directory.findSlot(digest)
		if !found {
			slot = shard.addSlot(digest, policy, 0)
			response.EnrolledCount++
			if isRestored || hasEarlyWithdrawals {
				shard.applyEarlierCalls(slot, digest)
				shard.chargeBound(slot, gapUnits)
			}
		}
		index, isConflict := patient.MakeIndex(shard.id, slot), shard.policyIDs[slot] != uint8(policy.Id)
		if units > 0 {
			effect := shard.declareEntry(index, source, index, units)
			effect.isRaised = effect.isRaised && found
			isConflict = batch.recordEffect(position, index, effect) || isConflict
		}
		if isConflict {
			response.ConflictPositions = append(response.ConflictPositions, uint32(position))
		}
		response.PatientIndexes[position] = index
	}
}

// addSlot enrolls a new patient. priorSpendUnits must not exceed the capacity of policy.
func (shard *Shard) addSlot(digest patient.Digest, policy *pomonav1.Policy, priorSpendUnits uint64) (slot uint32) {
	slot = shard.directory.add(digest)
	shard.policyIDs = append(shard.policyIDs, uint8(policy.Id))
	shard.priorSpendUnits = append(shard.priorSpendUnits, priorSpendUnits)
	shard.remainingUnits = append(shard.remainingUnits, policy.CapacityUnits-priorSpendUnits)
	shard.dirtyPages[slot/pageSlotCount] = true
	return slot
}

// applyEarlierCalls gives a new patient what the shard has stored for the token: a withdrawal that preceded the
// enrollment, and the prior spend and merge that the restore of an earlier version kept.
func (shard *Shard) applyEarlierCalls(slot uint32, digest patient.Digest) {
	lost := shard.readLostPatient(digest)
	if lost.Withdrawn {
		for _, caller := range append(lost.LaterCallers, lost.Caller) {
			shard.withdrawConsent(&statev1.WithdrawConsent{TokenDigest: digest[:], Caller: caller})
		}
	}
	if lost.Merge != nil || lost.PriorSpendUnits > 0 || len(lost.PriorSpendValues) > 0 {
		shard.migrateLostPatient(patient.MakeIndex(shard.id, slot), lost)
	}
}

// OmitCeiling returns the immutable part of policy, which is what a shard stores.
func OmitCeiling(policy *pomonav1.Policy) *pomonav1.Policy {
	policy = proto.CloneOf(policy)
	policy.MaxAllowanceShare, policy.InitialMaxAllowanceShare, policy.UpdateCount = 0, 0, 0
	policy.UnlockPerYear, policy.TransactionFloor = 0, 0
	return policy
}

// modifyHospital returns the row of a hospital, which it creates if necessary, and marks it for the next flush.
func modifyHospital(table *statestore.Table[string, *hospital], name string) *hospital {
	row := table.Get(name)
	if row == nil {
		row = &hospital{name: name, patients: patient.NewSet()}
	}
	table.Set(name, row)
	return row
}

func (shard *Shard) validateEnrollment(command *statev1.Enroll, digests []patient.Digest) error {
	policy := command.Policy
	if policy == nil || policy.Id >= MaxPolicyCount {
		return fmt.Errorf("policy is missing or its id %d is not below %d", policy.GetId(), MaxPolicyCount)
	}
	if known := shard.policies[policy.Id]; known != nil && !proto.Equal(known, policy) {
		return fmt.Errorf("policy %q has id %d, which belongs to a different policy named %q", policy.Name, policy.Id, known.Name)
	}
	if count := len(command.PriorSpendUnits); count != 0 && count != len(digests) {
		return fmt.Errorf("prior_spend_units has %d values for %d tokens", count, len(digests))
	}
	for _, units := range command.PriorSpendUnits {
		if units > policy.CapacityUnits {
			return fmt.Errorf("prior_spend_units %d exceeds capacity_units %d of policy %q", units, policy.CapacityUnits, policy.Name)
		}
	}
	if freeSlotCount := patient.MaxSlotCount - len(shard.remainingUnits); len(digests) > freeSlotCount {
		newCount := 0
		for _, digest := range digests {
			if _, found := shard.directory.findSlot(digest); !found {
				newCount++
			}
		}
		if newCount > freeSlotCount {
			return fmt.Errorf("tokens has %d new patients for shard %d, which has %d free slots", newCount, shard.id, freeSlotCount)
		}
	}
	return nil
}

// withdrawConsent denies the patient in later reservations. Existing holds
// end as their decision groups decide.
func (shard *Shard) withdrawConsent(command *statev1.WithdrawConsent) *statev1.ShardResult {
	index, rejection := shard.findOnePatient(command.TokenDigest, command.Hospital)
	if rejection != nil {
		return rejection
	}
	shard.withdrawn.Add(index)
	result := &statev1.ShardResult{KeptDigests: shard.readKeptDigest(index)}
	shard.recordWithdrawal(command.Caller, result, index)
	return result
}

// findPatient returns the index of a patient whom hospitalName may name. An
// empty hospitalName may name every patient.
func (shard *Shard) findPatient(digest patient.Digest, hospitalName string) (index patient.Index, found bool) {
	slot, found := shard.directory.findSlot(digest)
	if !found {
		return 0, false
	}
	index = patient.MakeIndex(shard.id, slot)
	if hospitalName != "" {
		if caller := shard.hospitals.Get(hospitalName); caller == nil || !caller.patients.Contains(index) {
			return 0, false
		}
	}
	return index, true
}

// findOnePatient rejects another hospital's patient exactly as it rejects an
// unknown one, so that a hospital cannot probe for patients.
func (shard *Shard) findOnePatient(digest []byte, hospitalName string) (patient.Index, *statev1.ShardResult) {
	if len(digest) != patient.DigestSize {
		return 0, reject(apierror.InvalidArgument, "token_digest has %d bytes, expected %d", len(digest), patient.DigestSize)
	}
	index, found := shard.findPatient(patient.Digest(digest), hospitalName)
	switch {
	case found:
		return index, nil
	case hospitalName == "":
		return 0, reject(apierror.UnknownPatient, "token names no enrolled patient")
	default:
		return 0, reject(apierror.UnknownPatient, "token names no patient enrolled by hospital %q", hospitalName)
	}
}

func splitDigests(concatenated []byte) ([]patient.Digest, error) {
	if len(concatenated)%patient.DigestSize != 0 {
		return nil, fmt.Errorf("token_digests has %d bytes, expected a multiple of %d", len(concatenated), patient.DigestSize)
	}
	digests := make([]patient.Digest, len(concatenated)/patient.DigestSize)
	for position := range digests {
		digests[position] = patient.Digest(concatenated[position*patient.DigestSize:])
	}
	return digests, nil
}
