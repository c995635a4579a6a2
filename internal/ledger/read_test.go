package ledger_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestBatchedReadsKeepTheirOwnPermissions(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	defer f.startStudy(newStudyRequest("study", 4))()
	f.reserveAttempt(f.openAttempt("study", 1), f.indexes[0])
	model, attempts := &pomonav1.GetModelRequest{Study: "study", MetadataOnly: true}, &pomonav1.ListAttemptsRequest{Study: "study"}
	batch := &pomonav1.BatchReadsRequest{Calls: []*pomonav1.ReadCall{
		{Kind: &pomonav1.ReadCall_GetBudget{GetBudget: &pomonav1.GetBudgetRequest{Token: f.tokens[0][:]}}},
		{Kind: &pomonav1.ReadCall_GetModel{GetModel: model}},
		{Kind: &pomonav1.ReadCall_ListAttempts{ListAttempts: attempts}},
		{},
	}}

	results := testutil.Must(f.researcher.BatchReads(f.ctx, batch)).Results
	checkError(t, apierror.FromDetail(results[0].GetError()), apierror.PermissionDenied, "GetBudget")
	checkEqual(t, "model", results[1].GetModel(), testutil.Must(f.researcher.GetModel(f.ctx, model)))
	checkEqual(t, "attempts", results[2].GetAttempts(), testutil.Must(f.researcher.ListAttempts(f.ctx, attempts)))
	checkError(t, apierror.FromDetail(results[3].GetError()), apierror.InvalidArgument, "none of")

	results = testutil.Must(f.hospital.BatchReads(f.ctx, batch)).Results
	checkEqual(t, "remaining_units", results[0].GetBudget().GetRemainingUnits(), f.getBudget(0).RemainingUnits)
	checkError(t, apierror.FromDetail(results[2].GetError()), apierror.PermissionDenied, "ListAttempts")

	results = testutil.Must(f.NewClient("hospital/hospital-1/admin").BatchReads(f.ctx, batch)).Results
	checkError(t, apierror.FromDetail(results[0].GetError()), apierror.UnknownPatient, "hospital-1")
	checkError(t, getError(f.hospital.BatchReads(f.ctx, &pomonav1.BatchReadsRequest{})), apierror.InvalidArgument, "calls has length 0")
}

// callUntilAdmitted repeats a call that a node refuses because the machine's CPUs are saturated, up to maxCallCount
// calls. It panics on the last refusal, and on any other error.
func callUntilAdmitted[Request, Response any](ctx context.Context, call func(context.Context, Request) (Response, error), request Request) Response {
	const maxCallCount = 10
	for callCount := 1; ; callCount++ {
		if response, err := call(ctx, request); apierror.GetReason(err) != apierror.Overloaded || callCount == maxCallCount {
			return testutil.Must(response, err)
		}
		time.Sleep(time.Duration(callCount) * 100 * time.Millisecond)
	}
}

// The client batches these reads by itself.
func TestConcurrentReadsSeeTheirOwnCommits(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	getBudget := func(position int) *pomonav1.GetBudgetResponse {
		return callUntilAdmitted(f.ctx, f.operator.GetBudget, &pomonav1.GetBudgetRequest{Token: f.tokens[position][:]})
	}
	var running sync.WaitGroup
	for position, index := range f.indexes {
		running.Go(func() {
			key := fmt.Sprint("caller-", position)
			callUntilAdmitted(f.ctx, f.hospital.ReserveBudget, newReserveRequest(key, selectIndexes(index)))
			mechanism := &pomonav1.Mechanism{NoiseMultiplier: noiseMultiplier + float64(position)}
			callUntilAdmitted(f.ctx, f.hospital.CommitBudget, &pomonav1.CommitBudgetRequest{Key: key, Mechanism: mechanism})
			for endTime := time.Now().Add(500 * time.Millisecond); time.Now().Before(endTime); {
				f.checkBudgetWith(getBudget, position, computeCostUnits(mechanism.NoiseMultiplier), 0)
			}
		})
	}
	running.Wait()
}

func TestLocateStudiesAnswersEachNameInOrder(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	defer f.startStudy(newStudyRequest("study", 4))()
	f.openAttempt("study", 1)
	study := testutil.Must(f.operator.GetStudy(f.ctx, &pomonav1.GetStudyRequest{Study: "study"})).Study
	expected := &pomonav1.StudyLocation{State: study.State, AggregatorAddress: study.AggregatorAddress}
	agent := f.NewClient("client/hospital-0/agent")

	request := &pomonav1.LocateStudiesRequest{Studies: []string{"absent", "study", "missing", "study"}}
	locations := testutil.Must(agent.LocateStudies(f.ctx, request)).Locations
	checkError(t, apierror.FromDetail(locations[0].GetError()), apierror.NotFound, "absent")
	checkEqual(t, "locations[1]", locations[1], expected)
	checkError(t, apierror.FromDetail(locations[2].GetError()), apierror.NotFound, "missing")
	checkEqual(t, "locations[3]", locations[3], expected)
	_, err := agent.LocateStudies(f.ctx, &pomonav1.LocateStudiesRequest{})
	checkError(t, err, apierror.InvalidArgument, "studies has 0 names")
}
