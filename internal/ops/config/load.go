package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// formatVersion numbers the keys of [File].
const formatVersion = 1

// maxFileBytes bounds a configuration, certificate or key file.
const maxFileBytes = 1 << 20

// ErrNoPath means that neither an argument nor EnvironmentVariable names a configuration file.
var ErrNoPath = errors.New("no configuration file: pass --config FILE or set " + EnvironmentVariable)

// Load reads and validates the file at path, or at $POMONA_CONFIG if path is empty, and the
// manifest, certificate and keys that it names.
func Load(path string) (*Config, error) { return loadFile(path, (*Config).parse) }

func loadFile(path string, parse func(*Config, []byte) error) (*Config, error) {
	path = cmp.Or(path, os.Getenv(EnvironmentVariable))
	if path == "" {
		return nil, ErrNoPath
	}
	data, err := ReadBoundedFile(path, maxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	config := &Config{}
	if config.Path, err = MakeAbsolute(path); err != nil {
		return nil, err
	}
	if err := parse(config, data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

func (config *Config) parse(data []byte) error {
	err := DecodeTOML(data, &config.File)
	// A later format probably has unknown keys too, and its version is the more useful error.
	if version := cmp.Or(config.FormatVersion, formatVersion); version != formatVersion {
		return fmt.Errorf("format_version is %d, expected %d", version, formatVersion)
	}
	if err != nil {
		return err
	}
	for _, step := range []func() error{
		config.loadIdentity, config.validateTables, config.parseProxy, config.validateLedgerAddresses, config.validateRelayAddresses,
		config.validateZone, config.validateMetricsAddress, config.completeServer, config.completeAgent, config.completeRunner,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	switch {
	case config.Ledger != nil:
		return config.validateLedger()
	case config.Aggregator != nil:
		return config.validateAggregator()
	case config.Trustee != nil:
		return config.loadTrusteeKeys()
	}
	return nil
}

func (config *Config) resolvePath(path string) string {
	if path == "" {
		return ""
	}
	return ResolvePath(filepath.Dir(config.Path), path)
}

// readNamedFile makes *path, the value of key, absolute and reads that file.
func (config *Config) readNamedFile(key string, path *string, maxBytes int) ([]byte, error) {
	if *path == "" {
		return nil, fmt.Errorf("%s is missing, expected a file's path", key)
	}
	*path = config.resolvePath(*path)
	data, err := ReadBoundedFile(*path, maxBytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return data, nil
}

func (config *Config) loadIdentity() error {
	manifestJSON, manifestErr := config.readNamedFile("manifest", &config.ManifestPath, identity.MaxManifestBytes)
	certificatePEM, certificateErr := config.readNamedFile("certificate", &config.CertificatePath, maxFileBytes)
	privateKeyPEM, privateKeyErr := config.readNamedFile("private_key", &config.PrivateKeyPath, maxFileBytes)
	if err := cmp.Or(manifestErr, certificateErr, privateKeyErr); err != nil {
		return err
	}
	manifest, err := identity.ParseManifest(manifestJSON)
	if err != nil {
		return fmt.Errorf("%s: %w", config.ManifestPath, err)
	}
	credential, err := identity.ParseCredential(manifest, certificatePEM, privateKeyPEM, time.Now())
	if err != nil {
		return fmt.Errorf("certificate %s with private_key %s: %w", config.CertificatePath, config.PrivateKeyPath, err)
	}
	config.Identity = identity.NewIdentity(identity.NewManifestStore(manifest), credential)
	return nil
}

// validateTables checks that the file has exactly the tables of the certificate's role.
func (config *Config) validateTables() error {
	role := config.Identity.GetPrincipal().Role
	for _, table := range []struct {
		name      string
		isPresent bool
		roles     []identity.Role
	}{
		{"server", config.Server != nil, []identity.Role{identity.RoleLedger, identity.RoleAggregator, identity.RoleTrustee, identity.RoleRelay}},
		{"ledger", config.Ledger != nil, []identity.Role{identity.RoleLedger}},
		{"aggregator", config.Aggregator != nil, []identity.Role{identity.RoleAggregator}},
		{"trustee", config.Trustee != nil, []identity.Role{identity.RoleTrustee}},
	} {
		isExpected := slices.Contains(table.roles, role)
		if isExpected && !table.isPresent {
			return fmt.Errorf("table [%s] is missing, and the certificate's role %s requires it", table.name, role)
		}
		if !isExpected && table.isPresent {
			return fmt.Errorf("table [%s] does not apply to the certificate's role %s", table.name, role)
		}
	}
	return nil
}

func (config *Config) parseProxy() error {
	if config.Proxy == "" {
		return nil
	}
	proxyURL, err := url.Parse(config.Proxy)
	if err != nil || (proxyURL.Scheme != "http" && proxyURL.Scheme != "https") || proxyURL.Hostname() == "" {
		// The value is omitted because it may contain a password.
		return errors.New("proxy is not a URL of the form http://HOST:PORT or https://HOST:PORT")
	}
	config.ProxyURL = proxyURL
	return nil
}

func (config *Config) validateLedgerAddresses() error {
	if config.Ledger != nil && len(config.LedgerAddresses) == 0 {
		return nil
	}
	return validateDialAddresses("ledger_addresses", config.LedgerAddresses)
}

func (config *Config) validateRelayAddresses() error {
	if len(config.RelayAddresses) == 0 {
		return nil
	}
	if role := config.Identity.GetPrincipal().Role; role != identity.RoleClient {
		return fmt.Errorf("relay_addresses does not apply to the certificate's role %s", role)
	}
	return validateDialAddresses("relay_addresses", config.RelayAddresses)
}

func (config *Config) validateZone() error {
	switch {
	case config.Zone != "" && config.Ledger != nil:
		return errors.New("zone does not apply to a ledger node, expected its zone in its entry of ledger.nodes")
	case len(config.Zone) > maxTextBytes:
		return fmt.Errorf("zone has %d bytes, expected at most %d", len(config.Zone), maxTextBytes)
	}
	return nil
}

// validateMetricsAddress requires an IP address, so that listening on every interface is explicit.
func (config *Config) validateMetricsAddress() error {
	if config.MetricsAddress == "" {
		return nil
	}
	if _, err := netip.ParseAddrPort(config.MetricsAddress); err != nil {
		return fmt.Errorf("metrics_address is %q, expected IP:PORT, such as 127.0.0.1:9400, or 0.0.0.0:9400 for every interface",
			config.MetricsAddress)
	}
	return nil
}

func (config *Config) completeServer() error {
	server := config.Server
	if server == nil {
		return nil
	}
	if _, err := parseHost("server.listen_address", server.ListenAddress); err != nil {
		return err
	}
	server.DataDirectory = config.resolvePath(server.DataDirectory)
	if server.AdvertisedAddress != "" {
		return validateDialAddress("server.advertised_address", server.AdvertisedAddress)
	}
	server.AdvertisedAddress = server.ListenAddress
	if config.Ledger != nil {
		if node, found := config.Ledger.FindNode(config.Ledger.NodeID); found {
			server.AdvertisedAddress = node.Address
		}
		return nil
	}
	return validateDialAddress("server.advertised_address, which defaults to server.listen_address,", server.AdvertisedAddress)
}

func (config *Config) completeAgent() error {
	agent := config.Agent
	if agent == nil {
		return nil
	}
	if role := config.Identity.GetPrincipal().Role; role != identity.RoleClient {
		return fmt.Errorf("table [agent] does not apply to the certificate's role %s", role)
	}
	if agent.DataDirectory == "" {
		return errors.New("agent.data_directory is missing, expected a directory's path")
	}
	agent.DataDirectory = config.resolvePath(agent.DataDirectory)
	agent.AccountDirectory = cmp.Or(
		config.resolvePath(agent.AccountDirectory), filepath.Join(agent.DataDirectory, "account"))
	agent.SocketPath = cmp.Or(config.resolvePath(agent.SocketPath), filepath.Join(agent.DataDirectory, "agent.sock"))
	return nil
}

func (config *Config) validateLedger() error {
	if principal := config.Identity.GetPrincipal(); principal != identity.NewLedgerPrincipal(config.Ledger.NodeID) {
		return fmt.Errorf("ledger.node_id is %d, but the certificate is for %s", config.Ledger.NodeID, principal)
	}
	if config.Server.DataDirectory == "" {
		return errors.New("server.data_directory is missing, and a ledger node requires it")
	}
	return cmp.Or(config.Ledger.Validate(), config.completeArchive())
}

func (config *Config) validateAggregator() error {
	manifest, addresses := config.Identity.GetManifest(), config.Aggregator.TrusteeAddresses
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		// A trustee's removal must not invalidate the file.
		isListed := false
		for earlier := range manifest.IterateChain() {
			_, found := earlier.FindTrustee(name)
			isListed = isListed || found
		}
		if !isListed {
			return fmt.Errorf("aggregator.trustee_addresses has trustee %q, which is not in the manifest", name)
		}
	}
	for _, trustee := range manifest.Trustees {
		if len(trustee.Addresses) > 0 && len(addresses[trustee.Name]) == 0 {
			continue
		}
		if err := validateDialAddresses("aggregator.trustee_addresses."+trustee.Name, addresses[trustee.Name]); err != nil {
			return err
		}
	}
	return nil
}

func (config *Config) loadTrusteeKeys() error {
	keyPEM, err := config.readNamedFile("trustee.key_file", &config.Trustee.KeyPath, maxFileBytes)
	if err != nil {
		return err
	}
	keys, err := identity.ParseTrusteeKeys(keyPEM)
	if err != nil {
		return fmt.Errorf("trustee.key_file %s: %w", config.Trustee.KeyPath, err)
	}
	manifest := config.Identity.GetManifest()
	// A trustee's certificate verifies only if the manifest lists it.
	index, _ := manifest.FindTrustee(config.Identity.GetPrincipal().Name)
	if trustee := manifest.Trustees[index]; trustee.SigningKey != keys.SigningKey.GetPublicKey() ||
		trustee.ExchangeKey != keys.ExchangeKey.GetPublicKey() {
		return fmt.Errorf("trustee.key_file %s does not match the manifest's keys of trustee %q", config.Trustee.KeyPath, trustee.Name)
	}
	config.TrusteeKeys = keys
	return nil
}

func validateDialAddresses(key string, addresses []string) error {
	if len(addresses) == 0 {
		return fmt.Errorf("%s is missing or empty, expected a list of HOST:PORT", key)
	}
	for index, address := range addresses {
		if err := validateDialAddress(fmt.Sprintf("%s[%d]", key, index), address); err != nil {
			return err
		}
	}
	return nil
}

func validateDialAddress(key, address string) error {
	host, err := parseHost(key, address)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("%s is %q, expected a host that can be dialed", key, address)
	}
	return err
}

// parseHost validates host:port and returns the host, which may be empty.
func parseHost(key, address string) (string, error) {
	host, portText, splitErr := net.SplitHostPort(address)
	if port, err := strconv.ParseUint(portText, 10, 16); splitErr != nil || err != nil || port == 0 {
		return "", fmt.Errorf("%s is %q, expected HOST:PORT with a port from 1 to 65535", key, address)
	}
	return host, nil
}
