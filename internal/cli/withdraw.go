package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

type withdrawalResult struct {
	RowCount int `json:"row_count"`
	// UnenrolledCount counts the rows whose token the caller has not enrolled. UnenrolledLines has the first of them.
	UnenrolledCount int   `json:"unenrolled_count"`
	UnenrolledLines []int `json:"unenrolled_lines"`
}

func (app *application) newPatientsWithdrawCommand() *cobra.Command {
	var tokensPath, column string
	command := &cobra.Command{
		Use:   "withdraw TOKEN | --tokens FILE",
		Short: "Record that patients have withdrawn consent",
		Long: `Deny the patient in every later reservation, at all hospitals. This cannot be undone.

TOKEN must be enrolled. The tokens of a file need not be: they are denied whenever a hospital enrolls them.
The whole file is checked before anyone is withdrawn, and the command is safe to repeat.

A reservation that already holds the patient's allowance may still be charged.`,
		Example: `  pomona patients withdraw "$TOKEN"
  pomona patients withdraw -   # reads the token from standard input, so that no process list shows it
  pomona patients withdraw --tokens opt-outs.csv`,
		Args: func(command *cobra.Command, arguments []string) error {
			if tokensPath != "" {
				return requireArguments()(command, arguments)
			}
			return requireArguments("TOKEN")(command, arguments)
		},
		RunE: app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
			if tokensPath != "" {
				return app.withdrawTokenFile(ctx, session, tokensPath, column)
			}
			tokens, err := session.parseTokenArguments(ctx, arguments, "TOKEN")
			if err != nil {
				return err
			}
			if _, err := session.WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: tokens[0]}); err != nil {
				return err
			}
			return app.printResult(map[string]bool{"consent_withdrawn": true}, func(writer io.Writer) {
				fmt.Fprintln(writer, "Consent is withdrawn. Every later reservation denies this patient.")
			})
		}),
	}
	command.Flags().StringVar(&tokensPath, "tokens", "", "token `FILE` of the patients, or - for standard input")
	addColumnFlag(command, &column)
	return command
}

func (app *application) withdrawTokenFile(ctx context.Context, session *session, path, column string) error {
	options := tokenfile.Options{Encoding: session.manifest.TokenEncoding, TokenColumn: column}
	input, err := openTokenInput(ctx, path, options, func(int) {})
	if err != nil {
		return fmt.Errorf("no patient was withdrawn: %w", err)
	}
	defer input.closeFile()
	result := withdrawalResult{RowCount: input.rowCount, UnenrolledLines: []int{}}
	err = input.processBatches(ctx, resolveBatchLength, func(ctx context.Context, rows []tokenfile.Row) error {
		tokens := patient.JoinTokens(convertAll(rows, getRowToken))
		response, err := session.WithdrawPatients(ctx, &pomonav1.WithdrawPatientsRequest{Tokens: tokens})
		for _, position := range response.GetUnknownPositions() {
			if result.UnenrolledCount++; result.UnenrolledCount <= maxListedConflictCount {
				result.UnenrolledLines = append(result.UnenrolledLines, rows[position].Line)
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("part of the file may be withdrawn, so repeat the command to finish: %w", err)
	}
	return app.printResult(result, func(writer io.Writer) {
		fmt.Fprintf(writer, "Rows withdrawn:\t%d\nOf those, not enrolled yet:\t%d\n", result.RowCount, result.UnenrolledCount)
	})
}
