package decision

import (
	"fmt"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// findName returns the first name of format that hashes to group among groupCount.
func findName(format string, group uint32, groupCount int) string {
	for number := 0; ; number++ {
		if name := fmt.Sprintf(format, number); studyspec.GetDecisionGroup(name, groupCount) == group {
			return name
		}
	}
}

func (group *testGroup) expectDelegatedCount(query *statev1.FindOwner, expectedCount uint32) {
	group.t.Helper()
	if result := group.query(query); result.Error != nil || result.DelegatedCount != expectedCount {
		group.t.Fatalf("{%v} gave {%v}, expected delegated_count %d", query, result, expectedCount)
	}
}

func TestGroupDelegatesOnlyTheKeysThatItLacks(t *testing.T) {
	group := newTestGroup(t)
	kept, keptSubject := makeOpenTransaction(findName("kept-%d", 1, 2))
	group.mustApply(kept)
	group.mustApply(&statev1.DelegateNames{DecisionGroupCount: 2})
	group.mustApply(&statev1.DelegateNames{DecisionGroupCount: 4})
	// A delayed command changes nothing.
	group.mustApply(&statev1.DelegateNames{DecisionGroupCount: 2})
	if result := group.mustApply(kept); result.DecisionGroupCount != 4 {
		t.Errorf("the result has decision_group_count %d, expected 4", result.DecisionGroupCount)
	}
	group.mustApply(&statev1.Abort{Subject: keptSubject})
	group.expectDelegatedCount(&statev1.FindOwner{Name: kept.Id.Key, IsTransaction: true}, 0)
	group.expectDelegatedCount(&statev1.FindOwner{Name: kept.Id.Key, IsTransaction: true, Hospital: "other"}, 2)

	for owner, expectedCount := range []uint32{0, 2, 4, 2} {
		open, named := makeOpenTransaction(findName("new-%d", uint32(owner), 4))
		if group.expectDelegatedCount(&statev1.FindOwner{Name: open.Id.Key, IsTransaction: true}, expectedCount); expectedCount == 0 {
			group.mustApply(open)
			continue
		}
		group.expectRejection(open, apierror.Unavailable, "delegated")
		group.expectRejection(&statev1.Commit{Subject: named}, apierror.Unavailable, "delegated")
		group.expectRejection(&statev1.Abort{Subject: named}, apierror.Unavailable, "delegated")
		if reason := group.query(named).Error.GetReason(); reason != apierror.Unavailable {
			t.Errorf("the read of a delegated key has reason %v, expected %v", reason, apierror.Unavailable)
		}
	}
}

func TestKeyThatMayBeDroppedIsNotDelegated(t *testing.T) {
	group := newTestGroup(t)
	group.store.Set([]byte(sealedHistoryKey), statestore.Marshal(&statev1.SealedHistory{MinKeyTimeUnixMs: 0x2000}))
	group.mustApply(&statev1.DelegateNames{DecisionGroupCount: 2})
	old, _ := makeOpenTransaction(findName("00000000-1000-7000-8000-%012d", 1, 2))
	group.expectDelegatedCount(&statev1.FindOwner{Name: old.Id.Key, IsTransaction: true}, 0)
	group.expectRejection(old, apierror.Stale, "before the ledger's window")
	group.expectDelegatedCount(&statev1.FindOwner{Name: findName("00000000-3000-7000-8000-%012d", 1, 2), IsTransaction: true}, 2)
}

func TestClosedGrantKeepsItsStudysName(t *testing.T) {
	group := newGroupAtVersion(t, clusterversion.Fifth)
	closed, other := findName("closed-%d", 1, 2), findName("other-%d", 1, 2)
	group.mustApply(&statev1.CloseGrant{Study: closed, Id: 7})
	group.mustApply(&statev1.DelegateNames{DecisionGroupCount: 2})
	makeCreation := func(name string) *statev1.CreateStudy {
		return &statev1.CreateStudy{Name: name, RoundCount: 1, RetainedVersionCount: 1, Grant: &statev1.StudyGrant{Id: 7}}
	}
	group.expectDelegatedCount(&statev1.FindOwner{Name: closed}, 0)
	group.expectRejection(makeCreation(closed), apierror.Stale, "was closed")
	group.expectDelegatedCount(&statev1.FindOwner{Name: other}, 2)
	group.expectRejection(makeCreation(other), apierror.Unavailable, "delegated")
	group.expectRejection(&statev1.CloseGrant{Study: other, Id: 8}, apierror.Unavailable, "delegated")
	if reason := group.query(&pomonav1.GetStudyRequest{Study: other}).Error.GetReason(); reason != apierror.Unavailable {
		t.Errorf("the read of a delegated study has reason %v, expected %v", reason, apierror.Unavailable)
	}
}

func TestDelegationWaitsForTheGroupsRequirements(t *testing.T) {
	group := newTestGroup(t)
	group.mustApply(&statev1.RequirePolicies{Version: 3})
	group.mustApply(&statev1.RequireManifest{Sequence: 2})
	for _, outdated := range []*statev1.DelegateNames{
		{DecisionGroupCount: 2, PolicyVersion: 2, ManifestSequence: 2}, {DecisionGroupCount: 2, PolicyVersion: 3, ManifestSequence: 1},
	} {
		group.expectRejection(outdated, apierror.Stale, "expected at least 3 and 2")
		if result := group.apply(outdated); result.RequiredPolicies.GetVersion() != 3 || result.RequiredManifest != 2 {
			t.Errorf("the rejection is {%v}, expected both requirements", result)
		}
	}
	group.mustApply(&statev1.DelegateNames{DecisionGroupCount: 2, PolicyVersion: 3, ManifestSequence: 2})
}
