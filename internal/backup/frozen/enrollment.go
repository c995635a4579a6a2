package frozen

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// A restore enrolls the gap's patients itself, from their receipts, so that the order of the hospitals' repeated imports
// cannot choose a policy. Each keeps the index that the lost ledger gave it.

// claimKind is what one receipt shows of one patient's policy.
type claimKind uint8

const (
	// claimConfirmed: the patient has the receipt's policy.
	claimConfirmed claimKind = iota
	// claimUnanswered: the call was interrupted, and may have been the patient's first enrollment.
	claimUnanswered
	// claimConflicting: the patient was already enrolled, perhaps under another policy.
	claimConflicting
	// claimRefuted: the patient has another policy.
	claimRefuted
)

// policyClaim names its policy by position in preparation.receiptPolicies.
type policyClaim struct {
	policyPosition uint16
	kind           claimKind
}

// lostEnrollment is what the receipts show of a patient whom the backup lacks.
type lostEnrollment struct {
	claims []policyClaim
	// slot is the patient's in the lost ledger, if hasSlot.
	slot    uint32
	hasSlot bool
	// isSlotAmbiguous is set if receipts have two slots of the gap, as those of a rehearsed restore can.
	isSlotAmbiguous bool
	// policies are those that the patient may have had, the one to restore first. resolveEnrollments sets them.
	policies []*pomonav1.Policy
	// isPolicyUnknown is set if the receipts refute every policy that the restore knows.
	isPolicyUnknown bool
}

// shardEvidence is the backup of one shard, and what the evidence adds to it.
type shardEvidence struct {
	backup      *budget.Directory
	studyNames  []string
	enrollments map[patient.Digest]*lostEnrollment
	// digestsBySlot has the lost patients' slots, and the zero digest where receipts name two patients.
	digestsBySlot map[uint32]patient.Digest
	withdrawn     map[patient.Digest]bool
	declarations  []budget.Declaration
	merged        []*mergedToken
	// unansweredPositions are those of declarations whose receipts have no response: the call was interrupted, or its caller
	// is of version 2. duplicateCounts has the lowest positive count of any response, by the declaration without its count.
	unansweredPositions []int
	duplicateCounts     map[budget.Declaration]uint32
	// interruptedDeclarations are the separate ones whose calls were interrupted, so that either version may have applied them.
	interruptedDeclarations map[budget.Declaration]bool
}

func (shard *shardEvidence) addDuplicateCount(declared budget.Declaration, duplicateCount uint32) {
	if shard.duplicateCounts == nil {
		shard.duplicateCounts = map[budget.Declaration]uint32{}
	}
	shard.duplicateCounts[declared] = min(duplicateCount, cmp.Or(shard.duplicateCounts[declared], duplicateCount))
}

func (shard *shardEvidence) addInterruptedDeclaration(declared budget.Declaration) {
	if shard.interruptedDeclarations == nil {
		shard.interruptedDeclarations = map[budget.Declaration]bool{}
	}
	shard.interruptedDeclarations[declared] = true
}

// resolveDuplicateCounts follows all receipts. A response has the count at a value's first declaration, so no call with
// an equal value took effect at a lower one.
func (shard *shardEvidence) resolveDuplicateCounts() {
	for _, position := range shard.unansweredPositions {
		shard.declarations[position].DuplicateCount = shard.duplicateCounts[shard.declarations[position]]
	}
}

func (state *preparation) getShardEvidence(digest patient.Digest) *shardEvidence {
	return state.shards[digest.GetShard(len(state.shards))]
}

// findDigest returns the token that had index in the lost ledger.
func (state *preparation) findDigest(index patient.Index) (digest patient.Digest, found bool) {
	if int(patient.GetShard(index)) >= len(state.shards) {
		return digest, false
	}
	shard := state.shards[patient.GetShard(index)]
	if digest, found = shard.backup.FindDigest(patient.GetSlot(index)); found {
		return digest, true
	}
	digest = shard.digestsBySlot[patient.GetSlot(index)]
	return digest, digest != patient.Digest{}
}

// isInGap reports whether index was assigned after the backup.
func (state *preparation) isInGap(index patient.Index) bool {
	shard := int(patient.GetShard(index))
	return shard < len(state.shards) && int(patient.GetSlot(index)) >= state.shards[shard].backup.CountSlots()
}

// hasKnownIndex reports whether findDigest returns digest for some index.
func (state *preparation) hasKnownIndex(digest patient.Digest) bool {
	shard := state.getShardEvidence(digest)
	_, isInBackup := shard.backup.FindPolicyID(digest)
	lost := shard.enrollments[digest]
	return isInBackup || lost != nil && lost.hasSlot && shard.digestsBySlot[lost.slot] == digest
}

// findOrder returns the Rényi order of a token's policy, or zero if that is unknown. It follows resolveEnrollments.
func (state *preparation) findOrder(digest patient.Digest) uint32 {
	return state.findTokenPolicy(digest).GetOrder()
}

// findTokenPolicy returns nil for an unknown token.
func (state *preparation) findTokenPolicy(digest patient.Digest) *pomonav1.Policy {
	shard := state.getShardEvidence(digest)
	if id, found := shard.backup.FindPolicyID(digest); found {
		return state.charges.policies[id]
	}
	if lost := shard.enrollments[digest]; lost != nil {
		return lost.policies[0]
	}
	return nil
}

// addEnrollment returns the receipt's policy, whose order is zero if the caller did not know it.
func (state *preparation) addEnrollment(enrollment *receipt.Enrollment) (*pomonav1.Policy, error) {
	policy := new(pomonav1.Policy)
	if err := proto.Unmarshal(enrollment.Policy, policy); err != nil {
		return nil, fmt.Errorf("policy: %w", err)
	}
	policyPosition := slices.IndexFunc(state.receiptPolicies, func(known *pomonav1.Policy) bool { return known.Name == policy.Name })
	if policyPosition < 0 {
		if policyPosition = len(state.receiptPolicies); policyPosition > math.MaxUint16 {
			return nil, errors.New("the receipts name more than 65536 policies")
		}
		state.receiptPolicies = append(state.receiptPolicies, policy)
	} else if known := state.receiptPolicies[policyPosition]; known.Order == 0 || policy.UpdateCount > known.UpdateCount {
		state.receiptPolicies[policyPosition] = policy
	}
	kindsByPosition := map[uint32]claimKind{}
	for _, position := range enrollment.ConflictPositions {
		kindsByPosition[position] = claimConflicting
	}
	for _, position := range enrollment.OtherPolicyPositions {
		kindsByPosition[position] = claimRefuted
	}
	for position := range len(enrollment.Digests) / patient.DigestSize {
		digest := patient.Digest(enrollment.Digests[position*patient.DigestSize:])
		shard := state.getShardEvidence(digest)
		if _, isInBackup := shard.backup.FindPolicyID(digest); isInBackup {
			continue
		}
		lost := shard.enrollments[digest]
		if lost == nil {
			lost = &lostEnrollment{}
			shard.enrollments[digest] = lost
		}
		claim := policyClaim{uint16(policyPosition), claimUnanswered}
		if len(enrollment.Indexes) > 0 {
			claim.kind = kindsByPosition[uint32(position)]
			shard.addSlot(digest, lost, patient.GetSlot(enrollment.Indexes[position]))
		}
		if !slices.Contains(lost.claims, claim) {
			lost.claims = append(lost.claims, claim)
		}
	}
	return policy, nil
}

func (shard *shardEvidence) addSlot(digest patient.Digest, lost *lostEnrollment, slot uint32) {
	if lost.hasSlot && slot != lost.slot && int(min(slot, lost.slot)) >= shard.backup.CountSlots() {
		lost.isSlotAmbiguous = true
	}
	// A slot that the backup has is from before an earlier restore.
	lost.slot, lost.hasSlot = max(lost.slot, slot), true
	if other, found := shard.digestsBySlot[slot]; found && other != digest {
		digest = patient.Digest{}
	}
	shard.digestsBySlot[slot] = digest
}

// resolveEnrollments follows all receipts, and the restoration of their policies.
func (state *preparation) resolveEnrollments() {
	policiesByPosition := make([]*pomonav1.Policy, len(state.receiptPolicies))
	for position, policy := range state.receiptPolicies {
		policiesByPosition[position] = state.findPolicy(policy.Name)
	}
	for _, shard := range state.shards {
		shard.resolveDuplicateCounts()
		for digest, lost := range shard.enrollments {
			if lost.resolvePolicies(policiesByPosition, state.charges.policies); len(lost.policies) == 0 {
				delete(shard.enrollments, digest)
			}
		}
	}
	state.resolveSeparateValues()
}

// resolveSeparateValues clears IsSeparate of each unanswered declaration for whose value a response has a duplicate count.
// Version 3 returns none for a value that version 2 applied, unless it is at another order than the patient's.
func (state *preparation) resolveSeparateValues() {
	for _, shard := range state.shards {
		for _, position := range shard.unansweredPositions {
			if declared := &shard.declarations[position]; declared.DuplicateCount > 0 && declared.Order == state.findOrder(declared.Digest) {
				declared.IsSeparate = false
			}
		}
		// A response without a count shows that the value is separate, also if an equal call was interrupted.
		for position, declared := range shard.declarations {
			if _, isUnanswered := slices.BinarySearch(shard.unansweredPositions, position); !isUnanswered {
				delete(shard.interruptedDeclarations, declared)
			}
		}
	}
}

// findPolicy returns nil if the restored catalog lacks the policy.
func (state *preparation) findPolicy(name string) *pomonav1.Policy {
	for _, policy := range state.charges.policies {
		if policy.Name == name {
			return policy
		}
	}
	return nil
}

// resolvePolicies sets no policy for a token whose only calls were interrupted, and named no existing policy.
func (lost *lostEnrollment) resolvePolicies(policiesByPosition, allPolicies []*pomonav1.Policy) {
	var byKind [claimRefuted + 1][]*pomonav1.Policy
	for _, claim := range lost.claims {
		if policy := policiesByPosition[claim.policyPosition]; policy != nil {
			byKind[claim.kind] = append(byKind[claim.kind], policy)
		}
	}
	omitRefuted := func(policies []*pomonav1.Policy) []*pomonav1.Policy {
		return slices.DeleteFunc(slices.Clone(policies), func(policy *pomonav1.Policy) bool {
			return slices.Contains(byKind[claimRefuted], policy)
		})
	}
	if lost.policies = byKind[claimConfirmed]; len(lost.policies) == 0 {
		lost.policies = omitRefuted(byKind[claimUnanswered])
	}
	if len(lost.policies) == 0 && lost.hasSlot {
		// The first enrollment left no receipt.
		if lost.policies = omitRefuted(allPolicies); len(lost.policies) == 0 {
			lost.policies, lost.isPolicyUnknown = slices.Clone(allPolicies), true
		}
	}
	// Prior spend that is bounded at the highest order is bounded at the others.
	slices.SortFunc(lost.policies, func(first, second *pomonav1.Policy) int {
		return cmp.Or(cmp.Compare(second.Order, first.Order), cmp.Compare(first.CapacityUnits, second.CapacityUnits),
			cmp.Compare(first.Id, second.Id))
	})
}

// computeExtraUnits returns what the patient is charged beyond chargedUnits, so that it has no more allowance, and no
// less spend, than under any of its policies. spentUnits bounds its spend in the gap, by policy ID.
func (lost *lostEnrollment) computeExtraUnits(spentUnits []uint64, chargedUnits uint64) uint64 {
	if lost.isPolicyUnknown {
		return math.MaxUint64
	}
	var units uint64
	for _, policy := range lost.policies {
		withheldUnits := lost.policies[0].CapacityUnits - min(lost.policies[0].CapacityUnits, policy.CapacityUnits)
		units = max(units, accounting.AddUnits(spentUnits[policy.Id], withheldUnits))
	}
	return units - min(units, chargedUnits)
}

// planGap returns the charges of one shard, and the slots of its lost patients.
func (state *preparation) planGap(number uint32) budget.Gap {
	shard, charges := state.shards[number], &state.charges
	slotCount, shareBillionths := shard.backup.CountSlots(), state.worstCase.getShareBillionths()
	gap := budget.Gap{
		FirstPolicy: charges.policies[0], UnitsByPolicy: charges.sumCommonUnits(shareBillionths),
		Charges: charges.attributedByShard[number], ChargedDuplicates: shard.findChargedDuplicates(),
	}
	unitsBySlot := charges.sumLostCharges(number, slotCount)
	usedSlotCount := max(slotCount, countRecordedSlots(state.access.enrolled, number))
	for slot := range unitsBySlot {
		usedSlotCount = max(usedSlotCount, int(slot)+1)
	}
	for slot := range shard.digestsBySlot {
		usedSlotCount = max(usedSlotCount, int(slot)+1)
	}
	var movedDigests []patient.Digest
	for digest, lost := range shard.enrollments {
		if !state.hasKnownIndex(digest) || int(lost.slot) < slotCount || lost.isSlotAmbiguous {
			movedDigests = append(movedDigests, digest)
			continue
		}
		spentUnits := accounting.AddUnitLists(gap.UnitsByPolicy, unitsBySlot[lost.slot])
		gap.LostPatients = append(gap.LostPatients, budget.LostPatient{
			Digest: digest, Slot: lost.slot, Policy: lost.policies[0],
			ExtraUnits: lost.computeExtraUnits(spentUnits, spentUnits[lost.policies[0].Id]),
		})
		delete(unitsBySlot, lost.slot)
	}
	slices.SortFunc(gap.LostPatients, func(first, second budget.LostPatient) int { return cmp.Compare(first.Slot, second.Slot) })

	// Any other patient may have had any of the other slots.
	highestUnits := make([]uint64, budget.MaxPolicyCount)
	for _, unitsByPolicy := range unitsBySlot {
		for id, units := range unitsByPolicy {
			highestUnits[id] = max(highestUnits[id], units)
		}
	}
	hasUnnamedPatients := state.worstCase.NewPatientCount > 0 || usedSlotCount > slotCount+len(gap.LostPatients)
	gap.Record = charges.buildRecord(highestUnits, shareBillionths, hasUnnamedPatients)
	gap.EndSlot = min(patient.MaxSlotCount, usedSlotCount+state.worstCase.boundSlotCount(uint32(len(state.shards)))+len(movedDigests))
	spentUnits := accounting.AddUnitLists(gap.UnitsByPolicy, highestUnits)
	slices.SortFunc(movedDigests, func(first, second patient.Digest) int { return bytes.Compare(first[:], second[:]) })
	for _, digest := range movedDigests {
		lost := shard.enrollments[digest]
		gap.LostPatients = append(gap.LostPatients, budget.LostPatient{
			Digest: digest, Slot: uint32(gap.EndSlot), Policy: lost.policies[0],
			ExtraUnits: lost.computeExtraUnits(spentUnits, gap.UnitsByPolicy[lost.policies[0].Id]),
		})
		gap.EndSlot++
	}
	return gap
}

// countRecordedSlots returns one more than the shard's highest slot in enrolled, or zero if it has none.
func countRecordedSlots(enrolled *patient.Set, shard uint32) int {
	rank := enrolled.Rank(patient.MakeIndex(shard, patient.MaxSlotCount-1))
	highest, err := enrolled.Select(uint32(rank - 1))
	if err != nil || patient.GetShard(highest) != shard {
		return 0
	}
	return int(patient.GetSlot(highest)) + 1
}

// checkFreeSlots refuses a count of unrecorded patients that the lost ledger cannot have enrolled.
func (state *preparation) checkFreeSlots() error {
	freeSlotCount := 0
	for _, shard := range state.shards {
		freeSlotCount += patient.MaxSlotCount - shard.backup.CountSlots()
	}
	if count := state.worstCase.NewPatientCount; int(count) > freeSlotCount {
		return fmt.Errorf("--unrecorded-patients is %d, expected at most the backup's %d free indexes, of which it retires that many for good",
			count, freeSlotCount)
	}
	return nil
}
