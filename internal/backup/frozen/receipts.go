package frozen

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
)

// listParties returns everyone who may have called the lost ledger after its backup. It follows the reading of the logs.
func (state *preparation) listParties(manifest *identity.Manifest) []string {
	isParty := maps.Clone(state.access.parties)
	isParty[receipt.OperatorParty] = true
	_ = manifest.VerifyInPeriod(state.getBackupTime(), time.Now(), func(candidate *identity.Manifest) error {
		for _, hospital := range candidate.Hospitals {
			isParty[hospital.Name] = true
		}
		return errors.New("continue with the predecessor")
	})
	for _, tail := range slices.Concat(state.tailsByGroup...) {
		for _, record := range tail.records {
			isParty[cmp.Or(record.Outcome.GetTransaction().GetHospital(), receipt.OperatorParty)] = true
		}
	}
	return slices.Sorted(maps.Keys(isParty))
}

// listServingNodes returns the sorted IDs of the nodes that may have answered calls in the gap. It follows the receipts.
func (state *preparation) listServingNodes() []uint64 {
	isServing := map[uint64]bool{}
	for _, stored := range state.nodeReceipts {
		for _, nodeID := range stored.Details.NodeAddition.NodeIDs {
			isServing[nodeID] = true
		}
	}
	for _, node := range state.prepared.LostNodes {
		isServing[node.Id] = node.State != placement.Removed
	}
	for _, nodeID := range state.appliedNodeIDs {
		isServing[nodeID] = true
	}
	maps.DeleteFunc(isServing, func(_ uint64, serves bool) bool { return !serves })
	return slices.Sorted(maps.Keys(isServing))
}

// loadReceipts fails if a party is not accounted for.
func (state *preparation) loadReceipts(evidence Evidence, manifest *identity.Manifest) error {
	coveredParties := slices.Clone(evidence.PartiesWithoutReceipts)
	for _, directory := range evidence.ReceiptDirectories {
		parties, err := receipt.ReadDirectory(directory, manifest.DeploymentID.String(), state.addReceipt)
		if err != nil {
			return fmt.Errorf("read receipts: %w", err)
		}
		coveredParties = append(coveredParties, parties...)
	}
	missingParties := slices.DeleteFunc(state.listParties(manifest), func(party string) bool {
		return slices.Contains(coveredParties, party)
	})
	for _, nodeID := range state.listServingNodes() {
		if !state.hasNodeReceipts(evidence.ReceiptDirectories, nodeID) {
			state.report.NodesWithoutReceipts = append(state.report.NodesWithoutReceipts, nodeID)
		}
	}
	if len(missingParties) > 0 {
		return fmt.Errorf("withdrawals could be undone, because the receipts of %s are missing: "+
			"add them with --receipts, or name the parties that confirm they have none with --no-receipts-from",
			strings.Join(missingParties, ","))
	}
	return nil
}

// hasNodeReceipts reports whether one of directories has a subdirectory of the node that covers all its time in the gap.
func (state *preparation) hasNodeReceipts(directories []string, nodeID uint64) bool {
	isPlaced := slices.Contains(state.appliedNodeIDs, nodeID) ||
		state.backup.Index.SourceId == "" && placement.FindNode(state.prepared.LostNodes, nodeID) != nil
	return slices.ContainsFunc(directories, func(directory string) bool {
		creationTime, found := receipt.ReadCreationTime(directory, receipt.FormatNodeParty(nodeID))
		if !found || !creationTime.After(state.getBackupTime()) {
			return found
		}
		// A node runs, and so has its subdirectory, before it is added.
		return !isPlaced && !slices.ContainsFunc(state.nodeReceipts, func(stored receipt.Receipt) bool {
			addition := stored.Details.NodeAddition
			return len(addition.AcceptedRequest) > 0 && slices.Contains(addition.NodeIDs, nodeID) && stored.Time.Before(creationTime)
		})
	})
}

func (state *preparation) addReceipt(party string, stored receipt.Receipt) error {
	switch party = stored.GetCaller(party); {
	case stored.Details.Transactions != nil:
		// A node writes these without a hospital.
		if party == receipt.OperatorParty && state.isRecentReceipt(stored) {
			state.transactions = append(state.transactions, *stored.Details.Transactions...)
		}
	case stored.Details.Publication != nil:
		// See adoptPublishedManifests.
	case stored.Details.StoppedStudy != "":
		if party == receipt.OperatorParty || party == receipt.ResearcherParty {
			state.stoppedStudies = append(state.stoppedStudies, stored.Details)
		}
	case party == receipt.ResearcherParty:
		// The ledger denies every other call to a researcher.
	case stored.IsWithdrawal:
		state.addWithdrawalReceipt(party, stored)
	case stored.IsMerge || stored.Details.RefusedMerge != "":
		if party == receipt.OperatorParty {
			state.mergeReceipts = append(state.mergeReceipts, stored)
		}
	case stored.Details.NodeAddition != nil:
		if party == receipt.OperatorParty && state.isRecentReceipt(stored) {
			state.nodeReceipts = append(state.nodeReceipts, stored)
		}
	case stored.Details.IsUnanswered && stored.Details.Enrollment != nil:
		// The backup decides an earlier update of a policy.
		if party == receipt.OperatorParty && stored.Time.After(state.getBackupTime().Add(-clockMargin)) {
			update := new(pomonav1.Policy)
			state.unansweredUpdates = append(state.unansweredUpdates, update)
			return proto.Unmarshal(stored.Details.Enrollment.Policy, update)
		}
	default:
		return state.addDeclarations(stored)
	}
	return nil
}

// addDeclarations adds the receipt of an enrollment. One from the previous release has only the prior spend.
func (state *preparation) addDeclarations(stored receipt.Receipt) error {
	backupOrder := state.findPolicy(stored.Policy).GetOrder()
	order, isAnswered := backupOrder, false
	duplicateCounts := make([]uint32, len(stored.PriorSpendUnits))
	if enrollment := stored.Details.Enrollment; enrollment != nil {
		copy(duplicateCounts, enrollment.DuplicateCounts)
		policy, err := state.addEnrollment(enrollment)
		if err != nil {
			return err
		}
		order = cmp.Or(policy.Order, order)
		// The ledger rejects these calls, and the caller deletes the receipt unless it is interrupted.
		isRejected := order == 0 || policy.Order > 0 && slices.Max(append(stored.PriorSpendUnits, 0)) > policy.CapacityUnits
		if isAnswered = len(enrollment.Indexes) > 0; isRejected && !isAnswered {
			return nil
		}
	}
	for position, units := range stored.PriorSpendUnits {
		shard := state.getShardEvidence(stored.GetDigest(position))
		declared := budget.Declaration{
			Digest: stored.GetDigest(position), Hospital: stored.Hospital, Units: units, Order: order, IsShared: stored.IsShared,
			// An upgraded node or caller writes the current format while version 2 still applies its calls.
			IsSeparate: state.report.PrecedesNodeReceipts,
		}
		if duplicateCount := duplicateCounts[position]; duplicateCount > 0 {
			// The same call's receipt of version 2 has only the name of the policy, which the backup may lack.
			named := declared
			named.Order = backupOrder
			shard.addDuplicateCount(named, duplicateCount)
			shard.addDuplicateCount(declared, duplicateCount)
			// Only version 3 returns a count.
			declared.DuplicateCount, declared.IsSeparate = duplicateCount, false
		} else if !isAnswered {
			shard.unansweredPositions = append(shard.unansweredPositions, len(shard.declarations))
			if declared.IsSeparate && stored.Details.Enrollment != nil {
				shard.addInterruptedDeclaration(declared)
			}
		}
		shard.declarations = append(shard.declarations, declared)
	}
	return nil
}

// restorePolicies adds the policies that were created in the gap, and the ceilings that were lowered in it.
func (state *preparation) restorePolicies(restored *catalog.Catalog) error {
	policies := slices.SortedFunc(slices.Values(state.receiptPolicies), func(first, second *pomonav1.Policy) int {
		return cmp.Compare(first.Id, second.Id)
	})
	for _, policy := range policies {
		if policy.Order == 0 || state.findPolicy(policy.Name) != nil {
			restored.RestoreCeiling(policy)
			continue
		}
		if err := restored.RestorePolicy(policy); err != nil {
			return fmt.Errorf("a receipt's policy %.80q: %w", policy.Name, err)
		}
		state.charges.policies = append(state.charges.policies, policy)
		state.report.RestoredPolicies = append(state.report.RestoredPolicies, policy.Name)
	}
	for _, update := range state.unansweredUpdates {
		update.UpdateCount = state.findPolicy(update.Name).GetUpdateCount() + 1
		restored.RestoreCeiling(update)
	}
	return nil
}
