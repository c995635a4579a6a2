package mutation

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/overlay"
)

var shouldMutate = flag.Bool("mutate", false, "build and run each defect, which takes minutes")

// A defect can loop or allocate without bound. Reaching a limit does not count as a report.
const (
	checkTimeout   = 5 * time.Minute
	memoryLimitKiB = 4 << 20
)

// check builds programs with a defect, and runs the first.
type check struct {
	name string
	// builds holds the arguments of one go command for each program.
	builds    [][]string
	arguments []string
	// violation matches the output of a run that reports a defect.
	violation *regexp.Regexp
}

func newTestCheck(name, packagePath, violation string, arguments ...string) check {
	return check{name, [][]string{{"test", "-c", "-vet=off", packagePath}}, arguments, regexp.MustCompile(violation)}
}

// Below 100 seeds, a simulation does not also fail for a path that the defect has removed.
var (
	ledgerSimulation      = newTestCheck("the ledger simulation", "../simulation", `seed \d+ at .*`, "-test.run=^TestLedger", "-seeds=99")
	replicationSimulation = newTestCheck("the replication simulation", "../simulation", `seed \d+ at .*`, "-test.run=^TestReplication",
		"-seeds=99")
	outageSimulation = newTestCheck("the outage simulation", "../simulation", `seed \d+ at .*`,
		"-test.run=^TestReplication.*(Outages|Stall)", "-test.failfast", "-seeds=600")
	cutLinkSimulation = newTestCheck(
		"the simulation of a cut link", "../simulation", `seed \d+ at .*`, "-test.run=^TestReplication.*CutLink", "-seeds=99")
	mergeSimulation = newTestCheck(
		"the merge simulation", "../simulation", `seed \d+ at .*`, "-test.run=^TestMerges", "-seeds=99")
	archiveSimulation = newTestCheck(
		"the archive simulation", "../simulation", `seed \d+ at .*`, "-test.run=^TestArchive", "-seeds=99")
	growthSimulation = newTestCheck("the growth simulation", "../simulation", `seed \d+ at .*`, "-test.run=^TestAddedGroups", "-seeds=99")
	gateTests        = newTestCheck("a gate test", "../../archive", `--- FAIL: \w+`, "-test.run=Gate")
	replicaTests     = newTestCheck("a replica test", "../../replication/replica", `--- FAIL: \w+`, "-test.run=^Test", "-test.failfast")
	pinTests         = newTestCheck("a pin test", "../../replication/storage", `--- FAIL: \w+`, "-test.run=^TestScanPins")
	replayTests      = newTestCheck("a replay test", "../../backup/replay", `--- FAIL: \w+`, "-test.run=^TestDecision")
	shardTests       = newTestCheck("a shard test", "../../ledger/state/budget", `--- FAIL: \w+`, "-test.run=^TestLaterCommands")
	trusteeTests     = newTestCheck("a trustee test", "../../training/trustee", `--- FAIL: \w+`, "-test.run=^TestTrusteeReveals")
	benchmarkRun     = check{
		"pomona-bench run", [][]string{{"build", "../../../cmd/pomona-bench"}, {"build", "../../../cmd/pomona"}},
		[]string{"run", "testdata/workload.json"}, regexp.MustCompile(`check [1-7]: .*`),
	}
)

// The test reaches the reconciliation only if the agents' accounts have kept every patient within the allowance.
var reconciliation = check{
	"pomona patients reconcile",
	[][]string{{"test", "-c", "-vet=off", "../../training/account"}, {"build", "../../../cmd/pomona"}},
	[]string{"-test.run=^TestAllowanceAndReconciliationOnCluster$", "-sibling-binary"},
	regexp.MustCompile(`the ledger contradicts the accounts for \d+ patients`),
}

func newDisasterCheck(scenario string, momentCount int) check {
	return check{
		"the disaster test", [][]string{{"test", "-c", "-vet=off", "../disaster"}, {"build", "../../../cmd/pomona"}},
		[]string{"-test.run=/^" + scenario + "$", fmt.Sprint("-moments=", momentCount), "-sibling-binary"}, regexp.MustCompile(`violation: .*`),
	}
}

var disasterTest = newDisasterCheck("directory", 5)

// writeOverlay returns the path of an overlay file that applies the defect.
func (defect defect) writeOverlay(t *testing.T) string {
	var substitutions []overlay.Substitution
	for pair := range slices.Chunk(defect.replacements, 2) {
		substitutions = append(substitutions, overlay.Substitution{Path: "internal/" + defect.path, Old: pair[0], New: pair[1]})
	}
	overlayPath, err := overlay.WriteFiles("../../..", t.TempDir(), substitutions)
	if err != nil {
		t.Fatalf("defect %s in defects_test.go: %v", defect.name, err)
	}
	return overlayPath
}

func runGo(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

// findViolation returns what the check reports, or "" if it passes. An empty overlayPath seeds no defect.
func (check check) findViolation(t *testing.T, overlayPath string) string {
	directory := t.TempDir()
	var programPaths []string
	for _, build := range check.builds {
		programPath := filepath.Join(directory, filepath.Base(build[len(build)-1]))
		runGo(t, slices.Concat(build[:1], []string{"-overlay=" + overlayPath, "-o", programPath}, build[1:])...)
		programPaths = append(programPaths, programPath)
	}
	ctx, cancel := context.WithTimeout(t.Context(), checkTimeout)
	defer cancel()
	script := fmt.Sprintf(`ulimit -d %d && exec "$@"`, memoryLimitKiB)
	command := exec.CommandContext(ctx, "sh", slices.Concat([]string{"-c", script, "sh", programPaths[0]}, check.arguments)...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2", "GOGC=400", "TMPDIR="+directory)
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	if err == nil {
		return ""
	}
	violation := check.violation.Find(output)
	if violation == nil {
		t.Fatalf("%s failed without reporting a violation: %v\n%s", check.name, err, output[max(0, len(output)-2000):])
	}
	return string(violation)
}

// A defect that no longer matches the source, or no longer compiles, fails the ordinary test run.
func TestEachDefectApplies(t *testing.T) {
	for _, defect := range defects {
		t.Run(defect.name, func(t *testing.T) {
			t.Parallel()
			runGo(t, "build", "-overlay="+defect.writeOverlay(t), "../../"+filepath.Dir(defect.path))
		})
	}
}

func TestEachDefectIsCaught(t *testing.T) {
	if !*shouldMutate {
		t.Skip("run make mutation-test")
	}
	t.Run("no_defect", func(t *testing.T) {
		t.Parallel()
		for _, check := range []check{
			benchmarkRun, reconciliation, trusteeTests, replicaTests, replicationSimulation, ledgerSimulation, mergeSimulation,
			archiveSimulation, outageSimulation, gateTests, pinTests, replayTests, disasterTest,
		} {
			if violation := check.findViolation(t, ""); violation != "" {
				t.Errorf("%s fails without a defect: %s", check.name, violation)
			}
		}
	})
	for _, defect := range defects {
		t.Run(defect.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := defect.writeOverlay(t)
			for _, check := range defect.checks {
				if violation := check.findViolation(t, overlayPath); violation != "" {
					t.Logf("%s is caught by %s: %.200s", defect.name, check.name, violation)
					return
				}
			}
			t.Error("no check reports the defect")
		})
	}
}
