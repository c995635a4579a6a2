package hospital

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
)

func (app *application) newAgentCommand() *cobra.Command {
	runDaemon := func(command *cobra.Command, _ []string) error {
		loaded, err := app.LoadConfig()
		if err != nil {
			return err
		}
		return common.ServeRole(command.Context(), loaded, daemon.Run)
	}
	command := common.NewGroupCommand("agent", "Run a hospital's training daemon, and approve its studies",
		&cobra.Command{Use: "run", Short: "Serve until SIGINT or SIGTERM; the same as 'pomona agent'", Args: cobra.NoArgs, RunE: runDaemon},
		app.newAgentInitCommand(), app.newAgentCheckCommand(), app.newAgentStatusCommand(), app.newAgentReviewCommand(),
		app.newAgentApproveCommand(), app.newAgentRevokeCommand(), app.newAgentApprovalsCommand(), app.newAgentStandingCommand(),
		app.newAgentTableCommand(), app.newAgentAddWeightsCommand())
	command.Long = `Without a subcommand, run a hospital's training daemon until SIGINT or SIGTERM. It connects outward
only, joins only approved studies, and serves the Python package on a socket that only its user can open.
With the table [runner], it also runs each approved study's bundle in a sandbox.`
	refuseSubcommand := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			return refuseSubcommand(command, arguments)
		}
		return runDaemon(command, arguments)
	}
	return command
}

func (app *application) openApprovals() (*approval.Store, error) {
	_, approvals, err := app.loadAgent()
	return approvals, err
}

func (app *application) newAgentCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check",
		Short: "Test the manifest, certificate, connections and approvals, and say what to fix",
		Long: "Test the manifest, certificate, connections and approvals, and that a program trains each running study. " +
			"The exit code is 1 if a check fails, and 0 with warnings.",
		Args: common.RequireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			findings := daemon.CheckSetup(command.Context(), app.ConfigPath)
			err := app.PrintResult(map[string]any{"findings": findings}, func(writer io.Writer) {
				for _, finding := range findings {
					fmt.Fprintf(writer, "%s\t%s\t%s\n", finding.Severity, finding.Subject, finding.Detail)
					if finding.Remedy != "" {
						fmt.Fprintf(writer, "\t\tTo fix: %s\n", finding.Remedy)
					}
				}
			})
			if slices.ContainsFunc(findings, func(finding daemon.Finding) bool { return finding.Severity == daemon.SeverityFailed }) {
				return errors.Join(err, errors.New("a check failed"))
			}
			return err
		},
	}
}

func (app *application) newAgentApproveCommand() *cobra.Command {
	var hashText string
	var roundLimit uint64
	command := &cobra.Command{
		Use:   "approve STUDY --hash HASH",
		Short: "Let this agent join a study",
		Long: `Let this agent join the study whose specification has the given hash. Take the hash from what you
reviewed: 'pomona agent review STUDY' or 'pomona study hash FILE'. The command prints what the approved
rounds cost a patient under each policy.

Repeat the command to change the limit. Rounds that the agent has already joined still count.`,
		Example: `  pomona agent approve heart --hash "$(pomona study hash heart.toml)" --rounds 20`,
		Args:    common.RequireArguments("STUDY"),
	}
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		var hash approval.Hash
		if err := hash.UnmarshalText([]byte(hashText)); err != nil {
			return common.NewUsageError("--%v", err)
		}
		approvals, err := app.openApprovals()
		if err != nil {
			return err
		}
		response, err := session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: arguments[0]})
		if err != nil {
			return err
		}
		spec, err := studyspec.Parse(response.GetStudy().GetSpec())
		if err != nil {
			return err
		}
		if !spec.MatchesHash(hash) || spec.GetName() != arguments[0] {
			return fmt.Errorf("--hash is not the hash of the ledger's study %q: compare what you reviewed with 'pomona study show %s'",
				arguments[0], arguments[0])
		}
		if err := app.checkStudyTable(spec); err != nil {
			return err
		}
		if !command.Flags().Changed("rounds") {
			roundLimit = spec.GetRoundCount()
		}
		if roundLimit < 1 || roundLimit > spec.GetRoundCount() {
			return common.NewUsageError("--rounds is %d, expected 1 to the study's round_count %d", roundLimit, spec.GetRoundCount())
		}
		costs, err := session.FetchStudyCosts(ctx, response.GetStudy(), spec, roundLimit)
		if err != nil {
			return err
		}
		record, err := approvals.ApproveStudy(spec.GetName(), spec.Hash, roundLimit)
		if err != nil {
			return err
		}
		result := struct {
			approval.Record
			Costs []common.PolicyCost `json:"costs"`
		}{record, costs}
		return app.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Approved %s for %s, of which the agent has used %d.\n",
				record.Study, common.FormatCount(record.RoundLimit, "round"), record.UsedRoundCount)
			common.PrintCosts(writer, costs)
		})
	})
	command.Flags().StringVar(&hashText, "hash", "", "`HASH` of the reviewed study")
	command.Flags().Uint64Var(&roundLimit, "rounds", 0, "most `ROUNDS` to join in total (default: the study's round_count)")
	common.RequireFlags(command, "hash")
	return command
}

func (app *application) newAgentRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke STUDY",
		Short:   "Withdraw a study's approval",
		Long:    "Withdraw a study's approval. A running agent joins no further attempt, and drops out of the one that it is\ntraining. The command needs no cluster.",
		Example: "  pomona agent revoke heart",
		Args:    common.RequireArguments("STUDY"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			approvals, err := app.openApprovals()
			if err != nil {
				return err
			}
			record, err := approvals.RevokeStudy(arguments[0])
			if err != nil {
				return err
			}
			return app.PrintResult(record, func(writer io.Writer) {
				fmt.Fprintf(writer, "Revoked %s after %s.\n", record.Study, common.FormatCount(record.UsedRoundCount, "round"))
			})
		},
	}
}

func (app *application) newAgentApprovalsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "approvals",
		Short: "List the approved and revoked studies, with the rounds used",
		Args:  common.RequireArguments(),
		RunE: func(*cobra.Command, []string) error {
			approvals, err := app.openApprovals()
			if err != nil {
				return err
			}
			records, err := approvals.ListRecords()
			if err != nil {
				return err
			}
			return app.PrintResult(map[string]any{"approvals": records}, func(writer io.Writer) {
				fmt.Fprintln(writer, "STUDY\tREVOKED\tROUNDS\tHASH")
				for _, record := range records {
					fmt.Fprintf(writer, "%s\t%t\t%d/%d\t%x\n",
						record.Study, record.IsRevoked, record.UsedRoundCount, record.RoundLimit, record.Hash)
				}
				for _, record := range records {
					if record.IsSuspended {
						fmt.Fprintf(writer,
							"The approval of %s is a copy or has a corrupt round count, and is suspended until you approve it again.\n",
							record.Study)
					}
				}
			})
		},
	}
}
