package archiver_test

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestGrowthIsRefusedWhileALocationFails(t *testing.T) {
	t.Parallel()
	second := newMount(t)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{t.TempDir(), second.path}})
	second.setMounted(t, false)
	_, err := f.operator.AddDecisionGroups(f.ctx, &pomonav1.AddDecisionGroupsRequest{DecisionGroupCount: 2})
	testutil.RequireErrorText(t, err, "archive location "+second.path)
}
