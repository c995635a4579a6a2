package localcluster

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

const (
	logDirectoryName = "logs"

	privateFileMode      = 0o600
	privateDirectoryMode = 0o700

	generatedFileHeader = "# Generated. Rewritten, with new ports, each time that the cluster is opened.\n"
)

// The principals that every cluster has a configuration for, besides its hospitals and processes.
var (
	AdminPrincipal      = provision.AdminPrincipal
	ResearcherPrincipal = provision.ResearcherPrincipal
	AuditorPrincipal    = provision.AuditorPrincipal
)

// GetAdminConfigPath returns the path of the operator's configuration.
func (cluster *Cluster) GetAdminConfigPath() string { return GetAdminConfigPath(cluster.Directory) }

// GetAdminConfigPath returns the path of the operator's configuration in a cluster's directory.
func GetAdminConfigPath(directory string) string {
	return provision.GetConfigPath(directory, AdminPrincipal.Name)
}

// GetConfigPath returns the path of the configuration of "admin", "researcher", "auditor", a
// hospital such as "hospital-0", its agent "agent-0", or a process.
func (cluster *Cluster) GetConfigPath(name string) string {
	return provision.GetConfigPath(cluster.Directory, name)
}

// IssueConfig issues a credential for a principal that is not a server, such as a client, and
// writes its configuration. The returned file's addresses are valid until the next Open.
func (cluster *Cluster) IssueConfig(principal identity.Principal) (path string, err error) {
	name := strings.ReplaceAll(principal.String(), "/", "+")
	if err := cluster.newWriter().WriteConfig(cluster.Directory, name, principal, config.File{}); err != nil {
		return "", err
	}
	return cluster.GetConfigPath(name), nil
}

func (cluster *Cluster) newWriter() provision.Writer {
	return provision.Writer{
		Deployment:         cluster.Deployment,
		LedgerAddresses:    cluster.ListLedgerAddresses(),
		ListRelayAddresses: cluster.ListRelayAddresses,
		Header:             generatedFileHeader,
	}
}

// loadDeployment reads the manifest and all private keys, or creates them for a new cluster.
func (cluster *Cluster) loadDeployment() (err error) {
	if cluster.isInitialized {
		cluster.Deployment, err = provision.ReopenDeployment(cluster.Directory)
		return err
	}
	topology := cluster.Topology
	cluster.Deployment, err = identity.NewDeployment(
		identity.DeploymentOptions{
			TrusteeCount:  topology.TrusteeCount,
			HospitalCount: topology.HospitalCount,
			TokenEncoding: topology.TokenEncoding,
			NamesLedger:   !cluster.options.OmitsLedgerID,
		},
	)
	if err != nil {
		return err
	}
	// The topology comes first: it marks the keys as ours to overwrite after an interruption.
	if err := cluster.saveTopology(); err != nil {
		return err
	}
	return provision.SaveDeployment(cluster.Directory, cluster.Deployment)
}

// writeConfigs issues a new credential to every standard principal and writes its configuration.
func (cluster *Cluster) writeConfigs() error {
	if err := os.MkdirAll(cluster.getPath(logDirectoryName), privateDirectoryMode); err != nil {
		return err
	}
	if err := provision.CreateArchiveKey(cluster.Directory); err != nil {
		return err
	}
	writer := cluster.newWriter()
	for _, process := range cluster.ListProcesses() {
		if err := writer.WriteConfig(
			cluster.Directory, process.Name, process.Principal, cluster.newProcessConfig(process), loopback.Host, "localhost",
		); err != nil {
			return err
		}
		if !cluster.isInitialized && process.Principal.Role == identity.RoleLedger && !process.IsStandby {
			if err := ledgeridentity.PermitFirstInit(process.ConfigPath); err != nil {
				return err
			}
		}
	}
	return writer.WriteUserConfigs(cluster.Directory)
}

func (cluster *Cluster) newProcessConfig(process *Process) config.File {
	file := config.File{
		Proxy:          process.options.ProxyURL,
		MetricsAddress: process.options.MetricsAddress,
		Server: &config.Server{
			ListenAddress: process.Address,
			DataDirectory: filepath.Join(provision.DataDirectoryName, process.Name),
		},
	}
	if process.Principal.Role != identity.RoleLedger {
		file.Zone = process.Zone
	}
	switch process.Principal.Role {
	case identity.RoleLedger:
		nodeID, _ := process.Principal.GetLedgerNodeID()
		file.Ledger = cluster.Topology.newLedgerTable(nodeID, cluster.ListLedgerAddresses())
		file.Ledger.Archive, file.Ledger.SameBootDirectory = process.archive, process.options.SameBootDirectory
		file.Ledger.RestoreID = config.ReadRestoreID(cluster.GetConfigPath(process.Name))
	case identity.RoleAggregator:
		file.Aggregator = &config.Aggregator{TrusteeAddresses: map[string][]string{}}
		for _, trustee := range cluster.Trustees {
			file.Aggregator.TrusteeAddresses[trustee.Principal.Name] = append(file.Aggregator.TrusteeAddresses[trustee.Principal.Name],
				trustee.Address)
		}
	}
	return file
}
