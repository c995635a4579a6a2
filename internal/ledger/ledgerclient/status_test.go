package ledgerclient

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// partitionedNodes is an in-memory transport to the nodes "a" to "e", which hold one group. Each string has the nodes of one
// side of a partition. The other nodes are silent.
type partitionedNodes []string

const partitionedAddresses = "abcde"

func (sides partitionedNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	index := slices.IndexFunc(sides, func(side string) bool { return strings.Contains(side, request.URL.Host) })
	if index < 0 {
		return nil, staySilent(request.Context())
	}
	recorder, hasQuorum := httptest.NewRecorder(), len(sides[index]) >= 3
	var response proto.Message = &pomonav1.GetLayoutResponse{}
	switch {
	case strings.HasSuffix(request.URL.Path, "/GetStatus"):
		status := &pomonav1.GetStatusResponse{Ready: hasQuorum, Groups: []*pomonav1.GroupStatus{{}}}
		for position, address := range strings.Split(partitionedAddresses, "") {
			node := &pomonav1.NodeStatus{Id: uint64(position + 1), Address: address, Reachable: strings.Contains(sides[index], address)}
			if status.Nodes = append(status.Nodes, node); hasQuorum && node.Reachable {
				status.Groups[0].LeaderNodeId = node.Id
			}
		}
		response = status
	case strings.HasSuffix(request.URL.Path, "/GetReadiness") && !hasQuorum:
		MarkIsolated(recorder.Header(), IsolatedFromAllGroups)
		response = &pomonav1.GetReadinessResponse{Problems: []string{"catalog has no leader"}}
	}
	recorder.Header().Set("Content-Type", "application/proto")
	_, err := recorder.Write(testutil.Must(proto.Marshal(response)))
	return recorder.Result(), err
}

func (sides partitionedNodes) newClient() *Client {
	nodes := newNodeSelector(strings.Split(partitionedAddresses, ""))
	nodes.defaultNode = 0
	return &Client{httpClient: &http.Client{Transport: sides}, getLedgerID: getNoLedgerID, nodes: nodes}
}

func TestStatusAndReadinessComeFromTheSideWithAQuorum(t *testing.T) {
	for name, testCase := range map[string]struct {
		sides          partitionedNodes
		expectsReady   bool
		expectedCutOff string
	}{
		"asked in the minority":  {partitionedNodes{"ab", "cde"}, true, "ab"},
		"asked in the majority":  {partitionedNodes{"abc", "de"}, true, "de"},
		"no side has a majority": {partitionedNodes{"a", "bc", "d"}, false, "ad"},
		"the majority is down":   {partitionedNodes{"ab"}, false, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			status, cutOff := testutil.Must(testCase.sides.newClient().GetStatus(t.Context(), &pomonav1.GetStatusRequest{})), ""
			for _, node := range status.Nodes {
				if node.CutOff {
					cutOff += node.Address
				}
			}
			if duration := time.Since(startTime); status.Ready != testCase.expectsReady || cutOff != testCase.expectedCutOff || duration > probeTimeout {
				t.Errorf("%s: status is %v after %v, expected ready %t and the nodes %q to be cut off within %v",
					name, status, duration, testCase.expectsReady, testCase.expectedCutOff, probeTimeout)
			}
			problems := testutil.Must(testCase.sides.newClient().GetReadiness(t.Context(), &pomonav1.GetReadinessRequest{})).Problems
			if (len(problems) == 0) != testCase.expectsReady {
				t.Errorf("%s: problems are %q, expected ready %t", name, problems, testCase.expectsReady)
			}
		})
	}
}
