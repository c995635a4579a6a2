package disaster

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/s3test"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	seed              = flag.Uint64("seed", 1, "determines the clients' choices, the faults and the delay of each loss")
	momentCount       = flag.Int("moments", 1, "losses in each scenario")
	checksTimes       = flag.Bool("check-times", false, "also fail for a late round, a long hold or a long unarchived tail")
	usesSiblingBinary = flag.Bool("sibling-binary", false, "run the pomona beside the test binary, which may have a seeded defect")
)

const (
	// stepTimeout ends a step that makes no progress.
	stepTimeout = 2 * time.Minute
	// momentsPerDeployment keeps the patients from being exhausted. Deployments run in parallel.
	momentsPerDeployment = 5
)

func getBinaryPath(t *testing.T) string {
	if *usesSiblingBinary {
		return filepath.Join(filepath.Dir(testutil.Must(os.Executable())), "pomona")
	}
	return clustertest.BuildBinary(t)
}

// scenario is one kind of moment.
type scenario struct {
	name                        string
	directoryCount, bucketCount int
	// loseLedger runs under load. It stops the clients, and leaves the restored nodes running at run.site.
	loseLedger func(run *deploymentRun) (lost *ledgerState, cutTime time.Time)
}

func TestRestoreKeepsItsGuarantees(t *testing.T) {
	bucketLocation := ""
	if _, err := exec.LookPath("weed"); err == nil {
		bucketLocation = s3test.StartServer(t)
	}
	for scenarioIndex, tested := range []scenario{
		{"directory", 1, 0, (*deploymentRun).destroyLedger},
		{"s3", 0, 1, (*deploymentRun).destroyLedger},
		{"one_location_down", 1, 1, (*deploymentRun).failOneLocation},
		{"both_locations_down", 1, 1, (*deploymentRun).failBothLocations},
		{"old_majority", 1, 1, (*deploymentRun).restoreBesideOldMajority},
	} {
		t.Run(tested.name, func(t *testing.T) {
			if tested.bucketCount > 0 && bucketLocation == "" {
				// This skips the test, or fails it in CI.
				s3test.StartServer(t)
			}
			t.Parallel()
			totals := &summary{counts: map[string]int{}}
			t.Cleanup(func() { totals.report(t) })
			for firstMoment := 0; firstMoment < *momentCount; firstMoment += momentsPerDeployment {
				t.Run(fmt.Sprint("from_moment_", firstMoment), func(t *testing.T) {
					t.Parallel()
					var locations []location
					for range tested.directoryCount {
						locations = append(locations, location{"archive", t.TempDir()})
					}
					for range tested.bucketCount {
						locations = append(locations, location{name: fmt.Sprint(bucketLocation, "-", tested.name, "-", firstMoment)})
					}
					run := startDeployment(t, locations, rand.New(rand.NewPCG(*seed, uint64(scenarioIndex<<32|firstMoment))), totals)
					for run.moment = firstMoment; run.moment < min(firstMoment+momentsPerDeployment, *momentCount) && !t.Failed(); run.moment++ {
						run.runMoment(tested)
					}
					run.checkFinalLedger()
				})
			}
		})
	}
}

// deploymentRun is one deployment, through its losses.
type deploymentRun struct {
	*load
	random  *rand.Rand
	summary *summary
	moment  int

	stopClients, stopTraining func()
	// normal and degraded are the parts of this moment with every location, and without one.
	normal, degraded interval
}

func startDeployment(t *testing.T, locations []location, random *rand.Rand, totals *summary) *deploymentRun {
	run := &deploymentRun{random: random, summary: totals, load: &load{
		record:           &record{t: t, patientsByIndex: map[client.PatientIndex]*patient{}, counts: map[string]int{}},
		site:             openSite(t, locations, nil),
		small:            &transactionKind{name: "small", mechanism: &pomonav1.Mechanism{NoiseMultiplier: 1}},
		large:            &transactionKind{name: "large", mechanism: &pomonav1.Mechanism{NoiseMultiplier: 0.25}},
		sampled:          &transactionKind{name: "sampled", mechanism: &pomonav1.Mechanism{NoiseMultiplier: 0.7, SamplingRate: 0.5}},
		abandonedTimeout: 2 * time.Second,
	}}
	if *checksTimes {
		// This is the longest that the ledger allows.
		run.abandonedTimeout = 30 * time.Second
	}
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	testutil.RequireNoError(t, run.site.Start(ctx))
	testutil.Must(run.site.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		Name: policyName, Delta: 1e-5, Order: 2, MaxAllowanceShare: 1, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: capacityUnits},
	}))
	run.enrollResidents(random)
	for _, kind := range []*transactionKind{run.small, run.large, run.sampled} {
		for kind.costUnits == 0 {
			run.runTransaction(ctx, random, kind, run.residents[:1], false)
			testutil.RequireNoError(t, ctx.Err())
		}
	}
	for range 3 {
		created, _ := run.createStudy(ctx, random, roundPeriod)
		testutil.RequireNoError(t, ctx.Err())
		created.isPermanent = true
	}
	run.startAgents()
	run.logStep("the deployment is ready")
	return run
}

func (run *deploymentRun) logStep(step string) {
	run.t.Logf("moment %d at %s: %s", run.moment, time.Now().Format("15:04:05.000"), step)
}

func (run *deploymentRun) startAgents() {
	run.site.agents = run.site.openAgents()
	run.stopTraining = run.startTraining(run.listPermanentStudies()...)
}

func (run *deploymentRun) sleepRandomly(limit time.Duration) {
	time.Sleep(drawDuration(run.random, limit))
}

func (run *deploymentRun) runMoment(tested scenario) {
	run.isQuiet.Store(false)
	run.stopClients = run.startClients(run.random)
	run.waitForRounds("after a start or a restore")
	run.logStep("every study has released a round")
	run.normal, run.degraded = interval{startTime: time.Now()}, interval{}
	run.sleepRandomly(2 * roundPeriod)
	run.normal.endTime = time.Now()

	lost, cutTime := tested.loseLedger(run)
	run.logStep("the restore is applied")
	run.compareStates(lost, run.readState(run.site), cutTime, run.summary)
	run.logStep("the restored ledger is read")
	run.verifyAuditLog()
	run.repeatPendingCalls()
	run.checkDenials()
	run.logStep("the restored ledger is checked")
	for _, aggregator := range run.site.Aggregators {
		if _, isRunning := aggregator.GetPID(); isRunning {
			testutil.RequireNoError(run.t, aggregator.Signal(syscall.SIGCONT))
		} else {
			testutil.RequireNoError(run.t, aggregator.Start())
		}
	}
	run.summary.update(func() {
		for _, trained := range run.listPermanentStudies() {
			run.summary.normalDurations = append(run.summary.normalDurations, listSlotDurations(lost.attempts[trained], run.normal)...)
			run.summary.degradedDurations = append(run.summary.degradedDurations, listSlotDurations(lost.attempts[trained], run.degraded)...)
		}
		run.counts["moments"]++
		for name, count := range run.counts {
			run.summary.counts[name] += count
		}
		clear(run.counts)
	})
}

// checkFinalLedger checks the continuation of the last restore, which no further moment does.
func (run *deploymentRun) checkFinalLedger() {
	run.waitForRounds("after a restore")
	run.downloadLatestModels(run.t.Context())
	run.verifyAuditLog()
}

func (run *deploymentRun) verifyAuditLog() {
	if _, err := run.site.runCommand("auditor", "audit", "verify"); err != nil {
		run.reportViolation("%v", err)
	}
}

// readLostDisks stops the clients and takes the disks of old, whose nodes have stopped.
func (run *deploymentRun) readLostDisks(old *site) *ledgerState {
	run.logStep("the ledger is lost")
	defer run.logStep("the lost disks are read")
	run.stopClients()
	recovered := old.moveDisks()
	defer recovered.closeSite()
	return run.readState(recovered)
}

// destroyLedger restores at the same addresses, so the aggregators, trustees and agents continue with what they have in memory.
func (run *deploymentRun) destroyLedger() (*ledgerState, time.Time) {
	if run.random.IntN(3) == 0 {
		run.isQuiet.Store(true)
		run.sleepRandomly(roundPeriod)
	}
	cutTime := time.Now()
	if run.random.IntN(3) == 0 {
		// The loss then follows a change of leaders. The archive may have nothing of their groups from this time on.
		run.site.killProcesses(run.site.LedgerNodes[run.random.IntN(len(run.site.LedgerNodes)):][:1])
		run.sleepRandomly(2 * roundPeriod)
	}
	run.site.killProcesses(run.site.LedgerNodes)
	lost := run.readLostDisks(run.site)
	// No round may change a budget until the restored ledger has been read.
	for _, aggregator := range run.site.Aggregators {
		testutil.RequireNoError(run.t, aggregator.Pause())
	}
	run.site.setAllLocations(locationUp)
	run.site.restoreLedger()
	return lost, cutTime
}

// failOneLocation takes each location and each kind of failure in turn. The failure may last until the loss.
func (run *deploymentRun) failOneLocation() (*ledgerState, time.Time) {
	run.degraded.startTime = time.Now()
	run.site.setLocation((run.moment+1)%2, []locationState{locationSilent, locationRefusing}[run.moment/2%2])
	run.waitForRounds("while one location is down")
	if *checksTimes {
		// A location counts as stalled after 5 s.
		run.sleepRandomly(5 * roundPeriod)
	}
	run.logStep("one location was down, with " + run.site.describeServerLatency())
	if run.degraded.endTime = time.Now(); run.random.IntN(2) == 0 {
		run.site.setAllLocations(locationUp)
		run.sleepRandomly(roundPeriod)
	}
	return run.destroyLedger()
}

// failBothLocations loses the ledger during the outage, or else after it.
func (run *deploymentRun) failBothLocations() (*ledgerState, time.Time) {
	startTime := time.Now()
	for index := range run.site.locations {
		run.site.setLocation(index, []locationState{locationSilent, locationRefusing}[run.random.IntN(2)])
	}
	// New holds would hide the end of the old ones. The studies continue to try.
	time.Sleep(roundPeriod + drawDuration(run.random, 3*roundPeriod))
	run.stopClients()
	run.waitForNoHolds()
	run.summary.update(func() { run.summary.holdDuration = max(run.summary.holdDuration, time.Since(startTime)) })
	if run.moment%2 == 0 {
		lost, _ := run.destroyLedger()
		return lost, startTime
	}
	run.site.setAllLocations(locationUp)
	run.repeatPendingCalls()
	run.stopClients = run.startClients(run.random)
	run.waitForRounds("after an outage of both locations")
	return run.destroyLedger()
}

// restoreBesideOldMajority restores at a new site, while two old nodes serve the old site's clients and aggregators. In
// every other moment they reach no location, and so never see the fence.
func (run *deploymentRun) restoreBesideOldMajority() (*ledgerState, time.Time) {
	old, restored := run.site, openSite(run.t, run.site.locations, run.site)
	stoppedIndex := run.random.IntN(len(old.LedgerNodes))
	old.killProcesses(old.LedgerNodes[stoppedIndex:][:1])
	run.waitForRounds("on two of three nodes")
	isCutOff, cutTime := run.moment%2 == 0, time.Now()
	if isCutOff {
		old.setAllLocations([]locationState{locationSilent, locationRefusing}[run.random.IntN(2)])
	}
	restored.restoreLedger("--fence-running-ledger")
	if isCutOff {
		time.Sleep(2 * roundPeriod)
	} else {
		for _, node := range slices.Delete(slices.Clone(old.LedgerNodes), stoppedIndex, stoppedIndex+1) {
			testutil.WaitUntil(run.t, node.Name+" exits at the fence", func() bool { return hasSeenFence(node) })
		}
	}
	old.killProcesses(old.LedgerNodes)
	lost := run.readLostDisks(old)
	run.stopTraining()
	old.closeSite()
	run.site = restored
	restored.startProcesses(restored.Trustees)
	run.startAgents()
	return lost, cutTime
}
