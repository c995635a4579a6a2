package checker_test

import (
	"bytes"
	"encoding/gob"
	"log/slog"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/google/go-cmp/cmp"

	"github.com/pomona-consortium/pomona/internal/verify/bench/checker"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// splitModel returns a model as a coordinator and two generators would have recorded it.
func splitModel(model *history.Model) (observed history.Model, parts []history.Model) {
	observed = history.Model{Rounds: make([]history.Round, len(model.Rounds)), Versions: slices.Clone(model.Versions)}
	for index := range observed.Versions {
		if version := &observed.Versions[index]; !version.IsFinalRead {
			version.WeightsHash, version.IsFileUnread, version.IsLost = history.Hash{}, true, false
		}
	}
	parts = []history.Model{{Rounds: slices.Clone(model.Rounds)}, {Rounds: slices.Clone(model.Rounds)}}
	parts[1].Versions = model.Versions
	for _, attempt := range model.Attempts {
		observed.Attempts = append(
			observed.Attempts,
			history.Attempt{
				ID:           attempt.ID,
				OpenTime:     attempt.OpenTime,
				DecisionTime: attempt.DecisionTime,
				Decision:     attempt.Decision,
				Final:        attempt.Final,
			},
		)
		first, second := attempt, attempt
		first.Clients, second.Clients = attempt.Clients[:2], attempt.Clients[2:]
		first.Contributed = roaring.BitmapOf(attempt.Contributed.Minimum())
		second.Contributed = roaring.AndNot(attempt.Contributed, first.Contributed)
		first.Sum, second.Sum = slices.Repeat([]uint32{1 << 31}, len(attempt.Sum)), slices.Clone(attempt.Sum)
		for coordinate := range second.Sum {
			second.Sum[coordinate] += 1 << 31
		}
		// The first generator also names patients that go to the second.
		round := &parts[0].Rounds[attempt.RoundIndex]
		round.Denied = roaring.Or(round.Denied, second.Contributed)
		parts[0].Attempts, parts[1].Attempts = append(parts[0].Attempts, first), append(parts[1].Attempts, second)
	}
	return observed, parts
}

// transferModel returns model as another member reads it.
func transferModel(t *testing.T, model history.Model, spool *history.Spool) history.Model {
	var stream bytes.Buffer
	if err := history.EncodeModel(gob.NewEncoder(&stream), model); err != nil {
		t.Fatal(err)
	}
	return testutil.Must(history.DecodeModel(gob.NewDecoder(&stream), spool))
}

func checkInParts(t *testing.T, f fixture) checker.Result {
	spool, partSpool := testutil.Must(history.OpenSpool(t.TempDir(), slog.Default())), testutil.Must(history.OpenSpool(t.TempDir(), slog.Default()))
	defer spool.Close()
	observed, parts := splitModel(f.model)
	observed, parts[0], parts[1] = transferModel(t, observed, partSpool), transferModel(t, parts[0], partSpool), transferModel(t, parts[1], partSpool)
	merged := *f.History
	merged.Models = []history.Model{history.MergeModel(f.workload, f.Faults, observed, parts, spool)}
	partSpool.Close()
	result := checker.CheckScope(f.workload, &merged, checker.Scope{HasRun: true, ModelIndexes: []int{0}, AreRevealsUnobserved: true})
	patientCount := uint32(f.workload.PatientCount)
	for _, bounds := range [][2]uint32{{0, patientCount / 3}, {patientCount / 3, patientCount}} {
		begin, end := bounds[0], bounds[1]
		var stream bytes.Buffer
		if err := history.EncodeAccounts(gob.NewEncoder(&stream), &merged, begin, end); err != nil {
			t.Fatal(err)
		}
		selected := testutil.Must(history.DecodeAccounts(gob.NewDecoder(&stream)))
		selected.Directory, selected.Final.Time, selected.Final.RemainingUnits = f.Directory, f.Final.Time, f.Final.RemainingUnits[begin:end]
		selected.Models = []history.Model{transferModel(t, merged.Models[0].SelectAccounts(begin, end), spool)}
		result.AddResult(checker.CheckScope(f.workload, &selected, checker.Scope{BeginPosition: begin, EndPosition: end}))
	}
	return result
}

func TestCheckingInPartsEqualsCheckingTheWhole(t *testing.T) {
	for name, modify := range map[string]func(fixture){
		"unchanged":               nil,
		"lost charge":             func(f fixture) { f.Final.RemainingUnits[len(f.Final.RemainingUnits)-1]++ },
		"uncaused charge":         func(f fixture) { f.Final.RemainingUnits[f.read.Position]-- },
		"stale read":              func(f fixture) { f.read.RemainingUnits += 1e15 },
		"changed weights":         func(f fixture) { f.model.Versions[1].WeightsHash[0]++ },
		"lost version":            func(f fixture) { f.model.Versions[1].IsLost = true },
		"changed sum":             func(f fixture) { f.attempt.Sum[1]++ },
		"patient in two clients":  func(f fixture) { f.client.AdmittedCount++ },
		"charge without a commit": func(f fixture) { f.transaction.IsCommitSent = false },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if modify != nil {
				modify(f)
			}
			expected := checker.Check(f.workload, f.History)
			expected.Coverage[checker.RuleRevealAfterCommit] = checker.Coverage{} // The parts have no tap.
			if difference := cmp.Diff(expected, checkInParts(t, f)); difference != "" || (expected.ViolationCount > 0) != (modify != nil) {
				t.Errorf("the whole has violations %v, and the parts differ (-whole +parts):\n%s", expected.Violations, difference)
			}
		})
	}
}
