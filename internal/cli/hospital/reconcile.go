package hospital

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
	"github.com/pomona-consortium/pomona/internal/training/account"
)

type reconcileOptions struct{ outputPath, tokensPath, column string }

type reconcileResult struct {
	PatientCount int `json:"patient_count"`
	AccountCount int `json:"account_count"`
	// ContributingCount counts the patients with spend in any account, and MultiAccountCount in several.
	ContributingCount int                    `json:"contributing_count"`
	MultiAccountCount int                    `json:"multi_account_count"`
	MismatchCount     int                    `json:"mismatch_count"`
	Mismatches        map[account.Status]int `json:"mismatches"`
}

func (app *application) newPatientsReconcileCommand() *cobra.Command {
	var options reconcileOptions
	command := &cobra.Command{
		Use:   "reconcile [ACCOUNT_DIRECTORY...]",
		Short: "Export a hospital's balances, and compare them with its agents' accounts",
		Long: `Read the balance of every patient that the hospital enrolled, and check that it covers the charges in the
accounts of the hospital's agents. An agent's account is in its account_directory, or else in the subdirectory
"account" of its data directory. A copy will do, and rounds may be running.

Exits with 1 if a patient is undercharged, overspent or missing, or if their policy has changed.`,
		Example: "  pomona patients reconcile account --tokens patients.csv --output balances.csv",
		Args:    cobra.ArbitraryArgs,
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, directories []string) error {
			result, err := reconcileAccounts(ctx, session, directories, options)
			if err != nil {
				return err
			}
			if err := app.PrintResult(result, result.printText); err != nil || result.MismatchCount == 0 {
				return err
			}
			return fmt.Errorf("the ledger contradicts the accounts for %d patients: "+
				"stop the agents, and send the file of --output to the operator and an auditor", result.MismatchCount)
		}),
	}
	command.Flags().StringVar(&options.outputPath, "output", "", "write one CSV row for each patient to `FILE`")
	command.Flags().StringVar(&options.tokensPath, "tokens", "", "token `FILE` that fills the token column of --output")
	common.AddColumnFlag(command, &options.column)
	return command
}

func reconcileAccounts(
	ctx context.Context, session *common.Session, directories []string, options reconcileOptions,
) (*reconcileResult, error) {
	if session.Principal.Role != identity.RoleHospital {
		return nil, fmt.Errorf("the certificate is for %s, expected role %s", session.Principal, identity.RoleHospital)
	}
	if options.outputPath == "" && (len(directories) == 0 || options.tokensPath != "") {
		return nil, common.NewUsageError("--output is required with --tokens, and without an ACCOUNT_DIRECTORY")
	}
	paths, err := findAccountFiles(session, directories)
	if err != nil {
		return nil, err
	}
	tokens := map[client.PatientIndex]client.Token{}
	if options.tokensPath != "" {
		addToken := func(row common.ResolvedRow) { tokens[row.Index] = row.Token }
		if _, err := session.ResolveTokenFile(ctx, options.tokensPath, options.column, addToken); err != nil {
			return nil, err
		}
	}
	balances, err := account.ReconcileAccounts(ctx, session, paths)
	if err == nil && options.outputPath != "" {
		err = writeBalances(session, options.outputPath, balances, tokens)
	}
	return summarizeBalances(balances, len(paths)), err
}

// findAccountFiles lists a file once, however many of directories name it, so that no spend counts twice.
func findAccountFiles(session *common.Session, directories []string) (paths []string, err error) {
	var infos []os.FileInfo
	for _, directory := range directories {
		path := account.BuildPath(directory, session.Manifest.DeploymentID, session.Principal.Hospital)
		info, err := os.Stat(path)
		if err != nil {
			return nil, fmt.Errorf("ACCOUNT_DIRECTORY %q has no account of hospital %q, expected an agent's "+
				"account_directory, or DATA_DIRECTORY/account: %w", directory, session.Principal.Hospital, err)
		}
		if !slices.ContainsFunc(infos, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			paths, infos = append(paths, path), append(infos, info)
		}
	}
	return paths, nil
}

func summarizeBalances(balances []account.Balance, accountCount int) *reconcileResult {
	result := &reconcileResult{
		PatientCount: len(balances), AccountCount: accountCount, Mismatches: map[account.Status]int{},
	}
	for _, balance := range balances {
		if balance.AccountCount > 0 {
			result.ContributingCount++
		}
		if balance.AccountCount > 1 {
			result.MultiAccountCount++
		}
		if balance.Status != account.StatusConsistent {
			result.MismatchCount++
			result.Mismatches[balance.Status]++
		}
	}
	return result
}

func (result *reconcileResult) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Patients:\t%d\n", result.PatientCount)
	fmt.Fprintf(writer, "Accounts:\t%d, with %d patients\n", result.AccountCount, result.ContributingCount)
	fmt.Fprintf(writer, "Mismatches:\t%d\n", result.MismatchCount)
	for _, status := range slices.Sorted(maps.Keys(result.Mismatches)) {
		fmt.Fprintf(writer, "  %s\t%d\n", status, result.Mismatches[status])
	}
	if result.MultiAccountCount > 0 {
		fmt.Fprintf(writer, "Warning: %d patients are in several accounts, each of which permits the whole allowance. "+
			"Give their agents one account_directory.\n", result.MultiAccountCount)
	}
}

func writeBalances(session *common.Session,
	path string, balances []account.Balance, tokens map[client.PatientIndex]client.Token,
) error {
	output, err := common.CreateOutputFile("--output", path)
	if err != nil {
		return err
	}
	defer output.Discard()
	// The writer keeps its first error until Flush.
	writer := csv.NewWriter(output)
	row := []string{
		"token", "patient_index", "policy_id", "order", "capacity_units", "ledger_committed_units", "ledger_held_units",
		"account_min_units", "account_max_units", "account_worst_case_units", "status",
	}
	_ = writer.Write(row)
	for _, balance := range balances {
		row = append(row[:0], "")
		if token, found := tokens[balance.Index]; found {
			row[0] = tokenfile.FormatToken(token, session.Manifest.TokenEncoding)
		}
		policy, spend := balance.Policy, balance.Spend
		for _, value := range []uint64{
			uint64(balance.Index), uint64(policy.GetId()), uint64(policy.GetOrder()), policy.GetCapacityUnits(),
			balance.CommittedUnits, balance.HeldUnits, spend.MinUnits, spend.MaxUnits, spend.WorstCaseUnits,
		} {
			row = append(row, strconv.FormatUint(value, 10))
		}
		_ = writer.Write(append(row, string(balance.Status)))
	}
	writer.Flush()
	if err := writer.Error(); err != nil {
		return err
	}
	return output.Commit()
}
