package frozen

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// mergedToken is one token of a merged person.
type mergedToken struct {
	suspension *statev1.UpdateMerge
	kept       *mergedToken
	// backupState is the token's state in its shard's backup, or nil.
	backupState   *statev1.MergeState
	backupBalance *statev1.Balance
	// hasNewValue is set for a kept token if a receipt has a new prior spend for the person.
	hasNewValue bool
	// mayBeCorrected is set for a kept token if the gap may have made its overlap unbounded.
	mayBeCorrected bool
	// hasRecentMerge is set if a merge that names the token may have followed the start of the backup.
	hasRecentMerge bool
	// duplicates is set for a kept token, in the catalog's order.
	duplicates []*mergedToken
	// separateDeclarations have [budget.Declaration.IsSeparate]. spend is set for a duplicate.
	separateDeclarations []budget.Declaration
	spend                budget.DuplicateSpend
	// namedDeclarations name this token, whichever token they are replayed for.
	namedDeclarations []budget.Declaration
	// totals is set for a kept token. They are the values that were declared after the person's last merge.
	totals []budget.Declaration
}

// isPersonTotal reports whether the lost ledger applied declared, which names token, to all of the person's tokens.
func (token *mergedToken) isPersonTotal(declared budget.Declaration) bool {
	tokenCount, keptState := token.suspension.State.TokenCount, token.kept.backupState
	return !declared.IsSeparate && declared.DuplicateCount+1 == tokenCount &&
		keptState.GetTokenCount() <= tokenCount && len(keptState.GetKeptDigest()) == 0
}

// isFinishedInBackup reports whether the backup of the kept token has all of the person's merges.
func (token *mergedToken) isFinishedInBackup() bool {
	backupState := token.kept.backupState
	return backupState.GetFinished() && backupState.TokenCount == token.suspension.State.TokenCount
}

// findChargedDuplicates returns the merged tokens whose backup has a merge that another token's backup precedes. That
// token gets their shared rounds as a charge of the gap, which a merge pairs only with another such charge.
func (shard *shardEvidence) findChargedDuplicates() map[patient.Digest]bool {
	isCharged := map[patient.Digest]bool{}
	for _, token := range shard.merged {
		var suspendedCount uint32
		hasLaterMerge := false
		for _, other := range token.kept.listPersonTokens() {
			if other.backupState.GetTokenCount() >= token.backupState.GetTokenCount() {
				suspendedCount++
			}
			hasLaterMerge = hasLaterMerge || other.backupState.GetTokenCount() < token.suspension.State.GetTokenCount()
		}
		isCharged[token.getDigest()] = suspendedCount < token.backupState.GetTokenCount() || token.hasRecentMerge && hasLaterMerge
	}
	return isCharged
}

// listPersonTokens returns a kept token, and then its duplicates.
func (token *mergedToken) listPersonTokens() []*mergedToken {
	return append([]*mergedToken{token}, token.duplicates...)
}

func (token *mergedToken) getDigest() patient.Digest {
	return patient.Digest(token.suspension.TokenDigest)
}

// selectMerges returns the receipts of the merges that the lost ledger may have recorded, oldest first. The backup's
// catalog decides an unanswered merge that precedes it.
func (state *preparation) selectMerges() (selected []receipt.Receipt) {
	slices.SortStableFunc(state.mergeReceipts, func(first, second receipt.Receipt) int { return first.Time.Compare(second.Time) })
	for position, stored := range state.mergeReceipts {
		if stored.IsMerge && (!stored.Details.IsUnanswered ||
			state.isRecentReceipt(stored) && !isMergeRefuted(stored, state.mergeReceipts[position+1:]) && !state.isMistyped(stored)) {
			selected = append(selected, stored)
		}
	}
	return selected
}

// isMistyped reports whether neither its caller nor any evidence has seen both tokens of a merge. An operator repeats a
// merge while the ledger is down to name the tokens of one in the access log, so such a record counts as evidence.
func (state *preparation) isMistyped(unanswered receipt.Receipt) bool {
	if !unanswered.Details.IsUnverified || state.findOrder(unanswered.GetDigest(0)) > 0 && state.findOrder(unanswered.GetDigest(1)) > 0 {
		return false
	}
	return !slices.ContainsFunc(state.access.merges, func(logged loggedMerge) bool {
		return slices.ContainsFunc(logged.indexes, func(index patient.Index) bool {
			_, found := state.findDigest(index)
			return !found && state.isInGap(index)
		})
	})
}

// isMergeRefuted reports whether laterReceipts show that the unanswered merge had no effect: the ledger refused its
// repetition, or accepted the opposite merge.
func isMergeRefuted(unanswered receipt.Receipt, laterReceipts []receipt.Receipt) bool {
	encodedDigests, isKeptInUse := hex.EncodeToString(unanswered.Digests), true
	for _, later := range laterReceipts {
		if later.Details.RefusedMerge == encodedDigests {
			return true
		}
		if later.IsMerge && later.GetDigest(1) == unanswered.GetDigest(0) {
			// Once the kept token is a third token's duplicate, the ledger accepts both directions as repetitions.
			if isKeptInUse = isKeptInUse && later.GetDigest(0) == unanswered.GetDigest(1); isKeptInUse && !later.Details.IsUnanswered {
				return true
			}
		}
	}
	return false
}

// shouldSwapTokens chooses the direction of an unsent or logged merge. A duplicate's policy may have no capacity
// at the kept token's order, and spend at a lower order has no bound at a higher one.
func (state *preparation) shouldSwapTokens(keptDigest, duplicateDigest patient.Digest) bool {
	kept, duplicate := state.findTokenPolicy(keptDigest), state.findTokenPolicy(duplicateDigest)
	if kept.GetOrder() == 0 || duplicate.GetOrder() == 0 {
		return false
	}
	hasCapacity := budget.ComputeWithheldUnits(kept, duplicate) < kept.CapacityUnits
	if hasCapacityIfSwapped := budget.ComputeWithheldUnits(duplicate, kept) < duplicate.CapacityUnits; hasCapacityIfSwapped != hasCapacity {
		return hasCapacityIfSwapped
	}
	return duplicate.Order < kept.Order
}

// joinPersons adds the merges of the receipts and of the access log to the catalog. It fails if the log shows one that
// nothing names.
func (state *preparation) joinPersons(restored *catalog.Catalog) error {
	missingCounts, isCounted := make([]int, len(state.shards)), map[patient.Digest]bool{}
	for _, stored := range state.selectMerges() {
		kept, duplicate := stored.GetDigest(0), stored.GetDigest(1)
		if stored.Details.IsUnsent && state.shouldSwapTokens(kept, duplicate) {
			kept, duplicate = duplicate, kept
		}
		restored.JoinPersons(&statev1.RecordMerge{KeptDigest: kept[:], DuplicateDigest: duplicate[:]})
		for _, digest := range []patient.Digest{kept, duplicate} {
			if !isCounted[digest] && !state.hasKnownIndex(digest) {
				isCounted[digest] = true
				missingCounts[digest.GetShard(len(state.shards))]--
			}
		}
	}
	unnamed := patient.NewSet()
	for _, logged := range state.access.merges {
		var persons []*statev1.PersonRecord
		for _, index := range logged.indexes {
			if digest, found := state.findDigest(index); found {
				persons = append(persons, restored.ReadPerson(digest[:]))
			} else if state.isInGap(index) && unnamed.CheckedAdd(index) {
				if missingCounts[patient.GetShard(index)]++; missingCounts[patient.GetShard(index)] > 0 {
					return fmt.Errorf("a merge could be undone, because the access log shows one at %s without a receipt by %s: "+
						"run its 'pomona patients merge' again, which fails but writes the receipt",
						logged.time.UTC().Format(time.RFC3339), receipt.OperatorParty)
				}
			}
		}
		// The log does not show which token was kept.
		slices.SortStableFunc(persons, func(first, second *statev1.PersonRecord) int {
			switch firstDigest, secondDigest := patient.Digest(first.TokenDigests[0]), patient.Digest(second.TokenDigests[0]); {
			case state.shouldSwapTokens(firstDigest, secondDigest):
				return 1
			case state.shouldSwapTokens(secondDigest, firstDigest):
				return -1
			default:
				return cmp.Compare(len(second.TokenDigests), len(first.TokenDigests))
			}
		})
		for _, person := range persons {
			restored.JoinPersons(&statev1.RecordMerge{KeptDigest: persons[0].TokenDigests[0], DuplicateDigest: person.TokenDigests[0]})
		}
	}
	return nil
}

// loadPersons lists every merged token for its shard, because the groups of a backup may each have captured another step
// of a merge. It copies a duplicate's withdrawal and prior spend to the token that bears them.
func (state *preparation) loadPersons(ctx context.Context, restored *catalog.Catalog) error {
	tokensByDigest := map[patient.Digest]*mergedToken{}
	for _, person := range restored.ListPersons() {
		var kept *mergedToken
		for _, suspension := range budget.ListMergeSuspensions(person) {
			token := &mergedToken{suspension: suspension}
			if kept = cmp.Or(kept, token); kept != token {
				kept.duplicates = append(kept.duplicates, token)
			}
			shard := state.getShardEvidence(token.getDigest())
			token.kept, tokensByDigest[token.getDigest()], shard.merged = kept, token, append(shard.merged, token)
			if shard.withdrawn[token.getDigest()] {
				state.addWithdrawal(kept.getDigest())
			}
		}
	}
	declarations, err := state.inspectMergedTokens(ctx, tokensByDigest)
	state.markRecentMerges(tokensByDigest)
	state.markLoggedMerges(tokensByDigest)
	for _, shard := range state.shards {
		shard.declarations = slices.DeleteFunc(shard.declarations, func(declared budget.Declaration) bool {
			token := tokensByDigest[declared.Digest]
			return token != nil && token.isPersonTotal(declared)
		})
		for _, token := range shard.merged {
			state.addInterruptedSharedTotals(token)
		}
	}
	for _, declared := range declarations {
		token := tokensByDigest[declared.Digest]
		token.namedDeclarations = append(token.namedDeclarations, declared)
		token.kept.hasNewValue = token.kept.hasNewValue || token.isNewValue(declared)
		if token.isPersonTotal(declared) {
			declared.Digest = token.kept.getDigest()
			declared.IsShared = declared.IsShared && !state.hasEqualInterruptedValue(token.kept, declared)
			token.kept.totals = append(token.kept.totals, declared)
			continue
		}
		if token.isFinishedInBackup() {
			// No repeated merge will read the duplicate, whose shard may have been captured before the merge.
			token = token.kept
		}
		token = token.findBackupKeptToken(tokensByDigest)
		if token.getDigest() != declared.Digest {
			shard := state.getShardEvidence(token.getDigest())
			declared.Digest = token.getDigest()
			shard.declarations = append(shard.declarations, declared)
		}
	}
	return err
}

// markRecentMerges sets hasRecentMerge and mayBeCorrected. It follows inspectMergedTokens.
func (state *preparation) markRecentMerges(tokensByDigest map[patient.Digest]*mergedToken) {
	for _, stored := range state.mergeReceipts {
		if !stored.IsMerge || stored.Details.IsUnsent || !state.isRecentReceipt(stored) {
			continue
		}
		first, second := tokensByDigest[stored.GetDigest(0)], tokensByDigest[stored.GetDigest(1)]
		if first == nil || second == nil || first.kept != second.kept {
			continue
		}
		first.hasRecentMerge, second.hasRecentMerge = true, true
		// Only the search of the access log raises an overlap. Every merge of version 3 stores one, which may be incomplete.
		isSearched := first.kept.backupBalance.GetOverlapSearch().GetTokenCount() == first.suspension.State.TokenCount
		isUnbounded, followsBackup := stored.Details.IsOverlapUnbounded, stored.Time.After(state.getBackupTime())
		if isUnbounded && followsBackup || !isSearched && (isUnbounded || followsBackup) {
			first.kept.mayBeCorrected = true
		}
	}
}

// markLoggedMerges sets hasRecentMerge for all tokens of a person with a recent merge that only the access log has. A
// call can also log earlier duplicates, with the same time, so a receipt is more exact. It follows markRecentMerges.
func (state *preparation) markLoggedMerges(tokensByDigest map[patient.Digest]*mergedToken) {
	type mergeCall struct {
		kept       *mergedToken
		timeUnixMs int64
	}
	hasReceiptByCall := map[mergeCall]bool{}
	for _, logged := range state.access.merges {
		var tokens []*mergedToken
		for _, index := range logged.indexes {
			if digest, found := state.findDigest(index); found && tokensByDigest[digest] != nil {
				tokens = append(tokens, tokensByDigest[digest])
			}
		}
		hasReceipt := !slices.ContainsFunc(tokens, func(token *mergedToken) bool { return !token.hasRecentMerge })
		for _, token := range tokens {
			call := mergeCall{token.kept, logged.time.UnixMilli()}
			// A retry has its own time. Unless the backup has its merge, any receipt for the person may be that call's.
			if hasReceipt || isMergedInBackup(tokens, tokensByDigest) ||
				!slices.ContainsFunc(token.kept.listPersonTokens(), func(other *mergedToken) bool { return other.hasRecentMerge }) {
				hasReceiptByCall[call] = hasReceiptByCall[call] || hasReceipt
			}
		}
	}
	for call, hasReceipt := range hasReceiptByCall {
		if !hasReceipt {
			for _, token := range call.kept.listPersonTokens() {
				token.hasRecentMerge = true
			}
		}
	}
}

// isMergedInBackup reports whether tokens are a pair that has one kept token in the shards' backups.
func isMergedInBackup(tokens []*mergedToken, tokensByDigest map[patient.Digest]*mergedToken) bool {
	return len(tokens) == 2 && tokens[0].findBackupKeptToken(tokensByDigest) == tokens[1].findBackupKeptToken(tokensByDigest)
}

func (token *mergedToken) findBackupKeptToken(tokensByDigest map[patient.Digest]*mergedToken) *mergedToken {
	kept := token
	for len(kept.backupState.GetKeptDigest()) > 0 {
		kept = tokensByDigest[patient.Digest(kept.backupState.KeptDigest)]
	}
	return kept
}

// inspectMergedTokens sets what each token has from its shard. It returns their declarations, except the separate ones
// and those that a duplicate had before its merge.
func (state *preparation) inspectMergedTokens(
	ctx context.Context, tokensByDigest map[patient.Digest]*mergedToken,
) (declarations []budget.Declaration, err error) {
	var mutex sync.Mutex // guards declarations
	inspect := func(_ context.Context, id sharding.GroupID, space *repository.KeySpace) error {
		evidence := state.shards[id.GetIndex()]
		if len(evidence.merged) == 0 {
			return nil
		}
		// The changes to this copy are discarded.
		shard, err := openShard(id, space)
		if err != nil {
			return err
		}
		for _, token := range evidence.merged {
			token.backupState = shard.ReadMergeState(token.getDigest())
			if err := token.readBalance(shard); err != nil {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, declared := range evidence.declarations {
			switch token := tokensByDigest[declared.Digest]; {
			case token == nil:
			case declared.IsSeparate:
				token.separateDeclarations = append(token.separateDeclarations, declared)
			case len(token.backupState.GetKeptDigest()) == 0 || shard.ReplayDeclaration(declared) != nil:
				declarations = append(declarations, declared)
			}
		}
		for _, token := range evidence.merged {
			if token.kept != token {
				token.spend = shard.RestoreDuplicate(token.getDigest(), token.separateDeclarations)
			}
		}
		return nil
	}
	err = state.backup.VisitGroups(ctx, kindShard, inspect)
	return declarations, err
}

// replayMerges returns the number of the shard's kept tokens that are denied until their merge is repeated.
func (state *preparation) replayMerges(number uint32, shard *budget.Shard) (unfinishedCount int) {
	for _, token := range state.shards[number].merged {
		if isFinished := shard.ReplayMerge(token.suspension, state.caller); !isFinished && token.kept == token {
			unfinishedCount++
		}
		if token.hasNewValue {
			token.convertMerge(shard)
		}
		for _, declared := range token.totals {
			shard.ReplayDeclaration(declared)
		}
		if token.isFinishedInBackup() &&
			slices.ContainsFunc(token.duplicates, func(duplicate *mergedToken) bool { return len(duplicate.separateDeclarations) > 0 }) {
			var spends []budget.DuplicateSpend
			for _, duplicate := range token.duplicates {
				spends = append(spends, duplicate.spend)
			}
			shard.RaiseMergedSpend(token.getDigest(), spends)
		}
		for _, declared := range token.namedDeclarations {
			shard.RestoreValueAfterMerge(declared)
		}
		// Only a repetition corrects a merge that version 2 undercharged.
		if token.mayBeCorrected && token.isFinishedInBackup() && token.backupState.OverlapUnits != math.MaxUint64 {
			shard.ReopenMerge(token.getDigest())
			unfinishedCount++
		}
	}
	return unfinishedCount
}
