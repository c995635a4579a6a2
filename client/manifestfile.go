package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// getManifestPath returns where a result of ParseDeployment stores newer manifests. It returns "" for one of
// LoadConfig, which has its own file, and if there is no directory.
func (config Config) getManifestPath() string {
	directory := cmp.Or(config.AccountDirectory, config.ReceiptDirectory)
	if parent, err := os.UserConfigDir(); directory == "" && err == nil {
		directory = filepath.Join(parent, "pomona")
	}
	if directory == "" || config.Deployment.source != nil {
		return ""
	}
	// A restore ignores the files of a receipt directory whose names start with a period.
	return filepath.Join(directory, fmt.Sprintf(".%s.manifest", config.Deployment.manifests.GetManifest().DeploymentID))
}

// adoptStoredManifest does nothing if path has no file.
func (deployment *Deployment) adoptStoredManifest(path string) error {
	if info, _ := os.Stat(path); info == nil {
		return nil
	}
	stored, err := config.ReadManifest(path)
	if err == nil {
		err = deployment.manifests.AdoptManifest(stored)
	}
	if err != nil {
		return fmt.Errorf("%w: if Config.Deployment has the current manifest, remove %s", err, path)
	}
	return nil
}

// storeManifests writes to path each manifest after the parsed one, until ctx ends.
func (deployment *Deployment) storeManifests(ctx context.Context, path string, logger *slog.Logger) {
	for {
		manifest, tenure := deployment.manifests.WatchManifest()
		if manifest.Sequence > deployment.parsedSequence {
			err := os.MkdirAll(filepath.Dir(path), 0o700)
			if err == nil {
				_, err = config.PinManifest(path, manifest)
			}
			if err != nil {
				logger.Error("cannot save the manifest", "sequence", manifest.Sequence, "error", err)
			}
		}
		select {
		case <-tenure.Done():
		case <-ctx.Done():
			if tenure.Err() == nil {
				return
			}
		}
	}
}
