package archiver_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const outageText = "the archive cannot be written"

func TestArchiveContinuesThroughCrashesWithoutAnotherSnapshot(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	const batchSize = 10
	// Each node crashes in turn while calls are in progress, and then all do.
	for step, node := range f.LedgerNodes {
		var restart sync.WaitGroup
		restart.Go(func() {
			if err := node.Kill(); err != nil || node.Start() != nil {
				t.Errorf("restart %s: %v", node.Name, err)
			}
		})
		f.enrollPatients(step*batchSize, (step+1)*batchSize)
		restart.Wait()
		testutil.RequireNoError(t, f.WaitUntilReady(f.ctx))
	}
	f.killLedger()
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(t, node.Start())
	}
	f.enrollPatients(3*batchSize, 4*batchSize)
	testutil.RequireNoError(t, f.reservePatient(f.ctx, "large", 1, &pomonav1.Mechanism{NoiseMultiplier: largeCostMultiplier}))
	testutil.RequireNoError(t, f.reservePatient(f.ctx, "sampled", 2, &pomonav1.Mechanism{NoiseMultiplier: smallCostMultiplier, SamplingRate: 0.1}))
	testutil.RequireNoError(t, f.withdrawPatient(f.ctx, 0))
	f.killLedger()

	replayed := f.replayArchive(0, f.GetArchivePath())
	replayed.checkEnrolled(t, 4*batchSize)
	if !replayed.getBalance(0).ConsentWithdrawn || len(replayed.getBalance(1).Holds) != 1 || len(replayed.getBalance(2).Holds) != 1 {
		t.Errorf("balances are %v, %v and %v, expected a withdrawal and two holds", replayed.getBalance(0), replayed.getBalance(1), replayed.getBalance(2))
	}
	for groupID, names := range testutil.Must(f.openArchive(f.GetArchivePath()).ListSnapshots(f.ctx)) {
		// Two leaders of a new group can each have taken the first.
		if names[0].Index > 20 && sharding.GroupID(groupID).GetKind() == pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD {
			t.Errorf("%s has the snapshots %v, expected none after its start", sharding.GroupID(groupID), names)
		}
	}
}

func TestCallsContinueWithEitherLocationAndEachCatchesUp(t *testing.T) {
	directory, bucket := newMount(t), startFaultyBucket(t)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{directory.path, bucket.location}})
	for step, fault := range []struct {
		locationIndex int
		setFault      func(bool)
		expectedError string
	}{
		{0, func(isFailed bool) { directory.setMounted(t, !isFailed) }, "not mounted"},
		{1, bucket.isHung.Store, "no answer"},
		{1, bucket.isFull.Store, "the bucket is full"},
	} {
		fault.setFault(true)
		f.enrollPatients(10*step, 10*step+10)
		testutil.WaitUntil(t, "status has the error "+fault.expectedError, func() bool {
			location := f.getReport().Archive.Locations[fault.locationIndex]
			return strings.Contains(location.Error, fault.expectedError) && location.LagMs > 0
		})
		if problems := strings.Join(f.getReport().Problems, "\n"); strings.Contains(problems, "archive") {
			t.Errorf("problems are %q while one location works", problems)
		}
		fault.setFault(false)
		f.waitUntilCaughtUp()
	}
	f.killLedger()
	for _, location := range []string{directory.path, bucket.location} {
		f.replayArchive(0, location).checkEnrolled(t, 30)
	}
}

func TestLocationWithASlowFirstCheckGetsTheFirstSnapshots(t *testing.T) {
	bucket := startFaultyBucket(t)
	bucket.hasSlowMarker.Store(true)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{t.TempDir(), bucket.location}})
	testutil.WaitUntil(t, "the archive is complete", func() bool { return f.getReport().Archive.IsComplete })
	f.killLedger()
	if namesByGroup := testutil.Must(f.openArchive(bucket.location).ListSnapshots(f.ctx)); len(namesByGroup) != shardCount+2 {
		t.Errorf("the bucket has the snapshots %v, expected one of each of %d groups", namesByGroup, shardCount+2)
	}
}

// waitUntilLeadersGather precedes an outage, because a new leader admits no cost before its first write to the archive.
func (f *fixture) waitUntilLeadersGather() {
	testutil.WaitUntil(f.t, "the leaders have gathered on one node", func() bool {
		groups := f.getReport().Groups
		return !slices.ContainsFunc(groups, func(group health.Group) bool { return group.LeaderNodeID != groups[0].LeaderNodeID })
	})
}

func TestOutageOfEveryLocationLosesNothing(t *testing.T) {
	t.Parallel()
	first, second := newMount(t), newMount(t)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{first.path, second.path}})
	f.waitUntilLeadersGather()
	f.enrollPatients(0, 6)
	kept, duplicate := makeToken(4), makeToken(5)
	testutil.Must(f.operator.MergePatients(f.ctx, &pomonav1.MergePatientsRequest{KeptToken: kept[:], DuplicateToken: duplicate[:]}))
	large, small := &pomonav1.Mechanism{NoiseMultiplier: largeCostMultiplier}, &pomonav1.Mechanism{NoiseMultiplier: smallCostMultiplier}
	for key, number := range map[string]int{"released": 0, "committed": 1, "open": 2} {
		testutil.RequireNoError(t, f.reservePatient(f.ctx, key, number, large))
	}
	first.setMounted(t, false)
	second.setMounted(t, false)
	f.waitForFailures(0)
	f.waitForFailures(1)
	if problems := strings.Join(f.getReport().RoundProblems, "\n"); !strings.Contains(problems, "cannot write its archive") {
		t.Errorf("problems are %q, expected the archive", problems)
	}

	refused := makeToken(6)
	_, err := f.operator.EnrollPatients(f.newBriefContext(), &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: refused[:]})
	testutil.RequireErrorText(t, err, "not mounted")
	testutil.RequireErrorText(t, err, first.path)
	// A hospital gets no cause, in a call's error or in a batch's result.
	for _, err := range []error{
		f.enrollPatient(f.newBriefContext(), 6), f.reservePatient(f.newBriefContext(), "large", 3, large), f.reserveInBatch("batched", 3, large),
	} {
		if testutil.RequireErrorText(t, err, outageText); strings.Contains(err.Error(), first.path) {
			t.Errorf("the hospital's error is %q, expected no location's path", err)
		}
	}
	sampled := &pomonav1.Mechanism{NoiseMultiplier: smallCostMultiplier, SamplingRate: 0.1}
	testutil.RequireErrorText(t, f.reservePatient(f.newBriefContext(), "sampled", 3, sampled), outageText)
	testutil.RequireErrorText(t, f.withdrawPatient(f.newBriefContext(), 5), "repeat the call")
	if openCount := f.getReport().Groups[3].ReservationCount; openCount != 3 {
		t.Errorf("%d transactions are open, expected that the refused ones were not opened", openCount)
	}
	if budget := f.getBudget(3); !f.getBudget(4).ConsentWithdrawn || budget.ReservedUnits != 0 {
		t.Errorf("budgets are %v and %v, expected the kept token's withdrawal, and no hold of a refused call", f.getBudget(4), budget)
	}
	// A refund frees no part of the share.
	answeredCount := 0
	for ; answeredCount <= 10; answeredCount++ {
		key := fmt.Sprint("small-", answeredCount)
		if err := f.reservePatient(f.newBriefContext(), key, 2, small); err != nil {
			testutil.RequireErrorText(t, err, outageText)
			break
		}
		testutil.Must(f.hospital.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: key}))
	}
	if answeredCount < 1 || answeredCount > 10 {
		t.Errorf("%d transactions of a tenth of the share were answered, expected 1 to 10", answeredCount)
	}
	testutil.Must(f.hospital.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: "released"}))
	testutil.Must(f.hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: "committed"}))
	testutil.WaitUntil(t, "the shards settle", func() bool { return f.getReport().Groups[3].UnsettledDecisionCount == 0 })

	// The nodes restart, so only their logs have what the archive lacks.
	f.killLedger()
	first.setMounted(t, true)
	second.setMounted(t, true)
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(t, node.Start())
	}
	f.enrollPatients(6, 16)
	f.killLedger()
	replayed := f.replayArchive(0, first.path, second.path)
	replayed.checkEnrolled(t, 16)
	released, committed := replayed.getBalance(0), replayed.getBalance(1)
	if !replayed.getBalance(4).ConsentWithdrawn || released.RemainingUnits != capacityUnits || len(committed.Holds) > 0 ||
		committed.RemainingUnits == capacityUnits {
		t.Errorf("balances are %v, %v and %v, expected a withdrawal, a refund and a charge", replayed.getBalance(4), released, committed)
	}
}

func TestFirstSmallTransactionOfATermContinuesInAnOutage(t *testing.T) {
	t.Parallel()
	directory := newMount(t)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{directory.path}})
	f.waitUntilLeadersGather()
	f.enrollPatients(0, 2)
	f.waitUntilCaughtUp()
	directory.setMounted(t, false)
	f.waitForFailures(0)
	// The withdrawal is an unarchived entry of the current term, which precedes the hold.
	testutil.RequireErrorText(t, f.withdrawPatient(f.newBriefContext(), 0), "repeat the call")
	for number := range 2 {
		mechanism := &pomonav1.Mechanism{NoiseMultiplier: smallCostMultiplier}
		testutil.RequireNoError(t, f.reservePatient(f.newBriefContext(), fmt.Sprint("small-", number), number, mechanism))
	}
}

func TestFenceStopsEveryNodeAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.enrollPatients(0, 1)
	testutil.RequireNoError(t, f.openArchive(f.GetArchivePath()).Locations[0].WriteFence(f.ctx, ""))
	if err := f.withdrawPatient(f.newBriefContext(), 0); err == nil {
		t.Error("a withdrawal was acknowledged after the fence")
	}
	for _, node := range f.LedgerNodes {
		testutil.WaitUntil(t, node.Name+" exits", func() bool { return node.CheckFailure() != nil })
		testutil.RequireErrorText(t, node.CheckFailure(), archive.ErrFenced.Error())
	}
	// The cluster's cleanup expects no failed process.
	testutil.RequireNoError(t, os.Remove(filepath.Join(f.GetArchivePath(), "control", "fence.0")))
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(t, node.Start())
	}
	testutil.RequireNoError(t, f.WaitUntilReady(f.ctx))
}

func TestLedgerTakesSnapshotsAndPrunesBehindThem(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{SnapshotIntervalS: 1})
	listSegments := func() []string {
		return testutil.Must(filepath.Glob(filepath.Join(f.GetArchivePath(), "log-0", "[0-9]*")))
	}
	firstSegments, patientCount := listSegments(), 0
	testutil.WaitUntil(t, "the first segments are pruned", func() bool {
		f.enrollPatients(patientCount, patientCount+1)
		patientCount++
		return !slices.Contains(listSegments(), firstSegments[len(firstSegments)-1])
	})
	f.killLedger()
	f.replayArchive(0, f.GetArchivePath()).checkEnrolled(t, patientCount)
	for groupID, names := range testutil.Must(f.openArchive(f.GetArchivePath()).ListSnapshots(f.ctx)) {
		if len(names) > 5 {
			t.Errorf("%s has %d snapshots, expected 2 and those since the last pruning", sharding.GroupID(groupID), len(names))
		}
	}
}

func TestLedgerOutgrowsTheDamageOfEveryObject(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{SnapshotIntervalS: 1})
	f.enrollPatients(0, 10)
	for _, pattern := range []string{"control/record*", "log-*/[0-9]*", "snapshots-*/[0-9]*", "chunks-*/[0-9]*"} {
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(f.GetArchivePath(), pattern))) {
			// The ledger may have pruned it.
			_ = os.Truncate(path, 100)
		}
	}
	source := f.openArchive(f.GetArchivePath())
	damageTimeUnixMs := time.Now().UnixMilli()
	// A snapshot that was being written escapes the damage, and can precede a damaged segment.
	testutil.WaitUntil(t, "the record is intact, and each group has an intact snapshot from after the damage", func() bool {
		control, err := source.Locations[0].ReadControl(f.ctx, f.key)
		for groupID, names := range testutil.Must(source.ListSnapshots(f.ctx)) {
			snapshot, readErr := source.ReadSnapshot(f.ctx, names[0])
			for _, chunk := range snapshot.GetGroup().GetChunks() {
				_, chunkErr := source.ReadChunk(f.ctx, groupID, chunk)
				readErr = errors.Join(readErr, chunkErr)
			}
			if readErr != nil || snapshot.TimeUnixMs <= damageTimeUnixMs {
				return false
			}
		}
		return err == nil && control.Records[""] != nil
	})
	f.enrollPatients(10, 20)
	f.killLedger()
	f.replayArchive(0, f.GetArchivePath()).checkEnrolled(t, 20)
}

func TestLocationsAreAddedAndRemovedWithoutLoss(t *testing.T) {
	t.Parallel()
	first, second, third := newMount(t), newMount(t), t.TempDir()
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{first.path}})
	updateArchive := func(request *pomonav1.UpdateArchiveRequest) error {
		_, err := f.operator.UpdateArchive(f.ctx, request)
		return err
	}
	discoverNames := func(start string) (names []string) {
		for _, location := range archive.DiscoverLocations(f.ctx, f.key, "", f.openArchive(start).Locations, objectstore.Open).Locations {
			names = append(names, location.Name)
		}
		return names
	}
	f.enrollPatients(0, 5)
	if warnings := strings.Join(f.getReport().Warnings, "\n"); !strings.Contains(warnings, "one location") {
		t.Errorf("warnings are %q, expected the single location", warnings)
	}
	testutil.RequireErrorText(t, updateArchive(&pomonav1.UpdateArchiveRequest{RemovedLocation: first.path}), "has 0 locations")
	testutil.RequireErrorText(t, updateArchive(&pomonav1.UpdateArchiveRequest{AddedLocation: first.target}), "or a copy of it")
	testutil.RequireErrorText(t, updateArchive(&pomonav1.UpdateArchiveRequest{MaxUnarchivedShare: new(0.5)}), "expected 0 to 0.01")

	for range 2 {
		testutil.RequireNoError(t, updateArchive(&pomonav1.UpdateArchiveRequest{AddedLocation: second.path}))
	}
	if names := discoverNames(first.path); !slices.Equal(names, []string{first.path, second.path}) {
		t.Errorf("a restore from the first location finds %v", names)
	}
	f.enrollPatients(5, 10)
	testutil.RequireNoError(t, updateArchive(&pomonav1.UpdateArchiveRequest{RemovedLocation: first.path}))
	if names := discoverNames(first.path); !slices.Equal(names, []string{second.path}) {
		t.Errorf("a restore from the removed location finds %v", names)
	}
	f.replayArchive(0, second.path).checkEnrolled(t, 10)

	// The only location is destroyed, so new snapshots are all that a restore can start from.
	second.setMounted(t, false)
	replacement := &pomonav1.UpdateArchiveRequest{RemovedLocation: second.path, AddedLocation: third, MaxUnarchivedShare: new(0.0)}
	testutil.RequireErrorText(t, updateArchive(replacement), "not mounted")
	replacement.IsLost = true
	testutil.RequireNoError(t, updateArchive(replacement))
	f.enrollPatients(10, 15)
	testutil.WaitUntil(t, "every group has a snapshot in the new location", func() bool {
		return len(testutil.Must(f.openArchive(third).ListSnapshots(f.ctx))) == shardCount+2
	})
	testutil.RequireNoError(t, f.reservePatient(f.ctx, "small", 0, &pomonav1.Mechanism{NoiseMultiplier: smallCostMultiplier}))
	f.killLedger()
	replayed := f.replayArchive(0, third)
	if replayed.checkEnrolled(t, 15); len(replayed.getBalance(0).Holds) != 1 {
		t.Errorf("balance is %v, expected that a small hold is archived at share 0", replayed.getBalance(0))
	}
}

func TestNodeWithAnotherKeyWritesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	testutil.RequireNoError(t, os.WriteFile(f.GetArchiveKeyPath(), testutil.Must(repository.GenerateKey()), 0o600))
	testutil.RequireNoError(t, f.LedgerNodes[0].Restart())
	testutil.WaitUntil(t, "status names the key", func() bool {
		return strings.Contains(strings.Join(f.getReport().Problems, "\n"), "key_file differs")
	})
	f.killLedger()
	f.replayArchive(0, f.GetArchivePath())
}

func TestNodeWithoutLocationsRefusesBeforeItChangesAnything(t *testing.T) {
	t.Parallel()
	cluster := testutil.Must(localcluster.Open(localcluster.Options{Directory: t.TempDir()}))
	defer cluster.Close()
	node := cluster.LedgerNodes[0]
	var file config.File
	testutil.RequireNoError(t, config.DecodeTOML(testutil.Must(os.ReadFile(node.ConfigPath)), &file))
	file.Ledger.Archive = nil
	testutil.RequireNoError(t, os.WriteFile(node.ConfigPath, testutil.Must(file.EncodeTOML()), 0o600))
	for _, verb := range []string{"init", "run"} {
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "ledger", verb, "--config", node.ConfigPath).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "has no ledger.archive.locations") || !config.IsMissingFile(node.DataDirectory) {
			t.Errorf("ledger %s has error %v and output %q, expected a refusal and no data directory", verb, err, output)
		}
	}
}
