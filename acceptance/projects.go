package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing/fstest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

// The project has room for maxGrantCount studies, and applicantCount goroutines compete for it.
const (
	projectName    = "competing"
	projectShare   = 0.1
	grantShare     = 0.03
	maxGrantCount  = 3
	applicantCount = 5
)

// ProjectStudy is a study of projectName. It has a bundle, and no hospital trains it.
type ProjectStudy struct {
	Name string
	// Create is from the first try to the definite answer. Stop is {never, never} if the study was left running.
	Create, Stop Interval
	// IsRefused means that the project had too little left. Exists is from GetStudy at the end of the run.
	IsRefused, Exists bool
	// WrongBundleSources are the nodes that served other code than was submitted, or none.
	WrongBundleSources []string
}

// ProjectRead is one reply to GetProject, under the first policy.
type ProjectRead struct {
	Interval
	Spent, Granted, Remaining uint64
	IsSettled                 bool // the read waited for every stopped study's grant to return
}

func (run *run) createProject(ctx context.Context) error {
	_, err := run.operator.CreateProject(ctx,
		&pomonav1.CreateProjectRequest{Name: projectName, Owners: []string{"researcher/researcher"}, Share: projectShare})
	return err
}

// applyForGrants creates and stops studies until loadCtx ends. Each call is repeated until its answer is definite.
func (run *run) applyForGrants(ctx, loadCtx context.Context, applicant int) {
	random := run.newRandom(fmt.Sprint("grants ", applicant))
	for sequence := 0; sleepFor(loadCtx, drawDuration(random, time.Second, 4*time.Second)); sequence++ {
		study := &ProjectStudy{Name: fmt.Sprintf("applicant-%d-%d", applicant, sequence), Stop: Interval{never, never}}
		source := fmt.Appendf(nil, "print(%q)\n", study.Name)
		study.Create.Start = run.getTime()
		err := waitUntil(ctx, func(ctx context.Context) error {
			err := run.submitBundledStudy(ctx, study.Name, source)
			study.IsRefused = run.recordError(err) && !client.IsRetryable(err) && strings.Contains(err.Error(), projectName)
			if study.IsRefused {
				return nil
			}
			return err
		})
		study.Create.End = run.getTime()
		appendLocked(run, &run.record.ProjectStudies, study)
		if err == nil && !study.IsRefused {
			run.readBundle(ctx, study, source, random.IntN(len(run.auditorNodes)))
			if !sleepFor(loadCtx, drawDuration(random, 0, 8*time.Second)) {
				return
			}
			study.Stop.Start = run.getTime()
			err = waitUntil(ctx, func(ctx context.Context) error { return stopStudy(ctx, run.researcher, study.Name) })
			study.Stop.End = run.getTime()
		}
		if err != nil {
			run.reportIncident("study %s: %v", study.Name, err)
			return
		}
		if read, err := run.readProject(loadCtx); !run.recordError(err) {
			appendLocked(run, &run.record.ProjectReads, read)
		}
	}
}

func stopStudy(ctx context.Context, ledger *client.Ledger, name string) error {
	_, err := ledger.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{Study: name, State: pomonav1.StudyState_STUDY_STATE_STOPPED})
	return err
}

func (run *run) submitBundledStudy(ctx context.Context, name string, source []byte) error {
	code, codeErr := client.PackBundle(fstest.MapFS{"train.py": {Data: source}}, "train.py", nil)
	model, modelErr := client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{parameterCount}}})
	if err := errors.Join(codeErr, modelErr); err != nil {
		return err
	}
	spec := newStudySpec(name, Study{NoiseMultiplier: 2, SamplingRate: 1, MaxAllowanceShare: grantShare, LearningRate: 0.01})
	spec.Data = &pomonav1.DataSpec{Table: tableName, Columns: []string{"age"}}
	_, err := run.researcher.SubmitStudy(ctx, spec, model, client.InProject(projectName), client.WithBundle(code))
	return err
}

// readBundle compares one node's bundle with the source, and with the digest in the study's specification.
func (run *run) readBundle(ctx context.Context, study *ProjectStudy, source []byte, nodeIndex int) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	bundle, bundleErr := run.hospitalNodes[0][nodeIndex].GetBundle(ctx, &pomonav1.GetBundleRequest{Study: study.Name})
	response, studyErr := run.researcher.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: study.Name})
	if run.recordError(errors.Join(bundleErr, studyErr)) && client.GetErrorReason(bundleErr) != pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND {
		return
	}
	spec, _ := client.ParseSpec(response.GetStudy())
	if digest := sha256.Sum256(bundle.GetBundle()); !bytes.Contains(bundle.GetBundle(), source) || !bytes.Equal(digest[:], spec.GetCode().GetBundleSha256()) {
		study.WrongBundleSources = append(study.WrongBundleSources, fmt.Sprint("ledger-", nodeIndex+1))
	}
}

func (run *run) readProject(ctx context.Context) (ProjectRead, error) {
	start := run.getTime()
	response, err := run.researcher.GetProject(ctx, &pomonav1.GetProjectRequest{Name: projectName})
	if err != nil {
		return ProjectRead{}, err
	}
	getFirst := func(units []uint64) uint64 { return append(units, 0)[0] }
	project := response.Project
	return ProjectRead{
		Interval: Interval{start, run.getTime()},
		Spent:    getFirst(project.SpentUnits), Granted: getFirst(project.GrantedUnits), Remaining: getFirst(project.RemainingUnits),
	}, nil
}

// readSettledProject records which studies exist, and the project once only its running studies have grants.
func (run *run) readSettledProject(ctx context.Context) error {
	for _, study := range run.record.ProjectStudies {
		_, err := run.researcher.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: study.Name})
		if study.Exists = err == nil; !study.Exists && client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND {
			return err
		}
	}
	var read ProjectRead
	// checkProjects reports a read that never settles.
	_ = waitUntil(ctx, func(ctx context.Context) (err error) {
		if read, err = run.readProject(ctx); err == nil && run.record.computeGrantCount(read) > float64(run.record.countRunningStudies(read.Interval))+0.5 {
			return errors.New("a stopped study has its grant")
		}
		return err
	})
	read.IsSettled = true
	run.record.ProjectReads = append(run.record.ProjectReads, read)
	return nil
}

func (record *Record) computeGrantCount(read ProjectRead) float64 {
	return float64(read.Granted) / (grantShare * float64(record.Policies[0].CapacityUnits))
}

// countRunningStudies returns how many of the project's studies certainly ran throughout interval.
func (record *Record) countRunningStudies(interval Interval) int {
	return countMatches(record.ProjectStudies, func(study *ProjectStudy) bool {
		return !study.IsRefused && study.Create.End <= interval.Start && interval.End < study.Stop.Start
	})
}

// checkProjects requires that the running studies' grants fit the project's share, and that no grant is lost or leaks.
func checkProjects(analysis *analysis, report reporter) {
	for _, study := range analysis.ProjectStudies {
		if count := analysis.countRunningStudies(Interval{study.Create.End, study.Create.End}); count > maxGrantCount {
			report("%d studies ran after the creation of %s, expected at most %d", count, study.Name, maxGrantCount)
		}
		if study.Exists == study.IsRefused {
			report("%+v contradicts the answer to its creation", *study)
		}
	}
	shareUnits := projectShare * float64(analysis.Policies[0].CapacityUnits)
	for _, read := range analysis.ProjectReads {
		if read.Spent > 0 || math.Abs(float64(read.Granted+read.Remaining)/shareUnits-1) > 1e-9 {
			report("the parts of %+v do not add up to the share of %.0f units, with nothing spent", read, shareUnits)
		}
		surplus := analysis.computeGrantCount(read) - float64(analysis.countRunningStudies(read.Interval))
		if surplus < -1e-6 || read.IsSettled && surplus > 1e-6 {
			report("%+v has %+.2f grants beside those of the running studies", read, surplus)
		}
	}
}

func checkBundles(analysis *analysis, report reporter) {
	for _, study := range analysis.ProjectStudies {
		for _, source := range study.WrongBundleSources {
			report("%s did not serve the bundle of %s", source, study.Name)
		}
	}
}
