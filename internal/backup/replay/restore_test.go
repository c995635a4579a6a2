package replay_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// checkContinues runs a round and a transaction, which must charge exactly their costs and leave no hold.
func (ledger *testLedger) checkContinues() {
	ledger.t.Helper()
	usedBefore := []uint64{ledger.getUsedUnits(0, 0), ledger.getUsedUnits(1, 0)}
	direct := ledger.openTransaction(10)
	ledger.reserveBudget(direct)
	ledger.commitTransaction(direct, 7)
	ledger.runRound()
	for shard, units := range usedBefore {
		if balance := ledger.getBalance(uint32(shard), 0); capacityUnits-balance.RemainingUnits != units+7+roundUnits || len(balance.Holds) > 0 {
			ledger.t.Fatalf("balance on shard %d is %v, expected %d used units and no hold", shard, balance, units+7+roundUnits)
		}
	}
}

func TestHoldEndsByWhicheverLogHasItsDecision(t *testing.T) {
	const reservedUnits, chargedUnits = 9000, 4000
	lost := newLedger(t)
	beforeOpening := lost.getCut()
	direct := lost.openTransaction(reservedUnits)
	lost.reserveBudget(direct)
	reserved := lost.getCut()
	lost.commitTransaction(direct, chargedUnits)
	committed := lost.getCut()
	lost.settleHolds(0)
	lost.settleHolds(1)
	confirmed := lost.getCut()

	for name, testCase := range map[string]struct {
		lengths       cut
		expectedUnits [2]uint64
	}{
		"no decision":                           {reserved, [2]uint64{reservedUnits, reservedUnits}},
		"no opening":                            {reserved.replaceEnd(decisionID, beforeOpening), [2]uint64{reservedUnits, reservedUnits}},
		"queued decision":                       {committed, [2]uint64{chargedUnits, chargedUnits}},
		"decision discarded after confirmation": {reserved.replaceEnd(decisionID, confirmed), [2]uint64{chargedUnits, chargedUnits}},
		"only one shard has the decision":       {reserved.replaceEnd(shardIDs[0], confirmed), [2]uint64{chargedUnits, reservedUnits}},
		"shards are ahead of the opening":       {confirmed.replaceEnd(decisionID, beforeOpening), [2]uint64{chargedUnits, chargedUnits}},
		"one shard lacks the hold":              {committed.replaceEnd(shardIDs[1], beforeOpening), [2]uint64{chargedUnits, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			lost.t = t
			restored, _ := lost.restore(testCase.lengths)
			for shard, expected := range testCase.expectedUnits {
				if units := restored.getUsedUnits(uint32(shard), 0); units != expected+shareUnits {
					t.Errorf("the patient of shard %d has used %d units, expected %d and the share", shard, units, expected)
				}
			}
			if sequence := restored.openTransaction(1).reservation.Sequence; sequence <= direct.reservation.Sequence {
				t.Errorf("sequence is %d, expected more than the lost %d", sequence, direct.reservation.Sequence)
			}
			restored.checkContinues()
		})
	}
}

func TestDecisionThatTheNewestSnapshotHasDiscardedSettlesItsHold(t *testing.T) {
	const chargedUnits = roundUnits - 1000
	lost := newLedger(t)
	// Only the log has the decision of a round.
	round := lost.openAttempt()
	lost.reserveBudget(round)
	reserved := lost.getCut()
	lost.commitTransaction(round, chargedUnits)
	lost.settleHolds(0)
	lost.settleHolds(1)
	lost.takeLaterSnapshot()
	restored, _ := lost.restore(lost.getCut().replaceEnd(shardIDs[1], reserved))
	if units := restored.getUsedUnits(1, 0); units != chargedUnits+shareUnits {
		t.Errorf("the patient has used %d units, expected %d and the share", units, chargedUnits)
	}
}

func TestRoundWhoseEndOnlyASnapshotHasSettlesItsHold(t *testing.T) {
	const chargedUnits = roundUnits - 1000
	commit := func(lost *testLedger, round *transaction) { lost.commitTransaction(round, chargedUnits) }
	for name, testCase := range map[string]struct {
		admittedShardCount int
		isAdmissionLost    bool
		endRound           func(*testLedger, *transaction)
		expectedUnits      [2]uint64
	}{
		"commit":     {2, false, commit, [2]uint64{chargedUnits, chargedUnits}},
		"late shard": {1, false, commit, [2]uint64{chargedUnits, 0}},
		"lost admission and release": {2, true, func(lost *testLedger, round *transaction) {
			commit(lost, round)
			lost.releaseModel(round)
		}, [2]uint64{chargedUnits, chargedUnits}},
		"abort":  {2, false, func(lost *testLedger, round *transaction) { lost.decide(&statev1.Abort{Subject: round.subject}) }, [2]uint64{}},
		"expiry": {2, false, func(lost *testLedger, _ *transaction) { lost.decide(&statev1.AdvanceClock{NowMs: 5000}) }, [2]uint64{}},
	} {
		t.Run(name, func(t *testing.T) {
			lost := newLedger(t)
			round := lost.openAttempt()
			lost.createHolds(round)
			// Every log ends here, also that after the decision group's older snapshot.
			archived := lost.getCut()
			lost.decide(&statev1.Admit{Subject: round.subject, Admitted: round.admitted[:testCase.admittedShardCount], Final: true})
			if lost.decide(&statev1.AdvanceClock{NowMs: 1}); !testCase.isAdmissionLost {
				archived = lost.getCut()
			}
			testCase.endRound(lost, round)
			lost.settleHolds(0)
			lost.settleHolds(1)
			lost.takeLaterSnapshot()
			restored, _ := lost.restore(archived)
			for shard, expected := range testCase.expectedUnits {
				if trueUnits, units := lost.getUsedUnits(uint32(shard), 0), restored.getUsedUnits(uint32(shard), 0); trueUnits != expected || units != expected+shareUnits {
					t.Errorf("the patient of shard %d had used %d units, and has used %d, expected %d and then also the share", shard, trueUnits, units, expected)
				}
			}
			restored.checkContinues()
		})
	}
}

func TestDecisionThatOnlyASnapshotsRecordHasSettlesItsHold(t *testing.T) {
	const reservedUnits, chargedUnits = 9000, 4000
	commit := func(direct *transaction, uncharged ...patient.Index) *statev1.Commit {
		return &statev1.Commit{Subject: direct.subject, CostUnits: []uint64{chargedUnits}, UnchargedPatientSet: patient.EncodeSet(patient.NewSet(uncharged...))}
	}
	for name, testCase := range map[string]struct {
		admittedShardCount int
		makeEnd            func(*transaction) proto.Message
		expectedUnits      [2]uint64
	}{
		"commit": {2, func(direct *transaction) proto.Message { return commit(direct) }, [2]uint64{chargedUnits, chargedUnits}},
		"uncharged patient": {
			2, func(direct *transaction) proto.Message { return commit(direct, patient.MakeIndex(0, 0)) }, [2]uint64{0, chargedUnits},
		},
		"late shard": {1, func(direct *transaction) proto.Message { return commit(direct) }, [2]uint64{chargedUnits, 0}},
		"release":    {2, func(direct *transaction) proto.Message { return &statev1.Abort{Subject: direct.subject} }, [2]uint64{}},
		"expiry":     {2, func(*transaction) proto.Message { return &statev1.AdvanceClock{NowMs: 5000} }, [2]uint64{}},
	} {
		t.Run(name, func(t *testing.T) {
			lost := newLedger(t)
			direct := lost.openTransaction(reservedUnits)
			lost.createHolds(direct)
			lost.decide(&statev1.Admit{Subject: direct.subject, Admitted: direct.admitted[:testCase.admittedShardCount], Final: true})
			lost.decide(&statev1.AdvanceClock{NowMs: 1})
			// Every log ends here, also that after the decision group's older snapshot.
			reserved := lost.getCut()
			lost.decide(testCase.makeEnd(direct))
			lost.settleHolds(0)
			lost.settleHolds(1)
			lost.takeLaterSnapshot()
			restored, _ := lost.restore(reserved)
			for shard, expected := range testCase.expectedUnits {
				if trueUnits, units := lost.getUsedUnits(uint32(shard), 0), restored.getUsedUnits(uint32(shard), 0); trueUnits != expected || units != expected+shareUnits {
					t.Errorf("the patient of shard %d had used %d units, and has used %d, expected %d and then also the share", shard, trueUnits, units, expected)
				}
			}
			restored.checkContinues()
		})
	}
}

// The lost ledger follows the archive's rules: a round's opening and holds are archived before its commit, and a shard's
// unarchived holds cost at most the share. Each log is then cut anywhere after what those rules have archived.
func TestRestoreCoversEveryCutThatTheWaitsAllow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lost := newLedger(t)
		archived := lost.getCut()
		var trueUnits, abortedUnits, unarchivedUnits, lastChargedRound uint64
		var open []*transaction
		var round *transaction
		isRoundCommitted := false
		waitForShards := func() {
			archived, unarchivedUnits = lost.getCut().replaceEnd(decisionID, archived), 0
		}
		for range rapid.IntRange(1, 25).Draw(t, "stepCount") {
			switch step := rapid.IntRange(0, 4).Draw(t, "step"); {
			case step == 0:
				costUnits := rapid.SampledFrom([]uint64{300, 3000}).Draw(t, "costUnits")
				open = append(open, lost.openTransaction(costUnits))
				lost.reserveBudget(open[len(open)-1])
				if unarchivedUnits += costUnits; unarchivedUnits > shareUnits {
					waitForShards()
				}
			case step == 1 && len(open) > 0:
				ended, costUnits := open[0], open[0].reservation.CostUnits[0]
				if open = open[1:]; rapid.Bool().Draw(t, "isCommitted") {
					lost.commitTransaction(ended, costUnits)
					trueUnits += costUnits
				} else {
					lost.decide(&statev1.Abort{Subject: ended.subject})
					abortedUnits += costUnits
				}
			case step == 2:
				lost.settleHolds(rapid.Uint32Range(0, 1).Draw(t, "shard"))
			case round == nil:
				round = lost.openAttempt()
				lost.reserveBudget(round)
			case !isRoundCommitted:
				// This also archives every earlier decision, so an earlier abort must not be charged.
				waitForShards()
				archived, abortedUnits = lost.getCut(), 0
				lost.commitTransaction(round, roundUnits)
				trueUnits, lastChargedRound, isRoundCommitted = trueUnits+roundUnits, round.subject.GetAttempt().Round, true
			default:
				lost.releaseModel(round)
				round, isRoundCommitted = nil, false
			}
		}
		maxExcessUnits := shareUnits + abortedUnits
		if round != nil && !isRoundCommitted {
			open = append(open, round)
		}
		for _, undecided := range open {
			maxExcessUnits += undecided.reservation.CostUnits[0]
		}
		lengths := cut{}
		for _, id := range layout.ListGroups() {
			lengths[id] = rapid.IntRange(archived[id], len(lost.logs[id])).Draw(t, id.String())
		}

		restored, _ := lost.restore(lengths)
		for shard := range uint32(layout.ShardCount) {
			if units := restored.getUsedUnits(shard, 0); units < trueUnits || units > trueUnits+maxExcessUnits {
				t.Fatalf("the patient of shard %d has used %d units, expected %d and at most %d more", shard, units, trueUnits, maxExcessUnits)
			}
			if units := restored.getUsedUnits(shard, 1); units != shareUnits {
				t.Fatalf("an idle patient of shard %d has used %d units, expected %d", shard, units, shareUnits)
			}
		}
		study := restored.getStudy()
		if study.CurrentRound <= lastChargedRound || study.CurrentRound > lastChargedRound+2 || study.State != pomonav1.StudyState_STUDY_STATE_RUNNING ||
			slices.Max(append(study.SpentUnits, 0)) < lastChargedRound*roundUnits {
			t.Fatalf("study is %v, expected it to run after round %d, and to have paid for it", study, lastChargedRound)
		}
		restored.checkContinues()
	})
}

func (ledger *testLedger) listAuditOutcomes() (outcomes []*pomonav1.Outcome) {
	for _, encoded := range ledger.queryDecisions(&pomonav1.ListAuditRecordsRequest{}).AuditRecords.Records {
		record := &pomonav1.AuditRecord{}
		testutil.RequireNoError(ledger.t, proto.Unmarshal(encoded, record))
		outcomes = append(outcomes, record.Outcome)
	}
	return outcomes
}

func TestRoundWithoutAKnownEndIsSkipped(t *testing.T) {
	lost := newLedger(t)
	lost.decide(&statev1.SetSaltKey{Key: make([]byte, 32)})
	round := lost.openAttempt()
	lost.reserveBudget(round)
	reserved := lost.getCut()
	lost.commitTransaction(round, roundUnits-1)
	for name, testCase := range map[string]struct {
		lengths         cut
		expectedUnits   uint64
		expectedReasons []string
	}{
		"undecided": {reserved, roundUnits, []string{restorerecord.MarkerReason, restorerecord.UnknownOutcomeReason, "skipped the rounds"}},
		"committed": {lost.getCut(), roundUnits - 1, []string{"", restorerecord.MarkerReason, "lost the sum"}},
	} {
		restored, summary := lost.restore(testCase.lengths)
		study, statement := restored.getStudy(), restored.getBalance(0, 0).Statement
		if study.CurrentRound != 2 || study.LatestVersion != 0 || study.ReleasePending || study.SpentUnits[0] != testCase.expectedUnits ||
			summary.SkippedRoundCount != 1 {
			t.Errorf("%s: study is %v and summary %+v, expected round 1 to be charged and passed over", name, study, summary)
		}
		if len(statement.Studies) != 1 || statement.Studies[0].CommittedUnits != testCase.expectedUnits || statement.RestoreUnits != shareUnits {
			t.Errorf("%s: statement is %v, expected %d units of the study and the share", name, statement, testCase.expectedUnits)
		}
		outcomes := restored.listAuditOutcomes()
		if !slices.EqualFunc(outcomes, testCase.expectedReasons, func(outcome *pomonav1.Outcome, reason string) bool {
			return strings.Contains(outcome.Reason, reason)
		}) {
			t.Errorf("%s: audit log is %v, expected the reasons %q", name, outcomes, testCase.expectedReasons)
		}
	}
}

func TestStudyContinuesFromItsNewestReadableModel(t *testing.T) {
	lost := newLedger(t)
	for range 5 {
		lost.runRound()
	}
	// The group retains versions 4 and 5. An archived version that is false has the wrong weights.
	for name, testCase := range map[string]struct {
		archivedVersions map[uint64]bool
		expectedVersions []uint64
	}{
		"all":             {map[uint64]bool{3: true, 4: true, 5: true}, []uint64{4, 5}},
		"only the latest": {map[uint64]bool{5: true}, []uint64{5}},
		"wrong hash":      {map[uint64]bool{4: true, 5: false}, []uint64{4}},
		"deleted version": {map[uint64]bool{1: true, 2: true, 3: false}, []uint64{2}},
		"none":            {nil, []uint64{0}},
	} {
		t.Run(name, func(t *testing.T) {
			lost.t, lost.archivedVersions = t, testCase.archivedVersions
			restored, summary := lost.restore(lost.getCut())
			var versions []uint64
			for _, model := range restored.queryDecisions(&pomonav1.ListModelsRequest{Study: studyName}).Models.Models {
				versions = append(versions, model.Version)
				answer := restored.queryDecisions(&pomonav1.GetModelRequest{Study: studyName, Version: &model.Version})
				if !bytes.Equal(answer.Model.Weights, makeWeights(model.Version)) {
					t.Errorf("version %d has the weights %q", model.Version, answer.Model.Weights)
				}
			}
			if !slices.Equal(versions, testCase.expectedVersions) {
				t.Fatalf("versions are %v, expected %v", versions, testCase.expectedVersions)
			}
			latest, expectedState := slices.Max(versions), []byte(nil)
			if latest > 0 {
				expectedState = makeOptimizerState(latest)
			}
			state := restored.queryDecisions(&pomonav1.GetModelRequest{Study: studyName, IncludeOptimizerState: true}).Model.OptimizerState
			if _, isRewound := summary.RewoundStudies[studyName]; !bytes.Equal(state, expectedState) || isRewound != (latest < 5) {
				t.Errorf("optimizer state is %q and summary %+v, expected %q", state, summary, expectedState)
			}
			restored.snapshots[decisionID].Scan([]byte("c"), []byte("d"), func(key, chunk []byte) bool {
				if len(chunk) == 0 {
					t.Errorf("key %x has a placeholder", key)
				}
				return true
			})
			if restored.checkContinues(); restored.getStudy().LatestVersion != 6 {
				t.Errorf("study is %v, expected the next version to be 6", restored.getStudy())
			}
		})
	}
}

func TestMergeThatOneLogHasDeniesBothTokens(t *testing.T) {
	lost := newLedger(t)
	before := lost.getCut()
	merge := &statev1.RecordMerge{KeptDigest: makeDigest(0, 1), DuplicateDigest: makeDigest(1, 1)}
	person := lost.applyToCatalog(merge).Person
	recorded := lost.getCut()
	for shard, suspension := range budget.ListMergeSuspensions(person) {
		lost.applyToShard(uint32(shard), suspension)
	}
	suspended := lost.getCut()
	for name, lengths := range map[string]cut{
		"catalog":         recorded,
		"catalog and one": recorded.replaceEnd(shardIDs[0], suspended),
		"shards":          suspended.replaceEnd(sharding.Catalog, before),
		"duplicate":       before.replaceEnd(shardIDs[1], suspended),
	} {
		restored, summary := lost.restore(lengths)
		kept, duplicate := restored.getBalance(0, 1), restored.getBalance(1, 1)
		restoredPerson := restored.machines[sharding.Catalog].StateMachine.(*catalog.Catalog).ReadPerson(merge.DuplicateDigest)
		if kept.RemainingUnits+duplicate.RemainingUnits > 0 || !proto.Equal(restoredPerson, person) || summary.UnfinishedMergeCount != 1 {
			t.Errorf("%s: balances are %v and %v, person %v and summary %+v; expected an unfinished merge", name, kept, duplicate, restoredPerson, summary)
		}
		// The lost ledger may have finished the merge and charged the kept token, so the share must outlast the suspension.
		restored.applyToShard(0, &statev1.UpdateMerge{
			TokenDigest: merge.KeptDigest, State: &statev1.MergeState{TokenCount: 2, Finished: true}, DuplicateEntries: []*statev1.SpendEntrySet{{}},
		})
		if units := restored.getUsedUnits(0, 1); units != shareUnits {
			t.Errorf("%s: the kept token has used %d units after the merge, expected %d", name, units, shareUnits)
		}
	}
}

// A merge finds an overlap only in spend that both tokens have.
func TestBoundIsChargedToADuplicateOnlyIfAShardLacksItsMerge(t *testing.T) {
	lost := newLedger(t)
	before := lost.getCut()
	merge := &statev1.RecordMerge{KeptDigest: makeDigest(0, 1), DuplicateDigest: makeDigest(1, 1)}
	for shard, suspension := range budget.ListMergeSuspensions(lost.applyToCatalog(merge).Person) {
		lost.applyToShard(uint32(shard), suspension)
	}
	suspended := lost.getCut()
	lost.applyToShard(0, &statev1.UpdateMerge{
		TokenDigest: merge.KeptDigest, State: &statev1.MergeState{TokenCount: 2, Finished: true}, DuplicateEntries: []*statev1.SpendEntrySet{{}},
	})
	const boundUnits = capacityUnits/4 + shareUnits
	for name, test := range map[string]struct {
		keptEnd       cut
		expectedUnits uint64
	}{"before": {before, boundUnits}, "suspended": {suspended, 0}, "finished": {lost.getCut(), 0}} {
		restored, _ := lost.restoreWithBound(lost.getCut().replaceEnd(shardIDs[0], test.keptEnd), replay.Bound{AllowanceShare: 0.25})
		duplicate := restored.getBalance(1, 1)
		if keptUnits := restored.getUsedUnits(0, 1) - restored.getBalance(0, 1).ChargedPriorSpendUnits; keptUnits != boundUnits ||
			capacityUnits-duplicate.ChargedPriorSpendUnits != test.expectedUnits || duplicate.RemainingUnits > 0 {
			t.Errorf("%s: the kept token is charged %d and the duplicate's balance is %v, expected %d, and %d for a denied duplicate",
				name, keptUnits, duplicate, boundUnits, test.expectedUnits)
		}
	}
}

// Shard 0 has the kept token and one duplicate, and shard 1 the other.
func TestBoundIsChargedToADuplicateIfAnotherOnesShardLacksTheMerge(t *testing.T) {
	lost := newLedger(t)
	before := lost.getCut()
	lost.applyToCatalog(&statev1.RecordMerge{KeptDigest: makeDigest(0, 1), DuplicateDigest: makeDigest(0, 2)})
	person := lost.applyToCatalog(&statev1.RecordMerge{KeptDigest: makeDigest(0, 1), DuplicateDigest: makeDigest(1, 1)}).Person
	for position, suspension := range budget.ListMergeSuspensions(person) {
		lost.applyToShard(uint32(position/2), suspension)
	}
	restored, _ := lost.restoreWithBound(lost.getCut().replaceEnd(shardIDs[1], before), replay.Bound{AllowanceShare: 0.25})
	if units := capacityUnits - restored.getBalance(0, 2).ChargedPriorSpendUnits; units != capacityUnits/4+shareUnits {
		t.Errorf("the suspended duplicate is charged %d units, expected the bound and the share", units)
	}
}

func TestCatalogAdoptsThePoliciesThatOnlyOtherGroupsHave(t *testing.T) {
	lost := newLedger(t)
	before := lost.getCut()
	var policies []*pomonav1.Policy
	for _, name := range []string{"unused", "late"} {
		policies = lost.applyToCatalog(&statev1.CreatePolicy{Policy: &pomonav1.Policy{Name: name, Order: 2, CapacityUnits: 5000}}).Policies
	}
	lost.applyToShard(0, &statev1.Enroll{Policy: policies[2], TokenDigests: makeDigest(0, patientsPerShard)})
	policies = lost.applyToCatalog(&statev1.UpdatePolicy{Name: policy.Name, MaxAllowanceShare: 0.1, RequestId: 1}).Policies
	lost.decide(&statev1.RequirePolicies{Version: 1, Policies: policies[:1]})

	restored, _ := lost.restore(lost.getCut().replaceEnd(sharding.Catalog, before))
	adopted := restored.applyToCatalog(&statev1.CreatePolicy{Policy: &pomonav1.Policy{Name: "new"}}).Policies
	if len(adopted) != 4 || !proto.Equal(adopted[0], policies[0]) || !proto.Equal(adopted[2], policies[2]) || adopted[3].Name != "new" {
		t.Errorf("policies are %v, expected IDs 0 and 2 of %v, and a new ID for the new one", adopted, policies)
	}
	if remaining := restored.getBalance(0, patientsPerShard).RemainingUnits; remaining != 4995 {
		t.Errorf("remaining_units is %d, expected 0.1%% less than the patient's own capacity of 5000", remaining)
	}
}

func TestEachRestoreChargesTheShareOnceAndUpToTheCapacity(t *testing.T) {
	lost := newLedger(t)
	direct := lost.openTransaction(capacityUnits - 1)
	lost.reserveBudget(direct)
	first, _ := lost.restore(lost.getCut())
	first.applyToShard(0, &statev1.Enroll{Policy: policy, TokenDigests: makeDigest(0, patientsPerShard)})
	if units := first.getUsedUnits(0, patientsPerShard); units != 0 {
		t.Errorf("a later patient has used %d units, expected 0", units)
	}
	second, _ := first.restore(first.getCut())
	for slot, expected := range map[uint32]uint64{0: capacityUnits, 1: 2 * shareUnits, patientsPerShard: shareUnits} {
		if balance := second.getBalance(0, slot); capacityUnits-balance.RemainingUnits != expected || slot > 0 && balance.Statement.RestoreUnits != expected {
			t.Errorf("balance of slot %d is %v, expected %d used units", slot, balance, expected)
		}
	}
}

func TestStatementHasOnlyThePartOfAShareThatWasCharged(t *testing.T) {
	lost := newLedger(t)
	lost.reserveBudget(lost.openTransaction(capacityUnits - 1))
	first, _ := lost.restore(lost.getCut())
	second, _ := first.restore(first.getCut())
	for slot, expectedUnits := range map[uint32]uint64{0: 1, 1: 2 * shareUnits} {
		if balance := second.getBalance(0, slot); balance.Statement.RestoreUnits-balance.UnchargedRestoreUnits != expectedUnits {
			t.Errorf("balance of slot %d is %v, expected the restores to have charged %d units", slot, balance, expectedUnits)
		}
	}
}

func TestRepeatedRestoreCommandChangesNothing(t *testing.T) {
	ledger := newLedger(t)
	ledger.reserveBudget(ledger.openAttempt())
	ledger, _ = ledger.restore(ledger.getCut())
	restoreID := ledger.listAuditOutcomes()[0].Detail
	ledger.reserveBudget(ledger.openAttempt())
	balance, study := ledger.getBalance(0, 0), ledger.getStudy()
	ledger.applyToShard(0, &statev1.RestoreShard{RestoreId: restoreID, UnarchivedBillionths: unarchivedBillionths})
	ledger.decide(&statev1.RestoreGroup{RestoreId: restoreID})
	if !proto.Equal(ledger.getBalance(0, 0), balance) || !proto.Equal(ledger.getStudy(), study) {
		t.Errorf("balance is %v and study %v, expected %v and %v", ledger.getBalance(0, 0), ledger.getStudy(), balance, study)
	}
}

func TestRestoreIsDeterministic(t *testing.T) {
	lost := newLedger(t)
	lost.runRound()
	lost.reserveBudget(lost.openAttempt())
	lost.reserveBudget(lost.openTransaction(5))
	first, _ := lost.restore(lost.getCut())
	lost.lastID--
	second, _ := lost.restore(lost.getCut())
	if !maps.EqualFunc(first.snapshots, second.snapshots, func(one, other statestore.MemoryStore) bool { return maps.EqualFunc(one, other, bytes.Equal) }) {
		t.Error("two restores of one archive have different key spaces")
	}
}

func TestStatedBoundCoversLostPatientsAndStudies(t *testing.T) {
	lost := newLedger(t)
	enrolled := lost.getCut()
	lost.runRound()
	lostIndex := lost.applyToShard(0, &statev1.Enroll{Policy: policy, TokenDigests: makeDigest(0, 50)}).Enrollment.PatientIndexes[0]
	bound := replay.Bound{AllowanceShare: 0.25, NewPatientCount: 1}

	restored, summary := lost.restoreWithBound(enrolled, bound)
	index := restored.applyToShard(0, &statev1.Enroll{Policy: policy, TokenDigests: makeDigest(0, 51)}).Enrollment.PatientIndexes[0]
	if index == lostIndex || summary.PatientCount != 2*patientsPerShard || restored.getStudy().State != pomonav1.StudyState_STUDY_STATE_PAUSED {
		t.Errorf("index is %d, summary %+v and study %v; expected the lost index %d to be retired, and a pause", index, summary, restored.getStudy(), lostIndex)
	}
	if old, later := restored.getUsedUnits(0, 1), restored.getUsedUnits(0, 51); old != capacityUnits/4+shareUnits || later != capacityUnits/4 {
		t.Errorf("an old patient has used %d units and a later one %d, expected a quarter of the allowance for each", old, later)
	}
	smaller := &pomonav1.Policy{Id: 1, Name: "smaller", Order: 2, CapacityUnits: capacityUnits / 2}
	restored.applyToShard(0, &statev1.Enroll{Policy: smaller, TokenDigests: makeDigest(0, 50)})
	if remaining := restored.getBalance(0, 50).RemainingUnits; remaining > capacityUnits/4 {
		t.Errorf("remaining_units is %d under another policy, expected the lost policy's charge to count", remaining)
	}

	// The shards have charges of a study that the decision group lacks.
	restored, _ = lost.restoreWithBound(lost.getCut().replaceEnd(decisionID, cut{}), bound)
	creation := &statev1.CreateStudy{Name: studyName, RoundCount: 1, RetainedVersionCount: 1}
	answer := &statev1.DecisionResult{}
	testutil.RequireNoError(t, proto.Unmarshal(restored.machines[decisionID].Apply(statestoretest.MarshalOperation(&statev1.DecisionCommand{}, creation)), answer))
	if !strings.Contains(answer.Error.GetMessage(), "a restore lost") {
		t.Errorf("creating the lost study returned %v, expected its name to be reserved", answer)
	}
}

// A decision group forgets the decisions that a shard's replay has passed, and must keep the one that follows them.
func TestDecisionOutlivesALongReplayOfItsShard(t *testing.T) {
	lost := newLedger(t)
	for committedCount := range uint64(100) {
		direct := lost.openTransaction(10)
		lost.reserveBudget(direct)
		reserved := lost.getCut()
		lost.commitTransaction(direct, 1)
		lost.settleHolds(0)
		lost.settleHolds(1)
		restored, summary := lost.restore(reserved.replaceEnd(decisionID, lost.getCut()))
		if units := restored.getUsedUnits(0, 0); units != shareUnits+committedCount+1 || summary.SettledHoldCount != 2 {
			t.Fatalf("the patient has used %d units and summary is %+v, expected %d commits and the share", units, summary, committedCount+1)
		}
	}
}
