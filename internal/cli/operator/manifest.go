package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func (app *application) newManifestCommand() *cobra.Command {
	return common.NewGroupCommand("manifest", "Change who belongs to the consortium", app.newManifestDraftCommand(), app.newManifestShowCommand(),
		app.newManifestSignCommand(), app.newManifestPublishCommand(), app.newManifestPinCommand())
}

// draftSummary is the JSON form of a draft or a manifest.
type draftSummary struct {
	DeploymentID  identity.DeploymentID  `json:"deployment_id"`
	TokenEncoding identity.TokenEncoding `json:"token_encoding"`
	Sequence      uint64                 `json:"sequence"`
	Digest        identity.Digest        `json:"digest"`
	DraftTime     time.Time              `json:"draft_time,omitzero"`
	Changes       []identity.Change      `json:"changes"`
	Signers       []string               `json:"signers"`
	IsSigned      bool                   `json:"has_quorum"`
}

func (app *application) printDraft(draft *identity.Draft) error {
	quorumErr := draft.CheckQuorums()
	summary := draftSummary{
		draft.DeploymentID,
		draft.TokenEncoding,
		draft.Sequence,
		draft.ComputeDigest(),
		draft.DraftTime,
		draft.ListChanges(),
		[]string{},
		quorumErr == nil,
	}
	for _, signature := range draft.Signatures {
		summary.Signers = append(summary.Signers, signature.Trustee)
	}
	return app.PrintResult(summary, func(writer io.Writer) {
		fmt.Fprintf(writer, "Manifest %d of deployment %s, with %s tokens", draft.Sequence, draft.DeploymentID, draft.TokenEncoding)
		if draft.Previous != nil {
			fmt.Fprintf(writer, ", drafted %s", draft.DraftTime.UTC().Format(time.RFC3339))
		}
		fmt.Fprint(writer, "\n\n")
		for _, change := range summary.Changes {
			fmt.Fprintf(writer, "  %s\t%s\t%s\n", change.Action, change.Party, change.Detail)
		}
		fmt.Fprintf(writer, "\nDigest: %s\n", summary.Digest)
		if quorumErr != nil {
			fmt.Fprintf(writer, "Not yet valid: %v.\n", quorumErr)
		} else {
			fmt.Fprintf(writer, "Signed by %s.\n", strings.Join(summary.Signers, ", "))
		}
	})
}

func (app *application) newManifestShowCommand() *cobra.Command {
	var sequence uint64
	command := &cobra.Command{
		Use:   "show [FILE]",
		Short: "Show what a draft or a manifest changes, its digest and its signatures",
		Long: `Show what a draft or a manifest changes, its digest and its signatures. Without FILE, show the configuration's
manifest, after bringing it up to date from the ledger. It fails if the ledger has an earlier one.`,
		Args: cobra.MaximumNArgs(1),
	}
	printSelected := func(draft *identity.Draft) error {
		if sequence == 0 || sequence == draft.Sequence {
			return app.printDraft(draft)
		}
		for manifest := range draft.Previous.IterateChain() {
			if manifest.Sequence == sequence {
				return app.printDraft(manifest.ToDraft())
			}
		}
		return common.NewUsageError("--sequence is %d, expected 1 to %d", sequence, draft.Sequence)
	}
	command.RunE = func(command *cobra.Command, paths []string) error {
		if len(paths) == 0 {
			return app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
				// A session opens without the ledger too, and its manifest may then be out of date.
				response, err := session.GetManifest(ctx, &pomonav1.GetManifestRequest{KnownSequence: session.Manifest.Sequence})
				if err != nil {
					return err
				}
				if response.Sequence < session.Manifest.Sequence {
					return fmt.Errorf("the configuration has manifest %d, but the ledger uses manifest %d: publish the configuration's file",
						session.Manifest.Sequence, response.Sequence)
				}
				return printSelected(session.Manifest.ToDraft())
			})(command, paths)
		}
		draft, err := readDraft(paths...)
		if err != nil {
			return err
		}
		return printSelected(draft)
	}
	command.Flags().Uint64Var(&sequence, "sequence", 0, "show the earlier manifest with this `NUMBER`")
	return command
}

func checkDigestFlag(text string, actual identity.Digest) error {
	var expected identity.Digest
	if err := expected.UnmarshalText([]byte(strings.TrimSpace(text))); err != nil {
		return common.NewUsageError("--%v", err)
	}
	if expected != actual {
		return errors.New("--digest is not this file's digest: compare what you reviewed with 'pomona manifest show FILE'")
	}
	return nil
}

func (app *application) newManifestSignCommand() *cobra.Command {
	var keyPath, manifestPath, digestText string
	var isAbandoning, replacesLedger bool
	command := &cobra.Command{
		Use:   "sign FILE --key FILE --digest DIGEST",
		Short: "Add a trustee's signature to a draft",
		Long: `Add a trustee's signature to the draft in FILE. Review it first with 'pomona manifest show FILE', and confirm each
new fingerprint with its owner. The draft must directly follow your own pinned manifest, unless it is the first.

The key's .signed file remembers the last draft, because signing two with the same number could split the consortium.`,
		Example: "  pomona manifest sign draft.json --key trustee-manifest.key --manifest manifest.json --digest 9f86...",
		Args:    common.RequireArguments("FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			draft, err := readDraft(arguments[0])
			if err != nil {
				return err
			}
			if err := checkDigestFlag(digestText, draft.ComputeDigest()); err != nil {
				return err
			}
			if err := cmp.Or(draft.CheckDraftAge(time.Now()), checkLedgerReplacement(draft, replacesLedger)); err != nil {
				return err
			}
			if draft.Previous != nil {
				pinned, err := app.LoadManifest(manifestPath)
				if err != nil {
					return err
				}
				if pinned.GetDigest() != draft.PreviousDigest {
					err := fmt.Errorf("the draft follows manifest %d with digest %s, but the pinned one is %d with digest %s",
						draft.Previous.Sequence, draft.PreviousDigest, pinned.Sequence, pinned.GetDigest())
					if pinned.Sequence < draft.Previous.Sequence {
						return fmt.Errorf("%w: update it from the ledger with 'pomona manifest show --config FILE'", err)
					}
					return err
				}
			}
			keys, err := common.ParseKeyFile(keyPath, identity.ParseTrusteeKeys)
			if err != nil {
				return err
			}
			if _, err := draft.AddSignature(keys); err != nil {
				return fmt.Errorf("--key %s: %w", keyPath, err)
			}
			if err := recordSignature(keyPath, draft, isAbandoning); err != nil {
				return err
			}
			if err := config.WriteSyncedFile(arguments[0], draft.EncodeJSON(), common.PublicFileMode); err != nil {
				return err
			}
			return app.printDraft(draft)
		},
	}
	command.Flags().StringVar(&keyPath, "key", "", "`FILE` with the trustee's keys")
	command.Flags().StringVar(&digestText, "digest", "", "`DIGEST` of the reviewed draft")
	command.Flags().BoolVar(&isAbandoning, "abandon-previous", false,
		"sign although this key signed another draft with this number, which never got a quorum or is over 7 days old")
	command.Flags().BoolVar(&replacesLedger, "replace-ledger", false,
		"sign although the draft names another ledger than its predecessor, whose ledger is destroyed and never charged a patient")
	common.AddManifestFlag(command, &manifestPath)
	common.RequireFlags(command, "key", "digest")
	return command
}

// recordSignature must succeed before a signature leaves the process. Any two quorums share an
// honest trustee, so no two manifests with one sequence can then be valid. The record is beside the
// key's real file, whichever symbolic link names it.
func recordSignature(keyPath string, draft *identity.Draft, isAbandoning bool) error {
	targetPath, err := filepath.EvalSymlinks(keyPath)
	if err != nil {
		return err
	}
	lock, err := config.LockDirectory(filepath.Dir(targetPath))
	if err != nil {
		return err
	}
	defer lock.Close()
	record := fmt.Sprintf(signatureRecordFormat, draft.Sequence, draft.ComputeDigest())
	if !isAbandoning {
		// Cluster version 2's command left its record beside the link.
		for _, path := range []string{targetPath, keyPath} {
			if err := checkSignatureRecord(path+".signed", record, draft.Sequence); err != nil {
				return err
			}
		}
	}
	return config.WriteSyncedFile(targetPath+".signed", []byte(record), common.PrivateFileMode)
}

// signatureRecordFormat has the format version, the sequence and the digest.
const signatureRecordFormat = "1 %d %s\n"

func checkSignatureRecord(path, record string, sequence uint64) error {
	previous, err := config.ReadBoundedFile(path, common.MaxKeyFileBytes)
	if errors.Is(err, fs.ErrNotExist) || string(previous) == record {
		return nil
	}
	var signedSequence uint64
	var digest string
	if err == nil {
		_, err = fmt.Sscanf(string(previous), signatureRecordFormat, &signedSequence, &digest)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if signedSequence >= sequence {
		return fmt.Errorf(
			"this key has signed another draft, number %d with digest %s: pass --abandon-previous only if that one cannot be published",
			signedSequence, digest,
		)
	}
	return nil
}

func readSignedManifest(paths []string) (*identity.Manifest, error) {
	draft, err := readDraft(paths...)
	if err != nil {
		return nil, err
	}
	return draft.ToManifest()
}

func (app *application) newManifestPublishCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "publish FILE...",
		Short: "Put a signed draft into force",
		Long: `Put a signed draft into force. Several FILEs are copies of one draft, whose signatures are merged. Every running
process adopts it within a few seconds. The command can be repeated.`,
		Args: requireFiles,
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, paths []string) error {
			manifest, err := readSignedManifest(paths)
			if err != nil {
				return err
			}
			loaded, err := app.LoadConfig()
			if err != nil {
				return err
			}
			response, err := session.PublishManifest(ctx, &pomonav1.PublishManifestRequest{Manifest: manifest.EncodeJSON()})
			if err != nil {
				return err
			}
			if nodeIDs := response.GetUnconfirmedNodeIds(); len(nodeIDs) > 0 {
				slog.Warn("some ledger nodes did not confirm the manifest, and will fetch it when they are reachable", "node_ids", nodeIDs)
			}
			if err := loaded.AdoptManifest(manifest); err != nil {
				return fmt.Errorf("the manifest is published, but: %w", err)
			}
			return app.PrintResult(map[string]any{"sequence": manifest.Sequence, "digest": manifest.GetDigest()}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Published manifest %d, with digest %s.\n", manifest.Sequence, manifest.GetDigest())
			})
		}),
	}
}

func (app *application) newManifestPinCommand() *cobra.Command {
	var manifestPath, digestText string
	var isInForce bool
	command := &cobra.Command{
		Use:   "pin FILE... --manifest FILE",
		Short: "Trust a signed manifest, without asking the ledger",
		Long: `Write a signed manifest to the file that --manifest names, without asking the ledger. Several FILEs are copies
of one draft, whose signatures are merged. A running process reloads its manifest within two seconds.

An existing file is replaced only by a descendant. A new one needs --digest, which you must get from the
other hospitals, and not only from the operator.

A descendant that was drafted over 7 days ago needs --in-force. If it came into force only now, the audit log
of the days since would never verify again. On the file of a ledger node, an aggregator or 'pomona init',
so does one that removes a trustee whom a charged round may need, that names another ledger, or that revokes by
name that ledger node or a majority of a group.`,
		Args: requireFiles,
		RunE: func(_ *cobra.Command, paths []string) error {
			offered, err := readSignedManifest(paths)
			if err != nil {
				return err
			}
			switch existing, err := config.ReadManifest(manifestPath); {
			case errors.Is(err, fs.ErrNotExist) && digestText == "":
				return common.NewUsageError("--digest is missing, and %s does not exist yet: get the digest from the other hospitals",
					manifestPath)
			case err == nil && !isInForce:
				if err := checkPin(manifestPath, existing, offered); err != nil {
					return fmt.Errorf("%w; or pass --in-force if the consortium already uses it, or the ledger is to be restored", err)
				}
			}
			if digestText != "" {
				if err := checkDigestFlag(digestText, offered.GetDigest()); err != nil {
					return err
				}
			}
			pinned, err := config.PinManifest(manifestPath, offered)
			if err != nil {
				return err
			}
			return app.PrintResult(map[string]any{"sequence": pinned.Sequence, "digest": pinned.GetDigest()}, func(writer io.Writer) {
				fmt.Fprintf(writer, "%s has manifest %d, with digest %s.\n", manifestPath, pinned.Sequence, pinned.GetDigest())
			})
		},
	}
	command.Flags().StringVar(&manifestPath, "manifest", "", "the pinned manifest's `FILE`")
	command.Flags().StringVar(&digestText, "digest", "", "`DIGEST` of the manifest, as the other hospitals state it")
	command.Flags().BoolVar(&isInForce, "in-force", false, "the consortium already uses the manifest, so skip the checks of its age, trustees, ledger and revocations")
	common.RequireFlags(command, "manifest")
	return command
}
