package decision

import (
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRequirePoliciesRefusesCommandsWithEarlierCeilings(t *testing.T) {
	group := newStudyGroup(t, 5)
	group.mustApply(&statev1.RequirePolicies{Version: 3})
	group.mustApply(&statev1.RequirePolicies{Version: 2})
	group.Flush()
	group.Group = testutil.Must(Open(group.id, group.store))
	open := makeOpenAttempt(1, 1)
	open.PolicyVersion = 2
	for _, command := range []proto.Message{open, &statev1.OpenTransaction{}, &statev1.CreateStudy{PolicyVersion: 2}} {
		group.expectRejection(command, apierror.Stale, "expected at least 3")
	}
	open.PolicyVersion = 3
	group.mustApply(open)
}

func TestCommitNeedsACostForEachReservedPolicy(t *testing.T) {
	for version, expectedReason := range map[uint32]pomonav1.ErrorReason{2: 0, 3: apierror.Stale} {
		group := newGroupWithSpec(t, version, nil)
		commit := group.reserveAttempt(makeOpenAttempt(1, 1))
		commit.CostUnits = []uint64{5}
		if result := group.apply(commit); result.Error.GetReason() != expectedReason {
			t.Errorf("at version %d the result is %v, expected reason %v", version, result, expectedReason)
		}
		commit.CostUnits = []uint64{5, 10}
		group.mustApply(commit)
	}
}

func TestRequiredPoliciesApplyWithoutARestart(t *testing.T) {
	group := newStudyGroup(t, 5)
	group.requirePolicies(&statev1.RequirePolicies{Version: 3})
	rejection := group.checkPolicyVersion(&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_OpenAttempt{}})
	if rejection == nil {
		t.Fatal("policy_version 0 is accepted")
	}
	if err := apierror.FromDetail(rejection.Error); !IsOutdatedPolicies(err) || IsMissingCost(err) {
		t.Errorf("error is %v, expected only IsOutdatedPolicies to match", err)
	}
	if IsOutdatedPolicies(apierror.FromDetail(reject(apierror.Stale, "the lease has expired").Error)) {
		t.Error("IsOutdatedPolicies matches an expired lease")
	}
}
