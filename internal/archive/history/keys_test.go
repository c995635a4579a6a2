package history

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// commitKeys commits 100 transactions, which is more than smallWindow keeps.
func (f *twins) commitKeys(makeKey func(number int) string) (openings []*statev1.OpenTransaction) {
	for range 100 {
		open := f.makeOpening(makeKey(len(f.transactions)))
		f.apply(&statev1.Commit{Subject: f.reserveTransaction(open, patient.NewSet(1))})
		openings = append(openings, open)
	}
	return openings
}

// checkRetries requires that each of openings is answered with its commit, or refused, by the group itself.
func (f *twins) checkRetries(openings []*statev1.OpenTransaction) {
	f.t.Helper()
	for _, open := range openings {
		result, err := f.applyToSealing(open)
		if result.Reservation != nil || err != nil && (apierror.GetReason(err) != apierror.Stale || !strings.Contains(err.Error(), "window of keys")) {
			f.t.Fatalf("the retry of key %s has the result %v, expected its commit or a refusal", open.Id.Key, result)
		}
		if len(patient.FindTokens(fmt.Sprint(err))) > 0 {
			f.t.Fatalf("the error is %v, expected none with the form of a token", err)
		}
	}
}

func (f *twins) countRememberedKeys() (count int) {
	f.sealing.store.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

func makeKeyWithoutTime(number int) string {
	if number%2 == 0 {
		return fmt.Sprintf("%x", hashContent(fmt.Append(nil, number)))
	}
	return fmt.Sprint("key-", number)
}

func TestDroppedKeyOpensNoSecondTransaction(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow)
	f.enterVersion(clusterversion.Fourth)
	f.setSaltKey()
	openings := f.commitKeys(makeKeyWithoutTime)
	testutil.RequireNoError(t, f.runSealer())
	if dropped, count := f.getState().Sealed.DroppedPosition, f.countRememberedKeys(); dropped == 0 || count > 0 {
		t.Fatalf("version 4 has dropped %d records and stored %d keys, expected some and none", dropped, count)
	}

	f.enterVersion(clusterversion.Fifth)
	openings = append(openings, f.commitKeys(makeKeyWithoutTime)...)
	testutil.RequireNoError(t, f.runSealer())
	f.restart()
	f.checkRetries(openings)
	if dropped, count := f.getState().Sealed.DroppedPosition, f.countRememberedKeys(); uint64(count) != dropped {
		t.Errorf("the group has stored %d keys, expected one for each of %d dropped records", count, dropped)
	}
	if _, found := f.sealing.group.SearchTransaction(openings[0].Id); !found {
		t.Error("SearchTransaction has not found a dropped key, so its opening would skip the search")
	}
	ofOtherHospital := proto.CloneOf(openings[1])
	ofOtherHospital.Id.Hospital = "other"
	f.apply(ofOtherHospital)
}

// A replica that has not restarted skips the lookups that the coordinator's search has made.
func TestKeyThatIsRememberedAfterItsSearchIsRefused(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow)
	f.enterVersion(clusterversion.Fourth)
	open := f.commitKeys(makeKeyWithoutTime)[1]
	testutil.RequireNoError(t, f.runSealer())
	f.enterVersion(clusterversion.Fifth)
	f.restart()
	searchedRecordCount, found := f.sealing.group.SearchTransaction(open.Id)
	if found {
		t.Fatal("SearchTransaction has found a key that version 4 dropped, expected it to be forgotten")
	}
	testutil.RequireNoError(t, f.runSealer())
	open.Granted = &statev1.GrantedOpening{SearchedRecordCount: searchedRecordCount}
	f.checkRetries([]*statev1.OpenTransaction{open})
}

func TestLostObjectKeepsNoOtherKeyFromBeingRemembered(t *testing.T) {
	for kind, lostCount := range map[string]int{"segment": 2, "index": 32} {
		f := newTwins(t, 1, 2, smallWindow)
		f.enterVersion(clusterversion.Fourth)
		f.commitKeys(makeKeyWithoutTime)
		f.commitKeys(makeKeyWithoutTime)
		testutil.RequireNoError(t, f.runSealer())
		f.enterVersion(clusterversion.Fifth)
		for _, location := range f.locations {
			maps.DeleteFunc(location.objects, func(name string, _ []byte) bool { return strings.Contains(name, "."+kind+".000000000032.") })
		}
		f.locations[1].isDown = true
		if _ = f.runSealer(); decision.CountForgottenRecords(f.getState().Sealed) != uint64(32+lostCount) {
			t.Errorf("the sealed history is %v, expected a stop at the %s that a failed location may have", f.getState().Sealed, kind)
		}
		f.locations[1].isDown = false
		testutil.RequireNoError(t, f.runSealer())
		if sealed, count := f.getState().Sealed, f.countRememberedKeys(); decision.CountForgottenRecords(sealed) > 0 || count != int(sealed.DroppedPosition)-lostCount {
			t.Errorf("the group has %d keys and the sealed history %v, expected all but the %d of the lost %s", count, sealed, lostCount, kind)
		}
	}
}

func TestKeyInALostSegmentOfFourthVersionOpensNoSecondTransaction(t *testing.T) {
	f := newTwins(t, 1, 2, smallWindow)
	f.enterVersion(clusterversion.Fourth)
	openings := f.commitKeys(makeKeyWithoutTime)
	testutil.RequireNoError(t, f.runSealer())
	f.enterVersion(clusterversion.Fifth)
	for _, location := range f.locations {
		maps.DeleteFunc(location.objects, func(name string, _ []byte) bool { return strings.Contains(name, ".segment.000000000000.") })
	}
	testutil.RequireNoError(t, f.runSealer())
	result, _ := f.applyToSealing(openings[0])
	testutil.ExpectFailure(t, result.Reservation != nil, "the key has opened a second transaction, expected a refusal")
}

func TestFalseAbsenceOfAnObjectForgetsNoKey(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"segment", "index"} {
		f := newTwins(t, 1, 2, smallWindow)
		f.enterVersion(clusterversion.Fourth)
		openings := append(f.commitKeys(makeKeyWithoutTime), f.commitKeys(makeKeyWithoutTime)...)
		testutil.RequireNoError(t, f.runSealer())
		f.enterVersion(clusterversion.Fifth)
		f.locations[0].hiddenText, f.locations[1].hiddenText = "."+kind+".000000000032.", "."+kind+".000000000032."
		testutil.RequireErrorText(t, f.runSealer(), "no location has an intact copy")
		f.locations[0].hiddenText, f.locations[1].hiddenText = "", ""
		testutil.RequireNoError(t, f.runSealer())
		f.checkRetries(openings)
	}
}

// The key's time is after the delegation's bound, and before the bound at which it is remembered.
func TestForgottenKeyFromAFastClockStaysRefusedAfterADelegation(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow)
	f.enterVersion(clusterversion.Fourth)
	openings := f.commitKeys(func(number int) string { return makeUUIDv7(f.now.Add(time.Hour), number) })
	testutil.RequireNoError(t, f.runSealer())
	f.enterVersion(clusterversion.Fifth)
	f.apply(&statev1.DelegateNames{DecisionGroupCount: 2})
	dropped := openings[:f.getState().Sealed.DroppedPosition]
	f.locations[0].hiddenText, f.locations[1].hiddenText = fmt.Sprintf(".segment.%012d.", len(dropped)-2), fmt.Sprintf(".segment.%012d.", len(dropped)-2)
	f.now = f.now.Add(2 * time.Hour)
	f.commitKeys(func(number int) string {
		for variant := number << 8; ; variant++ {
			if key := makeUUIDv7(f.now, variant); studyspec.GetDecisionGroup(key, 2) == 0 {
				return key
			}
		}
	})
	testutil.RequireErrorText(t, f.runSealer(), "no location has an intact copy")
	if sealed := f.getState().Sealed; !decision.IsKeyOlder(dropped[0].Id.Key, sealed.MinKeyTimeUnixMs) || decision.CountForgottenRecords(sealed) == 0 {
		t.Fatalf("the sealed history is %v, expected its bound to have passed the forgotten key %s", sealed, dropped[0].Id.Key)
	}
	f.locations[0].hiddenText, f.locations[1].hiddenText = "", ""
	testutil.RequireNoError(t, f.runSealer())
	f.checkRetries(openings)
}

func TestKeysWithATimeTakeNoSpace(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	openings := f.commitKeys(func(number int) string { return makeUUIDv7(f.now, number) })
	testutil.RequireNoError(t, f.runSealer())
	f.checkRetries(openings)
	if dropped, count := f.getState().Sealed.DroppedPosition, f.countRememberedKeys(); dropped == 0 || count > 0 {
		t.Errorf("the group has dropped %d records and stored %d keys, expected some and none", dropped, count)
	}
}

func TestDropChangesNoKeysOwner(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	findKey := func(group uint32, number int) string {
		for variant := number << 8; ; variant++ {
			if key := makeUUIDv7(f.now, variant); studyspec.GetDecisionGroup(key, 2) == group {
				return key
			}
		}
	}
	kept := f.commitKeys(func(number int) string { return findKey(1, number) })
	testutil.RequireNoError(t, f.runSealer())
	f.apply(&statev1.DelegateNames{DecisionGroupCount: 2})
	delegated := f.makeOpening(findKey(1, 1000))
	f.commitKeys(func(number int) string { return findKey(0, number) })
	testutil.RequireNoError(t, f.runSealer())
	f.restart()

	if sealed := f.getState().Sealed; !decision.IsKeyOlder(delegated.Id.Key, sealed.MinKeyTimeUnixMs) {
		t.Fatalf("min_key_time_unix_ms is %d, expected it to have passed key %s", sealed.MinKeyTimeUnixMs, delegated.Id.Key)
	}
	f.checkRetries(kept)
	f.compareQuery(&statev1.FindOwner{Name: delegated.Id.Key, Hospital: delegated.Id.Hospital, IsTransaction: true})
	if _, err := f.applyToSealing(delegated); apierror.GetReason(err) != apierror.Unavailable {
		t.Errorf("the error for a key of the added group is %v, expected its delegation", err)
	}
	for _, open := range kept {
		f.compareQuery(&statev1.FindOwner{Name: open.Id.Key, Hospital: open.Id.Hospital, IsTransaction: true})
	}
}

// CheckForgottenKeys tests the function that newCheck returns. It is exported because the coordinator imports this package.
func CheckForgottenKeys(t *testing.T, newCheck func(QueryFunc) func(context.Context, *pomonav1.TransactionID) error) {
	f := newTwins(t, 1, 2, smallWindow)
	f.enterVersion(clusterversion.Fourth)
	f.setSaltKey()
	var callCount int
	checkKey := newCheck(func(ctx context.Context, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
		callCount++
		return f.querySealing(ctx, query)
	})
	unused := f.makeOpening("unused")
	testutil.RequireNoError(t, checkKey(t.Context(), unused.Id))
	openings := f.commitKeys(func(number int) string {
		if number == 5 {
			return makeUUIDv7(f.now.Add(1000*time.Hour), number)
		}
		return makeKeyWithoutTime(number)
	})
	testutil.RequireNoError(t, f.runSealer())
	f.enterVersion(clusterversion.Fifth)

	// The oldest segment has the first two keys.
	name := f.locations[0].findName("segment")
	intact := f.locations[0].objects[name]
	f.damageObject("segment", 0, 1)
	for number, open := range openings {
		err := checkKey(t.Context(), open.Id)
		if isDropped := uint64(number) < f.getState().Sealed.DroppedPosition; (err != nil) != isDropped ||
			isDropped && (apierror.GetReason(err) == apierror.Stale) != (number >= 2) {
			t.Errorf("the error for key %d is %v, expected one exactly for a dropped key (%t), and a stale key unless its segment is lost", number, err, isDropped)
		}
	}
	testutil.RequireNoError(t, checkKey(t.Context(), unused.Id))

	f.locations[0].objects[name] = intact
	testutil.RequireNoError(t, f.runSealer())
	callCount = 0
	for range 2 {
		testutil.RequireNoError(t, checkKey(t.Context(), unused.Id))
	}
	if callCount != 1 {
		t.Errorf("two checks have made %d calls after every key was remembered, expected 1", callCount)
	}
}
