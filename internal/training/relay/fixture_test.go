package relay_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault/proxy"
)

const (
	// The first relayedCount clients are at hospital 0, which is the only one to use its relays.
	// Each other hospital has two clients.
	hospitalCount, relayedCount = 4, 3
	clientCount                 = relayedCount + 2*(hospitalCount-1)
	parameterCount              = 20_000
	// testTimeout only ends a test that would otherwise hang.
	testTimeout = 2 * time.Minute
	// relayEndpoint is the proxy's name for the relays.
	relayEndpoint = "relay"
)

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testCluster has two relays in each hospital, whose outbound connections go through proxy.
type testCluster struct {
	*localcluster.Cluster
	proxy      *proxy.Proxy
	operator   *client.Ledger
	studyCount int
}

func startCluster(t *testing.T) *testCluster {
	cluster := &testCluster{proxy: proxy.New()}
	t.Cleanup(cluster.proxy.Close)
	proxyURL, err := cluster.proxy.AddSource(relayEndpoint)
	mustSucceed(t, err)
	cluster.Cluster = clustertest.Start(t, localcluster.Options{
		Topology: localcluster.Topology{
			LedgerNodeCount:    1,
			ShardCount:         1,
			DecisionGroupCount: 1,
			AggregatorCount:    1,
			HospitalCount:      hospitalCount,
			RelaysPerHospital:  2,
		},
		ConfigureProcess: func(process *localcluster.Process) (options localcluster.ProcessOptions) {
			if process.Principal.Role == identity.RoleRelay {
				options.ProxyURL = proxyURL.String()
			} else {
				mustSucceed(t, cluster.proxy.AddDestination(process.Name, process.Address))
			}
			return options
		},
	})
	config, err := client.LoadConfig(cluster.GetAdminConfigPath())
	mustSucceed(t, err)
	cluster.operator, err = client.NewLedger(config)
	mustSucceed(t, err)
	t.Cleanup(cluster.operator.Close)
	_, err = cluster.operator.CreatePolicy(t.Context(),
		&pomonav1.CreatePolicyRequest{Name: "standard", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-5})
	mustSucceed(t, err)
	_, err = cluster.operator.UpdateProject(t.Context(), &pomonav1.UpdateProjectRequest{Name: "operator/admin", Share: 1000})
	mustSucceed(t, err)
	return cluster
}

// killRelay kills a relay until the test ends.
func (cluster *testCluster) killRelay(t *testing.T, relay *localcluster.Process) {
	mustSucceed(t, relay.Kill())
	t.Cleanup(func() {
		mustSucceed(t, errors.Join(relay.Start(), cluster.WaitUntilReady(context.WithoutCancel(t.Context()))))
	})
}

// pauseRelay pauses a relay until the test ends.
func (*testCluster) pauseRelay(t *testing.T, relay *localcluster.Process) {
	mustSucceed(t, relay.Pause())
	t.Cleanup(func() { mustSucceed(t, relay.Signal(syscall.SIGCONT)) })
}

// holdRelayTraffic stops what the relays send, until the returned function is called.
func (cluster *testCluster) holdRelayTraffic() (releaseTraffic func()) {
	return cluster.proxy.AddRule(proxy.Rule{IsHeld: true, Matches: func(sender, _ string) bool { return sender == relayEndpoint }})
}

// testClient has its own Deployment, as if it were a process of its own.
type testClient struct {
	name        string
	handle      *client.Study
	patients    []client.PatientIndex
	attempt     *client.Attempt
	clientIndex uint32
	upload      *client.Upload
	trace       client.Trace
	// directCount counts the requests to the aggregator.
	directCount atomic.Int32
	// lookupCount counts the calls of LocateStudies that a relay has answered.
	lookupCount atomic.Int32
	// losesReceipt makes an upload to a relay fail after the relay has answered it.
	losesReceipt atomic.Bool
	// holdsRelayUpload keeps an upload from reaching a relay until it is canceled.
	holdsRelayUpload atomic.Bool
	// isSilent keeps a postponement from leaving, and isPostponed is set once a server has confirmed one.
	isSilent, isPostponed atomic.Bool
	// probeDelay is added to each probe of a relay, and delayedProbeCount counts those.
	probeDelay, delayedProbeCount atomic.Int64
}

type roundTripFunction func(*http.Request) (*http.Response, error)

func (function roundTripFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return function(request)
}

type testStudy struct {
	*testCluster
	t       *testing.T
	ctx     context.Context
	name    string
	clients []*testClient
}

// createStudy creates a study of one round, and gives the clients of hospital 0 the relays.
func (cluster *testCluster) createStudy(t *testing.T, uploadTimeout time.Duration, relays ...*localcluster.Process) *testStudy {
	return cluster.createStudyOfRounds(t, 1, uploadTimeout, relays...)
}

func (cluster *testCluster) createStudyOfRounds(
	t *testing.T, roundCount uint64, uploadTimeout time.Duration, relays ...*localcluster.Process,
) *testStudy {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster.studyCount++
	study := &testStudy{testCluster: cluster, t: t, ctx: ctx, name: fmt.Sprintf("study-%d", cluster.studyCount)}
	model, err := client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}})
	mustSucceed(t, err)
	approval, err := cluster.operator.SubmitStudy(ctx, &pomonav1.StudySpec{
		Name:              study.name,
		RoundCount:        roundCount,
		ClipNorm:          1,
		NoiseMultiplier:   5,
		SamplingRate:      1,
		MaxAllowanceShare: 1,
		MaxDropout:        new(0.3),
		MaxCohortSize:     clientCount,
		ClientCount:       clientCount,
		JoinTimeout:       durationpb.New(uploadTimeout * 3 / 4),
		UploadTimeout:     durationpb.New(uploadTimeout),
		Optimizer:         &pomonav1.OptimizerSpec{LearningRate: 1, Divisor: 1},
	}, model, client.AllowNoisyRounds())
	mustSucceed(t, err)
	for index := range clientCount {
		if index < relayedCount {
			study.addClient(approval, 0, relays)
		} else {
			study.addClient(approval, 1+(index-relayedCount)/2, nil)
		}
	}
	return study
}

func (study *testStudy) addClient(approval client.Approval, hospitalIndex int, relays []*localcluster.Process) {
	t, added := study.t, &testClient{}
	principal := identity.Principal{
		Role:     identity.RoleClient,
		Hospital: identity.FormatHospitalName(hospitalIndex),
		Name:     fmt.Sprintf("client-%d", len(study.clients)),
	}
	added.name = principal.Hospital + "/" + principal.Name
	path, err := study.IssueConfig(principal)
	mustSucceed(t, err)
	config, err := client.LoadConfig(path)
	mustSucceed(t, err)
	config.DiscardAccount, config.Timing.SendImmediately = true, true
	config.RelayAddresses = slices.DeleteFunc(config.RelayAddresses, func(address string) bool {
		return !slices.ContainsFunc(relays, func(relay *localcluster.Process) bool { return relay.Address == address })
	})
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	config.WrapTransport = func(next http.RoundTripper) http.RoundTripper {
		return roundTripFunction(func(request *http.Request) (*http.Response, error) {
			isDirect := request.URL.Host == study.Aggregators[0].Address
			if isDirect {
				added.directCount.Add(1)
			}
			if delay := time.Duration(added.probeDelay.Load()); delay > 0 &&
				request.URL.Path == pomonav1connect.RelayServiceProbeRelayProcedure {
				added.delayedProbeCount.Add(1)
				time.Sleep(delay)
			}
			if !isDirect && added.holdsRelayUpload.Load() && strings.HasSuffix(roundwire.UploadPattern, request.URL.Path) {
				<-request.Context().Done()
			}
			isPostponement := request.URL.Path == pomonav1connect.AggregatorServicePostponeUploadProcedure
			if isPostponement && added.isSilent.Load() {
				return nil, errors.Join(errors.New("the client is silent"), request.Body.Close())
			}
			response, err := next.RoundTrip(request)
			if isPostponement && err == nil && response.StatusCode == http.StatusOK {
				added.isPostponed.Store(true)
			}
			isLookup := request.URL.Path == pomonav1connect.RelayServiceLocateStudiesProcedure
			if isLookup && err == nil && response.StatusCode == http.StatusOK {
				added.lookupCount.Add(1)
			}
			if err == nil && !isDirect && added.losesReceipt.Load() && strings.HasSuffix(roundwire.UploadPattern, request.URL.Path) {
				return nil, errors.Join(errors.New("the receipt was lost"), response.Body.Close())
			}
			return response, err
		})
	}
	agent, err := client.NewAgent(config)
	mustSucceed(t, err)
	t.Cleanup(agent.Close)
	added.handle, err = agent.OpenStudy(study.ctx, approval)
	mustSucceed(t, err)
	enrolled, err := study.operator.EnrollTokens(
		study.ctx,
		client.Enrollment{
			Hospital: principal.Hospital,
			Policy:   "standard",
			Tokens:   []client.Token{sha256.Sum256([]byte(study.name + added.name))},
		},
	)
	mustSucceed(t, err)
	added.patients, study.clients = enrolled.Patients, append(study.clients, added)
}

// startClients runs step for all of clients at once, and returns the function that waits for them.
func (study *testStudy) startClients(clients []*testClient, step func(*testClient, context.Context) error) (waitForClients func()) {
	var group errgroup.Group
	for _, client := range clients {
		group.Go(func() error { return step(client, study.ctx) })
	}
	return func() {
		study.t.Helper()
		mustSucceed(study.t, group.Wait())
	}
}

func (study *testStudy) runClients(clients []*testClient, step func(*testClient, context.Context) error) {
	study.t.Helper()
	study.startClients(clients, step)()
}

func (client *testClient) waitForAttempt(ctx context.Context) (err error) {
	client.attempt, err = client.handle.AwaitAttempt(ctx)
	return err
}

// sealUpdate takes the client through every stage before the upload that it has not yet passed.
func (client *testClient) sealUpdate(ctx context.Context) error {
	if client.attempt == nil {
		if err := client.waitForAttempt(ctx); err != nil {
			return err
		}
	}
	if _, err := client.attempt.FetchModel(ctx); err != nil {
		return err
	}
	update, err := client.attempt.Join(ctx, client.patients)
	if err == nil {
		client.clientIndex = uint32(update.GetParameters().ClientIndex)
		client.upload, err = update.SealWithTrace(ctx, &client.trace)
	}
	return err
}

func (client *testClient) submitUpload(ctx context.Context) error {
	receipt, err := client.upload.Submit(ctx)
	if err == nil && receipt == nil {
		return fmt.Errorf("%s has no receipt, expected a relay's", client.name)
	}
	return err
}

func (client *testClient) sendUpload(ctx context.Context) error { return client.upload.Send(ctx) }

// checkRelease checks that the released sum has each survivor's plaintext exactly once, and no other.
func (study *testStudy) checkRelease(survivors []*testClient) {
	study.t.Helper()
	policy := transport.RetryPolicy{MaxDelay: 50 * time.Millisecond, IsRetryable: func(error) bool { return true }}
	released, err := transport.RetryValue(study.ctx, policy, func(ctx context.Context) (*pomonav1.GetModelResponse, error) {
		return study.operator.GetModel(ctx, &pomonav1.GetModelRequest{Study: study.name, Version: new(uint64(1)), IncludeSurvivors: true})
	})
	mustSucceed(study.t, err)
	var names []string
	sum := make([]uint32, len(survivors[0].trace.Noised))
	for _, survivor := range survivors {
		names = append(names, survivor.name)
		for coordinate, word := range survivor.trace.Noised {
			sum[coordinate] += word
		}
	}
	if slices.Sort(names); !slices.Equal(names, slices.Sorted(slices.Values(released.GetSurvivors()))) {
		study.t.Errorf("survivors are %v, expected %v", released.GetSurvivors(), names)
	}
	if hash := sha256.Sum256(roundwire.EncodeWords(sum)); !slices.Equal(hash[:], released.GetModel().GetSumSha256()) {
		study.t.Errorf("sum_sha256 is %x, expected %x", released.GetModel().GetSumSha256(), hash)
	}
}

// checkRoutes checks whether each client of hospital 0 has sent a request to the aggregator.
func (study *testStudy) checkRoutes(isDirectExpected bool) {
	study.t.Helper()
	for _, client := range study.clients[:relayedCount] {
		if count := client.directCount.Load(); (count > 0) != isDirectExpected {
			study.t.Errorf("%s made %d direct requests, expected any: %t", client.name, count, isDirectExpected)
		}
	}
}
