package aggregator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	pomona "github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

const (
	testTimeout = time.Minute
	policyOrder = 8

	smallParameterCount = 14
)

// testCluster is a ledger and four trustees in their own processes. Its aggregators run in the
// test's process, where a test can intercept their calls.
type testCluster struct {
	*localcluster.Cluster
	admin  *ledgerclient.Client
	policy *pomonav1.Policy
	// owner creates the studies. The default is admin.
	owner *ledgerclient.Client
}

func startCluster(t *testing.T) *testCluster {
	t.Helper()
	cluster := &testCluster{Cluster: clustertest.Start(t, localcluster.Options{Topology: localcluster.Topology{
		LedgerNodeCount: 1, ShardCount: 2, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators, HospitalCount: 12,
	}})}
	cluster.admin = ledgerclient.New(clustertest.LoadConfig(t, cluster.Cluster, "admin").NewDialer(), cluster.ListLedgerAddresses())
	t.Cleanup(cluster.admin.Close)
	cluster.policy = requireValue(cluster.admin.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
		MaxAllowanceShare: 1,
		Name:              "default", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-6, Order: policyOrder,
	}))(t).GetPolicy()
	return cluster
}

// requireValue returns a function that returns value, and fails its test if err is not nil.
func requireValue[Value any](value Value, err error) func(*testing.T) Value {
	return func(t *testing.T) Value {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func checkError(t *testing.T, err error, expectedReason pomonav1.ErrorReason, expectedText string) {
	t.Helper()
	if apierror.GetReason(err) != expectedReason || !strings.Contains(fmt.Sprint(err), expectedText) {
		t.Errorf("error is %v, expected reason %s and text %q", err, expectedReason, expectedText)
	}
}

// pollUntil repeats check until it returns nil.
func pollUntil(t *testing.T, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := transport.Retry(
		ctx, transport.RetryPolicy{MaxDelay: 50 * time.Millisecond, IsRetryable: func(error) bool { return true }}, check,
	); err != nil {
		t.Fatal(err)
	}
}

// startAggregator runs an aggregator, which configure may first change, until the test ends or the
// returned function is called.
func (cluster *testCluster) startAggregator(t *testing.T, name string, configure func(*aggregator)) (stopAggregator func()) {
	t.Helper()
	configuration := &config.Config{
		Identity: identitytest.IssueIdentity(t, cluster.Deployment, "aggregator/"+name),
		File: config.File{
			Server:     &config.Server{ListenAddress: "127.0.0.1:0"},
			Aggregator: &config.Aggregator{TrusteeAddresses: map[string][]string{}},
		},
	}
	for _, trustee := range cluster.Trustees {
		configuration.Aggregator.TrusteeAddresses[trustee.Principal.Name] = []string{trustee.Address}
	}
	ledger := ledgerclient.New(configuration.NewDialer(), cluster.ListLedgerAddresses())
	t.Cleanup(ledger.Close)
	started := requireValue(newAggregator(configuration, ledger))(t)
	started.address = started.server.GetAddress()
	if configure != nil {
		configure(started)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- started.runAggregator(ctx) }()
	stopAggregator = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("aggregator %s: %v", name, err)
		}
	})
	t.Cleanup(stopAggregator)
	return stopAggregator
}

// testStudy is a study with its own clients and patients. Client i has the patients "own-i" and
// "shared".
type testStudy struct {
	// tuning is the one that checkWeights expects.
	tuning *pomonav1.Tuning

	t       *testing.T
	cluster *testCluster
	spec    *studyspec.Spec
	clients []*testClient
}

// createStudy creates a study with one client at each of hospitalIndexes. Its
// deadlines are too long to be reached unless modify shortens them.
func (cluster *testCluster) createStudy(
	t *testing.T, name string, hospitalIndexes []int, parameterCount int, modify func(*pomonav1.StudySpec),
) *testStudy {
	t.Helper()
	return cluster.createStudyOfTensors(t, name, hospitalIndexes, []model.Tensor{{Name: "weights", Shape: []int{parameterCount}}}, modify)
}

func (cluster *testCluster) createStudyOfTensors(
	t *testing.T, name string, hospitalIndexes []int, tensors []model.Tensor, modify func(*pomonav1.StudySpec),
) *testStudy {
	t.Helper()
	weights := requireValue(model.New(tensors))(t)
	file := weights.EncodeSafetensors()
	hash := sha256.Sum256(file)
	spec := &pomonav1.StudySpec{
		MaxAllowanceShare:    1,
		Name:                 name,
		Tensors:              studyspec.ListTensors(weights),
		InitialWeightsSha256: hash[:],
		RoundCount:           1,
		ClipNorm:             1,
		NoiseMultiplier:      10,
		MaxCohortSize:        100,
		ClientCount:          uint32(len(hospitalIndexes)),
		JoinTimeout:          durationpb.New(testTimeout),
		UploadTimeout:        durationpb.New(2 * testTimeout),
		Optimizer: &pomonav1.OptimizerSpec{
			LearningRate: 0.1,
			Divisor:      1,
			Algorithm:    &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{Momentum: 0.9}},
		},
	}
	if modify != nil {
		modify(spec)
	}
	created := requireValue(cmp.Or(cluster.owner, cluster.admin).CreateStudy(t.Context(),
		&pomonav1.CreateStudyRequest{Spec: spec, InitialWeights: file, AllowNoisyRounds: true, MaxDeniedFraction: 1}))(t)
	study := &testStudy{t: t, cluster: cluster, spec: requireValue(studyspec.Parse(created.GetStudy().GetSpec()))(t)}
	for index, hospitalIndex := range hospitalIndexes {
		client := newTestClient(study, hospitalIndex, index)
		client.patients = []patient.Index{study.enrollPatient(client, client.getOwnPatient(), 0), study.enrollPatient(client, "shared", 0)}
		study.clients = append(study.clients, client)
	}
	return study
}

func (study *testStudy) getToken(patientName string) []byte {
	token := sha256.Sum256([]byte(study.spec.GetName() + "/" + patientName))
	return token[:]
}

func (study *testStudy) enrollPatient(client *testClient, patientName string, priorSpendUnits uint64) patient.Index {
	study.t.Helper()
	return requireValue(study.cluster.admin.EnrollPatients(study.t.Context(), &pomonav1.EnrollPatientsRequest{
		Hospital: client.key.Principal.Hospital, Policy: "default", Tokens: study.getToken(patientName), PriorSpendUnits: []uint64{priorSpendUnits},
	}))(study.t).GetPatientIndexes()[0]
}

// waitForSpend waits until the patient has no reservation, and checks its committed spend.
func (study *testStudy) waitForSpend(patientName string, expectedUnits uint64) {
	study.t.Helper()
	var budget *pomonav1.GetBudgetResponse
	pollUntil(study.t, func(ctx context.Context) (err error) {
		budget, err = study.cluster.admin.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: study.getToken(patientName)})
		if err == nil && budget.GetReservedUnits() != 0 {
			err = fmt.Errorf("patient %s has %d reserved units", patientName, budget.GetReservedUnits())
		}
		return err
	})
	if budget.GetCommittedUnits() != expectedUnits {
		study.t.Errorf("patient %s has %d committed units, expected %d", patientName, budget.GetCommittedUnits(), expectedUnits)
	}
}

func (study *testStudy) listAttempts() []*pomonav1.Outcome {
	study.t.Helper()
	return requireValue(study.cluster.admin.ListAttempts(study.t.Context(), &pomonav1.ListAttemptsRequest{Study: study.spec.GetName()}))(
		study.t).GetAttempts()
}

// waitForOutcome waits until the attempt has reached a final state, and checks that state.
func (study *testStudy) waitForOutcome(id *pomonav1.AttemptID, expectedState pomonav1.OutcomeState) (outcome *pomonav1.Outcome) {
	study.t.Helper()
	pollUntil(study.t, func(context.Context) error {
		for _, outcome = range study.listAttempts() {
			if roundwire.CompareAttempts(outcome.GetAttempt(), id) == 0 &&
				outcome.GetState() > pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED {
				return nil
			}
		}
		return fmt.Errorf("%s has not ended", roundwire.FormatAttemptID(id))
	})
	if outcome.GetState() != expectedState {
		study.t.Fatalf("outcome is %v, expected state %s", outcome, expectedState)
	}
	return outcome
}

// waitForRelease checks that the round's version holds exactly the survivors' plaintexts, and
// returns the cost that their noise amounts to, which it also checks against the charge.
func (study *testStudy) waitForRelease(survivors []*participation) (costUnits uint64) {
	t := study.t
	t.Helper()
	id, parameters := survivors[0].request.GetAttempt(), survivors[0].assignment.Context.Parameters
	outcome := study.waitForOutcome(id, pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED)
	released := requireValue(study.cluster.admin.GetModel(t.Context(),
		&pomonav1.GetModelRequest{Study: id.GetStudy(), Version: &id.Round, IncludeSurvivors: true, MetadataOnly: true}))(t)

	var names []string
	countsByHospital, largestCount := map[string]int{}, 0
	for _, survivor := range survivors {
		principal := survivor.client.key.Principal
		names = append(names, principal.Hospital+"/"+principal.Name)
		countsByHospital[principal.Hospital]++
		largestCount = max(largestCount, countsByHospital[principal.Hospital])
	}
	if hash := sha256.Sum256(roundwire.EncodeWords(sumPlaintexts(survivors))); !slices.Equal(hash[:], released.GetModel().GetSumSha256()) {
		t.Errorf("sum_sha256 is %x, expected %x", released.GetModel().GetSumSha256(), hash)
	}
	if slices.Sort(names); !slices.Equal(names, slices.Sorted(slices.Values(released.GetSurvivors()))) {
		t.Errorf("survivors are %v, expected %v", released.GetSurvivors(), names)
	}
	noiseMultiplier := requireValue(parameters.ComputeEffectiveNoiseMultiplier(len(survivors) - largestCount))(t)
	costUnits = requireValue(accounting.ComputeCostUnits(noiseMultiplier, 1, policyOrder))(t)
	if charged := outcome.GetCostUnits()[study.cluster.policy.GetId()]; charged != costUnits {
		t.Errorf("charge is %d units, expected %d", charged, costUnits)
	}
	return costUnits
}

// checkWeights checks the latest version against the optimizer applied to each round's plaintexts.
func (study *testStudy) checkWeights(rounds ...[]*participation) {
	t := study.t
	t.Helper()
	weights := requireValue(model.New([]model.Tensor{{Name: "weights", Shape: []int{study.spec.ParameterCount}}}))(t)
	version := model.Version{Weights: weights, File: weights.EncodeSafetensors()}
	for _, survivors := range rounds {
		roundContext := &survivors[0].assignment.Context
		sum := requireValue(quantization.NewCodec(roundContext.Parameters,
			roundContext.DeriveRotationSeed()).DecodeDithered(nil, sumPlaintexts(survivors)))(t)
		deviation := model.ComputeNoiseDeviation(roundContext.Parameters, sum, len(survivors))
		version = requireValue(study.spec.GetUpdate(study.tuning, roundContext.Round).ComputeNextVersion(version, sum, deviation))(t)
	}
	released := requireValue((&pomona.Ledger{LedgerServiceClient: study.cluster.admin}).DownloadModel(t.Context(), study.spec.GetName(), nil))(t)
	if !slices.Equal(released.GetWeights(), version.File) {
		t.Errorf("version %d differs from the expected weights, which start with %v",
			released.GetModel().GetVersion(), version.Weights.GetWeights()[:smallParameterCount])
	}
}

func sumPlaintexts(survivors []*participation) []uint32 {
	sum := make([]uint32, len(survivors[0].plaintext))
	for _, survivor := range survivors {
		for coordinate, word := range survivor.plaintext {
			sum[coordinate] += word
		}
	}
	return sum
}

// waitForAttempt follows the lease until an attempt later than after is announced.
func (study *testStudy) waitForAttempt(after *pomonav1.AttemptID) (announced announcedAttempt) {
	study.t.Helper()
	pollUntil(study.t, func(ctx context.Context) error {
		record, err := study.cluster.admin.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: study.spec.GetName()})
		if announced.address = record.GetStudy().GetAggregatorAddress(); announced.address == "" {
			return errors.Join(err, errors.New("the study has no lease holder"))
		}
		response, err := study.clients[0].getService(announced.address).AwaitAttempt(ctx,
			&pomonav1.AwaitAttemptRequest{Study: study.spec.GetName(), After: after})
		if announced.AttemptAnnouncement = response.GetAnnouncement(); announced.AttemptAnnouncement == nil {
			return errors.Join(err, fmt.Errorf("response is %v", response))
		}
		return nil
	})
	return announced
}

// tryJoins joins with all of clients at once, and returns the errors of those that failed.
func (study *testStudy) tryJoins(announced announcedAttempt, clients []*testClient) ([]*participation, error) {
	participations, errs := make([]*participation, len(clients)), make([]error, len(clients))
	var joins sync.WaitGroup
	for index, client := range clients {
		participations[index] = client.newParticipation(announced)
		joins.Go(func() { errs[index] = participations[index].joinAttempt() })
	}
	joins.Wait()
	return participations, errors.Join(errs...)
}

func (study *testStudy) joinClients(announced announcedAttempt, clients []*testClient) []*participation {
	study.t.Helper()
	return requireValue(study.tryJoins(announced, clients))(study.t)
}

func (study *testStudy) uploadVectors(participations []*participation) {
	study.t.Helper()
	for _, participation := range participations {
		if response := requireValue(participation.sendUpload())(study.t); !response.GetAdded() {
			study.t.Fatalf("upload response is %v, expected it to be added", response)
		}
	}
}

// runAttempt takes every client through the next attempt, as far as its upload.
func (study *testStudy) runAttempt(after *pomonav1.AttemptID) (announcedAttempt, []*participation) {
	study.t.Helper()
	announced := study.waitForAttempt(after)
	participations := study.joinClients(announced, study.clients)
	study.uploadVectors(participations)
	return announced, participations
}
