package ledgerclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// partitionedNodes is an in-memory transport to the nodes "a" to "e", which hold one group. Each string has the nodes of one
// side of a partition, or that its first node reaches. The other nodes are silent. Only "e" knows of a stalled commit.
type partitionedNodes []string

const (
	partitionedAddresses = "abcde"
	leaderSearchDuration = 2500 * time.Millisecond
)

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
		if !hasQuorum && transport.Sleep(request.Context(), leaderSearchDuration) != nil {
			return nil, request.Context().Err()
		}
		if request.URL.Host == "e" {
			status.Groups[0].CommitDelayMs = 9000
		}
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
	// Silent nodes cost one probe, and all other views one search.
	silenceDuration := largeCall.silenceTimeout + probeTimeout
	for name, testCase := range map[string]struct {
		sides          partitionedNodes
		expectsReady   bool
		expectedCutOff string
		maxDuration    time.Duration
	}{
		"asked in the minority":  {partitionedNodes{"ab", "cde"}, true, "ab", leaderSearchDuration},
		"asked in the majority":  {partitionedNodes{"abc", "de"}, true, "de", leaderSearchDuration},
		"no side has a majority": {partitionedNodes{"a", "bc", "d"}, false, "ad", silenceDuration + leaderSearchDuration},
		"no link works":          {partitionedNodes{"a", "b", "c", "d", "e"}, false, "bcde", 2 * leaderSearchDuration},
		"the majority is down":   {partitionedNodes{"ab"}, false, "", silenceDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			status, cutOff := testutil.Must(testCase.sides.newClient().GetStatus(t.Context(), &pomonav1.GetStatusRequest{})), ""
			for _, node := range status.Nodes {
				if node.CutOff {
					cutOff += node.Address
				}
			}
			if duration := time.Since(startTime); status.Ready != testCase.expectsReady || cutOff != testCase.expectedCutOff ||
				duration > testCase.maxDuration {
				t.Errorf("%s: status is %v after %v, expected ready %t and the nodes %q to be cut off within %v",
					name, status, duration, testCase.expectsReady, testCase.expectedCutOff, testCase.maxDuration)
			}
			problems := testutil.Must(testCase.sides.newClient().GetReadiness(t.Context(), &pomonav1.GetReadinessRequest{})).Problems
			if (len(problems) == 0) != testCase.expectsReady {
				t.Errorf("%s: problems are %q, expected ready %t", name, problems, testCase.expectsReady)
			}
		})
	}
}

func TestStatusHasTheDelaysThatOnlyAnotherNodeKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		status := testutil.Must(partitionedNodes{"abcd", "ebcd"}.newClient().GetStatus(t.Context(), &pomonav1.GetStatusRequest{}))
		if !status.Nodes[4].CutOff || status.Groups[0].CommitDelayMs != 9000 {
			t.Errorf("status is %v, expected the first node's, with the commit delay of the last", status)
		}
	})
}

func TestStatusAtItsDeadlineCountsTheUnaskedNodesAsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), leaderSearchDuration+time.Second)
		defer cancel()
		status := testutil.Must(partitionedNodes{"a", "b"}.newClient().GetStatus(ctx, &pomonav1.GetStatusRequest{}))
		if !status.Nodes[1].CutOff || status.Nodes[2].CutOff {
			t.Errorf("status is %v, expected node 2 to be cut off and node 3 to be down", status)
		}
	})
}
