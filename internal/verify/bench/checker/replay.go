package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
)

// blockLength is the number of accounts that are replayed together. A block is one container of a
// roaring bitmap, and its columns fit in a core's cache.
const blockLength = 1 << 16

// event is one step of the replay.
type event struct {
	time  time.Duration
	apply func(*accounts)
}

func sortEvents(events []event) {
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
}

// replay applies the acknowledged charges in order of time, and judges each read and admission at its
// own time. No rule relates two accounts, so blocks of them are replayed independently. The blocks
// share this structure, and do not modify it.
type replay struct {
	patients      *population.Patients
	capacityUnits []uint64 // by class
	// shardFaults has the shard of each fault that targets a budget shard.
	shardFaults []shardFault
	// roundEvents is sorted, and concerns every block.
	roundEvents []event
	// finalUnits is indexed from position finalOffset. It is nil if the history lacks a final balance.
	finalUnits  []uint64
	finalOffset uint32
	// possiblyCharged holds the patients of the charged attempts whose survivors could not be read. The
	// checker has only a lower bound on their spend.
	possiblyCharged *roaring.Bitmap
}

// startAccountChecks passes the check of each block in the scope to startCheck.
func (checker *checker) startAccountChecks(startCheck func(func())) {
	replay, final, scope := newReplay(checker), &checker.history.Final, checker.scope
	if final.HoldCount != 0 || final.HeldPatientCount != 0 {
		checker.addViolation(CheckReservation, "%d holds on %d patients remain at the end", final.HoldCount, final.HeldPatientCount)
	}
	if accountCount := int(scope.EndPosition - scope.BeginPosition); len(final.RemainingUnits) != accountCount {
		checker.addCoverage(RuleFinalBalance, Coverage{UncheckedCount: accountCount})
	} else {
		checker.addCoverage(RuleFinalBalance, Coverage{CheckedCount: accountCount})
		replay.finalUnits, replay.finalOffset = final.RemainingUnits, scope.BeginPosition
	}
	for begin := scope.BeginPosition; begin < scope.EndPosition; {
		end := begin + min(blockLength-begin%blockLength, scope.EndPosition-begin)
		block := newChecker(checker.workload, checker.history, checker.models, Scope{BeginPosition: begin, EndPosition: end})
		startCheck(func() {
			replay.checkBlock(block)
			checker.mutex.Lock()
			defer checker.mutex.Unlock()
			checker.accountsResult.AddResult(block.result)
		})
		begin = end
	}
}

func newReplay(checker *checker) *replay {
	directory := &checker.history.Directory
	replay := &replay{patients: population.NewPatients(checker.workload), possiblyCharged: roaring.New()}
	for _, model := range checker.history.Models {
		for index := range model.Attempts {
			attempt := &model.Attempts[index]
			if attempt.AreSurvivorsUnread && (attempt.IsCharged() || model.IsFinalStateUnread) {
				replay.possiblyCharged.Or(attempt.Unused)
			}
		}
	}
	for class := range checker.workload.AllowanceClasses {
		replay.capacityUnits = append(replay.capacityUnits, replay.patients.GetCapacityUnits(class))
	}
	for index, fault := range checker.workload.Faults {
		if fault.Target.IsBudgetShard() {
			position := slices.Index(directory.PatientIndexes, uint32(fault.Target.Index))
			replay.shardFaults = append(replay.shardFaults, shardFault{checker.history.Faults[index], directory.GetShard(uint32(position))})
		}
	}
	replay.roundEvents = append(checker.listRoundEvents(), checker.listHoldEvents()...)
	sortEvents(replay.roundEvents)
	return replay
}

// checkBlock checks the accounts in the scope of block, and sets its result.
func (replay *replay) checkBlock(block *checker) {
	selected := block.history.SelectAccounts(block.scope.BeginPosition, block.scope.EndPosition)
	// Reads come first, so that the stable sort puts one before a charge of the same instant.
	var events []event
	for _, read := range selected.Reads {
		events = append(events, event{read.BeginTime, func(accounts *accounts) { accounts.checkRead(read) }})
	}
	events = slices.Concat(events, block.listTransactionEvents(selected.Transactions), replay.roundEvents)
	sortEvents(events)
	accounts := newAccounts(block, replay)
	for _, event := range events {
		event.apply(accounts)
	}
	if replay.finalUnits != nil {
		accounts.checkFinalBalances(selected.Reads)
	}
}

func (checker *checker) listTransactionEvents(transactions []history.Transaction) (events []event) {
	costUnits := computeReservedUnits(checker.workload.DirectTransactions.Cost)
	for index := range transactions {
		transaction := &transactions[index]
		held := transaction.Named
		if transaction.ReserveTime != 0 {
			held = transaction.Admitted
			events = append(events,
				event{transaction.ReserveTime, func(accounts *accounts) { accounts.countTransactionAdmission(transaction, costUnits) }})
		}
		events = append(events, event{transaction.ScheduledTime, func(accounts *accounts) {
			for _, position := range held {
				accounts.heldUnits[position%blockLength] += costUnits
			}
		}})
		endTime := transaction.DecisionTime
		if !transaction.Decision.IsCharged() {
			endTime = cmp.Or(endTime, checker.history.Final.Time) + settlementTime
		}
		events = append(events, event{endTime, func(accounts *accounts) {
			for _, position := range held {
				accounts.heldUnits[position%blockLength] -= costUnits
			}
			if transaction.Decision.IsCharged() {
				accounts.chargePatients(transaction.Admitted, transaction.Decision, 0)
			}
		}})
	}
	return events
}

func (checker *checker) listRoundEvents() (events []event) {
	for _, model := range checker.models {
		record := &checker.history.Models[model.Index]
		for roundIndex, round := range record.Rounds {
			admissionTime := model.GetScheduledStart(roundIndex)
			attempt := record.FindAttempt(round.AdmittingAttempt)
			if attempt != nil {
				admissionTime, _ = attempt.GetTimeRange((*history.Client).GetAdmissionTime)
			}
			events = append(events,
				event{admissionTime, func(accounts *accounts) { accounts.countRoundAdmission(model, roundIndex, attempt, admissionTime) }})
		}
		for index := range record.Attempts {
			attempt := &record.Attempts[index]
			if !attempt.IsCharged() {
				continue
			}
			chargeTime := cmp.Or(attempt.DecisionTime, checker.history.Final.Time)
			if version := record.FindFirstRead(attempt.ID.Round); version != nil {
				chargeTime = min(chargeTime, version.Time)
			}
			events = append(events, event{chargeTime, func(accounts *accounts) { accounts.chargeAttempt(attempt) }})
		}
	}
	return events
}
