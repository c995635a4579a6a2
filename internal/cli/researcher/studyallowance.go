package researcher

import (
	"context"
	"fmt"
	"io"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// studyAllowance is the part of a study's result that concerns its project and its cohort's allowance.
type studyAllowance struct {
	Project string `json:"project,omitempty"`
	// queueEntry is set by addQueueEntry.
	common.QueueEntry
	// denial is of the latest attempt.
	denial
	MaxDeniedFraction float64 `json:"max_denied_fraction,omitempty"`
	FailureReason     string  `json:"failure_reason,omitempty"`
	study             *pomonav1.Study
}

func newStudyAllowance(study *pomonav1.Study) studyAllowance {
	return studyAllowance{
		Project: study.GetProject(), FailureReason: study.GetFailureReason(), study: study,
		denial: newDenial(study.GetDeniedPercent(), study.GetIsDeniedPercentComplete()), MaxDeniedFraction: float64(study.GetMaxDeniedPercent()) / 100,
	}
}

// addQueueEntry leaves the entry empty if the catalog is down, or if the caller may not see the project.
func (allowance *studyAllowance) addQueueEntry(ctx context.Context, session *common.Session) {
	if !allowance.study.GetIsQueued() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, common.ManifestFetchTimeout)
	defer cancel()
	response, _ := session.GetProject(ctx, &pomonav1.GetProjectRequest{Name: allowance.Project})
	for _, grant := range response.GetGrants() {
		if grant.GetStudy() == allowance.study.GetName() && grant.GetQueuePosition() > 0 {
			allowance.QueueEntry = common.NewQueueEntry(grant)
		}
	}
}

// denial is the step that contains the fraction of a cohort that was denied for lack of allowance. A bound is null if it is
// unknown. The upper one is unknown if a process of version 3 may have left patients out without reporting them.
type denial struct {
	MinDeniedFraction *float64 `json:"min_denied_fraction"`
	DeniedFraction    *float64 `json:"denied_fraction"`
	// deniedText is empty if nothing was measured.
	deniedText string
}

// newDenial takes a percent of zero if nothing was measured.
func newDenial(percent uint32, isComplete bool) denial {
	if percent == 0 {
		return denial{}
	}
	minPercent := percent - studyspec.DeniedPercentStep
	minFraction := new(float64(minPercent) / 100)
	if !isComplete {
		return denial{minFraction, nil, fmt.Sprintf("%d%% or more of the cohort (not fully measured)", minPercent)}
	}
	return denial{minFraction, new(float64(percent) / 100), fmt.Sprintf("%d%% to %d%% of the cohort", minPercent, percent)}
}

// formatAdvice returns the owner's next step if max_denied_fraction has paused the study, and otherwise "".
func (allowance studyAllowance) formatAdvice() string {
	if allowance.study.GetStateReason() != decision.DepletedReason || allowance.study.GetDeniedPercent() == 0 {
		return ""
	}
	return fmt.Sprintf("The attempt was not charged. The denied patients are probably the most studied ones, so a result without them may be biased. "+
		"To accept that, run: pomona study resume %s --max-denied-fraction %v", allowance.study.GetName(), float64(allowance.study.GetDeniedPercent())/100)
}

func (allowance studyAllowance) printText(writer io.Writer) {
	if allowance.Project != "" {
		fmt.Fprintf(writer, "Project:\t%s\n", allowance.Project)
	}
	if allowance.QueuePosition > 0 {
		fmt.Fprintf(writer, "Expected start:\t%s\n", allowance.FormatStart())
	}
	if allowance.deniedText != "" {
		fmt.Fprintf(writer, "Denied:\t%s, for lack of allowance\n", allowance.deniedText)
	}
	if allowance.MaxDeniedFraction > 0 {
		fmt.Fprintf(writer, "Max denied fraction:\t%v\n", allowance.MaxDeniedFraction)
	}
	if allowance.FailureReason != "" {
		fmt.Fprintf(writer, "Latest failure:\t%s\n", allowance.FailureReason)
	}
	if advice := allowance.formatAdvice(); advice != "" {
		fmt.Fprintf(writer, "Next step:\t%s\n", advice)
	}
}

// hasProjects reports whether the cluster has reached the version that has projects and max_denied_fraction.
func hasProjects(session *common.Session, ctx context.Context) (bool, error) {
	layout, err := session.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	return layout.GetClusterVersion() >= clusterversion.Fourth, err
}

// projectPlan says whether a project can pay for a study that does not exist yet.
type projectPlan struct {
	Name     string              `json:"name"`
	CanPay   bool                `json:"can_pay"`
	Policies []projectPolicyPlan `json:"policies"`
}

type projectPolicyPlan struct {
	common.ProjectBalance
	NeededShare float64 `json:"needed_share"`
	CanPay      bool    `json:"can_pay"`
	// PoolShare is absent unless the policy has an unlock_per_year.
	PoolShare *float64 `json:"pool_share,omitempty"`
	// isPartial is true if the study costs more than its limit, which bounds the grant.
	isPartial bool
}

func newProjectPlan(response *pomonav1.GetProjectResponse, spec *studyspec.Spec, policies []*pomonav1.Policy) *projectPlan {
	grantUnits := spec.ComputeGrantUnits(policies, nil)
	project, poolShares := response.GetProject(), common.NewAllowanceResult(nil, response.GetPools(), policies).PoolShares
	plan := &projectPlan{Name: project.GetName(), CanPay: true, Policies: []projectPolicyPlan{}}
	if len(policies) > 0 && slices.Max(grantUnits) == 0 {
		plan.CanPay = false
	}
	for id, policy := range policies[:min(len(policies), len(project.GetRemainingUnits()))] {
		entry := projectPolicyPlan{
			ProjectBalance: common.NewProjectBalance(project, policy), NeededShare: common.ComputeShare(grantUnits, policy),
			CanPay:    grantUnits[id] <= project.GetRemainingUnits()[id],
			isPartial: grantUnits[id] < spec.ComputeReservedUnits(spec.GetRoundCount(), int(policy.GetOrder())),
		}
		if share, found := poolShares[policy.GetName()]; found {
			entry.PoolShare = &share
		}
		plan.Policies, plan.CanPay = append(plan.Policies, entry), plan.CanPay && entry.CanPay
	}
	return plan
}

func (plan *projectPlan) printText(writer io.Writer) {
	fmt.Fprintln(writer, "\nPROJECT\tPOLICY\tGRANT\tREMAINING\tCAN PAY")
	for _, policy := range plan.Policies {
		verdict := "yes"
		switch {
		case !policy.CanPay:
			verdict = "no: the study would be refused"
		case policy.NeededShare == 0:
			verdict = "no: not one round fits under the limit"
		case policy.isPartial:
			verdict = "only for the rounds that fit under the limit"
		}
		if policy.CanPay && policy.PoolShare != nil && *policy.PoolShare < policy.NeededShare {
			verdict += ", after a wait in the queue: the pool has " + accounting.FormatShare(*policy.PoolShare)
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n", plan.Name, policy.Policy, accounting.FormatShare(policy.NeededShare), policy.FormatRemainder(), verdict)
	}
}
