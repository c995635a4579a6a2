package coordinator

import (
	"context"
	"fmt"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// grownGroups has grown from one decision group to two, each of which has every study that hashes to it, but for "lost".
type grownGroups struct{ roundTripCount int }

func (*grownGroups) GetTime() time.Time { return time.Time{} }

func (groups *grownGroups) RunCalls(_ context.Context, calls []router.Call) {
	groups.roundTripCount++
	for index, call := range calls {
		query, result := call.Request.(*statev1.DecisionQuery), call.Result.(*statev1.DecisionResult)
		result.DecisionGroupCount = 2
		switch name := query.GetGetStudy().GetStudy(); {
		case query.GetFindOwner() != nil:
			result.DelegatedCount = 2
		case (sharding.Layout{DecisionGroupCount: 2}).HashName(name) != call.GroupID:
			calls[index].Err = apierror.New(apierror.Unavailable, "the name is delegated")
		case name == "lost":
			calls[index].Err = apierror.New(apierror.NotFound, "the study does not exist")
		default:
			result.Studies = []*pomonav1.Study{{Name: name}}
		}
	}
}

func TestSharedStudiesAreReadTogether(t *testing.T) {
	groups, names := &grownGroups{}, []string{"lost"}
	for number := range 100 {
		names = append(names, fmt.Sprint("study-", number))
	}
	studiesByName := testutil.Must(NewProtocol(groups, sharding.Layout{ShardCount: 1, DecisionGroupCount: 1}).fetchStudies(t.Context(), names))
	for _, name := range names[1:] {
		if studiesByName[name].GetName() != name {
			t.Errorf("study %q is %v", name, studiesByName[name])
		}
	}
	if len(studiesByName) != 100 || groups.roundTripCount != 3 {
		t.Errorf("%d round trips have read %d studies, expected 3 and 100", groups.roundTripCount, len(studiesByName))
	}
}
