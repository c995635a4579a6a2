package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// ReadManifest reads and verifies a manifest file.
func ReadManifest(path string) (*identity.Manifest, error) {
	return ParseFile(path, identity.MaxManifestBytes, identity.ParseManifest)
}

// LoadManifest reads the manifest that the configuration at path names, as Load does. It does not read the certificate, which
// may have expired.
func LoadManifest(path string) (*identity.Manifest, error) {
	config, err := loadFile(path, func(config *Config, data []byte) error {
		if err := DecodeTOML(data, &config.File); err != nil {
			return err
		}
		_, err := config.readNamedFile("manifest", &config.ManifestPath, identity.MaxManifestBytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	return ReadManifest(config.ManifestPath)
}

// ListRoundServers returns the configurations, in the directory of manifestPath, of the ledger nodes and aggregators that use that
// file. pomona init writes both into one directory. They have no Identity, because a certificate may have expired.
func ListRoundServers(manifestPath string) (servers []*Config) {
	manifestInfo, _ := os.Stat(manifestPath)
	entries, _ := os.ReadDir(filepath.Dir(manifestPath))
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".toml" {
			continue
		}
		config, err := loadFile(filepath.Join(filepath.Dir(manifestPath), entry.Name()),
			func(config *Config, data []byte) error { return DecodeTOML(data, &config.File) })
		if err != nil || config.Server == nil || (config.Aggregator == nil && (config.Ledger == nil || config.Ledger.Validate() != nil)) {
			continue
		}
		config.Server.DataDirectory = config.resolvePath(config.Server.DataDirectory)
		if info, err := os.Stat(config.resolvePath(config.ManifestPath)); err == nil && os.SameFile(info, manifestInfo) {
			servers = append(servers, config)
		}
	}
	return servers
}

// PinManifest makes the file at path hold the newer of its manifest and offered, durably, and
// returns that one. It creates a missing file. Processes may share the file.
func PinManifest(path string, offered *identity.Manifest) (*identity.Manifest, error) {
	if newer, isPinned, err := compareWithFile(path, offered); err != nil || isPinned {
		return newer, err
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// Without the lock, a slow process could overwrite a newer manifest.
	lock, err := LockDirectory(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if newer, isPinned, err := compareWithFile(path, offered); err != nil || isPinned {
		return newer, err
	}
	return offered, WriteSyncedFile(path, offered.EncodeJSON(), 0o644)
}

func compareWithFile(path string, offered *identity.Manifest) (newer *identity.Manifest, isPinned bool, err error) {
	pinned, err := ReadManifest(path)
	if errors.Is(err, fs.ErrNotExist) {
		return offered, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	if newer, err = pinned.SelectNewer(offered); err != nil {
		return nil, false, fmt.Errorf("%s: %w", path, err)
	}
	return newer, newer == pinned, nil
}

// AdoptManifest moves the process and its manifest file forward to the newest of their manifests
// and offered. The file comes first, so that a restart does not go back. If it cannot be written,
// the process still adopts offered, so that a revocation takes effect.
func (config *Config) AdoptManifest(offered *identity.Manifest) error {
	offered, err := config.Identity.GetManifest().SelectNewer(offered)
	if err != nil {
		return err
	}
	pinned, err := PinManifest(config.ManifestPath, offered)
	if err != nil {
		return errors.Join(fmt.Errorf("save manifest %d: %w", offered.Sequence, err), config.Identity.AdoptManifest(offered))
	}
	return config.Identity.AdoptManifest(pinned)
}

// ReloadCredential reads the certificate and the private key again, and reports whether they
// changed. After an error the process keeps its credential.
func (config *Config) ReloadCredential() (isChanged bool, err error) {
	certificatePEM, certificateErr := ReadBoundedFile(config.CertificatePath, maxFileBytes)
	privateKeyPEM, privateKeyErr := ReadBoundedFile(config.PrivateKeyPath, maxFileBytes)
	if err := errors.Join(certificateErr, privateKeyErr); err != nil {
		return false, err
	}
	credential, err := identity.ParseCredential(config.Identity.GetManifest(), certificatePEM, privateKeyPEM, time.Now())
	if err == nil {
		isChanged = string(credential.EncodeCertificatePEM()) != string(config.Identity.GetCredential().EncodeCertificatePEM())
		if isChanged {
			err = config.Identity.ReplaceCredential(credential)
		}
	}
	if err != nil {
		return false, fmt.Errorf("certificate %s with private_key %s: %w", config.CertificatePath, config.PrivateKeyPath, err)
	}
	return isChanged, nil
}
