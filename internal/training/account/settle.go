package account

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

const (
	// maxPendingAttemptCount is how many attempts of a round wait for its commit to settle them.
	maxPendingAttemptCount = 8
	// maxPendingAge is how long an upload waits for an announcement of its study, which may have ended.
	maxPendingAge = time.Hour
	// The delay between two queries of one upload doubles from minQueryDelay to maxQueryDelay.
	minQueryDelay = time.Second
	maxQueryDelay = 30 * time.Second
)

// buildSettlement charges an upload the reported cost, within the bounds that the agent derived itself. A missing
// cost is the worst case.
func buildSettlement(
	upload *statev1.PendingUpload, reportedUnits []uint64, isConfirmed bool,
) *statev1.UploadSettlement {
	costUnits := slices.Clone(upload.WorstCaseUnits)
	for id := range min(len(costUnits), len(upload.BestCaseUnits)) {
		if ledgerID := getLedgerPolicyID(upload.LedgerPolicyIds, id); ledgerID < len(reportedUnits) {
			minUnits := max(1, uint64(float64(upload.BestCaseUnits[id])*(1-roundingTolerance)))
			costUnits[id] = min(max(reportedUnits[ledgerID], minUnits), costUnits[id])
		}
	}
	return &statev1.UploadSettlement{UploadId: upload.Id, CostUnits: costUnits, Confirmed: isConfirmed}
}

// settleFromSummary settles the uploads to the round of attempt.LastCommit.
func (account *Account) settleFromSummary(attempt Attempt) error {
	commit := attempt.LastCommit
	if commit == nil {
		return nil
	}
	survivors := roundwire.PositionMask(commit.SurvivorMask)
	return account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		var settlements []*statev1.UploadSettlement
		for _, upload := range state.uploads {
			id, rosterIndex := upload.Attempt, int(upload.RosterIndex)
			if id.GetStudy() != attempt.ID.GetStudy() || id.GetRound() != commit.Round {
				continue
			}
			isInMask := id.GetAttempt() == commit.Attempt && rosterIndex < 8*len(survivors)
			if isInMask && survivors.HasPosition(rosterIndex) {
				settlements = append(settlements, buildSettlement(upload.PendingUpload, commit.CostUnits, true))
			} else if isInMask || id.GetAttempt() < commit.Attempt {
				settlements = append(settlements, &statev1.UploadSettlement{UploadId: upload.Id})
			}
		}
		if settlements == nil {
			return nil, nil
		}
		return state.buildSettlementRecord(settlements...), nil
	})
}

// compareAttempts orders two attempts of one study.
func compareAttempts(left, right *pomonav1.AttemptID) int {
	return cmp.Or(cmp.Compare(left.GetRound(), right.GetRound()), cmp.Compare(left.GetAttempt(), right.GetAttempt()))
}

// listRollbackSettlements charges the worst case for the client's pending uploads to the attempt of added, or to
// a later one. Attempt IDs repeat only after a ledger was rolled back, and its reports then concern other attempts.
func (state *state) listRollbackSettlements(added *statev1.PendingUpload) (settlements []*statev1.UploadSettlement) {
	for _, upload := range state.uploads {
		if upload.Client == added.Client && upload.Attempt.GetStudy() == added.Attempt.GetStudy() &&
			compareAttempts(upload.Attempt, added.Attempt) >= 0 {
			settlements = append(settlements, buildSettlement(upload.PendingUpload, nil, false))
		}
	}
	return settlements
}

func (upload *pendingUpload) hasPatient(index patient.Index) bool {
	_, found := slices.BinarySearchFunc(upload.entries, index, func(held *entry, index patient.Index) int {
		return cmp.Compare(held.index, index)
	})
	return found
}

type queryBackoff struct {
	nextTime time.Time
	delay    time.Duration
}

// allowQuery reports whether the delay since the last query has passed, and if so starts a longer one.
func (backoff *queryBackoff) allowQuery(now time.Time) bool {
	if now.Before(backoff.nextTime) {
		return false
	}
	backoff.delay = min(max(2*backoff.delay, minQueryDelay), maxQueryDelay)
	backoff.nextTime = now.Add(backoff.delay)
	return true
}

// scheduleQueries returns the uploads to ask the ledger about: those that no announcement will settle soon, and
// those that hold a blocked patient's allowance.
func (state *state) scheduleQueries(
	joined *pomonav1.AttemptID, blocked []patient.Index, now time.Time,
) (queried []*statev1.PendingUpload) {
	for _, upload := range state.uploads {
		id := upload.Attempt
		hasEnded := id.GetStudy() == joined.GetStudy() && compareAttempts(id, joined) < 0
		isRecent := id.GetRound() == joined.GetRound() && joined.GetAttempt()-id.GetAttempt() <= maxPendingAttemptCount
		isOverdue := hasEnded && !isRecent || now.Sub(time.UnixMilli(upload.TimeUnixMs)) > maxPendingAge
		isBlocking := slices.ContainsFunc(blocked, upload.hasPatient)
		if isBlocking && (hasEnded || upload.blockingQueries.allowQuery(now)) ||
			isOverdue && upload.overdueQueries.allowQuery(now) {
			queried = append(queried, upload.PendingUpload)
		}
	}
	return queried
}

// fetchSettlements asks the ledger about each upload, and passes the settlement of each decided one to settle.
// Calls of settle may be concurrent. hasUnreleased means that a committed attempt does not report its survivors yet.
func fetchSettlements(
	ctx context.Context, ledger Ledger, uploads []*statev1.PendingUpload, settle func(*statev1.UploadSettlement) error,
) (hasUnreleased bool, err error) {
	var group errgroup.Group
	var unreleasedCount atomic.Int64
	group.SetLimit(parallelCallCount)
	for _, upload := range uploads {
		group.Go(func() error {
			request := &pomonav1.GetUploadChargeRequest{Attempt: upload.Attempt, Client: upload.Client}
			charge, err := ledger.GetUploadCharge(ctx, request)
			if err != nil && apierror.GetReason(err) != apierror.NotFound {
				return fmt.Errorf("get the charge of study %q, round %d: %w",
					upload.Attempt.GetStudy(), upload.Attempt.GetRound(), err)
			}
			switch state := charge.GetState(); state {
			case pomonav1.ChargeState_CHARGE_STATE_PENDING:
				if len(charge.GetCostUnits()) > 0 {
					unreleasedCount.Add(1)
				}
				return nil
			case pomonav1.ChargeState_CHARGE_STATE_UNCHARGED:
				return settle(&statev1.UploadSettlement{UploadId: upload.Id})
			default:
				isConfirmed := state == pomonav1.ChargeState_CHARGE_STATE_CHARGED
				return settle(buildSettlement(upload, charge.GetCostUnits(), isConfirmed))
			}
		})
	}
	err = group.Wait()
	return unreleasedCount.Load() > 0, err
}

func (account *Account) settleFromLedger(ctx context.Context, uploads []*statev1.PendingUpload) error {
	_, err := fetchSettlements(ctx, account.options.Ledger, uploads, account.applySettlement)
	return err
}

// settleBlockingUploads waits up to blockedHoldTimeout. It reports whether the ledger still holds the cost of each upload that
// remains pending, as the account does.
func (account *Account) settleBlockingUploads(uploads []*statev1.PendingUpload) (areUndecided bool) {
	ctx, cancel := context.WithTimeout(account.lifetime, blockedHoldTimeout)
	defer cancel()
	var hasUnreleased bool
	err := waitForTask(ctx, account.startTask(func(ctx context.Context) (err error) {
		hasUnreleased, err = fetchSettlements(ctx, account.options.Ledger, uploads, account.applySettlement)
		return err
	}))
	return err == nil && !hasUnreleased
}

// applySettlement does nothing if another agent or an announcement has settled the upload.
func (account *Account) applySettlement(settlement *statev1.UploadSettlement) error {
	return account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		if state.uploads[settlement.UploadId] == nil {
			return nil, nil
		}
		return state.buildSettlementRecord(settlement), nil
	})
}
