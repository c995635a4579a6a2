package daemon

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// maxAdditionCPUTime lets every hospital add its patients, one at a time, within shortTrainingSeconds.
const maxAdditionCPUTime = time.Duration(shortTrainingSeconds*float64(time.Second)) / (hospitalCount * patientsPerHospital)

// TestDaemon's training time hides a delay of seconds. Here a real round's updates get their additions on a fake clock,
// which shows any timer, and with the thread's CPU time, which shows any busy loop. Neither advances while the thread is descheduled.
func TestAdditionsToAnOpenRoundHaveNoDelay(t *testing.T) {
	cluster := startTestCluster(t)
	approvals := map[string]client.Approval{}
	for name, settings := range map[string]*pomonav1.EvaluationSpec{"training": nil, "evaluation": {Interval: 1}} {
		hash := cluster.createStudy(t, &pomonav1.StudySpec{Name: name, RoundCount: 1, Evaluation: settings}, testTimeout, 2*testTimeout)
		approvals[name] = client.Approval{Study: name, SpecHash: hash}
	}
	var agents []*client.Agent
	var cohorts [][]client.PatientIndex
	for _, hospital := range cluster.agents {
		hospital.stop()
		config := testutil.Must(client.LoadConfig(hospital.config.Path))
		agent, ledger := testutil.Must(client.NewAgent(config)), testutil.Must(client.NewLedger(config))
		t.Cleanup(agent.Close)
		t.Cleanup(ledger.Close)
		agents = append(agents, agent)
		cohorts = append(cohorts, testutil.Must(ledger.ResolveTokens(t.Context(), hospital.tokens)))
	}
	for name, approved := range approvals {
		updates := make([]*client.Update, hospitalCount)
		var joining errgroup.Group
		for index, agent := range agents {
			study := testutil.Must(agent.OpenStudy(t.Context(), approved))
			t.Cleanup(study.Close)
			joining.Go(func() error {
				attempt, err := study.AwaitAttempt(t.Context())
				if err == nil {
					updates[index], err = attempt.Join(t.Context(), cohorts[index])
				}
				return err
			})
		}
		testutil.RequireNoError(t, joining.Wait())
		for _, update := range updates {
			synctest.Test(t, func(t *testing.T) { checkAdditionsHaveNoDelay(t, update, name == "evaluation") })
		}
	}
}

func checkAdditionsHaveNoDelay(t *testing.T, update *client.Update, isEvaluation bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	serving := &session{
		daemon: &daemon{}, ctx: ctx, daemonCtx: ctx, placeholders: newPlaceholderTable(), protocolVersion: protocolVersion,
		offer: &offer{ctx: ctx, update: update, isEvaluation: isEvaluation},
	}
	var cpuTimes []time.Duration
	startTime := time.Now()
	for _, patient := range update.GetPatients() {
		addition := request{Operation: "add_gradient", Patient: patient, payload: appendValues(nil, make([]float32, parameterCount))}
		if isEvaluation {
			addition = request{Operation: "add_evaluation", payload: appendValues(nil, []evaluatedRow{{Patient: patient}})}
		}
		startCPUTime := readThreadCPUTime(t)
		testutil.Must(serving.handleRequest(&addition))
		cpuTimes = append(cpuTimes, readThreadCPUTime(t)-startCPUTime)
	}
	if unfinishedCount := update.CountUnfinishedPatients(); len(cpuTimes) != patientsPerHospital || unfinishedCount != 0 {
		t.Fatalf("%d additions left %d patients unfinished, expected %d and 0", len(cpuTimes), unfinishedCount, patientsPerHospital)
	}
	slices.Sort(cpuTimes)
	if latency, median := time.Since(startTime), cpuTimes[len(cpuTimes)/2]; latency != 0 || median > maxAdditionCPUTime {
		t.Errorf("with isEvaluation %t, the additions took %v on the fake clock and a median CPU time of %v, expected 0s and at most %v",
			isEvaluation, latency, median, maxAdditionCPUTime)
	}
}

func readThreadCPUTime(t *testing.T) time.Duration {
	var value unix.Timespec
	testutil.RequireNoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value))
	return time.Duration(value.Nano())
}
