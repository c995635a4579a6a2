package config

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
)

const (
	// MaxArchiveLocationCount bounds the locations of the archive.
	MaxArchiveLocationCount = 8
	maxArchiveLocationBytes = 1024

	defaultSnapshotIntervalS = 600
	maxSnapshotIntervalS     = 24 * 3600

	// defaultWindowRecordCount takes about 30 GB.
	defaultWindowRecordCount = 100_000_000
	// Only a cluster with test keys may go below these. A smaller count would make the sealed segments tiny.
	minWindowRecordCount = 1_000_000
	minWindowAgeS        = 24 * 3600
	maxWindowAgeS        = 100 * 365 * 24 * 3600
)

// Archive holds a ledger node's settings for the archive.
type Archive struct {
	// Locations are directories that all ledger nodes share, or s3://BUCKET/PREFIX. A ledger adds them at its first start
	// with this version, or after a restore. From then on the catalog's list applies.
	Locations []string `toml:"locations"`
	KeyPath   string   `toml:"key_file"`
	// Zones maps a location's name to its zone. A location without an entry is outside all zones.
	Zones map[string]string `toml:"zones,omitempty"`
	// SnapshotIntervalS is optional; use GetSnapshotInterval.
	SnapshotIntervalS int `toml:"snapshot_interval_s,omitempty"`
	// WindowRecords and WindowMinAgeS are optional; use GetWindowRecordCount and GetMinWindowAge.
	WindowRecords int64 `toml:"window_records,omitempty"`
	WindowMinAgeS int64 `toml:"window_min_age_s,omitempty"`
}

// GetWindowRecordCount returns how many of the newest audit records the decision groups together keep on the nodes.
func (archive *Archive) GetWindowRecordCount() uint64 {
	return uint64(cmp.Or(archive.WindowRecords, defaultWindowRecordCount))
}

// GetMinWindowAge returns how long the nodes keep a record at least, whatever the count.
func (archive *Archive) GetMinWindowAge() time.Duration {
	return time.Duration(cmp.Or(archive.WindowMinAgeS, minWindowAgeS)) * time.Second
}

// validateWindow takes hasTestKeys to allow any positive values.
func (archive *Archive) validateWindow(hasTestKeys bool) error {
	minCount, minAgeS := int64(minWindowRecordCount), int64(minWindowAgeS)
	if hasTestKeys {
		minCount, minAgeS = 1, 1
	}
	if count := archive.WindowRecords; count != 0 && count < minCount {
		return fmt.Errorf("ledger.archive.window_records is %d, expected at least %d", count, minCount)
	}
	if ageS := archive.WindowMinAgeS; ageS != 0 && (ageS < minAgeS || ageS > maxWindowAgeS) {
		return fmt.Errorf("ledger.archive.window_min_age_s is %d, expected %d to %d", ageS, minAgeS, maxWindowAgeS)
	}
	return nil
}

// GetSnapshotInterval returns the least time between two periodic snapshots of a group.
func (archive *Archive) GetSnapshotInterval() time.Duration {
	return time.Duration(cmp.Or(archive.SnapshotIntervalS, defaultSnapshotIntervalS)) * time.Second
}

// ValidateArchiveLocations checks the form of a list of locations. Its errors call the list key.
func ValidateArchiveLocations(key string, locations []string) error {
	if len(locations) < 1 || len(locations) > MaxArchiveLocationCount {
		return fmt.Errorf("%s has %d locations, expected 1 to %d", key, len(locations), MaxArchiveLocationCount)
	}
	for index, location := range locations {
		// The message omits a URL, which may contain a password.
		if scheme, _, isURL := strings.Cut(location, "://"); location == "" || len(location) > maxArchiveLocationBytes || isURL && scheme != "s3" {
			return fmt.Errorf("location %d of %s is empty, too long or has an unknown scheme, expected a directory or s3://BUCKET/PREFIX of at most %d bytes",
				index+1, key, maxArchiveLocationBytes)
		}
		if slices.Contains(locations[:index], location) {
			return fmt.Errorf("%s has %q twice, expected independent locations", key, location)
		}
		for _, earlier := range locations[:index] {
			if containsLocation(earlier, location) || containsLocation(location, earlier) {
				return fmt.Errorf("%s has %q and %q, of which one contains the other, expected independent locations", key, earlier, location)
			}
		}
	}
	return nil
}

// containsLocation compares the names of two directories or S3 prefixes. It follows no links.
func containsLocation(outer, inner string) bool {
	return strings.HasPrefix(path.Clean(inner)+"/", strings.TrimSuffix(path.Clean(outer), "/")+"/")
}

// completeArchive accepts a file without the table, which only a running node needs.
func (config *Config) completeArchive() error {
	archive := config.Ledger.Archive
	switch {
	case archive == nil:
		return nil
	case archive.KeyPath == "":
		return errors.New("ledger.archive.key_file is missing, expected the file that 'pomona backup keygen' wrote")
	case archive.SnapshotIntervalS < 0 || archive.SnapshotIntervalS > maxSnapshotIntervalS:
		return fmt.Errorf("ledger.archive.snapshot_interval_s is %d, expected 1 to %d", archive.SnapshotIntervalS, maxSnapshotIntervalS)
	}
	// Only a deployment with test keys names its ledger in its first manifest.
	if err := archive.validateWindow(config.Identity.GetManifest().GetFirstLedgerID() != 0); err != nil {
		return err
	}
	archive.KeyPath = config.resolvePath(archive.KeyPath)
	return ValidateArchiveLocations("ledger.archive.locations", archive.Locations)
}
