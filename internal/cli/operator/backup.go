package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func (app *application) newBackupCommand() *cobra.Command {
	return common.NewGroupCommand("backup", "Verify the archive, and make further copies of the ledger",
		app.newBackupKeygenCommand(), app.newBackupCreateCommand(), app.newBackupListCommand(),
		app.newBackupVerifyCommand())
}

// bindRepository adds the flags that name a repository to command, and makes run its action. Their defaults are from a
// ledger node's configuration.
func (app *application) bindRepository(
	command *cobra.Command, run func(ctx context.Context, selected backup.Selection, arguments []string) error,
) {
	var location, keyPath string
	command.Flags().StringVar(&location, "repository", "",
		"`LOCATION` of the archive or of backups: a directory or s3://BUCKET/PREFIX (default from a ledger node's configuration)")
	command.Flags().StringVar(&keyPath, "key", "", "`FILE` that 'pomona backup keygen' wrote (default from a ledger node's configuration)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		locations := []string{location}
		var proxyURL *url.URL
		loaded, err := config.Load(app.ConfigPath)
		if err == nil {
			proxyURL = loaded.ProxyURL
		}
		if location == "" || keyPath == "" {
			if err != nil && !errors.Is(err, config.ErrNoPath) {
				return err
			} else if err != nil || len(ledger.ListArchiveLocations(loaded)) == 0 {
				return common.NewUsageError("--repository and --key are required, unless --config is a ledger node's with ledger.archive")
			}
			if keyPath = cmp.Or(keyPath, loaded.Ledger.Archive.KeyPath); location == "" {
				locations = ledger.ListArchiveLocations(loaded)
			}
		}
		key, err := config.ParseFile(keyPath, repository.MaxKeyBytes, repository.ParseKey)
		if err != nil {
			return fmt.Errorf("--key: %w", err)
		}
		selected, err := backup.SelectLocation(command.Context(), locations, key, proxyURL)
		if err != nil {
			return common.NewUsageError("--repository: %w", err)
		}
		return run(command.Context(), selected, arguments)
	}
}

// bindOrigin is [application.bindRepository] for a command that follows the repository to the archive.
func (app *application) bindOrigin(command *cobra.Command, run func(context.Context, *backup.Origin, []string) error) {
	app.bindRepository(command, func(ctx context.Context, selected backup.Selection, arguments []string) error {
		origin, err := backup.OpenOrigin(ctx, selected, cmp.Or(app.ConfigPath, os.Getenv(config.EnvironmentVariable)))
		if err != nil {
			return err
		}
		return run(ctx, origin, arguments)
	})
}

func (app *application) newBackupKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Create the key that encrypts the archive or a repository of backups",
		Args:  common.RequireArguments("FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			path := arguments[0]
			if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
				return errors.Join(fmt.Errorf("FILE is %q, expected a path that does not exist yet", path), err)
			}
			key, err := repository.GenerateKey()
			if err == nil {
				err = config.CreateSyncedFile(path, key, 0o600)
			}
			if err != nil {
				return err
			}
			return app.PrintResult(map[string]string{"key_file": path}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Wrote %s. Keep a copy away from the cluster: nothing can be restored without it.\n", path)
			})
		},
	}
}

type backupResult struct {
	ID        string    `json:"id"`
	StartTime time.Time `json:"start_time"`
	// SizeBytes is the size before compression.
	SizeBytes uint64 `json:"size_bytes"`
	// PreparedFrom is set for a prepared restore.
	PreparedFrom string `json:"prepared_from,omitempty"`
}

func newBackupResult(index *statev1.BackupIndex) backupResult {
	startTime := time.UnixMilli(index.StartTimeUnixMs).UTC()
	result := backupResult{ID: index.Id, StartTime: startTime, PreparedFrom: index.SourceId}
	for _, chunk := range repository.ListChunks(index) {
		result.SizeBytes += chunk.SizeBytes
	}
	return result
}

func formatMegabytes(byteCount uint64) string { return fmt.Sprintf("%.2f MB", float64(byteCount)/1e6) }

func (app *application) newBackupCreateCommand() *cobra.Command {
	var keptCount uint32
	command := &cobra.Command{
		Use:   "create [--repository LOCATION --key FILE]",
		Short: "Back up the whole ledger while it runs",
		Long: `Back up the whole ledger while it runs, and upload what the previous backup lacks or has damaged.
Run it with the configuration of any one ledger node. A restore needs no backup: it is a further copy, for
the loss of every location of the archive. It includes the archive's key.

An s3:// location takes AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY from the
environment, and optionally AWS_REGION and AWS_SESSION_TOKEN.`,
		Example: "  pomona backup create --config ledger-1.toml --repository s3://backups/pomona --key backup.key --keep 48",
		Args:    common.RequireArguments(),
	}
	command.Flags().Uint32Var(&keptCount, "keep", 0,
		"delete what is older than the newest `COUNT` complete backups; 0 deletes none")
	app.bindRepository(command, func(ctx context.Context, target backup.Selection, _ []string) error {
		loaded, err := app.LoadConfig()
		if err != nil {
			return err
		}
		creation, err := backup.Create(ctx, target.Repository, loaded, int(keptCount))
		if err != nil {
			return err
		} else if creation.HistoryLoss != nil {
			return fmt.Errorf("backup %s can be restored, but lacks sealed history: %w", creation.Index.Id, creation.HistoryLoss)
		}
		result := struct {
			backupResult
			UploadedBytes uint64 `json:"uploaded_bytes"`
			DeletedCount  int    `json:"deleted_count"`
		}{newBackupResult(creation.Index), uint64(creation.UploadedBytes), creation.DeletedCount}
		return app.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Backup:\t%s\nSize:\t%s\nUploaded:\t%s\nDeleted backups:\t%d\n",
				result.ID, formatMegabytes(result.SizeBytes), formatMegabytes(result.UploadedBytes), result.DeletedCount)
		})
	})
	return command
}

func (app *application) newBackupListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list [--repository LOCATION --key FILE]",
		Short: "List the archive's epochs and the backups, oldest first",
		Long: `List the epochs of the archive, if LOCATION is one of its locations, and the backups in LOCATION. Each restore
begins an epoch.`,
		Args: common.RequireArguments(),
	}
	app.bindOrigin(command, func(ctx context.Context, origin *backup.Origin, _ []string) error {
		epochs, epochErr := origin.ListEpochs(ctx)
		backups, backupErr := listBackups(ctx, origin.Repository)
		return cmp.Or(app.PrintResult(map[string]any{"epochs": epochs, "backups": backups}, func(writer io.Writer) {
			if len(epochs) > 0 {
				fmt.Fprintln(writer, "EPOCH\tSTATE\tLATEST WRITE\tLOCATIONS")
			}
			for _, epoch := range epochs {
				latestWrite := "-"
				if !epoch.LatestWriteTime.IsZero() {
					latestWrite = epoch.LatestWriteTime.Format(time.RFC3339)
				}
				fmt.Fprintf(writer, "%s\t%s\t%s\t%s\n", cmp.Or(epoch.RestoreID, "first"), epoch.State, latestWrite, strings.Join(epoch.Locations, ", "))
			}
			if len(backups) > 0 || len(epochs) == 0 {
				fmt.Fprintln(writer, "ID\tSTARTED\tSIZE\tPREPARED FROM")
			}
			for _, result := range backups {
				fmt.Fprintf(writer, "%s\t%s\t%s\t%s\n",
					result.ID, result.StartTime.Format(time.RFC3339), formatMegabytes(result.SizeBytes), result.PreparedFrom)
			}
		}), errors.Join(epochErr, backupErr))
	})
	return command
}

// listBackups returns the intact backups, and an error for each damaged one.
func listBackups(ctx context.Context, source repository.Repository) (results []backupResult, err error) {
	results = []backupResult{}
	ids, err := source.ListIDs(ctx)
	for _, id := range ids {
		if index, readErr := source.ReadIndex(ctx, id); readErr == nil {
			results = append(results, newBackupResult(index))
		} else if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return results, err
}

func (app *application) newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [ID] [--repository LOCATION --key FILE]",
		Short: "Check that the archive, or a backup, can be restored",
		Long: `If LOCATION belongs to the archive, replay every group as a restore would, and read each location's own copy of
every object that the restore needs. Otherwise, or with ID, read every object of that backup, by default the newest,
and load each group's state from it.

It changes nothing and needs no cluster. The replay needs as much space as the ledger, in TMPDIR.`,
		Args: common.AllowArgument("ID"),
	}
	lossTime := addLossTimeFlag(command.Flags())
	app.bindOrigin(command, func(ctx context.Context, origin *backup.Origin, arguments []string) error {
		if len(arguments) > 0 || !origin.IsArchiveLocation() {
			return app.verifyBackup(ctx, origin.Repository, strings.Join(arguments, ""))
		}
		// The configuration is optional. With a node's, the archive is compared with what the nodes know.
		loaded, _ := config.Load(app.ConfigPath)
		verification, err := origin.VerifyArchive(ctx, loaded, *lossTime)
		if verification == nil {
			return err
		} else if err != nil {
			return fmt.Errorf("a restore would lose nothing, but these copies are missing or damaged:\n%w", err)
		}
		return app.PrintResult(verification, func(writer io.Writer) {
			fmt.Fprintf(writer, "The archive is intact in %s. It has %s, and ends at %s.\n", strings.Join(verification.Locations, " and "),
				common.FormatCount(verification.PatientCount, "patient"), verification.EndTime.Format(time.RFC3339))
			for _, study := range slices.Sorted(maps.Keys(verification.PinnedVersionsAwaitingSnapshot)) {
				fmt.Fprintf(writer, "It lacks the pinned versions %v of study %s, which version 4 archives with its next snapshot.\n",
					verification.PinnedVersionsAwaitingSnapshot[study], study)
			}
		})
	})
	return command
}

func (app *application) verifyBackup(ctx context.Context, source repository.Repository, id string) error {
	index, err := backup.SelectBackup(ctx, source, id)
	if err != nil {
		return err
	}
	patientCount, err := backup.Verify(ctx, source, index)
	if err != nil {
		return fmt.Errorf("backup %s: %w", index.Id, err)
	}
	result := struct {
		backupResult
		PatientCount uint64 `json:"patient_count"`
	}{newBackupResult(index), patientCount}
	return app.PrintResult(result, func(writer io.Writer) {
		fmt.Fprintf(writer, "Backup %s is intact, and has %s.\n", index.Id, common.FormatCount(patientCount, "patient"))
	})
}
