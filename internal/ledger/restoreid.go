package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// A restored cluster accepts neither the disks nor the connections of the cluster that it replaces, so each node must know
// the ID of the restore that its disk belongs to. The data directory has it, and the operator edits no configuration.

const (
	// restoreIDFileName has the restore's ID, and no version. It is absent if no restore of version 4 created the ledger.
	restoreIDFileName = "restore_id"
	// recordTimeout bounds an empty node's wait for the archive.
	recordTimeout = 5 * time.Second
)

// ResolveRestoreID sets the RestoreID of a ledger node's configuration. A used data directory has its own, or else that
// of the configuration file, as in version 3. An empty one joins the latest restore that the archive shows or, if that
// shows nothing, that a peer serves.
func ResolveRestoreID(ctx context.Context, configuration *config.Config) error {
	directory, settings := configuration.Server.DataDirectory, configuration.Ledger
	restoreID, err := os.ReadFile(filepath.Join(directory, restoreIDFileName))
	if err == nil {
		settings.RestoreID = string(restoreID)
		return identity.ValidateName(filepath.Join(directory, restoreIDFileName), settings.RestoreID)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data_directory: %w", err)
	}
	if _, err := os.Stat(filepath.Join(directory, layoutFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if record, _ := FindNewestRecord(ctx, configuration); record != nil {
		settings.RestoreID = max(settings.RestoreID, record.Epoch)
	} else {
		settings.RestoreID = max(settings.RestoreID, ledgeridentity.FindPeersRestoreID(ctx, configuration))
	}
	return nil
}

// pinRestoreID records the configuration's RestoreID in the data directory.
func pinRestoreID(configuration *config.Config) error {
	path, restoreID := filepath.Join(configuration.Server.DataDirectory, restoreIDFileName), configuration.Ledger.RestoreID
	if stored, _ := os.ReadFile(path); string(stored) == restoreID {
		return nil
	}
	return config.WriteSyncedFile(path, []byte(restoreID), 0o600)
}

// FindNewestRecord returns the record of the deployment's newest epoch in the locations of a node's configuration, or nil.
// It also returns the error of each location that it cannot read.
func FindNewestRecord(ctx context.Context, configuration *config.Config) (newest *statev1.ArchiveRecord, err error) {
	key, keyErr := archiver.LoadKey(configuration)
	locations, err := archive.OpenLocationsWithProxy(configuration.ProxyURL, ListArchiveLocations(configuration)...)
	if err := errors.Join(keyErr, err); err != nil || key == nil {
		return nil, err
	}
	type answer struct {
		control archive.Control
		err     error
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	// A read of a directory ignores ctx.
	answers := make(chan answer, len(locations))
	for _, location := range locations {
		go func() {
			control, err := location.ReadControl(ctx, key)
			answers <- answer{control, err}
		}()
	}
	for range locations {
		select {
		case received := <-answers:
			err = errors.Join(err, received.err)
			for _, record := range received.control.Records {
				if record.DeploymentId == configuration.Identity.GetManifest().DeploymentID.String() && record.Epoch >= newest.GetEpoch() {
					newest = record
				}
			}
		case <-ctx.Done():
			return newest, errors.Join(err, fmt.Errorf("read ledger.archive.locations: %w", ctx.Err()))
		}
	}
	return newest, err
}

// ListArchiveLocations returns the locations of a configuration, which may have none, with relative paths resolved.
func ListArchiveLocations(configuration *config.Config) (names []string) {
	if configuration.Ledger == nil || configuration.Ledger.Archive == nil {
		return nil
	}
	for _, name := range configuration.Ledger.Archive.Locations {
		if !strings.Contains(name, "://") {
			name = config.ResolvePath(filepath.Dir(configuration.Path), name)
		}
		names = append(names, name)
	}
	return names
}
