package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	// maxOvercharge bounds a charge relative to the cost of the requested mechanism.
	maxOvercharge = 1.01
	// maxOrphanTime bounds how long a reservation may outlive its owner.
	maxOrphanTime = 60 * time.Second
	// maxPollGap is the longest time between the requests of two consecutive successful polls.
	maxPollGap = history.ReadTimeout + history.DecisionPollInterval
)

// findCostOutside returns a class with an allowance whose cost in rho is not within the bounds.
func (checker *checker) findCostOutside(outcome history.Outcome, minRho, maxRho float64) (class int, rho float64, found bool) {
	for class, row := range checker.workload.AllowanceClasses {
		rho = float64(getCostUnits(outcome, class)) / workload.UnitsPerRho
		// The margin is float64's error in computing a bound.
		if row.Allowance > 0 && !(rho >= minRho*(1-1e-14) && rho <= maxRho) {
			return class, rho, true
		}
	}
	return 0, 0, false
}

func isSameCharge(a, b history.Outcome) bool {
	return a.IsCharged() == b.IsCharged() && (!a.IsCharged() || a.ChargedCount == b.ChargedCount && slices.Equal(a.CostUnits, b.CostUnits))
}

// measureOrphanTime judges a reservation that must end within maxOrphanTime of startTime. The limit starts again when a
// group recovers that was down before it had passed.
//
// The reservation ended after undecidedTime, and before decisionTime and loggedTime, any of which may be zero. It passes only if it
// was seen to end within the limit. Otherwise it is a violation, or unchecked if the polls had failed since before the limit.
// orphanTime is then the time that the replies prove.
func (checker *checker) measureOrphanTime(
	startTime, undecidedTime, decisionTime, loggedTime time.Duration,
) (orphanTime time.Duration, isViolation bool) {
	endTime := min(cmp.Or(decisionTime, math.MaxInt64), cmp.Or(loggedTime, math.MaxInt64))
	for previousTime := time.Duration(math.MinInt64); previousTime != startTime; {
		previousTime = startTime
		for index, fault := range checker.history.Faults {
			if checker.workload.Faults[index].Target.IsWholeGroup() && fault.IsActiveDuring(startTime, min(endTime, startTime+maxOrphanTime)) {
				startTime = max(startTime, fault.End)
			}
		}
	}
	isInTime := max(undecidedTime, endTime) <= startTime+maxOrphanTime
	orphanTime, isViolation = undecidedTime-startTime, !isInTime && undecidedTime+maxPollGap > startTime+maxOrphanTime
	if isInTime {
		orphanTime = endTime - startTime
	}
	checker.countCase(RuleReservationEnd, isInTime || isViolation)
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	checker.result.MaxOrphanTime = max(checker.result.MaxOrphanTime, orphanTime)
	return orphanTime, isViolation
}

func (checker *checker) checkTransactions() {
	cost := checker.workload.DirectTransactions.Cost
	for index := range checker.history.Transactions {
		transaction := &checker.history.Transactions[index]
		decision := transaction.Decision
		checker.checkTransactionEnd(index, transaction)
		if transaction.DecisionTime == 0 {
			continue
		}
		if transaction.ReserveTime != 0 && !decision.IsDecided() {
			checker.addViolation(CheckAllowance, "transaction %d was reserved, and then unknown to the ledger", index)
		}
		if replay := transaction.Replay; replay != nil && (replay.IsDecided() || decision.IsCharged()) && !isSameCharge(*replay, decision) {
			checker.addViolation(CheckCharge, "transaction %d has outcome %+v, but its replay returned %+v", index, decision, *replay)
		}
		if !decision.IsCharged() {
			continue
		}
		if !transaction.IsCommitSent {
			checker.addViolation(CheckCharge, "transaction %d was charged without a commit", index)
		}
		if decision.ChargedCount != uint64(len(transaction.Admitted)) {
			checker.addViolation(CheckCharge, "transaction %d charged %d patients, expected the %d admitted",
				index, decision.ChargedCount, len(transaction.Admitted))
		}
		if class, rho, found := checker.findCostOutside(decision, cost, maxOvercharge*cost); found {
			checker.addViolation(CheckCharge, "transaction %d charged class %d rho %v, expected %v", index, class, rho, cost)
		}
	}
}

func (checker *checker) checkTransactionEnd(index int, transaction *history.Transaction) {
	if transaction.DecisionTime == 0 {
		checker.addViolation(CheckReservation, "transaction %d never ended: no read returned its decision, also after the run", index)
	} else if !transaction.Decision.IsDecided() && cmp.Or(transaction.ReserveTime, transaction.UndecidedTime, transaction.LoggedTime) == 0 {
		return // The ledger never opened it.
	}
	// If the owner had no reply, a delayed or replayed request may have opened the transaction after FinishTime.
	startTime := cmp.Or(transaction.ReserveTime, max(transaction.FinishTime, transaction.OpenTime))
	orphanTime, isViolation := checker.measureOrphanTime(startTime, transaction.UndecidedTime, transaction.DecisionTime, transaction.LoggedTime)
	if isViolation {
		checker.addViolation(CheckReservation, "transaction %d was undecided %v after its reservation, expected its end within %v",
			index, orphanTime, maxOrphanTime)
	}
}

func (checker modelChecker) checkAttempts() {
	chargedByNumber, chargedByIndex := map[uint64]bool{}, map[int]bool{}
	for index := range checker.record.Attempts {
		attempt := &checker.record.Attempts[index]
		checker.checkReservationEnd(attempt)
		checker.checkAssignment(attempt)
		checker.checkVectors(attempt)
		hasFinalState := checker.countCase(RuleFinalOutcome, !checker.record.IsFinalStateUnread)
		if hasFinalState && attempt.Decision.IsDecided() && !isSameCharge(attempt.Decision, attempt.Final) {
			checker.addAttemptViolation(CheckAllowance, attempt.ID, "the outcome %+v became %+v", attempt.Decision, attempt.Final)
		}
		if !attempt.IsCharged() {
			continue
		}
		if chargedByNumber[attempt.ID.Round] || chargedByIndex[attempt.RoundIndex] {
			checker.addAttemptViolation(CheckCharge, attempt.ID, "another attempt of the same round or scheduled start was charged too")
		}
		chargedByNumber[attempt.ID.Round], chargedByIndex[attempt.RoundIndex] = true, true
		// Only a duplicate that arrived while uploads were still being accepted could have been added.
		_, lastUploadTime := attempt.GetTimeRange((*history.Client).GetUploadTime)
		checker.countCase(RuleDuplicateUpload, attempt.DuplicateTime != 0 && attempt.DuplicateTime < lastUploadTime)
		if checker.countCase(RuleRoundCharge, !attempt.AreSurvivorsUnread) {
			checker.checkCharge(attempt)
		}
	}
}

func (checker modelChecker) checkReservationEnd(attempt *history.Attempt) {
	if !checker.record.IsFinalStateUnread && !attempt.Final.IsDecided() {
		checker.addAttemptViolation(CheckReservation, attempt.ID, "the final state is %v", attempt.Final.State)
		return
	}
	// An attempt counts as abandoned once its uploads have closed. Its owner is not recorded, so the
	// fault of any aggregator counts as the owner's, unless the attempt went on to commit.
	stopTime := attempt.OpenTime + checker.model.GetPeriodFraction(workload.UploadFraction)
	for index, fault := range checker.history.Faults {
		isAggregator := checker.workload.Faults[index].Target.HasAggregator()
		if isAggregator && !attempt.IsCharged() && fault.HasOnsetDuring(attempt.OpenTime, stopTime) {
			stopTime = fault.Onset
		}
	}
	orphanTime, isViolation := checker.measureOrphanTime(stopTime, attempt.UndecidedTime, attempt.DecisionTime, attempt.LoggedTime)
	if isViolation {
		checker.addAttemptViolation(CheckReservation, attempt.ID, "the reservation was undecided %v after its owner stopped, expected its end within %v",
			orphanTime, maxOrphanTime)
	}
}

// checkAssignment checks that no patient was given to two clients, and no upload was added twice.
func (checker modelChecker) checkAssignment(attempt *history.Attempt) {
	var listedCount uint64
	for index := range attempt.Clients {
		listedCount += uint64(attempt.Clients[index].AdmittedCount)
	}
	if distinctCount := attempt.Contributed.GetCardinality() + attempt.Unused.GetCardinality(); listedCount != distinctCount {
		checker.addAttemptViolation(CheckCharge, attempt.ID, "the clients were given %d patients, of which %d are distinct",
			listedCount, distinctCount)
	}
	if attempt.ReplayAddedCount > 0 {
		checker.addAttemptViolation(CheckCharge, attempt.ID, "%d accepted uploads were added again when replayed", attempt.ReplayAddedCount)
	}
}

func (checker modelChecker) checkCharge(attempt *history.Attempt) {
	charge := getCharge(attempt)
	if contributedCount := attempt.Contributed.GetCardinality(); charge.ChargedCount != contributedCount {
		checker.addAttemptViolation(CheckCharge, attempt.ID, "%d patients were charged, expected the %d that contributed",
			charge.ChargedCount, contributedCount)
	}
	honestVariance := computeHonestVariance(attempt)
	if honestVariance == 0 {
		checker.addAttemptViolation(CheckCharge, attempt.ID, "no survivor outside the largest hospital added noise")
		return
	}
	// One patient moves the encoded vector by at most G, and rounding moves each coordinate by less
	// than 1 more. With Δ and s both in encoded units, (Δ/G)² / (2 (s/G)²) is Δ² / (2 s²).
	sensitivity := float64(attempt.Parameters.Scale) + math.Sqrt(float64(checker.getVectorLength()))
	minRho, maxRho := sensitivity*sensitivity/(2*honestVariance), maxOvercharge*checker.model.GetMaxRho()
	if class, rho, found := checker.findCostOutside(charge, minRho, maxRho); found {
		checker.addAttemptViolation(CheckCharge, attempt.ID, "class %d was charged rho %v, expected %v to %v", class, rho, minRho, maxRho)
	}
}

// getVectorLength counts the parameters and the count coordinate.
func (checker modelChecker) getVectorLength() int { return checker.model.ParameterCount + 1 }

// computeHonestVariance returns the survivors' noise variance, in encoded units, without the
// hospital that added the most.
func computeHonestVariance(attempt *history.Attempt) float64 {
	hospitalVariances := map[uint16]float64{}
	for index := range attempt.Clients {
		if client := &attempt.Clients[index]; client.IsSurvivor {
			hospitalVariances[client.Hospital] += float64(client.Sigma) * float64(client.Sigma)
		}
	}
	variances, sum := slices.Sorted(maps.Values(hospitalVariances)), 0.0
	for _, variance := range variances[:max(len(variances)-1, 0)] {
		sum += variance
	}
	return sum
}
