package hospital

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/table"
)

func (app *application) newAgentStandingCommand() *cobra.Command {
	return common.NewGroupCommand("standing", "Approve a project's studies in advance",
		app.newStandingApproveCommand(), app.newStandingListCommand(), app.newStandingRevokeCommand())
}

func (app *application) newStandingApproveCommand() *cobra.Command {
	var scope approval.Scope
	var bundleText, endDate string
	var isStatistics bool
	var share float64
	command := &cobra.Command{
		Use:   "approve NAME --project PROJECT {--bundle SHA256 | --statistics} --table TABLE --columns COLUMNS --share SHARE --until DATE",
		Short: "Approve every study of a project that has one bundle, or that computes statistics",
		Long: `Approve every study of a project that reads only the named columns, and that has one bundle or computes statistics.
The agent admits such studies by itself, oldest first, while their planned costs add up to at most --share of a
patient's allowance. They stop after the day of --until, in UTC. 'pomona agent review' prints this command for a study.

Repeat the command to change the share or the date. The studies that it has admitted still count.`,
		Example: "  pomona agent standing approve baseline --project heart --statistics --table visits --columns age,sex \\\n" +
			"      --share 0.02 --until 2030-12-31",
		Args: common.RequireArguments("NAME"),
	}
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		if isStatistics == (bundleText != "") {
			return common.NewUsageError("pass either --bundle or --statistics")
		}
		if err := scope.Bundle.UnmarshalText([]byte(bundleText)); !isStatistics && (err != nil || scope.Bundle == bundle.Digest{}) {
			return common.NewUsageError("--bundle is %.80q, expected the 64 hexadecimal digits that 'pomona agent review' shows", bundleText)
		}
		loaded, approvals, err := app.loadAgent()
		if err != nil {
			return err
		}
		// A misspelled name would otherwise approve nothing, without a message.
		scope.Columns = approval.NormalizeColumns(scope.Columns)
		registration, err := table.NewRegistry(loaded.Agent.DataDirectory).Get(scope.Table)
		if err == nil {
			err = registration.CheckData(&pomonav1.DataSpec{Table: scope.Table, Columns: scope.Columns})
		}
		if err == nil {
			_, err = session.GetProject(ctx, &pomonav1.GetProjectRequest{Name: scope.Project})
		}
		if err != nil {
			return err
		}
		standing, err := approvals.ApproveStanding(arguments[0], scope, share, approval.Date(endDate))
		if err != nil {
			return err
		}
		return app.PrintResult(standing, func(writer io.Writer) { printStanding(writer, standing) })
	})
	flags := command.Flags()
	flags.StringVar(&scope.Project, "project", "", "the `PROJECT` whose studies are approved")
	flags.StringVar(&bundleText, "bundle", "", "`SHA256` of the reviewed bundle")
	flags.BoolVar(&isStatistics, "statistics", false, "approve statistics, which run no researcher's code")
	flags.StringVar(&scope.Table, "table", "", "the registered `TABLE`")
	flags.StringSliceVar(&scope.Columns, "columns", nil, "the `COLUMNS` that the studies may read, separated by commas")
	flags.Float64Var(&share, "share", 0, "the `SHARE` of a patient's allowance that the studies may cost together")
	flags.StringVar(&endDate, "until", "", "the last `DATE`, as YYYY-MM-DD")
	common.RequireFlags(command, "project", "table", "columns", "share", "until")
	return command
}

func printStanding(writer io.Writer, approvals ...approval.Standing) {
	fmt.Fprintln(writer, "NAME\tSTATE\tPROJECT\tCODE\tTABLE\tSTUDIES\tUSED\tSHARE\tUNTIL\tCOLUMNS")
	for _, standing := range approvals {
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%v\t%s\t%s\n",
			standing.Name, standing.DescribeState(time.Now()), standing.Project, standing.DescribeCode(), standing.Table, len(standing.Admissions),
			accounting.FormatShare(standing.SumShares()), standing.Share, standing.EndDate, strings.Join(standing.Columns, ","))
	}
}

func (app *application) newStandingListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the standing approvals, with the share that each has used",
		Args:  common.RequireArguments(),
		RunE: func(*cobra.Command, []string) error {
			store, err := app.openApprovals()
			if err != nil {
				return err
			}
			approvals, err := store.ListStanding()
			if err != nil {
				return err
			}
			result := map[string]any{"standing_approvals": append([]approval.Standing{}, approvals...)}
			return app.PrintResult(result, func(writer io.Writer) { printStanding(writer, approvals...) })
		},
	}
}

func (app *application) newStandingRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME",
		Short: "End a standing approval, and revoke the studies that it has admitted",
		Args:  common.RequireArguments("NAME"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			store, err := app.openApprovals()
			if err != nil {
				return err
			}
			standing, err := store.RevokeStanding(arguments[0])
			if err != nil {
				return err
			}
			return app.PrintResult(standing, func(writer io.Writer) {
				printStanding(writer, standing)
				for _, admission := range standing.Admissions {
					if _, err := store.FindApproval(admission.Study); err == nil {
						fmt.Fprintf(writer, "\n%[1]s stays approved, by its hash. To stop it too, run: pomona agent revoke %[1]s\n", admission.Study)
					}
				}
			})
		},
	}
}
