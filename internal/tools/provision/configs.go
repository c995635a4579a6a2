package provision

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// The principals that every deployment has a configuration for, besides its hospitals and servers.
var (
	AdminPrincipal      = identity.Principal{Role: identity.RoleOperator, Name: "admin"}
	ResearcherPrincipal = identity.Principal{Role: identity.RoleResearcher, Name: "researcher"}
	AuditorPrincipal    = identity.Principal{Role: identity.RoleAuditor, Name: "auditor"}
)

// FormatProcessName names a trustee's or relay's process at processIndex, from 0.
func FormatProcessName(firstName string, processIndex int) string {
	if processIndex == 0 {
		return firstName
	}
	return fmt.Sprintf("%s-%d", firstName, processIndex)
}

// GetConfigPath returns the path of the configuration that a Writer writes under name.
func GetConfigPath(directory, name string) string { return filepath.Join(directory, name+".toml") }

// Writer issues credentials and writes configurations. Its exported methods are for a local cluster: they replace existing files
// and sync nothing.
type Writer struct {
	Deployment      *identity.Deployment
	LedgerAddresses []string
	// ListRelayAddresses returns the relays that a principal uses.
	ListRelayAddresses func(identity.Principal) []string
	// Header is a comment for the top of each configuration.
	Header string
}

// plannedConfig is a configuration that has no files yet. Its certificate lists hosts.
type plannedConfig struct {
	directory, name string
	principal       identity.Principal
	file            config.File
	hosts           []string
}

func (planned plannedConfig) getPath() string { return GetConfigPath(planned.directory, planned.name) }

// planConfig completes file with the ledger's addresses and the paths of the credential.
func (writer Writer) planConfig(directory, name string, principal identity.Principal, file config.File, hosts ...string) plannedConfig {
	file.LedgerAddresses, file.ManifestPath = writer.LedgerAddresses, ManifestFileName
	file.RelayAddresses = writer.ListRelayAddresses(principal)
	file.CertificatePath = filepath.Join(KeyDirectoryName, name+".crt")
	file.PrivateKeyPath = filepath.Join(KeyDirectoryName, name+".key")
	if principal.Role == identity.RoleTrustee {
		file.Trustee = &config.Trustee{KeyPath: getTrusteeKeyPath(principal.Name)}
	}
	return plannedConfig{directory, name, principal, file, hosts}
}

// WriteConfig completes file with the ledger's addresses and a new credential for principal, whose
// certificate lists hosts. It writes both under name into directory, which must have the manifest
// and the key directory.
func (writer Writer) WriteConfig(directory, name string, principal identity.Principal, file config.File, hosts ...string) error {
	issued, err := writer.Deployment.IssueIdentity(principal, hosts...)
	if err != nil {
		return err
	}
	file = writer.planConfig(directory, name, principal, file).file
	text, err := file.EncodeTOML()
	if err != nil {
		return err
	}
	return writeFiles(directory, map[string][]byte{
		file.CertificatePath:    issued.GetCredential().EncodeCertificatePEM(),
		file.PrivateKeyPath:     issued.GetCredential().EncodePrivateKeyPEM(),
		GetConfigPath("", name): append([]byte(writer.Header), text...),
	})
}

func writeFiles(directory string, contentsByPath map[string][]byte) error {
	for path, content := range contentsByPath {
		if err := os.WriteFile(filepath.Join(directory, path), content, privateFileMode); err != nil {
			return err
		}
	}
	return nil
}

// WriteUserConfigs writes the configurations of the standard principals, and of each hospital whose
// authority the deployment has, with its first agent.
func (writer Writer) WriteUserConfigs(directory string) error {
	for principal, file := range writer.listUsers() {
		if err := writer.WriteConfig(directory, principal.Name, principal, file); err != nil {
			return err
		}
	}
	return nil
}

func (writer Writer) listUsers() map[identity.Principal]config.File {
	files := map[identity.Principal]config.File{AdminPrincipal: {}, ResearcherPrincipal: {}, AuditorPrincipal: {}}
	for index, hospital := range writer.Deployment.GetManifest().Hospitals {
		if writer.Deployment.Authorities[hospital.Name] == nil {
			continue
		}
		files[identity.Principal{Role: identity.RoleHospital, Name: hospital.Name, Hospital: hospital.Name}] = config.File{}
		name := fmt.Sprintf("agent-%d", index)
		files[identity.Principal{Role: identity.RoleClient, Name: name, Hospital: hospital.Name}] = config.File{
			Agent: &config.Agent{DataDirectory: filepath.Join(DataDirectoryName, name)},
		}
	}
	return files
}
