package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

// projectPollInterval bounds how long a new study waits for a standing approval to admit it.
const projectPollInterval = 3 * time.Second

// admitter finds the studies of the projects that have an active standing approval. One goroutine uses it.
type admitter struct {
	daemon *daemon
	// refusalsByGrant has the studies that need a review. Each is read once, until the standing approvals change.
	refusalsByGrant map[uint64]refusal
}

type refusal struct {
	study string
	// terms is the result of describeTerms at the time.
	terms string
}

// admitStudies returns when ctx ends.
func (daemon *daemon) admitStudies(ctx context.Context) {
	admitter, lastErrorText := &admitter{daemon, map[uint64]refusal{}}, ""
	for ; ctx.Err() == nil; _ = transport.Sleep(ctx, projectPollInterval) {
		err := admitter.pollProjects(ctx)
		if err != nil && ctx.Err() == nil && err.Error() != lastErrorText {
			slog.Warn("cannot apply the standing approvals", "error", err)
		}
		lastErrorText = fmt.Sprint(err)
	}
}

func (admitter *admitter) pollProjects(ctx context.Context) error {
	approvals, err := admitter.daemon.approvals.ListStanding()
	approvalsByProject := map[string][]approval.Standing{}
	for _, standing := range approvals {
		if standing.DescribeState(time.Now()) == approval.StandingActive {
			approvalsByProject[standing.Project] = append(approvalsByProject[standing.Project], standing)
		}
	}
	previous := admitter.refusalsByGrant
	admitter.refusalsByGrant = map[uint64]refusal{}
	for _, project := range slices.Sorted(maps.Keys(approvalsByProject)) {
		err = errors.Join(err, admitter.pollProject(ctx, project, describeTerms(approvalsByProject[project]), previous))
	}
	// A study that has ended or is now approved needs no review.
	for id, refused := range previous {
		if _, found := admitter.refusalsByGrant[id]; !found {
			admitter.daemon.board.updateStatus(refused.study, func(status *StudyStatus) {
				if status.State == StateNeedsReview {
					*status = StudyStatus{}
				}
			})
		}
	}
	return err
}

// describeTerms changes whenever approvals could cover a further study.
func describeTerms(approvals []approval.Standing) (terms string) {
	for _, standing := range approvals {
		terms += fmt.Sprintln(standing.Name, standing.Share)
	}
	return terms
}

// pollProject admits the oldest study first, so that hospitals with equal approvals admit the same ones.
func (admitter *admitter) pollProject(ctx context.Context, project, terms string, previous map[uint64]refusal) error {
	response, err := admitter.daemon.ledger.GetProject(ctx, &pomonav1.GetProjectRequest{Name: project})
	grants := response.GetGrants()
	slices.SortStableFunc(grants, func(a, b *pomonav1.Grant) int { return cmp.Compare(a.GetRequestTimeUnixMs(), b.GetRequestTimeUnixMs()) })
	for _, grant := range grants {
		name := grant.GetStudy()
		if grant.GetState() == pomonav1.GrantState_GRANT_STATE_RETURNED || !admitter.daemon.approvals.IsUndecided(name) {
			continue
		}
		if previous[grant.GetId()].terms != terms {
			reason, admitErr := admitter.admitStudy(ctx, name)
			if err = errors.Join(err, admitErr); reason == "" {
				continue
			}
			admitter.daemon.board.setState(name, StateNeedsReview, reason)
		}
		admitter.refusalsByGrant[grant.GetId()] = refusal{name, terms}
	}
	return err
}

// admitStudy returns a reason if no standing approval covers the study.
func (admitter *admitter) admitStudy(ctx context.Context, name string) (reason string, err error) {
	ledger, store := admitter.daemon.ledger, admitter.daemon.approvals
	response, err := ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
	if apierror.GetReason(err) == apierror.NotFound {
		// A grant precedes its study.
		return "", nil
	}
	policies, policyErr := ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	if err := cmp.Or(err, policyErr); err != nil {
		return "", err
	}
	spec, err := studyspec.Parse(response.GetStudy().GetSpec())
	if err != nil || spec.GetName() != name {
		return fmt.Sprint("its specification is invalid or has another name: ", err), nil
	}
	candidate, err := approval.NewCandidate(spec, response.GetStudy().GetProject(), policies.GetPolicies())
	if err != nil {
		return err.Error(), nil
	}
	standing, err := store.AdmitStudy(candidate)
	if err == nil {
		slog.Info("admitted a study", "study", name, "standing_approval", standing.Name, "share", candidate.Share)
	}
	if !errors.Is(err, approval.ErrNotApproved) {
		return "", err
	}
	approvals, err := store.ListStanding()
	return strings.Join(approval.ExplainRefusals(approvals, candidate, time.Now()), "; "), err
}
