package budget

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var migrateCommand = &statev1.ShardCommand{Operation: &statev1.ShardCommand_MigratePriorSpend{MigratePriorSpend: &statev1.MigratePriorSpend{}}}

// enterFourthVersion also removes testPolicy, which has no patient here, and whose order of 0 is below all others.
func (shard *testShard) enterFourthVersion() {
	versioned.WriteVersion(shard.store, clusterversion.Fourth)
	shard.policies[testPolicy.Id] = nil
}

// migrate enters version 4, and converts every slot with a restart after each command.
func (shard *testShard) migrate() (commandCount int) {
	shard.enterFourthVersion()
	for isFinished := false; !isFinished; commandCount++ {
		isFinished = shard.mustApply(migrateCommand).MigrationProgress.RemainingSlotCount == 0
		shard.restart()
	}
	return commandCount
}

func (shard *testShard) listReviews() *pomonav1.ListPriorSpendReviewsResponse {
	return shard.listPriorSpendReviews(&pomonav1.ListPriorSpendReviewsRequest{}).PriorSpendReviews
}

// makeCorrection corrects an entry of patient 0, in whose ID INDEX stands for that patient's index.
func makeCorrection(entryID string, units, requestID uint64) *statev1.ShardCommand {
	index := patient.MakeIndex(testShardID, 0)
	return &statev1.ShardCommand{Operation: &statev1.ShardCommand_CorrectPriorSpend{CorrectPriorSpend: &statev1.CorrectPriorSpend{
		Patient: &statev1.ShardPatient{PatientIndex: index}, EntryId: strings.ReplaceAll(entryID, "INDEX", fmt.Sprint(index)),
		Units: units, RequestId: requestID, Caller: &statev1.Caller{Actor: "operator/admin", TimeUnixNs: int64(requestID)},
	}}}
}

// expectSpend applies values in a random order, and checks patient 0's spend and whether a review lists the patient.
func (shard *testShard) expectSpend(expectedUnits uint64, isListed bool, values ...testValue) {
	shard.t.Helper()
	units := shard.applyShuffled(rand.New(rand.NewPCG(1, 0)), values)
	if reviews := shard.listReviews(); units != expectedUnits || (len(reviews.Persons) == 1) != isListed ||
		int(reviews.UnboundedCount+reviews.MayRepeatCount) != len(reviews.Persons) || (reviews.UnboundedCount == 1) != (units == math.MaxUint64) {
		shard.t.Errorf("spend is %d with %v, expected %d (listed: %t)", units, reviews, expectedUnits, isListed)
	}
}

func TestRaiseAtTwoHospitalsIsAddedUntilItsRepetitionOrCorrection(t *testing.T) {
	south, raise := testValue{"south", 0, 8, false}, testValue{"north", 35, 8, false}
	for _, resolve := range []*statev1.ShardCommand{testValue{"north", 30, 8, false}.makeCommand(), makeCorrection("version-1:INDEX", 0, 1)} {
		// North stated 30 at version 1. South enrolled the patient at version 2, and states nothing.
		shard := newUpgradedShard(t, 30, []string{"north"}, south)
		shard.migrate()
		shard.expectSpend(30, false)
		shard.expectSpend(65, true, raise, south)
		shard.mustApply(resolve)
		shard.expectSpend(35, false, raise, south)
	}
}

// The value of version 1 may be the operator's, so the ledger cannot take the hospital's higher one for its replacement.
func TestRaiseOfAFirstVersionValueCountsOnceAfterItsRepetitionOrCorrection(t *testing.T) {
	raise, repetition := testValue{"north", 50, 8, false}, testValue{"north", 45, 8, false}
	repeated, corrected := newUpgradedShard(t, 45, []string{"north"}), newUpgradedShard(t, 45, []string{"north"})
	repeated.migrate()
	repeated.expectSpend(45, false, repetition)
	repeated.expectSpend(50, false, raise)

	corrected.migrate()
	corrected.expectSpend(95, true, raise)
	corrected.mustApply(makeCorrection("version-1:INDEX", 0, 1))
	corrected.expectSpend(50, false, raise, repetition)
}

func TestRepeatedImportDoesNotUndoTheCorrectionOfAFirstVersionValue(t *testing.T) {
	shard := newUpgradedShard(t, 30, []string{"north"})
	shard.migrate()
	shard.mustApply(makeCorrection("version-1:INDEX", 3, 1))
	shard.expectSpend(3, false, testValue{"north", 30, 8, false})
	shard.expectSpend(3, false, testValue{"north", 3, 8, false})
	// The corrected file has replaced the entry, which keeps its correction.
	shard.expectSpend(3, false, testValue{"north", 30, 8, false})
}

func TestHospitalsValueIsAddedToOperatorsFirstVersionValue(t *testing.T) {
	value := testValue{"north", 35, 8, false}
	for _, thirdVersionValues := range [][]testValue{nil, {value}} {
		shard := newTestShard(t, 0)
		shard.mustApply(makeEnroll("", policiesByOrder[8], []int{0}, []uint64{30}))
		shard.mustApply(makeEnroll("north", policiesByOrder[8], []int{0}, nil))
		versioned.WriteVersion(shard.store, clusterversion.Third)
		shard.applyShuffled(rand.New(rand.NewPCG(1, 0)), thirdVersionValues)
		shard.migrate()
		shard.expectSpend(65, true, value)
		shard.expectSpend(65, false, testValue{"", 30, 8, false})
	}
}

func TestCorrectionEndsTheWrongTotalsOfSecondVersion(t *testing.T) {
	raised := newUpgradedShard(t, 30, []string{"north"}, testValue{"north", 35, 8, false})
	raised.migrate()
	raised.expectSpend(65, true)
	raised.mustApply(makeCorrection("version-1:INDEX", 0, 1))
	raised.expectSpend(35, false)

	repeated := testValue{"north", 1, 8, false}
	for _, resolve := range []*statev1.ShardCommand{testValue{"north", 25, 8, false}.makeCommand(), makeCorrection("hospital:north:INDEX", 25, 1)} {
		unbounded := newUpgradedShard(t, 0, []string{"north"}, repeated, testValue{"north", 20, 4, false}, repeated)
		// The repetition converts the record at version 3.
		unbounded.mustApply(repeated.makeCommand())
		unbounded.migrate()
		unbounded.expectSpend(math.MaxUint64, true, repeated)
		unbounded.mustApply(resolve)
		unbounded.expectSpend(25, false, repeated)
	}
}

// Such a record cannot be told from one that version 2 wrote.
func TestRepeatedImportFreesAThirdVersionRecordBesideALowerOrder(t *testing.T) {
	shard, north, south := newUpgradedShard(t, 0, nil), testValue{"north", 10, 8, false}, testValue{"south", 20, 8, false}
	for _, command := range []*statev1.ShardCommand{north.makeCommand(), south.makeCommand(), makeEnroll("north", policiesByOrder[4], []int{1}, nil)} {
		shard.mustApply(command)
	}
	shard.migrate()
	shard.expectSpend(math.MaxUint64, true)
	shard.expectSpend(30, false, north)
}

// newSecondVersionRestore has no patient, and lostUnits as the total that a restore of version 2 kept for patient 0.
func newSecondVersionRestore(t *testing.T, lostUnits uint64) *testShard {
	shard := newTestShard(t, 0)
	shard.store.Set([]byte(gapHistoryKey), statestore.Marshal(&statev1.GapHistoryRecord{Gaps: []*statev1.GapRecord{{}}}))
	shard.store.Set(makeLostPatientKey(patient.Digest(makeDigests([]int{0}))), statestore.Marshal(&statev1.LostPatientRecord{PriorSpendUnits: lostUnits}))
	return shard
}

// Version 2 charged the lost total like a transaction, so the ledger cannot list the patient.
func TestCorrectionVoidsAValueDoubledAfterARestore(t *testing.T) {
	shard, values := newSecondVersionRestore(t, 30), []testValue{{"west", 0, 8, false}, {"north", 30, 8, false}}
	for _, value := range values {
		shard.mustApply(value.makeCommand())
	}
	shard.migrate()
	shard.expectSpend(60, false, values...)
	shard.mustApply(makeCorrection("hospital:north:INDEX", 0, 1))
	shard.expectSpend(30, false, values...)
}

func TestNewValueIsAddedToALostTotalOfSecondVersion(t *testing.T) {
	value := testValue{"south", 35, 8, false}
	for _, thirdVersionValues := range [][]testValue{nil, {value}} {
		// North stated the 30, and has not repeated its import.
		shard := newSecondVersionRestore(t, 30)
		versioned.WriteVersion(shard.store, clusterversion.Third)
		for _, earlier := range thirdVersionValues {
			shard.mustApply(earlier.makeCommand())
		}
		shard.migrate()
		shard.expectSpend(65, true, value)
		shard.expectSpend(65, false, testValue{"north", 30, 8, false})
	}
}

// The duplicate's policy allows nothing at the kept token's order, so only the operator's decision can free the person.
func TestCorrectionFreesAPersonWhomSecondVersionMergedAtTheWrongOrder(t *testing.T) {
	makePolicy := func(epsilon float64, order uint32) *pomonav1.Policy {
		capacityUnits := testutil.Must(accounting.ComputeCapacityUnits(epsilon, 1e-7, int(order)))
		return &pomonav1.Policy{Epsilon: epsilon, Delta: 1e-7, Order: order, CapacityUnits: capacityUnits}
	}
	shard, kept, strict := newTestShard(t, 0), makePolicy(8, 5), makePolicy(2, 16)
	shard.mustApply(makeEnroll("north", kept, []int{0}, nil))
	shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true, WithheldUnits: kept.CapacityUnits}))
	shard.migrate()
	repetition := makeMergeUpdate(0, DescribeDuplicates(kept, []*statev1.Balance{{Policy: strict, Statement: &pomonav1.Statement{}}}))
	repetition.GetUpdateMerge().DuplicateEntries = []*statev1.SpendEntrySet{{TokenCount: 1}}
	shard.mustApply(repetition)
	shard.expectRemaining(0)
	shard.mustApply(makeCorrection(withheldEntryID, kept.CapacityUnits-7, 1))
	shard.mustApply(repetition)
	shard.expectRemaining(7)
}

func TestMigrationKeepsEachKindOfTotalInBoundedCommands(t *testing.T) {
	const patientCount, recordCount = 2*maxMigratedSlotCount + 100, maxMigratedRecordCount + 1
	shard, policy := newTestShard(t, 0), policiesByOrder[8]
	declare := func(hospital string, numbers []int, units uint64, isShared bool) *statev1.ShardCommand {
		command := makeEnroll(hospital, policy, numbers, slices.Repeat([]uint64{units}, len(numbers)))
		command.GetEnroll().MergesPriorSpend, command.GetEnroll().SharesPriorSpend = true, isShared
		return command
	}
	numbers := makeRange(patientCount)
	shard.mustApply(makeEnroll("north", policy, numbers[:1000], slices.Repeat([]uint64{5}, 1000)))
	versioned.WriteVersion(shard.store, clusterversion.Third)
	imports := []*statev1.ShardCommand{
		declare("north", numbers[1000:], 7, false), declare("south", numbers[2000:3000], 7, true), declare("west", numbers[:recordCount], 9, false),
	}
	for _, command := range imports {
		shard.mustApply(command)
	}
	expectedUnits := slices.Clone(shard.readBalances(0, patientCount))

	shard.enterFourthVersion()
	shard.mustApply(migrateCommand)
	if reason := shard.apply(imports[0]).Error.GetReason(); reason != apierror.Unavailable || shard.listReviews().UnmigratedCount == 0 {
		t.Errorf("an import during the migration has reason %v with %v, expected UNAVAILABLE and unmigrated patients", reason, shard.listReviews())
	}
	if commandCount := 1 + shard.migrate(); commandCount != 3 {
		t.Errorf("the migration took %d commands, expected 3", commandCount)
	}
	for _, command := range append(imports, declare("north", numbers[:1000], 5, false), migrateCommand) {
		if conflicts := shard.mustApply(command).GetEnrollment().GetConflictPositions(); len(conflicts) > 0 {
			t.Errorf("a repeated import has %d conflicts, expected none", len(conflicts))
		}
	}
	if !slices.Equal(shard.readBalances(0, patientCount), expectedUnits) || len(shard.listReviews().Persons) > 0 {
		t.Errorf("a balance has changed, or persons are listed: %v", shard.listReviews())
	}
	if itemizedCount := shard.itemized.GetCardinality(); itemizedCount != recordCount || shard.declarers.Len()+shard.sharers.Len() > 0 {
		t.Errorf("%d patients have a record, expected only the %d with two spends, and no row of version 3", itemizedCount, recordCount)
	}
}

func TestSpendIDIsAddedToAnEqualFirstVersionValue(t *testing.T) {
	for _, isVoided := range []bool{false, true} {
		shard, expectedUnits := newUpgradedShard(t, 30, []string{"north"}), uint64(60)
		if shard.migrate(); isVoided {
			shard.mustApply(makeCorrection("version-1:INDEX", 0, 1))
			expectedUnits = 30
		}
		joint := testValue{"north", 30, 8, false}.makeCommand()
		joint.GetEnroll().SpendId = "joint"
		shard.mustApply(joint)
		shard.expectSpend(expectedUnits, !isVoided)
	}
}

func TestVoidFirstVersionValueHidesNoValueOfAnotherHospital(t *testing.T) {
	shard := newUpgradedShard(t, 30, []string{"north"}, testValue{"south", 0, 8, false})
	shard.migrate()
	shard.expectSpend(65, true, testValue{"north", 35, 8, false})
	shard.mustApply(makeCorrection("version-1:INDEX", 0, 1))
	shard.expectSpend(65, false, testValue{"south", 30, 8, false})
}

// Version 1 stored the same state whichever hospital stated a value, and whether or not it dropped the other's. So the
// total after south's repetition is the same in both histories, and exact in each once every hospital has repeated.
func TestFirstVersionValueIsExactOnceEveryHospitalHasRepeatedItsFile(t *testing.T) {
	south, north := testValue{"south", 30, 8, false}, testValue{"north", 30, 8, false}
	for expectedUnits, repetitions := range map[uint64][]testValue{30: {south}, 60: {south, north}} {
		shard := newUpgradedShard(t, 30, []string{"north"}, testValue{"south", 0, 8, false})
		shard.migrate()
		shard.expectSpend(30, false, south)
		shard.expectSpend(expectedUnits, false, repetitions...)
	}
}
