package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const maxBackupKeyBytes = 4096

func (app *application) newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Copy the running ledger to an encrypted repository, and verify the copies",
		app.newBackupKeygenCommand(), app.newBackupCreateCommand(), app.newBackupListCommand(),
		app.newBackupVerifyCommand())
}

// bindRepository adds the flags that name a repository to command, and makes run its action.
func bindRepository(command *cobra.Command, run func(context.Context, repository.Repository, []string) error) {
	var location, keyPath string
	command.Flags().StringVar(&location, "repository", "", "`LOCATION` of the backups: a directory or s3://BUCKET/PREFIX")
	command.Flags().StringVar(&keyPath, "key", "", "`FILE` that 'pomona backup keygen' wrote")
	requireFlags(command, "repository", "key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := objectstore.Open(location)
		if err != nil {
			return newUsageError("--repository: %w", err)
		}
		key, err := config.ParseFile(keyPath, maxBackupKeyBytes, repository.ParseKey)
		if err != nil {
			return fmt.Errorf("--key: %w", err)
		}
		return run(command.Context(), repository.Repository{Store: store, Key: key}, arguments)
	}
}

func (app *application) newBackupKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Create the key that encrypts a repository",
		Args:  requireArguments("FILE"),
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
			return app.printResult(map[string]string{"key_file": path}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Wrote %s. Keep a copy away from the cluster: no backup can be read without it.\n", path)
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
		Use:   "create --repository LOCATION --key FILE",
		Short: "Back up the whole ledger while it runs",
		Long: `Back up the whole ledger while it runs, and upload what the previous backup lacks or has damaged.
Run it with the configuration of any one ledger node.

An s3:// location takes AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY from the
environment, and optionally AWS_REGION and AWS_SESSION_TOKEN.`,
		Example: "  pomona backup create --config ledger-1.toml --repository s3://backups/pomona --key backup.key --keep 48",
		Args:    requireArguments(),
	}
	command.Flags().Uint32Var(&keptCount, "keep", 0,
		"delete what is older than the newest `COUNT` complete backups; 0 deletes none")
	bindRepository(command, func(ctx context.Context, target repository.Repository, _ []string) error {
		loaded, err := app.loadConfig()
		if err != nil {
			return err
		}
		creation, err := backup.Create(ctx, target, loaded, int(keptCount))
		if err != nil {
			return err
		}
		result := struct {
			backupResult
			UploadedBytes uint64 `json:"uploaded_bytes"`
			DeletedCount  int    `json:"deleted_count"`
		}{newBackupResult(creation.Index), uint64(creation.UploadedBytes), creation.DeletedCount}
		return app.printResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Backup:\t%s\nSize:\t%s\nUploaded:\t%s\nDeleted backups:\t%d\n",
				result.ID, formatMegabytes(result.SizeBytes), formatMegabytes(result.UploadedBytes), result.DeletedCount)
		})
	})
	return command
}

func (app *application) newBackupListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list --repository LOCATION --key FILE",
		Short: "List the backups and prepared restores, oldest first",
		Args:  requireArguments(),
	}
	bindRepository(command, func(ctx context.Context, source repository.Repository, _ []string) error {
		ids, err := source.ListIDs(ctx)
		if err != nil {
			return err
		}
		results := []backupResult{}
		var damageErr error
		for _, id := range ids {
			switch index, err := source.ReadIndex(ctx, id); {
			case err == nil:
				results = append(results, newBackupResult(index))
			case errors.Is(err, repository.ErrCorrupt):
				damageErr = errors.Join(damageErr, err)
			case !repository.IsDamage(err):
				return err
			}
		}
		return cmp.Or(app.printResult(map[string]any{"backups": results}, func(writer io.Writer) {
			fmt.Fprintln(writer, "ID\tSTARTED\tSIZE\tPREPARED FROM")
			for _, result := range results {
				fmt.Fprintf(writer, "%s\t%s\t%s\t%s\n",
					result.ID, result.StartTime.Format(time.RFC3339), formatMegabytes(result.SizeBytes), result.PreparedFrom)
			}
		}), damageErr)
	})
	return command
}

func (app *application) newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [ID] --repository LOCATION --key FILE",
		Short: "Check that a backup is complete and unchanged",
		Long: `Read, decrypt and authenticate every object of a backup, by default the newest, and load each group's
state from it. It needs no cluster or configuration.`,
		Args: allowArgument("ID"),
	}
	bindRepository(command, func(ctx context.Context, source repository.Repository, arguments []string) error {
		index, err := backup.SelectBackup(ctx, source, strings.Join(arguments, ""))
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
		return app.printResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Backup %s is intact, and has %s.\n", index.Id, formatCount(patientCount, "patient"))
		})
	})
	return command
}
