package coordinator

import (
	"math"
	"slices"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var highPolicy = memoryPolicies[2]

// newEnrolledLedger has tokenCount tokens of highPolicy, without prior spend.
func newEnrolledLedger(t *testing.T, version uint32, tokenCount int) *memoryLedger {
	ledger := newMemoryLedger(t, version)
	for number := range tokenCount {
		testutil.Must(ledger.enrollToken("north", highPolicy, number, 0))
	}
	return ledger
}

func (ledger *memoryLedger) expectCommitted(number int, expectedUnits uint64) {
	ledger.t.Helper()
	if response := ledger.readBudget(number); response.CommittedUnits != expectedUnits || response.ReservedUnits != 0 {
		ledger.t.Errorf("token %d has %v, expected committed_units %d and no reservation", number, response, expectedUnits)
	}
}

// recordMerge performs only the catalog's step of a merge.
func (ledger *memoryLedger) recordMerge(kept, duplicate int) *statev1.PersonRecord {
	record, result := &statev1.RecordMerge{KeptDigest: makeTokenDigest(kept), DuplicateDigest: makeTokenDigest(duplicate)}, &statev1.CatalogResult{}
	command := &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordMerge{RecordMerge: record}}
	testutil.RequireNoError(ledger.t, ledger.executeCall(router.Call{GroupID: sharding.Catalog, Request: command, Result: result}))
	return result.Person
}

func TestMergeSearchesALongLogToItsEnd(t *testing.T) {
	for _, assumesUnsampled := range []bool{false, true} {
		ledger := newEnrolledLedger(t, clusterversion.Current, 5)
		for range 20 {
			ledger.chargeTokens(1, false, 4)
		}
		ledger.chargeTokens(10, false, 0)
		ledger.chargeTokens(10, false, 1)
		ledger.chargeTokens(10, true, 2, 3)
		for kept, expectedUnits := range map[int]uint64{0: 20, 2: highPolicy.CapacityUnits} {
			merge := ledger.makeMerge(kept, kept+1)
			merge.AssumesUnsampled = assumesUnsampled
			if callCount := testutil.Must(ledger.finishMerge(merge)); callCount < 5 {
				t.Errorf("the merge took %d calls, expected at least 5", callCount)
			}
			ledger.expectCommitted(kept, expectedUnits)
			if callCount := testutil.Must(ledger.finishMerge(merge)); callCount != 1 {
				t.Errorf("the repeated merge took %d calls, expected 1", callCount)
			}
		}
	}
}

func TestRepeatedImportReportsAnotherPolicy(t *testing.T) {
	for _, version := range []uint32{2, 3, clusterversion.Current} {
		ledger := newEnrolledLedger(t, version, 1)
		for _, policy := range memoryPolicies {
			for _, units := range []uint64{0, 0, 1, 1} {
				response := testutil.Must(ledger.enrollToken("north", policy, 0, units))
				if policy != highPolicy && len(response.ConflictPositions) != 1 {
					t.Errorf("version %d, policy %d, units %d: response is %v, expected a conflict", version, policy.Id, units, response)
				}
			}
		}
	}
}

func TestRetriedWithdrawalOfADuplicateHasOneAccessRecord(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 2)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	for _, step := range []struct {
		actor         string
		elapsed       time.Duration
		expectedCount int
	}{{"first", 0, 1}, {"first", time.Second, 1}, {"second", time.Second, 2}, {"first", 30 * time.Second, 2}, {"first", time.Hour, 3}} {
		caller := &statev1.Caller{Actor: step.actor, TimeUnixNs: int64(time.Hour + step.elapsed)}
		var err error
		ledger.interruptCalls(0, func() { _, err = ledger.WithdrawTokens(t.Context(), caller, "north", []patient.Token{makeToken(1)}) })
		ledger.restartShards()
		if count := ledger.countAccessRecords(pomonav1.AccessKind_ACCESS_KIND_WITHDRAWAL, 1); err == nil || count != step.expectedCount {
			t.Errorf("step %+v: error is %v, and the duplicate has %d access records", step, err, count)
		}
	}
}

func TestRepeatedMergeFinishesBesideAnUnresolvedHold(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 2)
	ledger.chargeTokens(10, false, 1)
	// The log lacks the direct spend, so the overlap is twice the smaller amount.
	ledger.accessLogs[0] = nil
	merge := ledger.makeMerge(0, 1)
	merge.AssumesUnsampled = true
	reserve := &statev1.Reserve{
		Id: &statev1.HoldID{Sequence: 1}, CostUnits: slices.Repeat([]uint64{4}, len(memoryPolicies)),
		PatientSet: patient.EncodeSet(patient.NewSet(ledger.getIndex(0))),
	}
	ledger.callShard(ledger.findShard(merge.KeptDigest), &statev1.ShardCommand{Operation: &statev1.ShardCommand_Reserve{Reserve: reserve}})
	if testutil.Must(ledger.MergePatients(t.Context(), merge)) {
		t.Fatal("the first merge finished, expected it to wait for the unresolved hold")
	}
	ledger.holdResolution = &statev1.HoldResolution{State: statev1.HoldState_HOLD_STATE_DECIDED, ChargedUnits: 4}
	testutil.Must(ledger.finishMerge(merge))
	ledger.holdResolution = nil
	isFinished := testutil.Must(ledger.MergePatients(t.Context(), merge))
	if response := ledger.readBudget(0); !isFinished || !response.Provisional || response.Merge.OverlapUnits != 2*4 {
		t.Errorf("isFinished is %t with %v, expected true, a provisional read and overlap_units 8", isFinished, response)
	}
}

func TestOverspendIsReportedBesideAnUnboundedAmount(t *testing.T) {
	ledger, units := newEnrolledLedger(t, clusterversion.Current, 2), highPolicy.CapacityUnits*2/3
	ledger.chargeTokens(units, true, 0, 1)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	if response := ledger.readBudget(0); !response.Merge.OverlapUnbounded || response.ExcessPriorSpendUnits != 2*units-highPolicy.CapacityUnits {
		t.Errorf("budget is %v, expected an unbounded overlap and an excess of %d", response, 2*units-highPolicy.CapacityUnits)
	}
}

func TestMergeIntoALaxPolicyWithoutAllowanceIsRefused(t *testing.T) {
	ledger, strict := newMemoryLedger(t, clusterversion.Current), makePolicy(1, 2, 12)
	testutil.Must(ledger.enrollToken("north", memoryPolicies[0], 0, 0))
	testutil.Must(ledger.enrollToken("north", strict, 1, 0))
	if _, err := ledger.finishMerge(ledger.makeMerge(0, 1)); apierror.GetReason(err) != apierror.Conflict {
		t.Errorf("error is %v, expected a conflict", err)
	}
	testutil.Must(ledger.finishMerge(ledger.makeMerge(1, 0)))
	ledger.expectCommitted(1, 0)
}

func TestOvertakenMergeHasItsAccessRecord(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 4)
	ledger.recordMerge(0, 1)
	for _, step := range []struct {
		kept, duplicate int
		expectedCounts  []int
	}{{0, 2, []int{2, 1, 1}}, {0, 1, []int{3, 2, 1}}, {0, 1, []int{3, 2, 1}}, {3, 0, []int{4, 3, 2}}} {
		testutil.Must(ledger.finishMerge(ledger.makeMerge(step.kept, step.duplicate)))
		for number, expectedCount := range step.expectedCounts {
			if count := ledger.countAccessRecords(pomonav1.AccessKind_ACCESS_KIND_MERGE, number); count != expectedCount {
				t.Errorf("step %+v: token %d has %d merge records", step, number, count)
			}
		}
	}
}

func TestPendingMergeShowsWithdrawalAndOutlastsAnImport(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 2)
	testutil.Must(ledger.WithdrawTokens(t.Context(), nil, "north", []patient.Token{makeToken(1)}))
	for _, suspension := range budget.ListMergeSuspensions(ledger.recordMerge(0, 1)) {
		testutil.RequireNoError(t, ledger.proposeMergeUpdate(t.Context(), suspension))
	}
	if !ledger.readBudget(1).ConsentWithdrawn {
		t.Error("consent_withdrawn is false during the merge, expected true")
	}
	testutil.Must(ledger.enrollToken("north", highPolicy, 1, 5))
	if response := ledger.readBudget(0); !response.Merge.Pending {
		t.Errorf("budget is %v after an import, expected a pending merge", response)
	}
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	ledger.expectCommitted(0, 5)
}

func TestCanceledMergeStaysPending(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 2)
	merge := ledger.makeMerge(0, 1)
	merge.IsCanceled = func() bool { return true }
	isFinished := testutil.Must(ledger.MergePatients(t.Context(), merge))
	if admitted := ledger.chargeTokens(1, false, 0, 1); isFinished || len(admitted) > 0 {
		t.Errorf("isFinished is %t and tokens %v are admitted, expected false and none", isFinished, admitted)
	}
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	ledger.expectCommitted(0, 0)
}

func TestCallsForManyDuplicatesNeedFewCommands(t *testing.T) {
	const personCount, maxCommandCount = 100, memoryShardCount * (1 + memoryShardCount)
	ledger := newEnrolledLedger(t, clusterversion.Current, 2*personCount)
	var duplicates []patient.Token
	var units []uint64
	for kept := range personCount {
		testutil.Must(ledger.finishMerge(ledger.makeMerge(kept, personCount+kept)))
		duplicates, units = append(duplicates, makeToken(personCount+kept)), append(units, uint64(1+kept))
	}
	// The retry has the first try's request ID, and must get its answer.
	for range 2 {
		ledger.commands = nil
		response := ledger.importFile(1<<20, duplicates, units)
		testutil.Must(ledger.WithdrawTokens(t.Context(), nil, "north", duplicates))
		if len(ledger.commands) > 2*maxCommandCount || response.RaisedPriorSpendCount != personCount ||
			len(response.ConflictPositions) != personCount || !slices.IsSorted(response.ConflictPositions) {
			t.Errorf("%d commands gave %v, expected at most %d and a conflict for each token", len(ledger.commands), response, 2*maxCommandCount)
		}
	}
	for kept := range personCount {
		if ledger.expectCommitted(kept, units[kept]); !ledger.readBudget(kept).ConsentWithdrawn {
			t.Errorf("kept token %d is not withdrawn", kept)
		}
	}
}

func TestRecordedMergeDeniesItsTokensAfterAnyInterruption(t *testing.T) {
	for callCount, isFinished := 0, false; !isFinished; callCount++ {
		ledger := newEnrolledLedger(t, clusterversion.Current, 2)
		ledger.interruptCalls(callCount, func() { isFinished, _ = ledger.MergePatients(t.Context(), ledger.makeMerge(0, 1)) })
		testutil.RequireNoError(t, ledger.SuspendUnconfirmedMerges(t.Context()))
		expectedAdmitted, expectedRecordCount := []int{0, 1}, 0
		if person := testutil.Must(ledger.getPerson(t.Context(), makeTokenDigest(1))); len(person.TokenDigests) == 2 {
			if expectedAdmitted, expectedRecordCount = nil, 1; ledger.isMergeFinished(0) {
				expectedAdmitted = []int{0}
			}
		}
		admitted, recordCount := ledger.chargeTokens(1, false, 0, 1), ledger.countAccessRecords(pomonav1.AccessKind_ACCESS_KIND_MERGE, 1)
		if !slices.Equal(admitted, expectedAdmitted) || recordCount != expectedRecordCount {
			t.Errorf("after %d calls, tokens %v are admitted with %d merge records, expected %v and %d",
				callCount, admitted, recordCount, expectedAdmitted, expectedRecordCount)
		}
		ledger.commands = nil
		if testutil.RequireNoError(t, ledger.SuspendUnconfirmedMerges(t.Context())); len(ledger.commands) > 0 {
			t.Errorf("after %d calls, a second check proposed %d commands, expected none", callCount, len(ledger.commands))
		}
	}
}

func (ledger *memoryLedger) isMergeFinished(number int) bool {
	summary := ledger.readBudget(number).Merge
	return summary != nil && !summary.Pending
}

func TestOverspendOfADuplicateNeedsOnlyItsShards(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 2)
	ledger.chargeTokens(1, false, 0)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	// A call to the catalog now panics.
	delete(ledger.machines, sharding.Catalog)
	for range 2 {
		if response := testutil.Must(ledger.enrollToken("north", highPolicy, 1, highPolicy.CapacityUnits)); len(response.ConflictPositions) != 1 {
			t.Errorf("response is %v, expected a conflict", response)
		}
		ledger.expectCommitted(0, highPolicy.CapacityUnits)
	}
}

func TestDuplicateIsShownAsWithdrawnOnlyIfThePersonIsDenied(t *testing.T) {
	ledger := newMemoryLedger(t, clusterversion.Current)
	for number := range 2 {
		testutil.Must(ledger.enrollToken("north", memoryPolicies[0], number, 0))
	}
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	var err error
	ledger.interruptCalls(0, func() { _, err = ledger.WithdrawTokens(t.Context(), nil, "north", []patient.Token{makeToken(1)}) })
	if err == nil || ledger.readBudget(0).ConsentWithdrawn {
		t.Fatalf("the withdrawal returned %v, expected it to fail before it reaches the kept token", err)
	}
	if !ledger.readBudget(1).ConsentWithdrawn {
		t.Error("the duplicate is not shown as withdrawn")
	}
	if admitted := ledger.chargeTokens(unitsPerPercent, false, 0); len(admitted) > 0 {
		t.Errorf("tokens %v were admitted, expected none", admitted)
	}
}

func TestMergeChargesTwiceTheShareOfEachRestore(t *testing.T) {
	const billionths = 1_000_000
	shareUnits := accounting.ScaleUnits(highPolicy.CapacityUnits, billionths)
	for name, testCase := range map[string]struct {
		// The transaction charges chargedNumbers, and its record is lost or has an unknown outcome.
		units                uint64
		chargedNumbers       []int
		isUnknown            bool
		expectedOverlapUnits uint64
	}{
		"no transaction":            {0, nil, false, 2 * 2 * shareUnits},
		"lost record":               {shareUnits, []int{0, 1}, false, 2 * 3 * shareUnits},
		"lost record above a share": {3 * shareUnits, []int{0, 1}, false, math.MaxUint64},
		"unknown outcome of one":    {9 * shareUnits, []int{1}, true, 2 * 2 * shareUnits},
		"unknown outcome of both":   {9 * shareUnits, []int{0, 1}, true, math.MaxUint64},
	} {
		ledger := newEnrolledLedger(t, clusterversion.Current, 2)
		ledger.chargeTokens(testCase.units, false, testCase.chargedNumbers...)
		ledger.accessLogs[0][0].Transaction.State = pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
		if testCase.isUnknown {
			ledger.accessLogs[0][0].Transaction.Reason = restorerecord.UnknownOutcomeReason
		}
		for _, restoreID := range []string{"first", "second"} {
			restore := &statev1.RestoreShard{RestoreId: restoreID, UnarchivedBillionths: billionths}
			for shard := range uint32(memoryShardCount) {
				ledger.callShard(shard, &statev1.ShardCommand{Operation: &statev1.ShardCommand_RestoreShard{RestoreShard: restore}})
			}
		}
		testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
		summary := ledger.readBudget(0).Merge
		if summary.OverlapUnbounded {
			summary.OverlapUnits = math.MaxUint64
		}
		if summary.OverlapUnits != testCase.expectedOverlapUnits {
			t.Errorf("%s: the overlap is %d, expected %d", name, summary.OverlapUnits, testCase.expectedOverlapUnits)
		}
	}
}

func TestMergeOverALostLogFinishesOnceItIsAssumedUnsampled(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 2)
	ledger.chargeTokens(5, false, 0)
	ledger.chargeTokens(3, false, 1)
	ledger.isLogLost = true
	merge := ledger.makeMerge(0, 1)
	if _, err := ledger.finishMerge(merge); apierror.GetReason(err) != apierror.Conflict || !ledger.readBudget(0).Merge.Pending {
		t.Errorf("the error is %v, expected a conflict and a pending merge", err)
	}
	merge.AssumesUnsampled = true
	testutil.Must(ledger.finishMerge(merge))
	ledger.expectCommitted(0, 5+3+2*3)
}

func TestSpendThatWasMovedBeforeAMergeIsListed(t *testing.T) {
	for hospital, isListed := range map[string]bool{"north": true, "south": false} {
		ledger := newMemoryLedger(t, clusterversion.Current)
		testutil.Must(ledger.enrollToken("north", highPolicy, 1, 4))
		testutil.Must(ledger.enrollToken(hospital, highPolicy, 0, 4))
		testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
		if person := ledger.getPriorSpend(0); slices.ContainsFunc(person.Entries, (*pomonav1.PriorSpendEntry).GetMayRepeat) != isListed {
			t.Errorf("the person is {%v}, expected may_repeat to be %t", person, isListed)
		}
		testutil.RequireNoError(t, ledger.correctEntry(1, "hospital:north:", 4))
		testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
		if person := ledger.getPriorSpend(0); slices.ContainsFunc(person.Entries, (*pomonav1.PriorSpendEntry).GetMayRepeat) {
			t.Errorf("the person is {%v} after a correction and a repeated merge, expected no may_repeat", person)
		}
	}
}

func TestCorrectionIsInItsDuplicatesAccessLog(t *testing.T) {
	// A node of version 4 would refuse the command that names the duplicate.
	for version, expectedCounts := range map[uint32][]int{clusterversion.Fourth: {1, 0}, clusterversion.Fifth: {1, 1}} {
		ledger := newEnrolledLedger(t, version, 1)
		testutil.Must(ledger.enrollToken("north", highPolicy, 1, 4))
		testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
		testutil.Must(ledger.CorrectPriorSpend(t.Context(), &statev1.CorrectPriorSpend{
			Patient: &statev1.ShardPatient{TokenDigest: makeTokenDigest(1)}, EntryId: ledger.getPriorSpend(1).Entries[0].Id, Caller: &statev1.Caller{Actor: "operator"},
		}))
		for number, expected := range expectedCounts {
			if count := ledger.countAccessRecords(pomonav1.AccessKind_ACCESS_KIND_PRIOR_SPEND_CORRECTION, number); count != expected {
				t.Errorf("at version %d, token %d has %d records of the correction, expected %d", version, number, count, expected)
			}
		}
	}
}
