package ledger_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (f *fixture) addGroups(groupCount int) {
	testutil.RequireNoError(f.t, ledgerclient.AddGroupsAndWait(f.ctx, f.operator, groupCount))
}

// chargeOnce reserves and commits a small cost for patient 0, or repeats that.
func (f *fixture) chargeOnce(hospital *ledgerclient.Client, key string) error {
	request := newReserveRequest(key, selectIndexes(f.indexes[0]))
	request.Mechanism.NoiseMultiplier = 1000
	if _, err := hospital.ReserveBudget(f.ctx, request); err != nil && apierror.GetReason(err) != apierror.Stale {
		return err
	}
	return getError(hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: key}))
}

func TestEachKeyIsChargedOnceWhileGroupsAreAdded(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	// Every node is sent every key, so that the nodes race to open it in different groups.
	var keyCount atomic.Uint64
	var isStopped atomic.Bool
	var running sync.WaitGroup
	for _, nodeID := range f.ListNodeIDs() {
		hospital := f.NewClient("hospital/hospital-0/admin", nodeID)
		running.Go(func() {
			for number := uint64(0); !isStopped.Load() || number < keyCount.Load(); number++ {
				keyCount.CompareAndSwap(number, number+1)
				if err := f.chargeOnce(hospital, fmt.Sprint("key-", number)); err != nil {
					t.Errorf("key %d through node %d: %v", number, nodeID, err)
					return
				}
			}
		})
	}
	var checkpoint audit.Checkpoint
	manifest := f.Configs[0].Identity.GetManifest()
	for _, groupCount := range []int{2, 4, 12} {
		f.addGroups(groupCount)
		minKeyCount := keyCount.Load() + 60
		testutil.WaitUntil(t, "further keys are charged", func() bool { return keyCount.Load() >= minKeyCount || t.Failed() })
		summary, next, err := audit.ResumeVerification(f.ctx, f.operator, manifest, checkpoint)
		if err != nil || len(next.Groups) != groupCount || len(checkpoint.Groups) > 0 && summary.ResumedCount == 0 {
			t.Errorf("the audit has %d groups, summary %+v and error %v, expected it to resume with %d", len(next.Groups), summary, err, groupCount)
		}
		checkpoint = next
	}
	isStopped.Store(true)
	running.Wait()

	// A restarted node has cached no owner.
	f.StopNodes(f.ListNodeIDs()...)
	f.StartNodes(f.ListNodeIDs()...)
	f.WaitForLeaders()
	for number := range keyCount.Load() {
		testutil.RequireNoError(t, f.chargeOnce(f.hospital, fmt.Sprint("key-", number)))
	}
	f.checkBudget(0, keyCount.Load()*computeCostUnits(1000), 0)
	summary, checkpoint, err := audit.ResumeVerification(f.ctx, f.operator, manifest, checkpoint)
	if err != nil || summary.ChargedTransactionCount != keyCount.Load() {
		t.Errorf("the audit has summary %+v and error %v, expected %d transactions", summary, err, keyCount.Load())
	}
	var addedRecordCount uint64
	for _, group := range checkpoint.Groups[4:] {
		addedRecordCount += group.RecordCount
	}
	if addedRecordCount == 0 {
		t.Error("the last added groups have no record, expected their share of the keys")
	}
	checkError(t, getError(f.hospital.GetTransaction(f.ctx, &pomonav1.GetTransactionRequest{Key: "unused"})), apierror.NotFound, "does not exist")
}

func TestStudiesKeepTheirNamesWhenGroupsAreAdded(t *testing.T) {
	t.Parallel()
	const studyCount = 6
	f := startFixture(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	createStudy := func(name string, parameterCount int) error {
		request := newStudyRequest(name, parameterCount)
		request.Spec.NoiseMultiplier, request.AllowNoisyRounds = 100, true
		return getError(f.researcher.CreateStudy(f.ctx, request))
	}
	for number := range studyCount {
		testutil.RequireNoError(t, createStudy(fmt.Sprint("old-", number), 10))
	}
	checkError(t, getError(f.operator.AddDecisionGroups(f.ctx, &pomonav1.AddDecisionGroupsRequest{})), apierror.InvalidArgument, "such as 2")
	f.addGroups(4)
	checkError(t, getError(f.operator.AddDecisionGroups(f.ctx, &pomonav1.AddDecisionGroupsRequest{DecisionGroupCount: 6})),
		apierror.InvalidArgument, "expected a multiple of the present 4")
	for number := range studyCount {
		checkError(t, createStudy(fmt.Sprint("old-", number), 11), apierror.Conflict, "a different specification")
		testutil.RequireNoError(t, createStudy(fmt.Sprint("new-", number), 10))
	}
	checkEqual(t, "study count", len(testutil.Must(f.operator.ListStudies(f.ctx, &pomonav1.ListStudiesRequest{})).Studies), 2*studyCount)
	var leasedCounts []int
	for group := range uint32(4) {
		renewal := &pomonav1.RenewLeaseRequest{DecisionGroup: group, Incarnation: incarnation, Address: "127.0.0.1:1"}
		leasedCounts = append(leasedCounts, len(testutil.Must(f.aggregator.RenewLease(f.ctx, renewal)).Studies))
	}
	if leasedCounts[0] < studyCount || leasedCounts[0] == 2*studyCount {
		t.Errorf("the groups have %v studies, expected the %d old ones in group 0, and new ones in the others", leasedCounts, studyCount)
	}
}
