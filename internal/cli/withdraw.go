package cli

import (
	"cmp"
	"context"
	"errors"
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
	var includesUnenrolled bool
	command := &cobra.Command{
		Use:   "withdraw TOKEN | --tokens FILE",
		Short: "Record that patients have withdrawn consent",
		Long: `Deny the patient in every later reservation, at all hospitals. This cannot be undone.

TOKEN must be enrolled. A hospital's file may name tokens that it has not enrolled only with
--include-unenrolled, and the operator's always may. They are denied at every hospital that has enrolled
them, or ever does.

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
				return app.withdrawTokenFile(ctx, session, tokensPath, column, includesUnenrolled)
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
	command.Flags().BoolVar(&includesUnenrolled, "include-unenrolled", false,
		"also withdraw the file's tokens that your hospital has not enrolled, which may be other hospitals' patients")
	addColumnFlag(command, &column)
	return command
}

func (app *application) withdrawTokenFile(ctx context.Context, session *session, path, column string, includesUnenrolled bool) error {
	input, err := session.openTokenColumn(ctx, path, column)
	if err != nil {
		return fmt.Errorf("no patient was withdrawn: %w", err)
	}
	defer input.closeFile()
	if session.principal.Hospital != "" && !includesUnenrolled {
		_, err := session.resolveTokenInput(ctx, input, func(resolvedRow) {})
		if _, hasUnenrolled := errors.AsType[unknownTokenError](err); hasUnenrolled {
			return fmt.Errorf("no patient was withdrawn: %w\nThese may be other hospitals' patients. "+
				"If the file is right, pass --include-unenrolled to withdraw them too, permanently and at all hospitals", err)
		} else if err != nil {
			return fmt.Errorf("no patient was withdrawn: %w", err)
		}
	}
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
		fmt.Fprintf(writer, "Rows withdrawn:\t%d\nOf those, not enrolled by %s:\t%d\n",
			result.RowCount, cmp.Or(session.principal.Hospital, "any hospital"), result.UnenrolledCount)
	})
}
