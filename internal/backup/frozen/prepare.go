// Package frozen prepares the restore of a backup that version 2 or 3 wrote. Its logic never changes, and only the
// command line imports it.
//
// Those versions had no archive, so a backup lacks whatever happened between its start and the loss of the ledger, which
// is called the gap. [Prepare] rebuilds what it can from receipts and copies of the logs, charges an upper bound of the
// rest, and adds the result to the repository. [backup.Origin.Apply] writes that to a node's data directory.
package frozen

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Short names of the kinds of group.
const (
	kindCatalog  = pomonav1.GroupKind_GROUP_KIND_CATALOG
	kindShard    = pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD
	kindDecision = pomonav1.GroupKind_GROUP_KIND_DECISION
)

// Report describes a prepared restore.
type Report struct {
	RestoreID    string `json:"restore_id"`
	BackupID     string `json:"backup_id"`
	PatientCount uint64 `json:"patient_count"`
	// ChargedHoldCount counts the backup's holds, on each shard.
	ChargedHoldCount int `json:"charged_hold_count"`
	// ReplayedEnrollmentCount counts the receipts' patients whom the backup lacks, and RestoredPolicies names their
	// policies that it lacks.
	ReplayedEnrollmentCount int      `json:"replayed_enrollment_count"`
	RestoredPolicies        []string `json:"restored_policies,omitempty"`
	// ReplayedWithdrawalCount counts the tokens whose withdrawal the backup lacks.
	ReplayedWithdrawalCount int `json:"replayed_withdrawal_count"`
	// UnfinishedMergeCount counts the persons who are denied until the operator repeats their merges.
	UnfinishedMergeCount int `json:"unfinished_merge_count"`
	// NodesWithoutReceipts are the lost nodes whose receipts of API calls were not supplied.
	NodesWithoutReceipts []uint64 `json:"nodes_without_receipts,omitempty"`
	// PrecedesNodeReceipts is set for a backup of cluster version 2 or lower, whose nodes wrote no receipts.
	PrecedesNodeReceipts bool `json:"precedes_node_receipts,omitempty"`
	GapCounts
	// ChargedShares is the share of the allowance that every patient is charged, by the policy's name.
	ChargedShares map[string]float64 `json:"charged_shares"`
	// LaterChargedShares is the highest such share for a patient who is enrolled after the restore.
	LaterChargedShares map[string]float64 `json:"later_charged_shares"`
}

// preparation is the state of [Prepare]. Its steps run in order, each concurrently for the groups of one kind. A step
// reads what earlier ones have set, and writes only its own group's element, charges, and report under reportMutex.
type preparation struct {
	backup    backup.Snapshot
	worstCase WorstCase
	prepared  *statev1.BackupIndex
	writer    *repository.Writer
	// caller is the actor of the replayed withdrawals in the access log.
	caller  *statev1.Caller
	access  *accessLog
	charges gapCharges

	tailsByGroup [][]auditTail
	shards       []*shardEvidence
	// appliedNodeIDs are the nodes that applied the backup, if that is a prepared restore.
	appliedNodeIDs []uint64
	// hasSoleVoter is set if a group of the backup has one voter.
	hasSoleVoter bool
	// The next fields are from the receipts. recentWithdrawals is by party.
	receiptPolicies   []*pomonav1.Policy
	unansweredUpdates []*pomonav1.Policy
	mergeReceipts     []receipt.Receipt
	stoppedStudies    []receipt.Details
	nodeReceipts      []receipt.Receipt
	transactions      []receipt.Transaction
	recentWithdrawals map[string][]patient.Digest

	reportMutex sync.Mutex // guards report
	report      Report
}

// Prepare covers the gap of a backup, and adds the result to the repository as a prepared restore. It changes no
// backup, so it may be repeated with better evidence. An empty backupID selects the newest backup or
// applied restore. configuration may be of any role.
func Prepare(
	ctx context.Context, source repository.Repository, backupID string, configuration *config.Config,
	evidence Evidence, worstCase WorstCase,
) (report *Report, err error) {
	err = source.WriteLocked(ctx, func(id string) error {
		index, err := selectRestoreSource(ctx, source, backupID)
		if err == nil {
			report, err = writeRestore(ctx, backup.Snapshot{Source: source, Index: index}, id, configuration, evidence, worstCase)
		}
		return err
	})
	return report, err
}

func writeRestore(
	ctx context.Context, snapshot backup.Snapshot, restoreID string, configuration *config.Config,
	evidence Evidence, worstCase WorstCase,
) (*Report, error) {
	if err := adoptPublishedManifests(snapshot, configuration, evidence.ReceiptDirectories); err != nil {
		return nil, err
	}
	if err := snapshot.AdoptManifest(ctx, configuration, evidence.IgnoresMissingManifest); err != nil {
		return nil, err
	}
	source, index, manifest, now := snapshot.Source, snapshot.Index, configuration.Identity.GetManifest(), time.Now()
	err := cmp.Or(snapshot.CheckLayout(ctx), worstCase.checkBounds(time.UnixMilli(index.StartTimeUnixMs)))
	if err != nil {
		return nil, err
	}
	prepared := &statev1.BackupIndex{
		Id: restoreID, SourceId: index.Id, DeploymentId: index.DeploymentId, StartTimeUnixMs: now.UnixMilli(),
		ShardCount: index.ShardCount, DecisionGroupCount: index.DecisionGroupCount, Manifest: manifest.EncodeGzip(),
	}
	state := &preparation{
		backup: snapshot, worstCase: worstCase, prepared: prepared, writer: source.NewWriter(prepared, index),
		caller: &statev1.Caller{Actor: configuration.Identity.GetPrincipal().String(), TimeUnixNs: now.UnixNano()},
		report: Report{
			RestoreID: prepared.Id, BackupID: index.Id,
			ChargedShares: map[string]float64{}, LaterChargedShares: map[string]float64{},
		},
		shards: make([]*shardEvidence, index.ShardCount), recentWithdrawals: map[string][]patient.Digest{},
	}
	for _, runStep := range []func() error{
		func() error { return state.loadAuditLogs(ctx, evidence.AuditLogPaths, manifest) },
		func() (err error) {
			state.access, err = readAccessLogs(evidence.AccessLogPaths, state.getBackupTime())
			return err
		},
		func() error { return state.backup.VisitGroups(ctx, kindShard, state.loadDirectory) },
		state.checkFreeSlots,
		func() error { return state.prepareCatalog(ctx, configuration, evidence) },
		func() error { return state.backup.VisitGroups(ctx, kindDecision, state.prepareDecisionGroup) },
		func() error { return state.backup.VisitGroups(ctx, kindShard, state.prepareShard) },
	} {
		if err := runStep(); err != nil {
			return nil, err
		}
	}
	for id, units := range state.charges.sumCommonUnits(worstCase.getShareBillionths()) {
		state.report.ChargedShares[state.charges.policies[id].Name] = state.computeShare(id, units)
	}
	state.report.GapCounts = state.charges.counts
	_, err = state.writer.Commit(ctx)
	return &state.report, err
}

func (state *preparation) getBackupTime() time.Time {
	return time.UnixMilli(state.backup.Index.StartTimeUnixMs)
}

func (state *preparation) computeShare(policyID int, units uint64) float64 {
	return min(1, float64(units)/float64(max(1, state.charges.policies[policyID].CapacityUnits)))
}

// openShard enters version 3, in whose format prior spend is replayed. A restored cluster starts at a version no lower.
func openShard(id sharding.GroupID, space *repository.KeySpace) (*budget.Shard, error) {
	if versioned.HasEntered(space, clusterversion.Fourth) {
		return nil, fmt.Errorf("%s of the backup has cluster version %d, whose gap no receipts cover: restore from the archive, "+
			"with a ledger node's --config and without --repository", id, clusterversion.Fourth)
	}
	if !versioned.HasEntered(space, clusterversion.Third) {
		versioned.WriteVersion(space, clusterversion.Third)
	}
	return budget.Open(id.GetIndex(), space)
}

func (state *preparation) loadDirectory(_ context.Context, id sharding.GroupID, space *repository.KeySpace) error {
	shard, err := openShard(id, space)
	if err == nil {
		state.shards[id.GetIndex()] = &shardEvidence{
			backup: shard.GetDirectory(), studyNames: shard.ListStudyNames(), enrollments: map[patient.Digest]*lostEnrollment{},
			digestsBySlot: map[uint32]patient.Digest{}, withdrawn: map[patient.Digest]bool{},
		}
	}
	return err
}

func (state *preparation) prepareCatalog(ctx context.Context, configuration *config.Config, evidence Evidence) error {
	prepare := func(ctx context.Context, id sharding.GroupID, space *repository.KeySpace) error {
		opened, err := catalog.Open(space)
		if err != nil {
			return err
		}
		placed, err := backup.ReadPlacement(opened)
		if err != nil {
			return err
		}
		state.hasSoleVoter = slices.ContainsFunc(placed.GetGroups(), func(group *statev1.GroupPlacement) bool { return len(group.Voters) == 1 })
		policies, lostNodes := opened.PrepareRestore()
		state.charges.policies, state.charges.backupPolicyCount = policies, len(policies)
		index := state.backup.Index
		if state.prepared.LostNodes = lostNodes; len(lostNodes) == 0 && index.SourceId != "" {
			state.prepared.LostNodes = index.LostNodes
		}
		state.report.PrecedesNodeReceipts = isSecondVersionRestore(index) ||
			index.SourceId == "" && !versioned.HasEntered(space, clusterversion.Third)
		var firstNodes []*pomonav1.LedgerNode
		if state.appliedNodeIDs, firstNodes, err = backup.ListAppliedNodes(ctx, state.backup.Source, index.Id); err != nil {
			return err
		}
		if err := state.checkReplacedNodesStopped(ctx, configuration); err != nil {
			return err
		}
		if len(firstNodes) > 0 {
			// The source has the nodes of the cluster that it replaced, of which only the removed ones are kept.
			state.prepared.LostNodes = backup.AppendRemovedNodes(firstNodes, state.prepared.LostNodes)
		}
		if err := state.checkNodesStopped(ctx, configuration, state.prepared.LostNodes); err != nil {
			return err
		}
		if err := state.loadPatientRecords(ctx, opened, evidence, configuration.Identity.GetManifest()); err != nil {
			return err
		}
		if err := state.replayNodeUpdates(ctx, configuration, opened); err != nil {
			return err
		}
		return state.writer.WriteGroup(ctx, uint32(id), space.CopyPairs)
	}
	return state.backup.VisitGroups(ctx, kindCatalog, prepare)
}

// checkNodesStopped refuses to copy a ledger that still runs, which would give each patient two allowances.
func (state *preparation) checkNodesStopped(ctx context.Context, configuration *config.Config, nodes []*pomonav1.LedgerNode) error {
	addresses, memberCount := slices.Clone(configuration.LedgerAddresses), 0
	for _, node := range nodes {
		if node.State == placement.Removed {
			continue
		}
		if memberCount++; !slices.Contains(addresses, node.Address) {
			addresses = append(addresses, node.Address)
		}
	}
	pausedAddresses, err := backup.ProbeAddresses(ctx, configuration, addresses)
	if err != nil {
		return err
	}
	// One node of several is no majority of a replicated group.
	if len(pausedAddresses) > 1 || len(pausedAddresses) == 1 && (memberCount == 1 || state.hasSoleVoter) {
		return fmt.Errorf("%s accepted a connection but did not answer, as a paused or slow ledger node does: "+
			"end each process, or disconnect its machine, before a restore", strings.Join(pausedAddresses, ", "))
	}
	return nil
}

func (state *preparation) loadPatientRecords(
	ctx context.Context, restored *catalog.Catalog, evidence Evidence, manifest *identity.Manifest,
) error {
	if err := state.loadReceipts(evidence, manifest); err != nil {
		return err
	}
	if err := state.restorePolicies(restored); err != nil {
		return err
	}
	if len(state.charges.policies) == 0 {
		return fmt.Errorf("backup %s has no policy, and so no patient or study to restore", state.backup.Index.Id)
	}
	state.resolveEnrollments()
	if err := state.joinPersons(restored); err != nil {
		return err
	}
	if err := state.loadWithdrawals(restored, evidence.WithdrawnDigests); err != nil {
		return err
	}
	return state.loadPersons(ctx, restored)
}

func (state *preparation) loadAuditLogs(ctx context.Context, paths []string, manifest *identity.Manifest) error {
	recordCounts := make([]uint64, state.backup.Index.DecisionGroupCount)
	countRecords := func(_ context.Context, id sharding.GroupID, space *repository.KeySpace) error {
		group, err := decision.Open(id.GetIndex(), space)
		if err == nil {
			recordCounts[id.GetIndex()] = group.GetHistoryLength()
		}
		return err
	}
	if err := state.backup.VisitGroups(ctx, kindDecision, countRecords); err != nil {
		return err
	}
	state.tailsByGroup = make([][]auditTail, len(recordCounts))
	for _, path := range paths {
		tails, err := readAuditTails(path, manifest, recordCounts)
		if err != nil {
			return err
		}
		for group, tail := range tails {
			state.tailsByGroup[group] = append(state.tailsByGroup[group], tail)
		}
	}
	return nil
}

func (state *preparation) prepareDecisionGroup(
	ctx context.Context, id sharding.GroupID, space *repository.KeySpace,
) error {
	group, err := decision.Open(id.GetIndex(), space)
	if err != nil {
		return err
	}
	restorer, recordedUnixMs := decision.NewRestorer(group), state.backup.Index.StartTimeUnixMs
	restorer.FindAccessRecord = state.access.findAccessRecord
	for _, tail := range state.tailsByGroup[id.GetIndex()] {
		if err := state.appendTail(restorer, tail); err != nil {
			return fmt.Errorf("%s: %w", tail.path, err)
		}
		recordedUnixMs = max(recordedUnixMs, tail.exportUnixMs)
	}
	for _, name := range state.listChargingStudies(id) {
		restorer.ReserveStudyName(name)
	}
	layout := sharding.Layout{DecisionGroupCount: int(state.backup.Index.DecisionGroupCount)}
	for _, reserved := range state.transactions {
		if layout.HashName(reserved.Key) == id {
			transactionID := &pomonav1.TransactionID{Hospital: reserved.Hospital, Key: reserved.Key}
			restorer.ReserveTransactionKey(transactionID, reserved.RequestDigest, reserved.OpenTimeUnixMs)
		}
	}
	recordedTime := time.UnixMilli(recordedUnixMs)
	if state.worstCase.LossTime.Before(recordedTime) {
		return state.worstCase.newEarlyLossError(recordedTime)
	}
	saltKey := make([]byte, decision.SaltKeySize)
	rand.Read(saltKey)
	ownersByStudy := map[string]string{}
	err = restorer.Finish(state.report.RestoreID, saltKey, func(study *pomonav1.Study) (uint64, []uint64, error) {
		spec, err := studyspec.Parse(study.Spec)
		if err != nil {
			return 0, nil, err
		}
		ownersByStudy[spec.GetName()] = study.Owner
		roundCount := state.worstCase.boundRoundCount(spec, study.CurrentRound, recordedTime)
		passedCount := state.worstCase.boundPassedRoundCount(spec, study.CurrentRound, roundCount, recordedTime)
		costUnits, err := state.charges.addSkippedRounds(spec, study.SpentUnits, roundCount, passedCount)
		return passedCount, costUnits, err
	})
	if err != nil {
		return err
	}
	for _, stop := range state.stoppedStudies {
		if stop.Researcher == "" || stop.Researcher == ownersByStudy[stop.StoppedStudy] {
			restorer.StopStudy(stop.StoppedStudy)
		}
	}
	group.Flush()
	return state.writer.WriteGroup(ctx, uint32(id), space.CopyPairs)
}

// listChargingStudies returns the sorted studies of a decision group that the shards' backups name.
func (state *preparation) listChargingStudies(id sharding.GroupID) (names []string) {
	for _, shard := range state.shards {
		for _, name := range shard.studyNames {
			if backup.GetLayout(state.backup.Index).HashName(name) == id {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (state *preparation) appendTail(restorer *decision.Restorer, tail auditTail) error {
	for _, record := range tail.records {
		isNew, err := restorer.AppendRecord(record)
		if err != nil {
			return err
		}
		if outcome := record.Outcome; isNew && outcome.State == pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED {
			state.charges.addCommit(outcome, state.access.findChargedPatients(outcome))
		}
	}
	return restorer.CheckHead(tail.head)
}

func (state *preparation) prepareShard(ctx context.Context, id sharding.GroupID, space *repository.KeySpace) error {
	number := id.GetIndex()
	shard, err := openShard(id, space)
	if err != nil {
		return err
	}
	holdCount := shard.ChargeHolds()
	// The charges precede the prior spend, so that what exceeds the allowance is recorded as an excess of the latter.
	gap := state.planGap(number)
	if err := shard.CoverGap(gap); err != nil {
		return err
	}
	withdrawalCount := 0
	for digest := range state.shards[number].withdrawn {
		if shard.ReplayWithdrawal(digest, state.caller) {
			withdrawalCount++
		}
	}
	// A value that may precede a merge is added to the other tokens' values, which is the worse case.
	for _, declared := range state.shards[number].declarations {
		shard.RestoreDeclaration(declared)
	}
	unfinishedMergeCount := state.replayMerges(number, shard)
	shard.Flush()
	state.reportMutex.Lock()
	state.report.PatientCount += shard.CountPatients()
	state.report.ReplayedEnrollmentCount += len(gap.LostPatients)
	for id, units := range gap.Record.UnitsByPolicy {
		name := state.charges.policies[id].Name
		state.report.LaterChargedShares[name] = max(state.report.LaterChargedShares[name], state.computeShare(id, units))
	}
	state.report.ChargedHoldCount += holdCount
	state.report.ReplayedWithdrawalCount += withdrawalCount
	state.report.UnfinishedMergeCount += unfinishedMergeCount
	state.reportMutex.Unlock()
	return state.writer.WriteGroup(ctx, uint32(id), space.CopyPairs)
}
