package allowance

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var faultDuration = flag.Duration("fault-duration", 0, "how long to create studies under faults, before and after the restore")

const (
	projectCount      = 3
	workersPerProject = 3
	// Each project has its own patients, so that their balances show what it has really spent.
	patientsPerProject = 12
	projectShare       = 0.1
)

// grantLoad creates, trains and stops studies, and records what the ledger has answered.
type grantLoad struct {
	*consortium
	// acknowledgedStudies has the name of each study whose creation succeeded.
	acknowledgedStudies       sync.Map
	refusalCount, retryCount  atomic.Int64
	nameCount, abandonedCount atomic.Int64
}

func formatProjectName(number int) string { return fmt.Sprint("project-", number) }

// submitStudy makes up to maxCallCount calls, with timeouts that often end them midway.
func (load *grantLoad) submitStudy(ctx context.Context, researcher *client.Ledger, spec *pomonav1.StudySpec, seed uint64) (client.Approval, error) {
	const maxCallCount = 6
	random, timeout := rand.New(rand.NewPCG(seed, 0)), 20*time.Millisecond
	for callCount := 1; ; callCount++ {
		callCtx, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(timeout)))+time.Millisecond)
		approval, err := researcher.SubmitStudy(callCtx, spec, initialModel, client.AllowNoisyRounds(), client.MaxDeniedFraction(1))
		hasTimedOut := callCtx.Err() != nil
		if cancel(); err == nil || !hasTimedOut && !client.IsRetryable(err) {
			return approval, err
		}
		if callCount == maxCallCount || random.IntN(8) == 0 {
			load.abandonedCount.Add(1)
			return approval, context.DeadlineExceeded
		}
		load.retryCount.Add(1)
		timeout *= 3
	}
}

// runStudy submits a study twice at once. Sometimes the two calls differ, and compete for the name.
func (load *grantLoad) runStudy(ctx context.Context, researcher *client.Ledger, cohort []client.PatientIndex, random *rand.Rand) {
	name, share := fmt.Sprint("study-", load.nameCount.Add(1)), 0.02+0.04*random.Float64()
	// A study that completes is small, so that its project lasts.
	roundCount := uint64(1000)
	if random.IntN(4) == 0 {
		share, roundCount = share/200, 2
	}
	specs := []*pomonav1.StudySpec{load.newSpec(name, share, roundCount, 0), load.newSpec(name, share, roundCount, 0)}
	if random.IntN(4) == 0 {
		specs[1].ClipNorm = 2
	}
	var calls sync.WaitGroup
	for _, spec := range specs {
		seed := random.Uint64()
		calls.Go(func() {
			switch approval, err := load.submitStudy(ctx, researcher, spec, seed); {
			case err == nil:
				if _, isRepeated := load.acknowledgedStudies.LoadOrStore(name, nil); !isRepeated {
					load.startTraining(approval, cohort)
				}
			case strings.Contains(err.Error(), "remainder"):
				load.refusalCount.Add(1)
			case client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_CONFLICT && err != context.DeadlineExceeded: //nolint:errorlint // It is not wrapped.
				load.t.Errorf("create study %s: %v", name, err)
			}
		})
	}
	calls.Wait()
	_ = transport.Sleep(ctx, time.Duration(random.Int64N(int64(2*time.Second))))
	// The test's end stops whatever this does not.
	_, _ = researcher.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{Study: name, State: pomonav1.StudyState_STUDY_STATE_STOPPED})
}

// killNodes restarts one random ledger node after another, and sometimes all at once, and returns how often.
func (load *grantLoad) killNodes(random *rand.Rand) (killCount int) {
	for deadline := time.Now().Add(*faultDuration); time.Now().Before(deadline); killCount++ {
		time.Sleep(time.Second + time.Duration(random.Int64N(int64(3*time.Second))))
		nodes := load.LedgerNodes
		if index := random.IntN(len(nodes) + 1); index < len(nodes) {
			nodes = nodes[index : index+1]
		}
		for _, node := range nodes {
			testutil.RequireNoError(load.t, node.Kill())
		}
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		for _, node := range nodes {
			testutil.RequireNoError(load.t, node.Start())
		}
	}
	return killCount
}

// restoreLedger destroys the ledger nodes one by one, so that their groups' archived logs end at different times.
func (load *grantLoad) restoreLedger(random *rand.Rand) {
	testutil.RequireNoError(load.t, load.WaitUntilReady(load.t.Context()))
	time.Sleep(time.Second + time.Duration(random.Int64N(int64(time.Second))))
	for _, index := range random.Perm(len(load.LedgerNodes)) {
		testutil.RequireNoError(load.t, load.LedgerNodes[index].Kill())
		testutil.RequireNoError(load.t, os.RemoveAll(load.LedgerNodes[index].DataDirectory))
		time.Sleep(time.Duration(random.Int64N(int64(200 * time.Millisecond))))
	}
	testutil.Must(load.runCommand("ledger-1", "restore", "prepare"))
	for _, node := range load.LedgerNodes {
		testutil.Must(load.runCommand(node.Name, "restore", "apply"))
		testutil.RequireNoError(load.t, node.Start())
	}
	testutil.RequireNoError(load.t, load.WaitUntilReady(load.t.Context()))
}

// endStudies stops every study, also one that a delayed call creates, and waits until every grant has returned.
func (load *grantLoad) endStudies() (studies []*pomonav1.Study, projects *pomonav1.ListProjectsResponse) {
	ctx := load.t.Context()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		studies = testutil.Must(load.operator.ListStudies(ctx, &pomonav1.ListStudiesRequest{})).Studies
		for _, study := range studies {
			if study.State == pomonav1.StudyState_STUDY_STATE_RUNNING || study.State == pomonav1.StudyState_STUDY_STATE_PAUSED {
				// The study may have completed meanwhile.
				_, _ = load.operator.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{Study: study.Name, State: pomonav1.StudyState_STUDY_STATE_STOPPED})
			}
		}
		if projects = testutil.Must(load.operator.ListProjects(ctx, &pomonav1.ListProjectsRequest{})); len(projects.Grants) == 0 {
			break
		}
	}
	return studies, projects
}

// checkAuditLog waits for the changes that the catalog has yet to copy there.
func (load *grantLoad) checkAuditLog() (checked *checker) {
	for range 10 {
		checked = newChecker(load.policy.CapacityUnits)
		time.Sleep(2 * time.Second)
		testutil.RequireNoError(load.t, audit.FetchLog(load.t.Context(), load.operator, func(line *pomonav1.AuditLine) error {
			checked.addOutcome(line.GetRecord().GetOutcome())
			return nil
		}))
		if checked.finish(); len(checked.violations) == 0 {
			break
		}
	}
	for _, violation := range checked.violations {
		load.t.Error(violation)
	}
	return checked
}

func TestGrantsSurviveFaults(t *testing.T) {
	if *faultDuration == 0 {
		t.Skip("set -fault-duration, as 'make allowance-test' does")
	}
	const baselinePosition = projectCount * patientsPerProject
	load := &grantLoad{consortium: startConsortium(t, localcluster.Topology{ShardCount: 2, DecisionGroupCount: 3}, baselinePosition+1, 0)}
	// The pool refills a project's share in 10 s, so that some studies are queued.
	testutil.Must(load.operator.UpdatePolicy(t.Context(), &pomonav1.UpdatePolicyRequest{Name: policyName, UnlockPerYear: new(315_576.0)}))
	ctx, stopLoad := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for number := range projectCount {
		owner := fmt.Sprint("owner-", number)
		testutil.Must(load.operator.CreateProject(ctx,
			&pomonav1.CreateProjectRequest{Name: formatProjectName(number), Owners: []string{"researcher/" + owner}, Share: projectShare}))
		researcher, cohort := load.openResearcher(owner), load.patients[number*patientsPerProject:][:patientsPerProject]
		for worker := range workersPerProject {
			random := rand.New(rand.NewPCG(*seed, uint64(1+number*workersPerProject+worker)))
			workers.Go(func() {
				for ctx.Err() == nil {
					load.runStudy(ctx, researcher, cohort, random)
				}
			})
		}
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	killCount := load.killNodes(random)
	load.restoreLedger(random)
	killCount += load.killNodes(random)
	stopLoad()
	workers.Wait()
	testutil.RequireNoError(t, load.WaitUntilReady(t.Context()))

	studies, projects := load.endStudies()
	checked := load.checkAuditLog()
	testutil.Must(load.runCommand("auditor", "audit", "verify"))
	hasGrant, roundCount := map[string]bool{}, uint64(0)
	for _, grant := range checked.grants {
		hasGrant[grant.Study] = true
	}
	for _, study := range studies {
		load.acknowledgedStudies.Delete(study.Name)
		if roundCount += study.CurrentRound - 1; !hasGrant[study.Name] {
			t.Errorf("study %s has no grant in the audit log", study.Name)
		}
	}
	for name := range load.acknowledgedStudies.Range {
		t.Errorf("study %s was acknowledged, and does not exist", name)
	}
	// The restore has charged every patient what the archive may have lacked.
	baselineUnits := load.getSpentUnits(baselinePosition)
	for number, project := range projects.Projects {
		spentUnits := getFirst(project.SpentUnits)
		if spentUnits != checked.usedUnits[project.Name] || getFirst(project.GrantedUnits) != 0 {
			t.Errorf("project is {%v}, and the audit log has %d spent units", project, checked.usedUnits[project.Name])
		}
		for position := number * patientsPerProject; position < (number+1)*patientsPerProject; position++ {
			if units := load.getSpentUnits(position) - baselineUnits; units > spentUnits {
				t.Errorf("patient %d has spent %d units, and project %s has paid %d", position, units, project.Name, spentUnits)
			}
		}
	}
	t.Logf("%d kills and a restore; %d studies with %d rounds; %d grants, of which %d never had a study; %d refusals, %d retries, %d abandoned calls",
		killCount, len(studies), roundCount, len(checked.grants), len(checked.grants)-len(studies),
		load.refusalCount.Load(), load.retryCount.Load(), load.abandonedCount.Load())
	if roundCount == 0 || load.refusalCount.Load() == 0 || load.retryCount.Load() == 0 {
		t.Error("the load had no round, no refusal or no retry, expected all three")
	}
}
