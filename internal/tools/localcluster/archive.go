package localcluster

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

// GetArchivePath returns the path of the default location of the archive.
func (cluster *Cluster) GetArchivePath() string {
	return cluster.getPath(provision.ArchiveDirectoryName)
}

// GetArchiveKeyPath returns the path of the archive's key.
func (cluster *Cluster) GetArchiveKeyPath() string {
	return cluster.getPath(provision.ArchiveKeyFileName)
}

// newArchiveTable names the default location by a relative path, so that the cluster's directory can be moved or copied.
func (cluster *Cluster) newArchiveTable() *config.Archive {
	table := &config.Archive{
		Locations: cluster.options.ArchiveLocations, KeyPath: provision.ArchiveKeyFileName, SnapshotIntervalS: cluster.options.SnapshotIntervalS,
		WindowRecords: cluster.options.WindowRecords, WindowMinAgeS: cluster.options.WindowMinAgeS,
	}
	if len(table.Locations) == 0 {
		table.Locations = []string{provision.ArchiveDirectoryName}
	}
	if cluster.Topology.ZoneCount > 0 {
		table.Zones = map[string]string{}
		for index, location := range table.Locations {
			table.Zones[location] = cluster.Topology.GetZone(index)
		}
	}
	return table
}

// adaptConfigToBinary removes the table ledger.archive and the key zone for a release that refuses them, and adds them
// again at an upgrade.
func (process *Process) adaptConfigToBinary() error {
	if process.archive == nil && process.Zone == "" || process.adaptedBinaryPath == process.binaryPath {
		return nil
	}
	var file config.File
	text, err := os.ReadFile(process.ConfigPath)
	if err != nil || config.DecodeTOML(text, &file) != nil {
		return nil //nolint:nilerr // The process reports what is wrong with its configuration.
	}
	process.adaptedBinaryPath = process.binaryPath
	isEarlier, isForEarlier := PrecedesFourthVersion(process.binaryPath, process.options.Environment...), file.Zone == "" && (file.Ledger == nil || file.Ledger.Archive == nil)
	archive, zone := process.archive, process.Zone
	if isEarlier == isForEarlier {
		return nil
	} else if isEarlier {
		archive, zone = nil, ""
	}
	if file.Ledger != nil {
		file.Ledger.Archive = archive
	} else {
		file.Zone = zone
	}
	if text, err = file.EncodeTOML(); err != nil {
		return err
	}
	return os.WriteFile(process.ConfigPath, append([]byte(generatedFileHeader), text...), privateFileMode)
}

// PrecedesFourthVersion reports whether the binary, run with the further variables of environment, says that it precedes the
// archive and the naming of a ledger.
func PrecedesFourthVersion(binaryPath string, environment ...string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, binaryPath, "version", "--json")
	command.Env = append(os.Environ(), environment...)
	var version struct {
		ClusterVersion uint32 `json:"cluster_version"`
	}
	output, err := command.Output()
	return err == nil && json.Unmarshal(output, &version) == nil && version.ClusterVersion < clusterversion.Fourth
}
