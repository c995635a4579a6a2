package decision

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

func TestTimeoutExcludesTheOutageBeforeItsCommand(t *testing.T) {
	const outageMs = 100_000
	transaction, _ := makeOpenTransaction("key")
	for name, testCase := range map[string]struct {
		createRecord func(*testGroup)
		countRecords func(*testGroup) int
		timeoutMs    uint64
	}{
		"transaction": {
			func(group *testGroup) { group.mustApply(transaction) },
			func(group *testGroup) int { return group.transactions.Len() }, transaction.TimeoutMs,
		},
		"lease": {
			func(group *testGroup) {
				group.mustApply(&statev1.RenewLease{Request: &statev1.LeaseRenewal{Incarnation: 1}})
			},
			func(group *testGroup) int { return group.leases.Len() }, LeaseDurationMs,
		},
		"staged blob": {
			func(group *testGroup) { group.stage("value") },
			func(group *testGroup) int { return group.stagedBlobs.Len() }, stagingTimeoutMs,
		},
	} {
		for version, expiryMs := range map[uint32]uint64{2: outageMs, clusterversion.Third: outageMs + testCase.timeoutMs} {
			group := newTestGroup(t)
			versioned.WriteVersion(group.store, version)
			testCase.createRecord(group)
			for _, nowMs := range []uint64{0, outageMs, outageMs + testCase.timeoutMs - 1, outageMs + testCase.timeoutMs} {
				group.mustApply(&statev1.AdvanceClock{NowMs: nowMs})
				if count := testCase.countRecords(group); (count == 0) != (nowMs >= expiryMs) {
					t.Errorf("%s at version %d: %d remain at %d ms, expected expiry at %d ms", name, version, count, nowMs, expiryMs)
				}
			}
		}
	}
}

func TestEachRenewalExtendsTheLease(t *testing.T) {
	const intervalMs = LeaseDurationMs - 1
	for _, version := range []uint32{2, clusterversion.Third} {
		group := newTestGroup(t)
		versioned.WriteVersion(group.store, version)
		for index := range uint64(4) {
			group.mustApply(makeRenewal(1, 0))
			group.mustApply(&statev1.AdvanceClock{NowMs: (index + 1) * intervalMs})
			if group.leases.Len() != 1 {
				t.Errorf("at version %d, the lease expired %d ms after renewal %d", version, intervalMs, index+1)
			}
		}
	}
}

// newLeasedGroup returns a group at 1 ms, whose leases of the incarnations 1 and 2 have started then.
func newLeasedGroup(t *testing.T, version uint32) *testGroup {
	group := newTestGroup(t)
	versioned.WriteVersion(group.store, version)
	group.mustApply(makeRenewal(1, 0))
	group.mustApply(makeRenewal(2, 0))
	group.mustApply(&statev1.AdvanceClock{NowMs: 1})
	return group
}

func TestReportedLeaseEndsOnlyWithoutARenewal(t *testing.T) {
	const reportedID, nextStepMs = 2, 3_000
	for name, testCase := range map[string]struct {
		version          uint32
		reporterID       uint64
		isRenewed        bool
		expectedExpiryMs uint64
	}{
		"exit":                      {clusterversion.Fifth, 1, false, nextStepMs + reportedLeaseMs},
		"firewall":                  {clusterversion.Fifth, 1, true, nextStepMs + LeaseDurationMs},
		"reporter without a lease":  {clusterversion.Fifth, 3, false, 1 + LeaseDurationMs},
		"exit at cluster version 4": {clusterversion.Fourth, 1, false, 0},
	} {
		group, report := newLeasedGroup(t, testCase.version), makeRenewal(testCase.reporterID, 0)
		report.Request.StoppedIncarnations = []uint64{reportedID}
		group.mustApply(report)
		if testCase.isRenewed {
			group.mustApply(makeRenewal(reportedID, 0))
		}
		for nowMs := uint64(nextStepMs); nowMs <= nextStepMs+LeaseDurationMs; nowMs++ {
			group.mustApply(&statev1.AdvanceClock{NowMs: nowMs})
			if hasEnded := group.leases.Get(reportedID) == nil; hasEnded != (nowMs >= testCase.expectedExpiryMs) {
				t.Fatalf("%s: hasEnded is %t at %d ms, expected expiry at %d ms", name, hasEnded, nowMs, testCase.expectedExpiryMs)
			}
		}
	}
}
