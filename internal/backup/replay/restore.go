package replay

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// Plan is the input of [Ledger.Restore].
type Plan struct {
	RestoreID string
	// UnarchivedBillionths is the highest max_unarchived_share that may have been in force where the logs end.
	UnarchivedBillionths uint64
	// Secret has at least 32 random bytes. A decision group that has no salt key derives one from it.
	Secret []byte
	Bound  Bound
	// EarliestShardEndUnixMs is when the shortest log of a shard ends. It matters only with a Bound.
	EarliestShardEndUnixMs int64
	// WithdrawnDigests are withdrawn in the name of Caller.
	WithdrawnDigests []patient.Digest
	Caller           *statev1.Caller
}

// Bound is the operator's statement about a missing part of the archive. The zero value states that it had nothing.
type Bound struct {
	// AllowanceShare bounds what direct transactions, and studies that the restore lacks, charged to any one patient.
	AllowanceShare float64
	// NewPatientCount bounds the patients whom it enrolled.
	NewPatientCount uint32
	// RoundCount bounds the rounds of any one study, skipped evaluation rounds included.
	RoundCount uint64
}

// GetShareBillionths returns AllowanceShare, rounded up.
func (bound Bound) GetShareBillionths() uint64 {
	return uint64(math.Ceil(bound.AllowanceShare * accounting.ShareDenominator))
}

// BoundSlotCount returns how many of the new patients one shard may have. Digests are uniform, so by Bernstein's
// inequality the true count is higher with probability below exp(-50).
func (bound Bound) BoundSlotCount(shardCount int) int {
	meanCount := float64(bound.NewPatientCount) / float64(shardCount)
	return min(int(bound.NewPatientCount), int(meanCount+10*math.Sqrt(meanCount))+35)
}

// Summary describes what a restore has done.
type Summary struct {
	PatientCount uint64 `json:"patient_count"`
	// SettledHoldCount counts the holds, on each shard, whose decisions were archived, and ChargedHoldCount the others.
	SettledHoldCount int `json:"settled_hold_count"`
	ChargedHoldCount int `json:"charged_hold_count"`
	// SkippedRoundCount counts the version numbers that studies pass over.
	SkippedRoundCount uint64 `json:"skipped_round_count"`
	// RewoundStudies has the version from which a study continues, if the archive lacks its latest model.
	RewoundStudies map[string]uint64 `json:"rewound_studies,omitempty"`
	// LostPinnedVersions has, by study, the pinned versions whose weights the archive lacks.
	LostPinnedVersions map[string][]uint64 `json:"lost_pinned_versions,omitempty"`
	// UnfinishedMergeCount counts the persons who are denied until the operator repeats an interrupted merge.
	UnfinishedMergeCount int `json:"unfinished_merge_count"`
	// ChargedShares is the share of the allowance that every patient is charged, by the policy's name.
	ChargedShares map[string]float64 `json:"charged_shares"`
}

// Result is a restored ledger.
type Result struct {
	Summary
	// Stores has each group's flushed key space.
	Stores map[sharding.GroupID]statestore.Store
	// LatestVersions has each study's latest version, by decision group.
	LatestVersions map[sharding.GroupID]map[string]uint64
	// LostPlacement is nil if the lost ledger never ran. It also has the nodes that were removed before earlier restores.
	LostPlacement *statev1.Placement
}

// restoration is the state of [Ledger.Restore]. Its steps run in order, each concurrently for the groups of one kind.
// A step reads what earlier ones have set, and writes only its own group's elements, and the rest under mutex.
type restoration struct {
	*Ledger
	plan     Plan
	policies []*pomonav1.Policy
	// These are by shard.
	suspensions [][]*statev1.UpdateMerge
	withdrawals [][]byte
	// firstSequences is by decision group.
	firstSequences []uint64
	// groupsByStudy has the owner of each study that a shard has charged.
	groupsByStudy map[string]sharding.GroupID
	// Every decision group gets all of lostKeyDigests, because a digest does not tell which one owns its key now.
	lostKeyDigests [][]byte

	mutex  sync.Mutex
	result Result
	// decisions and unmergedDigests are by shard.
	decisions       [][]*statev1.RecoveredDecision
	unmergedDigests [][][]byte
	// unrecordedUnitsByOrder is the cost of the rounds that plan.Bound states.
	unrecordedUnitsByOrder []uint64
}

// Restore applies the restore commands. It may be called once.
func (ledger *Ledger) Restore(ctx context.Context, plan Plan) (*Result, error) {
	shardCount := len(ledger.shards)
	state := &restoration{
		Ledger: ledger, plan: plan, firstSequences: make([]uint64, len(ledger.decisionGroups)), lostKeyDigests: ledger.listLostKeyDigests(),
		suspensions: make([][]*statev1.UpdateMerge, shardCount), withdrawals: make([][]byte, shardCount), unmergedDigests: make([][][]byte, shardCount),
		decisions: make([][]*statev1.RecoveredDecision, shardCount), unrecordedUnitsByOrder: make([]uint64, accounting.MaxOrder+1),
		result: Result{
			Stores:         map[sharding.GroupID]statestore.Store{},
			LatestVersions: map[sharding.GroupID]map[string]uint64{},
			Summary:        Summary{RewoundStudies: map[string]uint64{}, LostPinnedVersions: map[string][]uint64{}, ChargedShares: map[string]float64{}},
		},
	}
	if err := ledger.catalog.run(state.restoreCatalog); err != nil {
		return nil, err
	}
	if err := state.restoreDelegations(); err != nil {
		return nil, err
	}
	restoreDecisionGroup := func(restored *group) error { return state.restoreDecisionGroup(ctx, restored) }
	if err := ledger.visitGroups(ctx, ledger.decisionGroups, restoreDecisionGroup); err != nil {
		return nil, err
	}
	if err := state.listUnmergedDuplicates(ctx); err != nil {
		return nil, err
	}
	if err := ledger.visitGroups(ctx, ledger.shards, state.restoreShard); err != nil {
		return nil, err
	}
	for _, policy := range state.policies {
		roundShare := float64(state.unrecordedUnitsByOrder[policy.Order]) / float64(max(1, policy.CapacityUnits))
		state.result.ChargedShares[policy.Name] = min(1,
			float64(plan.UnarchivedBillionths+plan.Bound.GetShareBillionths())/accounting.ShareDenominator+roundShare)
	}
	for _, restored := range slices.Concat([]*group{ledger.catalog}, ledger.decisionGroups, ledger.shards) {
		state.result.Stores[restored.id] = restored.store
	}
	return &state.result, nil
}

// restoreCatalog gives the catalog the policies and the merges that only the other groups' logs have. It then lists, for
// the shards, the suspension of every merged token, in case only the catalog's log has the merge.
func (state *restoration) restoreCatalog(restored *group) error {
	command, answer := &statev1.RestoreCatalog{}, &statev1.CatalogResult{}
	for _, other := range state.decisionGroups {
		command.Policies = append(command.Policies, other.recovery.ListPolicies()...)
		command.ProjectChangeNumber = max(command.ProjectChangeNumber, other.recovery.GetChangeNumber())
	}
	for _, shard := range state.shards {
		command.Policies = append(command.Policies, shard.references.Policies...)
		for _, merge := range shard.references.Merges {
			// The catalog rejects a merge that a later one of the same person has superseded.
			_ = restored.tryCommand(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordMerge{RecordMerge: merge}}, answer)
		}
	}
	restored.applyCommand(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RestoreCatalog{RestoreCatalog: command}}, answer)
	state.policies, state.result.LostPlacement = answer.Policies, answer.Placement
	if lost := answer.Placement; lost != nil {
		completeDrains(lost)
		lost.Nodes = state.GetCatalog().InheritRemovedNodes(lost.Nodes)
	}
	restored.machine.Flush()

	findShard := func(digest []byte) uint32 { return patient.Digest(digest).GetShard(len(state.shards)) }
	for _, person := range state.GetCatalog().ListPersons() {
		for _, suspension := range budget.ListMergeSuspensions(person) {
			shard := findShard(suspension.TokenDigest)
			state.suspensions[shard] = append(state.suspensions[shard], suspension)
		}
	}
	for _, digest := range state.plan.WithdrawnDigests {
		for _, withdrawn := range state.GetCatalog().ReadPerson(digest[:]).TokenDigests {
			shard := findShard(withdrawn)
			state.withdrawals[shard] = append(state.withdrawals[shard], withdrawn...)
		}
	}
	return nil
}

func (state *restoration) restoreDecisionGroup(ctx context.Context, restored *group) error {
	index, recovery := restored.id.GetIndex(), restored.recovery
	apply := func(command *statev1.DecisionCommand) { restored.applyCommand(command, &statev1.DecisionResult{}) }
	command := &statev1.RestoreGroup{
		RestoreId: state.plan.RestoreID, FirstSequence: recovery.GetNextSequence(), PausesStudies: state.plan.Bound != Bound{},
		LostKeyDigests: state.lostKeyDigests,
	}
	for _, shard := range state.shards {
		command.FirstSequence = max(command.FirstSequence, shard.references.NextSequences[index])
		for _, name := range shard.references.StudyNames {
			if state.groupsByStudy[name] == restored.id {
				command.ChargingStudies = append(command.ChargingStudies, name)
			}
		}
		state.recoverDecisions(restored, shard)
	}
	slices.Sort(command.ChargingStudies)
	command.ChargingStudies, state.firstSequences[index] = slices.Compact(command.ChargingStudies), command.FirstSequence

	lostStudies, pinnedVersions := listStudies(restored), map[string][]uint64{}
	decisions := restored.machine.StateMachine.(*decision.Group)
	for _, study := range lostStudies {
		pinnedVersions[study.Name] = decisions.ListPinnedVersions(study.Name, 0)
		studyRestore := recovery.RecoverModels(study.Name, func(version uint64) (weights, optimizerState []byte) {
			weights, optimizerState, err := state.source.ReadModel(ctx, study.Name, version)
			if err != nil {
				storage.Fail("read version %d of study %q: %w", version, study.Name, err)
			}
			return weights, optimizerState
		}, apply)
		if err := state.boundUnrecordedRounds(restored, study, studyRestore); err != nil {
			return err
		}
		command.Studies = append(command.Studies, studyRestore)
	}
	// Only a group's first key has an effect. Without one, only auditors could read the restore's records.
	saltKey := sha256.Sum256(binary.BigEndian.AppendUint32(slices.Clone(state.plan.Secret), index))
	apply(&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_SetSaltKey{SetSaltKey: &statev1.SetSaltKey{Key: saltKey[:]}}})
	apply(&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RestoreGroup{RestoreGroup: command}})
	restored.machine.Flush()

	restoredStudies := listStudies(restored)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	latestVersions := map[string]uint64{}
	state.result.LatestVersions[restored.id] = latestVersions
	for position, study := range restoredStudies {
		latestVersions[study.Name] = study.LatestVersion
		state.result.SkippedRoundCount += study.CurrentRound - lostStudies[position].CurrentRound
		if study.LatestVersion != lostStudies[position].LatestVersion {
			state.result.RewoundStudies[study.Name] = study.LatestVersion
		}
		keptVersions := decisions.ListPinnedVersions(study.Name, 0)
		for _, version := range slices.Backward(pinnedVersions[study.Name]) {
			if !slices.Contains(keptVersions, version) {
				state.result.LostPinnedVersions[study.Name] = append(state.result.LostPinnedVersions[study.Name], version)
			}
		}
	}
	return nil
}

func listStudies(decisionGroup *group) []*pomonav1.Study {
	answer := &statev1.DecisionResult{}
	decisionGroup.runQuery(&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListStudies{ListStudies: &pomonav1.ListStudiesRequest{}}}, answer)
	return answer.Studies
}

// recoverDecisions lists the decisions of decisionGroup on the holds of shard.
func (state *restoration) recoverDecisions(decisionGroup, shard *group) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	shardIndex := shard.id.GetIndex()
	for _, id := range shard.references.Holds {
		if id.GetDecisionGroup() != decisionGroup.id.GetIndex() {
			continue
		}
		found := decisionGroup.recovery.FindDecision(shardIndex, id.GetSequence())
		if found == nil && decisionGroup.earlierRecovery != nil {
			if found = decisionGroup.earlierRecovery.FindDecision(shardIndex, id.GetSequence()); found == nil {
				found = decisionGroup.recovery.BoundRoundDecision(decisionGroup.earlierRecovery, shardIndex, id.GetSequence())
			}
		}
		if found != nil {
			state.decisions[shardIndex] = append(state.decisions[shardIndex], &statev1.RecoveredDecision{
				DecisionGroup: id.GetDecisionGroup(), Sequence: id.GetSequence(),
				CostUnits: found.CostUnits, UnchargedPatientSet: found.UnchargedPatientSet,
			})
		}
	}
}

// listUnmergedDuplicates sets unmergedDigests if the plan has a bound. A shard that has suspended a token lacks none of its
// releases. If any shard of a person has not, the bound may stand for releases that had each of the other tokens.
func (state *restoration) listUnmergedDuplicates(ctx context.Context) error {
	if state.plan.Bound == (Bound{}) {
		return nil
	}
	shardCount, isUnmergedByKept := len(state.shards), map[patient.Digest]bool{}
	err := state.visitGroups(ctx, state.shards, func(restored *group) error {
		if err := restored.openMachine(); err != nil {
			return err
		}
		for _, suspension := range state.suspensions[restored.id.GetIndex()] {
			if !isSuspended(restored, suspension) {
				keptDigest := suspension.State.KeptDigest
				if len(keptDigest) == 0 {
					keptDigest = suspension.TokenDigest
				}
				state.mutex.Lock()
				isUnmergedByKept[patient.Digest(keptDigest)] = true
				state.mutex.Unlock()
			}
		}
		if shardCount > maxOpenShardCount {
			restored.closeMachine()
		}
		return nil
	})
	for shard, suspensions := range state.suspensions {
		for _, suspension := range suspensions {
			if keptDigest := suspension.State.KeptDigest; len(keptDigest) > 0 && isUnmergedByKept[patient.Digest(keptDigest)] {
				state.unmergedDigests[shard] = append(state.unmergedDigests[shard], suspension.TokenDigest)
			}
		}
	}
	return err
}

// isSuspended reports whether the open shard has applied suspension, or a later one of that token.
func isSuspended(shard *group, suspension *statev1.UpdateMerge) bool {
	merge := shard.machine.StateMachine.(*budget.Shard).ReadMergeState(patient.Digest(suspension.TokenDigest))
	return merge.GetTokenCount() >= suspension.State.TokenCount
}

func (state *restoration) restoreShard(restored *group) error {
	if err := restored.openMachine(); err != nil {
		return err
	}
	index, bound, answer := restored.id.GetIndex(), state.plan.Bound, &statev1.ShardResult{}
	command := &statev1.RestoreShard{
		RestoreId: state.plan.RestoreID, Decisions: state.decisions[index], FirstSequences: state.firstSequences,
		UnarchivedBillionths: state.plan.UnarchivedBillionths, UnmergedDigests: state.unmergedDigests[index],
	}
	// A ledger without a policy has no patient to charge, and no index to retire.
	if bound != (Bound{}) && len(state.policies) > 0 {
		command.Bound = &statev1.StatedBound{
			Policies: state.policies, UnitsByOrder: state.unrecordedUnitsByOrder, ShareBillionths: bound.GetShareBillionths(),
			RetiredSlotCount: uint32(bound.BoundSlotCount(len(state.shards))),
		}
	}
	restored.applyCommand(&statev1.ShardCommand{Operation: &statev1.ShardCommand_RestoreShard{RestoreShard: command}}, answer)

	shard, unfinishedMergeCount := restored.machine.StateMachine.(*budget.Shard), 0
	for _, suspension := range state.suspensions[index] {
		digest := patient.Digest(suspension.TokenDigest)
		if !isSuspended(restored, suspension) {
			// The shard rejects a token that a missing part of the archive enrolled.
			_ = restored.tryCommand(&statev1.ShardCommand{Operation: &statev1.ShardCommand_UpdateMerge{UpdateMerge: suspension}}, answer)
		}
		if len(suspension.State.KeptDigest) == 0 && !shard.ReadMergeState(digest).GetFinished() {
			unfinishedMergeCount++
		}
	}
	if digests := state.withdrawals[index]; len(digests) > 0 {
		withdrawal := &statev1.WithdrawPatients{TokenDigests: digests, Caller: state.plan.Caller}
		restored.applyCommand(&statev1.ShardCommand{Operation: &statev1.ShardCommand_WithdrawPatients{WithdrawPatients: withdrawal}}, answer)
	}
	patientCount := shard.CountPatients()
	restored.closeMachine()

	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.result.PatientCount += patientCount
	state.result.SettledHoldCount += len(command.Decisions)
	state.result.ChargedHoldCount += len(restored.references.Holds) - len(command.Decisions)
	state.result.UnfinishedMergeCount += unfinishedMergeCount
	return nil
}
