package approval

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/account"
)

// Nothing in a directory can show that the whole of it was rolled back. So a revocation is also an empty file outside the data
// directory, which overrides the study's record until the study is approved again.

// listMarkerPrefixes uses the account's directory, the configuration file's, and the data directory's parent.
func listMarkerPrefixes(loaded *config.Config) (prefixes []string) {
	principal, deploymentID := loaded.Identity.GetPrincipal(), loaded.Identity.GetManifest().DeploymentID
	parent := filepath.Dir(resolveLinks(loaded.Agent.DataDirectory))
	for _, directory := range []string{loaded.Agent.AccountDirectory, filepath.Dir(resolveLinks(loaded.Path)), parent} {
		// No name contains a plus sign, so each pair of an agent and a study has its own path.
		prefixes = append(prefixes, account.BuildPath(directory, deploymentID, principal.Hospital)+"."+principal.Name+"+")
	}
	return prefixes
}

// resolveLinks resolves the symbolic links in the part of path that exists.
func resolveLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolveLinks(parent), filepath.Base(path))
	}
	return path
}

func (store *Store) isInDataDirectory(path string) bool {
	relativePath, err := filepath.Rel(resolveLinks(store.directory), resolveLinks(path))
	return err == nil && filepath.IsLocal(relativePath)
}

// maxFileNameBytes is NAME_MAX less the period and the 19 digits that the name of a temporary file adds.
const maxFileNameBytes = 255 - 20

// buildStudyPath concatenates its arguments. In a file name above maxFileNameBytes, a digest replaces all but suffix.
func buildStudyPath(prefix, study, suffix string) string {
	directory, name := filepath.Split(prefix + study)
	if len(name+suffix) > maxFileNameBytes {
		name = fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
	}
	return directory + name + suffix
}

func buildMarkerPath(prefix, study string) string { return buildStudyPath(prefix, study, ".revoked") }

// listMarkers returns the paths of the existing markers of study.
func (store *Store) listMarkers(study string) (paths []string, err error) {
	for _, prefix := range store.markerPrefixes {
		path := buildMarkerPath(prefix, study)
		if _, err := os.Stat(path); err == nil {
			paths = append(paths, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return paths, nil
}

func (store *Store) hasRevocationMarker(study string) (bool, error) {
	paths, err := store.listMarkers(study)
	return len(paths) > 0, err
}

// updateRevocationMarker durably creates or removes the markers of record's study. It requires the store's lock.
func (store *Store) updateRevocationMarker(record Record) error {
	paths, err := store.listMarkers(record.Study)
	if err != nil {
		return err
	}
	if !record.IsRevoked {
		for _, path := range paths {
			// Two prefixes may name the same directory.
			if removeErr := os.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr, config.SyncDirectory(filepath.Dir(path)))
			}
		}
		return err
	}
	if slices.ContainsFunc(paths, func(path string) bool { return !store.isInDataDirectory(path) }) {
		return nil
	}
	return store.createMarker(record.Study)
}

// createMarker always writes the account's marker. If that is in the data directory, it also writes the first possible one outside.
func (store *Store) createMarker(study string) error {
	path := buildMarkerPath(store.markerPrefixes[0], study)
	if err := config.CreatePrivateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := config.WriteSyncedFile(path, nil, 0o600); err != nil || !store.isInDataDirectory(path) {
		return err
	}
	errs := []error{fmt.Errorf("study %q is revoked, but a rollback of agent.data_directory would undo that: "+
		"move the account out of that directory, set agent.account_directory, and repeat the revocation", study)}
	for _, prefix := range store.markerPrefixes[1:] {
		if path := buildMarkerPath(prefix, study); !store.isInDataDirectory(path) {
			err := config.WriteSyncedFile(path, nil, 0o600)
			if err == nil {
				return nil
			}
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// CheckRevocation fails with ErrRevoked if study was revoked or its approval is suspended. It requires no approval, and
// any study passes if store is nil.
func (store *Store) CheckRevocation(study string) error {
	if store == nil {
		return nil
	}
	_, err := store.FindApproval(study)
	if errors.Is(err, errSuspended) {
		return fmt.Errorf("%w: the agent assumes that it %w", err, ErrRevoked)
	}
	if errors.Is(err, ErrNotApproved) && !errors.Is(err, ErrRevoked) {
		return nil
	}
	return err
}
