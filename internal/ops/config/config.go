// Package config reads the TOML file that gives any principal its identity and the cluster's
// addresses, and a server its own settings. docs/reference/configuration.md describes every key.
package config

import (
	"cmp"
	"fmt"
	"net/url"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// EnvironmentVariable names the configuration file when --config is absent.
const EnvironmentVariable = "POMONA_CONFIG"

// File is a configuration file's content.
type File struct {
	// FormatVersion is 1, which is also the default.
	FormatVersion int `toml:"format_version,omitempty"`

	ManifestPath    string `toml:"manifest"`
	CertificatePath string `toml:"certificate"`
	PrivateKeyPath  string `toml:"private_key"`
	// LedgerAddresses are host:port of some or all ledger nodes. A ledger node needs none.
	LedgerAddresses []string `toml:"ledger_addresses,omitempty"`
	// RelayAddresses are host:port of the relays of a client's hospital.
	RelayAddresses []string `toml:"relay_addresses,omitempty"`
	// Zone is the site of this process, in the names of ledger.nodes. It is optional, and a ledger node has its own there.
	Zone string `toml:"zone,omitempty"`
	// Proxy is the URL of an HTTP proxy for every outbound connection.
	Proxy string `toml:"proxy,omitempty"`
	// MetricsAddress is the ip:port on which a server or an agent serves metrics and health, in
	// plain HTTP. Empty serves none.
	MetricsAddress string `toml:"metrics_address,omitempty"`
	// UnusedReceiptDirectory has no effect. It exists so that the files of versions 2 and 3 still load.
	UnusedReceiptDirectory string `toml:"receipt_directory,omitempty"`

	// Server is present for a ledger node, an aggregator, a trustee and a relay. Each of the other
	// tables is present exactly for the role of the same name.
	Server     *Server     `toml:"server,omitempty"`
	Ledger     *Ledger     `toml:"ledger,omitempty"`
	Aggregator *Aggregator `toml:"aggregator,omitempty"`
	Trustee    *Trustee    `toml:"trustee,omitempty"`

	// Agent is for the role client, which needs it only to run the daemon.
	Agent *Agent `toml:"agent,omitempty"`
	// Runner makes an agent start the programs of its approved studies.
	Runner *Runner `toml:"runner,omitempty"`
}

// Server holds the settings of every role that listens.
type Server struct {
	ListenAddress string `toml:"listen_address"`
	// AdvertisedAddress is the host:port that others dial. Load defaults it to ListenAddress.
	AdvertisedAddress string `toml:"advertised_address,omitempty"`
	// DataDirectory is required for a ledger node.
	DataDirectory string `toml:"data_directory,omitempty"`
}

// Aggregator holds an aggregator's settings.
type Aggregator struct {
	// TrusteeAddresses maps the name of each trustee in the manifest to the host:port of its
	// processes. A study must always use the same one, so all aggregators list the same order. It
	// overrides the manifest's addresses, and may omit a trustee that has some.
	TrusteeAddresses map[string][]string `toml:"trustee_addresses"`
}

// Trustee holds a trustee's settings.
type Trustee struct {
	KeyPath string `toml:"key_file"`
}

// Agent holds the settings of a hospital's daemon.
type Agent struct {
	// DataDirectory holds the approvals.
	DataDirectory string `toml:"data_directory"`
	// SocketPath is the Unix socket to serve. Load defaults it to agent.sock in DataDirectory.
	SocketPath string `toml:"socket,omitempty"`
	// AccountDirectory holds the account of the patients' spend. Load defaults it to account in DataDirectory.
	AccountDirectory string `toml:"account_directory,omitempty"`
	// StrictAccount is client.Config.StrictAccount.
	StrictAccount bool `toml:"strict_account,omitempty"`
}

// Config is a validated File, with absolute paths, and the keys that it names.
type Config struct {
	File

	// Path is the configuration file's own absolute path.
	Path     string
	Identity *identity.Identity
	// TrusteeKeys is set for a trustee, and matches its entry in the manifest.
	TrusteeKeys *identity.TrusteeKeys
	// ProxyURL is the parsed Proxy, or nil.
	ProxyURL *url.URL
}

// NewDialer returns the dialer for all of this principal's outbound connections.
func (config *Config) NewDialer() *transport.Dialer {
	return transport.NewDialer(config.Identity, config.ProxyURL)
}

// CheckRole returns an error unless the configuration's certificate has the expected role. After it
// succeeds for a server's role, Server and that role's table are not nil.
func (config *Config) CheckRole(expected identity.Role) error {
	if principal := config.Identity.GetPrincipal(); principal.Role != expected {
		return fmt.Errorf("%s: certificate is for %s, expected role %s", cmp.Or(config.Path, "configuration"), principal, expected)
	}
	return nil
}
