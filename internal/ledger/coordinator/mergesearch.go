package coordinator

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// accessScanDuration is how long one call searches the access log. The kept token's shard then stores the position,
// and the next call continues there, so the duration affects no amount.
const accessScanDuration = 3 * time.Second

// overlapScan accumulates the direct transactions of a person's duplicates. The first of tokens is the kept one.
type overlapScan struct {
	*statev1.OverlapSearch
	tokens []tokenBudget
}

// searchAccessLog continues the stored search, if there is one, and reads at least one page unless it is complete.
// The tokens' spend must be final. With skipsLost, the spend in a lost part of the log stays unseen, which has a bound only if
// it was unsampled.
func (protocol *Protocol) searchAccessLog(ctx context.Context, tokens []tokenBudget, skipsLost bool) (_ overlapScan, isComplete bool, _ error) {
	scan := overlapScan{tokens[0].balance.OverlapSearch, tokens}
	if int(scan.GetTokenCount()) != len(tokens) {
		scan.OverlapSearch = &statev1.OverlapSearch{TokenCount: uint32(len(tokens)), FoundUnits: make([]uint64, len(tokens)-1)}
	}
	var indexes []patient.Index
	for _, duplicate := range tokens[1:] {
		indexes = append(indexes, duplicate.balance.PatientIndex)
	}
	if scan.boundUnseenOverlap() == 0 {
		return scan, true, nil
	}
	// A group that is added after this read has no charge of these tokens.
	groupCount, err := protocol.FetchGroupCount(ctx)
	if err != nil {
		return scan, false, err
	}
	deadline := protocol.environment.GetTime().Add(accessScanDuration)
	for isFirstPage := true; int(scan.DecisionGroup) < groupCount && scan.boundUnseenOverlap() > 0; isFirstPage = false {
		if !isFirstPage && protocol.environment.GetTime().After(deadline) {
			return scan, false, nil
		}
		listing := &statev1.ListAccessRecords{Cursor: scan.Cursor, AnyPatientIndexes: indexes, SkipsLost: skipsLost}
		query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAccessRecords{ListAccessRecords: listing}}
		result, err := protocol.queryDecisions(router.WithLargeResult(ctx), sharding.MakeDecisionGroupID(scan.DecisionGroup), query)
		if errors.Is(err, history.ErrLost) {
			return scan, false, apierror.New(apierror.Conflict, "the person is denied until the merge is repeated: copy the lost object back "+
				"from a backup, or pass assume_unsampled (--assume-unsampled) if no sampled transaction had both tokens: %s", apierror.GetDetail(err).GetMessage())
		} else if err != nil {
			return scan, false, err
		}
		scan.addPage(result.AccessRecords)
	}
	return scan, true, nil
}

// boundUnseenOverlap bounds the overlap of the direct spend that has not been found, if it was unsampled.
func (scan overlapScan) boundUnseenOverlap() uint64 {
	// Another call may have finished the merge, so the log may have charges of the kept token that its statement lacks.
	// Its amount therefore stays an upper bound.
	unseenUnits := []uint64{scan.tokens[0].Statement.DirectTransactionUnits}
	for position, duplicate := range scan.tokens[1:] {
		units := duplicate.Statement.DirectTransactionUnits
		unseenUnits = append(unseenUnits, units-min(units, scan.FoundUnits[position]))
	}
	return boundPairwiseOverlap(unseenUnits)
}

// isUnseenOverlapUnsampled reports whether restores from the archive explain all direct spend of the duplicates that has
// not been found. Each charges a share for the holds that the shard had not archived, and may lose the records of
// transactions that cost up to the same share. Neither kind is ever sampled, so [overlapScan.boundUnseenOverlap] holds.
func (scan overlapScan) isUnseenOverlapUnsampled() bool {
	for position, duplicate := range scan.tokens[1:] {
		explainedUnits := accounting.AddUnits(scan.FoundUnits[position], accounting.MultiplyUnits(duplicate.sumRestoreShares(), 2))
		if len(scan.UnsharedUnknownUnits) > 0 {
			explainedUnits = accounting.AddUnits(explainedUnits, scan.UnsharedUnknownUnits[position])
		}
		if duplicate.Statement.DirectTransactionUnits > explainedUnits {
			return false
		}
	}
	return true
}

// sumRestoreShares includes the part that the token's allowance did not cover.
func (token tokenBudget) sumRestoreShares() uint64 {
	return token.Statement.RestoreUnits + token.balance.UnchargedRestoreUnits
}

// addPage ends a group at its first page's end cursor, because later records charge no duplicate.
func (scan overlapScan) addPage(page *pomonav1.ListAccessRecordsResponse) {
	for _, record := range page.GetRecords() {
		scan.addRecord(record)
	}
	if len(scan.Cursor) == 0 {
		scan.EndCursor = page.GetEndCursor()
	}
	if scan.Cursor = page.GetNextCursor(); len(scan.Cursor) == 0 || bytes.Compare(scan.Cursor, scan.EndCursor) >= 0 {
		scan.DecisionGroup, scan.Cursor, scan.EndCursor = scan.DecisionGroup+1, nil, nil
	}
}

// addUnknownOutcome handles a transaction that a restore charged in full, without knowing whether it was sampled. That
// matters only if it had several of the tokens.
func (scan overlapScan) addUnknownOutcome(record *pomonav1.AccessRecord) {
	admitted := patient.OpenPackedSet(record.PatientSet)
	isAdmitted := func(token tokenBudget) bool { return admitted.Contains(token.balance.PatientIndex) }
	position := slices.IndexFunc(scan.tokens, isAdmitted)
	if position <= 0 || slices.ContainsFunc(scan.tokens[position+1:], isAdmitted) || scan.tokens[position].sumRestoreShares() == 0 {
		return
	}
	if len(scan.UnsharedUnknownUnits) == 0 {
		scan.UnsharedUnknownUnits = make([]uint64, len(scan.FoundUnits))
	}
	if costUnits, policyID := record.Transaction.CostUnits, scan.tokens[position].Policy.Id; int(policyID) < len(costUnits) {
		scan.UnsharedUnknownUnits[position-1] = accounting.AddUnits(scan.UnsharedUnknownUnits[position-1], costUnits[policyID])
	}
}

func (scan overlapScan) addRecord(record *pomonav1.AccessRecord) {
	if outcome := record.Transaction; outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED &&
		outcome.Reason == restorerecord.UnknownOutcomeReason {
		scan.addUnknownOutcome(record)
	}
	// A transaction that was opened at cluster version 1 has no actor, and no record of its sampling.
	if record.Actor == "" || record.Transaction.GetState() != pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED {
		return
	}
	admitted, uncharged := patient.OpenPackedSet(record.PatientSet), patient.OpenPackedSet(record.UnchargedPatientSet)
	if admitted.CountMembers()-uncharged.CountMembers() != record.Transaction.ChargedCount {
		// A restore has ended the transaction, and does not know whom it charged.
		return
	}
	var charges []uint64
	for position, token := range scan.tokens {
		if index := token.balance.PatientIndex; !admitted.Contains(index) || uncharged.Contains(index) {
			continue
		}
		units := record.Transaction.CostUnits[token.Policy.Id]
		if charges = append(charges, units); position > 0 {
			scan.FoundUnits[position-1] = accounting.AddUnits(scan.FoundUnits[position-1], units)
		}
	}
	scan.OverlapUnits = accounting.AddUnits(scan.OverlapUnits, boundPairwiseOverlap(charges))
	if len(charges) > 1 && record.Sampled {
		scan.OverlapUnits = unboundedUnits
	}
}
