package common

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	MaxKeyFileBytes = 1 << 20
	PrivateFileMode = 0o600
	PublicFileMode  = 0o644
	// TrusteeKeyName is the stem of the files that hold a trustee's keys for the manifest.
	TrusteeKeyName = "trustee-manifest"
)

// ParseKeyFile reads a key, certificate, request or entry, and names the file in any error.
func ParseKeyFile[Value any](path string, parse func([]byte) (Value, error)) (Value, error) {
	return config.ParseFile(path, MaxKeyFileBytes, parse)
}

func AddAuthorityFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "ca-key", "", "`FILE` with the private key of your certificate authority")
}

func ReadAuthority(manifest *identity.Manifest, keyPath string) (*identity.Authority, error) {
	authority, err := ParseKeyFile(keyPath,
		func(keyPEM []byte) (*identity.Authority, error) { return identity.FindAuthority(manifest, keyPEM) })
	if err != nil {
		return nil, fmt.Errorf("--ca-key: %w", err)
	}
	return authority, nil
}
