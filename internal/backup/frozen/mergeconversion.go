package frozen

import (
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A merge of version 2 has only the sum of its duplicates' spend. The ledger converts it when a prior spend is declared
// for the person, because that value competes with each hospital's earlier ones. A restore that replays one does the same.

// readBalance sets backupBalance, which is nil if the backup has not enrolled the token.
func (token *mergedToken) readBalance(shard *budget.Shard) error {
	query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetBalance{GetBalance: &statev1.GetBalance{TokenDigest: token.suspension.TokenDigest}}}
	var result statev1.ShardResult
	err := proto.Unmarshal(shard.Query(statestore.Marshal(query)), &result)
	token.backupBalance = result.Balance
	return err
}

// isNewValue reports whether declared, which names token, followed the person's merge or the backup.
func (token *mergedToken) isNewValue(declared budget.Declaration) bool {
	return declared.DuplicateCount > 0 || !slices.ContainsFunc(token.backupBalance.GetPriorSpend().GetValues(), func(stored *statev1.PriorSpendValue) bool {
		return stored.Hospital == declared.Hospital && stored.Units >= declared.Units && stored.Order >= declared.Order
	})
}

// hasEqualInterruptedValue reports whether the person has another hospital's separate value from an interrupted call, which
// alone or with that hospital's other values equals shared.Units. If version 3 took it for a total, it may have counted shared in full.
func (state *preparation) hasEqualInterruptedValue(kept *mergedToken, shared budget.Declaration) bool {
	for _, token := range kept.listPersonTokens() {
		for _, other := range token.separateDeclarations {
			if other.Hospital != shared.Hospital && state.isInterruptedNewValue(token, other) &&
				(other.Units == shared.Units || kept.sumSeparateValues(other.Hospital) == shared.Units) {
				return true
			}
		}
	}
	return false
}

func (state *preparation) isInterruptedNewValue(token *mergedToken, declared budget.Declaration) bool {
	return state.getShardEvidence(declared.Digest).interruptedDeclarations[declared] && token.isNewValue(declared)
}

// sumSeparateValues adds the hospital's highest value for a kept token and for each of its duplicates.
func (token *mergedToken) sumSeparateValues(hospital string) (totalUnits uint64) {
	for _, member := range token.listPersonTokens() {
		var units uint64
		for _, stored := range member.backupBalance.GetPriorSpend().GetValues() {
			if stored.Hospital == hospital {
				units = max(units, stored.Units)
			}
		}
		for _, declared := range member.separateDeclarations {
			if declared.Hospital == hospital {
				units = max(units, declared.Units)
			}
		}
		totalUnits = accounting.AddUnits(totalUnits, units)
	}
	return totalUnits
}

// addInterruptedSharedTotals applies hasEqualInterruptedValue to the token's interrupted shared values, which may be totals too.
func (state *preparation) addInterruptedSharedTotals(token *mergedToken) {
	for _, declared := range token.separateDeclarations {
		if declared.IsShared && state.isInterruptedNewValue(token, declared) && state.hasEqualInterruptedValue(token.kept, declared) {
			declared.Digest, declared.IsShared = token.kept.getDigest(), false
			token.kept.totals, token.kept.hasNewValue = append(token.kept.totals, declared), true
		}
	}
}

// convertMerge does nothing unless token is kept, and the backup has every step of a merge of version 2.
func (token *mergedToken) convertMerge(shard *budget.Shard) {
	if token.backupBalance == nil || !token.isFinishedInBackup() || len(token.backupState.Duplicates) > 0 {
		return
	}
	update := &statev1.UpdateMerge{TokenDigest: token.suspension.TokenDigest}
	var duplicates []*statev1.Balance
	for _, duplicate := range token.duplicates {
		balance := duplicate.backupBalance
		if len(balance.GetMerge().GetKeptDigest()) == 0 {
			return
		}
		// This counts a hold in full, as the restore does.
		chargedUnits := balance.Policy.CapacityUnits - balance.RemainingUnits - balance.ChargedPriorSpendUnits
		duplicates = append(duplicates, &statev1.Balance{
			Policy: balance.Policy, PriorSpend: balance.PriorSpend, Statement: &pomonav1.Statement{DirectTransactionUnits: chargedUnits},
		})
		update.DuplicatePolicyIds = append(update.DuplicatePolicyIds, balance.Policy.Id)
		update.ConsentWithdrawn = update.ConsentWithdrawn || balance.ConsentWithdrawn
	}
	update.State = budget.DescribeDuplicates(token.backupBalance.Policy, duplicates)
	update.State.OverlapUnits = token.backupState.OverlapUnits
	shard.Apply(statestore.Marshal(&statev1.ShardCommand{Operation: &statev1.ShardCommand_UpdateMerge{UpdateMerge: update}}))
}
