package ledgerclient

import (
	"context"
	"net/http"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// unpagedLedger lists its studies as a node of version 2 does.
type unpagedLedger struct {
	pomonav1connect.UnimplementedLedgerServiceHandler
}

func (unpagedLedger) ListStudies(_ context.Context, request *pomonav1.ListStudiesRequest) (*pomonav1.ListStudiesResponse, error) {
	if request.Paged {
		return nil, apierror.New(apierror.InvalidArgument, "the caller has version 3, and this ledger node has version 2")
	}
	return &pomonav1.ListStudiesResponse{Studies: []*pomonav1.Study{{Name: "study"}}}, nil
}

func (ledger unpagedLedger) RoundTrip(request *http.Request) (*http.Response, error) {
	return serveRequest(ledger, request), nil
}

func TestSecondVersionListsStudiesWithoutPages(t *testing.T) {
	client := &Client{httpClient: &http.Client{Transport: unpagedLedger{}}, getLedgerID: getNoLedgerID, nodes: newNodeSelector([]string{"a"})}
	if response, err := client.ListStudies(t.Context(), &pomonav1.ListStudiesRequest{}); len(response.GetStudies()) != 1 {
		t.Errorf("response is %v with error %v, expected one study", response, err)
	}
}
