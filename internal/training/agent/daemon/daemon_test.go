package daemon

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	hospitalCount       = 4
	patientsPerHospital = 100
	parameterCount      = 40
	testTimeout         = time.Minute
	// trainingSeconds exceeds an aggregator's lease, so a stall that makes a program late would end the attempt anyway.
	trainingSeconds = 6
	// shortTrainingSeconds is for the tests of lateness.
	shortTrainingSeconds = 1.5
)

// testAgent is one hospital's daemon, in the test's process.
type testAgent struct {
	config    *config.Config
	approvals *approval.Store
	tokens    []client.Token
	stop      func()
}

func (agent *testAgent) start(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, agent.config) }()
	agent.stop = sync.OnceFunc(func() {
		cancel()
		testutil.RequireNoError(t, <-result)
	})
	testutil.WaitUntil(t, "the agent listens", func() bool {
		finding, _ := checkDaemon(t.Context(), agent.config)
		return finding.Severity == SeverityOK
	})
}

// testSession is the client side of the protocol.
type testSession struct {
	t *testing.T
	net.Conn
}

func (agent *testAgent) connect(t *testing.T) testSession {
	conn, err := net.Dial("unix", agent.config.Agent.SocketPath)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return testSession{t, conn}
}

func (session testSession) readResponse() (header map[string]any, payload []byte) {
	session.t.Helper()
	var lengths [2]uint32
	testutil.RequireNoError(session.t, binary.Read(session, binary.LittleEndian, &lengths))
	frame := make([]byte, lengths[0]+lengths[1])
	_, err := io.ReadFull(session, frame)
	testutil.RequireNoError(session.t, err)
	testutil.RequireNoError(session.t, json.Unmarshal(frame[:lengths[0]], &header))
	return header, frame[lengths[0]:]
}

// sendRequest expects an error that contains expectedMessage, or none if that is empty.
func (session testSession) sendRequest(sent request, expectedMessage string) (map[string]any, []byte) {
	session.t.Helper()
	testutil.RequireNoError(session.t, writeFrame(session, sent, sent.payload))
	return session.checkResponse(sent.Operation, expectedMessage)
}

func (session testSession) checkResponse(operation, expectedMessage string) (map[string]any, []byte) {
	session.t.Helper()
	header, payload := session.readResponse()
	if message, _ := header["message"].(string); (message == "") != (expectedMessage == "") || !strings.Contains(message, expectedMessage) {
		session.t.Fatalf("%s: response is %v, expected the message %q", operation, header, expectedMessage)
	}
	return header, payload
}

// requestBatch sends many requests in one write. The training time, which runs on the wall clock, then has to cover only the
// daemon's work, and not two wake-ups of a thread for each request.
type requestBatch struct {
	session                      testSession
	frames                       bytes.Buffer
	operations, expectedMessages []string
}

func (batch *requestBatch) addRequest(sent request, expectedMessage string) {
	testutil.RequireNoError(batch.session.t, writeFrame(&batch.frames, sent, sent.payload))
	batch.operations, batch.expectedMessages = append(batch.operations, sent.Operation), append(batch.expectedMessages, expectedMessage)
}

// sendRequests checks each response as sendRequest does.
func (batch *requestBatch) sendRequests() {
	batch.session.t.Helper()
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { _, _ = batch.frames.WriteTo(batch.session) }) // After a failure, a response is missing.
	for index, operation := range batch.operations {
		batch.session.checkResponse(operation, batch.expectedMessages[index])
	}
}

// requestRound sends "next" on each session without waiting, because joining closes only once all have asked.
func requestRound(sessions []testSession) {
	for _, session := range sessions {
		testutil.RequireNoError(session.t, writeFrame(session, request{Operation: "next"}, nil))
	}
}

// waitForPatients reads the answer to requestRound.
func (session testSession) waitForPatients() []client.PatientIndex {
	session.t.Helper()
	patients, _ := session.waitForCoins()
	return patients
}

func (session testSession) waitForCoins() (patients []client.PatientIndex, coins []bool) {
	session.t.Helper()
	header, payload := session.readResponse()
	if header["round"] == nil {
		session.t.Fatalf("response is %v, expected a round", header)
	}
	coinOffset := 4*parameterCount + 4*int(header["patient_count"].(float64))
	return testutil.Must(decodeValues[client.PatientIndex](payload[4*parameterCount : coinOffset])), testutil.Must(decodeValues[bool](payload[coinOffset:]))
}

// addClippedSum reports patients with a sum whose only nonzero coordinate is the first.
func (session testSession) addClippedSum(patients []client.PatientIndex, value float64, expectedMessage string) map[string]any {
	session.t.Helper()
	header, _ := session.sendRequest(newClippedSumRequest(patients, value), expectedMessage)
	return header
}

func newClippedSumRequest(patients []client.PatientIndex, value float64) request {
	sum := append([]float64{value}, make([]float64, parameterCount-1)...)
	return request{Operation: "add_clipped_sum", PatientCount: len(patients), payload: appendValues(appendValues(nil, patients), sum)}
}

func (session testSession) expectEnd(expected string) {
	session.t.Helper()
	if header, _ := session.sendRequest(request{Operation: "next"}, ""); header["end"] != expected {
		session.t.Fatalf("response is %v, expected the end %q", header, expected)
	}
}

// startSession names all of the hospital's patients for training, and the first half for evaluation.
func (agent *testAgent) startSession(t *testing.T, study, expectedMessage string) testSession {
	return agent.startSessionWith(t, study, request{ProtocolVersion: protocolVersion, TrainingSeconds: trainingSeconds}, expectedMessage)
}

// startSessionWith takes the fields of "open" and "start" from settings.
func (agent *testAgent) startSessionWith(t *testing.T, study string, settings request, expectedMessage string) testSession {
	session := agent.connect(t)
	session.sendRequest(request{Operation: "open", ProtocolVersion: settings.ProtocolVersion, Study: study}, "")
	var lines []byte
	for _, token := range agent.tokens {
		lines = fmt.Appendf(lines, "%x\n", token[:])
	}
	_, patients := session.sendRequest(request{Operation: "resolve", payload: lines}, "")
	session.sendRequest(
		request{
			Operation: "start", PatientCount: patientsPerHospital, TrainingSeconds: settings.TrainingSeconds, SkipUnsampled: settings.SkipUnsampled,
			payload: append(patients, patients[:len(patients)/2]...),
		},
		expectedMessage,
	)
	return session
}

type testCluster struct {
	*localcluster.Cluster
	operator *client.Ledger
	agents   []*testAgent
}

func startTestCluster(t *testing.T) *testCluster {
	cluster := &testCluster{Cluster: clustertest.Start(t, localcluster.Options{Topology: localcluster.Topology{
		LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1, HospitalCount: hospitalCount,
	}})}
	operatorConfig, err := client.LoadConfig(cluster.GetAdminConfigPath())
	testutil.RequireNoError(t, err)
	cluster.operator, err = client.NewLedger(operatorConfig)
	testutil.RequireNoError(t, err)
	t.Cleanup(cluster.operator.Close)
	_, err = cluster.operator.CreatePolicy(
		t.Context(),
		&pomonav1.CreatePolicyRequest{Name: "standard", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 1000}, Delta: 1e-5},
	)
	testutil.RequireNoError(t, err)
	_, err = cluster.operator.UpdateProject(t.Context(), &pomonav1.UpdateProjectRequest{Name: "operator/admin", Share: 1000})
	testutil.RequireNoError(t, err)
	for index := range hospitalCount {
		agent := &testAgent{config: clustertest.LoadConfig(t, cluster.Cluster, fmt.Sprintf("agent-%d", index))}
		for number := range patientsPerHospital {
			agent.tokens = append(agent.tokens, sha256.Sum256(fmt.Appendf(nil, "%d/%d", index, number)))
		}
		_, err = cluster.operator.EnrollTokens(
			t.Context(),
			client.Enrollment{Hospital: agent.config.Identity.GetPrincipal().Hospital, Policy: "standard", Tokens: agent.tokens},
		)
		testutil.RequireNoError(t, err)
		agent.approvals, err = OpenApprovals(agent.config)
		testutil.RequireNoError(t, err)
		agent.start(t)
		t.Cleanup(func() { agent.stop() })
		cluster.agents = append(cluster.agents, agent)
	}
	return cluster
}

// createStudy completes spec, and approves all its rounds at every agent.
func (cluster *testCluster) createStudy(t *testing.T, spec *pomonav1.StudySpec, joinTimeout, uploadTimeout time.Duration) approval.Hash {
	model, err := client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}})
	testutil.RequireNoError(t, err)
	spec.ClipNorm, spec.NoiseMultiplier, spec.MaxCohortSize, spec.ClientCount = 1, 0.5, 1000, hospitalCount
	spec.JoinTimeout, spec.UploadTimeout = durationpb.New(joinTimeout), durationpb.New(uploadTimeout)
	spec.Optimizer = &pomonav1.OptimizerSpec{LearningRate: 1, Divisor: hospitalCount * patientsPerHospital}
	approved, err := cluster.operator.SubmitStudy(t.Context(), spec, model, client.AllowNoisyRounds())
	testutil.RequireNoError(t, err)
	// An attempt that is still open would delay the aggregator's shutdown. A complete study refuses this.
	t.Cleanup(func() {
		_, _ = cluster.operator.SetStudyState(
			context.Background(),
			&pomonav1.SetStudyStateRequest{Study: spec.Name, State: pomonav1.StudyState_STUDY_STATE_STOPPED},
		)
	})
	for _, agent := range cluster.agents {
		_, err := agent.approvals.ApproveStudy(spec.Name, approved.SpecHash, spec.RoundCount)
		testutil.RequireNoError(t, err)
	}
	return approved.SpecHash
}

func (cluster *testCluster) startSessions(t *testing.T, study string) (sessions []testSession) {
	for _, agent := range cluster.agents {
		sessions = append(sessions, agent.startSession(t, study, ""))
	}
	return sessions
}

func (cluster *testCluster) waitForRelease(t *testing.T, study string, round uint64) (released *pomonav1.Outcome) {
	testutil.WaitUntil(t, fmt.Sprintf("round %d is released", round), func() bool {
		response, err := cluster.operator.ListAttempts(t.Context(), &pomonav1.ListAttemptsRequest{Study: study, FirstRound: round})
		testutil.RequireNoError(t, err)
		for _, outcome := range response.GetAttempts() {
			if outcome.GetAttempt().GetRound() == round && outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED {
				released = outcome
			}
		}
		return released != nil
	})
	return released
}

// finishEmptyRound gives every patient the gradient 0.
func finishEmptyRound(sessions []testSession) {
	for _, session := range sessions {
		session.addClippedSum(session.waitForPatients(), 0, "")
		session.sendRequest(request{Operation: "finish"}, "")
	}
}

func TestDaemon(t *testing.T) {
	cluster := startTestCluster(t)
	t.Run("invalid requests", cluster.testInvalidRequests)
	t.Run("round limit", cluster.testRoundLimit)
	t.Run("shutdown with a locked account", cluster.testShutdownWithLockedAccount)
	t.Run("socket", cluster.testSocket)
	t.Run("proxy", cluster.testProxy)
	// These restart no agent, and mostly wait for send times.
	runParallelSubtests(t, map[string]func(*testing.T){
		"training and evaluation":          cluster.testTrainingAndEvaluation,
		"revocation":                       cluster.testRevocation,
		"disconnection while joining":      cluster.testDisconnectionWhileJoining,
		"round limit before the next slot": cluster.testRoundLimitBeforeNextSlot,
	})
}

func runParallelSubtests(t *testing.T, testsByName map[string]func(*testing.T)) {
	for name, test := range testsByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (cluster *testCluster) testTrainingAndEvaluation(t *testing.T) {
	cluster.createStudy(
		t,
		&pomonav1.StudySpec{Name: "train", RoundCount: 2, Evaluation: &pomonav1.EvaluationSpec{}},
		testTimeout,
		2*testTimeout,
	)
	sessions := cluster.startSessions(t, "train")
	gradient := make([]float32, parameterCount)
	gradient[0] = 1000
	requestRound(sessions)
	var batchDurations []time.Duration
	for _, session := range sessions {
		batch := requestBatch{session: session}
		add := request{Operation: "add_gradient", payload: appendValues(nil, gradient)}
		for position, patient := range session.waitForPatients() {
			add.Patient = patient
			if batch.addRequest(add, ""); position == 0 {
				batch.addRequest(add, "already added")
			}
		}
		batch.addRequest(request{Operation: "add_evaluation"}, "is_evaluation false")
		batch.addRequest(newClippedSumRequest([]client.PatientIndex{add.Patient}, 0), "already added")
		batch.addRequest(request{Operation: "add_clipped_sum", PatientCount: 2, payload: make([]byte, 4)}, "patient_count is 2, expected 0 to 1")
		batch.addRequest(request{Operation: "finish"}, "")
		startTime := time.Now()
		batch.sendRequests()
		batchDurations = append(batchDurations, time.Since(startTime))
	}
	// A delay in each request slows every batch, and a stall of the machine only one.
	if maxDuration := time.Duration(shortTrainingSeconds*float64(time.Second)) / hospitalCount; slices.Min(batchDurations) > maxDuration {
		t.Errorf("the batches took %v, expected at least one within %v", batchDurations, maxDuration)
	}
	requestRound(sessions)
	for number, session := range sessions {
		var rows []evaluatedRow
		var encodedPatients []byte
		for _, patient := range session.waitForPatients() {
			positive, negative := evaluatedRow{Patient: patient}, evaluatedRow{Patient: patient}
			positive.Row.Label, positive.Row.Prediction, negative.Row.Prediction, negative.Row.Loss = 1, 0.9, 0.6, 2
			rows = append(rows, positive, negative)
			encodedPatients = appendValues(encodedPatients, []uint32{patient, 2, math.Float32bits(2)})
			encodedPatients = appendValues(encodedPatients, []client.EvaluationRow{positive.Row, negative.Row})
		}
		session.sendRequest(request{Operation: "add_gradient", payload: appendValues(nil, gradient)}, "is_evaluation true")
		if number%2 == 0 {
			session.sendRequest(request{Operation: "add_evaluation", payload: appendValues(nil, rows)}, "")
		} else {
			session.sendRequest(request{Operation: "add_evaluated_patients", payload: encodedPatients[:len(encodedPatients)-1]}, "ends inside")
			session.sendRequest(request{Operation: "add_evaluated_patients", payload: encodedPatients}, "")
		}
		session.sendRequest(request{Operation: "finish"}, "")
	}
	sessions[0].expectEnd("study_ended")

	trained, evaluated := cluster.waitForRelease(t, "train", 1), cluster.waitForRelease(t, "train", 2)
	model, err := cluster.operator.FetchModel(t.Context(), "train", 2)
	testutil.RequireNoError(t, err)
	metrics := evaluated.GetEvaluation()
	// Each tolerance is at least 7 standard deviations of the noise.
	for name, values := range map[string][3]float64{
		"weight": {float64(model.GetWeights()[0]), -1, 0.02}, "loss": {metrics.GetLoss(), 1, 0.3}, "accuracy": {metrics.GetAccuracy(), 0.5, 0.06},
		"auroc": {metrics.GetAuroc(), 1, 0.4}, "patient_count": {metrics.GetPatientCount(), 200, 22},
	} {
		if math.Abs(values[0]-values[1]) > values[2] {
			t.Errorf("%s is %v, expected %v ± %v", name, values[0], values[1], values[2])
		}
	}
	if trained.Evaluation != nil || string(trained.ModelSha256) != string(evaluated.ModelSha256) || evaluated.ChargedCount != 200 ||
		math.Abs(float64(evaluated.CostUnits[0])/float64(trained.CostUnits[0])-1) > 1e-4 {
		t.Errorf(
			"outcomes are %v and %v, expected the second to keep the weights and charge 200 patients the same cost",
			trained,
			evaluated,
		)
	}
}

func (cluster *testCluster) testInvalidRequests(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "invalid", RoundCount: 1}, testTimeout, 2*testTimeout)
	agent := cluster.agents[0]
	session := agent.connect(t)
	session.sendRequest(request{Operation: "next"}, "out of order")
	session.sendRequest(request{Operation: "open", ProtocolVersion: 4, Study: "invalid"}, "protocol_version is 4, expected 2 to 3: upgrade the agent")
	session.sendRequest(request{Operation: "open", ProtocolVersion: 1, Study: "invalid"}, "expected 2 to 3: upgrade the Python package")
	session.sendRequest(request{Operation: "open", ProtocolVersion: 2, Study: "other"}, "not approved")
	session.sendRequest(request{Operation: "open", ProtocolVersion: 2, Study: "invalid"}, "")
	session.sendRequest(
		request{Operation: "resolve", payload: fmt.Appendf(nil, "%X\n\n", agent.tokens[0][:])},
		"position 1: token is empty",
	)
	session.sendRequest(
		request{Operation: "resolve", payload: fmt.Appendf(nil, "%x\n", cluster.agents[1].tokens[0][:])},
		"position 0 is not enrolled",
	)
	session.sendRequest(request{Operation: "start", PatientCount: 1}, "patient_count is 1")
	session.sendRequest(request{Operation: "start", TrainingSeconds: -1}, "training_seconds is -1")
	session.sendRequest(request{Operation: "start", payload: []byte{1}}, "multiple of 4")
	_, err := session.Write(appendValues(nil, []uint32{2, maxPayloadBytes + 1}))
	testutil.RequireNoError(t, err)
	if header, _ := session.readResponse(); !strings.Contains(fmt.Sprint(header["message"]), "expected at most") {
		t.Errorf("response to an oversized frame is %v, expected an error", header)
	}

	agent.startSession(t, "invalid", "")
	agent.startSession(t, "invalid", "another program already trains")
	_, err = cluster.agents[1].approvals.ApproveStudy("invalid", approval.Hash{1}, 1)
	testutil.RequireNoError(t, err)
	cluster.agents[1].connect(t).sendRequest(request{Operation: "open", ProtocolVersion: 2, Study: "invalid"}, "but the approved hash is")
}

func (cluster *testCluster) testRoundLimit(t *testing.T) {
	hash := cluster.createStudy(t, &pomonav1.StudySpec{Name: "limit", RoundCount: 2}, testTimeout, 2*testTimeout)
	agent := cluster.agents[0]
	_, err := agent.approvals.ApproveStudy("limit", hash, 1)
	testutil.RequireNoError(t, err)
	sessions := cluster.startSessions(t, "limit")
	requestRound(sessions)
	finishEmptyRound(sessions)
	sessions[0].expectEnd("round_limit")
	agent.stop()
	agent.start(t)
	agent.startSession(t, "limit", "").expectEnd("round_limit")

	_, err = agent.approvals.ApproveStudy("limit", hash, 2)
	testutil.RequireNoError(t, err)
	sessions[0] = agent.startSession(t, "limit", "")
	requestRound(sessions)
	finishEmptyRound(sessions)
	sessions[0].expectEnd("study_ended")
}

func (cluster *testCluster) testRevocation(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "revoke", RoundCount: 1}, 8*time.Second, 20*time.Second)
	sessions := cluster.startSessions(t, "revoke")
	requestRound(sessions)
	sessions[0].addClippedSum(sessions[0].waitForPatients(), 0, "")
	_, err := cluster.agents[0].approvals.RevokeStudy("revoke")
	testutil.RequireNoError(t, err)
	sessions[0].sendRequest(request{Operation: "finish"}, "")
	finishEmptyRound(sessions[1:])
	sessions[0].sendRequest(request{Operation: "next"}, "was revoked")
	if outcome := cluster.waitForRelease(t, "revoke", 1); outcome.GetChargedCount() != 3*patientsPerHospital {
		t.Errorf("outcome is %v, expected no charge at the hospital that revoked", outcome)
	}
}

func (cluster *testCluster) testSocket(t *testing.T) {
	agent := cluster.agents[0]
	testutil.RequireNoError(t, config.CheckPrivatePath(agent.config.Agent.SocketPath))
	if err := Run(t.Context(), agent.config); err == nil || !strings.Contains(err.Error(), "another agent") {
		t.Errorf("a second daemon's error is %v, expected a refusal", err)
	}
	sharedDirectory := t.TempDir()
	testutil.RequireNoError(t, os.Chmod(sharedDirectory, 0o750))
	for path, expected := range map[string]string{filepath.Join(sharedDirectory, "s"): "mode 0750", filepath.Join(sharedDirectory, strings.Repeat("s", 100)): "set a shorter one"} {
		if _, err := listenOnSocket(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("socket %s: error is %v, expected %q", path, err, expected)
		}
	}
}

// testProxy starts a process, because Go reads HTTPS_PROXY once. It spells the ledger's host
// "Localhost": only "localhost" and loopback addresses bypass the proxy.
func (cluster *testCluster) testProxy(t *testing.T) {
	ledgerAddress := cluster.ListLedgerAddresses()[0]
	_, port, err := net.SplitHostPort(ledgerAddress)
	testutil.RequireNoError(t, err)
	file := cluster.agents[0].config.File
	file.LedgerAddresses, file.Agent = []string{"Localhost:" + port}, &config.Agent{DataDirectory: "data"}
	file.Agent.SocketPath = cluster.agents[0].config.Agent.SocketPath
	text, err := file.EncodeTOML()
	testutil.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "agent.toml")
	testutil.RequireNoError(t, os.WriteFile(path, text, 0o600))

	for _, isRefused := range []bool{false, true} {
		proxyURL, tunnelCount := startProxy(t, file.LedgerAddresses[0], ledgerAddress, isRefused)
		command := exec.Command(clustertest.BuildBinary(t), "agent", "check", "--config", path)
		command.Env = []string{"HTTPS_PROXY=" + proxyURL, clustertest.RaceEnvironment}
		output, err := command.CombinedOutput()
		if (err != nil) != isRefused || strings.Contains(string(output), "allows CONNECT") != isRefused ||
			(tunnelCount.Load() == 0) != isRefused {
			t.Errorf("with isRefused %t: error %v, %d tunnels and output:\n%s", isRefused, err, tunnelCount.Load(), output)
		}
	}
}

// startProxy tunnels only from the name host to address.
func startProxy(t *testing.T, host, address string, isRefused bool) (url string, tunnelCount *atomic.Int32) {
	tunnelCount = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isRefused || request.Method != http.MethodConnect || request.Host != host {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		target, targetErr := net.Dial("tcp", address)
		source, _, sourceErr := http.NewResponseController(writer).Hijack()
		if targetErr != nil || sourceErr != nil {
			t.Errorf("open a tunnel: %v, %v", targetErr, sourceErr)
			return
		}
		defer source.Close()
		defer target.Close()
		tunnelCount.Add(1)
		fmt.Fprint(source, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(source, target) }()
		_, _ = io.Copy(target, source)
	}))
	t.Cleanup(server.Close)
	return server.URL, tunnelCount
}
