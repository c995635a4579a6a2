package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// holdResolutionTimeout bounds a budget read's wait for a decision group.
	holdResolutionTimeout = 500 * time.Millisecond
	maxBalanceReadCount   = 3
)

// ReadBudget is [Protocol.ReadBalance] for a token.
func (coordinator *Coordinator) ReadBudget(
	ctx context.Context, hospital string, token patient.Token, includeStatement bool,
) (*pomonav1.GetBudgetResponse, error) {
	if includeStatement {
		ctx = router.WithLargeResult(ctx)
	}
	digest := token.GetDigest()
	query := &statev1.GetBalance{Hospital: hospital, TokenDigest: digest[:], IncludeStatement: includeStatement}
	return coordinator.ReadBalance(ctx, digest.GetShard(coordinator.layout.ShardCount), query)
}

// ReadBalance reads a patient's balance from its shard, and asks the decision
// groups what became of its holds. A hold that stays unresolved counts as
// reserved, which can only lower the remaining allowance. For a duplicate, it reads the kept token.
func (protocol *Protocol) ReadBalance(
	ctx context.Context, shard uint32, query *statev1.GetBalance,
) (*pomonav1.GetBudgetResponse, error) {
	for isDuplicate, isWithdrawn := false, false; ; isDuplicate = true {
		token, err := protocol.readToken(ctx, shard, query)
		if err != nil || token.balance.Merge == nil {
			return token.withholdUnrestated(), err
		}
		if isWithdrawn && !token.ConsentWithdrawn {
			// An interrupted withdrawal or merge has left the withdrawal on a duplicate, where it denies nobody.
			if err := protocol.forwardWithdrawal(ctx, query.TokenDigest); err != nil {
				return nil, err
			}
			token.ConsentWithdrawn = true
		}
		isWithdrawn = token.ConsentWithdrawn
		keptDigest := token.balance.Merge.KeptDigest
		if len(keptDigest) == 0 {
			token.describeMerge(isDuplicate)
			return token.withholdUnrestated(), nil
		}
		shard = protocol.findShard(keptDigest)
		query = &statev1.GetBalance{TokenDigest: keptDigest, IncludeStatement: query.IncludeStatement}
	}
}

// forwardWithdrawal withdraws the person of keptDigest. The duplicate's shard already has the access record.
func (protocol *Protocol) forwardWithdrawal(ctx context.Context, keptDigest []byte) error {
	return protocol.ProposeToPerson(ctx, "", keptDigest, func(_ string, digest []byte) *statev1.ShardCommand {
		withdrawal := &statev1.WithdrawConsent{TokenDigest: digest}
		return &statev1.ShardCommand{Operation: &statev1.ShardCommand_WithdrawConsent{WithdrawConsent: withdrawal}}
	})
}

// readToken returns the budget at the instant of its last read of the shard, or a provisional one that is lower.
//
// A refund counts only if its decision was known before that read. A later one may follow a charge that the balance
// lacks. The holds that are still undecided after the read were undecided during it.
func (protocol *Protocol) readToken(ctx context.Context, shard uint32, query *statev1.GetBalance) (tokenBudget, error) {
	request := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetBalance{GetBalance: query}}
	earlierDecisions := map[holdKey]*statev1.HoldResolution{}
	for readCount := 1; ; readCount++ {
		result := &statev1.ShardResult{}
		call := router.Call{GroupID: sharding.MakeShardID(shard), IsQuery: true, Request: request, Result: result}
		if err := protocol.runCall(ctx, call); err != nil {
			return tokenBudget{}, err
		}
		// The holds are resolved first, so that few of them end in the meantime.
		resolutions := protocol.resolveHolds(ctx, result.Balance)
		if isOutdated := deferNewDecisions(result.Balance.Holds, resolutions, earlierDecisions); isOutdated && readCount < maxBalanceReadCount {
			continue
		}
		if err := protocol.readUnreadStudies(ctx, result.Balance); err != nil {
			return tokenBudget{}, err
		}
		return tokenBudget{summarizeBalance(result.Balance, resolutions), result.Balance, resolutions}, nil
	}
}

type holdKey struct {
	decisionGroup uint32
	sequence      uint64
}

// deferNewDecisions leaves in resolutions only the decisions of earlierDecisions, to which it moves the others. It
// reports isOutdated if a hold may have ended after holds was read.
func deferNewDecisions(
	holds []*statev1.PatientHold, resolutions []*statev1.HoldResolution, earlierDecisions map[holdKey]*statev1.HoldResolution,
) (isOutdated bool) {
	for index, hold := range holds {
		key := holdKey{hold.Id.GetDecisionGroup(), hold.Id.GetSequence()}
		switch earlier, state := earlierDecisions[key], resolutions[index].GetState(); {
		case earlier != nil:
			resolutions[index] = earlier
		case state == statev1.HoldState_HOLD_STATE_DECIDED:
			earlierDecisions[key], resolutions[index], isOutdated = resolutions[index], nil, true
		case state == statev1.HoldState_HOLD_STATE_SETTLED:
			isOutdated = true
		}
	}
	return isOutdated
}

// resolveHolds returns one element for each hold, which is nil if its group did not answer.
func (protocol *Protocol) resolveHolds(ctx context.Context, balance *statev1.Balance) []*statev1.HoldResolution {
	var calls []router.Call
	var firstHoldIndexes []int
	var query *statev1.ResolveHolds
	for index, hold := range balance.Holds {
		if id := sharding.MakeDecisionGroupID(hold.Id.DecisionGroup); index == 0 || calls[len(calls)-1].GroupID != id {
			query = &statev1.ResolveHolds{PatientIndex: balance.PatientIndex, PolicyId: balance.Policy.Id}
			firstHoldIndexes, calls = append(firstHoldIndexes, index), append(calls, router.Call{
				GroupID: id, IsQuery: true, Timeout: holdResolutionTimeout, Result: &statev1.DecisionResult{},
				Request: &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ResolveHolds{ResolveHolds: query}},
			})
		}
		query.Sequences = append(query.Sequences, hold.Id.Sequence)
	}
	protocol.environment.RunCalls(ctx, calls)
	resolutions := make([]*statev1.HoldResolution, len(balance.Holds))
	for index, call := range calls {
		if call.Err == nil {
			copy(resolutions[firstHoldIndexes[index]:], call.Result.(*statev1.DecisionResult).Resolutions)
		}
	}
	return resolutions
}

// summarizeBalance combines balance with one resolution, possibly nil, for each of its holds.
func summarizeBalance(balance *statev1.Balance, resolutions []*statev1.HoldResolution) *pomonav1.GetBudgetResponse {
	budget := &pomonav1.GetBudgetResponse{
		Policy:           balance.Policy,
		RemainingUnits:   balance.RemainingUnits,
		ConsentWithdrawn: balance.ConsentWithdrawn,
		Statement:        balance.Statement,
	}
	for index, hold := range balance.Holds {
		state := resolutions[index].GetState()
		if state == statev1.HoldState_HOLD_STATE_DECIDED {
			budget.RemainingUnits += hold.HeldUnits - resolutions[index].ChargedUnits
			addUnsettledCharge(budget.Statement, hold.Study, resolutions[index].ChargedUnits)
			continue
		}
		budget.ReservedUnits += hold.HeldUnits
		// An unopened hold may be that of an interrupted try, whose retry has already been committed or released.
		budget.Provisional = budget.Provisional || state != statev1.HoldState_HOLD_STATE_UNDECIDED || resolutions[index].GetUnopened()
	}
	// The shard charges excess prior spend from a refund when it settles the hold.
	refundedUnits := budget.RemainingUnits
	if budget.PriorSpendUnbounded = balance.PriorSpendUnbounded; !budget.PriorSpendUnbounded {
		refundedUnits = min(refundedUnits, balance.ExcessPriorSpendUnits)
	}
	budget.ExcessPriorSpendUnits = balance.ExcessPriorSpendUnits - min(refundedUnits, balance.ExcessPriorSpendUnits)
	budget.RemainingUnits -= refundedUnits
	balance.ChargedPriorSpendUnits += refundedUnits
	budget.CommittedUnits = balance.Policy.CapacityUnits - budget.RemainingUnits - budget.ReservedUnits
	if statement := budget.Statement; statement != nil {
		statement.PriorSpendUnits += refundedUnits
		statement.DirectTransactionUnits = budget.CommittedUnits - statement.PriorSpendUnits
		for _, spend := range statement.Studies {
			statement.DirectTransactionUnits -= spend.CommittedUnits
		}
		// A restore by version 4 did not record what it left uncharged.
		statement.RestoreUnits = min(statement.RestoreUnits-balance.UnchargedRestoreUnits, statement.DirectTransactionUnits)
	}
	return budget
}

// addUnsettledCharge adds a committed round to statement, which may be nil.
func addUnsettledCharge(statement *pomonav1.Statement, study string, chargedUnits uint64) {
	if statement == nil || study == "" || chargedUnits == 0 {
		return
	}
	position, found := slices.BinarySearchFunc(statement.Studies, study,
		func(spend *pomonav1.StudySpend, study string) int { return cmp.Compare(spend.Study, study) })
	if !found {
		statement.Studies = slices.Insert(statement.Studies, position, &pomonav1.StudySpend{Study: study})
	}
	statement.Studies[position].CommittedUnits += chargedUnits
	statement.Studies[position].RoundCount++
}
