package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// The defaults of a production deployment.
const (
	defaultReplicaCount = 5
	defaultTrusteeCount = 7
	// The group counts cannot change, so they leave room for the cluster to grow.
	minDefaultShardCount         = 16
	minDefaultDecisionGroupCount = 4
)

const inventoryFormatVersion = 1

// Inventory is a description with every default and name filled in. It is the layout of
// inventory.toml, which lets a later description keep the names.
type Inventory struct {
	FormatVersion int `toml:"format_version" json:"-"`
	Sizes
	// LastNodeID and AggregatorCount count the names ever given, which are not used again.
	LastNodeID      uint64   `toml:"last_node_id" json:"-"`
	AggregatorCount int      `toml:"aggregator_count" json:"-"`
	Servers         []Server `toml:"servers" json:"servers"`

	ArchiveLocations []string `toml:"archive_locations" json:"archive_locations"`
	// ArchiveZones is Description.ArchiveZones, with normalized zones.
	ArchiveZones map[string]string `toml:"archive_zones,omitempty" json:"archive_zones,omitempty"`
}

// ListServers returns the servers of one role.
func (inventory *Inventory) ListServers(role identity.Role) []Server {
	return slices.DeleteFunc(slices.Clone(inventory.Servers), func(server Server) bool { return server.Role != role })
}

// ListHosts returns each server's host once, in order.
func (inventory *Inventory) ListHosts() (hosts []string) {
	for _, server := range inventory.Servers {
		hosts = append(hosts, server.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// ListRelayAddresses returns the relays of a client's hospital, and nil for any other role.
func (inventory *Inventory) ListRelayAddresses(principal identity.Principal) (addresses []string) {
	for _, server := range inventory.Servers {
		if principal.Role == identity.RoleClient && server.Role == identity.RoleRelay && server.Hospital == principal.Hospital {
			addresses = append(addresses, server.Address)
		}
	}
	return addresses
}

func (server Server) isRemote() bool {
	return server.Host != "localhost" && !net.ParseIP(server.Host).IsLoopback()
}

func (inventory *Inventory) findRemoteHost() (host string, found bool) {
	for _, server := range inventory.Servers {
		if server.isRemote() {
			return server.Host, true
		}
	}
	return "", false
}

// newInventory validates description. previous is nil for a new deployment; a server that it has
// with the same role and address keeps its name.
func newInventory(description *Description, previous *Inventory) (*Inventory, error) {
	servers, err := description.listServers()
	if err != nil {
		return nil, err
	}
	inventory := &Inventory{FormatVersion: inventoryFormatVersion, Sizes: description.Sizes, Servers: servers}
	inventory.TokenEncoding = identity.TokenEncoding(normalizeWord(string(inventory.TokenEncoding)))
	if previous == nil {
		inventory.completeSizes()
	} else if err := inventory.inheritFrom(previous); err != nil {
		return nil, err
	}
	if description.Operator != nil {
		if err := inventory.applyManifest(description); err != nil {
			return nil, err
		}
	}
	if min(inventory.HospitalCount, inventory.TrusteeCount) < 1 || max(inventory.HospitalCount, inventory.TrusteeCount) > maxHospitalCount {
		return nil, fmt.Errorf("trustee_count is %d and hospital_count is %d, expected 1 to %d",
			inventory.TrusteeCount, inventory.HospitalCount, maxHospitalCount)
	}
	for index := range servers {
		switch server := &servers[index]; {
		case server.Name != "":
		case server.Role == identity.RoleLedger:
			inventory.LastNodeID++
			server.Name, server.NodeID, server.IsStandby = fmt.Sprintf("ledger-%d",
				inventory.LastNodeID), inventory.LastNodeID, previous != nil
		case server.Role == identity.RoleAggregator:
			server.Name = fmt.Sprintf("aggregator-%d", inventory.AggregatorCount)
			inventory.AggregatorCount++
		}
	}
	ledgerNodes := inventory.ListServers(identity.RoleLedger)
	if len(ledgerNodes) < max(inventory.ReplicaCount, 1) {
		return nil, fmt.Errorf("%d machines have the role ledger, expected at least replica_count, which is %d",
			len(ledgerNodes), inventory.ReplicaCount)
	}
	for _, node := range ledgerNodes {
		if first := ledgerNodes[0]; (node.Zone == "") != (first.Zone == "") {
			return nil, fmt.Errorf("zone is %q for %s and %q for %s, expected a zone for every ledger node or for none",
				first.Zone, first.Host, node.Zone, node.Host)
		}
	}
	if len(inventory.ListServers(identity.RoleAggregator)) == 0 {
		return nil, errors.New("no machine has the role aggregator, expected at least one")
	}
	if description.Operator != nil {
		return inventory, inventory.newLedgerTable(ledgerNodes[0]).Validate()
	}
	return inventory, cmp.Or(inventory.newLedgerTable(ledgerNodes[0]).Validate(), inventory.assignHospitals(identity.RoleTrustee,
		inventory.TrusteeCount), inventory.assignHospitals(identity.RoleRelay, inventory.HospitalCount))
}

// applyManifest takes the hospitals and trustees from the operator's manifest.
func (inventory *Inventory) applyManifest(description *Description) error {
	manifest := description.Operator.GetManifest()
	if description.TrusteeCount != 0 || description.HospitalCount != 0 || description.TokenEncoding != "" {
		return errors.New("trustee_count, hospital_count or token_encoding is set, expected none, because the manifest gives them")
	}
	for _, server := range inventory.Servers {
		if server.Role.IsHospitalRole() {
			return fmt.Errorf("roles of %s has %s, expected only ledger and aggregator, because each hospital configures its own servers",
				server.Host, server.Role)
		}
	}
	for _, trustee := range manifest.Trustees {
		if len(trustee.Addresses) == 0 {
			return fmt.Errorf("the manifest has no address for trustee %q, expected one for the aggregators", trustee.Name)
		}
	}
	inventory.TrusteeCount, inventory.HospitalCount, inventory.TokenEncoding = len(manifest.Trustees), len(manifest.Hospitals),
		manifest.TokenEncoding
	return nil
}

func (inventory *Inventory) completeSizes() {
	nodeCount := len(inventory.ListServers(identity.RoleLedger))
	inventory.ShardCount = cmp.Or(inventory.ShardCount, min(max(minDefaultShardCount, nodeCount), config.MaxShardCount))
	inventory.DecisionGroupCount = cmp.Or(inventory.DecisionGroupCount,
		min(max(minDefaultDecisionGroupCount, nodeCount/4), config.MaxDecisionGroupCount))
	inventory.ReplicaCount = cmp.Or(inventory.ReplicaCount, defaultReplicaCount)
	inventory.TrusteeCount = cmp.Or(inventory.TrusteeCount, defaultTrusteeCount)
	inventory.HospitalCount = cmp.Or(inventory.HospitalCount, inventory.TrusteeCount)
	inventory.TokenEncoding = cmp.Or(inventory.TokenEncoding, identity.TokenEncodingHex)
}

func (inventory *Inventory) inheritFrom(previous *Inventory) error {
	for field, requested := range reflect.ValueOf(inventory.Sizes).Fields() {
		if existing := reflect.ValueOf(previous.Sizes).FieldByIndex(field.Index); !requested.IsZero() && !requested.Equal(existing) {
			return fmt.Errorf("%s is %v, but the deployment was created with %v, which cannot change",
				field.Tag.Get("toml"), requested, existing)
		}
	}
	inventory.Sizes, inventory.LastNodeID, inventory.AggregatorCount = previous.Sizes, previous.LastNodeID, previous.AggregatorCount
	serversByAddress := map[string]Server{}
	for _, server := range previous.Servers {
		serversByAddress[server.Address] = server
	}
	for index := range inventory.Servers {
		server := &inventory.Servers[index]
		if old := serversByAddress[server.Address]; old.Role == server.Role && (server.Hospital == "" || server.Hospital == old.Hospital) {
			server.Name, server.NodeID, server.IsStandby, server.Hospital = old.Name, old.NodeID, old.IsStandby, old.Hospital
		}
	}
	return nil
}

// assignHospitals names the new processes of a hospital's role, which the first hospitalCount
// hospitals have. One without a hospital goes to the hospital with the fewest so far.
func (inventory *Inventory) assignHospitals(role identity.Role, hospitalCount int) error {
	processCounts, indexesByHospital, isUsed := make([]int, hospitalCount), map[string]int{}, map[string]bool{}
	for index := range hospitalCount {
		indexesByHospital[identity.FormatHospitalName(index)] = index
	}
	for _, server := range inventory.ListServers(role) {
		if server.Name != "" {
			processCounts[indexesByHospital[server.Hospital]]++
			isUsed[server.Name] = true
		}
	}
	for serverIndex := range inventory.Servers {
		server := &inventory.Servers[serverIndex]
		if server.Role != role || server.Name != "" {
			continue
		}
		server.Hospital = cmp.Or(server.Hospital, identity.FormatHospitalName(slices.Index(processCounts, slices.Min(processCounts))))
		index, found := indexesByHospital[server.Hospital]
		if !found {
			return fmt.Errorf("roles of %s has the %s of %s, expected %s-0 to %s-%d",
				server.Host, role, server.Hospital, role, role, hospitalCount-1)
		}
		processCounts[index]++
		for processIndex := 0; server.Name == ""; processIndex++ {
			if name := FormatProcessName(fmt.Sprintf("%s-%d", role, index), processIndex); !isUsed[name] {
				server.Name, isUsed[name] = name, true
			}
		}
	}
	if index := slices.Index(processCounts, 0); index >= 0 && role == identity.RoleTrustee {
		return fmt.Errorf("%s has no machine, expected one for each of the trustee_count %d trustees",
			identity.FormatTrusteeName(index), hospitalCount)
	}
	return nil
}

// newLedgerTable returns the [ledger] table of one node.
func (inventory *Inventory) newLedgerTable(node Server) *config.Ledger {
	ledger := &config.Ledger{
		NodeID:             node.NodeID,
		ShardCount:         inventory.ShardCount,
		DecisionGroupCount: inventory.DecisionGroupCount,
		ReplicaCount:       inventory.ReplicaCount,
		Archive: &config.Archive{
			Locations: inventory.ArchiveLocations, Zones: inventory.ArchiveZones, KeyPath: filepath.Join(KeyDirectoryName, ArchiveKeyFileName),
		},
	}
	for _, server := range inventory.ListServers(identity.RoleLedger) {
		ledger.Nodes = append(ledger.Nodes,
			config.LedgerNode{ID: server.NodeID, Address: server.Address, Zone: server.Zone, IsStandby: server.IsStandby})
	}
	return ledger
}

// FindZoneWithQuorum returns a zone whose loss would leave some group without a majority, even
// with the replicas spread as evenly as the ledger nodes allow.
func (inventory *Inventory) FindZoneWithQuorum() (zone string, found bool) {
	nodes, replicaCounts := inventory.ListServers(identity.RoleLedger), map[string]int{}
	for range inventory.ReplicaCount {
		chosen := slices.MinFunc(nodes, func(a, b Server) int { return cmp.Compare(replicaCounts[a.Zone], replicaCounts[b.Zone]) })
		nodes = slices.DeleteFunc(nodes, func(node Server) bool { return node == chosen })
		if replicaCounts[chosen.Zone]++; 2*replicaCounts[chosen.Zone] >= inventory.ReplicaCount {
			return chosen.Zone, true
		}
	}
	return "", false
}
