package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func (app *application) newAgentInitCommand() *cobra.Command {
	var directory, accountDirectory, privateKeyPath string
	command := &cobra.Command{
		Use:   "init NAME --dir DIRECTORY --ca-key FILE",
		Short: "Certify a training client, and write its configuration",
		Long: `Certify a training client with the hospital's CA, and write DIRECTORY/agent.toml with its key, certificate
and manifest. The manifest, ledger addresses and proxy come from the hospital's own configuration.

Repeat the command to replace the key and the certificate, which a running agent reloads. It keeps
agent.toml, the approvals and the account.`,
		Example: "  pomona agent init cardiology --config hospital.toml --ca-key ca.key --dir agent",
		Args:    requireArguments("NAME"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			hospital, err := app.loadRoleConfig(identity.RoleHospital)
			if err != nil {
				return err
			}
			authority, err := readAuthority(hospital.Identity.GetManifest(), privateKeyPath)
			if err != nil {
				return err
			}
			principal := identity.Principal{
				Role:     identity.RoleClient,
				Hospital: hospital.Identity.GetPrincipal().Hospital,
				Name:     arguments[0],
			}
			credential, err := authority.IssueCredential(principal, identity.IssueOptions{})
			if err != nil {
				return err
			}
			path, err := writeAgentDirectory(directory, accountDirectory, hospital, credential)
			if err != nil {
				return err
			}
			return app.printResult(map[string]string{"principal": principal.String(), "config": path}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Certified %s.\n", principal)
				fmt.Fprintf(writer, "Start it: pomona agent --config %s\n", quoteShellWord(path))
				fmt.Fprintf(writer, "Test it: pomona agent check --config %s\n", quoteShellWord(path))
			})
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`DIRECTORY` for the agent's files")
	command.Flags().StringVar(&accountDirectory, "account-dir", "",
		"`DIRECTORY` of the account of spend, which agents with common patients must share")
	addAuthorityFlag(command, &privateKeyPath)
	requireFlags(command, "dir", "ca-key")
	return command
}

// writeAgentDirectory returns the configuration's path. The directory is also the data directory.
func writeAgentDirectory(
	directory, accountDirectory string, hospital *config.Config, credential *identity.Credential,
) (string, error) {
	if err := config.CreatePrivateDirectory(directory); err != nil {
		return "", fmt.Errorf("--dir: %w", err)
	}
	const configName = "agent.toml"
	file := config.File{
		ManifestPath: "agent-manifest.json", CertificatePath: "agent.crt", PrivateKeyPath: "agent.key",
		LedgerAddresses: hospital.LedgerAddresses, Proxy: hospital.Proxy, Agent: &config.Agent{DataDirectory: "."},
	}
	contentsByName := map[string][]byte{
		file.CertificatePath: credential.EncodeCertificatePEM(),
		file.PrivateKeyPath:  credential.EncodePrivateKeyPEM(),
	}
	path := filepath.Join(directory, configName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if accountDirectory != "" {
			if file.Agent.AccountDirectory, err = filepath.Abs(accountDirectory); err != nil {
				return "", err
			}
		}
		if contentsByName[configName], err = file.EncodeTOML(); err != nil {
			return "", err
		}
	} else if accountDirectory != "" {
		return "", newUsageError("--account-dir is set, but %s exists: set agent.account_directory in it", path)
	}
	if _, err := config.PinManifest(filepath.Join(directory, file.ManifestPath), hospital.Identity.GetManifest()); err != nil {
		return "", err
	}
	for name, content := range contentsByName {
		if err := config.WriteSyncedFile(filepath.Join(directory, name), content, 0o600); err != nil {
			return "", err
		}
	}
	return path, nil
}
