package main

import (
	"strings"
	"testing"
	"time"
)

func TestReadMustMatchOneInstant(t *testing.T) {
	// The valid record charges patient 0 transactionUnits, which are held from second 2.5. This adds a hold of three
	// times as much from second 1.5, whose release starts at releaseSecond. Zero leaves it to expire at second 5.
	addTransaction := func(releaseSecond int) func(*Record) {
		return func(record *Record) {
			reserved := Outcome{State: stateReserved, CostUnits: []uint64{3 * transactionUnits}}
			calls := []Call{{Interval: newInterval(1), Kind: callReserve, Outcome: reserved, Admitted: []uint32{0}}}
			if releaseSecond > 0 {
				calls = append(calls, Call{Interval: newInterval(releaseSecond), Kind: callRelease})
			}
			record.Transactions = append(record.Transactions, &Transaction{Calls: calls, Final: Outcome{State: stateAborted}})
		}
	}
	addAttempt := func(record *Record) {
		id := AttemptID{"other", 1, 1}
		record.Contributions = append(record.Contributions, &Contribution{ID: id, Join: newInterval(1), Admitted: []uint32{0}})
		record.AttemptReads = append(record.AttemptReads,
			AttemptRead{newInterval(3), Outcome{State: stateReserved, CostUnits: []uint64{3 * transactionUnits}}, id})
	}
	for name, testCase := range map[string]struct {
		addHold func(*Record)
		// The read lasts from second 2 to endSecond + 0.5.
		endSecond    int
		minUsedUnits uint64
	}{
		"release follows the charge's hold":  {addTransaction(3), 6, transactionUnits},
		"release precedes the charge's hold": {addTransaction(2), 6, 0},
		"hold outlasts the read":             {addTransaction(0), 4, 3 * transactionUnits},
		"hold expires during the read":       {addTransaction(0), 6, transactionUnits},
		"attempt outlasts the read":          {addAttempt, 2, 3 * transactionUnits},
		"attempt ends during the read":       {addAttempt, 6, transactionUnits},
	} {
		for extraUnits := range uint64(2) {
			record := newValidRecord()
			testCase.addHold(record)
			record.BudgetReads = []BudgetRead{{
				Interval:  Interval{2 * time.Second, newInterval(testCase.endSecond).End},
				Remaining: capacityUnits - priorUnits - testCase.minUsedUnits + extraUnits,
			}}
			var violations []string
			checkReadInstants(analyzeRecord(record), func(format string, _ ...any) { violations = append(violations, format) })
			if uint64(len(violations)) != extraUnits {
				t.Errorf("%s, %d units above the remainder: violations are [%s]", name, extraUnits, strings.Join(violations, "; "))
			}
		}
	}
}
