package provision

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// The archive's key in a deployment's directory, and the location there of a deployment on one machine.
const (
	ArchiveKeyFileName   = "backup.key"
	ArchiveDirectoryName = "archive"
)

// CreateArchiveKey writes the archive's key into directory, unless it has one.
func CreateArchiveKey(directory string) error {
	path := filepath.Join(directory, ArchiveKeyFileName)
	if !config.IsMissingFile(path) {
		return nil
	}
	key, err := repository.GenerateKey()
	if err != nil {
		return err
	}
	return config.CreateSyncedFile(path, key, privateFileMode)
}

// completeArchive takes the locations from description, from previous, or for a test from directory.
func (inventory *Inventory) completeArchive(directory string, description *Description, previous *Inventory) error {
	if inventory.ArchiveLocations = description.ArchiveLocations; len(inventory.ArchiveLocations) == 0 && previous != nil {
		inventory.ArchiveLocations, inventory.ArchiveZones = previous.ArchiveLocations, previous.ArchiveZones
	}
	if err := inventory.setArchiveZones(description.ArchiveZones); err != nil {
		return err
	}
	if len(inventory.ArchiveLocations) == 0 {
		if description.Operator != nil && slices.ContainsFunc(inventory.ListServers(identity.RoleLedger), Server.isRemote) {
			return errors.New("archive_locations is missing, expected two locations that no single failure destroys, each a directory " +
				`that all ledger nodes share or an S3 prefix, as in archive_locations = ["/mnt/pomona-archive", "s3://BUCKET/PREFIX"]`)
		}
		location, err := config.MakeAbsolute(filepath.Join(directory, ArchiveDirectoryName))
		inventory.ArchiveLocations = []string{location}
		return err
	}
	for index, location := range inventory.ArchiveLocations {
		if !strings.Contains(location, "://") && !filepath.IsAbs(location) {
			return fmt.Errorf("archive_locations[%d] is %.200q, expected an absolute path or s3://BUCKET/PREFIX", index, location)
		}
	}
	return config.ValidateArchiveLocations("archive_locations", inventory.ArchiveLocations)
}

// setArchiveZones does nothing if zonesByLocation is empty.
func (inventory *Inventory) setArchiveZones(zonesByLocation map[string]string) error {
	if len(zonesByLocation) == 0 {
		return nil
	}
	inventory.ArchiveZones = map[string]string{}
	for location, zone := range zonesByLocation {
		// The message omits the key, because a URL may contain a password.
		if !slices.Contains(inventory.ArchiveLocations, location) {
			return fmt.Errorf("archive_zones gives zone %.200q to a location that is not in archive_locations, expected the same spelling in both", zone)
		}
		if err := identity.ValidateName("a zone of archive_zones", normalizeWord(zone)); err != nil {
			return err
		}
		inventory.ArchiveZones[location] = normalizeWord(zone)
	}
	return nil
}

// copyArchiveKey gives a new ledger node the key of the deployment in directory. It never creates a second key.
func (planned plannedConfig) copyArchiveKey(directory string) error {
	if planned.file.Ledger == nil || planned.hasFile(planned.file.Ledger.Archive.KeyPath) {
		return nil
	}
	source, target := filepath.Join(directory, ArchiveKeyFileName), filepath.Join(planned.directory, planned.file.Ledger.Archive.KeyPath)
	if config.IsMissingFile(source) {
		slog.Warn("the deployment's directory has no archive key; copy the other ledger nodes' key_file", "source", source, "target", target)
		return nil
	}
	key, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return config.WriteSyncedFile(target, key, privateFileMode)
}
