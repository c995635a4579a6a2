package ledger_test

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestPoliciesAreImmutable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	request := &pomonav1.CreatePolicyRequest{Name: "wide", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-6}
	order := testutil.Must(accounting.ComputeDefaultOrder(8, 1e-6))
	expected := &pomonav1.Policy{
		Id:            1,
		Name:          "wide",
		Epsilon:       8,
		Delta:         1e-6,
		Order:         uint32(order),
		CapacityUnits: testutil.Must(accounting.ComputeCapacityUnits(8, 1e-6, order)),
	}
	expected.MaxAllowanceShare, expected.InitialMaxAllowanceShare = 0.25, 0.25
	for range 2 {
		checkEqual(t, "policy", testutil.Must(f.operator.CreatePolicy(f.ctx, request)).Policy, expected)
	}
	checkError(t, getError(f.operator.CreatePolicy(f.ctx, newPolicyRequest("wide", 1))), apierror.Conflict, `"wide"`)
	checkEqual(t, "policies", testutil.Must(f.researcher.ListPolicies(f.ctx, &pomonav1.ListPoliciesRequest{})).Policies[1:],
		[]*pomonav1.Policy{expected})

	// Every node charges a new policy at once, and an opt-out is always denied.
	testutil.Must(f.operator.CreatePolicy(f.ctx, newPolicyRequest("opt-out", 0)))
	testutil.Must(f.operator.CreatePolicy(f.ctx, newPolicyRequest("newest", capacityUnits)))
	tokens := makeTokens(patientCount, 2)
	testutil.Must(f.operator.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{Policy: "opt-out", Tokens: tokens[0][:]}))
	testutil.Must(f.operator.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{Policy: "newest", Tokens: tokens[1][:]}))
	for _, nodeID := range f.ListNodeIDs() {
		response := testutil.Must(f.NewClient("operator/admin",
			nodeID).ReserveBudget(f.ctx, newReserveRequest(fmt.Sprint(nodeID), selectTokens(tokens...))))
		checkEqual(t, "denied_positions", response.DeniedPositions, []uint32{0})
	}
}

func TestHospitalReachesOnlyItsOwnPatients(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	other := f.NewClient("hospital/hospital-1/admin")
	token := f.tokens[0]
	checkError(t, getError(other.GetBudget(f.ctx, &pomonav1.GetBudgetRequest{Token: token[:]})), apierror.UnknownPatient, "hospital-1")
	checkError(t, getError(other.WithdrawConsent(f.ctx, &pomonav1.WithdrawConsentRequest{Token: token[:]})), apierror.UnknownPatient,
		"hospital-1")
	checkError(t, getError(other.ReserveBudget(f.ctx, newReserveRequest("key", selectTokens(token)))), apierror.UnknownPatient,
		"position 0")
	checkError(t, getError(other.ReserveBudget(f.ctx, newReserveRequest("key", selectIndexes(f.indexes[0])))), apierror.UnknownPatient,
		fmt.Sprint(f.indexes[0]))
	checkError(t, getError(other.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{Hospital: "hospital-0", Policy: "standard"})),
		apierror.PermissionDenied, "hospital-0")

	// A later enrollment adds the hospital and its prior spend.
	tokens := patient.JoinTokens(append(makeTokens(patientCount, 1), token))
	enrolled := testutil.Must(other.EnrollPatients(f.ctx,
		&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: tokens, PriorSpendUnits: []uint64{5, 6}}))
	checkEqual(t, "enrollment", enrolled, &pomonav1.EnrollPatientsResponse{
		PatientIndexes: []uint32{enrolled.PatientIndexes[0], f.indexes[0]},
		EnrolledCount:  1, ConflictPositions: []uint32{1}, RaisedPriorSpendCount: 1,
	})
	checkEqual(t, "prior spend",
		testutil.Must(other.GetBudget(f.ctx, &pomonav1.GetBudgetRequest{Token: tokens[:patient.TokenSize]})).CommittedUnits, 5)
	resolved := testutil.Must(f.NewClient("client/hospital-0/agent").ResolvePatients(f.ctx,
		&pomonav1.ResolvePatientsRequest{Tokens: tokens}))
	checkEqual(t, "resolution", resolved,
		&pomonav1.ResolvePatientsResponse{PatientIndexes: []uint32{0, f.indexes[0]}, UnknownPositions: []uint32{0}})
	enrollment := testutil.Must(f.aggregator.GetEnrollment(f.ctx,
		&pomonav1.GetEnrollmentRequest{Shard: patient.GetShard(f.indexes[0]), Hospital: "hospital-1",
			FurtherHospitals: []*pomonav1.KnownEnrollment{{Hospital: "hospital-2"}, {Hospital: "hospital-1"}}}))
	checkEqual(t, "membership", testutil.Must(patient.DecodeSet(enrollment.PatientSet)).Contains(f.indexes[0]), true)
	checkEqual(t, "further_patient_sets", enrollment.FurtherPatientSets, [][]byte{{}, enrollment.PatientSet})

	// Keys are scoped to the hospital.
	testutil.Must(other.ReserveBudget(f.ctx, newReserveRequest("key", selectIndexes(f.indexes[0]))))
	checkError(t, getError(f.hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: "key"})), apierror.NotFound, "key")
	f.checkBudget(0, 6, costUnits)

	testutil.Must(other.WithdrawConsent(f.ctx, &pomonav1.WithdrawConsentRequest{Token: token[:]}))
	checkEqual(t, "consent_withdrawn", f.getBudget(0).ConsentWithdrawn, true)
	checkEqual(t, "denied_positions", testutil.Must(f.hospital.ReserveBudget(f.ctx,
		newReserveRequest("key", selectTokens(f.tokens[1], token)))).DeniedPositions, []uint32{1})
}

func TestTransactionChargesOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	reserve := newReserveRequest("analysis", selectTokens(f.tokens...))
	commit := &pomonav1.CommitBudgetRequest{
		Key:               "analysis",
		UnchargedPatients: selectTokens(f.tokens[1]),
		Mechanism:         &pomonav1.Mechanism{NoiseMultiplier: 2 * noiseMultiplier},
	}
	for _, nodeID := range f.ListNodeIDs() {
		response := testutil.Must(f.NewClient("hospital/hospital-0/admin", nodeID).ReserveBudget(f.ctx, reserve))
		checkEqual(t, "admitted", testutil.Must(patient.DecodeSet(response.AdmittedPatientSet)).ToArray(),
			patient.NewSet(f.indexes...).ToArray())
	}
	f.checkBudget(0, 0, costUnits)
	checkError(t, getError(f.hospital.ReserveBudget(f.ctx, newReserveRequest("analysis", selectTokens(f.tokens[0])))), apierror.Conflict,
		"analysis")
	checkError(t, getError(f.hospital.CommitBudget(f.ctx,
		&pomonav1.CommitBudgetRequest{Key: "analysis", Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 1}})), apierror.InvalidArgument,
		"above the reserved")

	actualUnits := computeCostUnits(2 * noiseMultiplier)
	for _, nodeID := range f.ListNodeIDs() {
		client := f.NewClient("hospital/hospital-0/admin", nodeID)
		checkEqual(t, "charged_count", testutil.Must(client.CommitBudget(f.ctx, commit)).Transaction.ChargedCount, patientCount-1)
		f.checkBudget(0, actualUnits, 0)
		f.checkBudget(1, 0, 0)
		checkError(t, getError(client.ReserveBudget(f.ctx, reserve)), apierror.Stale, `"analysis" has ended: committed`)
		f.waitUntilSettled()
	}
	checkError(t, getError(f.hospital.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: "analysis"})), apierror.Stale, "analysis")

	listed := testutil.Must(f.operator.ListBudgets(f.ctx,
		&pomonav1.ListBudgetsRequest{Shard: patient.GetShard(f.indexes[0]), FirstSlot: patient.GetSlot(f.indexes[0]), SlotCount: 1}))
	checkEqual(t, "remaining_units", listed.RemainingUnits, []uint64{capacityUnits - actualUnits})
}

func TestTransactionEndsWithoutCharge(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest("released", selectIndexes(f.indexes...))))
	for range 2 {
		checkEqual(t, "state", testutil.Must(f.operator.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: "released"})).
			Transaction.State, pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	}
	abandoned := newReserveRequest("abandoned", selectIndexes(f.indexes...))
	abandoned.Timeout = durationpb.New(time.Second)
	testutil.Must(f.operator.ReserveBudget(f.ctx, abandoned))
	testutil.WaitUntil(t, "the transaction expires", func() bool {
		return testutil.Must(f.operator.GetTransaction(f.ctx, &pomonav1.GetTransactionRequest{Key: "abandoned"})).
			Transaction.State == pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
	})
	checkError(t, getError(f.operator.ReserveBudget(f.ctx, abandoned)), apierror.Stale, "has ended: expired")
	for _, key := range []string{"released", "abandoned"} {
		checkError(t, getError(f.operator.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: key})), apierror.Stale, key)
	}
	f.waitUntilSettled()
	f.checkBudget(0, 0, 0)
}

func TestConcurrentTransactionsStayWithinTheAllowance(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	var chargedCount atomic.Uint64
	var running sync.WaitGroup
	for _, nodeID := range f.ListNodeIDs() {
		client := f.NewClient("operator/admin", nodeID)
		for index := range 20 {
			running.Go(func() {
				key := fmt.Sprint(nodeID, "-", index)
				testutil.Must(client.ReserveBudget(f.ctx, newReserveRequest(key, selectIndexes(f.indexes[:10]...))))
				chargedCount.Add(
					testutil.Must(client.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: key})).Transaction.ChargedCount)
			})
		}
	}
	running.Wait()
	checkEqual(t, "charged_count", chargedCount.Load(), 3*10)
	for position := range 10 {
		f.checkBudget(position, 3*costUnits, 0)
	}
}

func TestInvalidBudgetCallsChangeNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	ctx, unknown := f.ctx, makeTokens(patientCount, 1)[0]
	enroll := func(request *pomonav1.EnrollPatientsRequest) error {
		return getError(f.operator.EnrollPatients(ctx, request))
	}
	reserve := func(modify func(*pomonav1.ReserveBudgetRequest)) error {
		request := newReserveRequest("key", selectTokens(f.tokens[0]))
		modify(request)
		return getError(f.operator.ReserveBudget(ctx, request))
	}
	type reserveRequest = pomonav1.ReserveBudgetRequest
	for _, testCase := range []struct {
		err            error
		expectedReason pomonav1.ErrorReason
		expectedText   string
	}{
		{getError(f.operator.CreatePolicy(ctx, newPolicyRequest("a/b", 1))), apierror.InvalidArgument, `name is "a/b"`},
		{getError(f.operator.CreatePolicy(ctx, newPolicyRequest("huge", math.MaxUint64))), apierror.InvalidArgument, "capacity_units is 18446744073709551615"},
		{getError(f.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{Name: "empty", Delta: 1e-6})), apierror.InvalidArgument, "allowance is unset"},
		{getError(f.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{Name: "nan", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: math.NaN()}, Delta: 1e-6})), apierror.InvalidArgument, "epsilon is NaN"},
		{enroll(&pomonav1.EnrollPatientsRequest{Policy: "absent", Tokens: unknown[:]}), apierror.NotFound, `policy "absent"`},
		{enroll(&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: unknown[:], Hospital: "absent"}), apierror.InvalidArgument, `hospital is "absent"`},
		{enroll(&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: unknown[:31]}), apierror.InvalidArgument, "tokens: length is 31"},
		{enroll(&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: patient.JoinTokens([]patient.Token{unknown, {}})}), apierror.InvalidArgument, "position 1 is all zeros"},
		{enroll(&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: unknown[:], PriorSpendUnits: []uint64{1, 2}}), apierror.InvalidArgument, "prior_spend_units has 2"},
		{enroll(&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: unknown[:], PriorSpendUnits: []uint64{capacityUnits + 1}}), apierror.InvalidArgument, "prior_spend_units[0] is 3500000000000001"},
		{getError(f.operator.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: unknown[:]})), apierror.UnknownPatient, "token"},
		{getError(f.operator.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: unknown[:5]})), apierror.InvalidArgument, "token has 5 bytes"},
		{getError(f.operator.ListBudgets(ctx, &pomonav1.ListBudgetsRequest{Shard: 1 << 16})), apierror.InvalidArgument, "shard is 65536"},
		{getError(f.aggregator.GetEnrollment(ctx, &pomonav1.GetEnrollmentRequest{Shard: 3})), apierror.InvalidArgument, "shard is 3"},
		{reserve(func(request *reserveRequest) { request.Key = "" }), apierror.InvalidArgument, "key has length 0"},
		{reserve(func(request *reserveRequest) { request.Key = "a\nb" }), apierror.InvalidArgument, "key has a control character at byte 1"},
		{reserve(func(request *reserveRequest) { request.Timeout = durationpb.New(time.Minute) }), apierror.InvalidArgument, "timeout is 1m0s"},
		{reserve(func(request *reserveRequest) { request.Mechanism = nil }), apierror.InvalidArgument, "noise_multiplier is 0"},
		{reserve(func(request *reserveRequest) { request.Mechanism.NoiseMultiplier = math.Inf(1) }), apierror.InvalidArgument, "noise_multiplier is +Inf"},
		{reserve(func(request *reserveRequest) { request.Mechanism.SamplingRate = math.NaN() }), apierror.InvalidArgument, "sampling_rate is NaN"},
		{reserve(func(request *reserveRequest) { request.Patients = nil }), apierror.InvalidArgument, "patients is empty"},
		{reserve(func(request *reserveRequest) { request.Patients = selectTokens(f.tokens[0], unknown) }), apierror.UnknownPatient, "position 1"},
		{reserve(func(request *reserveRequest) { request.Patients = selectIndexes(f.indexes[0], 9999) }), apierror.UnknownPatient, "index 9999"},
		{reserve(func(request *reserveRequest) { request.Patients = selectIndexes(math.MaxUint32) }), apierror.UnknownPatient, "index 4294967295"},
		{reserve(func(request *reserveRequest) {
			request.Patients.Form = &pomonav1.PatientSelection_PatientSet{PatientSet: []byte("invalid")}
		}), apierror.InvalidArgument, "patients.patient_set"},
		{getError(f.operator.GetTransaction(ctx, &pomonav1.GetTransactionRequest{Key: "key"})), apierror.NotFound, "key"},
	} {
		checkError(t, testCase.err, testCase.expectedReason, testCase.expectedText)
	}
	checkEqual(t, "policy count", len(testutil.Must(f.operator.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})).Policies), 1)
	f.checkBudget(0, 0, 0)
}

func TestBatchedCallsSucceedOrFailSeparately(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	commit := &pomonav1.TransactionCall{Kind: &pomonav1.TransactionCall_Commit{Commit: &pomonav1.CommitBudgetRequest{Key: "absent"}}}
	calls := []*pomonav1.TransactionCall{newReserveCall("good", f.indexes[0]), newReserveCall("unknown", 1<<20), commit, {}}
	results := testutil.Must(f.hospital.BatchTransactions(f.ctx, &pomonav1.BatchTransactionsRequest{Calls: calls})).Results
	checkEqual(t, "admitted_count", results[0].GetReserve().GetTransaction().GetAdmittedCount(), 1)
	checkError(t, apierror.FromDetail(results[1].GetError()), apierror.UnknownPatient, "1048576")
	checkError(t, apierror.FromDetail(results[2].GetError()), apierror.NotFound, "absent")
	checkError(t, apierror.FromDetail(results[3].GetError()), apierror.InvalidArgument, "neither")
	checkError(t, getError(f.hospital.BatchTransactions(f.ctx, &pomonav1.BatchTransactionsRequest{})), apierror.InvalidArgument,
		"calls has length 0")

	// The client batches these by itself, and each caller must get its own answer.
	var running sync.WaitGroup
	for caller := range 200 {
		running.Go(func() {
			key := fmt.Sprint("caller-", caller)
			if caller%2 == 1 {
				checkError(t, getError(f.hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: key})), apierror.NotFound,
					fmt.Sprintf("%q", key))
			} else if reserved, err := f.hospital.ReserveBudget(f.ctx, newReserveRequest(key, selectIndexes(f.indexes[1]))); reserved.GetTransaction().GetTransaction().GetKey() != key {
				t.Errorf("the answer to %s is %v with error %v", key, reserved, err)
			}
		})
	}
	running.Wait()
}
