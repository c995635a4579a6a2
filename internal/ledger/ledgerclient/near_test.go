package ledgerclient

import (
	"net/http"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// distantNodes answer every call with an empty message, and name nearAddress.
type distantNodes struct{ nearAddress, calledNodes string }

func (nodes *distantNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	nodes.calledNodes += request.URL.Host
	header := http.Header{"Content-Type": request.Header["Content-Type"]}
	WriteNearNode(header, nodes.nearAddress)
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: http.NoBody}, nil
}

func TestCallsWithoutAGroupMoveToANearNode(t *testing.T) {
	for nearAddress, expectedNodes := range map[string]string{"b": "ab", "suspected": "aa", "unknown": "aa", "": "aa"} {
		nodes := &distantNodes{nearAddress: nearAddress}
		client := &Client{
			httpClient: &http.Client{Transport: nodes}, getLedgerID: getNoLedgerID, nodes: newNodeSelector(strings.Fields("a suspected c b")),
		}
		client.nodes.defaultNode = 0
		client.nodes.recordFailure(1)
		for range 2 {
			testutil.Must(client.ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{}))
		}
		if nodes.calledNodes != expectedNodes {
			t.Errorf("with the near node %q, the calls went to %q, expected %q", nearAddress, nodes.calledNodes, expectedNodes)
		}
	}
}
