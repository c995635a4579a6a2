package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/pomona-consortium/pomona/internal/identity"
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

// storeManifest saves the current manifest, if it is newer than the parsed one.
func (config Config) storeManifest() {
	path, manifest := config.getManifestPath(), config.Deployment.manifests.GetManifest()
	if path == "" || manifest.Sequence <= config.Deployment.parsedSequence {
		return
	}
	if err := writeManifest(path, manifest); err != nil {
		cmp.Or(config.Logger, slog.Default()).Error("cannot save the manifest", "sequence", manifest.Sequence, "error", err)
	}
}

func writeManifest(path string, manifest *identity.Manifest) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	_, err := config.PinManifest(path, manifest)
	return err
}

// storeManifests calls storeManifest after each change, until ctx ends.
func (config Config) storeManifests(ctx context.Context) {
	for {
		_, tenure := config.Deployment.manifests.WatchManifest()
		config.storeManifest()
		select {
		case <-tenure.Done():
		case <-ctx.Done():
			return
		}
	}
}
