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
	// decisionsByGrant has the studies that are admitted or need a review. Each is read once, until the terms change.
	decisionsByGrant map[uint64]decision
}

type decision struct {
	study string
	// terms is the result of describeTerms at the time.
	terms string
	// refusal is empty for an admitted study.
	refusal string
}

// admitStudies returns when ctx ends.
func (daemon *daemon) admitStudies(ctx context.Context) {
	admitter, lastErrorText := &admitter{daemon, map[uint64]decision{}}, ""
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
	var policies []*pomonav1.Policy
	if len(approvalsByProject) > 0 {
		response, err := admitter.daemon.ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
		if err != nil {
			return err
		}
		policies = response.GetPolicies()
	}
	previous := admitter.decisionsByGrant
	admitter.decisionsByGrant = map[uint64]decision{}
	for _, project := range slices.Sorted(maps.Keys(approvalsByProject)) {
		err = errors.Join(err, admitter.pollProject(ctx, project, describeTerms(approvalsByProject[project], policies), previous))
	}
	// A study that has ended or is now approved needs no review.
	for id, refused := range previous {
		if refused.refusal != "" && admitter.decisionsByGrant[id].refusal == "" {
			admitter.daemon.board.updateStatus(refused.study, func(status *StudyStatus) {
				if status.State == StateNeedsReview {
					*status = StudyStatus{}
				}
			})
		}
	}
	return err
}

// describeTerms changes whenever approvals could cover other studies.
func describeTerms(approvals []approval.Standing, policies []*pomonav1.Policy) (terms string) {
	for _, standing := range approvals {
		terms += fmt.Sprintln(standing.Name, standing.Share)
	}
	for _, policy := range policies {
		terms += fmt.Sprintln(policy.GetName(), policy.GetOrder(), policy.GetCapacityUnits())
	}
	return terms
}

// pollProject decides on the oldest study first, so that hospitals with equal approvals admit the same ones.
func (admitter *admitter) pollProject(ctx context.Context, project, terms string, previous map[uint64]decision) error {
	store := admitter.daemon.approvals
	response, err := admitter.daemon.ledger.GetProject(ctx, &pomonav1.GetProjectRequest{Name: project})
	grants := response.GetGrants()
	slices.SortStableFunc(grants, func(a, b *pomonav1.Grant) int { return cmp.Compare(a.GetRequestTimeUnixMs(), b.GetRequestTimeUnixMs()) })
	for _, grant := range grants {
		name, decided := grant.GetStudy(), previous[grant.GetId()]
		if grant.GetState() == pomonav1.GrantState_GRANT_STATE_RETURNED {
			continue
		}
		record, _ := store.FindApproval(name)
		if record.Standing != "" {
			if decided.terms != terms {
				if recountErr := admitter.daemon.recountStudy(ctx, record); recountErr != nil {
					err = errors.Join(err, recountErr)
					continue
				}
			}
			admitter.decisionsByGrant[grant.GetId()] = decision{study: name, terms: terms}
			continue
		}
		if !store.IsUndecided(name) {
			continue
		}
		if decided.terms != terms || decided.refusal == "" {
			reason, admitErr := admitter.admitStudy(ctx, name)
			if err = errors.Join(err, admitErr); reason == "" {
				continue
			}
			decided = decision{name, terms, reason}
		}
		// The end of a recounted study's program may have replaced this state since the last poll.
		admitter.daemon.board.setState(name, StateNeedsReview, decided.refusal)
		admitter.decisionsByGrant[grant.GetId()] = decided
	}
	return err
}

// fetchCandidate returns a reason instead if no standing approval could cover the study.
func (daemon *daemon) fetchCandidate(ctx context.Context, name string) (_ approval.Candidate, reason string, _ error) {
	response, err := daemon.ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
	if err != nil {
		return approval.Candidate{}, "", err
	}
	policies, err := daemon.ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	if err != nil {
		return approval.Candidate{}, "", err
	}
	spec, err := studyspec.Parse(response.GetStudy().GetSpec())
	if err != nil || spec.GetName() != name {
		return approval.Candidate{}, fmt.Sprint("its specification is invalid or has another name: ", err), nil
	}
	candidate, err := approval.NewCandidate(spec, response.GetStudy().GetProject(), policies.GetPolicies())
	if err != nil {
		return approval.Candidate{}, err.Error(), nil
	}
	return candidate, "", nil
}

// recountStudy fails unless the standing approval that admitted a study, if one did, covers it under the current policies.
//
// A patient is enrolled after the creation of their policy. So a call that follows the lookup of a session's tokens counts the
// policy of each of them before the first join. The admitter's calls cover a merge with a token of a later policy.
func (daemon *daemon) recountStudy(ctx context.Context, approved approval.Record) error {
	if approved.Standing == "" {
		return nil
	}
	candidate, reason, err := daemon.fetchCandidate(ctx, approved.Study)
	if reason != "" {
		err = fmt.Errorf("study %q has no share: %s", approved.Study, reason)
	}
	if err != nil {
		return err
	}
	return daemon.approvals.RecountStudy(candidate)
}

// admitStudy returns a reason if no standing approval covers the study.
func (admitter *admitter) admitStudy(ctx context.Context, name string) (reason string, err error) {
	candidate, reason, err := admitter.daemon.fetchCandidate(ctx, name)
	if apierror.GetReason(err) == apierror.NotFound {
		// A grant precedes its study.
		return "", nil
	} else if reason != "" || err != nil {
		return reason, err
	}
	store := admitter.daemon.approvals
	standing, err := store.AdmitStudy(candidate)
	if err == nil {
		slog.Info("admitted a study", "study", name, "standing_approval", standing.Name, "shares", candidate.SharesByPolicy)
	}
	if !errors.Is(err, approval.ErrNotApproved) {
		return "", err
	}
	approvals, err := store.ListStanding()
	return strings.Join(approval.ExplainRefusals(approvals, candidate, time.Now()), "; "), err
}
