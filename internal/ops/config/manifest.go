package config

import (
	"errors"
	"fmt"
	"io/fs"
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
