package operator

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

func (app *application) newRestoreCommand() *cobra.Command {
	return common.NewGroupCommand("restore", "Build a new ledger from the archive, after the old one is lost",
		app.newRestorePrepareCommand(), app.newRestoreApplyCommand())
}

func (app *application) newRestorePrepareCommand() *cobra.Command {
	var options backup.Options
	var withdrawalPaths []string
	command := &cobra.Command{
		Use:   "prepare [ID] [--repository LOCATION --key FILE]",
		Short: "Replay the archive, and store the result as a prepared restore",
		Long: `End the lost ledger for good with a fence in every location of its archive, replay the archive, and store the
result there. LOCATION is any one location, or a repository of the ledger's backups. The command can be repeated until a
node has applied a result. It needs as much space as the ledger, in TMPDIR.

If the archive ends over 15 minutes before the command, --lost-at must confirm that it is no older copy. If a location or
a part of the log is missing, the three --unrecorded flags state the worst case of what is missing. Nothing can check
them: values that are too low understate spend.

ID, and the flags that are marked "earlier backup", apply only to a backup of version 2 or 3.`,
		Example: `  pomona restore prepare --config ledger-1.toml
  pomona restore prepare --config ledger-1.toml --rehearsal /mnt/rehearsal`,
		Args: common.AllowArgument("ID"),
	}
	flags := command.Flags()
	flags.StringVar(&options.RehearsalLocation, "rehearsal", "",
		"write the result to this new `LOCATION`, under another ledger ID, and change nothing in the archive")
	flags.BoolVar(&options.FencesRunningLedger, "fence-running-ledger", false, "end the ledger even if it is still running")
	flags.StringArrayVar(&options.LostLocations, "lost-location", nil,
		"`LOCATION` that is lost for good, whose ledger nodes are all destroyed or revoked; repeatable")
	flags.Float64Var(&options.Bound.AllowanceShare, "unrecorded-share", 0,
		"highest `SHARE` of one patient's allowance that unrecorded direct transactions and new studies spent, 0 to 1")
	flags.Uint32Var(&options.Bound.NewPatientCount, "unrecorded-patients", 0, "highest `COUNT` of patients whose enrollment is unrecorded")
	flags.Uint64Var(&options.Bound.RoundCount, "unrecorded-rounds", 0,
		"highest `COUNT` of unrecorded rounds of one study, skipped evaluations included")
	flags.StringArrayVar(&withdrawalPaths, "withdrawals", nil,
		"token `FILE` of further patients who have withdrawn consent; repeatable")
	flags.BoolVar(&options.IgnoresMissingManifest, "ignore-missing-manifest", false,
		"the publication of a manifest that the ledger records, and that no hospital has, failed")
	flags.StringArrayVar(&options.DamagedBackups, "damaged-backup", nil, "`ID` of a damaged backup, in whose place an older one may be used; repeatable")
	lossTime := addLossTimeFlag(flags)
	prepareFrozen := app.addFrozenRestoreFlags(flags)
	app.bindOrigin(command, func(ctx context.Context, origin *backup.Origin, arguments []string) error {
		loaded, err := app.LoadConfig()
		if err != nil {
			return err
		}
		options.LossTime = *lossTime
		encoding := loaded.Identity.GetManifest().TokenEncoding
		for _, path := range withdrawalPaths {
			if options.WithdrawnDigests, err = appendTokenDigests(ctx, options.WithdrawnDigests, path, encoding); err != nil {
				return fmt.Errorf("--withdrawals: %w", err)
			}
		}
		if !origin.HasArchive() {
			return prepareFrozen(ctx, origin.Repository, strings.Join(arguments, ""), loaded, options)
		}
		options.HasBound = flags.Changed("unrecorded-share") && flags.Changed("unrecorded-patients") && flags.Changed("unrecorded-rounds")
		report, err := origin.Prepare(ctx, loaded, options)
		if err != nil {
			return err
		}
		return app.PrintResult(report, func(writer io.Writer) { printRestoreReport(writer, report) })
	})
	return command
}

func addLossTimeFlag(flags *pflag.FlagSet) *time.Time {
	return flags.Time("lost-at", time.Time{}, []string{time.RFC3339},
		"RFC 3339 `TIME` after which the lost ledger committed nothing; for an earlier backup, the default is now")
}

func appendTokenDigests(
	ctx context.Context, digests []patient.Digest, path string, encoding identity.TokenEncoding,
) ([]patient.Digest, error) {
	input, err := common.OpenTokenInput(ctx, path, tokenfile.Options{Encoding: encoding}, func(int) {})
	if err != nil {
		return nil, err
	}
	defer input.CloseFile()
	err = input.ProcessBatches(ctx, common.ImportBatchLength, func(_ context.Context, rows []tokenfile.Row) error {
		for _, row := range rows {
			digests = append(digests, row.Token.GetDigest())
		}
		return nil
	})
	return digests, err
}

func printUnfinishedMerges(writer io.Writer, personCount int) {
	if personCount > 0 {
		fmt.Fprintf(writer, "Merges:\t%s denied until 'pomona patients merge' is repeated\n", common.FormatCount(personCount, "person"))
	}
}

var applyAdvice = fmt.Sprintf("\nTo accept this, run 'pomona restore apply' on each ledger node. The restored ledger has cluster version %d, "+
	"so first install this release on any node that has an earlier one.", clusterversion.Current)

func printRestoreReport(writer io.Writer, report *backup.Report) {
	fmt.Fprintf(writer, "Restore:\t%s, in %s\nThe archive ends at:\t%s\nPatients:\t%d\n",
		report.RestoreID, strings.Join(report.Locations, " and "), report.EndTime.Format(time.RFC3339), report.PatientCount)
	for _, missing := range report.Missing {
		fmt.Fprintf(writer, "Missing:\t%s\n", strings.ReplaceAll(missing, "\n", "\n\t"))
	}
	if len(report.Missing) > 0 {
		for _, group := range slices.Sorted(maps.Keys(report.GroupEndTimes)) {
			fmt.Fprintf(writer, "The log of %s ends at:\t%s\n", group, report.GroupEndTimes[group].Format(time.RFC3339))
		}
	}
	for _, damage := range report.Damage {
		fmt.Fprintf(writer, "Damage:\t%s\n", strings.ReplaceAll(damage, "\n", "\n\t"))
	}
	fmt.Fprintf(writer, "Holds:\t%d settled, %d charged in full\nRounds skipped:\t%d\n",
		report.SettledHoldCount, report.ChargedHoldCount, report.SkippedRoundCount)
	for _, name := range slices.Sorted(maps.Keys(report.RewoundStudies)) {
		fmt.Fprintf(writer, "Study %s:\tcontinues from version %d, its newest archived model\n", name, report.RewoundStudies[name])
	}
	for _, name := range slices.Sorted(maps.Keys(report.LostPinnedVersions)) {
		fmt.Fprintf(writer, "Study %s:\tloses the pinned versions %v, which no location has\n", name, report.LostPinnedVersions[name])
	}
	printUnfinishedMerges(writer, report.UnfinishedMergeCount)
	if report.HistoryLoss != "" {
		fmt.Fprintf(writer, "Audit and access records:\t%s\n", report.HistoryLoss)
	}
	for _, name := range slices.Sorted(maps.Keys(report.ChargedShares)) {
		fmt.Fprintf(writer, "Policy %s:\tevery patient is charged %s%% of the allowance\n", name, common.FormatUpperBound(100*report.ChargedShares[name]))
	}
	fmt.Fprintln(writer, applyAdvice)
}

func (app *application) newRestoreApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply [--repository LOCATION --key FILE]",
		Short: "Create this node's replicas from a prepared restore",
		Long: `Create this node's replicas from the newest prepared restore. Run it in place of "ledger init", once on each
node, with an empty data directory. If it is interrupted, repeat it.

The cluster serves only once all its first nodes have applied it and run. One that loses its disk before then repeats
this command while all the others run. One that loses it later needs no restore: started empty, it copies its replicas
from the others.`,
		Example: "  pomona restore apply --config ledger-1.toml",
		Args:    common.RequireArguments(),
	}
	app.bindOrigin(command, func(ctx context.Context, origin *backup.Origin, _ []string) error {
		loaded, err := app.LoadConfig()
		if err != nil {
			return err
		}
		restoreID, err := origin.Apply(ctx, loaded)
		if err != nil {
			return err
		}
		result := map[string]any{"node_id": loaded.Ledger.NodeID, "restore_id": restoreID}
		return app.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Node %d is restored. Start it with 'pomona ledger run'.\n", loaded.Ledger.NodeID)
		})
	})
	return command
}
