package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	hospitalCount       = 6
	patientsPerHospital = 50
	parameterCount      = 200
	policyName          = "standard"
)

func expectReason(t *testing.T, err error, expected pomonav1.ErrorReason) {
	t.Helper()
	if client.GetErrorReason(err) != expected || client.IsRetryable(err) {
		t.Errorf("error is %v, expected the final reason %v", err, expected)
	}
}

func makeTokens(prefix string, count int) []client.Token {
	tokens := make([]client.Token, count)
	for number := range tokens {
		tokens[number] = sha256.Sum256(fmt.Appendf(nil, "%s/%d", prefix, number))
	}
	return tokens
}

type testCluster struct {
	*localcluster.Cluster
	operator *client.Ledger
}

func (cluster testCluster) openLedger(t testing.TB, name string) *client.Ledger {
	config, err := client.LoadConfig(cluster.GetConfigPath(name))
	testutil.RequireNoError(t, err)
	ledger, err := client.NewLedger(config)
	testutil.RequireNoError(t, err)
	t.Cleanup(ledger.Close)
	return ledger
}

// participant is one hospital's only client, with patients of its own.
type participant struct {
	agent    *client.Agent
	tokens   []client.Token
	patients []client.PatientIndex
}

// addParticipants creates agents from credentials in memory. wrapFirst applies to the first.
func (cluster testCluster) addParticipants(t *testing.T, wrapFirst func(http.RoundTripper) http.RoundTripper) []participant {
	deployment, err := client.ParseDeployment(cluster.Deployment.GetManifest().EncodeJSON())
	testutil.RequireNoError(t, err)
	// A restarted program begins from the manifest that it stored.
	deployment, err = client.ParseDeployment(deployment.EncodeManifest())
	testutil.RequireNoError(t, err)
	participants := make([]participant, hospitalCount)
	for index := range participants {
		hospital := identity.FormatHospitalName(index)
		issued, err := cluster.Deployment.IssueIdentity(identity.Principal{Role: identity.RoleClient, Hospital: hospital, Name: "agent"})
		testutil.RequireNoError(t, err)
		config := client.Config{
			Deployment:      deployment,
			CertificatePEM:  issued.GetCredential().EncodeCertificatePEM(),
			PrivateKeyPEM:   issued.GetCredential().EncodePrivateKeyPEM(),
			LedgerAddresses: cluster.ListLedgerAddresses(),
			Logger:          slog.New(slog.NewTextHandler(t.Output(), nil)),
			DiscardAccount:  true,
			Timing:          client.Timing{SendImmediately: true},
		}
		if index == 0 {
			config.WrapTransport = wrapFirst
		}
		agent, err := client.NewAgent(config)
		testutil.RequireNoError(t, err)
		t.Cleanup(agent.Close)
		tokens := makeTokens(t.Name()+hospital, patientsPerHospital)
		result, err := cluster.operator.EnrollTokens(t.Context(), client.Enrollment{Hospital: hospital, Policy: policyName, Tokens: tokens})
		testutil.RequireNoError(t, err)
		participants[index] = participant{agent, tokens, result.Patients}
	}
	return participants
}

// submitStudy creates a study in which each round subtracts the mean gradient from zero weights.
func (cluster testCluster) submitStudy(
	t *testing.T,
	name string,
	roundCount uint64,
	samplingRate float64,
	uploadTimeout time.Duration,
) client.Approval {
	model, err := client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}})
	testutil.RequireNoError(t, err)
	approval, err := cluster.operator.SubmitStudy(t.Context(), &pomonav1.StudySpec{
		Name: name, RoundCount: roundCount, ClipNorm: 1, NoiseMultiplier: 2, SamplingRate: samplingRate, MaxAllowanceShare: 1,
		MaxCohortSize: hospitalCount * patientsPerHospital, ClientCount: hospitalCount, RetainedVersionCount: 10,
		JoinTimeout: durationpb.New(uploadTimeout * 3 / 4), UploadTimeout: durationpb.New(uploadTimeout),
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1, Divisor: hospitalCount * patientsPerHospital},
	}, model)
	testutil.RequireNoError(t, err)
	study := testutil.Must(cluster.operator.GetStudy(t.Context(), &pomonav1.GetStudyRequest{Study: name})).GetStudy()
	if spec := testutil.Must(client.ParseSpec(study)); spec.GetName() != name || spec.GetSamplingRate() != samplingRate {
		t.Errorf("specification is %v, expected name %q and sampling_rate %v", spec, name, samplingRate)
	}
	return approval
}

func (cluster testCluster) waitForModel(t *testing.T, study string, version uint64) *client.Model {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		model, err := cluster.operator.FetchModel(t.Context(), study, version)
		if client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND || time.Now().After(deadline) {
			testutil.RequireNoError(t, err)
			return model
		}
	}
}

func (cluster testCluster) getCommittedUnits(t *testing.T, token client.Token) uint64 {
	t.Helper()
	budget, err := cluster.operator.GetBudget(t.Context(), &pomonav1.GetBudgetRequest{Token: token[:]})
	testutil.RequireNoError(t, err)
	return budget.GetCommittedUnits()
}

// addUnitGradients gives each patient a gradient that clips to 1 in the first coordinate.
func addUnitGradients(_ context.Context, model *client.Model, update *client.Update) error {
	gradient := make([]float32, model.GetParameterCount())
	gradient[0] = 5
	for _, patient := range update.GetPatients() {
		if err := update.AddGradient(patient, gradient); err != nil {
			return err
		}
	}
	return nil
}

func runStudy(t *testing.T, participants []participant, approval client.Approval, trainer client.Trainer, options ...client.RunOption) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, participant := range participants {
		group.Go(func() error { return participant.agent.Run(ctx, approval, participant.patients, trainer, options...) })
	}
	testutil.RequireNoError(t, group.Wait())
}

func TestLibraryOnCluster(t *testing.T) {
	cluster := testCluster{
		Cluster: clustertest.Start(t, localcluster.Options{Topology: localcluster.Topology{HospitalCount: hospitalCount}}),
	}
	cluster.operator = cluster.openLedger(t, "admin")
	_, err := cluster.operator.CreatePolicy(
		t.Context(),
		&pomonav1.CreatePolicyRequest{Name: policyName, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-5},
	)
	testutil.RequireNoError(t, err)
	testutil.Must(cluster.operator.UpdateProject(t.Context(), &pomonav1.UpdateProjectRequest{Name: "operator/admin", Share: 10}))

	t.Run("enrollment", cluster.testEnrollment)
	t.Run("direct transaction", cluster.testDirectTransaction)
	t.Run("model ranges", cluster.testModelRanges)
	t.Run("stages", cluster.testStages)
	t.Run("secret sample", cluster.testSecretSample)
	t.Run("aggregator faults", cluster.testAggregatorFaults)
}

func (cluster testCluster) testEnrollment(t *testing.T) {
	hospital := cluster.openLedger(t, "hospital-0")
	// One more than a batch.
	tokens := makeTokens(t.Name(), 1<<15+1)
	lastPosition := len(tokens) - 1
	var progress []int
	enrollment := client.Enrollment{
		Policy:          policyName,
		Tokens:          tokens,
		PriorSpendUnits: make([]uint64, len(tokens)),
		ReportProgress:  func(doneCount int) { progress = append(progress, doneCount) },
	}

	validToken := tokens[lastPosition]
	tokens[lastPosition] = client.Token{}
	_, err := hospital.EnrollTokens(t.Context(), enrollment)
	expectReason(t, err, pomonav1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
	tokens[lastPosition] = validToken
	_, err = hospital.EnrollTokens(
		t.Context(),
		client.Enrollment{Policy: policyName, Tokens: tokens[lastPosition:], PriorSpendUnits: []uint64{7}},
	)
	testutil.RequireNoError(t, err)

	enrollment.PriorSpendUnits[lastPosition] = 6
	result, err := hospital.EnrollTokens(t.Context(), enrollment)
	testutil.RequireNoError(t, err)
	if result.EnrolledCount != len(tokens)-1 || !slices.Equal(result.ConflictPositions, []int{lastPosition}) {
		t.Errorf(
			"enrolled %d with conflicts %v, expected %d and [%d]",
			result.EnrolledCount,
			result.ConflictPositions,
			len(tokens)-1,
			lastPosition,
		)
	}
	if len(progress) != 2 || progress[1] != len(tokens) {
		t.Errorf("progress is %v, expected 2 calls that end with %d", progress, len(tokens))
	}
	resolved, err := hospital.ResolveTokens(t.Context(), tokens)
	testutil.RequireNoError(t, err)
	if !slices.Equal(resolved, result.Patients) {
		t.Error("ResolveTokens and EnrollTokens return different indexes")
	}
	_, err = cluster.openLedger(t, "hospital-1").ResolveTokens(t.Context(), tokens[:1])
	expectReason(t, err, pomonav1.ErrorReason_ERROR_REASON_UNKNOWN_PATIENT)
}

func (cluster testCluster) testDirectTransaction(t *testing.T) {
	hospital := cluster.openLedger(t, "hospital-0")
	tokens := makeTokens(t.Name(), 3)
	enrolled, err := hospital.EnrollTokens(t.Context(), client.Enrollment{Policy: policyName, Tokens: tokens})
	testutil.RequireNoError(t, err)
	_, err = hospital.WithdrawConsent(t.Context(), &pomonav1.WithdrawConsentRequest{Token: tokens[2][:]})
	testutil.RequireNoError(t, err)

	reserved, err := hospital.ReserveBudget(
		t.Context(),
		&pomonav1.ReserveBudgetRequest{
			Key:       "query",
			Patients:  client.SelectTokens(tokens),
			Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 10},
		},
	)
	testutil.RequireNoError(t, err)
	admitted, err := client.DecodePatientSet(reserved.GetAdmittedPatientSet())
	testutil.RequireNoError(t, err)
	if expected := slices.Sorted(slices.Values(enrolled.Patients[:2])); !slices.Equal(admitted, expected) {
		t.Errorf("admitted %v, expected %v", admitted, expected)
	}
	committed, err := hospital.CommitBudget(
		t.Context(),
		&pomonav1.CommitBudgetRequest{Key: "query", UnchargedPatients: client.SelectPatients(enrolled.Patients[1:2])},
	)
	testutil.RequireNoError(t, err)
	for position, expected := range []uint64{committed.GetTransaction().GetCostUnits()[0], 0, 0} {
		if actual := cluster.getCommittedUnits(t, tokens[position]); actual != expected {
			t.Errorf("patient %d has %d committed units, expected %d", position, actual, expected)
		}
	}
}

// uploadTruncator ends each upload's body halfway, and then cancels the call.
type uploadTruncator struct {
	http.RoundTripper
	cancel context.CancelFunc
}

func (truncator uploadTruncator) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(roundwire.UploadPattern, request.URL.Path) {
		defer truncator.cancel()
		request = request.Clone(request.Context())
		request.Body, request.GetBody = io.NopCloser(io.LimitReader(request.Body, request.ContentLength/2)), nil
	}
	return truncator.RoundTripper.RoundTrip(request)
}

// testStages checks a released sum bit for bit, when the first client drops out during its upload.
func (cluster testCluster) testStages(t *testing.T) {
	cutCtx, cancel := context.WithCancel(t.Context())
	defer cancel()
	participants := cluster.addParticipants(t, func(inner http.RoundTripper) http.RoundTripper { return uploadTruncator{inner, cancel} })
	approval := cluster.submitStudy(t, "stages", 1, 1, 5*time.Second)
	traces := make([]client.Trace, len(participants))
	var group errgroup.Group
	for index, participant := range participants {
		group.Go(func() error {
			var trace *client.Trace
			if index > 0 {
				trace = &traces[index]
			}
			upload, err := sealFirstAttempt(t.Context(), participant, approval, trace)
			if err != nil {
				return err
			}
			defer upload.Close()
			if index > 0 {
				return errors.Join(upload.Send(t.Context()), upload.Send(t.Context()))
			}
			if upload.Send(cutCtx) == nil {
				return errors.New("half an upload was accepted")
			}
			return nil
		})
	}
	testutil.RequireNoError(t, group.Wait())

	cluster.waitForModel(t, approval.Study, 1)
	released, err := cluster.operator.GetModel(t.Context(), &pomonav1.GetModelRequest{Study: approval.Study, MetadataOnly: true})
	testutil.RequireNoError(t, err)
	sum := make([]uint32, parameterCount+1)
	for _, trace := range traces[1:] {
		for coordinate, value := range trace.Noised {
			sum[coordinate] += value
		}
	}
	if expected := sha256.Sum256(roundwire.EncodeWords(sum)); !slices.Equal(released.GetModel().GetSumSha256(), expected[:]) {
		t.Errorf("released sum has SHA-256 %x, expected %x", released.GetModel().GetSumSha256(), expected)
	}
	for index, participant := range participants {
		if units := cluster.getCommittedUnits(t, participant.tokens[0]); (units > 0) != (index > 0) {
			t.Errorf("a patient of client %d has %d committed units, expected none only for client 0", index, units)
		}
	}
}

func sealFirstAttempt(ctx context.Context, participant participant, approval client.Approval, trace *client.Trace) (*client.Upload, error) {
	study, err := participant.agent.OpenStudy(ctx, approval)
	if err != nil {
		return nil, err
	}
	attempt, err := study.AwaitAttempt(ctx)
	if err != nil {
		return nil, err
	}
	model, err := attempt.FetchModel(ctx)
	if err != nil {
		return nil, err
	}
	update, err := attempt.Join(ctx, participant.patients)
	if err != nil {
		return nil, err
	}
	if err := update.Train(ctx, model, addUnitGradients); err != nil {
		return nil, err
	}
	if trace == nil {
		return update.SealWithObserver(ctx, nil)
	}
	return update.SealWithTrace(ctx, trace)
}

func (cluster testCluster) testSecretSample(t *testing.T) {
	participants := cluster.addParticipants(t, nil)
	approval := cluster.submitStudy(t, "sampled", 1, 0.5, 4*time.Second)
	runStudy(t, participants, approval, addUnitGradients, client.WithTiming(client.Timing{TrainingTime: time.Second}))
	// Sampling and noise have a standard deviation of 0.031 together.
	if weight := cluster.waitForModel(t, approval.Study, 1).GetWeights()[0]; math.Abs(float64(weight)+0.5) > 0.25 {
		t.Errorf("weight is %v, expected about -0.5", weight)
	}
	for position, token := range participants[0].tokens[:20] {
		if cluster.getCommittedUnits(t, token) == 0 {
			t.Errorf("patient %d has no charge, expected one whether sampled or not", position)
		}
	}
}

// testAggregatorFaults pauses the lease holder after round 2's admission, and restarts its successor
// after round 3's. The upload timeout exceeds runStudy's, so the agents must notice both themselves.
func (cluster testCluster) testAggregatorFaults(t *testing.T) {
	participants := cluster.addParticipants(t, nil)
	approval := cluster.submitStudy(t, "takeover", 3, 1, 10*time.Minute)
	applyOnce := func(fault func(*localcluster.Process) error) func() error {
		return sync.OnceValue(func() error {
			response, err := cluster.operator.GetStudy(t.Context(), &pomonav1.GetStudyRequest{Study: approval.Study})
			for _, aggregator := range cluster.Aggregators {
				if aggregator.Address == response.GetStudy().GetAggregatorAddress() {
					return fault(aggregator)
				}
			}
			return errors.Join(errors.New("found no lease holder"), err)
		})
	}
	faultsByRound := map[uint64]func() error{
		2: applyOnce((*localcluster.Process).Pause),
		3: applyOnce((*localcluster.Process).Restart),
	}
	runStudy(t, participants, approval, func(ctx context.Context, model *client.Model, update *client.Update) error {
		if applyFault, found := faultsByRound[update.GetAttemptID().GetRound()]; found {
			if err := applyFault(); err != nil {
				t.Error(err)
			}
		}
		return addUnitGradients(ctx, model, update)
	})
	// The noise of three rounds has a standard deviation of 0.017.
	if weight := cluster.waitForModel(t, approval.Study, 3).GetWeights()[0]; math.Abs(float64(weight)+3) > 0.15 {
		t.Errorf("weight is %v, expected about -3", weight)
	}
	attempts, err := cluster.operator.ListAttempts(t.Context(), &pomonav1.ListAttemptsRequest{Study: approval.Study})
	testutil.RequireNoError(t, err)
	var expectedUnits uint64
	for _, outcome := range attempts.GetAttempts() {
		if outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED {
			expectedUnits += outcome.GetCostUnits()[0]
		}
	}
	if units := cluster.getCommittedUnits(t, participants[0].tokens[0]); units != expectedUnits || len(attempts.GetAttempts()) < 5 {
		t.Errorf("%d committed units after %d attempts, expected %d after at least 5", units, len(attempts.GetAttempts()), expectedUnits)
	}
}
