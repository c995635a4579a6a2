package hospital

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func (app *application) newAgentInitCommand() *cobra.Command {
	var directory, accountDirectory, privateKeyPath string
	var isKeyReplaced bool
	command := &cobra.Command{
		Use:   "init NAME --dir DIRECTORY --ca-key FILE",
		Short: "Certify a training client, and write its configuration",
		Long: `Certify a training client with the hospital's CA, and write DIRECTORY/agent.toml with its key, certificate
and manifest. The manifest, ledger addresses and proxy come from the hospital's own configuration.

Repeat the command to renew the certificate, which a running agent reloads. It keeps agent.toml, the approvals,
the account, and without --replace-key the key.`,
		Example: "  pomona agent init cardiology --config hospital.toml --ca-key ca.key --dir agent",
		Args:    common.RequireArguments("NAME"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			hospital, err := app.LoadRoleConfig(identity.RoleHospital)
			if err != nil {
				return err
			}
			authority, err := common.ReadAuthority(hospital.Identity.GetManifest(), privateKeyPath)
			if err != nil {
				return err
			}
			principal := identity.Principal{
				Role:     identity.RoleClient,
				Hospital: hospital.Identity.GetPrincipal().Hospital,
				Name:     arguments[0],
			}
			credential, err := common.IssueAgentCredential(directory, hospital.Identity.GetManifest(), authority, principal, isKeyReplaced)
			if err != nil {
				return err
			}
			path, err := writeAgentDirectory(directory, accountDirectory, hospital, credential)
			if err != nil {
				return err
			}
			return app.PrintResult(map[string]string{"principal": principal.String(), "config": path}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Certified %s.\n", principal)
				fmt.Fprintf(writer, "Start it: pomona agent --config %s\n", common.QuoteShellWord(path))
				fmt.Fprintf(writer, "Test it: pomona agent check --config %s\n", common.QuoteShellWord(path))
			})
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`DIRECTORY` for the agent's files")
	command.Flags().StringVar(&accountDirectory, "account-dir", "",
		"`DIRECTORY` of the account of spend, which agents with common patients must share (default: \"account\" beside --config)")
	command.Flags().BoolVar(&isKeyReplaced, "replace-key", false,
		"discard the existing key, and keep its certificate in DIRECTORY/replaced for its revocation")
	common.AddAuthorityFlag(command, &privateKeyPath)
	common.RequireFlags(command, "dir", "ca-key")
	return command
}

// selectAccountDirectory returns the absolute --account-dir. Its default is the same for all agents of a hospital's
// configuration, and is outside theirs, so that restoring one from a copy does not roll the account back.
func selectAccountDirectory(flagValue string, hospital *config.Config) (string, error) {
	if flagValue != "" {
		return config.MakeAbsolute(flagValue)
	}
	configPath, err := filepath.EvalSymlinks(hospital.Path)
	if err != nil {
		return "", err
	}
	directory := filepath.Join(filepath.Dir(configPath), "account")
	if err := config.CreatePrivateDirectory(directory); err != nil {
		return "", fmt.Errorf("create the hospital's account directory: %w: pass --account-dir", err)
	}
	return directory, nil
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
		ManifestPath: "agent-manifest.json", CertificatePath: common.AgentCertificateName, PrivateKeyPath: common.AgentKeyName,
		LedgerAddresses: hospital.LedgerAddresses, Proxy: hospital.Proxy, Agent: &config.Agent{DataDirectory: "."},
	}
	certificatePath := filepath.Join(directory, common.AgentCertificateName)
	contentsByPath := map[string][]byte{
		certificatePath: credential.EncodeCertificatePEM(),
		filepath.Join(directory, common.AgentKeyName): credential.EncodePrivateKeyPEM(),
	}
	path := filepath.Join(directory, configName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if file.Agent.AccountDirectory, err = selectAccountDirectory(accountDirectory, hospital); err != nil {
			return "", err
		}
		if contentsByPath[path], err = file.EncodeTOML(); err != nil {
			return "", err
		}
	} else if accountDirectory != "" {
		return "", common.NewUsageError("--account-dir is set, but %s exists: set agent.account_directory in it", path)
	}
	if _, err := config.PinManifest(filepath.Join(directory, file.ManifestPath), hospital.Identity.GetManifest()); err != nil {
		return "", err
	}
	if err := common.ArchiveCertificate(certificatePath, contentsByPath[certificatePath]); err != nil {
		return "", err
	}
	return path, config.WriteSyncedFiles(contentsByPath, common.PrivateFileMode)
}
