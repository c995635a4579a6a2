package client_test

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	benchmarkClientCount    = flag.Int("clients", 2000, "roster size of BenchmarkClientRound")
	benchmarkHospitalCount  = flag.Int("hospitals", 60, "hospital count of BenchmarkClientRound")
	benchmarkParameterCount = flag.Int("parameters", 100_000, "model size of BenchmarkClientRound")
	benchmarkRelayCount     = flag.Int("relays", 0, "relays of each hospital in BenchmarkClientRound")
)

const patientsPerClient = 1500

// BenchmarkClientRound runs whole rounds on a real cluster. This process holds the clients and
// nothing else, so its CPU time, system time included, and its socket bytes, TLS included, are theirs.
// The metrics are for one client in one round after the first, which opens connections and exchanges keys.
//
// With download=hospital, the clients of a hospital share one announcement and one model download,
// as they do in one process. With download=client, they share nothing.
//
//	go test ./client -run '^$' -bench ClientRound -benchtime 5x
func BenchmarkClientRound(b *testing.B) {
	topology := localcluster.Topology{HospitalCount: *benchmarkHospitalCount, RelaysPerHospital: *benchmarkRelayCount}
	cluster := testCluster{Cluster: clustertest.Start(b, localcluster.Options{Topology: topology})}
	cluster.operator = cluster.openLedger(b, "admin")
	_, err := cluster.operator.CreatePolicy(b.Context(),
		&pomonav1.CreatePolicyRequest{Name: policyName, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-5})
	testutil.RequireNoError(b, err)
	cohorts := cluster.enrollCohorts(b)
	for _, scope := range []string{"hospital", "client"} {
		b.Run("download="+scope, func(b *testing.B) {
			studies := cluster.openBenchmarkStudies(b, scope)
			runBenchmarkRound(b, studies, cohorts)
			start, roundCount, neighborCount := cluster.readUsage(b), 0, 0
			for b.Loop() {
				neighborCount += runBenchmarkRound(b, studies, cohorts)
				roundCount += len(studies)
			}
			end, count := cluster.readUsage(b), float64(roundCount)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((end.cpuTime-start.cpuTime).Seconds()*1000/count, "cpu-ms")
			b.ReportMetric((end.relayCPUTime-start.relayCPUTime).Seconds()*1000/count, "relay-cpu-ms")
			b.ReportMetric(float64(end.sentBytes-start.sentBytes)/count/float64(4**benchmarkParameterCount), "sent/float32")
			b.ReportMetric(float64(end.sentBytes-start.sentBytes)/count, "sent-B")
			b.ReportMetric(float64(end.receivedBytes-start.receivedBytes)/count, "received-B")
			b.ReportMetric(float64(end.allocatedBytes-start.allocatedBytes)/count, "allocated-B")
			b.ReportMetric(float64(neighborCount)/count, "neighbors")
		})
	}
}

type processUsage struct {
	cpuTime, relayCPUTime                    time.Duration
	sentBytes, receivedBytes, allocatedBytes uint64
}

func (cluster testCluster) readUsage(b *testing.B) processUsage {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	process, err := procfs.Self()
	testutil.RequireNoError(b, err)
	counters, err := process.IO()
	testutil.RequireNoError(b, err)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	var relayCPUTime time.Duration
	for _, relay := range cluster.Relays {
		relayCPUTime += relay.GetUsage().CPUTime
	}
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return processUsage{cpuTime, relayCPUTime, counters.WChar, counters.RChar, memory.TotalAlloc}
}

func getClientHospital(clientNumber int) string {
	return identity.FormatHospitalName(clientNumber % *benchmarkHospitalCount)
}

// enrollCohorts returns each client's patients in ascending order. A hospital's patients are dealt
// out in turn, so that a client's indexes are not consecutive.
func (cluster testCluster) enrollCohorts(b *testing.B) [][]client.PatientIndex {
	cohorts := make([][]client.PatientIndex, *benchmarkClientCount)
	for first := range min(*benchmarkHospitalCount, len(cohorts)) {
		hospital, clientCount := getClientHospital(first), (len(cohorts)-first-1) / *benchmarkHospitalCount + 1
		result, err := cluster.operator.EnrollTokens(b.Context(),
			client.Enrollment{Hospital: hospital, Policy: policyName, Tokens: makeTokens(hospital, clientCount*patientsPerClient)})
		testutil.RequireNoError(b, err)
		slices.Sort(result.Patients)
		for position, patient := range result.Patients {
			number := first + position%clientCount**benchmarkHospitalCount
			cohorts[number] = append(cohorts[number], patient)
		}
	}
	return cohorts
}

func (cluster testCluster) openBenchmarkStudies(b *testing.B, scope string) []*client.Study {
	model, err := client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{*benchmarkParameterCount}}})
	testutil.RequireNoError(b, err)
	approval, err := cluster.operator.SubmitStudy(b.Context(), &pomonav1.StudySpec{
		Name:              fmt.Sprintf("%s-%d", scope, time.Now().UnixMilli()),
		RoundCount:        1000,
		ClipNorm:          1,
		NoiseMultiplier:   400,
		SamplingRate:      1,
		MaxAllowanceShare: 1,
		MaxCohortSize:     3_000_000,
		ClientCount:       uint32(*benchmarkClientCount),
		JoinTimeout:       durationpb.New(time.Minute),
		UploadTimeout:     durationpb.New(2 * time.Minute),
		Optimizer:         &pomonav1.OptimizerSpec{LearningRate: 1},
	}, model, client.AllowNoisyRounds())
	testutil.RequireNoError(b, err)

	var deployment *client.Deployment
	studies, manifestJSON := make([]*client.Study, *benchmarkClientCount), cluster.Deployment.GetManifest().EncodeJSON()
	for number := range studies {
		if deployment == nil || scope == "client" {
			deployment, err = client.ParseDeployment(manifestJSON)
			testutil.RequireNoError(b, err)
		}
		issued, err := cluster.Deployment.IssueIdentity(
			identity.Principal{Role: identity.RoleClient, Hospital: getClientHospital(number), Name: fmt.Sprint("agent-", number)})
		testutil.RequireNoError(b, err)
		agent, err := client.NewAgent(client.Config{
			Deployment:      deployment,
			CertificatePEM:  issued.GetCredential().EncodeCertificatePEM(),
			PrivateKeyPEM:   issued.GetCredential().EncodePrivateKeyPEM(),
			LedgerAddresses: cluster.ListLedgerAddresses(),
			RelayAddresses:  cluster.ListRelayAddresses(issued.GetPrincipal()),
			DiscardAccount:  true,
			Timing:          client.Timing{SendImmediately: true},
		})
		testutil.RequireNoError(b, err)
		b.Cleanup(agent.Close)
		studies[number], err = agent.OpenStudy(b.Context(), approval)
		testutil.RequireNoError(b, err)
	}
	return studies
}

// runBenchmarkRound takes every client through one attempt, and returns the sum of their degrees.
func runBenchmarkRound(b *testing.B, studies []*client.Study, cohorts [][]client.PatientIndex) int {
	var neighborCount atomic.Int64
	// Training spreads real uploads over seconds, so few vectors are in memory at once.
	uploadSemaphore := make(chan struct{}, 4*runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(b.Context())
	for number, study := range studies {
		group.Go(func() error {
			attempt, err := study.AwaitAttempt(ctx)
			if err != nil {
				return err
			}
			model, err := attempt.FetchModel(ctx)
			if err != nil {
				return err
			}
			update, err := attempt.Join(ctx, cohorts[number])
			if err != nil {
				return err
			}
			neighborCount.Add(int64(update.GetParameters().NeighborCount))
			uploadSemaphore <- struct{}{}
			receipt, err := submitGradient(ctx, update, model.GetWeights())
			<-uploadSemaphore
			if receipt == nil {
				return err
			}
			return receipt.AwaitConfirmation(ctx)
		})
	}
	testutil.RequireNoError(b, group.Wait())
	return int(neighborCount.Load())
}

// submitGradient uploads an update that holds one patient's gradient.
func submitGradient(ctx context.Context, update *client.Update, gradient []float32) (*client.Receipt, error) {
	sampled := update.GetPatients()
	if len(sampled) == 0 {
		return nil, fmt.Errorf("0 of %d patients were admitted", patientsPerClient)
	}
	if err := update.AddGradient(sampled[0], gradient); err != nil {
		return nil, err
	}
	upload, err := update.Seal(ctx)
	if err != nil {
		return nil, err
	}
	defer upload.Close()
	return upload.Submit(ctx)
}
