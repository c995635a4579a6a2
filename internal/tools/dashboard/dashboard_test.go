package dashboard

import (
	"crypto/sha256"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func checkEqual[Value any](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, cmpopts.EquateApprox(1e-9, 0), cmpopts.IgnoreUnexported(serverRow{})); difference != "" {
		t.Errorf("%s differs (-expected +actual):\n%s", name, difference)
	}
}

func TestDataRequiresTheTokenAndALoopbackHost(t *testing.T) {
	t.Parallel()
	server, _ := startServer(t, &fakeLedger{text: "confidential", studyCount: 1}, operator)
	address, authorization := server.listener.Addr().String(), "Bearer "+server.token
	checkEqual(t, "address", address, "127.0.0.1:"+server.port)
	for _, testCase := range []struct {
		method, path, host, authorization string
		expectedStatusCode                int
	}{
		{"GET", "/api/snapshot", address, authorization, http.StatusOK},
		{"GET", "/api/snapshot", "localhost:" + server.port, authorization, http.StatusOK},
		{"GET", "/api/snapshot", address, "", http.StatusUnauthorized},
		{"GET", "/api/snapshot", address, authorization[:len(authorization)-1], http.StatusUnauthorized},
		{"GET", "/api/snapshot", "rebound.example:" + server.port, authorization, http.StatusMisdirectedRequest},
		{"GET", "/", "rebound.example:" + server.port, "", http.StatusMisdirectedRequest},
		{"OPTIONS", "/api/snapshot", address, "", http.StatusMethodNotAllowed},
		{"GET", "/", address, "", http.StatusOK},
		{"GET", "/server.go", address, "", http.StatusNotFound},
	} {
		request := testutil.Must(http.NewRequestWithContext(t.Context(), testCase.method, "http://"+address+testCase.path, nil))
		request.Host = testCase.host
		request.Header.Set("Authorization", testCase.authorization)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body := string(testutil.Must(io.ReadAll(response.Body)))
		response.Body.Close()
		isDataExpected := testCase.expectedStatusCode == http.StatusOK && testCase.path != "/"
		if response.StatusCode != testCase.expectedStatusCode || strings.Contains(body, "confidential") != isDataExpected ||
			strings.Contains(body, server.token) {
			t.Errorf("%+v: status is %d with body %.100q", testCase, response.StatusCode, body)
		}
		if !strings.HasPrefix(response.Header.Get("Content-Security-Policy"), "default-src 'none'") ||
			response.Header.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%+v: header is %v, expected a Content-Security-Policy and no CORS", testCase, response.Header)
		}
	}
}

func TestSnapshotReadsEachAttemptOnce(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "study", studyCount: 1}
	collector := newCollector(ledger, operator)
	collector.getTime = getFakeTime
	first := collector.collectSnapshot(t.Context())
	// The latest 60 attempts are rounds 17 to 70, and 6 refusals.
	checkEqual(t, "round, refusal and call counts",
		[]int{first.Overhead.RoundCount, first.Studies[0].RefusalCount, int(ledger.attemptCallCount.Load())}, []int{54, 6, 1})
	checkEqual(t, "median and 99th percentile", []uint32{first.Overhead.MedianMs, first.Overhead.P99Ms}, []uint32{53, 80})
	checkEqual(t, "refusals", first.Refusals, []refusalRow{{
		Study: "study-000", State: "aborted", Reason: "study", Count: 6,
		TimeUnixMs: 70 * 30_000, Round: 70, Attempt: 1, Detail: "study",
	}})

	collector.collectSnapshot(t.Context())
	checkEqual(t, "calls while no attempt has ended", ledger.attemptCallCount.Load(), 1)
	ledger.extraRoundCount.Store(1)
	next := collector.collectSnapshot(t.Context())
	checkEqual(t, "calls after a release", ledger.attemptCallCount.Load(), 2)
	checkEqual(t, "study", next.Studies[0], studyRow{
		Name: "study-000", Owner: "study", Stage: "upload", Reason: "study", Aggregator: "study", Project: "study",
		SpentShares: []float64{7e-6}, GrantShares: []float64{1e-4},
		ChargedRoundCount: 71, RoundCount: 1000, Attempt: 1, RefusalCount: 6, ChargedCount: fakeChargedCount,
		ModelTimeUnixMs: 71*30_000 + 3081, DurationMs: new(uint32(3081)), OverheadMs: new(uint32(81)),
	})
}

func TestLastModelOutlastsTheRetainedAttempts(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "study", studyCount: 1, extraRefusalCount: 3 * retainedAttemptCount}
	row := newCollector(ledger, operator).collectSnapshot(t.Context()).Studies[0]
	checkEqual(t, "refusal count", row.RefusalCount, retainedAttemptCount)
	checkEqual(t, "model time", row.ModelTimeUnixMs, 70*30_000+3080)
}

func TestSnapshotNamesFailedServers(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "refused", studyCount: 1}
	collector := newCollector(ledger, operator)
	ledger.hasAggregator.Store(true)
	checkEqual(t, "problems without a quorum", collector.collectSnapshot(t.Context()).Problems,
		[]string{"fewer than the required 3 trustees are available to first (failed: north)"})
	ledger.hasAggregator.Store(false)
	warnings := collector.collectSnapshot(t.Context()).Warnings
	if len(warnings) != 1 || !strings.HasPrefix(warnings[0], "Aggregator first no longer holds a lease") {
		t.Errorf("warnings are %q, expected one that names the aggregator", warnings)
	}
	ledger.isUnavailable.Store(true)
	checkEqual(t, "problems without a ledger", collector.collectSnapshot(t.Context()).Problems,
		[]string{"the ledger did not report its health: context deadline exceeded"})
}

func TestAllowanceWarnsOfMissingShard(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "standard", studyCount: 3}
	ledger.isShardDown.Store(true)
	collector := newCollector(ledger, operator)
	for range 2 {
		checkEqual(t, "warnings", collector.collectSnapshot(t.Context()).Warnings,
			[]string{"Remaining allowance omits the patients of 1 of 2 shards, which did not answer."})
	}
}

func TestAllowanceIsCompleteOnceShardsRecover(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "standard", studyCount: 1}
	collector := newCollector(ledger, operator)
	for _, shardCount := range []uint64{1, fakeShardCount} {
		ledger.isShardDown.Store(shardCount < fakeShardCount)
		result := collector.collectSnapshot(t.Context())
		checkEqual(t, "patient count", result.Allowance[0].PatientCount, shardCount*fakeShardSize)
		checkEqual(t, "warning count", uint64(len(result.Warnings)), fakeShardCount-shardCount)
	}
}

func TestLostQuorumDoesNotReportAggregatorsAsDown(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "standard", studyCount: 1}
	collector := newCollector(ledger, operator)
	ledger.hasAggregator.Store(true)
	collector.collectSnapshot(t.Context())
	ledger.hasAggregator.Store(false)
	ledger.isDecisionGroupDown.Store(true)
	checkEqual(t, "warnings", collector.collectSnapshot(t.Context()).Warnings, []string{})
}

// TestEachRoleSeesOnlyItsShare takes a study through each stage on a real ledger.
func TestEachRoleSeesOnlyItsShare(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), ledgertest.Start(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 2, DecisionGroupCount: 1})
	admin, aggregator := cluster.NewClient("operator/admin"), cluster.NewClient("aggregator/first")
	testutil.Must(admin.CreatePolicy(ctx,
		&pomonav1.CreatePolicyRequest{Name: "standard", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-8}))
	indexes := testutil.Must(admin.EnrollPatients(ctx,
		&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: patient.JoinTokens([]patient.Token{{1}, {2}, {3}})})).PatientIndexes
	weights := testutil.Must(client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{4}}})).EncodeSafetensors()
	hash := sha256.Sum256(weights)
	testutil.Must(
		cluster.NewClient("researcher/owner").CreateStudy(
			ctx,
			&pomonav1.CreateStudyRequest{InitialWeights: weights, Spec: &pomonav1.StudySpec{
				Name:                 "heart",
				Tensors:              []*pomonav1.TensorSpec{{Name: "weights", Shape: []uint64{4}}},
				InitialWeightsSha256: hash[:],
				RoundCount:           10,
				ClipNorm:             1,
				NoiseMultiplier:      5,
				MaxCohortSize:        1000,
				ClientCount:          10,
				Optimizer:            &pomonav1.OptimizerSpec{LearningRate: 0.1},
			}},
		),
	)
	viewer := newCollector(admin, operator)
	checkStage := func(expected string) {
		t.Helper()
		testutil.Must(aggregator.RenewLease(ctx, &pomonav1.RenewLeaseRequest{Incarnation: 1, Address: cluster.Addresses[0]}))
		checkEqual(t, "stage", viewer.collectSnapshot(ctx).Studies[0].Stage, expected)
	}
	checkStage("waiting")
	attempt := testutil.Must(aggregator.OpenAttempt(ctx, &pomonav1.OpenAttemptRequest{Study: "heart", Incarnation: 1, RequestId: 1})).
		Attempt
	checkStage("join")
	testutil.Must(aggregator.AbortAttempt(ctx,
		&pomonav1.AbortAttemptRequest{Attempt: attempt, Reason: "too few joined", Detail: "2 clients"}))
	checkStage("waiting")
	attempt = testutil.Must(aggregator.OpenAttempt(ctx, &pomonav1.OpenAttemptRequest{Study: "heart", Incarnation: 1, RequestId: 2})).Attempt
	testutil.Must(aggregator.ReserveAttempt(ctx,
		&pomonav1.ReserveAttemptRequest{Attempt: attempt, PatientSet: patient.EncodeSet(patient.NewSet(indexes[:2]...))}))
	checkStage("upload")
	testutil.Must(aggregator.CommitAttempt(ctx, &pomonav1.CommitAttemptRequest{
		Attempt:           attempt,
		Certificate:       &pomonav1.SurvivorCertificate{Digest: []byte("digest")},
		RosterClientCount: 1,
		Survivors:         []string{"hospital-0/a"},
		SealedSum: &pomonav1.SealedSum{
			MaskedSum:       make([]byte, 20),
			UnmaskingRecord: []byte("record"),
			Packages:        []*pomonav1.TrusteePackage{{Trustee: "trustee-0", Package: []byte("package")}},
		},
	}))
	checkStage("unmask")
	testutil.Must(
		aggregator.ReleaseModel(
			ctx,
			&pomonav1.ReleaseModelRequest{
				Attempt:   attempt,
				Weights:   weights,
				SumSha256: hash[:],
				Timings:   &pomonav1.StageTimings{OpenMs: 1, JoinMs: 500, UnmaskMs: 40},
			},
		),
	)
	checkStage("waiting")
	viewer.allowance.time = time.Time{}
	full := viewer.collectSnapshot(ctx)
	checkEqual(
		t,
		"refusals, overhead, patients and unspent patients",
		[]uint64{
			uint64(len(full.Refusals)),
			uint64(full.Overhead.MedianMs),
			full.Allowance[0].PatientCount,
			full.Allowance[0].Histogram[99],
		},
		[]uint64{1, 41, 3, 1},
	)

	everything := []string{
		`"name":"heart"`,
		"too few joined",
		"2 clients",
		"charged_count",
		"overhead_ms",
		"patient_count",
		"histogram",
		"leader_node_id",
	}
	for principal, expected := range map[string][]string{
		"operator/admin": everything, "auditor/admin": everything,
		"researcher/owner": everything[:2], "researcher/other": everything[:1], "hospital/hospital-0/admin": everything[:1],
	} {
		collector := newCollector(cluster.NewClient(principal), testutil.Must(identity.ParsePrincipal(principal)))
		result, page := collector.getSnapshot(ctx, ""), collector.getSnapshot(ctx, "heart")
		checkEqual(t, "the attempts are hidden from "+principal, page.Study.IsHidden, len(expected) == 1)
		checkEqual(t, "warnings on the study's page of "+principal, page.Warnings, result.Warnings)
		var visible []string
		for _, text := range everything {
			if strings.Contains(string(testutil.Must(json.Marshal([]*snapshot{result, page}))), text) {
				visible = append(visible, text)
			}
		}
		checkEqual(t, "what "+principal+" sees", visible, expected)
		// The test's aggregator holds a lease, but serves nothing.
		if len(result.Problems) != 1 || !strings.Contains(result.Problems[0], "aggregator") {
			t.Errorf("problems of %s are %q, expected one about the aggregator", principal, result.Problems)
		}
		expectedWarnings := []string{}
		if result.Health != nil {
			expectedWarnings = result.Health.Warnings
		}
		checkEqual(t, "warnings of "+principal, result.Warnings, expectedWarnings)
	}
}

func TestHistoryOfALostStudyIsDiscarded(t *testing.T) {
	t.Parallel()
	for name, restoreStudy := range map[string]func(*pomonav1.Study){
		"another spec":  func(study *pomonav1.Study) { study.Spec = nil },
		"lower version": func(study *pomonav1.Study) { study.LatestVersion = 3 },
		"lower round":   func(study *pomonav1.Study) { study.CurrentRound-- },
		"another owner": func(study *pomonav1.Study) { study.Owner = "researcher/bob" },
	} {
		ledger := &fakeLedger{text: "study", studyCount: 1}
		collector := newCollector(ledger, operator)
		listStudies := func() []*pomonav1.Study { return testutil.Must(ledger.ListStudies(t.Context(), nil)).Studies }
		lost := collector.updateHistories(t.Context(), listStudies(), &snapshot{})[0]
		studies := listStudies()
		restoreStudy(studies[0])
		restored := collector.updateHistories(t.Context(), studies, &snapshot{})[0]
		checkEqual(t, name+": the history is reused", restored == lost, false)
		checkEqual(t, name+": row", restored.buildRow(), newCollector(ledger, operator).updateHistories(t.Context(), studies, &snapshot{})[0].buildRow())
	}
}

func TestEndedStudiesAreReadOnceAndInSteps(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "study", studyCount: 150, endedCount: 1000}
	collector := newCollector(ledger, operator)
	var callCounts []uint64
	for range 11 {
		collector.collectSnapshot(t.Context())
		callCounts = append(callCounts, ledger.attemptCallCount.Swap(0))
	}
	checkEqual(t, "calls in each snapshot", callCounts, []uint64{250, 100, 100, 100, 100, 100, 100, 100, 100, 100, 0})
	ended := collector.historiesByStudy["study-1149"]
	checkEqual(t, "retained attempts and patients of an ended study",
		[]uint64{uint64(len(ended.outcomes)), ended.buildRow().ChargedCount}, []uint64{2, fakeChargedCount})
}

func TestServerThatFailsWithoutAViewerStaysInTheTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ledger := &fakeLedger{text: "refused", studyCount: 1}
		collector := newCollector(ledger, operator)
		go collector.watchServers(t.Context())
		synctest.Wait()
		ledger.hasAggregator.Store(true)
		time.Sleep(serverPollInterval + time.Second)
		ledger.hasAggregator.Store(false)
		server := collector.getSnapshot(t.Context(), "").Servers[0]
		checkEqual(t, "first server", server.Name+" "+server.State, "first failed")
	})
}

func TestDeadServersStayInTheTable(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "refused", studyCount: 1}
	collector := newCollector(ledger, operator)
	checkStates := func(description string, expected ...string) {
		t.Helper()
		var states []string
		for _, server := range collector.collectSnapshot(t.Context()).Servers {
			states = append(states, server.Name+" "+server.State)
		}
		checkEqual(t, "servers "+description, states, expected)
	}
	ledger.hasAggregator.Store(true)
	checkStates("at first", "north failed", "node 1 active", "first up")
	ledger.hasAggregator.Store(false)
	checkStates("without the aggregator", "first failed", "node 1 active", "north unknown")
	ledger.isDecisionGroupDown.Store(true)
	checkStates("without a decision group", "node 1 active", "first unknown", "north unknown")
	ledger.isUnavailable.Store(true)
	checkStates("without the ledger", "node 1 unknown", "first unknown", "north unknown")
	ledger.isUnavailable.Store(false)
	ledger.hasAggregator.Store(true)
	checkStates("after they return", "north failed", "node 1 active", "first up")
}
