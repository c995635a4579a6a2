//go:build !race

package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOversizedBatchReadsFailsOnlyItsExcessCalls(t *testing.T) {
	t.Parallel()
	const callCount = 18
	f := startFixture(t, smallTopology)
	testutil.Must(f.researcher.CreateStudy(f.ctx, newStudyRequest("study", 1_000_000)))
	httpClient := transport.NewDialer(identitytest.IssueIdentity(t, f.Deployment, "researcher/alice"), nil).
		NewVectorClient(transport.Peer{Role: identity.RoleLedger})
	defer httpClient.CloseIdleConnections()
	call := &pomonav1.ReadCall{Kind: &pomonav1.ReadCall_GetModel{GetModel: &pomonav1.GetModelRequest{Study: "study"}}}
	request := &pomonav1.BatchReadsRequest{Calls: slices.Repeat([]*pomonav1.ReadCall{call}, callCount)}
	for expectedModelCount, options := range map[int][]connect.ClientOption{16: nil, 12: {connect.WithProtoJSON()}} {
		client := pomonav1connect.NewLedgerServiceClient(httpClient, transport.FormatURL(f.Addresses[0]), options...)
		var modelCount, unreadCount int
		for _, result := range testutil.Must(client.BatchReads(f.ctx, request)).Results {
			if detail := result.GetError(); detail == nil {
				modelCount++
			} else if detail.Reason != apierror.Unavailable {
				t.Errorf("error is %v, expected reason %v", detail, apierror.Unavailable)
			} else if strings.Contains(detail.Message, "would take the batch's response past") {
				unreadCount++
			}
		}
		if modelCount != expectedModelCount || unreadCount != callCount-16 {
			t.Errorf("%d calls got the model and %d were refused before reading it, expected %d and %d",
				modelCount, unreadCount, expectedModelCount, callCount-16)
		}
	}
}
