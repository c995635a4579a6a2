package dashboard

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	fakeShardCount         = 2
	fakeShardSize          = 7_000_000
	fakeCapacityUnits      = 1_000_000_000
	fakeCostUnits          = 100
	fakePeriod             = 30 * time.Second
	fakeReleasedCount      = 70
	fakeChargedCount       = 3_500_000
	fakeRoundsPerRefusal   = 10
	fakeEvaluationInterval = 7
	fakeGrantUnits         = 1000 * fakeCostUnits
)

var operator = identity.Principal{Role: identity.RoleOperator, Name: "admin"}

// fakeLedger has text in every field that holds a string, which a real ledger would validate.
type fakeLedger struct {
	pomonav1connect.LedgerServiceClient
	text       string
	studyCount int
	// endedCount complete studies follow those studyCount, and then queuedCount queued ones.
	endedCount, queuedCount int
	isCatalogDown           atomic.Bool
	// extraRoundCount is added to every study's fakeReleasedCount.
	extraRoundCount, attemptCallCount         atomic.Uint64
	isShardDown, isUnavailable, hasAggregator atomic.Bool
	isDecisionGroupDown                       atomic.Bool
	// extraRefusalCount is the aborted attempts of the current round.
	extraRefusalCount uint32
	// statusMutex blocks GetStatus, past any deadline, while a test holds it.
	statusMutex sync.Mutex
}

func (ledger *fakeLedger) GetStatus(context.Context, *pomonav1.GetStatusRequest) (*pomonav1.GetStatusResponse, error) {
	ledger.statusMutex.Lock()
	defer ledger.statusMutex.Unlock()
	if ledger.isUnavailable.Load() {
		return nil, context.DeadlineExceeded
	}
	status := &pomonav1.GetStatusResponse{
		Ready: !ledger.isShardDown.Load(), ClusterVersion: clusterversion.Current,
		Nodes: []*pomonav1.NodeStatus{{Id: 1, Address: ledger.text, Zone: ledger.text, Reachable: true, Version: clusterversion.Current, State: pomonav1.NodeState_NODE_STATE_ACTIVE}},
		Archive: &pomonav1.ArchiveSettings{
			Version: 1, IsRequired: true, Locations: []*pomonav1.ArchiveLocation{{Name: ledger.text}, {Name: "second"}},
		},
	}
	for shard := range uint32(fakeShardCount) {
		status.Groups = append(
			status.Groups,
			&pomonav1.GroupStatus{
				Kind:         pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD,
				Index:        shard,
				LeaderNodeId: 1,
				Replicas: []*pomonav1.ReplicaStatus{
					{NodeId: 1, Reachable: true, AppliedIndex: 50}, {NodeId: 2, Reachable: true, AppliedIndex: 43}, {NodeId: 3},
				},
			},
		)
	}
	if !status.Ready {
		status.Groups[1].LeaderNodeId = 0
	}
	if ledger.isDecisionGroupDown.Load() {
		status.Groups = append(status.Groups, &pomonav1.GroupStatus{Kind: pomonav1.GroupKind_GROUP_KIND_DECISION})
	}
	if ledger.hasAggregator.Load() {
		status.Aggregators = []*pomonav1.AggregatorStatus{{Name: "first", Health: &pomonav1.GetAggregatorHealthResponse{
			TrusteeQuorum: 3, TrusteeProcesses: []*pomonav1.TrusteeProcessHealth{{Trustee: "north", Error: ledger.text}},
		}}}
	}
	return status, nil
}

func (ledger *fakeLedger) ListStudies(context.Context, *pomonav1.ListStudiesRequest) (*pomonav1.ListStudiesResponse, error) {
	response, spec := &pomonav1.ListStudiesResponse{},
		testutil.Must(proto.Marshal(&pomonav1.StudySpec{RoundCount: 1000, Period: durationpb.New(fakePeriod), Evaluation: &pomonav1.EvaluationSpec{Interval: fakeEvaluationInterval}}))
	for index := range ledger.studyCount + ledger.endedCount + ledger.queuedCount {
		response.Studies = append(response.Studies, &pomonav1.Study{
			Name:           fmt.Sprintf("%s-%03d", ledger.text, index),
			Spec:           spec,
			Owner:          ledger.text,
			State:          pomonav1.StudyState_STUDY_STATE_RUNNING,
			StateReason:    ledger.text,
			CurrentRound:   fakeReleasedCount + ledger.extraRoundCount.Load() + 1,
			LatestAttempt:  1 + ledger.extraRefusalCount,
			LatestVersion:  fakeReleasedCount + ledger.extraRoundCount.Load(),
			UndecidedState: stateReserved,
			AggregatorName: ledger.text,
			Project:        ledger.text,
			GrantUnits:     []uint64{fakeGrantUnits},
			SpentUnits:     []uint64{fakeReleasedCount * fakeCostUnits},
		})
		study := response.Studies[index]
		if index >= ledger.studyCount {
			study.State, study.LatestAttempt, study.UndecidedState = pomonav1.StudyState_STUDY_STATE_COMPLETE, 0, 0
		}
		if index >= ledger.studyCount+ledger.endedCount {
			study.State, study.StateReason = pomonav1.StudyState_STUDY_STATE_PAUSED, decision.QueuedReason
			study.CurrentRound, study.LatestVersion, study.SpentUnits = 1, 0, nil
		}
	}
	return response, nil
}

// ListAttempts gives round r an overhead of r + 10 ms. Uploads take a second for each unit of the name's last digit.
func (ledger *fakeLedger) ListAttempts(_ context.Context, request *pomonav1.ListAttemptsRequest) (*pomonav1.ListAttemptsResponse, error) {
	ledger.attemptCallCount.Add(1)
	response := &pomonav1.ListAttemptsResponse{}
	addOutcome := func(id attemptID, outcome *pomonav1.Outcome) {
		isFull := len(response.Attempts) == int(request.Limit)
		if !isFull && !id.isBefore(attemptID{request.FirstRound, request.FirstAttempt}) {
			outcome.Subject = &pomonav1.Outcome_Attempt{
				Attempt: &pomonav1.AttemptID{Study: request.Study, Round: id.round, Attempt: id.attempt},
			}
			outcome.OpenTimeUnixMs = int64(id.round) * fakePeriod.Milliseconds()
			response.Attempts = append(response.Attempts, outcome)
		}
	}
	id, uploadMs := attemptID{1, 1}, 1000*uint32(request.Study[len(request.Study)-1]-'0')
	for ; id.round <= fakeReleasedCount+ledger.extraRoundCount.Load(); id = (attemptID{id.round + 1, 1}) {
		if id.round%fakeRoundsPerRefusal == 0 {
			addOutcome(id, &pomonav1.Outcome{State: pomonav1.OutcomeState_OUTCOME_STATE_ABORTED, Reason: ledger.text, Detail: ledger.text})
			id.attempt++
		}
		addOutcome(
			id,
			&pomonav1.Outcome{
				State:        stateReleased,
				ChargedCount: fakeChargedCount,
				CostUnits:    []uint64{fakeCostUnits},
				Evaluation:   makeFakeEvaluation(id.round),
				Timings:      &pomonav1.StageTimings{JoinMs: 3000, ReserveMs: uint32(id.round), UploadMs: uploadMs, CommitMs: 10},
			},
		)
	}
	for ; id.attempt <= ledger.extraRefusalCount; id.attempt++ {
		addOutcome(id, &pomonav1.Outcome{State: pomonav1.OutcomeState_OUTCOME_STATE_ABORTED})
	}
	addOutcome(id, &pomonav1.Outcome{State: stateReserved})
	return response, nil
}

// makeFakeEvaluation gives round r a loss of 7 / r, and a calibration without an upper bound.
func makeFakeEvaluation(round uint64) *pomonav1.Evaluation {
	if round%fakeEvaluationInterval != 0 {
		return nil
	}
	loss := fakeEvaluationInterval / float64(round)
	return &pomonav1.Evaluation{Figures: &pomonav1.EvaluationFigures{
		Loss:        &pomonav1.Estimate{Value: loss, Lower: loss - 0.05, Upper: loss + 0.05},
		Calibration: &pomonav1.Estimate{Value: 1, Lower: 0.5, Upper: math.Inf(1)},
	}}
}

func (ledger *fakeLedger) ListProjects(ctx context.Context, _ *pomonav1.ListProjectsRequest) (*pomonav1.ListProjectsResponse, error) {
	response := &pomonav1.ListProjectsResponse{
		Projects: []*pomonav1.Project{{
			Name: ledger.text, Owners: []string{ledger.text}, SpentUnits: []uint64{fakeCapacityUnits / 5},
			GrantedUnits: []uint64{uint64(ledger.studyCount+ledger.queuedCount) * fakeGrantUnits}, RemainingUnits: []uint64{fakeCapacityUnits / 10},
		}},
		Pools: []*pomonav1.Pool{{AvailableUnits: fakeGrantUnits / 2}},
	}
	var queuePosition uint32
	for _, study := range testutil.Must(ledger.ListStudies(ctx, nil)).Studies {
		grant := &pomonav1.Grant{Study: study.Name, Project: ledger.text, Units: study.GrantUnits}
		if study.StateReason == decision.QueuedReason {
			queuePosition++
			grant.QueuePosition, grant.ExpectedStartUnixMs = queuePosition, getFakeTime().Add(time.Duration(queuePosition)*3*time.Hour).UnixMilli()
		}
		if study.State != pomonav1.StudyState_STUDY_STATE_COMPLETE {
			response.Grants = append(response.Grants, grant)
		}
	}
	return response, nil
}

func (ledger *fakeLedger) ListPolicies(context.Context, *pomonav1.ListPoliciesRequest) (*pomonav1.ListPoliciesResponse, error) {
	if ledger.isCatalogDown.Load() {
		return nil, context.DeadlineExceeded
	}
	return &pomonav1.ListPoliciesResponse{
		Policies: []*pomonav1.Policy{{Name: ledger.text, Epsilon: 8, CapacityUnits: fakeCapacityUnits, UnlockPerYear: 0.2}},
	}, nil
}

// GetAllowanceHistogram spreads the patients evenly.
func (ledger *fakeLedger) GetAllowanceHistogram(
	_ context.Context, request *pomonav1.GetAllowanceHistogramRequest,
) (*pomonav1.GetAllowanceHistogramResponse, error) {
	histogram := &pomonav1.AllowanceHistogram{BelowThresholdCount: request.ThresholdUnits[0]}
	for range budget.HistogramBinCount {
		histogram.PatientCounts = append(histogram.PatientCounts, fakeShardSize/budget.HistogramBinCount)
	}
	return &pomonav1.GetAllowanceHistogramResponse{Histograms: []*pomonav1.AllowanceHistogram{histogram}}, nil
}

// getFakeTime returns a time at which no study of a fakeLedger is overdue.
func getFakeTime() time.Time {
	return time.UnixMilli(0).Add(fakeReleasedCount*fakePeriod + 20*time.Second)
}

// startServer serves until the test ends or stop is called.
func startServer(t *testing.T, ledger pomonav1connect.LedgerServiceClient, viewer identity.Principal) (server *Server, stop func()) {
	server = testutil.Must(Listen(0, ledger, viewer, nil))
	server.collector.getTime = getFakeTime
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.Serve(ctx); err != nil {
			t.Errorf("serve: %v", err)
		}
	})
	t.Cleanup(serving.Wait)
	return server, cancel
}
