package account

import (
	"context"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	testOrder           = 8
	testNoiseMultiplier = 10
	// The mock ledger's hospital has not enrolled unenrolledIndex, and silentShard never answers.
	unenrolledIndex = 999_999_999
	silentShard     = 200
)

var (
	worstCaseUnits = testutil.Must(accounting.ComputeCostUnits(testNoiseMultiplier, 1, testOrder))
	// bestCaseUnits is half of worstCaseUnits.
	bestCaseUnits = testutil.Must(accounting.ComputeCostUnits(testNoiseMultiplier*math.Sqrt2, 1, testOrder))
)

// mockLedger has one policy. An attempt that is not in charges is pending.
type mockLedger struct {
	policy    *pomonav1.Policy
	budgets   *pomonav1.ListHospitalBudgetsResponse
	charges   sync.Map
	callCount atomic.Int64
	// listedCount is the number of patients in all GetPatientPolicies requests.
	listedCount  atomic.Int64
	merge        atomic.Pointer[mockMerge]
	overlapUnits atomic.Uint64
}

type mockMerge struct {
	duplicate, kept patient.Index
	tokenCount      uint8
}

func newMockLedger(capacityUnits uint64) *mockLedger {
	policy := &pomonav1.Policy{Name: "test", Epsilon: 1e4, Delta: 1e-5, Order: testOrder, CapacityUnits: capacityUnits}
	return &mockLedger{policy: policy}
}

func (ledger *mockLedger) setCharge(attempt Attempt, state pomonav1.ChargeState, costUnits ...uint64) {
	ledger.charges.Store(attempt.ID.String(), &pomonav1.GetUploadChargeResponse{State: state, CostUnits: costUnits})
}

func (ledger *mockLedger) ListPolicies(
	context.Context, *pomonav1.ListPoliciesRequest,
) (*pomonav1.ListPoliciesResponse, error) {
	ledger.callCount.Add(1)
	return &pomonav1.ListPoliciesResponse{Policies: []*pomonav1.Policy{ledger.policy}}, nil
}

func (ledger *mockLedger) GetPatientPolicies(
	ctx context.Context, request *pomonav1.GetPatientPoliciesRequest,
) (*pomonav1.GetPatientPoliciesResponse, error) {
	ledger.callCount.Add(1)
	if request.Shard == silentShard {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	patients := testutil.Must(patient.DecodeSet(request.PatientSet))
	patients.Remove(unenrolledIndex)
	indexes := patients.ToArray()
	response := &pomonav1.GetPatientPoliciesResponse{PatientIndexes: indexes, PolicyIds: make([]byte, len(indexes))}
	if merge := ledger.merge.Load(); merge != nil && patients.Contains(merge.duplicate) {
		response.DuplicateIndexes, response.KeptIndexes = []patient.Index{merge.duplicate}, []patient.Index{merge.kept}
		response.OverlapUnits = []uint64{ledger.overlapUnits.Load()}
	} else if merge != nil && len(indexes) == 0 && patient.GetShard(merge.duplicate) == request.Shard {
		response.EnrolledDuplicateIndexes, response.TokenCounts = []patient.Index{merge.duplicate}, []byte{merge.tokenCount}
	}
	ledger.listedCount.Add(int64(len(indexes)))
	return response, nil
}

func (ledger *mockLedger) GetUploadCharge(
	_ context.Context, request *pomonav1.GetUploadChargeRequest,
) (*pomonav1.GetUploadChargeResponse, error) {
	ledger.callCount.Add(1)
	if charge, found := ledger.charges.Load(request.Attempt.String()); found {
		return charge.(*pomonav1.GetUploadChargeResponse), nil
	}
	return &pomonav1.GetUploadChargeResponse{State: pomonav1.ChargeState_CHARGE_STATE_PENDING}, nil
}

func (*mockLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{ShardCount: 1}, nil
}

func (ledger *mockLedger) ListHospitalBudgets(
	context.Context, *pomonav1.ListHospitalBudgetsRequest,
) (*pomonav1.ListHospitalBudgetsResponse, error) {
	return ledger.budgets, nil
}

func makeOptions(t testing.TB, ledger Ledger) Options {
	path := filepath.Join(t.TempDir(), "account", "test.account")
	return Options{Path: path, Client: "client", Ledger: ledger, Logger: slog.New(slog.DiscardHandler)}
}

func openAccount(t testing.TB, options Options) *Account {
	account := testutil.Must(Open(options))
	t.Cleanup(account.Close)
	return account
}

func makeAttempt(study string, round uint64, number uint32, lastCommit *pomonav1.CommitSummary) Attempt {
	id := &pomonav1.AttemptID{Study: study, Round: round, Attempt: number}
	return Attempt{ID: id, NoiseMultiplier: testNoiseMultiplier, SamplingRate: 1, LastCommit: lastCommit}
}

// makeCommit returns the summary of a first attempt that roster index 0 survived.
func makeCommit(round uint64, costUnits ...uint64) *pomonav1.CommitSummary {
	return &pomonav1.CommitSummary{Round: round, Attempt: 1, CostUnits: costUnits, SurvivorMask: []byte{1}}
}

// joinAttempt plays an operator that admits all of patients, even those whom the account did not select.
func joinAttempt(t testing.TB, account *Account, attempt Attempt, patients ...patient.Index) Hold {
	testutil.Must(account.SelectPatients(t.Context(), attempt, patients))
	admission := Admission{Patients: patients, MaxNoiseMultiplier: testNoiseMultiplier * math.Sqrt2}
	hold := testutil.Must(account.HoldAllowance(attempt, admission))
	if account.options.IsStrict {
		testutil.RequireNoError(t, hold.WaitUntilDurable())
	}
	return hold
}
