package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

// Deployment is a consortium's verified manifest. It is safe for concurrent use.
//
// Agents that have the same Deployment verify each client key once. Those that also have the same
// hospital make one lookup of each study's aggregator, one long poll and one model download between
// them, using the Config of the first.
type Deployment struct {
	manifests *identity.ManifestStore
	shared    *agent.Shared
	// parsedSequence is that of the manifest that the caller already has.
	parsedSequence uint64
	// source is set by LoadConfig, and sourceCertificatePEM is the certificate that it returned.
	source               *config.Config
	sourceCertificatePEM []byte
}

// EncodeManifest returns the newest manifest file that the deployment has verified.
func (deployment *Deployment) EncodeManifest() []byte {
	return deployment.manifests.GetManifest().EncodeJSON()
}

// ParseDeployment verifies the content of a manifest file. An Agent or Ledger of the result stores each newer manifest, and
// resumes from it after a restart: in Config.AccountDirectory, or else pomona in [os.UserConfigDir].
func ParseDeployment(manifestJSON []byte) (*Deployment, error) {
	manifest, err := identity.ParseManifest(manifestJSON)
	if err != nil {
		return nil, err
	}
	return newDeployment(identity.NewManifestStore(manifest))
}

func newDeployment(manifests *identity.ManifestStore) (*Deployment, error) {
	shared, err := agent.NewShared(manifests)
	if err != nil {
		return nil, err
	}
	return &Deployment{manifests: manifests, shared: shared, parsedSequence: manifests.GetManifest().Sequence}, nil
}

// findSource returns the configuration that deployment was loaded from, if certificatePEM is the one that it had then.
// deployment may be nil.
func (deployment *Deployment) findSource(certificatePEM []byte) *config.Config {
	if deployment == nil || !bytes.Equal(certificatePEM, deployment.sourceCertificatePEM) {
		return nil
	}
	return deployment.source
}

// Config says who the caller is and where the cluster is. Fill it in, or call [LoadConfig].
type Config struct {
	// Deployment is required.
	Deployment *Deployment
	// CertificatePEM and PrivateKeyPEM are the contents of the caller's certificate and key files.
	CertificatePEM, PrivateKeyPEM []byte
	// LedgerAddresses are host:port of some or all ledger nodes.
	LedgerAddresses []string
	// Proxy is an HTTP proxy for every connection. If it is nil, HTTPS_PROXY applies.
	Proxy *url.URL
	// Deprecated: No call writes a receipt. If AccountDirectory is empty, the newest manifest is still stored here.
	ReceiptDirectory string
	// Deprecated: No call writes a receipt, so this has no effect.
	DiscardReceipts bool

	// The remaining fields are optional and, except for AccountDirectory, DiscardAccount and Logger, apply only to an Agent.

	// AccountDirectory holds the hospital's own account of its patients' spend, by which the agent leaves out
	// exhausted patients even if the ledger admits them. Agents that name the same patients must share it.
	// LoadConfig sets it from the table [agent]. For a certificate with the role "client", the default is pomona/account
	// in [os.UserConfigDir]. A Ledger's ResolveTokens records each index in the account, so that a patient's spend
	// follows their token across a restore of the ledger.
	AccountDirectory string
	// DiscardAccount keeps no account, so that only the ledger enforces the allowance. It is for synthetic patients.
	DiscardAccount bool
	// StrictAccount counts every admitted attempt at its reserved cost, whatever outcome the operator reports.
	// It excludes DiscardAccount.
	StrictAccount bool
	// Timing applies to each study that has no [WithTiming] or [Study.SetTiming].
	Timing Timing
	// RelayAddresses are host:port of the hospital's relays. The agent uses one of them for each
	// study, and calls the aggregator itself while none is running.
	RelayAddresses []string
	// Logger receives the reason for each missed attempt, and changes of the manifest and the
	// certificate. The default is slog.Default.
	Logger *slog.Logger
	// RetryDelay is the longest wait before a failed download, join or upload is repeated. The
	// default is exponential backoff from 20 ms to 500 ms.
	RetryDelay time.Duration
	// WrapTransport wraps each HTTP transport to an aggregator or a relay, for tracing or fault
	// injection. It sees only what they see. A wrapper that keeps a request's body must copy it.
	WrapTransport func(http.RoundTripper) http.RoundTripper

	// approvals is set by LoadConfig for a file with the table [agent], and applies even if Deployment is replaced.
	approvals *approval.Store
	// loaded is the Deployment that LoadConfig returned. Its certificate is reloaded even if Deployment is replaced.
	loaded *Deployment
}

// LoadConfig reads the TOML configuration file at path, or at $POMONA_CONFIG if path is empty.
// An Agent or Ledger of the result writes each new manifest to the manifest's file, and reloads a
// renewed certificate. An Agent fails with [ErrRevoked] for a study that 'pomona agent revoke' has revoked with that file.
func LoadConfig(path string) (Config, error) {
	loaded, err := config.Load(path)
	if err != nil {
		return Config{}, err
	}
	deployment, err := newDeployment(loaded.Identity.ManifestStore)
	if err != nil {
		return Config{}, err
	}
	credential := loaded.Identity.GetCredential()
	deployment.source, deployment.sourceCertificatePEM = loaded, credential.EncodeCertificatePEM()
	agentTable := cmp.Or(loaded.Agent, &config.Agent{})
	var approvals *approval.Store
	if loaded.Agent != nil {
		approvals = approval.NewStore(loaded)
	}
	return Config{
		Deployment:       deployment,
		CertificatePEM:   credential.EncodeCertificatePEM(),
		PrivateKeyPEM:    credential.EncodePrivateKeyPEM(),
		LedgerAddresses:  loaded.LedgerAddresses,
		Proxy:            loaded.ProxyURL,
		RelayAddresses:   loaded.RelayAddresses,
		AccountDirectory: agentTable.AccountDirectory,
		StrictAccount:    agentTable.StrictAccount,
		approvals:        approvals,
		loaded:           deployment,
	}, nil
}

// parseIdentity validates the required fields.
func (config Config) parseIdentity() (*identity.Identity, error) {
	if config.Deployment == nil {
		return nil, errors.New("Config.Deployment is nil, expected a result of ParseDeployment or LoadConfig")
	}
	if len(config.LedgerAddresses) == 0 {
		return nil, errors.New("Config.LedgerAddresses is empty, expected a list of HOST:PORT")
	}
	if source := config.Deployment.findSource(config.CertificatePEM); source != nil {
		return source.Identity, nil
	}
	if err := config.Deployment.adoptStoredManifest(config.getManifestPath()); err != nil {
		return nil, err
	}
	manifests := config.Deployment.manifests
	credential, err := identity.ParseCredential(manifests.GetManifest(), config.CertificatePEM, config.PrivateKeyPEM, time.Now())
	if err != nil {
		return nil, fmt.Errorf("Config.CertificatePEM with PrivateKeyPEM: %w", err)
	}
	return identity.NewIdentity(manifests, credential), nil
}

// followIdentity keeps the manifest current, and a certificate that came from a file.
func (config Config) followIdentity(ctx context.Context, local *identity.Identity, dialer *transport.Dialer, isCurrent func(uint64) bool) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { config.storeManifests(ctx) })
	if source := config.loaded.findSource(config.CertificatePEM); source != nil && source.Identity != local {
		// The caller shares another Deployment, whose follower does not watch the caller's own files.
		files := *source
		files.Identity = local
		running.Go(func() { rotation.NewFollower(&files, config.Logger).Run(ctx) })
	}
	follower := rotation.Follower{
		Manifests: config.Deployment.manifests, Files: config.Deployment.source, Logger: config.Logger, IsCurrent: isCurrent,
	}
	follower.FollowLedger(ctx, dialer, config.LedgerAddresses)
}

// getAccountDirectory returns "" if the caller keeps no account.
func (config Config) getAccountDirectory(role identity.Role) (string, error) {
	if config.DiscardAccount {
		return "", nil
	}
	if config.AccountDirectory != "" || role != identity.RoleClient {
		return config.AccountDirectory, nil
	}
	directory, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("Config.AccountDirectory is empty, and has no default: %w", err)
	}
	return filepath.Join(directory, "pomona", "account"), nil
}

func (config Config) buildAgentOptions() (agent.Options, error) {
	local, err := config.parseIdentity()
	if err != nil {
		return agent.Options{}, err
	}
	if config.RetryDelay < 0 {
		return agent.Options{}, fmt.Errorf("Config.RetryDelay is %v, expected at least 0", config.RetryDelay)
	}
	accountDirectory, err := config.getAccountDirectory(local.GetPrincipal().Role)
	if err != nil {
		return agent.Options{}, err
	}
	approvals := config.approvals
	if source := config.Deployment.source; source != nil && source.Agent != nil && local == source.Identity {
		approvals = approval.NewStore(source)
	}
	dialer := transport.NewDialer(local, config.Proxy)
	return agent.Options{
		Approvals: approvals,
		Shared:    config.Deployment.shared,
		Identity:  local,
		Dialer:    dialer,
		Ledger:    ledgerclient.New(dialer, config.LedgerAddresses),
		FollowIdentity: func(ctx context.Context, isCurrent func(uint64) bool) {
			config.followIdentity(ctx, local, dialer, isCurrent)
		},
		RelayAddresses:   config.RelayAddresses,
		WrapTransport:    config.WrapTransport,
		RetryDelay:       config.RetryDelay,
		Timing:           agent.Timing(config.Timing),
		AccountDirectory: accountDirectory,
		IsAccountStrict:  config.StrictAccount,
		Logger:           config.Logger,
	}, nil
}
