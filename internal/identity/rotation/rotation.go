// Package rotation keeps a running process's manifest and certificate current. It polls in the
// background, so no call and no round waits for it.
//
// A source of manifests is not trusted: the process verifies each chain, and adopts it only if it
// descends from its own.
package rotation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	pollInterval = 2 * time.Second
	pollsPerNode = 15
	// confirmationInterval is the delay after an isolated node's answer, while a server refuses calls.
	confirmationInterval = 100 * time.Millisecond
	// catalogSearchTimeout is how long such a server asks for a node that reaches the catalog.
	catalogSearchTimeout = time.Second
	// fetchTimeout allows for the largest chain on a slow link.
	fetchTimeout = 20 * time.Second
)

// ErrUnreachable wraps the failure to ask a source, as opposed to a fault in its answer.
var ErrUnreachable = errors.New("cannot ask for a new manifest")

var errIsolated = fmt.Errorf("%w: the ledger node may have missed one", ErrUnreachable)

// Ledger is the part of the ledger's API that serves manifests.
type Ledger interface {
	GetManifest(context.Context, *pomonav1.GetManifestRequest) (*pomonav1.GetManifestResponse, error)
}

// Follower updates one process's identity. It is safe for concurrent use.
type Follower struct {
	Manifests *identity.ManifestStore
	// Files, unless nil, is the configuration that Manifests was loaded from.
	Files *config.Config
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// IsCurrent, if set, reports whether another follower of the ledger has found no manifest after sequence.
	// FollowLedger then skips its polls, except for the first at each node, so that the other need not be trusted.
	IsCurrent func(sequence uint64) bool
	// PollsAtStart makes Run poll before its first interval, for a server, which accepts revoked callers until it has.
	PollsAtStart bool
}

// NewFollower returns the follower of a configuration's files.
func NewFollower(configuration *config.Config, logger *slog.Logger) Follower {
	return Follower{Manifests: configuration.Identity.ManifestStore, Files: configuration, Logger: logger}
}

// AdoptManifest verifies a manifest file, and adopts it if it is newer.
func (follower Follower) AdoptManifest(encoded []byte) error {
	offered, err := identity.ParseManifest(encoded)
	if err != nil {
		return err
	}
	if follower.Files != nil {
		return follower.Files.AdoptManifest(offered)
	}
	return follower.Manifests.AdoptManifest(offered)
}

// FetchManifest asks the ledger for a newer manifest, and adopts it. It supplies its own to a ledger that has lost one.
// The answer of an isolated node confirms no manifest, so a server that awaits its first confirmation asks again until ctx ends.
// Rounds continue without the catalog, so after catalogSearchTimeout it accepts a node that lacks only that group.
func (follower Follower) FetchManifest(ctx context.Context, ledger Ledger) error {
	var searchStartTime time.Time
	for {
		isolation, err := follower.fetchManifestOnce(ctx, ledger)
		if err != nil {
			return err
		}
		now, isConfirmed, isAwaiting := time.Now(), isolation == "", follower.Manifests.IsAwaitingConfirmation()
		if isolation == ledgerclient.IsolatedFromCatalog {
			searchStartTime = cmp.Or(searchStartTime, now)
			isConfirmed = !isAwaiting || now.Sub(searchStartTime) >= catalogSearchTimeout
		}
		if isConfirmed {
			follower.Manifests.ConfirmManifest(now)
			return nil
		}
		if !isAwaiting || transport.Sleep(ctx, confirmationInterval) != nil {
			return errIsolated
		}
	}
}

func (follower Follower) fetchManifestOnce(ctx context.Context, ledger Ledger) (isolation ledgerclient.Isolation, err error) {
	ctx = ledgerclient.WithIsolationFlag(ctx, &isolation)
	manifest := follower.Manifests.GetManifest()
	response, err := ledger.GetManifest(ctx, &pomonav1.GetManifestRequest{KnownSequence: manifest.Sequence})
	if response.GetIsManifestMissing() {
		response, err = ledger.GetManifest(ctx, &pomonav1.GetManifestRequest{KnownSequence: manifest.Sequence, Manifest: manifest.EncodeJSON()})
	}
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	if len(response.GetManifest()) > 0 {
		err = follower.AdoptManifest(response.GetManifest())
	}
	return isolation, err
}

// FollowLedger is Run with the ledger as the source. A node that is cut off from its peers still answers, with an old
// manifest. It says so, and the next poll goes to another node. So that none need be trusted, a random one is chosen every 30 s.
func (follower Follower) FollowLedger(ctx context.Context, dialer *transport.Dialer, addresses []string) {
	ledger, pollCount := ledgerclient.New(dialer, addresses), 0
	defer func() { ledger.Close() }()
	follower.Run(ctx, func(ctx context.Context) error {
		if pollCount++; pollCount%pollsPerNode == 0 {
			ledger.Close()
			ledger = ledgerclient.New(dialer, addresses)
		} else if follower.IsCurrent != nil && follower.IsCurrent(follower.Manifests.GetManifest().Sequence) {
			return nil
		}
		return follower.FetchManifest(ctx, ledger)
	})
}

// Run calls each of fetches and checks the files every two seconds, until ctx ends. All are independent,
// because new files are the remedy when the ledger refuses the process.
func (follower Follower) Run(ctx context.Context, fetches ...func(context.Context) error) {
	logger := cmp.Or(follower.Logger, slog.Default())
	var running sync.WaitGroup
	defer running.Wait()
	if follower.Files != nil {
		watcher := &fileWatcher{configuration: follower.Files, logger: logger}
		running.Go(func() {
			repeatUpdate(ctx, logger, pollInterval, "cannot reload the identity's files", watcher.reloadChangedFiles)
		})
	}
	firstDelay := pollInterval
	if follower.PollsAtStart {
		firstDelay = 0
	}
	for _, fetch := range fetches {
		running.Go(func() {
			repeatUpdate(ctx, logger, firstDelay, "cannot adopt the ledger's manifest", func() error {
				ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
				defer cancel()
				// An unreachable ledger is reported by the calls that need it.
				if err := fetch(ctx); !errors.Is(err, ErrUnreachable) {
					return err
				}
				return nil
			})
		})
	}
}

// repeatUpdate logs each run of equal errors once.
func repeatUpdate(ctx context.Context, logger *slog.Logger, firstDelay time.Duration, message string, update func() error) {
	var previousText string
	for delay := firstDelay; transport.Sleep(ctx, delay) == nil; delay = pollInterval {
		if err := update(); err == nil {
			previousText = ""
		} else if err.Error() != previousText {
			previousText = err.Error()
			logger.Error(message, "error", err)
		}
	}
}

// fileWatcher reads the files only when one of them or the manifest in memory has changed, or
// after an error.
type fileWatcher struct {
	configuration *config.Config
	logger        *slog.Logger
	// infos and manifest are from the start of the last successful reload.
	infos    [3]os.FileInfo
	manifest *identity.Manifest
}

func (watcher *fileWatcher) reloadChangedFiles() error {
	configuration := watcher.configuration
	manifest := configuration.Identity.GetManifest()
	isChanged := manifest != watcher.manifest
	var infos [3]os.FileInfo
	for index, path := range []string{configuration.ManifestPath, configuration.CertificatePath, configuration.PrivateKeyPath} {
		// The reload reports a file that cannot be read.
		info, err := os.Stat(path)
		previous := watcher.infos[index]
		isChanged = isChanged || err != nil || previous == nil || !os.SameFile(info, previous) ||
			!info.ModTime().Equal(previous.ModTime()) ||
			info.Size() != previous.Size()
		infos[index] = info
	}
	if !isChanged {
		return nil
	}
	manifestErr := configuration.AdoptManifest(manifest)
	isRenewed, credentialErr := configuration.ReloadCredential()
	if isRenewed {
		watcher.logger.Info("certificate reloaded", "path", configuration.CertificatePath)
	}
	if err := errors.Join(manifestErr, credentialErr); err != nil {
		return err
	}
	if watcher.manifest != nil && watcher.manifest != manifest {
		watcher.logger.Info("manifest adopted", "sequence", manifest.Sequence, "digest", manifest.GetDigest().String())
	}
	watcher.infos, watcher.manifest = infos, manifest
	return nil
}
