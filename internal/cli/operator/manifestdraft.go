package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

type draftOptions struct {
	outputPath, manifestPath, tokenEncoding string
	isFirst, namesLedger, replacesLedger    bool
	removedParties, revokedTargets          []string
}

func (app *application) newManifestDraftCommand() *cobra.Command {
	var options draftOptions
	command := &cobra.Command{
		Use:   "draft [ENTRY...] --out FILE",
		Short: "Propose the next manifest",
		Long: `Propose the next manifest. Each ENTRY is a .json file from 'pomona key create'. It adds that party, or replaces
the authority or the addresses of the party that has its name. A draft must be published within 7 days.
Without --manifest, it first brings the configuration's manifest up to date, if the ledger answers within 2 s.

A new ledger serves nobody until a manifest names it. --name-ledger asks the configuration's ledger for its ID.`,
		Example: `  pomona manifest draft --first operator/ca.json north/*.json south/*.json east/*.json west/*.json --out draft.json
  pomona manifest draft --name-ledger --out draft.json
  pomona manifest draft lake/trustee-manifest.json --remove trustee/west/west-1 --out draft.json
  pomona manifest draft --revoke client/north/cardiology --revoke stolen.crt --out draft.json`,
		RunE: func(command *cobra.Command, entryPaths []string) error {
			draft := identity.NewFirstDraft(identity.TokenEncoding(options.tokenEncoding))
			if !options.isFirst {
				if command.Flags().Changed("token-encoding") {
					return common.NewUsageError("--token-encoding requires --first, because it cannot change")
				}
				current, err := app.loadCurrentManifest(command.Context(), options.manifestPath)
				if err != nil {
					return err
				}
				draft = current.DraftSuccessor(time.Now())
			}
			if err := options.applyChanges(draft, entryPaths); err != nil {
				return err
			}
			if options.namesLedger || options.replacesLedger {
				if err := app.nameLedger(command.Context(), draft); err != nil {
					return err
				}
			}
			if err := checkLedgerReplacement(draft, options.replacesLedger); err != nil {
				return err
			}
			if err := validateDraft(draft); err != nil {
				return err
			}
			if len(draft.ListChanges()) == 0 {
				if options.namesLedger || options.replacesLedger {
					return fmt.Errorf("the draft changes nothing: manifest %d already names ledger %s", draft.Previous.Sequence, draft.GetLedgerID())
				}
				return errors.New("the draft changes nothing: pass a new ENTRY, --remove or --revoke")
			}
			if err := checkDraftOutput(options.outputPath); err != nil {
				return err
			}
			if err := config.WriteSyncedFile(options.outputPath, draft.EncodeJSON(), common.PublicFileMode); err != nil {
				return err
			}
			return app.printDraft(draft)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.outputPath, "out", "", "`FILE` for the draft")
	flags.BoolVar(&options.isFirst, "first", false, "start a new deployment")
	flags.StringVar(&options.tokenEncoding, "token-encoding", string(identity.TokenEncodingHex),
		"with --first, the `ENCODING` of patient tokens: hex or base64")
	flags.StringSliceVar(&options.removedParties, "remove", nil, "remove the `PARTY` hospital/NAME or trustee/HOSPITAL/NAME")
	flags.StringArrayVar(&options.revokedTargets, "revoke", nil,
		"refuse every certificate of a principal, or only the key of a certificate if `TARGET` ends in .crt")
	flags.BoolVar(&options.namesLedger, "name-ledger", false, "name the configuration's ledger as the only one that may serve")
	flags.BoolVar(&options.replacesLedger, "replace-ledger", false, "like --name-ledger, in place of a destroyed ledger that never charged a patient")
	common.AddManifestFlag(command, &options.manifestPath)
	common.RequireFlags(command, "out")
	for _, name := range []string{"manifest", "remove", "revoke", "name-ledger", "replace-ledger"} {
		command.MarkFlagsMutuallyExclusive("first", name)
	}
	return command
}

// loadCurrentManifest is loadManifest, but first updates the manifest of a configuration with which it can call the ledger.
func (app *application) loadCurrentManifest(ctx context.Context, path string) (*identity.Manifest, error) {
	if path == "" {
		if loaded, err := app.LoadConfig(); err == nil {
			common.ConnectAndUpdateManifest(ctx, loaded)
			return loaded.Identity.GetManifest(), nil
		}
	}
	return app.LoadManifest(path)
}

// checkDraftOutput allows a draft to replace only an empty file or a draft without signatures.
func checkDraftOutput(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	description := "exists and is not a draft"
	if info.Mode().IsRegular() {
		draft, err := config.ParseFile(path, identity.MaxManifestBytes, identity.ParseDraft)
		switch {
		case info.Size() == 0 || (err == nil && len(draft.Signatures) == 0):
			return nil
		case err != nil:
		case draft.CheckQuorums() == nil:
			description = "is a signed manifest"
		default:
			description = "is a draft that has signatures"
		}
	}
	return fmt.Errorf("--out %s %s, expected a new file or an unsigned draft", path, description)
}

func (options draftOptions) applyChanges(draft *identity.Draft, entryPaths []string) error {
	for _, party := range options.removedParties {
		if err := draft.RemoveParty(party); err != nil {
			return fmt.Errorf("--remove: %w", err)
		}
	}
	pathsByParty := map[string]string{}
	for _, path := range entryPaths {
		entry, err := common.ParseKeyFile(path, parseEntry)
		if err != nil {
			return err
		}
		if err := draft.AddEntry(entry); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		party, _ := entry.DescribeEntry()
		if otherPath, found := pathsByParty[party]; found {
			return fmt.Errorf("%s and %s are both entries of %.200q, expected one", otherPath, path, party)
		}
		pathsByParty[party] = path
	}
	for _, target := range options.revokedTargets {
		revocation, err := parseRevocation(draft.Previous, target)
		if err != nil {
			return fmt.Errorf("--revoke: %w", err)
		}
		draft.AddRevocation(revocation)
	}
	return nil
}

func parseEntry(data []byte) (entry identity.Entry, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&entry); err != nil {
		return entry, fmt.Errorf("not an entry from 'pomona key create': %w", err)
	}
	if offset := decoder.InputOffset(); len(bytes.TrimSpace(data[offset:])) > 0 {
		return entry, fmt.Errorf("data follows the entry at byte %d: pass each entry in a file of its own", offset)
	}
	return entry, nil
}

func parseRevocation(current *identity.Manifest, target string) (identity.Revocation, error) {
	if strings.HasSuffix(strings.ToLower(target), ".crt") {
		certificate, err := common.ParseKeyFile(target, current.ParseRequest)
		if err != nil {
			return identity.Revocation{}, err
		}
		return identity.Revocation{Principal: certificate.Principal.String(), Key: certificate.PublicKey}, nil
	}
	principal, err := identity.ParsePrincipal(target)
	if err != nil {
		return identity.Revocation{}, err
	}
	if principal.Role == identity.RoleTrustee {
		return identity.Revocation{}, fmt.Errorf(
			"%s would keep its share of every round: replace it with --remove and a new ENTRY, or revoke only its .crt file", principal)
	}
	if _, found := current.FindHospital(principal.Hospital); !found && principal.Hospital != "" {
		return identity.Revocation{}, fmt.Errorf("hospital %q is not in the manifest", principal.Hospital)
	}
	return identity.Revocation{Principal: principal.String()}, nil
}

// validateDraft adds the protocol's limit, so that nobody signs a committee that cannot run rounds.
func validateDraft(draft *identity.Draft) error {
	if len(draft.OperatorCA) == 0 {
		return errors.New("the draft has no operator, expected the ENTRY from 'pomona key create operator'")
	}
	if len(draft.Trustees) > identity.MaxTrusteeCount {
		return fmt.Errorf("trustee count is %d, expected at most %d", len(draft.Trustees), identity.MaxTrusteeCount)
	}
	return draft.Validate()
}

// readDraft merges the signatures of copies of one draft, and validates it.
func readDraft(paths ...string) (merged *identity.Draft, err error) {
	for _, path := range paths {
		draft, err := config.ParseFile(path, identity.MaxManifestBytes, identity.ParseDraft)
		if err != nil {
			return nil, err
		}
		if err = validateDraft(draft); err == nil && merged != nil {
			err = draft.MergeSignatures(merged)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		merged = draft
	}
	return merged, nil
}
