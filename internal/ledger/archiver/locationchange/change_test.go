package locationchange

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/faultstore"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSecondRemovalAtAnyCommitOfTheFirstLosesNothing(t *testing.T) {
	t.Parallel()
	initial := newTestLedger(t, "a", "b")
	initial.fillLocation("a", 0)
	initial.writeSegment(initial.current.Archive.Locations[1])
	for commitNumber := 1; commitNumber <= 3; commitNumber++ {
		ledger, commitCount := initial.cloneLedger(t), 0
		ledger.afterCommit = func() {
			if ledger.checkRestorable(); commitCount+1 == commitNumber {
				commitCount++
				testutil.RequireNoError(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{RemovedLocation: "b", AddedLocation: "d"}))
			}
			commitCount++
		}
		testutil.RequireNoError(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{RemovedLocation: "a", AddedLocation: "c"}))
		ledger.runLeaderSteps(t.Context())
		ledger.checkSettled("c", "d")
	}
}

func TestRemovalContinuesAfterItsTargetIsReplacedAsLost(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, "a", "b")
	ledger.fillLocation("a", 0)
	ledger.stores["a"].beforeDelete = func(string) { clear(ledger.stores["b"].objects) }
	testutil.RequireErrorText(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{RemovedLocation: "a"}), "has not finished")
	testutil.RequireErrorText(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{AddedLocation: "a"}), "is being removed")
	lost := &pomonav1.UpdateArchiveRequest{RemovedLocation: "b", IsLost: true}
	testutil.RequireErrorText(t, ledger.RequestChange(t.Context(), lost), "has 0 locations")
	lost.AddedLocation = "c"
	testutil.RequireNoError(t, ledger.RequestChange(t.Context(), lost))
	ledger.checkSettled("c")
}

func TestInterruptedRemovalContinuesItsReadOfTheHistory(t *testing.T) {
	t.Parallel()
	initial := newTestLedger(t, "a", "b")
	initial.fillLocation("a", 2)
	for _, addsLocation := range []bool{false, true} {
		ledger := initial.cloneLedger(t)
		ledger.MinProgressInterval = 0
		ledger.isKilled = func() bool {
			positions := ledger.current.Archive.Locations[0].Removal.GetCheckedPositions()
			return len(positions) > 0 && positions[0] > 0
		}
		testutil.RequireErrorText(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{RemovedLocation: "a"}), "was killed")
		ledger.MinProgressInterval, ledger.isKilled, ledger.injector = time.Hour, nil, &faultstore.Injector{}
		expectedNames := []string{"b"}
		if addsLocation {
			request := &pomonav1.UpdateArchiveRequest{RemovedLocation: "b", IsLost: true, AddedLocation: "c"}
			testutil.RequireNoError(t, ledger.RequestChange(t.Context(), request))
			expectedNames = []string{"c"}
		}
		ledger.runLeaderSteps(t.Context())
		ledger.checkSettled(expectedNames...)
		hasReadFirstSegment := slices.ContainsFunc(ledger.injector.ListCalls(), func(call faultstore.Call) bool {
			return strings.Contains(call.Name, ".segment.000000000000.")
		})
		if hasReadFirstSegment != addsLocation {
			t.Errorf("addsLocation is %t, and hasReadFirstSegment is %t", addsLocation, hasReadFirstSegment)
		}
	}
}

func TestMountThatDisappearsAndReturnsDuringARemovalLosesNoHistory(t *testing.T) {
	t.Parallel()
	initial := newTestLedger(t, "a", "b")
	initial.fillLocation("a", 1)
	for _, name := range initial.listNames() {
		ledger := initial.cloneLedger(t)
		store := ledger.stores[name]
		mounted := store.objects
		store.beforeGet = func(objectName string) {
			if strings.Contains(objectName, ".segment.000000000003.") {
				store.objects = map[string][]byte{}
			} else if strings.Contains(objectName, ".segment.000000000008.") {
				store.objects = mounted
			}
		}
		err := ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{RemovedLocation: "a"})
		store.objects, store.beforeGet = mounted, nil
		ledger.runLeaderSteps(t.Context())
		ledger.checkSettled("b")
		testutil.RequireErrorText(t, err, "archive location "+name+": it has no marker")
	}
}

func TestEveryLocationIsReplacedAsLostAndOneReturns(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, "a", "b")
	unmounted := ledger.stores["a"]
	clear(ledger.stores)
	request := &pomonav1.UpdateArchiveRequest{RemovedLocation: "a", IsLost: true, AddedLocation: "b"}
	testutil.RequireErrorText(t, ledger.RequestChange(t.Context(), request), "the settings are unchanged")
	request.FurtherRemovedLocations = []string{"b"}
	testutil.RequireNoError(t, ledger.RequestChange(t.Context(), request))
	ledger.checkSettled("b")

	lost := ledger.current.Archive.FormerLocations[0]
	if testutil.Must(ledger.RedirectLostLocation(t.Context(), ledger.current, lost)) || len(ledger.getStore("a").objects) > 0 {
		t.Error("the empty mount point of a was written")
	}
	ledger.stores["a"] = unmounted
	testutil.Must(ledger.RedirectLostLocation(t.Context(), ledger.current, lost))
	if names, failedNames := ledger.discoverNames("a"); !slices.Equal(names, []string{"b"}) || len(failedNames) > 0 || ledger.countMarkers("a") > 0 {
		t.Errorf("a restore from a reads %v and demands %v, and a has %d markers; expected only b, and none", names, failedNames, ledger.countMarkers("a"))
	}
}

func TestFenceInALostLocationCountsOnlyBesideItsMarker(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, "a", "b")
	testutil.RequireNoError(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{RemovedLocation: "a", IsLost: true}))
	for _, expectedText := range []string{"has fenced", ""} {
		testutil.RequireNoError(t, ledger.openDirectly("a").Locations[0].WriteFence(t.Context(), ""))
		_, err := ledger.RedirectLostLocation(t.Context(), ledger.current, ledger.current.Archive.FormerLocations[0])
		testutil.RequireErrorText(t, err, expectedText)
		// Another ledger reuses the emptied location, and is restored.
		clear(ledger.stores["a"].objects)
	}
}

func TestUncommittedRecordOfVersionFourIsSuperseded(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"b"}, {"a", "b", "phantom"}} {
		ledger := newTestLedger(t, "a", "b")
		uncommitted := &pomonav1.ArchiveSettings{Version: ledger.current.Archive.Version + 1, Locations: newLocations(names...)}
		testutil.RequireNoError(t, ledger.openDirectly("b").WriteRecord(t.Context(), ledger.NewRecord(1, uncommitted)))
		for range 3 {
			ledger.runLeaderSteps(t.Context())
		}
		ledger.checkSettled("a", "b")
		settled := ledger.current
		if ledger.runLeaderSteps(t.Context()); ledger.current != settled {
			t.Errorf("settings are %v, expected that %v stay", ledger.current.Archive, settled.Archive)
		}
	}
}

func TestSecondNameOfALocationIsRefused(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t)
	ledger.stores["alias"] = ledger.getStore("a")
	err := ledger.AddFirstLocations(t.Context(), ledger.current, &pomonav1.ArchiveSettings{}, []string{"a", "alias"})
	if testutil.RequireErrorText(t, err, "is a or a copy of it"); len(ledger.stores["a"].objects) > 0 {
		t.Errorf("the refused location has %d objects, expected none", len(ledger.stores["a"].objects))
	}
	testutil.RequireNoError(t, ledger.AddFirstLocations(t.Context(), ledger.current, &pomonav1.ArchiveSettings{}, []string{"a"}))
	testutil.RequireErrorText(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{AddedLocation: "alias"}), "is a or a copy of it")
	// A replacement may rename a location.
	testutil.RequireNoError(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{RemovedLocation: "a", AddedLocation: "alias"}))
	ledger.checkSettled("alias")
}

func TestLocationWithOnlyAnotherLedgersMarkerIsRefused(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, "a")
	testutil.RequireNoError(t, ledger.openDirectly("shared").WriteOwnedMarker(t.Context(), 9, ledger.current.LedgerId+1))
	testutil.RequireErrorText(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{AddedLocation: "shared"}), "belongs to ledger")
	if ledger.checkSettled("a"); len(ledger.stores["shared"].objects) != 1 {
		t.Errorf("the other ledger's location has %d objects, expected its marker", len(ledger.stores["shared"].objects))
	}
}

func TestNoLocationIsAddedAfterAFence(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, "a")
	testutil.RequireNoError(t, ledger.openDirectly("a").Locations[0].WriteFence(t.Context(), ""))
	testutil.RequireErrorText(t, ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{AddedLocation: "b"}), "has fenced")
}

func TestChangeAwaitsClusterVersionFive(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, "a")
	ledger.current.ClusterVersion = clusterversion.Fourth
	previous := proto.CloneOf(ledger.current)
	err := ledger.RequestChange(t.Context(), &pomonav1.UpdateArchiveRequest{AddedLocation: "b"})
	if testutil.RequireErrorText(t, err, "the cluster version is 4"); !proto.Equal(ledger.current, previous) {
		t.Errorf("the placement is %v, expected %v", ledger.current, previous)
	}
}

func TestAddedGroupsAreInEveryRecordBeforeTheCatalogCountsThem(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, "a", "b")
	ledger.afterCommit = func() {
		for _, name := range ledger.listNames() {
			control := testutil.Must(ledger.openDirectly(name).Locations[0].ReadControl(t.Context(), testKey))
			if recorded, counted := control.Records[""].Settings.AddedGroupCount, ledger.current.Archive.AddedGroupCount; recorded < counted {
				t.Errorf("the record of %s has %d added groups, and the catalog %d", name, recorded, counted)
			}
		}
	}
	testutil.RequireNoError(t, ledger.RequestAddedGroups(t.Context(), 2))
	if ledger.checkSettled("a", "b"); ledger.current.Archive.AddedGroupCount != 2 || ledger.countMarkers("a") != 1 {
		t.Errorf("settings are %v, and a has %d markers; expected 2 added groups and 1", ledger.current.Archive, ledger.countMarkers("a"))
	}
}
