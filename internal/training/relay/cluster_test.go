package relay_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// shortUploadTimeout is for the tests that wait for a deadline.
const shortUploadTimeout = 8 * time.Second

func TestRelayOnCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	t.Run("one vector each way", cluster.testOneVectorEachWay)
	t.Run("next version is prefetched once, as a step", cluster.testModelIsPrefetched)
	t.Run("clients locate the study at the relay", cluster.testLookupAtRelay)
	t.Run("second relay", cluster.testSecondRelay)
	t.Run("sum overlaps a direct upload", cluster.testOverlap)
	t.Run("killed while forwarding", cluster.testKillWhileForwarding)
	t.Run("refusals", cluster.testRefusals)
	t.Run("invalid join batch", cluster.testInvalidJoinBatch)
	for action, failRelay := range map[string]func(*testing.T, *localcluster.Process){"killed": cluster.killRelay, "paused": cluster.pauseRelay} {
		for _, point := range []string{"before the announcement", "before joining", "while joining", "after joining", "after a receipt"} {
			t.Run(action+" "+point, func(t *testing.T) { cluster.testFailure(t, failRelay, point) })
		}
	}
}

func TestRelayDeadlinesOnCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	t.Run("dropout and late client", cluster.testDropoutAndLateClient)
	t.Run("sum is held past the fallback time", cluster.testHeldSum)
	t.Run("relay does not take an upload", cluster.testHeldUpload)
	t.Run("slow relay", cluster.testSlowRelay)
}

func (cluster *testCluster) newHTTPClient(t *testing.T, principal string, peerRole identity.Role) *http.Client {
	httpClient := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, principal),
		nil).NewControlClient(transport.Peer{Role: peerRole})
	t.Cleanup(httpClient.CloseIdleConnections)
	return httpClient
}

// countVectors returns how many vectors the relays of hospital 0 have sent and received so far.
func (cluster *testCluster) countVectors(t *testing.T) (uploadCount, modelCount int) {
	httpClient := cluster.newHTTPClient(t, "hospital/hospital-0/staff", identity.RoleRelay)
	for _, relay := range cluster.Relays[:2] {
		response, err := pomonav1connect.NewRelayServiceClient(httpClient, transport.FormatURL(relay.Address)).ProbeRelay(t.Context(),
			&pomonav1.ProbeRelayRequest{})
		mustSucceed(t, err)
		uploadCount += int(response.GetUploadBytes()) / secagg.ComputeVectorSize(parameterCount, 12)
		modelCount += int(response.GetModelBytes()) / (parameterCount * roundwire.WordSize)
	}
	return uploadCount, modelCount
}

// The clients have two relays, and repeat their uploads. The deadline is beyond the test's timeout.
func (cluster *testCluster) testOneVectorEachWay(t *testing.T) {
	uploadsBefore, modelsBefore := cluster.countVectors(t)
	study := cluster.createStudy(t, 2*testTimeout, cluster.Relays[:2]...)
	study.runClients(study.clients, func(client *testClient, ctx context.Context) error {
		return transport.Retry(ctx, transport.RetryPolicy{}, client.handle.Connect)
	})
	study.runClients(study.clients, (*testClient).sealUpdate)
	study.runClients(study.clients[:1], (*testClient).submitUpload)
	study.runClients(study.clients[:relayedCount], (*testClient).sendUpload)
	study.runClients(study.clients, (*testClient).sendUpload)
	study.checkRelease(study.clients)
	study.checkRoutes(false)
	if uploads, models := cluster.countVectors(t); uploads != uploadsBefore+1 || models != modelsBefore+1 {
		t.Errorf("the relays sent %d uploads and received %d models, expected 1 and 1", uploads-uploadsBefore, models-modelsBefore)
	}
}

func (cluster *testCluster) countModelBytes(t *testing.T) int {
	httpClient := cluster.newHTTPClient(t, "hospital/hospital-0/staff", identity.RoleRelay)
	response, err := pomonav1connect.NewRelayServiceClient(httpClient, transport.FormatURL(cluster.Relays[0].Address)).ProbeRelay(t.Context(),
		&pomonav1.ProbeRelayRequest{})
	mustSucceed(t, err)
	return int(response.GetModelBytes())
}

// No client awaits round 2 until the relay has version 1, so the download precedes the attempt.
func (cluster *testCluster) testModelIsPrefetched(t *testing.T) {
	study := cluster.createStudyOfRounds(t, 2, 2*testTimeout, cluster.Relays[0])
	study.runClients(study.clients, (*testClient).sealUpdate)
	bytesBefore := cluster.countModelBytes(t)
	study.runClients(study.clients, (*testClient).sendUpload)
	for cluster.countModelBytes(t) == bytesBefore {
		mustSucceed(t, transport.Sleep(study.ctx, 10*time.Millisecond))
	}
	study.runClients(study.clients, (*testClient).waitForAttempt)
	study.runClients(study.clients, (*testClient).sealUpdate)
	study.checkRoutes(false)

	// A client without the previous version gets the whole file from the relay.
	released, err := study.operator.GetModel(study.ctx, &pomonav1.GetModelRequest{Study: study.name, MetadataOnly: true})
	mustSucceed(t, err)
	download := &roundwire.ModelDownload{Study: study.name, Version: released.GetModel()}
	_, err = download.FetchFile(study.ctx, cluster.newHTTPClient(t, "client/hospital-0/late", identity.RoleRelay), cluster.Relays[0].Address)
	mustSucceed(t, err)
	// Two steps would have 12 bits a parameter.
	if byteCount := cluster.countModelBytes(t) - bytesBefore; byteCount >= parameterCount*12/8 {
		t.Errorf("the relay received %d bytes for version 1, expected one step of %d parameters", byteCount, parameterCount)
	}
}

func (cluster *testCluster) testSecondRelay(t *testing.T) {
	cluster.killRelay(t, cluster.Relays[0])
	study := cluster.createStudy(t, 2*testTimeout, cluster.Relays[:2]...)
	study.runClients(study.clients, (*testClient).sealUpdate)
	study.runClients(study.clients, (*testClient).sendUpload)
	study.checkRelease(study.clients)
	study.checkRoutes(false)
}

// Client 0 never uploads, and client 1 only once the deadline's flush has confirmed client 2.
func (cluster *testCluster) testDropoutAndLateClient(t *testing.T) {
	// The second round keeps the study's lease until client 0 uploads.
	study := cluster.createStudyOfRounds(t, 2, shortUploadTimeout, cluster.Relays[0])
	study.runClients(study.clients, (*testClient).sealUpdate)
	study.runClients(study.clients[2:], (*testClient).sendUpload)
	study.runClients(study.clients[1:2], (*testClient).sendUpload)
	study.checkRelease(study.clients[1:])
	if err := study.clients[0].sendUpload(study.ctx); apierror.GetReason(err) != apierror.Stale {
		t.Errorf("error after the deadline is %v, expected reason Stale", err)
	}
}

func (cluster *testCluster) testOverlap(t *testing.T) {
	study := cluster.createStudy(t, 2*testTimeout, cluster.Relays[0])
	study.runClients(study.clients, (*testClient).sealUpdate)
	study.clients[0].losesReceipt.Store(true)
	study.runClients(study.clients[:1], (*testClient).sendUpload)
	study.runClients(study.clients[1:], (*testClient).sendUpload)
	study.checkRelease(study.clients)
	study.checkRoutes(true)
}

// The relay keeps answering its clients, and its sum arrives after their direct uploads. The last
// client drops out, which keeps the attempt open.
func (cluster *testCluster) testHeldSum(t *testing.T) {
	study := cluster.createStudy(t, shortUploadTimeout, cluster.Relays[0])
	study.runClients(study.clients, (*testClient).sealUpdate)
	releaseTraffic := cluster.holdRelayTraffic()
	study.runClients(study.clients[:clientCount-1], (*testClient).sendUpload)
	releaseTraffic()
	study.checkRelease(study.clients[:clientCount-1])
	study.checkRoutes(true)
}

func (cluster *testCluster) testHeldUpload(t *testing.T) {
	study := cluster.createStudy(t, shortUploadTimeout, cluster.Relays[0])
	study.runClients(study.clients, (*testClient).sealUpdate)
	study.runClients(study.clients, func(client *testClient, ctx context.Context) error {
		client.holdsRelayUpload.Store(true)
		return client.sendUpload(ctx)
	})
	study.checkRelease(study.clients)
	study.checkRoutes(true)
}

func (cluster *testCluster) testSlowRelay(t *testing.T) {
	study := cluster.createStudy(t, 2*testTimeout, cluster.Relays[0])
	study.runClients(study.clients[:relayedCount], func(client *testClient, ctx context.Context) error {
		err := transport.Retry(ctx, transport.RetryPolicy{}, client.handle.Connect)
		client.probeDelay.Store(int64(300 * time.Millisecond))
		for err == nil && client.delayedProbeCount.Load() < 4 {
			err = transport.Sleep(ctx, 10*time.Millisecond)
		}
		client.directCount.Store(0)
		return err
	})
	study.runClients(study.clients, (*testClient).sealUpdate)
	study.runClients(study.clients, (*testClient).sendUpload)
	study.checkRelease(study.clients)
	study.checkRoutes(true)
}

// The last client keeps the attempt open. Otherwise the killed relay's sum could end it before a direct upload arrives.
func (cluster *testCluster) testKillWhileForwarding(t *testing.T) {
	study := cluster.createStudy(t, 2*testTimeout, cluster.Relays[0])
	study.runClients(study.clients, (*testClient).sealUpdate)
	releaseTraffic := cluster.holdRelayTraffic()
	study.runClients(study.clients[:relayedCount], (*testClient).submitUpload)
	waitForUploads := study.startClients(study.clients[:clientCount-1], (*testClient).sendUpload)
	cluster.killRelay(t, cluster.Relays[0])
	releaseTraffic()
	waitForUploads()
	study.runClients(study.clients[clientCount-1:], (*testClient).sendUpload)
	study.checkRelease(study.clients)
	study.checkRoutes(true)
}

// Every deadline is beyond the test's timeout, so only the failure detector can end a wait.
func (cluster *testCluster) testFailure(t *testing.T, failRelay func(*testing.T, *localcluster.Process), failurePoint string) {
	study := cluster.createStudy(t, 2*testTimeout, cluster.Relays[0])
	reachPoint := func(point string) {
		if point == failurePoint {
			failRelay(t, cluster.Relays[0])
		}
	}
	reachPoint("before the announcement")
	study.runClients(study.clients, (*testClient).waitForAttempt)
	reachPoint("before joining")
	// The sleeps only make it likely that the calls are waiting in the relay.
	waitForJoins := study.startClients(study.clients[:relayedCount], (*testClient).sealUpdate)
	time.Sleep(100 * time.Millisecond)
	reachPoint("while joining")
	study.runClients(study.clients[relayedCount:], (*testClient).sealUpdate)
	waitForJoins()
	reachPoint("after joining")
	waitForUploads := study.startClients(study.clients[1:], (*testClient).sendUpload)
	time.Sleep(100 * time.Millisecond)
	reachPoint("after a receipt")
	study.runClients(study.clients[:1], (*testClient).sendUpload)
	waitForUploads()
	study.checkRelease(study.clients)
	study.checkRoutes(true)
}

func (cluster *testCluster) testRefusals(t *testing.T) {
	study := cluster.createStudy(t, 2*testTimeout, cluster.Relays[0])
	study.runClients(study.clients, (*testClient).sealUpdate)
	id, relayURL := study.clients[0].attempt.GetID(), transport.FormatURL(cluster.Relays[0].Address)
	waitForAttempt := func(principal, aggregatorAddress string) error {
		service := pomonav1connect.NewAggregatorServiceClient(cluster.newHTTPClient(t, principal, identity.RoleRelay), relayURL)
		_, err := service.AwaitAttempt(study.ctx, &pomonav1.AwaitAttemptRequest{Study: study.name, AggregatorAddress: aggregatorAddress})
		return err
	}
	sendUpload := func(principal, address string, peerRole identity.Role, contributors ...*pomonav1.Contributor) error {
		httpClient := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, principal),
			nil).NewVectorClient(transport.Peer{Role: peerRole})
		defer httpClient.CloseIdleConnections()
		request, err := roundwire.NewUploadRequest(study.ctx, address, &pomonav1.UploadHeader{Attempt: id, Contributors: contributors},
			secagg.PackVector(study.clients[0].trace.Masked, secagg.WholeBitWidth))
		mustSucceed(t, err)
		_, err = roundwire.SendUpload(httpClient, request)
		return err
	}
	sendToRelay := func(principal string, contributors ...*pomonav1.Contributor) error {
		return sendUpload(principal, cluster.Relays[0].Address, identity.RoleRelay, contributors...)
	}
	sendAsRelay := func(contributors ...*pomonav1.Contributor) error {
		return sendUpload("relay/hospital-0/other", cluster.Aggregators[0].Address, identity.RoleAggregator, contributors...)
	}
	nameClient := func(position int) *pomonav1.Contributor {
		return &pomonav1.Contributor{ClientIndex: study.clients[position].clientIndex}
	}
	for expectedText, err := range map[string]error{
		"expected a principal of hospital-0":             waitForAttempt("client/hospital-1/client-3", cluster.Aggregators[0].Address),
		"but the lease holder":                           waitForAttempt("client/hospital-0/client-0", cluster.Trustees[0].Address),
		"has not joined":                                 sendToRelay("client/hospital-0/other", nameClient(0)),
		"not the roster index of client/hospital-0":      sendToRelay("client/hospital-0/client-0", nameClient(1)),
		"contributors has 2 elements":                    sendToRelay("client/hospital-0/client-0", nameClient(0), nameClient(1)),
		"sealed_shares has 0 bytes":                      sendToRelay("client/hospital-0/client-0", nameClient(0)),
		"not the roster index of a client of hospital-0": sendAsRelay(nameClient(0), nameClient(relayedCount)),
		"has 0 contributors":                             sendAsRelay(),
	} {
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected text %q", err, expectedText)
		}
	}
	study.runClients(study.clients, (*testClient).sendUpload)
	study.checkRelease(study.clients)
}

func (cluster *testCluster) testInvalidJoinBatch(t *testing.T) {
	study := cluster.createStudy(t, 2*testTimeout)
	study.runClients(study.clients[:1], (*testClient).waitForAttempt)
	newJoin := func(clientName, keyOwner string) *pomonav1.RelayedJoin {
		credential := identitytest.IssueIdentity(t, cluster.Deployment, keyOwner).GetCredential()
		signed := credential.SignClientKey(identity.GetEpoch(time.Now()), identity.GenerateExchangeKey().GetPublicKey())
		keyID := signed.ComputeID()
		return &pomonav1.RelayedJoin{
			ClientName: clientName,
			Request:    &pomonav1.JoinRequest{JoinNonce: make([]byte, 16), KeyId: keyID[:], SignedKey: signed},
		}
	}
	service := pomonav1connect.NewJoinBatchServiceClient(cluster.newHTTPClient(t, "relay/hospital-0/other", identity.RoleAggregator),
		transport.FormatURL(cluster.Aggregators[0].Address))
	request := &pomonav1.JoinBatchRequest{Attempt: study.clients[0].attempt.GetID(), Joins: []*pomonav1.RelayedJoin{
		newJoin("client-3", "client/hospital-1/client-3"),
		newJoin("client-0", "client/hospital-0/client-1"),
		newJoin("other", "relay/hospital-0/other"),
		newJoin("Not/A/Name", "client/hospital-0/client-0"),
		{ClientName: "client-0"},
	}}
	response, err := service.JoinBatch(study.ctx, request)
	mustSucceed(t, err)
	var reasons []pomonav1.ErrorReason
	for _, result := range response.GetResults() {
		reasons = append(reasons, result.GetError().GetReason())
	}
	if expected := []pomonav1.ErrorReason{
		apierror.PermissionDenied,
		apierror.PermissionDenied,
		apierror.InvalidArgument,
		apierror.InvalidArgument,
		apierror.InvalidArgument,
	}; !slices.Equal(reasons, expected) {
		t.Errorf("reasons are %v, expected %v", reasons, expected)
	}
	request.Joins = slices.Repeat(request.Joins[4:], roundwire.MaxJoinBatchLength+1)
	if _, err := service.JoinBatch(study.ctx, request); apierror.GetReason(err) != apierror.InvalidArgument {
		t.Errorf("error of an overlong batch is %v, expected reason InvalidArgument", err)
	}
	study.runClients(study.clients, (*testClient).sealUpdate)
	study.runClients(study.clients, (*testClient).sendUpload)
	study.checkRelease(study.clients)
}

// A pause ends the lease, so the clients must find the lease holder again.
func (cluster *testCluster) testLookupAtRelay(t *testing.T) {
	study := cluster.createStudy(t, 2*testTimeout, cluster.Relays[:2]...)
	setState := func(state pomonav1.StudyState) {
		_, err := cluster.operator.SetStudyState(study.ctx, &pomonav1.SetStudyStateRequest{Study: study.name, State: state})
		mustSucceed(t, err)
	}
	setState(pomonav1.StudyState_STUDY_STATE_PAUSED)
	waitForClients := study.startClients(study.clients, (*testClient).sealUpdate)
	for _, client := range study.clients[:relayedCount] {
		for client.lookupCount.Load() == 0 {
			mustSucceed(t, transport.Sleep(study.ctx, 10*time.Millisecond))
		}
	}
	setState(pomonav1.StudyState_STUDY_STATE_RUNNING)
	waitForClients()
	study.runClients(study.clients, (*testClient).sendUpload)
	study.checkRelease(study.clients)
}
