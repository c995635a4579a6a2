package hospital

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

type transactionResult struct {
	Key               string   `json:"key"`
	State             string   `json:"state"`
	Reason            string   `json:"reason,omitempty"`
	AdmittedCount     uint64   `json:"admitted_count"`
	DeniedCount       uint64   `json:"denied_count"`
	ChargedCount      uint64   `json:"charged_count"`
	UnavailableShards []uint32 `json:"unavailable_shards,omitempty"`
	// DeniedLines has the denied patients' lines in the token file, for a reservation without --admitted.
	DeniedLines []int `json:"denied_lines,omitempty"`
	// Costs is set for a reservation.
	Costs []common.PolicyCost `json:"costs,omitempty"`
}

func newTransactionResult(outcome *pomonav1.Outcome) transactionResult {
	return transactionResult{
		Key: outcome.GetTransaction().GetKey(), State: common.FormatOutcomeState(outcome.GetState()), Reason: outcome.GetReason(),
		AdmittedCount: outcome.GetAdmittedCount(), DeniedCount: outcome.GetNamedCount() - outcome.GetAdmittedCount(),
		ChargedCount: outcome.GetChargedCount(),
	}
}

func (app *application) printTransaction(result transactionResult) error {
	const maxPrintedLineCount = 20
	return app.PrintResult(result, func(writer io.Writer) {
		fmt.Fprintf(writer, "Transaction:\t%s\nState:\t%s\n", result.Key, result.State)
		if result.Reason != "" {
			fmt.Fprintf(writer, "Reason:\t%s\n", result.Reason)
		}
		fmt.Fprintf(writer, "Admitted:\t%d\nDenied:\t%d\nCharged:\t%d\n", result.AdmittedCount, result.DeniedCount, result.ChargedCount)
		if lineCount := len(result.DeniedLines); lineCount > maxPrintedLineCount {
			fmt.Fprintf(writer, "Do not use the %d denied lines. To list them, repeat the command with --json or --admitted.\n", lineCount)
		} else if lineCount > 0 {
			fmt.Fprintf(writer, "Do not use lines:\t%s\n", strings.Join(common.ConvertAll(result.DeniedLines, strconv.Itoa), ", "))
		}
		if len(result.UnavailableShards) > 0 {
			fmt.Fprintf(writer, "Shards %v were unavailable, and their patients are denied.\n", result.UnavailableShards)
		}
		common.PrintCosts(writer, result.Costs)
	})
}

type reserveOptions struct {
	tokensPath, column, admittedPath string
	mechanism                        common.MechanismFlags
	timeout                          time.Duration
}

func (app *application) newBudgetReserveCommand() *cobra.Command {
	var options reserveOptions
	command := &cobra.Command{
		Use:   "reserve KEY --tokens FILE --noise-multiplier Z",
		Short: "Hold the cost of one analysis on each patient whose budget covers it",
		Long: `Hold the cost of one Gaussian release on each patient of a token file whose budget covers it, and print
it for each policy. A policy's patients are denied if the cost exceeds its max_allowance_share.

Use only the admitted patients' data: --admitted writes their tokens. Without it, the command lists the
lines of denied patients, and exits with code 1 if there is one. The reservation is held in both cases.
Publish nothing before "budget commit KEY" succeeds.

Without a commit, the reservation expires at no cost. KEY makes retries safe: the same request gets the same
answer until the transaction ends, and an error afterwards. Another request with that key is refused.`,
		Example: `  pomona budget reserve survey-7 --tokens cohort.csv --noise-multiplier 10 --admitted admitted.csv
  pomona budget commit survey-7`,
		Args: common.RequireArguments("KEY"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			return app.reserveBudget(ctx, session, arguments[0], options)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.tokensPath, "tokens", "", "token `FILE` of the patients, or - for standard input")
	flags.StringVar(&options.admittedPath, "admitted", "", "write the admitted patients' tokens to `FILE`")
	flags.DurationVar(&options.timeout, "timeout", maxReservationTimeout, "how long the reservation lasts without a commit")
	common.AddColumnFlag(command, &options.column)
	options.mechanism.AddFlags(command)
	common.RequireFlags(command, "tokens", "noise-multiplier")
	return command
}

func (app *application) reserveBudget(ctx context.Context, session *common.Session, key string, options reserveOptions) error {
	mechanism, err := options.mechanism.ParseMechanism()
	if err != nil {
		return err
	}
	if options.timeout < time.Millisecond || options.timeout > maxReservationTimeout {
		return common.NewUsageError("--timeout is %v, expected 1ms to %v", options.timeout, maxReservationTimeout)
	}
	// The output is created first, so that an invalid path reserves nothing.
	var output *config.PendingFile
	if options.admittedPath != "" {
		if output, err = common.CreateOutputFile("--admitted", options.admittedPath); err != nil {
			return err
		}
		defer output.Discard()
	}
	selection, err := selectTokenFile(ctx, session, options.tokensPath, options.column)
	if err != nil {
		return err
	}
	defer selection.input.CloseFile()
	if selection.omitted.isMajority {
		return selection.omitted.err
	}
	policies, err := session.FetchPolicies(ctx)
	if err != nil {
		return err
	}

	response, err := session.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
		Key: key, Patients: selection.message, Mechanism: mechanism, Timeout: durationpb.New(options.timeout),
	})
	if err != nil {
		return selection.addConflictHint(addUnknownLines(ctx, session, selection, err))
	}
	admitted, err := selection.decodeAdmitted(response)
	if err != nil {
		return err
	}
	result := newTransactionResult(response.GetTransaction())
	result.UnavailableShards = slices.Sorted(slices.Values(slices.Concat(response.GetUnavailableShards(), selection.omitted.shards)))
	result.DeniedCount += selection.omitted.patientCount
	if output == nil {
		result.DeniedLines = slices.Sorted(slices.Values(append(listDeniedLines(selection.rows, admitted), selection.omitted.lines...)))
	} else if err := writeAdmittedTokens(session, output, selection.rows, admitted); err != nil {
		return err
	}
	if result.Costs, err = common.ComputeTransactionCosts(policies, mechanism, response.GetTransaction()); err != nil {
		return err
	}
	if err := app.printTransaction(result); err != nil || len(result.DeniedLines) == 0 {
		return err
	}
	return fmt.Errorf("the patients of %s are denied, so the file must not be used whole: "+
		"repeat the command with --admitted FILE, or run 'pomona budget release'", common.FormatCount(len(result.DeniedLines), "row"))
}

func listDeniedLines(rows []common.ResolvedRow, admitted *patient.Set) (lines []int) {
	for _, row := range rows {
		if !admitted.Contains(row.Index) {
			lines = append(lines, row.Line)
		}
	}
	return lines
}

func writeAdmittedTokens(session *common.Session, output *config.PendingFile, rows []common.ResolvedRow, admitted *patient.Set) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintln(writer, tokenfile.DefaultTokenColumn)
	for _, row := range rows {
		if !row.IsRepeated && admitted.Contains(row.Index) {
			fmt.Fprintln(writer, tokenfile.FormatToken(row.Token, session.Manifest.TokenEncoding))
		}
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return output.Commit()
}

func (app *application) newBudgetCommitCommand() *cobra.Command {
	var mechanism common.MechanismFlags
	var unusedPath, column string
	command := &cobra.Command{
		Use:   "commit KEY",
		Short: "Charge a reservation",
		Long: `Charge the admitted patients of a reservation. A charge is never refunded, and repeating the command
charges nothing more. If the analysis used more noise than was reserved, --noise-multiplier lowers the charge.
For a sampled reservation, state --sampling-rate with it: the default is 1, not the reserved rate.`,
		Example: `  pomona budget commit survey-7
  pomona budget commit survey-8 --unused no-records.csv --noise-multiplier 12`,
		Args: common.RequireArguments("KEY"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			return app.commitBudget(ctx, session, arguments[0], &mechanism, unusedPath, column)
		}),
	}
	command.Flags().StringVar(&unusedPath, "unused", "",
		"token `FILE` of admitted patients whose data was not read, and who are not charged; refused if the transaction is sampled")
	common.AddColumnFlag(command, &column)
	mechanism.AddFlags(command)
	return command
}

func (app *application) commitBudget(
	ctx context.Context, session *common.Session, key string, mechanism *common.MechanismFlags, unusedPath, column string,
) (err error) {
	request := &pomonav1.CommitBudgetRequest{Key: key}
	if request.Mechanism, err = mechanism.ParseMechanism(); err != nil {
		return err
	}
	var unused *fileSelection
	if unusedPath != "" {
		if unused, err = selectTokenFile(ctx, session, unusedPath, column); err == nil {
			defer unused.input.CloseFile()
			if unused.omitted.err != nil {
				// The commit would charge the omitted rows.
				return unused.omitted.err
			}
			request.UnchargedPatients = unused.message
		} else if !errors.Is(err, tokenfile.ErrNoRows) {
			return err
		}
	}
	response, err := session.CommitBudget(ctx, request)
	if err != nil {
		return mechanism.AddSamplingHint(addUnknownLines(ctx, session, unused, err))
	}
	return app.printTransaction(newTransactionResult(response.GetTransaction()))
}

func (app *application) newBudgetReleaseCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "release KEY",
		Short:   "End a reservation with no charge",
		Example: "  pomona budget release survey-7",
		Args:    common.RequireArguments("KEY"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			response, err := session.ReleaseBudget(ctx, &pomonav1.ReleaseBudgetRequest{Key: arguments[0]})
			if err != nil {
				return err
			}
			return app.printTransaction(newTransactionResult(response.GetTransaction()))
		}),
	}
}
