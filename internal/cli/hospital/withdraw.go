package hospital

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
)

func (app *application) newPatientsWithdrawCommand() *cobra.Command {
	var tokensPath, column string
	var includesUnenrolled bool
	command := &cobra.Command{
		Use:   "withdraw TOKEN | --tokens FILE",
		Short: "Record that patients have withdrawn consent",
		Long: `Deny the patient in every later reservation, at all hospitals. This cannot be undone.

TOKEN must be enrolled. A hospital's file withdraws tokens that it has not enrolled only with
--include-unenrolled, and the operator's always does. They are denied at every hospital that has enrolled
them, or ever does.

A file with a malformed row withdraws nobody. If a shard is down, or a token needs that flag, the command
withdraws all other rows, lists the remaining lines, and exits with code 1. It is safe to repeat.

A reservation that already holds the patient's allowance may still be charged.`,
		Example: `  pomona patients withdraw "$TOKEN"
  pomona patients withdraw -   # reads the token from standard input, so that no process list shows it
  pomona patients withdraw --tokens opt-outs.csv`,
		Args: func(command *cobra.Command, arguments []string) error {
			if tokensPath != "" {
				return common.RequireArguments()(command, arguments)
			}
			return common.RequireArguments("TOKEN")(command, arguments)
		},
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			if tokensPath != "" {
				return app.withdrawTokenFile(ctx, session, tokensPath, column, includesUnenrolled)
			}
			tokens, err := session.ParseTokenArguments(ctx, arguments, "TOKEN")
			if err != nil {
				return err
			}
			if _, err := session.WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: tokens[0]}); err != nil {
				return err
			}
			return app.PrintResult(map[string]bool{"consent_withdrawn": true}, func(writer io.Writer) {
				fmt.Fprintln(writer, "Consent is withdrawn. Every later reservation denies this patient.")
			})
		}),
	}
	command.Flags().StringVar(&tokensPath, "tokens", "", "token `FILE` of the patients, or - for standard input")
	command.Flags().BoolVar(&includesUnenrolled, "include-unenrolled", false,
		"also withdraw the file's tokens that your hospital has not enrolled, which may be other hospitals' patients")
	common.AddColumnFlag(command, &column)
	return command
}
