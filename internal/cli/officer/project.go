package officer

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	ownerUsage = "`RESEARCHER` who may create the project's studies; repeat it for each owner"
	shareUsage = "`SHARE` of an allowance that the project's studies may spend together"
)

func (app *application) newProjectCommand() *cobra.Command {
	return common.NewGroupCommand("project", "Share the allowance among projects",
		app.newProjectCreateCommand(), app.newProjectUpdateCommand(), app.newProjectListCommand(), app.newProjectShowCommand())
}

type projectResult struct {
	Name   string   `json:"name"`
	Owners []string `json:"owners"`
	// Share is absent if the project has each policy's ceiling.
	Share    float64                 `json:"share,omitempty"`
	Policies []common.ProjectBalance `json:"policies"`
}

func newProjectResult(project *pomonav1.Project, policies []*pomonav1.Policy) projectResult {
	return projectResult{project.GetName(), project.GetOwners(), project.GetShare(),
		common.ConvertAll(policies, func(policy *pomonav1.Policy) common.ProjectBalance { return common.NewProjectBalance(project, policy) })}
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
				accounting.FormatShare(balance.SpentShare), accounting.FormatShare(balance.GrantedShare), balance.FormatRemainder(), owners)
		}
	}
}

func (app *application) printProject(ctx context.Context, session *common.Session, project *pomonav1.Project) error {
	policies, err := session.FetchPolicies(ctx)
	if err != nil {
		return err
	}
	result := newProjectResult(project, policies)
	return app.PrintResult(result, func(writer io.Writer) { printProjects(writer, result) })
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
			return common.NewUsageError("--share is %v, expected more than 0", flags.share)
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
		Args:    common.RequireArguments("NAME"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			response, err := session.CreateProject(ctx, &pomonav1.CreateProjectRequest{Name: arguments[0], Owners: flags.owners, Share: flags.share})
			if err != nil {
				return err
			}
			return app.printProject(ctx, session, response.GetProject())
		}),
	}
	flags.addFlags(command)
	common.RequireFlags(command, "owner", "share")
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
		Args: common.RequireArguments("NAME"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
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

func (app *application) newProjectListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the projects, their open grants and the queue",
		Long: `List the projects, the grants of their studies that have not ended, and the pools. Amounts are shares of an allowance.
A researcher sees only the projects that they own.`,
		Example: "  pomona project list --json",
		Args:    common.RequireArguments(),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
			response, err := session.ListProjects(ctx, &pomonav1.ListProjectsRequest{})
			if err != nil {
				return err
			}
			policies, err := session.FetchPolicies(ctx)
			if err != nil {
				return err
			}
			result := struct {
				Projects []projectResult `json:"projects"`
				common.AllowanceResult
			}{
				common.ConvertAll(response.GetProjects(), func(project *pomonav1.Project) projectResult { return newProjectResult(project, policies) }),
				common.NewAllowanceResult(response.GetGrants(), response.GetPools(), policies),
			}
			return app.PrintResult(result, func(writer io.Writer) {
				printProjects(writer, result.Projects...)
				result.PrintText(writer)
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
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			response, err := session.GetProject(ctx, &pomonav1.GetProjectRequest{Name: strings.Join(arguments, "")})
			if err != nil {
				return err
			}
			policies, err := session.FetchPolicies(ctx)
			if err != nil {
				return err
			}
			result := struct {
				projectResult
				common.AllowanceResult
			}{newProjectResult(response.GetProject(), policies), common.NewAllowanceResult(response.GetGrants(), response.GetPools(), policies)}
			return app.PrintResult(result, func(writer io.Writer) {
				printProjects(writer, result.projectResult)
				result.PrintText(writer)
			})
		}),
	}
}
