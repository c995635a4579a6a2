package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/frozen"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// This file is the part of "restore prepare" for a backup of version 2 or 3.

type prepareFrozenFunc func(ctx context.Context, source repository.Repository, id string, loaded *config.Config, options backup.Options) error

// addFrozenRestoreFlags adds the flags that only such a backup needs, and returns the action that reads them.
func (app *application) addFrozenRestoreFlags(flags *pflag.FlagSet) prepareFrozenFunc {
	var evidence frozen.Evidence
	flags.StringArrayVar(&evidence.AuditLogPaths, "audit-log", nil, "earlier backup: `FILE` from 'pomona audit export'; repeatable")
	flags.StringArrayVar(&evidence.AccessLogPaths, "access-log", nil,
		"earlier backup: `FILE` from 'pomona audit access --json', which names the patients of direct transactions; repeatable")
	flags.StringArrayVar(&evidence.ReceiptDirectories, "receipts", nil,
		"earlier backup: copy of a hospital's, the operator's, a researcher's or a ledger node's receipt `DIRECTORY`; repeatable")
	flags.StringSliceVar(&evidence.PartiesWithoutReceipts, "no-receipts-from", nil,
		"earlier backup: comma-separated `NAMES` of the hospitals, or "+receipt.OperatorParty+", that confirm they have no receipts")
	return func(ctx context.Context, source repository.Repository, id string, loaded *config.Config, options backup.Options) error {
		if ids, err := source.ListIDs(ctx); err != nil || len(ids) == 0 {
			return cmp.Or(err, errors.New("the repository has no archive and no backup: check --repository, and that it is mounted"))
		}
		if options.RehearsalLocation != "" {
			return common.NewUsageError("--rehearsal needs an archive, and the repository has only backups of version 2 or 3")
		}
		if !flags.Changed("unrecorded-share") || !flags.Changed("unrecorded-patients") {
			return common.NewUsageError("--unrecorded-share and --unrecorded-patients are required for a backup of version 2 or 3")
		}
		worstCase := frozen.WorstCase{
			LossTime: options.LossTime, AllowanceShare: options.Bound.AllowanceShare, NewPatientCount: options.Bound.NewPatientCount,
		}
		if !flags.Changed("lost-at") {
			worstCase.LossTime = time.Now()
		}
		if flags.Changed("unrecorded-rounds") {
			worstCase.RoundCount = &options.Bound.RoundCount
		}
		evidence.WithdrawnDigests, evidence.IgnoresMissingManifest = options.WithdrawnDigests, options.IgnoresMissingManifest
		report, err := frozen.Prepare(ctx, source, id, loaded, evidence, worstCase)
		if err != nil {
			return err
		}
		return app.PrintResult(report, func(writer io.Writer) { printFrozenReport(writer, report) })
	}
}

func printFrozenReport(writer io.Writer, report *frozen.Report) {
	fmt.Fprintf(writer, "Backup:\t%s\nPatients:\t%d\nWithdrawals replayed:\t%d\nHolds charged in full:\t%d\n",
		report.BackupID, report.PatientCount, report.ReplayedWithdrawalCount, report.ChargedHoldCount)
	fmt.Fprintf(writer, "Enrollments replayed:\t%d\n", report.ReplayedEnrollmentCount)
	if len(report.RestoredPolicies) > 0 {
		fmt.Fprintf(writer, "Policies from receipts:\t%s\n", strings.Join(report.RestoredPolicies, ", "))
	}
	printUnfinishedMerges(writer, report.UnfinishedMergeCount)
	fmt.Fprintf(writer, "Rounds:\t%d recorded, %d skipped\n", report.RecordedRoundCount, report.SkippedRoundCount)
	fmt.Fprintf(writer, "Direct transactions:\t%d charged to their own patients, %d to every patient\n",
		report.AttributedTransactionCount, report.UnattributedTransactionCount)
	for _, name := range slices.Sorted(maps.Keys(report.ChargedShares)) {
		fmt.Fprintf(writer, "Policy %s:\tevery patient is charged %s%% of the allowance, and one enrolled later up to %s%%\n",
			name, common.FormatUpperBound(100*report.ChargedShares[name]), common.FormatUpperBound(100*report.LaterChargedShares[name]))
	}
	if nodeIDs := report.NodesWithoutReceipts; len(nodeIDs) > 0 {
		fmt.Fprintf(writer, "\nWarning: --receipts lacks those of ledger nodes %v. A withdrawal that was sent to them through the API\n"+
			"is undone, unless --access-log or --withdrawals has it. Ask each hospital that uses the API.\n", nodeIDs)
	}
	if report.PrecedesNodeReceipts {
		fmt.Fprint(writer, "\nWarning: the backup precedes cluster version 3, and nodes of earlier releases write no receipts. A withdrawal that\n"+
			"was sent to them through the API is undone, unless --access-log or --withdrawals has it. Ask each hospital that uses the API.\n")
	}
	fmt.Fprintf(writer, "%s\nrestore_id = %q\n", applyAdvice, report.RestoreID)
}
