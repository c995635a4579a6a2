package ledger_test

import (
	"context"
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// In separatedTopology, stopping one of these nodes takes down exactly one group.
const (
	shardNodeID    = 2 // shard 2
	decisionNodeID = 3
	catalogNodeID  = 4
)

var separatedTopology = localcluster.Topology{
	LedgerNodeCount:    4,
	ReplicaCount:       1,
	ShardCount:         3,
	DecisionGroupCount: 1,
	Placement: &config.Placement{
		Shards: [][]uint64{{1}, {1}, {shardNodeID}}, DecisionGroups: [][]uint64{{decisionNodeID}}, Catalog: []uint64{catalogNodeID},
	},
}

// findPatient returns the position of the first patient of shard.
func (f *fixture) findPatient(shard uint32) int {
	return slices.IndexFunc(f.indexes, func(index patient.Index) bool { return patient.GetShard(index) == shard })
}

func (f *fixture) waitForLeadersExceptCatalog() {
	testutil.WaitUntil(f.t, "every group but the catalog has a leader", func() bool {
		return !slices.ContainsFunc(testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Groups[1:],
			func(group *pomonav1.GroupStatus) bool { return group.LeaderNodeId == 0 })
	})
}

func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestRoundsContinueWhileAShardIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	live, down := f.findPatient(0), f.findPatient(2)
	f.startStudyInRealTime(newStudyRequest("study", 10))
	inFlight := f.openAttempt("study", 1)
	f.reserveAttempt(inFlight, f.indexes...)
	f.StopNodes(shardNodeID)

	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(inFlight, 10)))
	testutil.Must(f.aggregator.ReleaseModel(f.ctx, newReleaseRequest(inFlight, 10)))
	next := f.openAttempt("study", 2)
	reserved := f.reserveAttempt(next, f.indexes...)
	checkEqual(t, "unavailable_shards", reserved.UnavailableShards, []uint32{2})
	checkEqual(t, "admission on the shard that is down",
		testutil.Must(patient.DecodeSet(reserved.AdmittedPatientSet)).Contains(f.indexes[down]), false)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(next, 10)))

	direct := testutil.Must(f.hospital.ReserveBudget(f.ctx, newReserveRequest("partial", selectTokens(f.tokens[live], f.tokens[down]))))
	checkEqual(t, "denied_positions", direct.DeniedPositions, []uint32{1})
	testutil.Must(f.hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: "partial"}))
	for _, err := range []error{
		getError(f.hospital.ReserveBudget(newShortContext(t), newReserveRequest("refused", selectTokens(f.tokens[down])))),
		getError(f.operator.GetBudget(newShortContext(t), &pomonav1.GetBudgetRequest{Token: f.tokens[down][:]})),
	} {
		if !apierror.IsRetryable(err) {
			t.Errorf("error is %v, expected a retryable one", err)
		}
	}
	checkError(t, getError(f.hospital.GetTransaction(f.ctx, &pomonav1.GetTransactionRequest{Key: "refused"})), apierror.NotFound, "refused")
	testutil.WaitUntil(t, "the live shard has settled", func() bool {
		return testutil.Must(f.operator.ListBudgets(f.ctx, &pomonav1.ListBudgetsRequest{Shard: 0})).HoldCount == 0
	})

	f.StartNodes(shardNodeID)
	f.checkBudget(down, costUnits, 0)
	f.waitUntilSettled()
	f.checkBudget(down, costUnits, 0)
	f.checkBudget(live, 3*costUnits, 0)
}

func TestReservedTokensResolveWhileTheirShardIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	var tokens []patient.Token
	for position, index := range f.indexes {
		if patient.GetShard(index) == 2 || position == f.findPatient(0) {
			tokens = append(tokens, f.tokens[position])
		}
	}
	unused, withdrawn := tokens[len(tokens)-1], tokens[len(tokens)-2]
	testutil.Must(f.hospital.WithdrawConsent(f.ctx, &pomonav1.WithdrawConsentRequest{Token: withdrawn[:]}))
	request := newReserveRequest("key", selectTokens(tokens...))
	first := testutil.Must(f.NewClient("operator/admin", shardNodeID).ReserveBudget(f.ctx, request))
	f.StopNodes(shardNodeID)

	client := f.NewClient("operator/admin", decisionNodeID)
	checkEqual(t, "repeated reservation", testutil.Must(client.ReserveBudget(f.ctx, request)), first)
	commit := &pomonav1.CommitBudgetRequest{Key: "key", UnchargedPatients: selectTokens(unused, withdrawn)}
	checkError(t, getError(client.CommitBudget(f.ctx, commit)), apierror.InvalidArgument, "position 1 was not admitted")
	commit.UnchargedPatients = selectTokens(unused)
	for range 2 {
		checkEqual(t, "charged_count", testutil.Must(client.CommitBudget(f.ctx, commit)).Transaction.ChargedCount, uint64(len(tokens)-2))
	}
	f.StartNodes(shardNodeID)
	f.checkBudget(slices.Index(f.tokens, unused), 0, 0)
}

func TestReservationBySetIsRepeatedWhileItsShardIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	const principal = "hospital/hospital-0/admin"
	request := newReserveRequest("key", selectIndexes(f.indexes[f.findPatient(0)], f.indexes[f.findPatient(2)]))
	first := testutil.Must(f.NewClient(principal, shardNodeID).ReserveBudget(f.ctx, request))
	f.StopNodes(shardNodeID)
	checkEqual(t, "repeated reservation", testutil.Must(f.NewClient(principal, catalogNodeID).ReserveBudget(f.ctx, request)), first)
}

// Each request is accepted only because the shard that would refuse it is down.
func TestReservationIsRepeatedAfterItsShardReturns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	unknownTokens := makeTokens(1_000_000, 100)
	unknownToken := unknownTokens[slices.IndexFunc(unknownTokens, func(token patient.Token) bool { return token.GetDigest().GetShard(3) == 2 })]
	live, down := f.findPatient(0), f.findPatient(2)
	requests := []*pomonav1.ReserveBudgetRequest{
		newReserveRequest("token", selectTokens(f.tokens[live], unknownToken)),
		newReserveRequest("set", selectIndexes(f.indexes[live], f.indexes[down]+100_000)),
		newReserveRequest(hex.EncodeToString(f.tokens[down][:]), selectTokens(f.tokens[live])),
	}
	client := f.NewClient("hospital/hospital-0/admin", catalogNodeID)
	f.StopNodes(shardNodeID)
	var responses []*pomonav1.ReserveBudgetResponse
	for _, request := range requests {
		responses = append(responses, testutil.Must(client.ReserveBudget(f.ctx, request)))
	}
	f.StartNodes(shardNodeID)
	probeCount := 0
	testutil.WaitUntil(t, "the node reads the shard's enrollment", func() bool {
		probeCount++
		_, err := client.ReserveBudget(f.ctx, newReserveRequest("probe "+strconv.Itoa(probeCount), requests[1].Patients))
		return apierror.GetReason(err) == apierror.UnknownPatient
	})
	for index, expectedReason := range []pomonav1.ErrorReason{apierror.UnknownPatient, apierror.UnknownPatient, apierror.InvalidArgument} {
		request := requests[index]
		repeated, err := client.ReserveBudget(f.ctx, request)
		if err != nil {
			t.Errorf("repeat request %d: %v", index, err)
			continue
		}
		checkEqual(t, "repeated reservation", repeated, responses[index])
		request.Timeout = durationpb.New(time.Second)
		checkError(t, getError(client.ReserveBudget(f.ctx, request)), apierror.Conflict, "")
		request.Key += " 2"
		checkError(t, getError(client.ReserveBudget(f.ctx, request)), expectedReason, "")
	}
}

func TestSlowShardDelaysOnlyItsOwnTransactionsOfABatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	live, slow := f.indexes[f.findPatient(0)], f.indexes[f.findPatient(2)]
	client := f.NewClient("operator/admin", decisionNodeID)
	testutil.Must(client.ReserveBudget(f.ctx, newReserveRequest("first", selectIndexes(live, slow))))
	// Calls to the shard now wait for 3 s, until it is marked down.
	f.StopNodes(shardNodeID)

	batch := &pomonav1.BatchTransactionsRequest{
		Calls:           []*pomonav1.TransactionCall{newReserveCall("live", live), newReserveCall("slow", live, slow)},
		AllowUnfinished: true,
	}
	results := testutil.Must(client.BatchTransactions(f.ctx, batch)).Results
	checkEqual(t, "admitted_count", results[0].GetReserve().GetTransaction().GetAdmittedCount(), 1)
	checkEqual(t, "unfinished", results[1].Unfinished, true)

	// The unfinished call has not given up on the shard.
	f.StartNodes(shardNodeID)
	f.WaitForLeaders()
	batch.Calls = batch.Calls[1:]
	results = testutil.Must(client.BatchTransactions(f.ctx, batch)).Results
	checkEqual(t, "admitted_count", results[0].GetReserve().GetTransaction().GetAdmittedCount(), 2)
}

func TestBudgetIsProvisionalWhileItsDecisionGroupIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest("key", selectIndexes(f.indexes[0]))))
	f.StopNodes(decisionNodeID)
	budget := f.getBudget(0)
	checkEqual(
		t,
		"budget",
		budget,
		&pomonav1.GetBudgetResponse{
			Policy:         budget.Policy,
			ReservedUnits:  costUnits,
			RemainingUnits: capacityUnits - costUnits,
			Provisional:    true,
		},
	)
	status := testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{}))
	checkEqual(t, "reachable", status.Nodes[decisionNodeID-1].Reachable, false)
	checkEqual(t, "decision group", status.Groups[4],
		&pomonav1.GroupStatus{Kind: pomonav1.GroupKind_GROUP_KIND_DECISION, Replicas: []*pomonav1.ReplicaStatus{{NodeId: decisionNodeID}}})

	f.StartNodes(decisionNodeID)
	testutil.Must(f.operator.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: "key"}))
	f.checkBudget(0, costUnits, 0)
}

func TestRoundsNeedNoCatalogAfterARestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	// Only a new study needs the catalog, for its grant.
	testutil.Must(f.researcher.CreateStudy(f.ctx, newStudyRequest("study", 10)))
	f.StopNodes(f.ListNodeIDs()...)
	f.StartNodes(1, shardNodeID, decisionNodeID)
	f.waitForLeadersExceptCatalog()
	f.startStudyInRealTime(newStudyRequest("study", 10))
	f.runRound("study", 1)
	f.checkBudget(0, costUnits, 0)
	checkEqual(t, "policy count", len(testutil.Must(f.operator.ListPolicies(f.ctx, &pomonav1.ListPoliciesRequest{})).Policies), 1)
}

func TestStateSurvivesRestartsAndADiskLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	stopRenewing := f.startStudyInRealTime(newStudyRequest("study", 10))
	f.runRound("study", 1)
	stopRenewing()
	testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest("key", selectIndexes(f.indexes[0]))))

	f.StopNodes(f.ListNodeIDs()...)
	if err := os.RemoveAll(f.Configs[0].Server.DataDirectory); err != nil {
		t.Fatal(err)
	}
	f.StartNodes(f.ListNodeIDs()...)
	f.WaitForLeaders()
	// Node 1 is now part of every quorum.
	f.StopNodes(2)
	f.operator = f.NewClient("operator/admin", 1)
	testutil.Must(f.operator.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: "key"}))
	f.checkBudget(0, 2*costUnits, 0)
	f.checkBudget(1, costUnits, 0)
	checkEqual(t, "weights", testutil.Must(f.operator.GetModel(f.ctx, &pomonav1.GetModelRequest{Study: "study"})).Weights,
		encodeWeights(10, 1))
	f.waitUntilSettled()
}

func TestNodeRefusesASecondInitOrAnotherLayout(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t)
	cluster.StopNodes(1)
	if err := ledger.Init(cluster.Configs[0]); err == nil || !strings.Contains(err.Error(), "already initialized") {
		t.Errorf("Init returned %v, expected a refusal", err)
	}
	cluster.Configs[0].Ledger.ShardCount, cluster.Configs[0].Ledger.Placement = 2, nil
	if err := ledger.Run(newShortContext(t), cluster.Configs[0]); err == nil || !strings.Contains(err.Error(), "ledger.shard_count is 2") {
		t.Errorf("Run returned %v, expected a refusal of the shard count", err)
	}
}

// cutLinks restarts the decision group's node with another server's address for each of nodeIDs. They can still call it.
func (f *fixture) cutLinks(nodeIDs ...uint64) {
	f.StopNodes(decisionNodeID)
	for _, nodeID := range nodeIDs {
		server := httptest.NewServer(http.NotFoundHandler())
		f.t.Cleanup(server.Close)
		f.Configs[decisionNodeID-1].Ledger.Nodes[nodeID-1].Address = server.Listener.Addr().String()
	}
	f.StartNodes(decisionNodeID)
}

func TestCallsPassACutLinkThroughAnotherNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	f.cutLinks(shardNodeID)
	f.operator = f.NewClient("operator/admin", 1)
	position := f.findPatient(2)
	testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest("released", selectIndexes(f.indexes[position]))))
	testutil.Must(f.operator.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: "released"}))
	f.waitUntilSettled()

	f.operator = f.NewClient("operator/admin", decisionNodeID)
	testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest("reserved", selectIndexes(f.indexes[position]))))
	f.checkBudget(position, 0, costUnits)
}

func TestProjectsAreListedBehindACutLinkToTheCatalog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	f.cutLinks(catalogNodeID)
	testutil.Must(f.NewClient("operator/admin", decisionNodeID).ListProjects(f.ctx, &pomonav1.ListProjectsRequest{}))
}

// The catalog's leader misses the cut node no later than the stopped one, so it would move both replicas.
func TestNodeThatOthersReachIsNotReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	client := f.NewClient("operator/admin", 1)
	f.StopNodes(catalogNodeID, decisionNodeID)
	server := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(server.Close)
	settings := f.Configs[catalogNodeID-1].Ledger
	settings.Nodes[shardNodeID-1].Address, settings.ReplaceAfterS = server.Listener.Addr().String(), 10
	f.StartNodes(catalogNodeID)
	var groups []*pomonav1.GroupStatus
	isLeaving := func(kind pomonav1.GroupKind, nodeID uint64) bool {
		return slices.ContainsFunc(groups, func(group *pomonav1.GroupStatus) bool {
			return group.Kind == kind &&
				slices.ContainsFunc(group.Replicas, func(replica *pomonav1.ReplicaStatus) bool { return replica.NodeId == nodeID && replica.Leaving })
		})
	}
	testutil.WaitUntil(t, "the stopped node's replica moves", func() bool {
		groups = testutil.Must(client.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Groups
		return isLeaving(pomonav1.GroupKind_GROUP_KIND_DECISION, decisionNodeID)
	})
	if isLeaving(pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD, shardNodeID) {
		t.Errorf("the replica of the running node %d is moved", shardNodeID)
	}
}

// GetReadiness is derived from one node's own status. Node 4 reaches the leader only through node 5, and voter 3 is down.
func TestNodeReportsTheDelaysOfALeaderBehindACutLink(t *testing.T) {
	t.Parallel()
	voters := []uint64{1, 2, 3}
	cluster := ledgertest.Start(t, localcluster.Topology{
		LedgerNodeCount: 5, ReplicaCount: 3, ShardCount: 1, DecisionGroupCount: 1,
		Placement: &config.Placement{Shards: [][]uint64{voters}, DecisionGroups: [][]uint64{voters}, Catalog: voters},
	})
	cluster.StopNodes(3, 4)
	for index := range 2 {
		server := httptest.NewServer(http.NotFoundHandler())
		t.Cleanup(server.Close)
		cluster.Configs[3].Ledger.Nodes[index].Address = server.Listener.Addr().String()
	}
	cluster.StartNodes(4)
	client := cluster.NewClient("operator/admin", 4)
	testutil.WaitUntil(t, "node 4 reports the leader's wait for node 3", func() bool {
		status, err := client.GetStatus(t.Context(), &pomonav1.GetStatusRequest{})
		return err == nil && !status.Nodes[0].Reachable && !status.Nodes[1].Reachable && status.Groups[0].Replicas[2].WriteDelayMs > 0
	})
}

func TestFirstStatusAfterACutLinkNamesTheLeader(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	f.cutLinks(shardNodeID)
	client := f.NewClient("operator/admin", decisionNodeID)
	testutil.Must(client.ListPolicies(f.ctx, &pomonav1.ListPoliciesRequest{}))
	groups := testutil.Must(client.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Groups
	position := slices.IndexFunc(groups, func(group *pomonav1.GroupStatus) bool {
		return group.Kind == pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD && group.Index == 2
	})
	checkEqual(t, "leader_node_id", groups[position].LeaderNodeId, shardNodeID)
}

func TestBudgetShowsADecisionThatItsShardHasNotSettled(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	f.cutLinks(1, shardNodeID, catalogNodeID)
	f.operator = f.NewClient("operator/admin", 1)
	position := f.findPatient(2)
	for _, key := range []string{"committed", "released", "undecided"} {
		testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest(key, selectIndexes(f.indexes[position]))))
	}
	testutil.Must(f.operator.CommitBudget(f.ctx,
		&pomonav1.CommitBudgetRequest{Key: "committed", Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 3}}))
	testutil.Must(f.operator.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: "released"}))
	f.checkBudget(position, computeCostUnits(3), costUnits)
	checkEqual(t, "hold_count", testutil.Must(f.operator.ListBudgets(f.ctx, &pomonav1.ListBudgetsRequest{Shard: 2})).HoldCount, 3)
}

func TestDeadlineOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	request := newReserveRequest("abandoned", selectIndexes(f.indexes[0]))
	request.Timeout = durationpb.New(2 * time.Second)
	testutil.Must(f.operator.ReserveBudget(f.ctx, request))
	f.StopNodes(testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Groups[2].LeaderNodeId)
	f.waitUntilSettled()
	checkEqual(t, "state", testutil.Must(f.operator.GetTransaction(f.ctx, &pomonav1.GetTransactionRequest{Key: "abandoned"})).
		Transaction.State, pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED)
	f.checkBudget(0, 0, 0)
}
