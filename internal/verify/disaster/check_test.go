package disaster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	stateCommitted = pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED
	stateReleased  = pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED
	// maxTailDuration bounds the age of an outcome that a restore lacks. The ledger writes every second.
	maxTailDuration = 3 * time.Second
)

// ledgerState is what an idle ledger answers. The maps lack what the ledger does not know.
type ledgerState struct {
	budgets      map[*patient]*pomonav1.GetBudgetResponse
	transactions map[*transaction]*pomonav1.Outcome
	studies      map[*study]*pomonav1.Study
	attempts     map[*study][]*pomonav1.Outcome
}

// readState reads all that the record names, and checks every model that the ledger lists. No client may run.
func (load *load) readState(source *site) *ledgerState {
	state := &ledgerState{
		map[*patient]*pomonav1.GetBudgetResponse{}, map[*transaction]*pomonav1.Outcome{}, map[*study]*pomonav1.Study{}, map[*study][]*pomonav1.Outcome{},
	}
	ctx, cancel := context.WithTimeout(load.t.Context(), stepTimeout)
	defer cancel()
	var reads errgroup.Group
	var mutex sync.Mutex
	reads.SetLimit(16)
	startRead := func(subject string, read func() (store func(), err error)) {
		reads.Go(func() error {
			for {
				switch store, err := read(); {
				case client.GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND,
					client.GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_UNKNOWN_PATIENT:
					return nil
				case err == nil && store != nil:
					mutex.Lock()
					defer mutex.Unlock()
					store()
					return nil
				case err != nil && !client.IsRetryable(err) || !sleep(ctx, 50*time.Millisecond):
					return fmt.Errorf("read %s: %w", subject, cmp.Or(err, ctx.Err()))
				}
			}
		})
	}
	// An outcome that is read before the budgets is in them.
	for _, opened := range load.transactions {
		startRead("transaction "+opened.key, func() (func(), error) {
			response, err := source.hospital.GetTransaction(ctx, &pomonav1.GetTransactionRequest{Key: opened.key})
			return func() { state.transactions[opened] = response.Transaction }, err
		})
	}
	for _, trained := range load.studies {
		startRead(trained.name, func() (func(), error) {
			described, attempts, err := load.readStudy(ctx, source, trained)
			return func() { state.studies[trained], state.attempts[trained] = described, attempts }, err
		})
	}
	for _, named := range load.patients {
		startRead(fmt.Sprint("the budget of patient ", named.number), func() (func(), error) {
			budget, err := source.operator.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: named.token[:]})
			// An unfinished merge stays provisional until it is repeated.
			if budget.GetProvisional() && !budget.Merge.GetPending() {
				return nil, nil
			}
			return func() { state.budgets[named] = budget }, err
		})
	}
	requireGuarantee(load.t, reads.Wait())
	return state
}

func (load *load) readStudy(ctx context.Context, source *site, trained *study) (*pomonav1.Study, []*pomonav1.Outcome, error) {
	described, err := source.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: trained.name})
	if err != nil {
		return nil, nil, err
	}
	var attempts []*pomonav1.Outcome
	for request := (&pomonav1.ListAttemptsRequest{Study: trained.name}); ; {
		page, err := source.operator.ListAttempts(ctx, request)
		if err != nil {
			return nil, nil, err
		} else if len(page.Attempts) == 0 {
			break
		}
		attempts = append(attempts, page.Attempts...)
		last := attempts[len(attempts)-1].GetAttempt()
		request = &pomonav1.ListAttemptsRequest{Study: trained.name, FirstRound: last.Round, FirstAttempt: last.Attempt + 1}
	}
	for _, attempt := range attempts {
		if attempt.State == stateReleased {
			load.recordModel(trained, attempt.GetAttempt().Round, attempt.ModelSha256)
		}
	}
	models, err := source.operator.ListModels(ctx, &pomonav1.ListModelsRequest{Study: trained.name})
	if err != nil {
		return nil, nil, err
	} else if !slices.ContainsFunc(models.Models, func(model *pomonav1.ModelVersion) bool { return model.Version == described.Study.LatestVersion }) {
		load.reportViolation("study %s lists {%v}, expected its latest version %d", trained.name, models, described.Study.LatestVersion)
	}
	for _, version := range trained.pinnedVersions {
		if !slices.ContainsFunc(models.Models, func(model *pomonav1.ModelVersion) bool { return model.Version == version && model.Pinned }) {
			load.reportViolation("study %s lists {%v}, expected its pinned version %d", trained.name, models, version)
		}
	}
	for _, model := range models.Models {
		if err := load.downloadModel(ctx, source, trained, &model.Version); client.IsRetryable(err) {
			return nil, nil, err
		} else if err != nil {
			load.reportViolation("version %d is listed: %v", model.Version, err)
		}
	}
	return described.Study, attempts, nil
}

// hasEnd reports whether outcome, which may be nil, is an end that the lost ledger recorded.
func hasEnd(outcome *pomonav1.Outcome) bool {
	return outcome.GetState() >= stateCommitted && !strings.Contains(outcome.Reason, "a restore lost its outcome")
}

// comparison is one moment. cutTime is when the archive stopped receiving the lost ledger's log.
type comparison struct {
	*load
	lost, restored *ledgerState
	cutTime        time.Time
	// These are by kept token. Both have the uncharged part of the holds whose end the restored ledger lacks: tailUnits of
	// those that are known to have ended before the loss, and openUnits of the others.
	openUnits, tailUnits map[*patient]uint64
}

// compareStates checks the restored ledger against the record and the lost one. No client may run.
func (load *load) compareStates(lost, restored *ledgerState, cutTime time.Time, summary *summary) {
	compared := &comparison{load, lost, restored, cutTime, map[*patient]uint64{}, map[*patient]uint64{}}
	transactions := load.transactions
	load.transactions = nil
	summary.addTail(compared.checkTransactions(transactions))
	compared.checkStudies()
	compared.checkConsent()
	compared.checkSpend()
}

// retryKey repeats the reservation of a transaction that the restored ledger has no record of, and releases it. It reports
// whether the key has opened a new transaction.
func (compared *comparison) retryKey(lost *transaction) (isReopened bool) {
	ctx, cancel := context.WithTimeout(compared.t.Context(), stepTimeout)
	defer cancel()
	retry := &transaction{key: lost.key, kind: lost.kind, named: lost.named, timeout: lost.timeout}
	switch err := compared.sendReservation(ctx, retry); {
	case err == nil:
		compared.releaseBudget(ctx, retry)
		compared.counts["keys without a record that opened again"]++
		return true
	case client.GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_STALE && strings.Contains(err.Error(), "a restore lost its outcome"):
		// The next moment must not take its hold for an open one.
		compared.transactions = compared.transactions[:len(compared.transactions)-1]
		compared.counts["keys without a record that were refused"]++
	}
	return false
}

// checkTransactions returns the age of the oldest acknowledged end that the restored ledger lacks.
func (compared *comparison) checkTransactions(transactions []*transaction) (tailDuration time.Duration) {
	for _, opened := range transactions {
		lost, restored := compared.lost.transactions[opened], compared.restored.transactions[opened]
		isAcknowledged := !opened.endTime.IsZero()
		switch {
		case isAcknowledged && (!hasEnd(lost) || (lost.State == stateCommitted) != opened.isCommitted):
			compared.reportViolation("transaction %s has isCommitted %t, and the lost disks have {%v}", opened.key, opened.isCommitted, lost)
		case hasEnd(restored) && restored.State != lost.GetState():
			compared.reportViolation("transaction %s is {%v}, and the lost disks have {%v}", opened.key, restored, lost)
		case len(opened.admitted) > 0 && opened.kind != compared.small && restored == nil:
			compared.reportViolation("transaction %s had admitted patients beyond the share, and has no record", opened.key)
		}
		if lost.GetState() == stateCommitted {
			for _, charged := range opened.admitted[len(opened.uncharged):] {
				charged.charges = append(charged.charges, opened)
			}
		}
		if hasEnd(restored) {
			continue
		}
		unitsByPerson := compared.openUnits
		if isAcknowledged {
			unitsByPerson, tailDuration = compared.tailUnits, max(tailDuration, compared.cutTime.Sub(opened.endTime))
			compared.counts["transactions that ended in the tail"]++
		}
		if restored == nil && compared.retryKey(opened) {
			// A key that can be charged again must have no charge from the restore.
			continue
		}
		for _, named := range opened.named {
			// A hold that the lost ledger has charged is true spend, and no excess.
			if !slices.Contains(named.charges, opened) {
				unitsByPerson[named.findKept()] += opened.kind.costUnits
			}
		}
	}
	return tailDuration
}

func (compared *comparison) checkStudies() {
	for _, trained := range compared.studies {
		lost, restored := compared.lost.studies[trained], compared.restored.studies[trained]
		if trained.isCreated && restored == nil || trained.isStopped && restored.GetState() != pomonav1.StudyState_STUDY_STATE_STOPPED {
			compared.reportViolation("study %s has isStopped %t, and is {%v}", trained.name, trained.isStopped, restored)
		}
		for _, attempt := range compared.lost.attempts[trained] {
			id := attempt.GetAttempt()
			isCharged := attempt.State == stateCommitted || attempt.State >= stateReleased
			if isCharged && restored.GetCurrentRound() <= id.Round {
				compared.reportViolation("the lost ledger charged {%v}, and the restored study is {%v}", id, restored)
			}
			position := slices.IndexFunc(compared.restored.attempts[trained], func(other *pomonav1.Outcome) bool {
				return other.GetAttempt().Round == id.Round && other.GetAttempt().Attempt == id.Attempt
			})
			// An earlier restore has charged an attempt that the lost ledger shows with an unknown outcome.
			isEarlier := attempt.State >= stateCommitted && !hasEnd(attempt)
			if isEarlier || position < 0 || hasEnd(compared.restored.attempts[trained][position]) {
				continue
			}
			compared.counts["rounds without an archived end"]++
			// A round reserves for the most dropouts, and charges less.
			excessUnits := compared.restored.attempts[trained][position].CostUnits[0]
			if isCharged && attempt.ChargedCount == attempt.NamedCount {
				excessUnits -= attempt.CostUnits[0]
			}
			unitsByPerson := compared.openUnits
			if isCharged || attempt.State == pomonav1.OutcomeState_OUTCOME_STATE_ABORTED {
				unitsByPerson = compared.tailUnits
			}
			for _, member := range trained.cohort {
				unitsByPerson[member] += excessUnits
			}
		}
		if restored.GetLatestVersion() < lost.GetLatestVersion() {
			compared.counts["studies that continue from an earlier model"]++
		}
	}
}

// checkConsent checks enrollments, withdrawals and merges.
func (compared *comparison) checkConsent() {
	var enrolled []*patient
	for _, named := range compared.patients {
		budget := compared.restored.budgets[named]
		switch {
		case !named.isEnrolled:
			continue
		case budget == nil:
			compared.reportViolation("the enrollment of patient %d is lost", named.number)
			continue
		case named.isWithdrawn && !budget.ConsentWithdrawn && !named.findKept().isMerging:
			compared.reportViolation("the withdrawal of patient %d is lost: {%v}", named.number, budget)
		case named.kept != nil && (!budget.Merge.GetDuplicate() || budget.Merge.Pending && !named.findKept().isMerging):
			compared.reportViolation("the merge of patient %d into patient %d is lost: {%v}", named.number, named.kept.number, budget)
		}
		enrolled = append(enrolled, named)
	}
	if unknown, err := compared.resolvePatients(compared.t.Context(), enrolled); err != nil || len(unknown) > 0 {
		compared.reportViolation("the restored ledger resolves all but %d enrolled patients, with error %v", len(unknown), err)
	}
}

// checkSpend requires that each person's spend is at least the true one, and exceeds it by at most the share and the holds
// whose end was not archived.
func (compared *comparison) checkSpend() {
	tokensByPerson := map[*patient][]*patient{}
	for _, named := range compared.patients {
		tokensByPerson[named.findKept()] = append(tokensByPerson[named.findKept()], named)
	}
	for kept, tokens := range tokensByPerson {
		lost, restored := compared.lost.budgets[kept], compared.restored.budgets[kept]
		if kept.isMerging || restored == nil {
			// The next moment checks the person, after the repeated call.
			continue
		}
		// The record's own bound has no rounds. A release with k tokens of the person costs k² times one token's charge.
		var recordedUnits, unansweredUnits uint64
		for _, named := range tokens {
			recordedUnits, unansweredUnits = recordedUnits+named.minPriorUnits, unansweredUnits+named.maxPriorUnits-named.minPriorUnits
			for _, opened := range named.charges {
				recordedUnits += opened.kind.costUnits * countTokens(opened.admitted[len(opened.uncharged):], kept)
			}
		}
		lostUnits, restoredUnits := lost.GetCommittedUnits(), restored.CommittedUnits
		openUnits, tailUnits := compared.openUnits[kept], compared.tailUnits[kept]
		description := fmt.Sprintf("patient %d has %d committed units, and had %d; the record has at least %d, unanswered calls %d, "+
			"open holds %d, and holds that ended in the tail %d", kept.number, restoredUnits, lostUnits, recordedUnits, unansweredUnits, openUnits, tailUnits)
		switch maxUnits := lostUnits + unansweredUnits + shareUnits + openUnits; {
		case min(lostUnits, restoredUnits) < min(recordedUnits, capacityUnits), restoredUnits+unansweredUnits < lostUnits:
			compared.reportViolation("spend is understated: %s", description)
		case restoredUnits > maxUnits+tailUnits:
			compared.reportViolation("spend is overstated: %s", description)
		case restoredUnits > maxUnits:
			compared.counts["persons whose bound needs the holds that ended in the tail"]++
		case restored.ReservedUnits > 0:
			compared.reportViolation("patient %d has a hold after the restore: {%v}", kept.number, restored)
		}
		compared.counts["persons compared"]++
	}
}

// repeatPendingCalls requires that no client runs.
func (load *load) repeatPendingCalls() {
	ctx, cancel := context.WithTimeout(load.t.Context(), stepTimeout)
	defer cancel()
	for _, repeat := range load.pendingCalls {
		requireGuarantee(load.t, repeat(ctx))
	}
	load.counts["interrupted calls that were repeated"] += len(load.pendingCalls)
	load.pendingCalls = nil
}

// checkDenials requires that a reservation admits exactly the persons who consent. No call may be pending.
func (load *load) checkDenials() {
	ctx, cancel := context.WithTimeout(load.t.Context(), stepTimeout)
	defer cancel()
	named, isDenied := slices.Concat(load.registries[:]...), map[*patient]bool{}
	for _, candidate := range named {
		isDenied[candidate] = isDenied[candidate] || candidate.kept != nil
		isDenied[candidate.findKept()] = isDenied[candidate.findKept()] || candidate.isWithdrawn
	}
	// A shard that is slow to answer is left out, and its patients are denied.
	for isComplete := len(named) == 0; !isComplete; {
		opened, isReserved := load.reserveBudget(ctx, load.small, named, 10*time.Second)
		load.releaseBudget(ctx, opened)
		isComplete = isReserved && !opened.hasUnavailableShard
		for _, candidate := range named {
			if isAdmitted := slices.Contains(opened.admitted, candidate); isAdmitted && isDenied[candidate] || isComplete && !isAdmitted && !isDenied[candidate] {
				load.reportViolation("patient %d has isAdmitted %t, expected the opposite", candidate.number, isAdmitted)
			}
		}
		requireGuarantee(load.t, ctx.Err())
	}
}

// waitForNoHolds returns once no shard has a hold.
func (load *load) waitForNoHolds() {
	ctx, cancel := context.WithTimeout(load.t.Context(), stepTimeout)
	defer cancel()
	for shard := 0; shard < load.site.Topology.ShardCount; {
		budgets, err := load.site.operator.ListBudgets(ctx, &pomonav1.ListBudgetsRequest{Shard: uint32(shard), SlotCount: 1})
		if err == nil && budgets.HoldCount == 0 {
			shard++
		} else if !sleep(ctx, 100*time.Millisecond) {
			load.t.Fatalf("violation: shard %d has {%v} after %v, with error %v, expected no hold", shard, budgets, stepTimeout, err)
		}
	}
}
