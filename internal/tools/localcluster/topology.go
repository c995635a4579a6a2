package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"

	"github.com/pelletier/go-toml/v2"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

// Topology is the size of a cluster. A zero field takes the default in its comment.
type Topology struct {
	LedgerNodeCount     int                    `toml:"ledger_node_count"`     // 3
	StandbyNodeCount    int                    `toml:"standby_node_count"`    // 0; further ledger nodes, which run and await AddStandbyNodes
	ShardCount          int                    `toml:"shard_count"`           // 4
	DecisionGroupCount  int                    `toml:"decision_group_count"`  // 2
	ReplicaCount        int                    `toml:"replica_count"`         // 3, or LedgerNodeCount if that is less
	AggregatorCount     int                    `toml:"aggregator_count"`      // 2; NoAggregators for none
	TrusteeCount        int                    `toml:"trustee_count"`         // 4
	ProcessesPerTrustee int                    `toml:"processes_per_trustee"` // 1
	HospitalCount       int                    `toml:"hospital_count"`        // 8, or TrusteeCount if that is more
	RelaysPerHospital   int                    `toml:"relays_per_hospital"`   // 0
	TokenEncoding       identity.TokenEncoding `toml:"token_encoding"`        // hex
	// ZoneCount is 0 for no zones. Otherwise the processes of each role, the hospitals and the archive's locations are each
	// dealt to the zones in turn.
	ZoneCount int `toml:"zone_count,omitempty"`
	// Placement uses node IDs from 1. The default is config.Ledger.GetInitialPlacement's.
	Placement *config.Placement `toml:"placement"`
}

// GetZone returns the zone of the item at index among those of its kind, or "" if there are no zones.
func (topology Topology) GetZone(index int) string {
	if topology.ZoneCount <= 0 {
		return ""
	}
	return fmt.Sprintf("site-%d", index%topology.ZoneCount)
}

// NoAggregators is the AggregatorCount of a cluster that serves only the ledger's API.
const NoAggregators = -1

const (
	topologyFileName      = "cluster.toml"
	topologyFormatVersion = 1
	// maxProcessCount bounds the ledger nodes, and separately the aggregators.
	maxProcessCount  = 256
	maxHospitalCount = 10_000
)

// topologyFile is the layout of cluster.toml.
type topologyFile struct {
	FormatVersion int `toml:"format_version"`
	// IsInitialized is set before any process first runs. Until then the directory holds nothing of
	// value, and an interrupted creation starts again. After it, no node is initialized again, so
	// one whose data directory is lost recovers from its peers.
	IsInitialized bool `toml:"is_initialized"`
	Topology
}

// completeDefaults fills in the zero fields and validates the result.
func (topology *Topology) completeDefaults() error {
	topology.LedgerNodeCount = cmp.Or(topology.LedgerNodeCount, 3)
	topology.ShardCount = cmp.Or(topology.ShardCount, 4)
	topology.DecisionGroupCount = cmp.Or(topology.DecisionGroupCount, 2)
	topology.ReplicaCount = cmp.Or(topology.ReplicaCount, min(3, topology.LedgerNodeCount))
	topology.AggregatorCount = cmp.Or(topology.AggregatorCount, 2)
	topology.TrusteeCount = cmp.Or(topology.TrusteeCount, 4)
	topology.ProcessesPerTrustee = cmp.Or(topology.ProcessesPerTrustee, 1)
	topology.HospitalCount = cmp.Or(topology.HospitalCount, max(8, topology.TrusteeCount))
	topology.TokenEncoding = cmp.Or(topology.TokenEncoding, identity.TokenEncodingHex)
	switch {
	case topology.LedgerNodeCount < 1 || topology.LedgerNodeCount > maxProcessCount:
		return fmt.Errorf("ledger node count is %d, expected 1 to %d", topology.LedgerNodeCount, maxProcessCount)
	case topology.StandbyNodeCount < 0 || topology.StandbyNodeCount > maxProcessCount:
		return fmt.Errorf("standby node count is %d, expected 0 to %d", topology.StandbyNodeCount, maxProcessCount)
	case topology.AggregatorCount < NoAggregators || topology.AggregatorCount > maxProcessCount:
		return fmt.Errorf("aggregator count is %d, expected 1 to %d", topology.AggregatorCount, maxProcessCount)
	case topology.RelaysPerHospital < 0 || topology.RelaysPerHospital > maxProcessCount:
		return fmt.Errorf("relays per hospital is %d, expected 0 to %d", topology.RelaysPerHospital, maxProcessCount)
	case topology.ProcessesPerTrustee < 1 || topology.ProcessesPerTrustee > maxProcessCount:
		return fmt.Errorf("processes per trustee is %d, expected 1 to %d", topology.ProcessesPerTrustee, maxProcessCount)
	case topology.HospitalCount > maxHospitalCount:
		return fmt.Errorf("hospital count is %d, expected at most %d", topology.HospitalCount, maxHospitalCount)
	}
	// The ports are not reserved yet, and neither validity nor placement depends on them.
	addresses := make([]string, topology.LedgerNodeCount)
	for index := range addresses {
		addresses[index] = fmt.Sprintf("%s:%d", loopback.Host, index+1)
	}
	ledger := topology.newLedgerTable(1, addresses)
	if err := ledger.Validate(); err != nil {
		return err
	}
	topology.Placement = new(ledger.GetInitialPlacement())
	return nil
}

func (topology *Topology) newLedgerTable(nodeID uint64, addresses []string) *config.Ledger {
	ledger := &config.Ledger{
		NodeID:             nodeID,
		ShardCount:         topology.ShardCount,
		DecisionGroupCount: topology.DecisionGroupCount,
		ReplicaCount:       topology.ReplicaCount,
		Placement:          topology.Placement,
	}
	for index, address := range addresses {
		ledger.Nodes = append(ledger.Nodes,
			config.LedgerNode{ID: uint64(index + 1), Address: address, Zone: topology.GetZone(index), IsStandby: index >= topology.LedgerNodeCount})
	}
	return ledger
}

// checkRequest returns an error if a field of requested is neither zero nor the existing value.
func (topology *Topology) checkRequest(requested Topology) error {
	if requested.Placement != nil {
		completed := *topology
		completed.Placement = requested.Placement
		if err := completed.completeDefaults(); err != nil {
			return err
		}
		requested.Placement = completed.Placement
	}
	for field, requestedValue := range reflect.ValueOf(requested).Fields() {
		existingValue := reflect.ValueOf(*topology).FieldByIndex(field.Index)
		if !requestedValue.IsZero() && !reflect.DeepEqual(requestedValue.Interface(), existingValue.Interface()) {
			return fmt.Errorf("%s is %v, and cannot change to %v", field.Tag.Get("toml"), existingValue, requestedValue)
		}
	}
	return nil
}

// loadTopology reads the topology of an existing cluster, or takes that of a new one from the options.
func (cluster *Cluster) loadTopology() error {
	path := cluster.getPath(topologyFileName)
	var file topologyFile
	switch data, err := os.ReadFile(path); {
	case errors.Is(err, fs.ErrNotExist):
		if err := cluster.checkNoClusterFiles(); err != nil {
			return err
		}
	case err != nil:
		return err
	default:
		if err := config.DecodeTOML(data, &file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if file.FormatVersion != topologyFormatVersion {
			return fmt.Errorf("%s: format_version is %d, expected %d", path, file.FormatVersion, topologyFormatVersion)
		}
	}
	if !file.IsInitialized {
		cluster.Topology = cluster.options.Topology
		return cluster.Topology.completeDefaults()
	}
	cluster.Topology, cluster.isInitialized = file.Topology, true
	if err := cmp.Or(cluster.Topology.completeDefaults(), cluster.Topology.checkRequest(cluster.options.Topology)); err != nil {
		return fmt.Errorf("existing cluster in %s: %w", cluster.Directory, err)
	}
	return nil
}

// checkNoClusterFiles keeps a new cluster from overwriting keys or data that it did not create.
func (cluster *Cluster) checkNoClusterFiles() error {
	paths := []string{
		cluster.getPath(provision.ManifestFileName),
		cluster.getPath(provision.KeyDirectoryName),
		cluster.getPath(provision.DataDirectoryName),
		cluster.GetAdminConfigPath(),
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists but %s does not, expected a cluster's directory or a new one", path, topologyFileName)
		}
	}
	return nil
}

func (cluster *Cluster) saveTopology() error {
	data, err := toml.Marshal(topologyFile{topologyFormatVersion, cluster.isInitialized, cluster.Topology})
	if err != nil {
		return err
	}
	return config.WriteSyncedFile(cluster.getPath(topologyFileName), data, privateFileMode)
}
