package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/pomona-consortium/pomona/internal/identity"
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
// case it keeps the authorities, and the files of the ledger nodes that it knew: they fix the
// first placement. An invalid description changes nothing.
func Init(directory string, description *Description) (*Inventory, error) {
	previous, err := LoadInventory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	inventory, err := newInventory(description, previous)
	if err != nil {
		return nil, err
	}
	writer := Writer{ListRelayAddresses: inventory.ListRelayAddresses, Header: initHeader}
	switch {
	case description.Operator != nil:
		writer.Deployment, err = description.Operator, pinOperatorManifest(directory, description.Operator, previous == nil)
	case previous == nil:
		writer.Deployment, err = createDeployment(directory, inventory.Sizes)
	default:
		writer.Deployment, err = LoadDeployment(directory)
	}
	if err != nil {
		return nil, err
	}
	for _, node := range inventory.ListServers(identity.RoleLedger) {
		writer.LedgerAddresses = append(writer.LedgerAddresses, node.Address)
	}
	if err := writer.WriteUserConfigs(directory); err != nil {
		return nil, err
	}
	for _, server := range inventory.Servers {
		if server.Role == identity.RoleLedger && previous != nil && server.NodeID <= previous.LastNodeID {
			continue
		}
		if err := writer.writeServer(
			GetMachineDirectory(directory, server.Host), inventory, server, cmp.Or(description.DataDirectory, DataDirectoryName),
		); err != nil {
			return nil, fmt.Errorf("write the files of %s: %w", server.Name, err)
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
	return inventory, nil
}

func checkEmptyDirectory(directory string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("%s has %s but no %s, expected an empty directory or one that pomona init completed",
			directory, entries[0].Name(), inventoryFileName)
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
		},
	)
	if err != nil {
		return nil, err
	}
	return deployment, SaveDeployment(directory, deployment)
}

func (writer Writer) writeServer(directory string, inventory *Inventory, server Server, dataDirectory string) error {
	manifest := writer.Deployment.GetManifest()
	files := map[string][]byte{ManifestFileName: manifest.EncodeJSON()}
	file := config.File{Server: &config.Server{ListenAddress: server.ListenAddress, AdvertisedAddress: server.Address}}
	principal := identity.Principal{Role: server.Role, Name: server.Name}
	findTrustee := func(process Server) int {
		return slices.IndexFunc(manifest.Trustees, func(trustee identity.Trustee) bool { return trustee.Hospital == process.Hospital })
	}
	switch server.Role {
	case identity.RoleLedger:
		principal, writer.LedgerAddresses = identity.NewLedgerPrincipal(server.NodeID), nil
		file.Ledger, file.Server.DataDirectory = inventory.newLedgerTable(server), filepath.Join(dataDirectory, server.Name)
	case identity.RoleAggregator:
		file.Aggregator = &config.Aggregator{TrusteeAddresses: map[string][]string{}}
		// In order of name, so that reordering the description moves no study to another process.
		for _, process := range slices.SortedFunc(slices.Values(inventory.ListServers(identity.RoleTrustee)), func(a, b Server) int { return cmp.Compare(a.Name, b.Name) }) {
			name := manifest.Trustees[findTrustee(process)].Name
			file.Aggregator.TrusteeAddresses[name] = append(file.Aggregator.TrusteeAddresses[name], process.Address)
		}
	case identity.RoleRelay:
		principal.Hospital = server.Hospital
	case identity.RoleTrustee:
		index := findTrustee(server)
		principal = manifest.Trustees[index].GetPrincipal()
		files[getTrusteeKeyPath(principal.Name)] = writer.Deployment.TrusteeKeys[index].EncodePEM()
	}
	if err := os.MkdirAll(filepath.Join(directory, KeyDirectoryName), privateDirectoryMode); err != nil {
		return err
	}
	return cmp.Or(writeFiles(directory, files), writer.WriteConfig(directory, server.Name, principal, file, server.Host))
}
