package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func (app *application) newKeyCommand() *cobra.Command {
	var directory string
	var addresses []string
	create := &cobra.Command{
		Use:   "create PARTY --dir DIRECTORY",
		Short: "Generate the key of an authority or a trustee, and its public entry for the manifest",
		Long: `Generate the key of an authority or a trustee, and its public entry for the manifest. PARTY is one of:

  operator                writes ca.key and ca.json
  hospital/NAME           writes ca.key and ca.json
  trustee/HOSPITAL/NAME   writes trustee-manifest.key and trustee-manifest.json

Keep the .key file, and send the .json file to whoever drafts the manifest. No key is ever overwritten.`,
		Example: "  pomona key create trustee/north/north-1 --address trustee.north.example:7402 --dir north",
		Args:    common.RequireArguments("PARTY"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			stem, keyPEM, entry, err := generatePartyKey(arguments[0], addresses)
			if err != nil {
				return common.NewUsageError("%w", err)
			}
			if err := config.CreatePrivateDirectory(directory); err != nil {
				return fmt.Errorf("--dir: %w", err)
			}
			lock, err := config.LockDirectory(directory)
			if err != nil {
				return err
			}
			defer lock.Close()
			keyPath, entryPath := filepath.Join(directory, stem+".key"), filepath.Join(directory, stem+".json")
			if !config.IsMissingFile(keyPath) {
				return fmt.Errorf("%s exists, expected a directory without it", keyPath)
			}
			entryJSON, err := json.MarshalIndent(entry, "", "  ")
			if err != nil {
				return err
			}
			if err := config.WriteSyncedFile(entryPath, append(entryJSON, '\n'), common.PublicFileMode); err != nil {
				return err
			}
			if err := config.WriteSyncedFile(keyPath, keyPEM, common.PrivateFileMode); err != nil {
				return err
			}
			party, detail := entry.DescribeEntry()
			return app.PrintResult(
				map[string]string{"party": party, "detail": detail, "key": keyPath, "entry": entryPath},
				func(writer io.Writer) {
					fmt.Fprintf(writer, "Created %s: %s\nKeep %s, and send %s to whoever drafts the manifest.\n",
						party, detail, keyPath, entryPath)
				},
			)
		},
	}
	create.Flags().StringVar(&directory, "dir", "", "`DIRECTORY` for the files")
	create.Flags().StringSliceVar(&addresses, "address", nil,
		"for a trustee, the `HOST:PORT` that aggregators dial; repeat it for several processes")
	common.RequireFlags(create, "dir")
	return common.NewGroupCommand("key", "Generate a party's own keys", create)
}

func generatePartyKey(party string, addresses []string) (stem string, keyPEM []byte, entry identity.Entry, err error) {
	role, hospital, hasHospital := strings.Cut(party, "/")
	switch {
	case identity.Role(role) == identity.RoleTrustee:
		principal, err := identity.ParsePrincipal(party)
		if len(addresses) == 0 {
			err = errors.Join(err, errors.New("--address is missing, and a trustee requires it"))
		}
		for _, address := range addresses {
			err = errors.Join(err, identity.ValidateAddress("--address", address))
		}
		keys := identity.GenerateTrusteeKeys()
		return common.TrusteeKeyName, keys.EncodePEM(), identity.Entry{
			Trustee: new(keys.ToEntry(principal.Name, principal.Hospital, addresses...)),
		}, err
	case len(addresses) > 0:
		return "", nil, entry, errors.New("--address applies only to a trustee")
	case (identity.Role(role) == identity.RoleOperator && !hasHospital) || (identity.Role(role) == identity.RoleHospital && hospital != ""):
		authority, err := identity.NewAuthority(identity.DeploymentID{}, hospital)
		if err != nil {
			return "", nil, entry, err
		}
		return "ca", authority.EncodePrivateKeyPEM(), authority.ToEntry(), nil
	}
	return "", nil, entry, fmt.Errorf("PARTY is %.200q, expected operator, hospital/NAME or trustee/HOSPITAL/NAME", party)
}
