package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	inventoryFileName    = "inventory.toml"
	machineDirectoryName = "machines"
	initHeader           = "# Written by pomona init.\n"
)

// GetMachineDirectory returns the directory to copy to a host. It has only that host's keys.
func GetMachineDirectory(directory, host string) string {
	return filepath.Join(directory, machineDirectoryName, host)
}

// LoadInventory reads what the latest Init of directory returned.
func LoadInventory(directory string) (*Inventory, error) {
	return parseFile(filepath.Join(directory, inventoryFileName), func(data []byte) (*Inventory, error) {
		inventory := &Inventory{}
		if err := config.DecodeTOML(data, inventory); err != nil {
			return nil, err
		}
		if inventory.FormatVersion != inventoryFormatVersion {
			return nil, fmt.Errorf("format_version is %d, expected %d", inventory.FormatVersion, inventoryFormatVersion)
		}
		return inventory, nil
	})
}

// Init writes a deployment into directory, which is empty, absent, or from an earlier Init. In that
// case it keeps every key, certificate and edited setting, and the whole configurations of the ledger
// nodes that it knew: they fix the first placement. An invalid description changes nothing.
func Init(directory string, description *Description) (*Inventory, error) {
	previous, err := LoadInventory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	inventory, err := newInventory(description, previous)
	if err != nil {
		return nil, err
	}
	if host, found := inventory.findRemoteHost(); found && description.Operator == nil && !description.AllowsTestKeys {
		return nil, fmt.Errorf("host %s is not a loopback address, and whoever has every party's keys can unmask any client: "+
			"pass the consortium's --manifest and the operator's --ca-key, or --insecure-test-keys for a test deployment", host)
	}
	if err := inventory.completeArchive(directory, description, previous); err != nil {
		return nil, err
	}
	var deployment *identity.Deployment
	switch {
	case description.Operator != nil:
		deployment, err = description.Operator, pinOperatorManifest(directory, description.Operator, previous == nil)
	case previous == nil:
		deployment, err = createDeployment(directory, inventory.Sizes)
	default:
		deployment, err = ReopenDeployment(directory)
	}
	if err != nil {
		return nil, err
	}
	if previous == nil {
		if err := CreateArchiveKey(directory); err != nil {
			return nil, err
		}
	}
	previousFiles, dataDirectory := map[string]*config.File{}, cmp.Or(description.DataDirectory, DataDirectoryName)
	// A new node needs the ID of the newest restore, which the operator has added to the others. IDs sort by time.
	var restoreID string
	if previous != nil {
		for _, planned := range previous.planConfigs(directory, deployment, dataDirectory) {
			previousFiles[planned.getPath()] = &planned.file
			restoreID = max(restoreID, config.ReadRestoreID(planned.getPath()))
		}
	}
	configs := inventory.planConfigs(directory, deployment, dataDirectory)
	for _, planned := range configs {
		if planned.file.Ledger != nil {
			planned.file.Ledger.RestoreID = restoreID
		}
		err := planned.writeFiles(deployment, previousFiles[planned.getPath()])
		if err == nil && previousFiles[planned.getPath()] == nil {
			err = planned.copyArchiveKey(directory)
		}
		if err != nil {
			return nil, fmt.Errorf("write the files of %s: %w", planned.name, err)
		}
		if planned.file.Ledger != nil && previous == nil && description.Operator == nil {
			if err := ledgeridentity.PermitFirstInit(planned.getPath()); err != nil {
				return nil, err
			}
		}
	}
	text, err := toml.Marshal(inventory)
	if err != nil {
		return nil, err
	}
	if err := config.WriteSyncedFile(
		filepath.Join(directory, inventoryFileName), append([]byte(initHeader), text...), privateFileMode,
	); err != nil {
		return nil, err
	}
	return inventory, checkIssuers(configs, deployment)
}

// deploymentNamePattern matches the entries of a deployment's directory, and those of its directory of keys.
var deploymentNamePattern = regexp.MustCompile(`^(keys|machines|data|[^.].*\.(toml|json|key|crt))$`)

// checkEmptyDirectory keeps a new deployment from mixing with the files of another. It ignores every other entry.
func checkEmptyDirectory(directory string) error {
	if names, _ := config.ListNames(directory, deploymentNamePattern); len(names) > 0 {
		return fmt.Errorf("%s has %s but no %s, expected an empty directory or one that pomona init completed",
			directory, names[0], inventoryFileName)
	}
	return nil
}

// pinOperatorManifest leaves both directory and operator with the newer of their manifests.
func pinOperatorManifest(directory string, operator *identity.Deployment, isNew bool) error {
	if err := checkEmptyDirectory(directory); err != nil && isNew {
		return err
	}
	if err := os.MkdirAll(filepath.Join(directory, KeyDirectoryName), privateDirectoryMode); err != nil {
		return err
	}
	newer, err := config.PinManifest(filepath.Join(directory, ManifestFileName), operator.GetManifest())
	if err != nil {
		return err
	}
	return operator.AdoptManifest(newer)
}

func createDeployment(directory string, sizes Sizes) (*identity.Deployment, error) {
	if err := checkEmptyDirectory(directory); err != nil {
		return nil, err
	}
	deployment, err := identity.NewDeployment(
		identity.DeploymentOptions{
			TrusteeCount:  sizes.TrusteeCount,
			HospitalCount: sizes.HospitalCount,
			TokenEncoding: sizes.TokenEncoding,
			NamesLedger:   true,
		},
	)
	if err != nil {
		return nil, err
	}
	return deployment, SaveDeployment(directory, deployment)
}

// planConfigs returns the configurations of the users and the servers.
func (inventory *Inventory) planConfigs(directory string, deployment *identity.Deployment, dataDirectory string) (configs []plannedConfig) {
	// A manifest may have removed a trustee that the inventory lists, or replaced it by one whose keys directory lacks.
	inventory = new(*inventory)
	inventory.Servers = slices.DeleteFunc(slices.Clone(inventory.Servers), func(server Server) bool {
		index := findTrustee(deployment.GetManifest(), server)
		return server.Role == identity.RoleTrustee && (index < 0 || index < len(deployment.TrusteeKeys) && deployment.TrusteeKeys[index] == nil)
	})
	writer := Writer{Deployment: deployment, ListRelayAddresses: inventory.ListRelayAddresses}
	for _, node := range inventory.ListServers(identity.RoleLedger) {
		writer.LedgerAddresses = append(writer.LedgerAddresses, node.Address)
	}
	for principal, file := range writer.listUsers() {
		configs = append(configs, writer.planConfig(directory, principal.Name, principal, file))
	}
	for _, server := range inventory.Servers {
		configs = append(configs, writer.planServer(GetMachineDirectory(directory, server.Host), inventory, server, dataDirectory))
	}
	return configs
}

// findTrustee returns the index of the trustee at the hospital of process, or -1.
func findTrustee(manifest *identity.Manifest, process Server) int {
	return slices.IndexFunc(manifest.Trustees, func(trustee identity.Trustee) bool { return trustee.Hospital == process.Hospital })
}

func (writer Writer) planServer(directory string, inventory *Inventory, server Server, dataDirectory string) plannedConfig {
	manifest := writer.Deployment.GetManifest()
	file := config.File{Server: &config.Server{ListenAddress: server.ListenAddress, AdvertisedAddress: server.Address}}
	principal := identity.Principal{Role: server.Role, Name: server.Name}
	if server.Role != identity.RoleLedger {
		file.Zone = server.Zone
	}
	switch server.Role {
	case identity.RoleLedger:
		principal, writer.LedgerAddresses = identity.NewLedgerPrincipal(server.NodeID), nil
		file.Ledger, file.Server.DataDirectory = inventory.newLedgerTable(server), filepath.Join(dataDirectory, server.Name)
	case identity.RoleAggregator:
		file.Aggregator = &config.Aggregator{TrusteeAddresses: map[string][]string{}}
		// In order of name, so that reordering the description moves no study to another process.
		for _, process := range slices.SortedFunc(slices.Values(inventory.ListServers(identity.RoleTrustee)), func(a, b Server) int { return cmp.Compare(a.Name, b.Name) }) {
			name := manifest.Trustees[findTrustee(manifest, process)].Name
			file.Aggregator.TrusteeAddresses[name] = append(file.Aggregator.TrusteeAddresses[name], process.Address)
		}
	case identity.RoleRelay:
		principal.Hospital = server.Hospital
	case identity.RoleTrustee:
		principal = manifest.Trustees[findTrustee(manifest, server)].GetPrincipal()
	}
	return writer.planConfig(directory, server.Name, principal, file, server.Host)
}

// writeFiles takes previous as updateConfig does.
func (planned plannedConfig) writeFiles(deployment *identity.Deployment, previous *config.File) error {
	isExistingNode := planned.principal.Role == identity.RoleLedger && previous != nil
	if isExistingNode && config.IsMissingFile(planned.directory) {
		return nil
	}
	// An earlier key stays valid wherever it was moved, and the revocation of a second one would miss it.
	isMoved := previous != nil && !isExistingNode && !planned.hasFile(planned.file.CertificatePath) && !planned.hasFile(planned.file.PrivateKeyPath)
	if isMoved {
		slog.Warn("created no second key for a principal whose files are gone; to replace a lost one, run 'pomona certificate request'",
			"principal", planned.principal.String(), "config", planned.getPath())
		if config.IsMissingFile(planned.getPath()) {
			return nil
		}
	}
	if err := os.MkdirAll(filepath.Join(planned.directory, KeyDirectoryName), privateDirectoryMode); err != nil {
		return err
	}
	manifest := deployment.GetManifest()
	if _, err := config.PinManifest(filepath.Join(planned.directory, ManifestFileName), manifest); err != nil || isExistingNode {
		return err
	}
	if isMoved {
		return planned.updateConfig(previous)
	}
	if trustee := planned.file.Trustee; trustee != nil {
		index, _ := manifest.FindTrustee(planned.principal.Name)
		if path := filepath.Join(planned.directory, trustee.KeyPath); config.IsMissingFile(path) {
			if err := config.WriteSyncedFile(path, deployment.TrusteeKeys[index].EncodePEM(), privateFileMode); err != nil {
				return err
			}
		}
	}
	if err := planned.createCredential(deployment); err != nil {
		return err
	}
	return planned.updateConfig(previous)
}
