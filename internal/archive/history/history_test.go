package history

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var seedCount = flag.Uint64("seeds", 1, "the number of random histories to compare")

// smallWindow has segments of 2 records, and so indexes of 32 and 512.
var smallWindow = Window{RecordCount: 64}

// The group starts with the records of earlier versions, which are unsalted and restricted. The sealer crashes at random
// calls, locations fail and lose writes, and a restore moves the sequence numbers.
func TestSealedGroupAnswersLikeOneThatSealedNothing(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newTwins(t, seed, 2, Window{RecordCount: 32 << (seed % 3)})
			f.createStudies()
			f.runRandomCommands(100)
			f.setSaltKey()
			f.enterVersion(clusterversion.Third)
			f.runRandomCommands(200)
			f.enterVersion(clusterversion.Current)
			for step := range 10 {
				f.runRandomCommands(60)
				if step == 4 {
					f.apply(&statev1.RestoreGroup{RestoreId: "restore", FirstSequence: 1 << 40})
					f.undecided, f.pendingRounds = nil, map[string]*pomonav1.AttemptID{}
					f.advanceClock(0)
					for _, study := range studies {
						f.apply(&statev1.SetStudyState{Study: study, State: pomonav1.StudyState_STUDY_STATE_RUNNING})
					}
				}
				faulty := f.locations[f.random.IntN(2)]
				faulty.isDown, faulty.losesWrites, f.remainingCallCount = f.random.IntN(8) == 0, f.random.IntN(8) == 0, 1+f.random.IntN(150)
				_ = f.runSealer()
				faulty.isDown, faulty.losesWrites, f.remainingCallCount = false, false, -1
				if f.restart(); step == 2 {
					f.compareAnswers()
				}
			}
			testutil.RequireNoError(t, f.runSealer())
			state := f.getState()
			if storedCount := state.RecordCount - state.Sealed.DroppedPosition; storedCount < f.sealer.Window.RecordCount ||
				storedCount > f.sealer.Window.RecordCount*9/8 || seed == 0 && state.Sealed.Roots[0].Level < 2 {
				t.Errorf("the group stores %d records under the roots %v, expected the window of %d", storedCount, state.Sealed.Roots, f.sealer.Window.RecordCount)
			}
			// Either location alone has everything that was dropped.
			f.locations = f.locations[seed%2:][:1]
			f.restart()
			f.compareAnswers()
		})
	}
}

func TestStoredStateIsBoundedByTheWindow(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, Window{RecordCount: 128}).start()
	var keyCounts []int
	for range 2 {
		for range 6 {
			f.runRandomCommands(150)
			f.apply(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Cursor: f.getState().FloorSequence}}})
		}
		testutil.RequireNoError(t, f.runSealer())
		f.restart()
		// These keys have no time, so each leaves its digest. TestKeysWithATimeTakeNoSpace has the others.
		keyCounts = append(keyCounts, len(f.sealing.store)-f.countRememberedKeys())
	}
	if keyCounts[1] > keyCounts[0]*5/4 || keyCounts[1] > len(f.plain.store)/3 {
		t.Errorf("the group has %v keys, and one that seals nothing has %d", keyCounts, len(f.plain.store))
	}
}

func TestNothingIsDroppedWithoutTwoCopiesOrWithinTheWindow(t *testing.T) {
	for name, testCase := range map[string]struct {
		locationCount int
		change        func(*twins)
	}{
		"one location":        {1, func(*twins) {}},
		"a failed location":   {2, func(f *twins) { f.locations[1].isDown = true }},
		"an emptied one":      {2, func(f *twins) { clear(f.locations[0].objects) }},
		"a recent record":     {2, func(f *twins) { f.sealer.Window.MinAge = time.Hour }},
		"no intact segment":   {2, func(f *twins) { f.damageObject("segment", 0, 1) }},
		"one damaged index":   {2, func(f *twins) { f.damageObject("index", 1) }},
		"a repair that fails": {2, func(f *twins) { f.damageObject("segment", 1); f.locations[1].losesWrites = true }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newTwins(t, 1, testCase.locationCount, Window{RecordCount: 64, MinAge: time.Hour}).start()
			f.runRandomCommands(300)
			testutil.RequireNoError(t, f.runSealer())
			f.sealer.Window.MinAge = 0
			testCase.change(f)
			_ = f.runSealer()
			if sealed := f.getState().Sealed; len(sealed.Roots) < 2 || sealed.DroppedPosition > 0 || sealed.DroppedSequence > 0 {
				t.Errorf("the sealed history is %v, expected roots and nothing dropped", sealed)
			}
			// A search falls back to the group's own records.
			f.compareAnswers()
		})
	}
}

func TestRecordStaysUntilEveryShardHasSettledIt(t *testing.T) {
	t.Parallel()
	const settledCount, stoppedShard = 40, 1
	f := newTwins(t, 1, 2, smallWindow).start()
	// The running shard lags by one decision, as under load, so no step finds its queue empty.
	commitTransactions := func(count int) {
		for range count {
			f.apply(&statev1.Commit{Subject: f.reserveTransaction(f.makeOpening(fmt.Sprint("key-", f.lastID)), patient.NewSet(1))})
			f.apply(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Cursor: f.getState().Queues[0].EndPosition - 1}}})
			testutil.RequireNoError(t, f.runSealerSteps())
		}
	}
	commitTransactions(settledCount)
	open := f.makeOpening("unsettled")
	open.Shards = []uint32{0, stoppedShard}
	f.apply(&statev1.Commit{Subject: f.reserveTransaction(open, patient.NewSet(1))})
	commitTransactions(150)
	if position := f.getState().Sealed.DroppedPosition; position == 0 || position > settledCount {
		t.Errorf("%d records are dropped during the outage, expected 1 to %d", position, settledCount)
	}
	// A new leader has not seen the earlier states.
	f.sealer = &Sealer{Query: f.sealer.Query, Propose: f.sealer.Propose, OpenStore: f.sealer.OpenStore, Window: f.sealer.Window}
	commitTransactions(10)
	if result := f.apply(open); result.Outcome.GetState() != pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED {
		t.Errorf("the retry of the unsettled key has the result %v, expected its commit", result)
	}

	f.apply(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Shard: stoppedShard, Cursor: 1}}})
	commitTransactions(2)
	if position := f.getState().Sealed.DroppedPosition; position <= settledCount {
		t.Errorf("%d records are dropped after the settlement, expected more than %d", position, settledCount)
	}
}

// damageObject alters the oldest object of a kind in some locations, and returns its name.
func (f *twins) damageObject(kind string, locationNumbers ...int) (name string) {
	name = f.locations[0].findName(kind)
	for _, number := range locationNumbers {
		object := slices.Clone(f.locations[number].objects[name])
		object[len(object)-1] ^= 1
		f.locations[number].objects[name] = object
	}
	return name
}

func TestGroupRefusesToDropRecordsThatDifferFromTheCopy(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	f.runRandomCommands(400)
	var commands []*statev1.DropHistory
	propose := f.sealer.Propose
	f.sealer.Propose = func(ctx context.Context, command *statev1.DecisionCommand) error {
		drop := command.GetDropHistory()
		if drop == nil {
			return propose(ctx, command)
		}
		before := f.sealing.store.Clone()
		for _, change := range []func(*statev1.DropHistory){
			func(wrong *statev1.DropHistory) { wrong.LastSha256[0]++ }, func(wrong *statev1.DropHistory) { wrong.AccessSha256[0]++ },
			func(wrong *statev1.DropHistory) { wrong.EndPosition++ }, func(wrong *statev1.DropHistory) { wrong.EndSequence += 1000 },
		} {
			wrong := proto.CloneOf(drop)
			change(wrong)
			if _, err := f.applyToSealing(wrong); err == nil || !reflect.DeepEqual(f.sealing.store, before) {
				t.Fatalf("%v has the error %v or an effect, expected only %v to succeed", wrong, err, drop)
			}
		}
		commands = append(commands, drop)
		return propose(ctx, command)
	}
	testutil.RequireNoError(t, f.runSealer())
	// Delayed commands change nothing.
	before := f.sealing.store.Clone()
	for _, command := range commands {
		_, _ = f.applyToSealing(command)
	}
	for _, root := range f.getState().Sealed.Roots {
		_, _ = f.applyToSealing(&statev1.SealHistory{Root: root})
	}
	if len(commands) == 0 || !reflect.DeepEqual(f.sealing.store, before) {
		t.Errorf("repeating %d commands has changed the group", len(commands))
	}
}

func TestDamageIsNamedAndRepaired(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	f.runRandomCommands(400)
	testutil.RequireNoError(t, f.runSealer())
	intact, roots := maps.Clone(f.locations[0].objects), f.getState().Sealed.Roots
	altered, missing, replaced := f.damageObject("segment", 0), f.locations[1].findName("part"), f.locations[0].findName("index")
	delete(f.locations[1].objects, missing)
	f.locations[0].objects[replaced] = intact[missing]
	if f.compareAnswers(); f.damagedCount == 0 {
		t.Error("the reader has reported no damage")
	}

	var reports []string
	check := Check{ReadsAll: true, Repairs: true, ReportDamage: func(err error) { reports = append(reports, err.Error()) }}
	testutil.RequireNoError(t, f.openStore(0).CheckTree(t.Context(), roots, check))
	expected := []string{
		"archive location location-0: the history object " + replaced + " is altered or damaged",
		"archive location location-0: the history object " + altered + " is altered or damaged",
		"archive location location-1: the history object " + missing + " is missing",
	}
	if !slices.Equal(reports, expected) {
		t.Errorf("the reports are %q, expected %q", reports, expected)
	}
	f.locations = append(f.locations, &memoryLocation{objects: map[string][]byte{}})
	testutil.RequireNoError(t, f.openStore(0).CheckTree(t.Context(), roots, Check{Repairs: true}))
	for number, location := range f.locations {
		if !reflect.DeepEqual(location.objects, intact) {
			t.Errorf("location %d differs from the intact one", number)
		}
	}

	f.damageObject("segment", 0, 1, 2)
	if err := f.openStore(0).CheckTree(t.Context(), roots, check); !errors.Is(err, ErrLost) || !strings.Contains(err.Error(), altered) {
		t.Errorf("the error is %v, expected the loss of %s", err, altered)
	}
	f.restart()
	_, err := f.querySealing(t.Context(), makeQuery(&pomonav1.ListAuditRecordsRequest{}))
	testutil.RequireErrorText(t, err, altered)
}

func TestMergesSearchCanSkipALostObject(t *testing.T) {
	for _, kind := range []string{"segment", "index", "part"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := newTwins(t, 1, 2, smallWindow).start()
			f.runRandomCommands(400)
			testutil.RequireNoError(t, f.runSealer())
			query := &statev1.ListAccessRecords{AnyPatientIndexes: []uint32{hotPatient, 20, widePatient}}
			all := testutil.Must(listAccessLog(t.Context(), f.queryPlain, query)).Records
			for name := range maps.Clone(f.locations[0].objects) {
				// These are the objects of the first root.
				if strings.Contains(name, "."+kind+".00000000000") {
					delete(f.locations[0].objects, name)
					delete(f.locations[1].objects, name)
				}
			}
			f.restart()
			unconfirmed := &statev1.ListAccessRecords{AnyPatientIndexes: query.AnyPatientIndexes, SkipsLost: true}
			if _, err := listAccessLog(t.Context(), f.querySealing, unconfirmed); err == nil || errors.Is(err, ErrLost) {
				t.Errorf("the error is %v before any check has confirmed the loss, expected an unavailable history", err)
			}
			lostNames := map[string]bool{}
			_ = f.openStore(0).CheckTree(t.Context(), f.getState().Sealed.Roots, Check{ReadsAll: true, ReportLoss: func(loss Loss) { lostNames[loss.GetName()] = true }})
			f.reader.IsLost = func(_ uint32, name string) bool { return lostNames[name] }
			if _, err := listAccessLog(t.Context(), f.querySealing, query); !errors.Is(err, ErrLost) || apierror.GetReason(err) != apierror.Unavailable {
				t.Errorf("the error is %v, expected an unavailable history that is lost", err)
			} else {
				// The service finds the cause, which it hides from hospitals, by this text.
				testutil.RequireErrorText(t, err, "the sealed history of decision group 0 cannot be read: ")
			}

			query.SkipsLost = true
			found := testutil.Must(listAccessLog(t.Context(), f.querySealing, query)).Records
			if isUnknown := func(record *pomonav1.AccessRecord) bool {
				return !slices.ContainsFunc(all, func(other *pomonav1.AccessRecord) bool { return proto.Equal(record, other) })
			}; len(found) >= len(all) || len(found) < len(all)-32 || slices.ContainsFunc(found, isUnknown) {
				t.Errorf("the search has found %d of %d records, expected all but some of one root's 32", len(found), len(all))
			}
			// A node that has confirmed no loss yet does so in one search.
			var confirmedNames sync.Map
			f.restart()
			f.reader.IsLost = func(_ uint32, name string) bool {
				_, isConfirmed := confirmedNames.Load(name)
				return isConfirmed
			}
			f.reader.CheckObject = func(ctx context.Context, _ uint32, object *statev1.HistoryObject) {
				check := Check{ReadsParts: true, ReportLoss: func(loss Loss) { confirmedNames.Store(loss.GetName(), true) }}
				_ = f.openStore(0).CheckTree(ctx, []*statev1.HistoryObject{object}, check)
			}
			if response, err := listAccessLog(t.Context(), f.querySealing, query); err != nil || len(response.Records) != len(found) {
				t.Errorf("the first search has found %d records with the error %v, expected %d", len(response.GetRecords()), err, len(found))
			}
			f.locations[0].isDown = true
			if _, err := listAccessLog(t.Context(), f.querySealing, query); err == nil {
				t.Error("the search has skipped an object that a failed location may have, expected an error")
			}
		})
	}
}

func TestOnlyRootsWithoutDroppedRecordsAreUnsealed(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	f.runRandomCommands(400)
	testutil.RequireNoError(t, f.runSealer())
	sealed := f.getState().Sealed
	stored := decision.ListStoredRoots(sealed)
	if len(stored) == 0 || sealed.DroppedPosition == 0 {
		t.Fatalf("the sealed history is %v, expected roots with and without dropped records", sealed)
	}
	for index, root := range sealed.Roots[:len(sealed.Roots)-len(stored)+1] {
		if _, err := f.applyToSealing(&statev1.UnsealHistory{Root: root}); (err == nil) != (root == stored[0]) {
			t.Errorf("the error for root %d is %v, expected one unless it is the first that is stored", index, err)
		}
	}
	f.restart()
	f.compareAnswers()
	f.runRandomCommands(200)
	testutil.RequireNoError(t, f.runSealer())
	f.compareAnswers()
}

// The sealer can run between the copy to an added location and the UnsealHistory that follows it.
func TestRootWithALostSegmentStaysStoredAfterACopy(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 1, smallWindow).start()
	f.commitKeys(makeKeyWithoutTime)
	testutil.RequireNoError(t, f.runSealer())
	maps.DeleteFunc(f.locations[0].objects, func(name string, _ []byte) bool { return strings.Contains(name, ".segment.000000000010.") })
	f.locations = append(f.locations, &memoryLocation{objects: map[string][]byte{}})
	roots := f.getState().Sealed.Roots
	if err := f.openStore(0).CheckTree(t.Context(), roots, Check{Repairs: true}); !errors.Is(err, ErrLost) {
		t.Fatalf("the copy's error is %v, expected a loss", err)
	}
	if err := f.runSealer(); !errors.Is(err, ErrLost) {
		t.Errorf("the sealer's error is %v, expected the loss", err)
	}
	testutil.Must(f.applyToSealing(&statev1.UnsealHistory{Root: roots[0]}))
	testutil.RequireNoError(t, f.runSealer())
	if position := f.getState().Sealed.DroppedPosition; position <= 10 {
		t.Errorf("dropped_position is %d, expected it past the lost segment", position)
	}
	f.compareAnswers()
}

func TestRarePatientReadsFewObjects(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	for number := range patient.Index(1100) {
		f.apply(&statev1.Commit{Subject: f.reserveTransaction(f.makeOpening(fmt.Sprint(number)), patient.NewSet(number))})
	}
	testutil.RequireNoError(t, f.runSealer())
	f.locations[0].readCount = 0
	f.compareAccessLog(&statev1.ListAccessRecords{PatientIndex: new(uint32(700))})
	// Each of 4 roots and one index below has a descriptor and a part, and one segment has the patient.
	if readCount := f.locations[0].readCount; readCount != 11 {
		t.Errorf("the search has read %d of %d objects, expected 11", readCount, len(f.locations[0].objects))
	}
}

func TestLargePatientSetsEndASegment(t *testing.T) {
	t.Parallel()
	f, large := newTwins(t, 1, 2, Window{RecordCount: 128}).start(), patient.NewSet()
	for index := patient.Index(0); index < 1<<23; index += 15 {
		large.Add(index)
	}
	for number := range 200 {
		patients := patient.NewSet(hotPatient)
		if number < 8 {
			patients = large
		}
		f.apply(&statev1.Commit{Subject: f.reserveTransaction(f.makeOpening(fmt.Sprint(number)), patients)})
	}
	testutil.RequireNoError(t, f.runSealer())
	if sealed := f.getState().Sealed; sealed.Roots[0].EndPosition != 56 || sealed.DroppedPosition == 0 {
		t.Errorf("the sealed history is %v, expected 4 segments of 2 records and 12 of 4", sealed)
	}
	f.compareAnswers()
}

func TestOldRoundIsNeverChargedAgain(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	var commits []*statev1.Commit
	for len(commits) < 3 {
		if commit := f.advanceStudy(studies[0]); commit != nil {
			commits = append(commits, commit)
		}
	}
	for range 200 {
		f.reserveRandomTransaction()
		f.endRandomTransaction()
	}
	f.advanceClock(1000)
	f.advanceClock(1000)
	testutil.RequireNoError(t, f.runSealer())
	f.restart()
	before := f.sealing.store.Clone()
	for _, commit := range commits[:2] {
		for _, retry := range []proto.Message{commit, &statev1.Admit{Subject: commit.Subject, Final: true}, &statev1.ReleaseModel{Attempt: commit.Subject.GetAttempt()}} {
			if _, err := f.applyToSealing(retry); apierror.GetReason(err) != apierror.Stale || !strings.Contains(err.Error(), "only the archive") {
				t.Errorf("the error of %v is %v, expected a stale attempt", retry, err)
			}
		}
	}
	if f.restart(); !reflect.DeepEqual(f.sealing.store, before) {
		t.Error("a retry has changed the group")
	}
	// The last round is charged and not released, and its commit is dropped.
	f.apply(commits[2])
	f.advanceStudy(studies[0])
	f.compareAnswers()
}

func makeUUIDv7(keyTime time.Time, number int) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", keyTime.UnixMilli()>>16, keyTime.UnixMilli()&0xffff, number)
}

func TestKeysOutsideTheWindow(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, Window{RecordCount: 64, MinAge: 24 * time.Hour}).start()
	startTime := f.now
	timed, ahead, farAhead := makeUUIDv7(f.now, 1), makeUUIDv7(f.now.Add(11*time.Hour), 2), makeUUIDv7(f.now.Add(1000*time.Hour), 3)
	openings := map[string]*statev1.OpenTransaction{}
	for number, key := range append([]string{timed, ahead, farAhead, "plain"}, make([]string, 200)...) {
		if key == "" {
			key = fmt.Sprint(number)
		}
		openings[key] = f.makeOpening(key)
		f.apply(&statev1.Commit{Subject: f.reserveTransaction(openings[key], patient.NewSet(1))})
	}
	f.now = f.now.Add(24 * time.Hour)
	testutil.RequireNoError(t, f.runSealer())
	f.restart()

	f.apply(openings["203"])
	for _, open := range []*statev1.OpenTransaction{
		openings[timed], openings[ahead], openings[farAhead], openings["plain"], f.makeOpening(strings.ToUpper(makeUUIDv7(startTime, 10))),
	} {
		if _, err := f.applyToSealing(open); apierror.GetReason(err) != apierror.Stale || !strings.Contains(err.Error(), "window of keys") {
			t.Errorf("the error for key %s is %v, expected a refusal", open.Id.Key, err)
		}
	}
	// A key of a wrong clock does not make the group refuse recent keys.
	f.apply(f.makeOpening(makeUUIDv7(f.now.Add(-11*time.Hour), 11)))
	f.compareQuery(decision.MakeTransactionSubject(openings["plain"].Id))
}

// hungLocation counts its reads, each of which would cost a caller a timeout.
type hungLocation struct {
	*memoryLocation

	readCount atomic.Int64
}

func (location *hungLocation) GetObject(context.Context, string) ([]byte, error) {
	location.readCount.Add(1)
	return nil, context.DeadlineExceeded
}

func TestQueryAvoidsALocationThatFailsWhileItRuns(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	f.runRandomCommands(400)
	testutil.RequireNoError(t, f.runSealer())
	hung := &hungLocation{memoryLocation: f.locations[0]}
	f.reader = NewReader(func(decisionGroup uint32) Store {
		store := f.openStore(decisionGroup)
		if store.Locations[0].Store = hung; hung.readCount.Load() > 0 {
			slices.Reverse(store.Locations)
		}
		return store
	}, func(uint32, *statev1.HistoryObject) {})
	f.compareQuery(&pomonav1.ListAuditRecordsRequest{})
	if readCount := hung.readCount.Load(); readCount != 1 {
		t.Errorf("the failed location was read %d times, expected 1", readCount)
	}
}
