package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	// MaxDescriptionBytes bounds a description file.
	MaxDescriptionBytes = 1 << 20
	maxServerCount      = 10_000
	maxHospitalCount    = 10_000
	defaultPort         = 7400
)

// Description is the content of the file that "pomona init" reads. docs/operator/cluster.md describes the keys.
type Description struct {
	Sizes
	// DataDirectory is the parent of the ledger nodes' data directories, on their machines.
	DataDirectory string     `toml:"data_directory"`
	Machines      []Machines `toml:"machines"`
	// ArchiveLocations are required with Operator, unless every ledger node is on this machine.
	ArchiveLocations []string `toml:"archive_locations"`
	// ArchiveZones maps each of ArchiveLocations that is at one of the sites to its zone.
	ArchiveZones map[string]string `toml:"archive_zones"`
	// Operator, if set, is an existing manifest with the operator's authority. Init then creates no
	// authority, and no files for a hospital's roles.
	Operator *identity.Deployment `toml:"-"`
	// AllowsTestKeys lets Init work without Operator, and so hold every party's keys, for hosts that are not loopback addresses.
	AllowsTestKeys bool `toml:"-"`
}

// Sizes are fixed for a deployment's life. A zero field takes its default.
type Sizes struct {
	ShardCount         int                    `toml:"shard_count" json:"shard_count"`
	DecisionGroupCount int                    `toml:"decision_group_count" json:"decision_group_count"`
	ReplicaCount       int                    `toml:"replica_count" json:"replica_count"`
	TrusteeCount       int                    `toml:"trustee_count" json:"trustee_count"`
	HospitalCount      int                    `toml:"hospital_count" json:"hospital_count"`
	TokenEncoding      identity.TokenEncoding `toml:"token_encoding" json:"token_encoding"`
}

// Machines describes machines that run the same roles.
type Machines struct {
	// Hosts are the names or IP addresses that others dial. One may contain a range, as in "node{0..19}".
	Hosts []string `toml:"hosts"`
	Zone  string   `toml:"zone"`
	// Roles are "ledger", "aggregator", "trustee" and "relay", and get consecutive ports from Port.
	// "trustee-N" and "relay-N" are those of hospital N.
	Roles []string `toml:"roles"`
	Port  int      `toml:"port"`
	// ListenHost is empty for every interface.
	ListenHost string `toml:"listen_host"`
}

// Server is one process of a deployment.
type Server struct {
	// Name is "ledger-1", "aggregator-0", "trustee-0" and so on.
	Name          string        `toml:"name" json:"name"`
	Role          identity.Role `toml:"role" json:"role"`
	Host          string        `toml:"host" json:"host"`
	Address       string        `toml:"address" json:"address"`
	ListenAddress string        `toml:"listen_address" json:"listen_address"`
	Zone          string        `toml:"zone,omitempty" json:"zone,omitempty"`
	NodeID        uint64        `toml:"node_id,omitempty" json:"node_id,omitempty"`
	// IsStandby marks a ledger node that was described after the first.
	IsStandby bool `toml:"standby,omitempty" json:"standby,omitempty"`
	// Hospital is set for a trustee and a relay.
	Hospital string `toml:"hospital,omitempty" json:"hospital,omitempty"`
}

// ParseDescription checks only the syntax and the keys.
func ParseDescription(data []byte) (*Description, error) {
	description := &Description{}
	return description, config.DecodeTOML(data, description)
}

var (
	hostRangePattern    = regexp.MustCompile(`^(.*)\{(\d{1,9})\.\.(\d{1,9})\}(.*)$`)
	hospitalRolePattern = regexp.MustCompile(`^(trustee|relay)-(\d{1,9})$`)
	hostNamePattern     = regexp.MustCompile(`^[a-z0-9]([a-z0-9._-]{0,251}[a-z0-9])?$`)
)

// normalizeWord makes names that differ only in letter case or surrounding space equal.
func normalizeWord(word string) string { return strings.ToLower(strings.TrimSpace(word)) }

// expandHosts returns the hosts of one pattern. Numbers have at least the first bound's width.
func expandHosts(pattern string) ([]string, error) {
	hosts := []string{pattern}
	if match := hostRangePattern.FindStringSubmatch(pattern); match != nil {
		// The expression admits only numbers that parse.
		first, _ := strconv.Atoi(match[2])
		last, _ := strconv.Atoi(match[3])
		if last < first || last-first >= maxServerCount {
			return nil, fmt.Errorf("%.80q has a range from %d to %d, expected 1 to %d ascending numbers",
				pattern, first, last, maxServerCount)
		}
		hosts = nil
		for number := first; number <= last; number++ {
			hosts = append(hosts, fmt.Sprintf("%.300s%0*d%.300s", match[1], len(match[2]), number, match[4]))
		}
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address.IsUnspecified() || (address == nil && !hostNamePattern.MatchString(host)) {
			return nil, fmt.Errorf("%.80q is not a host name or IP address that can be dialed; a port goes in the key port", host)
		}
	}
	return hosts, nil
}

// listServers returns the described servers, without their names and node IDs.
func (description *Description) listServers() (servers []Server, err error) {
	for index, machines := range description.Machines {
		if servers, err = machines.appendServers(servers); err != nil {
			return nil, fmt.Errorf("[[machines]] table %d: %w", index+1, err)
		}
	}
	rolesByAddress := map[string]identity.Role{}
	for _, server := range servers {
		if role, found := rolesByAddress[server.Address]; found {
			return nil, fmt.Errorf("address %s is given to the roles %s and %s; list the host once, or set another port",
				server.Address, role, server.Role)
		}
		rolesByAddress[server.Address] = server.Role
	}
	return servers, nil
}

func (machines Machines) appendServers(servers []Server) ([]Server, error) {
	firstPort, listenHost := cmp.Or(machines.Port, defaultPort), normalizeWord(machines.ListenHost)
	switch {
	case len(machines.Hosts) == 0 || len(machines.Roles) == 0:
		return nil, errors.New("hosts or roles is missing or empty, expected both")
	case firstPort < 1 || firstPort > 65536-len(machines.Roles):
		return nil, fmt.Errorf("port is %d, expected 1 to %d", firstPort, 65536-len(machines.Roles))
	case listenHost != "" && net.ParseIP(listenHost) == nil && !hostNamePattern.MatchString(listenHost):
		return nil, fmt.Errorf("listen_host is %.80q, expected a host name or IP address without a port", listenHost)
	}
	if zone := normalizeWord(machines.Zone); zone != "" {
		if err := identity.ValidateName("zone", zone); err != nil {
			return nil, err
		}
	}
	for _, pattern := range machines.Hosts {
		hosts, err := expandHosts(normalizeWord(pattern))
		if err != nil {
			return nil, fmt.Errorf("hosts: %w", err)
		}
		if len(servers)+len(hosts)*len(machines.Roles) > maxServerCount {
			return nil, fmt.Errorf("hosts and roles exceed the limit of %d servers", maxServerCount)
		}
		for _, host := range hosts {
			for offset, role := range machines.Roles {
				port := strconv.Itoa(firstPort + offset)
				server := Server{
					Role:          identity.Role(normalizeWord(role)),
					Host:          host,
					Address:       net.JoinHostPort(host, port),
					ListenAddress: net.JoinHostPort(listenHost, port),
					Zone:          normalizeWord(machines.Zone),
				}
				if match := hospitalRolePattern.FindStringSubmatch(string(server.Role)); match != nil {
					hospitalIndex, _ := strconv.Atoi(match[2])
					server.Role, server.Hospital = identity.Role(match[1]), identity.FormatHospitalName(hospitalIndex)
				}
				if !slices.Contains(
					[]identity.Role{identity.RoleLedger, identity.RoleAggregator, identity.RoleTrustee, identity.RoleRelay}, server.Role,
				) {
					return nil, fmt.Errorf("roles has %.80q, expected ledger, aggregator, trustee, relay, trustee-N or relay-N", role)
				}
				servers = append(servers, server)
			}
		}
	}
	return servers, nil
}
