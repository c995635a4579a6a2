package report_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func removeFiles(versions []history.Version) {
	for index := range versions {
		versions[index].WeightsHash, versions[index].IsFileUnread = history.Hash{}, true
	}
}

func TestMissingEvidenceIsUncheckedAndNoViolation(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify         func(*history.History, *history.Model)
		expectedRules  []string
		expectedPassed bool
	}{
		"complete evidence": {func(*history.History, *history.Model) {}, nil, true},
		"one reveal of three": {func(_ *history.History, model *history.Model) {
			model.Reveals[0].IsCommitUnread = true
		}, []string{"reveal_after_commit"}, true},
		"two reveals of three": {func(_ *history.History, model *history.Model) {
			model.Reveals[0].IsCommitUnread, model.Reveals[1].IsCommitUnread = true, true
		}, []string{"reveal_after_commit"}, false},
		"no read": {func(record *history.History, _ *history.Model) { record.Reads = nil }, []string{"budget_read"}, false},
		"four reads of seven": {func(record *history.History, _ *history.Model) {
			record.FailedReadTimes = make([]time.Duration, 4)
		}, []string{"budget_read"}, false},
		"commits read late": {func(_ *history.History, model *history.Model) {
			for index := range model.Attempts {
				model.Versions[index].IsCommitUnread = true
				model.Attempts[index].DecisionTime++
			}
		}, []string{"release_after_commit"}, false},
		"duplicates after the last upload": {func(_ *history.History, model *history.Model) {
			for index := range model.Attempts {
				model.Attempts[index].DuplicateTime += time.Second
			}
		}, []string{"duplicate_upload"}, false},
		"one file of three": {func(_ *history.History, model *history.Model) {
			removeFiles(model.Versions[2:3])
		}, []string{"weights"}, true},
		"two files of three": {func(_ *history.History, model *history.Model) {
			removeFiles(model.Versions[:2])
		}, []string{"weights"}, false},
		"one version with its survivors": {func(_ *history.History, model *history.Model) {
			attempt := &model.Attempts[2]
			model.Versions[2] = history.Version{Number: 3, Time: model.Versions[2].Time, IsFileUnread: true}
			attempt.Unused.Or(attempt.Contributed)
			attempt.AreSurvivorsUnread, attempt.Contributed, attempt.Sum = true, roaring.New(), nil
			for index := range attempt.Clients {
				attempt.Clients[index].IsSurvivor = false
			}
		}, []string{"exact_balance", "round_charge", "sum_hash", "weights"}, true},
		"final balances": {func(record *history.History, _ *history.Model) {
			record.Final.RemainingUnits = nil
		}, []string{"final_balance"}, false},
		"final outcomes": {func(_ *history.History, model *history.Model) {
			model.IsFinalStateUnread, model.Versions, model.Attempts[1].Final = true, model.Versions[:3], history.Outcome{}
		}, []string{"final_outcome"}, false},
		"the end of one reservation": {func(record *history.History, _ *history.Model) {
			record.Transactions = append(record.Transactions,
				history.Transaction{IsAbandoned: true, UndecidedTime: 30 * time.Second, DecisionTime: 61 * time.Second})
		}, []string{"reservation_end"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			definition, record := historytest.Build(t)
			testCase.modify(record, &record.Models[0])
			result := report.Build(definition, record)
			if rules := slices.Sorted(maps.Keys(result.UncheckedCounts)); !slices.Equal(rules, testCase.expectedRules) {
				t.Errorf("unchecked_counts is %v, expected the rules %q", result.UncheckedCounts, testCase.expectedRules)
			}
			if result.ViolationCount != 0 || result.Passed != testCase.expectedPassed {
				t.Errorf("passed is %t with violations %q and unmet criteria %q, expected %t without violations",
					result.Passed, result.Violations, result.UnmetCriteria, testCase.expectedPassed)
			}
		})
	}
}

func TestSummaryEndsWithCostsOfRound(t *testing.T) {
	definition, record := historytest.Build(t)
	record.Usage.DiskBytesWritten = 3000
	record.Usage.ProcessCPUTimes = map[string]time.Duration{
		"ledger-1": 3 * time.Second, "ledger-2": 3 * time.Second, "aggregator-0": 3 * time.Second,
	}
	clear(record.Final.RemainingUnits)
	var summary strings.Builder
	testutil.RequireNoError(t, report.Build(definition, record).WriteSummary(&summary))
	tail := summary.String()[strings.LastIndex(summary.String(), "VIOLATION"):]
	for _, expected := range []string{"aggregator 1.000, ledger 2.000", "1000 bytes a round"} {
		if !strings.Contains(tail, expected) {
			t.Errorf("the summary ends with this text, expected %q in it:\n%s", expected, tail)
		}
	}
}
