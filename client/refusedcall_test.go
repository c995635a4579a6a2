package client

import (
	"context"
	"path/filepath"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// fixedErrorService answers withdrawals and stops with err.
type fixedErrorService struct {
	pomonav1connect.LedgerServiceClient

	err error
}

func (service fixedErrorService) WithdrawConsent(context.Context, *pomonav1.WithdrawConsentRequest) (*pomonav1.WithdrawConsentResponse, error) {
	return nil, service.err
}

func (service fixedErrorService) WithdrawPatients(context.Context, *pomonav1.WithdrawPatientsRequest) (*pomonav1.WithdrawPatientsResponse, error) {
	return nil, service.err
}

func (service fixedErrorService) SetStudyState(context.Context, *pomonav1.SetStudyStateRequest) (*pomonav1.SetStudyStateResponse, error) {
	return nil, service.err
}

func TestRejectionDeletesOnlyTheReceiptOfTheSameUnansweredCall(t *testing.T) {
	type step struct {
		principal, operation string
		err                  error
	}
	const hospital, researcher = "hospital/hospital-0/admin", "researcher/alice"
	timeout, rejection := context.DeadlineExceeded, apierror.New(apierror.NotFound, "not found")
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	token, otherToken := Token{1}, Token{2}
	for name, testCase := range map[string]struct {
		steps                []step
		expectedReceiptCount int
	}{
		"unanswered":          {[]step{{hospital, "token", timeout}}, 1},
		"rejected withdrawal": {[]step{{hospital, "token", timeout}, {hospital, "token", timeout}, {hospital, "token", rejection}}, 0},
		"rejected stop":       {[]step{{researcher, "stop", timeout}, {researcher, "stop", rejection}}, 0},
		"confirmed":           {[]step{{hospital, "token", nil}, {hospital, "token", timeout}, {hospital, "token", rejection}}, 1},
		"other token":         {[]step{{hospital, "token", timeout}, {hospital, "other token", rejection}}, 1},
		"other method":        {[]step{{hospital, "file", timeout}, {hospital, "token", rejection}}, 1},
		"other principal":     {[]step{{researcher, "stop", timeout}, {"researcher/bob", "stop", rejection}}, 1},
		"denied roles":        {[]step{{"auditor/carol", "token", timeout}, {"client/hospital-0/agent", "file", timeout}}, 0},
	} {
		directory := t.TempDir()
		for _, call := range testCase.steps {
			ledger := &Ledger{
				LedgerServiceClient: fixedErrorService{err: call.err},
				receipts:            receiptWriter{directory: directory, caller: identitytest.IssueIdentity(t, deployment, call.principal)},
			}
			switch call.operation {
			case "token":
				_, _ = ledger.WithdrawConsent(t.Context(), &pomonav1.WithdrawConsentRequest{Token: token[:]})
			case "other token":
				_, _ = ledger.WithdrawConsent(t.Context(), &pomonav1.WithdrawConsentRequest{Token: otherToken[:]})
			case "file":
				_, _ = ledger.WithdrawPatients(t.Context(), &pomonav1.WithdrawPatientsRequest{Tokens: token[:]})
			case "stop":
				_, _ = ledger.SetStudyState(t.Context(), &pomonav1.SetStudyStateRequest{Study: "heart", State: pomonav1.StudyState_STUDY_STATE_STOPPED})
			}
		}
		if paths := testutil.Must(filepath.Glob(filepath.Join(directory, "*", "*.json"))); len(paths) != testCase.expectedReceiptCount {
			t.Errorf("%s: %d receipts remain, expected %d", name, len(paths), testCase.expectedReceiptCount)
		}
	}
}
