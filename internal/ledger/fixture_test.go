package ledger_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"google.golang.org/protobuf/testing/protocmp"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	policyOrder = 8
	// At policyOrder, this noise multiplier costs just over 1, so capacityUnits admits three charges.
	noiseMultiplier = 2
	capacityUnits   = 35 * uint64(accounting.UnitsPerRDP) / 10
	patientCount    = 200
	incarnation     = 77
)

var costUnits = computeCostUnits(noiseMultiplier)

func computeCostUnits(multiplier float64) uint64 {
	return testutil.Must(accounting.ComputeCostUnits(multiplier, 1, policyOrder))
}

// fixture is a cluster with the policy "standard" and patientCount patients of hospital-0.
type fixture struct {
	*ledgertest.Cluster
	t   testing.TB
	ctx context.Context

	operator, hospital, aggregator, researcher *ledgerclient.Client
	tokens                                     []patient.Token
	indexes                                    []patient.Index
}

func startFixture(t testing.TB, topology localcluster.Topology) *fixture {
	return newFixture(t, ledgertest.Start(t, topology))
}

func newFixture(t testing.TB, cluster *ledgertest.Cluster) *fixture {
	f := &fixture{
		Cluster: cluster, t: t, ctx: t.Context(),
		operator:   cluster.NewClient("operator/admin"),
		hospital:   cluster.NewClient("hospital/hospital-0/admin"),
		aggregator: cluster.NewClient("aggregator/first"),
		researcher: cluster.NewClient("researcher/alice"),
		tokens:     makeTokens(0, patientCount),
	}
	testutil.Must(f.operator.CreatePolicy(f.ctx, newPolicyRequest("standard", capacityUnits)))
	f.indexes = testutil.Must(f.hospital.EnrollPatients(f.ctx,
		&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: patient.JoinTokens(f.tokens)})).PatientIndexes
	return f
}

// smallTopology has the fewest groups that still differ from each other.
var smallTopology = localcluster.Topology{ShardCount: 3, DecisionGroupCount: 2}

func newPolicyRequest(name string, units uint64) *pomonav1.CreatePolicyRequest {
	return &pomonav1.CreatePolicyRequest{
		Name: name, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: units},
		Delta: 1e-6, Order: policyOrder, MaxAllowanceShare: 1,
	}
}

func makeTokens(first, count int) []patient.Token {
	tokens := make([]patient.Token, count)
	for offset := range tokens {
		binary.BigEndian.PutUint64(tokens[offset][:], uint64(first+offset+1))
	}
	return tokens
}

func selectTokens(tokens ...patient.Token) *pomonav1.PatientSelection {
	return &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_Tokens{Tokens: patient.JoinTokens(tokens)}}
}

func encodeIndexes(indexes ...patient.Index) []byte {
	return patient.EncodeSet(patient.NewSet(indexes...))
}

func selectIndexes(indexes ...patient.Index) *pomonav1.PatientSelection {
	return &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_PatientSet{PatientSet: encodeIndexes(indexes...)}}
}

func newReserveRequest(key string, patients *pomonav1.PatientSelection) *pomonav1.ReserveBudgetRequest {
	return &pomonav1.ReserveBudgetRequest{Key: key, Patients: patients, Mechanism: &pomonav1.Mechanism{NoiseMultiplier: noiseMultiplier}}
}

func newReserveCall(key string, indexes ...patient.Index) *pomonav1.TransactionCall {
	return &pomonav1.TransactionCall{Kind: &pomonav1.TransactionCall_Reserve{Reserve: newReserveRequest(key, selectIndexes(indexes...))}}
}

// encodeWeights returns a safetensors file whose first weight is firstWeight.
func encodeWeights(parameterCount int, firstWeight float32) []byte {
	values := make([]float32, parameterCount)
	values[0] = firstWeight
	return testutil.Must(model.New([]model.Tensor{{Name: "weights", Shape: []int{parameterCount}, Values: values}})).EncodeSafetensors()
}

func newStudyRequest(name string, parameterCount int) *pomonav1.CreateStudyRequest {
	weights := encodeWeights(parameterCount, 0)
	hash := sha256.Sum256(weights)
	return &pomonav1.CreateStudyRequest{InitialWeights: weights, MaxDeniedFraction: 1, Spec: &pomonav1.StudySpec{
		MaxAllowanceShare:    1,
		Name:                 name,
		Tensors:              []*pomonav1.TensorSpec{{Name: "weights", Shape: []uint64{uint64(parameterCount)}}},
		InitialWeightsSha256: hash[:],
		RoundCount:           10,
		ClipNorm:             1,
		NoiseMultiplier:      noiseMultiplier,
		MaxCohortSize:        1000,
		ClientCount:          10,
		RetainedVersionCount: 1,
		Optimizer:            &pomonav1.OptimizerSpec{LearningRate: 0.1},
	}}
}

// startStudy creates a study, and keeps its lease until the returned function is called. The logical clocks are paused
// until then, so a delayed renewal cannot end the lease.
func (f *fixture) startStudy(request *pomonav1.CreateStudyRequest) (stopRenewing func()) {
	resumeTime := f.Clock.PauseTime()
	cancelRenewals := f.startStudyInRealTime(request)
	return func() {
		cancelRenewals()
		resumeTime()
	}
}

// startStudyInRealTime is startStudy for a test which must fail if the lease cannot be renewed.
func (f *fixture) startStudyInRealTime(request *pomonav1.CreateStudyRequest) (stopRenewing func()) {
	testutil.Must(f.researcher.CreateStudy(f.ctx, request))
	renewal := &pomonav1.RenewLeaseRequest{
		DecisionGroup: studyspec.GetDecisionGroup(request.Spec.Name, f.Configs[0].Ledger.DecisionGroupCount),
		Incarnation:   incarnation,
		Address:       "127.0.0.1:1",
	}
	testutil.Must(f.aggregator.RenewLease(f.ctx, renewal))
	ctx, cancel := context.WithCancel(f.ctx)
	go func() {
		for transport.Sleep(ctx, 500*time.Millisecond) == nil {
			// A lost lease fails the test's next call.
			_, _ = f.aggregator.RenewLease(ctx, renewal)
		}
	}()
	return cancel
}

func (f *fixture) openAttempt(study string, requestID uint64) *pomonav1.AttemptID {
	return testutil.Must(f.aggregator.OpenAttempt(f.ctx,
		&pomonav1.OpenAttemptRequest{Study: study, Incarnation: incarnation, RequestId: requestID})).Attempt
}

func (f *fixture) reserveAttempt(attempt *pomonav1.AttemptID, indexes ...patient.Index) *pomonav1.ReserveAttemptResponse {
	return testutil.Must(f.aggregator.ReserveAttempt(f.ctx,
		&pomonav1.ReserveAttemptRequest{Attempt: attempt, PatientSet: encodeIndexes(indexes...)}))
}

func newCommitRequest(attempt *pomonav1.AttemptID, parameterCount int) *pomonav1.CommitAttemptRequest {
	maskedSum := make([]byte, 4*(parameterCount+1))
	for offset := range maskedSum {
		maskedSum[offset] = byte(offset % 251)
	}
	return &pomonav1.CommitAttemptRequest{
		Attempt:     attempt,
		Certificate: &pomonav1.SurvivorCertificate{Digest: []byte("digest")},
		SealedSum: &pomonav1.SealedSum{MaskedSum: maskedSum, UnmaskingRecord: []byte("record"), Packages: []*pomonav1.TrusteePackage{
			{Trustee: "trustee-0", Package: []byte("first")}, {Trustee: "trustee-1", Package: []byte("second")},
		}},
		RosterClientCount: 3,
		Survivors:         []string{"hospital-0/a", "hospital-1/b"},
	}
}

func newReleaseRequest(attempt *pomonav1.AttemptID, parameterCount int) *pomonav1.ReleaseModelRequest {
	return &pomonav1.ReleaseModelRequest{
		Attempt:        attempt,
		Weights:        encodeWeights(parameterCount, float32(attempt.Round)),
		OptimizerState: []byte("state"),
		SumSha256:      make([]byte, sha256.Size),
	}
}

func (f *fixture) getBudget(position int) *pomonav1.GetBudgetResponse {
	return testutil.Must(f.operator.GetBudget(f.ctx, &pomonav1.GetBudgetRequest{Token: f.tokens[position][:]}))
}

func (f *fixture) checkBudget(position int, expectedCommittedUnits, expectedReservedUnits uint64) {
	f.t.Helper()
	f.checkBudgetWith(f.getBudget, position, expectedCommittedUnits, expectedReservedUnits)
}

// checkBudgetWith calls getBudget until the split is not provisional, which a loaded machine can make it.
func (f *fixture) checkBudgetWith(getBudget func(int) *pomonav1.GetBudgetResponse, position int, expectedCommittedUnits, expectedReservedUnits uint64) {
	f.t.Helper()
	var budget *pomonav1.GetBudgetResponse
	testutil.WaitUntil(f.t, "the budget is not provisional", func() bool {
		budget = getBudget(position)
		return !budget.Provisional
	})
	if budget.CommittedUnits != expectedCommittedUnits || budget.ReservedUnits != expectedReservedUnits ||
		budget.RemainingUnits != capacityUnits-expectedCommittedUnits-expectedReservedUnits {
		f.t.Errorf("patient %d has budget %v, expected committed_units %d and reserved_units %d",
			position, budget, expectedCommittedUnits, expectedReservedUnits)
	}
}

// waitUntilSettled waits until no group has a hold, an undecided transaction or an unconfirmed decision.
func (f *fixture) waitUntilSettled() {
	f.t.Helper()
	testutil.WaitUntil(f.t, "every hold is settled", func() bool {
		return !slices.ContainsFunc(
			testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Groups,
			func(group *pomonav1.GroupStatus) bool {
				return group.LeaderNodeId == 0 || group.ReservationCount+group.UnsettledDecisionCount > 0
			},
		)
	})
}

// getError discards a call's response.
func getError[Response any](_ Response, err error) error { return err }

func checkError(t testing.TB, err error, expectedReason pomonav1.ErrorReason, expectedText string) {
	t.Helper()
	if apierror.GetReason(err) != expectedReason || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected reason %v and text %q", err, expectedReason, expectedText)
	}
}

func checkEqual[Value any](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, protocmp.Transform(), cmpopts.EquateEmpty()); difference != "" {
		t.Errorf("%s differs (-expected +actual):\n%s", name, difference)
	}
}
