package common

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func AddManifestFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "manifest", "",
		"trust this manifest `FILE` instead of the configuration's, so that no credentials are needed")
}

// LoadManifest returns the manifest at path, or the configuration's if path is empty.
func (app *Application) LoadManifest(path string) (*identity.Manifest, error) {
	if path != "" {
		return config.ReadManifest(path)
	}
	manifest, err := config.LoadManifest(app.ConfigPath)
	if errors.Is(err, config.ErrNoPath) {
		return nil, UsageError{err}
	}
	return manifest, err
}
