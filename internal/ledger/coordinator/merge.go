package coordinator

import (
	"bytes"
	"context"
	"math"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// A merge has five steps. Each is idempotent, and after each the person is either as before or has less allowance.
//
//  1. The catalog records that the tokens are one person, and which is kept. It lists the merge as unconfirmed
//     until step 3 is done, and its leader repeats steps 2 and 3 for such merges, in case their coordinator has failed.
//  2. The kept token is suspended: reservations deny it.
//  3. The duplicates are denied for good. From then on their shards name the kept token in the results of
//     withdrawals, declarations and reads, and the coordinator continues these calls there before it answers.
//  4. When no reservation on any of the tokens is undecided, their spend is final, and is read. The search of the
//     access log for shared transactions may take several calls; see mergesearch.go.
//  5. One command charges it to the kept token, copies the entries of prior spend and any withdrawal, and ends the suspension.

// Merge is the argument of [Protocol.MergePatients].
type Merge struct {
	KeptDigest, DuplicateDigest []byte
	Caller                      *statev1.Caller
	// AssumesUnsampled is MergePatientsRequest.assume_unsampled.
	AssumesUnsampled bool
	// IsCanceled, unless it is nil, reports that the caller has left. The call then omits step 5, whose result, such as
	// an overspend, nobody would receive.
	IsCanceled func() bool
}

// tokenBudget is the state of one token by itself, with its statement.
type tokenBudget struct {
	*pomonav1.GetBudgetResponse
	balance *statev1.Balance
	// resolutions has one element, possibly nil, for each hold of balance.
	resolutions []*statev1.HoldResolution
}

// MergePatients takes a merge as far as it can without waiting. Call it again until isFinished is true.
func (protocol *Protocol) MergePatients(ctx context.Context, merge Merge) (isFinished bool, err error) {
	record := &statev1.RecordMerge{KeptDigest: merge.KeptDigest, DuplicateDigest: merge.DuplicateDigest, Caller: merge.Caller}
	named, err := protocol.readNamedTokens(ctx, record)
	if err != nil {
		return false, err
	}
	if err := protocol.checkMergeDirection(ctx, merge, named[0], named[1]); err != nil {
		return false, err
	}
	command := &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordMerge{RecordMerge: record}}
	result := &statev1.CatalogResult{}
	if err := protocol.runCall(ctx, router.Call{GroupID: sharding.Catalog, Request: command, Result: result}); err != nil {
		return false, err
	}
	if err = protocol.suspendPerson(ctx, result.Person, record, named); err == nil && len(result.UnconfirmedMerges) > 0 {
		err = protocol.confirmMerge(ctx, record)
	}
	if err != nil {
		return false, err
	}
	tokens, err := protocol.readPerson(ctx, result.Person)
	if err != nil || !isSpendFinal(tokens) {
		return false, err
	}
	for position, duplicate := range tokens[1:] {
		if err := protocol.awaitDuplicate(ctx, result.Person.TokenDigests[1+position], duplicate.balance); err != nil {
			return false, err
		}
	}
	tokens[0].addUnresolvedHolds()
	scan, isComplete, err := protocol.searchAccessLog(ctx, tokens, merge.AssumesUnsampled)
	if err != nil {
		return false, err
	}
	update := &statev1.UpdateMerge{TokenDigest: result.Person.TokenDigests[0], State: &statev1.MergeState{TokenCount: scan.TokenCount}}
	if isComplete = isComplete && (merge.IsCanceled == nil || !merge.IsCanceled()); isComplete {
		overlapUnits, err := protocol.boundOverlap(ctx, scan, merge.AssumesUnsampled)
		if err != nil {
			return false, err
		}
		if update, err = makeFinalUpdate(result.Person, tokens, overlapUnits); err != nil {
			return false, err
		}
	}
	update.OverlapSearch = scan.OverlapSearch
	err = protocol.proposeMergeUpdate(ctx, update)
	return isComplete && err == nil, err
}

// checkMergeDirection refuses a new merge that would exhaust the person, when the opposite merge would not.
// A merge that the catalog has recorded must be finished, so it is never refused.
func (protocol *Protocol) checkMergeDirection(ctx context.Context, merge Merge, kept, duplicate tokenBudget) error {
	var refusal error
	switch {
	case hasUnboundedSpend(kept, duplicate):
		refusal = apierror.New(apierror.Conflict,
			"duplicate_token has spend at Rényi order %d, which has no bound at kept_token's order %d: swap the two tokens",
			duplicate.Policy.Order, kept.Policy.Order)
	case !leavesAllowance(kept, duplicate) && leavesAllowance(duplicate, kept):
		refusal = apierror.New(apierror.Conflict,
			"policy %q of duplicate_token leaves no allowance at kept_token's Rényi order %d: swap the two tokens",
			duplicate.Policy.Name, kept.Policy.Order)
	default:
		return nil
	}
	person, err := protocol.getPerson(ctx, merge.DuplicateDigest)
	if err != nil || !bytes.Equal(person.TokenDigests[0], merge.DuplicateDigest) {
		return err
	}
	return refusal
}

func (token tokenBudget) getUsedUnits() uint64 { return token.CommittedUnits + token.ReservedUnits }

func hasUnboundedSpend(kept, duplicate tokenBudget) bool {
	return duplicate.Policy.Order < kept.Policy.Order && duplicate.getUsedUnits() > 0
}

// leavesAllowance reports whether anything remains after a merge, if the tokens shared no release.
func leavesAllowance(kept, duplicate tokenBudget) bool {
	allowedUnits := kept.Policy.CapacityUnits - budget.ComputeWithheldUnits(kept.Policy, duplicate.Policy)
	return !hasUnboundedSpend(kept, duplicate) && accounting.AddUnits(kept.getUsedUnits(), duplicate.getUsedUnits()) < allowedUnits
}

// getPerson returns the tokens of the person that has digest, the kept one first.
func (protocol *Protocol) getPerson(ctx context.Context, digest []byte) (*statev1.PersonRecord, error) {
	query := &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetPerson{GetPerson: &statev1.GetPerson{TokenDigest: digest}}}
	result := &statev1.CatalogResult{}
	err := protocol.runCall(ctx, router.Call{GroupID: sharding.Catalog, IsQuery: true, Request: query, Result: result})
	return result.Person, err
}

func (protocol *Protocol) findShard(digest []byte) uint32 {
	return patient.Digest(digest).GetShard(protocol.layout.ShardCount)
}

func (protocol *Protocol) proposeMergeUpdate(ctx context.Context, update *statev1.UpdateMerge) error {
	return protocol.runCall(ctx, router.Call{
		GroupID: sharding.MakeShardID(protocol.findShard(update.TokenDigest)), Result: &statev1.ShardResult{},
		Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_UpdateMerge{UpdateMerge: update}},
	})
}

// readPerson reads the kept token last, so that its statement has every release that a duplicate's has.
func (protocol *Protocol) readPerson(ctx context.Context, person *statev1.PersonRecord) (_ []tokenBudget, err error) {
	tokens := make([]tokenBudget, len(person.TokenDigests))
	for position, digest := range slices.Backward(person.TokenDigests) {
		query := &statev1.GetBalance{TokenDigest: digest, IncludeStatement: true}
		if tokens[position], err = protocol.readToken(ctx, protocol.findShard(digest), query); err != nil {
			return nil, err
		}
	}
	return tokens, nil
}

// isSpendFinal is false also if a later merge has changed the person since the catalog was read. It ignores the
// holds of a finished merge's kept token, because those that preceded the merge are decided.
func isSpendFinal(tokens []tokenBudget) bool {
	return !slices.ContainsFunc(tokens, func(token tokenBudget) bool {
		state := token.balance.Merge
		return int(state.GetTokenCount()) != len(tokens) || (token.Provisional || token.ReservedUnits > 0) && !state.Finished
	})
}

// addUnresolvedHolds makes the statement of a provisional read an upper bound, by counting each hold with an unknown
// state as charged. One may precede a finished merge, whose overlap a repeated call could otherwise lower.
func (token tokenBudget) addUnresolvedHolds() {
	for position, hold := range token.balance.Holds {
		switch state := token.resolutions[position].GetState(); {
		case state == statev1.HoldState_HOLD_STATE_DECIDED || state == statev1.HoldState_HOLD_STATE_UNDECIDED:
		case hold.Study == "":
			token.Statement.DirectTransactionUnits += hold.HeldUnits
		default:
			addUnsettledCharge(token.Statement, hold.Study, hold.HeldUnits)
		}
	}
}

// makeFinalUpdate returns the command of step 5.
func makeFinalUpdate(person *statev1.PersonRecord, tokens []tokenBudget, overlapUnits uint64) (*statev1.UpdateMerge, error) {
	var duplicates []*statev1.Balance
	var entries []*statev1.SpendEntrySet
	var policyIDs []uint32
	for _, token := range tokens[1:] {
		switch hasEntries := tokens[0].balance.SpendEntries != nil; {
		case hasEntries && token.balance.SpendEntries != nil:
			entries = append(entries, token.balance.SpendEntries)
		case hasEntries || token.balance.PriorSpend == nil:
			return nil, apierror.New(apierror.Unavailable,
				"the shards of the person's tokens have not all reached the same cluster version and converted their prior spend")
		}
		duplicates = append(duplicates,
			&statev1.Balance{Policy: token.Policy, Statement: token.Statement, PriorSpend: token.balance.PriorSpend})
		policyIDs = append(policyIDs, token.Policy.Id)
	}
	state := budget.DescribeDuplicates(tokens[0].Policy, duplicates)
	state.OverlapUnits = overlapUnits
	return &statev1.UpdateMerge{
		TokenDigest: person.TokenDigests[0], State: state, DuplicatePolicyIds: policyIDs, DuplicateEntries: entries,
		ConsentWithdrawn: slices.ContainsFunc(tokens, func(token tokenBudget) bool { return token.ConsentWithdrawn }),
	}, nil
}

// describeMerge completes the budget of a kept token.
func (token tokenBudget) describeMerge(isDuplicate bool) {
	state := token.balance.Merge
	summary := &pomonav1.MergeSummary{
		TokenCount: state.TokenCount, Duplicate: isDuplicate, Pending: budget.IsMergePending(token.balance), WithheldUnits: state.WithheldUnits,
	}
	if summary.SpendUnbounded = state.SpendUnits == math.MaxUint64; !summary.SpendUnbounded {
		summary.SpendUnits = accounting.AddUnits(state.SpendUnits, token.balance.DuplicatePriorSpendUnits)
	}
	if summary.OverlapUnbounded = state.OverlapUnits == math.MaxUint64; !summary.OverlapUnbounded {
		summary.OverlapUnits = state.OverlapUnits
	}
	declaredUnits := token.balance.DeclaredPriorSpendUnits
	token.Merge, token.PriorSpendUnbounded = summary, declaredUnits == math.MaxUint64
	if summary.Pending {
		suspendedUnits := budget.ComputeSuspendedUnits(token.balance)
		token.CommittedUnits, token.ReservedUnits = token.CommittedUnits-suspendedUnits, token.ReservedUnits+suspendedUnits
		if token.Provisional = true; token.Statement != nil {
			token.Statement.PriorSpendUnits -= suspendedUnits
		}
	}
}

// ProposeToPerson proposes a command for digest, and for its kept token if it is a duplicate. Only the first command
// is restricted to the patients of hospital.
func (protocol *Protocol) ProposeToPerson(
	ctx context.Context, hospital string, digest []byte,
	makeCommand func(hospital string, digest []byte) *statev1.ShardCommand,
) (unarchivedErr error) {
	for isForwarded := false; len(digest) > 0; isForwarded = true {
		id, result := sharding.MakeShardID(protocol.findShard(digest)), &statev1.ShardResult{}
		call := router.Call{GroupID: id, Request: makeCommand(hospital, digest), Result: result}
		if err := deferUnarchived(protocol.runCall(ctx, call), &unarchivedErr); isForwarded && apierror.GetReason(err) == apierror.UnknownPatient {
			// A restore has lost the kept token. It stays suspended until a repeated merge has read the duplicate.
			return unarchivedErr
		} else if err != nil {
			return err
		}
		hospital, digest = "", result.KeptDigests
	}
	return unarchivedErr
}
