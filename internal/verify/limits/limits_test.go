package limits

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The bounds leave room for a loaded machine, and are below what reading or decoding an input in full takes.
const (
	refusalTimeout     = 30 * time.Second
	maxPeakMemoryBytes = 640 << 20
	// raceMemoryFactor allows for the race detector's shadow memory.
	raceMemoryFactor   = 3
	oversizedFileBytes = 16 << 30
	// emptyElementCount elements take 2 bytes each in a message, and about 90 once decoded.
	emptyElementCount = 8 << 20
)

var token = bytes.Repeat([]byte{1}, patient.TokenSize)

func encodeMessage(message proto.Message) []byte { return testutil.Must(proto.Marshal(message)) }

// encodeStudy returns a request for a valid study after modify.
func encodeStudy(modify func(*pomonav1.StudySpec)) []byte {
	weights := testutil.Must(client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{4}}})).EncodeSafetensors()
	hash := sha256.Sum256(weights)
	spec := &pomonav1.StudySpec{
		Name:                 "study",
		Tensors:              []*pomonav1.TensorSpec{{Name: "weights", Shape: []uint64{4}}},
		InitialWeightsSha256: hash[:],
		RoundCount:           10,
		ClipNorm:             1,
		NoiseMultiplier:      10,
		MaxCohortSize:        1000,
		ClientCount:          10,
		Optimizer:            &pomonav1.OptimizerSpec{LearningRate: 0.1},
	}
	modify(spec)
	return encodeMessage(&pomonav1.CreateStudyRequest{Spec: spec, InitialWeights: weights})
}

func makeTensors(count, nameLength int) (tensors []*pomonav1.TensorSpec) {
	for index := range count {
		tensors = append(tensors, &pomonav1.TensorSpec{Name: fmt.Sprintf("%0*d", nameLength, index), Shape: []uint64{1}})
	}
	return tensors
}

func TestInputPastEachLimitIsRefused(t *testing.T) {
	cluster := clustertest.Start(
		t,
		localcluster.Options{
			Topology: localcluster.Topology{
				LedgerNodeCount:    1,
				ShardCount:         1,
				DecisionGroupCount: 1,
				AggregatorCount:    localcluster.NoAggregators,
			},
		},
	)
	ledger := ledgerclient.New(clustertest.LoadConfig(t, cluster, "admin").NewDialer(), cluster.ListLedgerAddresses())
	defer ledger.Close()
	testutil.Must(ledger.CreatePolicy(t.Context(),
		&pomonav1.CreatePolicyRequest{Name: "standard", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-8}))
	testutil.Must(ledger.EnrollPatients(t.Context(), &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: token}))
	createRequest := &pomonav1.CreateStudyRequest{}
	if err := proto.Unmarshal(encodeStudy(func(spec *pomonav1.StudySpec) { spec.Name = "existing" }), createRequest); err != nil {
		t.Fatal(err)
	}
	testutil.Must(ledger.CreateStudy(t.Context(), createRequest))
	before := testutil.Must(ledger.GetBudget(t.Context(), &pomonav1.GetBudgetRequest{Token: token}))

	t.Run("calls", func(t *testing.T) { checkCalls(t, cluster) })
	t.Run("files", func(t *testing.T) { checkFiles(t, cluster) })

	peakBytes, maxBytes := cluster.LedgerNodes[0].GetUsage().PeakMemoryBytes, uint64(maxPeakMemoryBytes)
	if buildInfo, found := debug.ReadBuildInfo(); found &&
		slices.Contains(buildInfo.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		maxBytes *= raceMemoryFactor
	}
	if t.Logf("the node's peak memory is %d MiB", peakBytes>>20); peakBytes > maxBytes {
		t.Errorf("the node's peak memory is %d bytes, expected at most %d", peakBytes, maxBytes)
	}
	after := testutil.Must(ledger.GetBudget(t.Context(), &pomonav1.GetBudgetRequest{Token: token}))
	studies := testutil.Must(ledger.ListStudies(t.Context(), &pomonav1.ListStudiesRequest{})).Studies
	patientCount := testutil.Must(ledger.ListBudgets(t.Context(), &pomonav1.ListBudgetsRequest{})).PatientCount
	if !proto.Equal(before, after) || len(studies) != 1 || patientCount != 1 {
		t.Errorf("budget is %v with %d studies and %d patients, expected %v with 1 and 1", after, len(studies), patientCount, before)
	}
}

func checkCalls(t *testing.T, cluster *localcluster.Cluster) {
	const operator, aggregator = "operator/admin", "aggregator/first"
	type spec = pomonav1.StudySpec
	patients := &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_Tokens{Tokens: token}}
	mechanism, attempt := &pomonav1.Mechanism{NoiseMultiplier: 10}, &pomonav1.AttemptID{Study: "existing", Round: 1, Attempt: 1}
	for _, trial := range []struct {
		principal, method string
		body              []byte
		expectedText      string
	}{
		{operator, "EnrollPatients", make([]byte, transport.MaxMessageBytes+2048), "expected at most 67109888"},
		{operator, "EnrollPatients", encodeMessage(&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: make([]byte, (1<<20+1)*patient.TokenSize)}), "1048576"},
		{operator, "BatchTransactions", bytes.Repeat([]byte{1<<3 | 2, 0}, 257), "expected 1 to 256"},
		{operator, "BatchTransactions", bytes.Repeat([]byte{1<<3 | 2, 0}, emptyElementCount), "too many elements"},
		{operator, "BatchTransactions", []byte(`{"calls":[` + strings.Repeat("{},", emptyElementCount/4) + "{}]}"), "too many elements"},
		{operator, "BatchReads", bytes.Repeat([]byte{1<<3 | 2, 0}, 257), "expected 1 to 256"},
		{operator, "UpdateNodes", bytes.Repeat([]byte{1<<3 | 2, 0}, 1025), "1024"},
		{operator, "ReserveBudget", encodeMessage(&pomonav1.ReserveBudgetRequest{Key: strings.Repeat("k", 201), Patients: patients, Mechanism: mechanism}), "expected 1 to 200"},
		{operator, "GetAllowanceHistogram", encodeMessage(&pomonav1.GetAllowanceHistogramRequest{ThresholdUnits: make([]uint64, 257)}), "expected 0 to 256"},
		{operator, "GetStudy", encodeMessage(&pomonav1.GetStudyRequest{Study: strings.Repeat("s", 1<<20)}), "study name"},
		{operator, "EnrollPatients", encodeMessage(&pomonav1.EnrollPatientsRequest{Policy: strings.Repeat("p", 1<<20), Tokens: token}), "policy"},
		{operator, "EnrollPatients", encodeMessage(&pomonav1.EnrollPatientsRequest{Policy: "standard", Hospital: strings.Repeat("h", 1<<20), Tokens: token}), "hospital"},
		{operator, "CreatePolicy", encodeMessage(&pomonav1.CreatePolicyRequest{Name: strings.Repeat("p", 1<<20), Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-8}), "name"},
		{operator, "CreatePolicy", encodeMessage(&pomonav1.CreatePolicyRequest{Name: "high", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-8, Order: 1025}), "1024"},
		{operator, "PublishManifest", encodeMessage(&pomonav1.PublishManifestRequest{Manifest: make([]byte, identity.MaxManifestBytes+1)}), "16777216"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.Tensors[0].Shape = []uint64{1<<25 + 1} }), "33554432"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.Tensors[0].Shape = slices.Repeat([]uint64{1}, 9) }), "at most 8"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.Tensors = makeTensors(4097, 4) }), "4096"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.Tensors = makeTensors(1, 257) }), "256"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.Tensors = makeTensors(4096, 256) }), "524288"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.ClientCount = 20_001 }), "20000"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.MaxCohortSize = 1<<30 + 1 }), "1073741824"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.RoundCount = 1<<40 + 1 }), "1099511627776"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.RetainedVersionCount = 1001 }), "1 to 1000"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.UploadTimeout = durationpb.New(time.Hour + 1) }), "to 1h0m0s"},
		{operator, "CreateStudy", encodeStudy(func(s *spec) { s.Period = durationpb.New(367 * 24 * time.Hour) }), "to 8784h0m0s"},
		{aggregator, "RenewLease", encodeMessage(&pomonav1.RenewLeaseRequest{Incarnation: 1, Address: strings.Repeat("a", 301)}), "expected 0 to 300"},
		{aggregator, "AbortAttempt", encodeMessage(&pomonav1.AbortAttemptRequest{Attempt: attempt, Reason: strings.Repeat("r", 1025)}), "expected 0 to 1024"},
		{aggregator, "AbortAttempt", encodeMessage(&pomonav1.AbortAttemptRequest{Attempt: attempt, Detail: strings.Repeat("d", 16385)}), "expected 0 to 16384"},
	} {
		statusCode, answer := postMessage(t, cluster, trial.principal, trial.method, trial.body, "")
		if statusCode/100 != 4 || !strings.Contains(answer, trial.expectedText) || len(answer) > 2048 {
			t.Errorf("%s of %d bytes: status is %d with %d bytes %.300q, expected a short refusal with %q",
				trial.method, len(trial.body), statusCode, len(answer), answer, trial.expectedText)
		}
	}
	if statusCode, _ := postMessage(
		t, cluster, operator, "GetLayout", nil, strings.Repeat("x", 40<<10),
	); statusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("status for a header of 40 KiB is %d, expected %d", statusCode, http.StatusRequestHeaderFieldsTooLarge)
	}
}

// postMessage sends body, which is JSON if it starts with a brace, without a client's own checks.
func postMessage(
	t *testing.T, cluster *localcluster.Cluster, principal, method string, body []byte, userAgent string,
) (statusCode int, answer string) {
	httpClient := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, principal),
		nil).NewVectorClient(transport.Peer{Role: identity.RoleLedger})
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodPost,
		transport.FormatURL(cluster.LedgerNodes[0].Address)+"/pomona.v1.LedgerService/"+method, bytes.NewReader(body)))
	request.Header.Set("User-Agent", userAgent)
	if request.Header.Set("Content-Type", "application/proto"); bytes.HasPrefix(body, []byte("{")) {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(testutil.Must(io.ReadAll(response.Body)))
}

func checkFiles(t *testing.T, cluster *localcluster.Cluster) {
	directory := t.TempDir()
	// The file is sparse, and has one line.
	oversized := testutil.Must(os.OpenFile(filepath.Join(directory, "oversized"), os.O_CREATE|os.O_WRONLY, 0o600))
	defer oversized.Close()
	if err := oversized.Truncate(oversizedFileBytes); err != nil {
		t.Fatal(err)
	}
	for _, trial := range []struct{ commandLine, expectedText string }{
		{"status --config oversized", "limit of 1048576 bytes"},
		{"init oversized --dir output", "limit of 1048576 bytes"},
		{"study create oversized", "65536 bytes"},
		{"patients import oversized --policy standard", "limit of 4194304 bytes"},
		{"budget reserve key --tokens oversized --noise-multiplier 10", "limit of 4194304 bytes"},
		{"audit verify oversized", "limit of 1048576 bytes"},
		{"audit verify-receipt oversized", "limit of 1048576 bytes"},
		{"manifest show oversized", "limit of 16777216 bytes"},
		{"manifest publish oversized", "limit of 16777216 bytes"},
		{"manifest draft oversized --out output", "limit of 1048576 bytes"},
		{"certificate issue oversized --ca-key oversized", "limit of 1048576 bytes"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
		command := exec.CommandContext(ctx, clustertest.BuildBinary(t), strings.Fields(trial.commandLine)...)
		command.Dir, command.Env = directory,
			append(os.Environ(), clustertest.RaceEnvironment, "POMONA_CONFIG="+cluster.GetAdminConfigPath())
		output, err := command.CombinedOutput()
		cancel()
		if command.ProcessState.ExitCode() != 1 || !bytes.Contains(output, []byte(trial.expectedText)) || len(output) > 2048 {
			t.Errorf("pomona %s: ended with %v and output %.300q, expected exit code 1 and %q",
				trial.commandLine, err, output, trial.expectedText)
		}
	}
	if entries := testutil.Must(os.ReadDir(directory)); len(entries) != 1 {
		t.Errorf("the working directory has %v, expected only the input", entries)
	}
}
