package locationchange

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/faultstore"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

type scenario struct {
	name                    string
	request                 *pomonav1.UpdateArchiveRequest
	oldNames, expectedNames []string
	// A scenario with a history has faults only at its objects. The others are quicker without one.
	rootCount int
}

var scenarios = []scenario{
	{"add", &pomonav1.UpdateArchiveRequest{AddedLocation: "b"}, []string{"a"}, []string{"a", "b"}, 0},
	{"remove", &pomonav1.UpdateArchiveRequest{RemovedLocation: "a"}, []string{"a", "b"}, []string{"b"}, 0},
	{"remove with history", &pomonav1.UpdateArchiveRequest{RemovedLocation: "a"}, []string{"a", "b"}, []string{"b"}, 1},
	{"replace", &pomonav1.UpdateArchiveRequest{RemovedLocation: "a", AddedLocation: "b"}, []string{"a"}, []string{"b"}, 0},
	{"remove lost", &pomonav1.UpdateArchiveRequest{RemovedLocation: "b", IsLost: true}, []string{"a", "b", "c"}, []string{"a", "c"}, 0},
}

// laterSegmentPattern matches the history's segments after the first, which are read and written alike.
var laterSegmentPattern = regexp.MustCompile(`\.segment\.0*[1-9]`)

// Location a has the only copy of every object. A node with the first settings writes to it after each commit, and just
// before its marker is deleted.
func TestChangeSurvivesEachFaultAtEachStorageCall(t *testing.T) {
	t.Parallel()
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			initial := newTestLedger(t, scenario.oldNames...)
			initial.fillLocation("a", scenario.rootCount)
			recorder := &faultstore.Injector{}
			runScenario(initial.cloneLedger(t), scenario, recorder, "")
			runCount := 0
			for seed, call := range recorder.ListCalls() {
				if scenario.rootCount > 0 && (!strings.HasPrefix(call.Name, "history-") || laterSegmentPattern.MatchString(call.Name)) {
					continue
				}
				for _, fault := range call.ListFaults() {
					runCount++
					t.Run(fmt.Sprint(fault, " at ", call), func(t *testing.T) {
						injector := faultstore.NewInjector(call, fault, uint64(seed))
						if runScenario(initial.cloneLedger(t), scenario, injector, fault); !injector.HasInjected() {
							t.Error("the call did not occur")
						}
					})
				}
			}
			t.Logf("%d runs at %d calls", runCount, len(recorder.ListCalls()))
		})
	}
}

func runScenario(ledger *testLedger, scenario scenario, injector *faultstore.Injector, fault faultstore.Fault) {
	t, first := ledger.t, ledger.current.Archive.Locations[0]
	ledger.afterCommit = func() {
		ledger.writeSegment(first)
		ledger.checkRestorable()
	}
	ledger.getStore(first.Name).beforeDelete = func(string) { ledger.writeSegment(first) }
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// A call hangs until the leader's term ends.
	ledger.injector, injector.OnHang = injector, cancel
	ledger.isKilled = func() bool { return fault == faultstore.Kill && injector.HasInjected() }
	err := ledger.RequestChange(ctx, scenario.request)
	ledger.checkRestorable()

	// The next leader has working storage, and no command.
	ledger.injector, ledger.isKilled = &faultstore.Injector{}, nil
	ledger.runLeaderSteps(t.Context())
	switch reason := apierror.GetReason(err); {
	case err == nil, reason == apierror.Conflict && strings.Contains(err.Error(), "has not finished"):
		ledger.checkSettled(scenario.expectedNames...)
	case reason == apierror.InvalidArgument && strings.Contains(err.Error(), "the settings are unchanged") && strings.Contains(err.Error(), "archive location"):
		ledger.checkSettled(scenario.oldNames...)
	case fault != faultstore.Kill && fault != faultstore.Hang:
		t.Fatalf("the error is %v, expected one that states the outcome", err)
	case slices.Equal(ledger.listNames(), scenario.oldNames):
		ledger.checkSettled(scenario.oldNames...)
	default:
		ledger.checkSettled(scenario.expectedNames...)
	}

	testutil.RequireNoError(t, ledger.RequestChange(t.Context(), scenario.request))
	ledger.checkSettled(scenario.expectedNames...)
	if !slices.Contains(scenario.expectedNames, first.Name) && ledger.countMarkers(first.Name) > 0 {
		t.Errorf("location %s was removed, and still has its marker", first.Name)
	}
}
