package catalog

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// pacedCatalog has one policy without a ceiling, whose pool gains a unit each millisecond from time zero.
type pacedCatalog struct {
	*Catalog
	t *testing.T
}

func newPacedCatalog(t *testing.T) pacedCatalog {
	catalog := testutil.Must(Open(statestore.MemoryStore{}))
	catalog.createPolicy(&statev1.CreatePolicy{Policy: &pomonav1.Policy{Name: "standard", CapacityUnits: msPerYear, MaxAllowanceShare: 1}})
	catalog.updatePolicy(&statev1.UpdatePolicy{Name: "standard", UnlockPerYear: new(1.0), Caller: &statev1.Caller{}})
	return pacedCatalog{catalog, t}
}

func (catalog pacedCatalog) applyAt(timeMs int64, command *statev1.ProjectCommand) {
	command.Caller = &statev1.Caller{TimeUnixNs: timeMs * nsPerMs}
	var result statev1.CatalogResult
	if err := proto.Unmarshal(catalog.applyProjectCommand(command), &result); err != nil || result.Error != nil {
		catalog.t.Fatalf("command {%v} has result {%v}: %v", command, &result, err)
	}
}

func (catalog pacedCatalog) requestAt(timeMs int64, id, units uint64) {
	request := &statev1.GrantRequest{Id: id, Study: string(rune('a' + id)), Owner: "researcher/alice", Units: []uint64{units}}
	catalog.applyAt(timeMs, &statev1.ProjectCommand{Operation: &statev1.ProjectCommand_RequestGrant{RequestGrant: request}})
}

// checkStarts takes the expected start of each open grant in order of ID, and zero for one that has started.
func (catalog pacedCatalog) checkStarts(timeMs int64, expectedStartsMs ...int64) {
	catalog.t.Helper()
	catalog.applyAt(timeMs, &statev1.ProjectCommand{})
	var startsMs []int64
	for _, grant := range catalog.describeOpenGrants(timeMs).Grants {
		startsMs = append(startsMs, grant.ExpectedStartUnixMs)
	}
	if !slices.Equal(startsMs, expectedStartsMs) {
		catalog.t.Errorf("at %d ms, the starts are %v, expected %v", timeMs, startsMs, expectedStartsMs)
	}
}

func TestPoolStartsTheSmallestGrantAndRegainsWhatIsUnspent(t *testing.T) {
	catalog := newPacedCatalog(t)
	catalog.requestAt(0, 1, 1000)
	catalog.requestAt(10, 2, 100)
	catalog.checkStarts(99, 1100, 100)
	catalog.checkStarts(100, 1100, 0)
	// A slow clock unlocks nothing twice.
	catalog.checkStarts(50, 1100, 0)
	catalog.checkStarts(100, 1100, 0)
	returning := &statev1.ProjectCommand_ReturnGrant{ReturnGrant: &statev1.ReturnGrant{Id: 2, SpentUnits: []uint64{30}}}
	for range 2 {
		catalog.applyAt(200, &statev1.ProjectCommand{Operation: returning})
		catalog.checkStarts(1029, 1030)
	}
	catalog.checkStarts(1030, 0)
}

func TestLargeGrantStartsAlthoughSmallOnesTakeTheWholeRate(t *testing.T) {
	const largeUnits, smallUnits = 1000, 500
	catalog := newPacedCatalog(t)
	catalog.requestAt(0, 1, largeUnits)
	timeMs := int64(0)
	for id := uint64(2); catalog.findGrant(1).State == grantQueued && id < 1000; id, timeMs = id+1, timeMs+smallUnits {
		catalog.requestAt(timeMs, id, smallUnits)
	}
	if minMs := int64(agingFactor * (largeUnits - smallUnits)); timeMs < minMs || timeMs > minMs+2*largeUnits {
		t.Errorf("the large grant started after %d ms, expected just over %d", timeMs, minMs)
	}
}

// FuzzApplyProjectCommand starts with a queued grant and an active one, so that a command can name them.
func FuzzApplyProjectCommand(f *testing.F) {
	request := &statev1.GrantRequest{Id: 1, Study: "b", Project: "heart", Owner: "researcher/alice", Units: []uint64{5, 5}}
	for _, command := range []*statev1.ProjectCommand{
		{Operation: &statev1.ProjectCommand_UpdateProject{UpdateProject: &statev1.ProjectSettings{Name: "researcher/alice", Share: 0.5}}},
		{Operation: &statev1.ProjectCommand_RaiseGrant{RaiseGrant: request}},
		{Operation: &statev1.ProjectCommand_AdoptGrant{AdoptGrant: request}},
		{Operation: &statev1.ProjectCommand_ReturnGrant{ReturnGrant: &statev1.ReturnGrant{Id: 2, SpentUnits: []uint64{1}}}},
	} {
		f.Add(statestore.Marshal(command))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var command statev1.ProjectCommand
		if proto.Unmarshal(encoded, &command) != nil {
			return
		}
		catalog := newPacedCatalog(t)
		catalog.requestAt(0, 1, 1000)
		catalog.requestAt(10, 2, 1)
		catalog.applyProjectCommand(&command)
		catalog.Flush()
		if reopened := testutil.Must(Open(catalog.store)); !proto.Equal(reopened.listProjects(&statev1.ListProjects{TimeUnixMs: 20}), catalog.listProjects(&statev1.ListProjects{TimeUnixMs: 20})) {
			t.Errorf("after command {%v}, the stored projects differ from those in memory", &command)
		}
	})
}
