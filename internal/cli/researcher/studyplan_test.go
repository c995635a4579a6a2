package researcher

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// failingShardLedger has one shard, whose ListBudgets fails with reason.
type failingShardLedger struct {
	pomonav1connect.LedgerServiceClient

	reason pomonav1.ErrorReason
}

func (failingShardLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{ShardCount: 1}, nil
}

func (ledger failingShardLedger) ListBudgets(context.Context, *pomonav1.ListBudgetsRequest) (*pomonav1.ListBudgetsResponse, error) {
	return nil, apierror.New(ledger.reason, "no budgets")
}

func TestPlanOmitsOnlyTheForecastWhileAShardIsDown(t *testing.T) {
	directory := t.TempDir()
	files := testutil.Must(localcluster.Open(localcluster.Options{Directory: directory}))
	defer files.Close()
	ledger := testutil.Must(client.NewLedger(testutil.Must(client.LoadConfig(filepath.Join(directory, "admin.toml")))))
	// Close stops the manifest's follower, so the fake receives the only calls.
	ledger.Close()
	session := &common.Session{Ledger: ledger}
	result := &planResult{
		spec:     testutil.Must(studyspec.Parse(newStatisticsStudy(pomonav1.StudyState_STUDY_STATE_RUNNING).Spec)),
		Policies: []*policyPlanResult{{Policy: "standard", CanFinish: true}},
	}
	ledger.LedgerServiceClient = failingShardLedger{reason: apierror.PermissionDenied}
	testutil.RequireErrorText(t, result.addForecasts(t.Context(), session), "no budgets")

	ledger.LedgerServiceClient = failingShardLedger{reason: apierror.Unavailable}
	testutil.RequireNoError(t, result.addForecasts(t.Context(), session))
	var text strings.Builder
	result.printText(&text)
	if result.Policies[0].Forecast != nil || !strings.Contains(text.String(), "finishes") ||
		!strings.Contains(text.String(), "No forecast of denied patients: read the budgets of shard 0") {
		t.Errorf("the forecast is %v and the output %q, expected the policy's verdict, and shard 0 instead of a forecast",
			result.Policies[0].Forecast, text.String())
	}
}
