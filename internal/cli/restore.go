package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

func (app *application) newRestoreCommand() *cobra.Command {
	return newGroupCommand("restore", "Build a new ledger from a backup, after the old one is lost",
		app.newRestorePrepareCommand(), app.newRestoreApplyCommand())
}

func (app *application) newRestorePrepareCommand() *cobra.Command {
	var evidence backup.Evidence
	var worstCase backup.WorstCase
	var withdrawalPaths []string
	command := &cobra.Command{
		Use:   "prepare [ID] --repository LOCATION --key FILE --unrecorded-share SHARE --unrecorded-patients COUNT",
		Short: "Charge the gap since a backup, and store the result as a prepared restore",
		Long: `Charge an upper bound of all that was spent since a backup, replay the receipts, and add the result to the
repository. No backup changes, so the command can be repeated with better records until a result is applied.
ID is by default the newest backup or applied restore, and cannot be older than an applied restore.

Copies of the audit log cover the time until they were exported. The backup's studies are charged for every
round that their periods allow from then until --lost-at. The --unrecorded flags state the worst case of
everything else in that time. Nothing can check them: values that are too low understate spend.`,
		Example: `  pomona restore prepare --repository s3://backups/pomona --key backup.key --receipts receipts \
    --audit-log audit.jsonl --lost-at 2027-01-08T09:30:00Z --unrecorded-share 0.01 --unrecorded-patients 50000`,
		Args: allowArgument("ID"),
	}
	flags := command.Flags()
	flags.StringArrayVar(&evidence.AuditLogPaths, "audit-log", nil, "`FILE` from 'pomona audit export'; repeatable")
	flags.StringArrayVar(&evidence.AccessLogPaths, "access-log", nil,
		"`FILE` from 'pomona audit access --json', which names the patients of direct transactions; repeatable")
	flags.StringArrayVar(&evidence.ReceiptDirectories, "receipts", nil,
		"copy of a hospital's, the operator's, a researcher's or a ledger node's receipt `DIRECTORY`; repeatable")
	flags.StringSliceVar(&evidence.PartiesWithoutReceipts, "no-receipts-from", nil,
		"comma-separated `NAMES` of the hospitals, or "+receipt.OperatorParty+", that confirm they have no receipts")
	flags.StringArrayVar(&withdrawalPaths, "withdrawals", nil,
		"token `FILE` of further patients who have withdrawn consent; repeatable")
	flags.BoolVar(&evidence.IgnoresMissingManifest, "ignore-missing-manifest", false,
		"the publication of a manifest that the backup records, and that no hospital has, failed")
	flags.TimeVar(&worstCase.LossTime, "lost-at", time.Time{}, []string{time.RFC3339},
		"RFC 3339 `TIME` after which the lost ledger committed nothing (default now)")
	flags.Float64Var(&worstCase.AllowanceShare, "unrecorded-share", 0,
		"highest `SHARE` of one patient's allowance that unrecorded direct transactions and new studies spent, 0 to 1")
	flags.Uint32Var(&worstCase.NewPatientCount, "unrecorded-patients", 0,
		"highest `COUNT` of patients who were enrolled after the backup and are in no receipt or --access-log")
	roundCount := flags.Uint64("unrecorded-rounds", 0,
		"highest `COUNT` of unrecorded rounds of a study that has no period, skipped evaluations included (default all of its remaining rounds)")
	requireFlags(command, "unrecorded-share", "unrecorded-patients")
	bindRepository(command, func(ctx context.Context, source repository.Repository, arguments []string) error {
		if !flags.Changed("lost-at") {
			worstCase.LossTime = time.Now()
		}
		if flags.Changed("unrecorded-rounds") {
			worstCase.RoundCount = roundCount
		}
		loaded, err := app.loadConfig()
		if err != nil {
			return err
		}
		encoding := loaded.Identity.GetManifest().TokenEncoding
		for _, path := range withdrawalPaths {
			if evidence.WithdrawnDigests, err = appendTokenDigests(ctx, evidence.WithdrawnDigests, path, encoding); err != nil {
				return fmt.Errorf("--withdrawals: %w", err)
			}
		}
		report, err := backup.Prepare(ctx, source, strings.Join(arguments, ""), loaded, evidence, worstCase)
		if err != nil {
			return err
		}
		return app.printResult(report, func(writer io.Writer) { printRestoreReport(writer, report) })
	})
	return command
}

func appendTokenDigests(
	ctx context.Context, digests []patient.Digest, path string, encoding identity.TokenEncoding,
) ([]patient.Digest, error) {
	input, err := openTokenInput(ctx, path, tokenfile.Options{Encoding: encoding}, func(int) {})
	if err != nil {
		return nil, err
	}
	defer input.closeFile()
	err = input.processBatches(ctx, importBatchLength, func(_ context.Context, rows []tokenfile.Row) error {
		for _, row := range rows {
			digests = append(digests, row.Token.GetDigest())
		}
		return nil
	})
	return digests, err
}

func printRestoreReport(writer io.Writer, report *backup.Report) {
	fmt.Fprintf(writer, "Backup:\t%s\nPatients:\t%d\nWithdrawals replayed:\t%d\nHolds charged in full:\t%d\n",
		report.BackupID, report.PatientCount, report.ReplayedWithdrawalCount, report.ChargedHoldCount)
	fmt.Fprintf(writer, "Enrollments replayed:\t%d\n", report.ReplayedEnrollmentCount)
	if len(report.RestoredPolicies) > 0 {
		fmt.Fprintf(writer, "Policies from receipts:\t%s\n", strings.Join(report.RestoredPolicies, ", "))
	}
	if report.UnfinishedMergeCount > 0 {
		fmt.Fprintf(writer, "Merges:\t%s denied until 'pomona patients merge' is repeated\n",
			formatCount(report.UnfinishedMergeCount, "person"))
	}
	fmt.Fprintf(writer, "Rounds:\t%d recorded, %d skipped\n", report.RecordedRoundCount, report.SkippedRoundCount)
	fmt.Fprintf(writer, "Direct transactions:\t%d charged to their own patients, %d to every patient\n",
		report.AttributedTransactionCount, report.UnattributedTransactionCount)
	for _, name := range slices.Sorted(maps.Keys(report.ChargedShares)) {
		fmt.Fprintf(writer, "Policy %s:\tevery patient is charged %s%% of the allowance, and one enrolled later up to %s%%\n",
			name, formatUpperBound(100*report.ChargedShares[name]), formatUpperBound(100*report.LaterChargedShares[name]))
	}
	if nodeIDs := report.NodesWithoutReceipts; len(nodeIDs) > 0 {
		fmt.Fprintf(writer, "\nWarning: --receipts lacks those of ledger nodes %v. A withdrawal that was sent to them through the API\n"+
			"is undone, unless --access-log or --withdrawals has it. Ask each hospital that uses the API.\n", nodeIDs)
	}
	if report.PrecedesNodeReceipts {
		fmt.Fprint(writer, "\nWarning: the backup precedes cluster version 3, and nodes of earlier releases write no receipts. A withdrawal that\n"+
			"was sent to them through the API is undone, unless --access-log or --withdrawals has it. Ask each hospital that uses the API.\n")
	}
	fmt.Fprintf(writer, "\nTo accept this, add the next line to [ledger] on every node, "+
		"and run 'pomona restore apply' on each.\nrestore_id = %q\n", report.RestoreID)
}

func (app *application) newRestoreApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply --repository LOCATION --key FILE",
		Short: "Create this node's replicas from a prepared restore",
		Long: `Create this node's replicas from the prepared restore that ledger.restore_id names. Run it in place of
"ledger init", once on each node, with an empty data directory. If it is interrupted, repeat it.

It applies only the newest entry of the repository, and records that there. The cluster serves only once all
its first nodes have applied it and run. One that loses its disk before then repeats this command while all the
others run. One that loses it later needs no restore: started empty, it copies its replicas from the others.`,
		Example: "  pomona restore apply --config ledger-1.toml --repository s3://backups/pomona --key backup.key",
		Args:    requireArguments(),
	}
	bindRepository(command, func(ctx context.Context, source repository.Repository, _ []string) error {
		loaded, err := app.loadConfig()
		if err != nil {
			return err
		}
		if err := backup.Apply(ctx, source, loaded); err != nil {
			return err
		}
		result := map[string]any{"node_id": loaded.Ledger.NodeID, "restore_id": loaded.Ledger.RestoreID}
		return app.printResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Node %d is restored. Start it with 'pomona ledger run'.\n", loaded.Ledger.NodeID)
		})
	})
	return command
}
