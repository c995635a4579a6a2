package decision

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

// Most of these tests fill a table directly, which is much faster than a command for each entry.

// checkInMemory applies operation without the restart of testGroup.apply, which placeholder entries
// would not survive. An empty expectedText expects success.
func checkInMemory(t *testing.T, group *testGroup, operation proto.Message, expectedText string) {
	t.Helper()
	result := mustUnmarshal(t, group.Apply(statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation)),
		&statev1.DecisionResult{})
	if message := result.Error.GetMessage(); !strings.HasSuffix(message, expectedText) || (message == "") != (expectedText == "") {
		t.Errorf("%T: error is %q, expected %q", operation, message, expectedText)
	}
}

func TestUndecidedTransactionLimit(t *testing.T) {
	group := newTestGroup(t)
	for index := range MaxUndecidedCount - 1 {
		group.transactions.Set(fmt.Sprint(index), &statev1.TransactionRecord{})
	}
	last, _ := makeOpenTransaction("last")
	excess, _ := makeOpenTransaction("excess")
	checkInMemory(t, group, last, "")
	checkInMemory(t, group, excess, "100000 undecided transactions")
	checkInMemory(t, group, last, "")
}

func TestStudyLimit(t *testing.T) {
	group := newTestGroup(t)
	lastWeights, excessWeights := group.stage("last"), group.stage("excess")
	for index := range MaxStudyCount - 1 {
		group.studies.Set(fmt.Sprint(index), &statev1.StudyRecord{Definition: &statev1.CreateStudy{}})
	}
	checkInMemory(t, group, &statev1.CreateStudy{Name: "last", RoundCount: 1, RetainedVersionCount: 1, InitialWeights: lastWeights}, "")
	checkInMemory(t, group, &statev1.CreateStudy{Name: "excess", RoundCount: 1, RetainedVersionCount: 1, InitialWeights: excessWeights},
		"limit of 10000 studies")
}

func TestPinnedVersionLimit(t *testing.T) {
	group := newStudyGroup(t, 1)
	study := group.studies.Get(testStudy)
	for version := range uint64(MaxPinnedVersionCount) {
		study.Models = append(study.Models, &statev1.ModelRecord{Metadata: &pomonav1.ModelVersion{Version: version + 1, Pinned: true}})
	}
	group.expectRejection(&statev1.PinModel{Study: testStudy, Pinned: true}, apierror.InvalidArgument, "limit of 1000 pinned versions")
	group.mustApply(&statev1.PinModel{Study: testStudy, Version: MaxPinnedVersionCount, Pinned: true})
}

func TestLeaseLimit(t *testing.T) {
	group := newTestGroup(t)
	for incarnation := range uint64(maxLeaseCount) {
		group.leases.Set(incarnation+1, &statev1.LeaseRecord{Incarnation: incarnation + 1})
	}
	group.expectRejection(makeRenewal(maxLeaseCount+1, 0), apierror.Overloaded, "4096 leases")
}

func TestStagingLimit(t *testing.T) {
	group := newGroupAtVersion(t, clusterversion.Fifth)
	makeFirstChunk := func(id, sizeBytes uint64) *statev1.StageChunk {
		return &statev1.StageChunk{Blob: &statev1.Blob{Id: id, SizeBytes: sizeBytes}, Data: make([]byte, ChunkSize)}
	}
	newGroupAtVersion(t, clusterversion.Fourth).expectRejection(makeFirstChunk(1, MaxBlobSize), apierror.InvalidArgument, "the limit is 268435456 bytes")
	group.expectRejection(makeFirstChunk(1, MaxBlobSize+1), apierror.InvalidArgument, "the limit is 536870912 bytes")
	for id := range uint64(maxStagedBytes / MaxBlobSize) {
		group.mustApply(makeFirstChunk(id+1, MaxBlobSize))
	}
	group.expectRejection(makeFirstChunk(100, ChunkSize), apierror.Overloaded, "2147483648 bytes staged")
}
