package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	ownerUsage = "`RESEARCHER` who may create the project's studies; repeat it for each owner"
	shareUsage = "`SHARE` of an allowance that the project's studies may spend together"
)

func (app *application) newProjectCommand() *cobra.Command {
	return newGroupCommand("project", "Share the allowance among projects",
		app.newProjectCreateCommand(), app.newProjectUpdateCommand(), app.newProjectListCommand(), app.newProjectShowCommand())
}

type projectResult struct {
	Name   string   `json:"name"`
	Owners []string `json:"owners"`
	// Share is absent if the project has each policy's ceiling.
	Share    float64          `json:"share,omitempty"`
	Policies []projectBalance `json:"policies"`
}

// projectBalance has shares of one policy's allowance.
type projectBalance struct {
	Policy       string  `json:"policy"`
	SpentShare   float64 `json:"spent_share"`
	GrantedShare float64 `json:"granted_share"`
	// RemainingShare is null if the project has no limit.
	RemainingShare *float64 `json:"remaining_share"`
}

func computeShare(unitsByPolicy []uint64, policy *pomonav1.Policy) float64 {
	return accounting.ComputeShare(accounting.GetUnits(unitsByPolicy, int(policy.GetId())), policy.GetCapacityUnits())
}

func newProjectBalance(project *pomonav1.Project, policy *pomonav1.Policy) projectBalance {
	balance := projectBalance{
		Policy: policy.GetName(), SpentShare: computeShare(project.GetSpentUnits(), policy), GrantedShare: computeShare(project.GetGrantedUnits(), policy),
	}
	if accounting.GetUnits(project.GetRemainingUnits(), int(policy.GetId())) < math.MaxUint64 {
		balance.RemainingShare = new(computeShare(project.GetRemainingUnits(), policy))
	}
	return balance
}

func (balance projectBalance) formatRemainder() string {
	if balance.RemainingShare == nil {
		return "no limit"
	}
	return accounting.FormatShare(*balance.RemainingShare)
}

func newProjectResult(project *pomonav1.Project, policies []*pomonav1.Policy) projectResult {
	return projectResult{project.GetName(), project.GetOwners(), project.GetShare(),
		convertAll(policies, func(policy *pomonav1.Policy) projectBalance { return newProjectBalance(project, policy) })}
}

func printProjects(writer io.Writer, projects ...projectResult) {
	fmt.Fprintln(writer, "PROJECT\tSHARE\tPOLICY\tSPENT\tGRANTED\tREMAINING\tOWNERS")
	for _, project := range projects {
		share, owners := "ceiling", strings.Join(project.Owners, ", ")
		if project.Share > 0 {
			share = fmt.Sprint(project.Share)
		}
		if len(project.Policies) == 0 {
			fmt.Fprintf(writer, "%s\t%s\t-\t-\t-\t-\t%s\n", project.Name, share, owners)
		}
		for _, balance := range project.Policies {
			fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", project.Name, share, balance.Policy,
				accounting.FormatShare(balance.SpentShare), accounting.FormatShare(balance.GrantedShare), balance.formatRemainder(), owners)
		}
	}
}

func (app *application) printProject(ctx context.Context, session *session, project *pomonav1.Project) error {
	policies, err := session.fetchPolicies(ctx)
	if err != nil {
		return err
	}
	result := newProjectResult(project, policies)
	return app.printResult(result, func(writer io.Writer) { printProjects(writer, result) })
}

// projectFlags are the settings of "project create" and "project update".
type projectFlags struct {
	owners []string
	share  float64
}

func (flags *projectFlags) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&flags.owners, "owner", nil, ownerUsage)
	command.Flags().Float64Var(&flags.share, "share", 0, shareUsage)
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("share") && !(flags.share > 0) {
			return newUsageError("--share is %v, expected more than 0", flags.share)
		}
		for index, owner := range flags.owners {
			if !strings.Contains(owner, "/") {
				flags.owners[index] = identity.Principal{Role: identity.RoleResearcher, Name: owner}.String()
			}
		}
		return nil
	}
}

func (app *application) newProjectCreateCommand() *cobra.Command {
	var flags projectFlags
	command := &cobra.Command{
		Use:   "create NAME --owner RESEARCHER --share SHARE",
		Short: "Create a project",
		Long: `Create a project, whose studies together may spend --share of a patient's lifetime allowance under each policy.

An owner of a project can no longer start studies in their personal project. Repeating the command with the same
values succeeds.`,
		Example: "  pomona project create cardiology --owner alice --owner bob --share 0.1",
		Args:    requireArguments("NAME"),
		RunE: app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
			response, err := session.CreateProject(ctx, &pomonav1.CreateProjectRequest{Name: arguments[0], Owners: flags.owners, Share: flags.share})
			if err != nil {
				return err
			}
			return app.printProject(ctx, session, response.GetProject())
		}),
	}
	flags.addFlags(command)
	requireFlags(command, "owner", "share")
	return command
}

func (app *application) newProjectUpdateCommand() *cobra.Command {
	var flags projectFlags
	command := &cobra.Command{
		Use:   "update NAME",
		Short: "Change a project's share, or replace its owners",
		Long: `Change a project's share, or replace all of its owners. The share cannot fall below what the project has spent and
granted. A personal project is named after its owner, as in researcher/alice.`,
		Example: `  pomona project update cardiology --share 0.15
  pomona project update researcher/alice --share 0.4`,
		Args: requireArguments("NAME"),
		RunE: app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
			response, err := session.UpdateProject(ctx, &pomonav1.UpdateProjectRequest{Name: arguments[0], Owners: flags.owners, Share: flags.share})
			if err != nil {
				return err
			}
			return app.printProject(ctx, session, response.GetProject())
		}),
	}
	flags.addFlags(command)
	command.MarkFlagsOneRequired("owner", "share")
	return command
}

type grantResult struct {
	Study   string `json:"study"`
	Project string `json:"project"`
	Owner   string `json:"owner"`
	State   string `json:"state"`
	// These are by the name of the policy. SpentShares is absent until the grant has returned.
	GrantedShares map[string]float64 `json:"granted_shares"`
	SpentShares   map[string]float64 `json:"spent_shares,omitempty"`
	queueEntry
}

// queueEntry is empty unless a grant is queued.
type queueEntry struct {
	QueuePosition uint32    `json:"queue_position,omitempty"`
	ExpectedStart time.Time `json:"expected_start,omitzero"`
}

func newQueueEntry(grant *pomonav1.Grant) queueEntry {
	if grant.GetQueuePosition() == 0 {
		return queueEntry{}
	}
	return queueEntry{grant.GetQueuePosition(), time.UnixMilli(grant.GetExpectedStartUnixMs())}
}

func (entry queueEntry) formatStart() string {
	if entry.QueuePosition == 0 {
		return "-"
	}
	return fmt.Sprintf("%s, at position %d of the queue", entry.ExpectedStart.Format(time.DateTime), entry.QueuePosition)
}

// allowanceResult is what "project list" and "project show" print after the projects.
type allowanceResult struct {
	Grants []grantResult `json:"grants"`
	// PoolShares has, by name, the policies with an unlock_per_year.
	PoolShares map[string]float64 `json:"pool_shares"`
	policies   []*pomonav1.Policy
}

func newAllowanceResult(grants []*pomonav1.Grant, pools []*pomonav1.Pool, policies []*pomonav1.Policy) allowanceResult {
	computeShares := func(units []uint64) map[string]float64 {
		shares := map[string]float64{}
		for _, policy := range policies {
			shares[policy.GetName()] = computeShare(units, policy)
		}
		return shares
	}
	result := allowanceResult{PoolShares: map[string]float64{}, policies: policies}
	result.Grants = convertAll(grants, func(grant *pomonav1.Grant) grantResult {
		converted := grantResult{
			Study: grant.GetStudy(), Project: grant.GetProject(), Owner: grant.GetOwner(), State: health.FormatEnum(grant.GetState(), "GRANT_STATE_"),
			GrantedShares: computeShares(grant.GetUnits()), queueEntry: newQueueEntry(grant),
		}
		if grant.GetState() == pomonav1.GrantState_GRANT_STATE_RETURNED {
			converted.SpentShares = computeShares(grant.GetSpentUnits())
		}
		return converted
	})
	for _, pool := range pools {
		if id := int(pool.GetPolicyId()); id < len(policies) {
			result.PoolShares[policies[id].GetName()] = accounting.ComputeShare(pool.GetAvailableUnits(), policies[id].GetCapacityUnits())
		}
	}
	return result
}

func (result allowanceResult) printText(writer io.Writer) {
	if len(result.Grants) > 0 {
		fmt.Fprintln(writer, "\nSTUDY\tPROJECT\tGRANT\tPOLICY\tGRANTED\tSPENT\tEXPECTED START")
	}
	for _, grant := range result.Grants {
		for _, policy := range result.policies {
			spent := "-"
			if share, found := grant.SpentShares[policy.GetName()]; found {
				spent = accounting.FormatShare(share)
			}
			fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", grant.Study, grant.Project, grant.State, policy.GetName(),
				accounting.FormatShare(grant.GrantedShares[policy.GetName()]), spent, grant.formatStart())
		}
	}
	if len(result.PoolShares) > 0 {
		fmt.Fprintln(writer, "\nPOLICY\tUNLOCK PER YEAR\tIN THE POOL")
	}
	for _, policy := range result.policies {
		if share, found := result.PoolShares[policy.GetName()]; found {
			fmt.Fprintf(writer, "%s\t%v\t%s\n", policy.GetName(), policy.GetUnlockPerYear(), accounting.FormatShare(share))
		}
	}
}

func (app *application) newProjectListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the projects, their open grants and the queue",
		Long: `List the projects, the grants of their studies that have not ended, and the pools. Amounts are shares of an allowance.
A researcher sees only the projects that they own.`,
		Example: "  pomona project list --json",
		Args:    requireArguments(),
		RunE: app.runWithSession(func(ctx context.Context, session *session, _ []string) error {
			response, err := session.ListProjects(ctx, &pomonav1.ListProjectsRequest{})
			if err != nil {
				return err
			}
			policies, err := session.fetchPolicies(ctx)
			if err != nil {
				return err
			}
			result := struct {
				Projects []projectResult `json:"projects"`
				allowanceResult
			}{
				convertAll(response.GetProjects(), func(project *pomonav1.Project) projectResult { return newProjectResult(project, policies) }),
				newAllowanceResult(response.GetGrants(), response.GetPools(), policies),
			}
			return app.printResult(result, func(writer io.Writer) {
				printProjects(writer, result.Projects...)
				result.printText(writer)
			})
		}),
	}
}

func (app *application) newProjectShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show [NAME]",
		Short: "Print what a project has left, and what each of its studies was granted and has spent",
		Long: `Print a project with its studies' grants. Amounts are shares of an allowance. Without NAME, it is the project that
would pay for your next study.`,
		Example: "  pomona project show cardiology",
		Args:    cobra.MaximumNArgs(1),
		RunE: app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
			response, err := session.GetProject(ctx, &pomonav1.GetProjectRequest{Name: strings.Join(arguments, "")})
			if err != nil {
				return err
			}
			policies, err := session.fetchPolicies(ctx)
			if err != nil {
				return err
			}
			result := struct {
				projectResult
				allowanceResult
			}{newProjectResult(response.GetProject(), policies), newAllowanceResult(response.GetGrants(), response.GetPools(), policies)}
			return app.printResult(result, func(writer io.Writer) {
				printProjects(writer, result.projectResult)
				result.printText(writer)
			})
		}),
	}
}
