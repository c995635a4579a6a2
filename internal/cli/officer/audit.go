package officer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const maxReceiptBytes = 1 << 20

func (app *application) newAuditCommand() *cobra.Command {
	return common.NewGroupCommand("audit", "Verify the log of all decisions and models' receipts, and read the access log",
		app.newAuditExportCommand(), app.newAuditVerifyCommand(), app.newReceiptCommand(), app.newVerifyReceiptCommand(),
		app.newAuditAccessCommand())
}

func (app *application) newAuditExportCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "export",
		Short:   "Print the audit log as JSON Lines",
		Example: "  pomona audit export > audit.jsonl",
		Args:    common.RequireArguments(),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
			writer := bufio.NewWriter(app.Stdout)
			if err := audit.FetchLog(
				ctx, session, func(line *pomonav1.AuditLine) error { return audit.WriteJSONLine(writer, line) },
			); err != nil {
				return err
			}
			return writer.Flush()
		}),
	}
}

func (app *application) newAuditVerifyCommand() *cobra.Command {
	var manifestPath string
	var isLive, isFull bool
	command := &cobra.Command{
		Use:   "verify [FILE]",
		Short: "Verify the cluster's audit log, or an exported copy",
		Long: `Verify the cluster's audit log, or an exported copy. It fails if a record was changed, removed, added or
moved, if a round lacks the trustees' signatures, or if a model was released without its charge.

For a cluster with 100,000 records or more, it keeps a checkpoint in the user's cache directory. The next run
verifies only the later records, and that they continue the checkpoint's hash chains.`,
		Example: `  pomona audit verify
  pomona audit verify audit.jsonl --manifest manifest.json
  pomona audit verify audit.jsonl --live`,
		Args: common.AllowArgument("FILE"),
	}
	verifyLog := func(ctx context.Context, session *common.Session, arguments []string) error {
		manifest, err := app.LoadManifest(manifestPath)
		if err == nil && session != nil {
			manifest, err = manifest.SelectNewer(session.Manifest)
		}
		if err != nil {
			return err
		}
		var summary audit.Summary
		conclusion := "The cluster's log is intact."
		if len(arguments) == 0 {
			var isRehearsal bool
			if isRehearsal, err = checkIsRehearsal(ctx, session); err != nil {
				return err
			} else if isRehearsal {
				conclusion = "The rehearsal's log is intact. It is not production's, and was not compared with the checkpoint."
			}
			summary, err = app.verifyClusterLog(ctx, session, manifest, isFull, isRehearsal)
		} else {
			var copyVerifier *audit.Verifier
			if copyVerifier, summary, err = verifyAuditFile(arguments[0], manifest); err != nil {
				return err
			}
			if !isLive {
				return app.printAuditSummary("The copy is intact.", summary)
			}
			conclusion = "The cluster's log is intact, and continues the copy."
			summary, err = copyVerifier.VerifyContinuation(ctx, session, func(visit audit.VisitFunc) error {
				return readAuditFile(arguments[0], visit)
			})
		}
		if err == nil {
			err = summary.CheckAccess(session.Principal.Role)
		}
		if err != nil {
			return err
		}
		return app.printAuditSummary(conclusion, summary)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 1 && !isLive {
			return verifyLog(command.Context(), nil, arguments)
		}
		return app.RunWithSession(verifyLog)(command, arguments)
	}
	common.AddManifestFlag(command, &manifestPath)
	command.Flags().BoolVar(&isFull, "full", false, "read the cluster's whole log again, and replace the checkpoint")
	command.Flags().BoolVar(&isLive, "live", false, "also verify the cluster's log, and that it continues FILE")
	return command
}

func readAuditFile(path string, visit audit.VisitFunc) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := audit.ReadLog(file, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func verifyAuditFile(path string, manifest *identity.Manifest) (*audit.Verifier, audit.Summary, error) {
	verifier := audit.NewVerifier(manifest)
	if err := readAuditFile(path, verifier.VerifyLine); err != nil {
		return nil, audit.Summary{}, err
	}
	summary, err := verifier.Finish()
	if err != nil {
		return nil, audit.Summary{}, fmt.Errorf("%s: %w", path, err)
	}
	return verifier, summary, nil
}

func (app *application) printAuditSummary(conclusion string, summary audit.Summary) error {
	return app.PrintResult(summary, func(writer io.Writer) {
		fmt.Fprintf(writer, "%s\nRecords:\t%d\nCharged rounds:\t%d\nReleased models:\t%d\nCharged transactions:\t%d\n",
			conclusion, summary.RecordCount, summary.ChargedRoundCount, summary.ReleasedModelCount, summary.ChargedTransactionCount)
		if summary.ResumedCount > 0 {
			fmt.Fprintf(writer, "Verified earlier:\t%d records, which --full reads again\n", summary.ResumedCount)
		}
		if summary.RestoreCount > 0 {
			fmt.Fprintf(writer, "Restores:\t%d, each of which may have lost the records before it\n", summary.RestoreCount)
		}
		if summary.RestrictedCount > 0 {
			fmt.Fprintf(writer, "Not verified:\t%d earlier records, which only auditors read\n", summary.RestrictedCount)
		}
	})
}

func (app *application) newReceiptCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "receipt STUDY VERSION",
		Short:   "Print the signed receipt of a model version",
		Example: "  pomona audit receipt heart 12 > heart-12.receipt.json",
		Args:    common.RequireArguments("STUDY", "VERSION"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			version, err := common.ParseVersionArgument(arguments[1])
			if err != nil {
				return err
			}
			response, err := session.GetReceipt(ctx, &pomonav1.GetReceiptRequest{Study: arguments[0], Version: version})
			if err != nil {
				return err
			}
			return audit.WriteJSONLine(app.Stdout, response.GetReceipt())
		}),
	}
}

func (app *application) newVerifyReceiptCommand() *cobra.Command {
	var manifestPath, modelPath string
	command := &cobra.Command{
		Use:     "verify-receipt FILE",
		Short:   "Verify a receipt, and that it belongs to a model file, without the cluster",
		Example: "  pomona audit verify-receipt heart-12.receipt.json --model heart-12.safetensors --manifest manifest.json",
		Args:    common.RequireArguments("FILE"),
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		manifest, err := app.LoadManifest(manifestPath)
		if err != nil {
			return err
		}
		encoded, err := config.ReadBoundedFile(arguments[0], maxReceiptBytes)
		if err != nil {
			return err
		}
		receipt, err := audit.VerifyReceipt(encoded, manifest)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if modelPath != "" {
			if err := checkFileHash(modelPath, receipt.GetModelSha256()); err != nil {
				return err
			}
		}
		study, version, modelHash := receipt.GetAttempt().GetStudy(), receipt.GetAttempt().GetRound(),
			hex.EncodeToString(receipt.GetModelSha256())
		return app.PrintResult(map[string]any{"study": study, "version": version, "sha256": modelHash}, func(writer io.Writer) {
			fmt.Fprintf(writer, "Version %d of study %s, with SHA-256 %s, was released after its round was charged.\n",
				version, study, modelHash)
		})
	}
	common.AddManifestFlag(command, &manifestPath)
	command.Flags().StringVar(&modelPath, "model", "", "safetensors `FILE` that must have the receipt's hash")
	return command
}

func checkFileHash(path string, expectedSHA256 []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if !bytes.Equal(hash.Sum(nil), expectedSHA256) {
		return fmt.Errorf("%s has SHA-256 %x, and the receipt has %x", path, hash.Sum(nil), expectedSHA256)
	}
	return nil
}
