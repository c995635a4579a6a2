package trustee_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/training/secagg/secaggtest"
	"github.com/pomona-consortium/pomona/internal/training/trustee"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const studyName = "sepsis"

// mockLedger serves one study, and its commit for whichever round is asked.
type mockLedger struct {
	pomonav1connect.UnimplementedLedgerServiceHandler
	spec []byte

	mutex          sync.Mutex
	commit         *pomonav1.GetCommittedRoundResponse
	studyReadCount int
}

func (ledger *mockLedger) GetStudy(_ context.Context, request *pomonav1.GetStudyRequest) (*pomonav1.GetStudyResponse, error) {
	if request.GetStudy() != studyName {
		return nil, apierror.New(apierror.NotFound, "study %q does not exist", request.GetStudy())
	}
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.studyReadCount++
	return &pomonav1.GetStudyResponse{Study: &pomonav1.Study{Name: studyName, Spec: ledger.spec}}, nil
}

func (ledger *mockLedger) GetCommittedRound(
	_ context.Context, request *pomonav1.GetCommittedRoundRequest,
) (*pomonav1.GetCommittedRoundResponse, error) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	if ledger.commit == nil {
		return nil, apierror.New(apierror.Stale, "round %d is not committed", request.GetRound())
	}
	return ledger.commit, nil
}

func (ledger *mockLedger) setCommit(commit *pomonav1.GetCommittedRoundResponse) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.commit = proto.CloneOf(commit)
}

// cluster is four trustees and a mock ledger, all behind mutual TLS.
type cluster struct {
	*secaggtest.Consortium
	t            *testing.T
	study        secagg.Study
	ledger       *mockLedger
	ledgerServer *transport.Server
	servers      [4]*transport.Server
	// trustees are an aggregator's clients of servers.
	trustees [4]pomonav1connect.TrusteeServiceClient
}

func startCluster(t *testing.T) *cluster {
	cluster := &cluster{Consortium: secaggtest.NewConsortium(t, 4, 3, 3, 3), t: t, ledger: &mockLedger{}}
	cluster.ledger.spec, cluster.study = secaggtest.NewSpec(t, studyName, 20)
	path, handler := pomonav1connect.NewLedgerServiceHandler(cluster.ledger, transport.NewHandlerOptions())
	cluster.ledgerServer = transporttest.StartServer(t, transport.ServerOptions{
		Identity:    identitytest.IssueIdentity(t, cluster.Deployment, "ledger/1"),
		Handler:     handler,
		Permissions: transport.Permissions{path: {identity.RoleTrustee}},
	})
	for trusteeIndex := range cluster.trustees {
		cluster.restartTrustee(trusteeIndex)
	}
	return cluster
}

func (cluster *cluster) issueTrusteeIdentity(trusteeIndex int) *identity.Identity {
	return identitytest.IssueIdentity(cluster.t, cluster.Deployment,
		cluster.Deployment.GetManifest().Trustees[trusteeIndex].GetPrincipal().String())
}

func (cluster *cluster) restartTrustee(trusteeIndex int) {
	if server := cluster.servers[trusteeIndex]; server != nil {
		server.Close()
	}
	local := cluster.issueTrusteeIdentity(trusteeIndex)
	ledger := ledgerclient.New(transport.NewDialer(local, nil), []string{cluster.ledgerServer.GetAddress()})
	cluster.t.Cleanup(ledger.Close)
	options, err := trustee.NewServerOptions(local, cluster.Deployment.TrusteeKeys[trusteeIndex], "", ledger)
	testutil.RequireNoError(cluster.t, err)
	cluster.servers[trusteeIndex] = transporttest.StartServer(cluster.t, options)
	cluster.trustees[trusteeIndex] = cluster.newClient("aggregator/a", cluster.servers[trusteeIndex].GetAddress())
}

func (cluster *cluster) newClient(principal, address string) pomonav1connect.TrusteeServiceClient {
	dialer := transport.NewDialer(identitytest.IssueIdentity(cluster.t, cluster.Deployment, principal), nil)
	httpClient := dialer.NewControlClient(transport.Peer{Role: identity.RoleTrustee})
	cluster.t.Cleanup(httpClient.CloseIdleConnections)
	return pomonav1connect.NewTrusteeServiceClient(httpClient, transport.FormatURL(address), transport.NewClientOptions())
}

func (cluster *cluster) newContext(round uint64, attempt uint32) secagg.Context {
	attemptContext := secagg.Context{Study: cluster.study, Round: round, Attempt: attempt}
	for _, client := range cluster.trustees {
		response, err := client.GetNonce(cluster.t.Context(), &pomonav1.GetNonceRequest{})
		testutil.RequireNoError(cluster.t, err)
		attemptContext.TrusteeNonces = append(attemptContext.TrusteeNonces, secagg.Nonce(response.GetNonce()))
	}
	return attemptContext
}

func (cluster *cluster) startAttempt(round uint64, attempt uint32) *secaggtest.Attempt {
	return cluster.StartAttempt(cluster.t, cluster.newContext(round, attempt), cluster.Members)
}

// sendPrepare repeats the request once, with the keys that the trustee lacks.
func (cluster *cluster) sendPrepare(
	trusteeIndex int, attempt *secaggtest.Attempt, closed *secagg.ClosedRound,
) (*pomonav1.PrepareRoundResponse, error) {
	request := closed.BuildPrepareRequest(trusteeIndex)
	response, err := cluster.trustees[trusteeIndex].PrepareRound(cluster.t.Context(), request)
	if len(response.GetMissingKeyIndexes()) == 0 {
		return response, err
	}
	for _, clientIndex := range response.GetMissingKeyIndexes() {
		request.SignedKeys = append(request.SignedKeys, attempt.Members[clientIndex].Key.Signed)
	}
	return cluster.trustees[trusteeIndex].PrepareRound(cluster.t.Context(), request)
}

// prepareQuorum prepares closed at trustees 0 to 2, and commits nothing.
func (cluster *cluster) prepareQuorum(attempt *secaggtest.Attempt, closed *secagg.ClosedRound) (
	*pomonav1.GetCommittedRoundResponse, *pomonav1.RevealSharesRequest,
) {
	cluster.t.Helper()
	responses := map[int]*pomonav1.PrepareRoundResponse{}
	for trusteeIndex := range cluster.Committee.GetQuorum() {
		response, err := cluster.sendPrepare(trusteeIndex, attempt, closed)
		if !cluster.Committee.VerifySignature(trusteeIndex, closed.Digest, response.GetSignature()) {
			cluster.t.Fatalf("trustee %d: response %v, error %v; expected a valid signature", trusteeIndex, response, err)
		}
		responses[trusteeIndex] = response
	}
	return attempt.BuildCommit(closed, responses)
}

func requireRefusal(t *testing.T, err error, expectedReason pomonav1.ErrorReason, expectedText string) {
	t.Helper()
	if err == nil || apierror.GetReason(err) != expectedReason || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v with reason %v, expected %v and the text %q", err, apierror.GetReason(err), expectedReason, expectedText)
	}
}
