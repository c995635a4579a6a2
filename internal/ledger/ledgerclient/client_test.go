package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// behavior is how a fake node treats a call. A nil behavior answers at once.
type behavior func(context.Context) error

var errConnectionRefused = errors.New("connection refused")

func refuseConnection(context.Context) error { return errConnectionRefused }

func staySilent(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func failWith(reason pomonav1.ErrorReason) behavior {
	return func(context.Context) error { return apierror.New(reason, "shard 1 failed") }
}

// fakeNodes is an in-memory transport to the nodes "a", "b" and "c".
type fakeNodes struct {
	behaviors map[string]behavior
	leader    string

	mutex       sync.Mutex // guards the fields below
	calledNodes []string
	// reservingNodes has one letter for each copy of a ReserveAttempt.
	reservingNodes string
	callAges       []time.Duration
}

func (nodes *fakeNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	nodes.mutex.Lock()
	nodes.calledNodes = append(nodes.calledNodes, request.URL.Host)
	nodes.callAges = append(nodes.callAges, ReadCallAge(request.Header))
	if strings.HasSuffix(request.URL.Path, "/ReserveAttempt") {
		nodes.reservingNodes += request.URL.Host
	}
	nodes.mutex.Unlock()
	recorder := httptest.NewRecorder()
	if behave := nodes.behaviors[request.URL.Host]; behave != nil {
		if err := behave(request.Context()); apierror.GetDetail(err) != nil {
			transport.WriteError(recorder, request, err)
			return recorder.Result(), nil
		} else if err != nil {
			return nil, err
		}
	}
	recorder.Header().Set("Content-Type", "application/proto")
	Hint{Layout: sharding.Layout{ShardCount: 1, DecisionGroupCount: 2}, LeaderAddress: nodes.leader}.WriteHeader(recorder.Header())
	return recorder.Result(), nil
}

func (nodes *fakeNodes) newClient() *Client {
	client := &Client{httpClient: &http.Client{Transport: nodes}, getLedgerID: getNoLedgerID, nodes: newNodeSelector([]string{"a", "b", "c"})}
	client.nodes.defaultNode = 0
	return client
}

// checkRenewal renews a lease, and checks which nodes were called and the time taken.
func (nodes *fakeNodes) checkRenewal(t *testing.T, client *Client, group uint32, expectedNodes string, expectedDuration time.Duration) {
	t.Helper()
	nodes.calledNodes = nil
	startTime := time.Now()
	_, err := client.RenewLease(t.Context(), &pomonav1.RenewLeaseRequest{DecisionGroup: group})
	synctest.Wait()
	if calledNodes, duration := strings.Join(nodes.calledNodes, ""), time.Since(startTime); err != nil || calledNodes != expectedNodes ||
		duration != expectedDuration {
		t.Errorf("called %q in %v with error %v, expected %q in %v", calledNodes, duration, err, expectedNodes, expectedDuration)
	}
}

func TestClientFailsOverAndRemembers(t *testing.T) {
	for name, testCase := range map[string]struct {
		behaviors        map[string]behavior
		expectedNodes    string
		expectedDuration time.Duration
	}{
		"dead":           {map[string]behavior{"a": refuseConnection}, "ab", 0},
		"without quorum": {map[string]behavior{"a": failWith(apierror.Unavailable)}, "ab", 0},
		"silent":         {map[string]behavior{"a": staySilent}, "ab", leaseCall.silenceTimeout},
		"two silent":     {map[string]behavior{"a": staySilent, "b": staySilent}, "abc", 2 * leaseCall.silenceTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The answering node's hint is stale.
				nodes := &fakeNodes{behaviors: testCase.behaviors, leader: "a"}
				client := nodes.newClient()
				nodes.checkRenewal(t, client, 0, testCase.expectedNodes, testCase.expectedDuration)
				nodes.checkRenewal(t, client, 0, testCase.expectedNodes[len(testCase.expectedNodes)-1:], 0)
				time.Sleep(minSuspicion)
				nodes.behaviors = nil
				nodes.checkRenewal(t, client, 0, "a", 0)
			})
		})
	}
}

func TestCallThatTimesOutRemembersTheSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &fakeNodes{behaviors: map[string]behavior{"a": staySilent, "b": staySilent, "c": staySilent}}
		client := nodes.newClient()
		ctx, cancel := context.WithTimeout(t.Context(), 2*leaseCall.silenceTimeout+time.Millisecond)
		defer cancel()
		if _, err := client.RenewLease(ctx, &pomonav1.RenewLeaseRequest{}); !isDeadlineExceeded(err) {
			t.Fatalf("error is %v, expected the deadline", err)
		}
		// Node c had only a millisecond.
		synctest.Wait()
		delete(nodes.behaviors, "c")
		nodes.checkRenewal(t, client, 0, "c", 0)
	})
}

func TestHealthCheckReachesTheThirdNodeInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &fakeNodes{behaviors: map[string]behavior{"a": staySilent, "b": staySilent}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := nodes.newClient().GetLayout(ctx, &pomonav1.GetLayoutRequest{}); err != nil {
			t.Errorf("GetLayout returned %v, expected the answer of the third node", err)
		}
	})
}

func TestClientPrefersEachGroupsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &fakeNodes{leader: "c"}
		client := nodes.newClient()
		nodes.checkRenewal(t, client, 0, "a", 0)
		nodes.checkRenewal(t, client, 0, "c", 0)
		nodes.checkRenewal(t, client, 1, "a", 0)
	})
}

func TestClientRetriesAFailedNodeWhileAnotherIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		electionEndTime := time.Now().Add(leaseCall.silenceTimeout)
		waitForElection := func(ctx context.Context) error {
			if time.Now().Before(electionEndTime) {
				return failWith(apierror.Unavailable)(ctx)
			}
			return nil
		}
		nodes := &fakeNodes{behaviors: map[string]behavior{"a": waitForElection, "b": waitForElection, "c": staySilent}}
		nodes.checkRenewal(t, nodes.newClient(), 0, "abca", leaseCall.silenceTimeout)
	})
}

func TestClientRetriesOnlyRetryableErrors(t *testing.T) {
	for reason, expectedDuration := range map[pomonav1.ErrorReason]time.Duration{apierror.Stale: 0, apierror.Unavailable: DefaultTimeout, apierror.Overloaded: DefaultTimeout} {
		synctest.Test(t, func(t *testing.T) {
			nodes := &fakeNodes{behaviors: map[string]behavior{"a": failWith(reason), "b": failWith(reason), "c": refuseConnection}}
			startTime := time.Now()
			_, err := nodes.newClient().GetLayout(t.Context(), &pomonav1.GetLayoutRequest{})
			if duration := time.Since(startTime); apierror.GetReason(err) != reason || duration != expectedDuration {
				t.Errorf("error is %v after %v, expected reason %v after %v", err, duration, reason, expectedDuration)
			}
			if isSpread := slices.Contains(nodes.calledNodes, "b"); isSpread != (reason == apierror.Unavailable) {
				t.Errorf("reason %v: another node was called: %t", reason, isSpread)
			}
		})
	}
}

func TestLargeWriteIsNotHedged(t *testing.T) {
	// A probe has a short deadline, and a live node answers it at once.
	answerAfter := func(delay time.Duration, err error) behavior {
		return func(ctx context.Context) error {
			if deadline, _ := ctx.Deadline(); time.Until(deadline) == probeTimeout {
				return nil
			}
			return cmp.Or(transport.Sleep(ctx, delay), err)
		}
	}
	unavailable := apierror.New(apierror.Unavailable, "shard 1 failed")
	failSlowly, failQuickly := answerAfter(4*time.Second, unavailable), answerAfter(50*time.Millisecond, unavailable)
	for name, testCase := range map[string]struct {
		behaviors    map[string]behavior
		maxCopyCount int
		isAnswered   bool
	}{
		"slow":           {map[string]behavior{"a": answerAfter(10*time.Second, nil)}, 1, true},
		"silent":         {map[string]behavior{"a": staySilent}, 2, true},
		"cut off":        {map[string]behavior{"a": failQuickly}, 2, true},
		"slow failures":  {map[string]behavior{"a": failSlowly, "b": failSlowly, "c": failSlowly}, 4, false},
		"quick failures": {map[string]behavior{"a": failQuickly, "b": failQuickly, "c": failQuickly}, 17, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := &fakeNodes{behaviors: testCase.behaviors}
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, err := nodes.newClient().ReserveAttempt(ctx, &pomonav1.ReserveAttemptRequest{})
			if synctest.Wait(); (err == nil) != testCase.isAnswered || len(nodes.reservingNodes) > testCase.maxCopyCount {
				t.Errorf("%s: copies went to %q with error %v, expected at most %d and isAnswered %t",
					name, nodes.reservingNodes, err, testCase.maxCopyCount, testCase.isAnswered)
			}
		})
	}
}

func TestRetryWaitsForTheRefusalsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retryDelay = DefaultTimeout * 2 / 5
		refusal := apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_DISK, retryDelay, "the node is overloaded")
		refuse := func(context.Context) error { return apierror.FromDetail(refusal) }
		nodes := &fakeNodes{behaviors: map[string]behavior{"a": refuse}}
		startTime := time.Now()
		_, err := nodes.newClient().GetStudy(t.Context(), &pomonav1.GetStudyRequest{})
		duration := time.Since(startTime).Truncate(time.Second)
		if len(nodes.calledNodes) != 3 || duration != 2*retryDelay || apierror.GetRetryDelay(err) != retryDelay {
			t.Errorf("error is %v after %d calls in %v, expected the refusal after 3 in %v",
				err, len(nodes.calledNodes), duration, 2*retryDelay)
		}
	})
}

func TestShedOpeningIsReturnedToTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retryDelay = DefaultTimeout / 5
		refusal := apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_DISK, retryDelay, "the round is shed")
		nodes := &fakeNodes{behaviors: map[string]behavior{"a": func(context.Context) error { return apierror.FromDetail(refusal) }}}
		_, err := nodes.newClient().OpenAttempt(t.Context(), &pomonav1.OpenAttemptRequest{})
		if len(nodes.calledNodes) != 1 || apierror.GetRetryDelay(err) != retryDelay {
			t.Errorf("error is %v after %d calls, expected the refusal after 1", err, len(nodes.calledNodes))
		}
	})
}

func TestClientStopsWhenCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &fakeNodes{behaviors: map[string]behavior{"a": staySilent, "b": staySilent, "c": staySilent}}
		client := nodes.newClient()
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(10*time.Second, cancel)
		if _, err := client.GetLayout(ctx, &pomonav1.GetLayoutRequest{}); connect.CodeOf(err) != connect.CodeCanceled ||
			client.hedgeCount.Load() != 0 {
			t.Errorf("error is %v and hedgeCount %d, expected a cancellation and 0", err, client.hedgeCount.Load())
		}
	})
}

func BenchmarkNew(b *testing.B) {
	dialer := transport.NewDialer(
		identitytest.IssueIdentity(b, identitytest.NewDeployment(b, identity.DeploymentOptions{}), "operator/admin"), nil,
	)
	b.ReportAllocs()
	for b.Loop() {
		New(dialer, []string{"a:1", "b:1", "c:1"})
	}
}

func getNoLedgerID() identity.LedgerID { return 0 }
