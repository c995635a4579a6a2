// Package provision creates a deployment's keys and its principals' configuration files, for a
// local cluster and for "pomona init". A deployment's directory holds:
//
//	manifest.json   the signed manifest
//	keys/           authorities, certificates and private keys
//	NAME.toml       a principal's configuration, with paths relative to the directory
//
// Whoever has the directory has every party's keys.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// The entries of a deployment's directory.
const (
	ManifestFileName  = "manifest.json"
	KeyDirectoryName  = "keys"
	DataDirectoryName = "data"
)

const (
	privateFileMode      = 0o600
	privateDirectoryMode = 0o700
)

// getAuthorityPaths returns the files of a hospital's authority, or the operator's for "".
func getAuthorityPaths(directory, hospital string) (certificatePath, privateKeyPath string) {
	prefix := filepath.Join(directory, KeyDirectoryName, cmp.Or(hospital, "operator")+"-ca")
	return prefix + ".crt", prefix + ".key"
}

func getTrusteeKeyPath(trusteeName string) string {
	return filepath.Join(KeyDirectoryName, trusteeName+"-manifest.key")
}

// SaveDeployment durably writes the manifest and all private keys.
func SaveDeployment(directory string, deployment *identity.Deployment) error {
	if err := os.MkdirAll(filepath.Join(directory, KeyDirectoryName), privateDirectoryMode); err != nil {
		return err
	}
	manifest := deployment.GetManifest()
	files := map[string][]byte{filepath.Join(directory, ManifestFileName): manifest.EncodeJSON()}
	for hospital, authority := range deployment.Authorities {
		_, privateKeyPath := getAuthorityPaths(directory, hospital)
		files[privateKeyPath] = authority.EncodePrivateKeyPEM()
	}
	for index, keys := range deployment.TrusteeKeys {
		files[filepath.Join(directory, getTrusteeKeyPath(manifest.Trustees[index].Name))] = keys.EncodePEM()
	}
	for path, data := range files {
		if err := config.WriteSyncedFile(path, data, privateFileMode); err != nil {
			return err
		}
	}
	return saveAuthorityCertificates(directory, deployment)
}

// saveAuthorityCertificates copies the CA certificates from the manifest, for standard TLS tools.
func saveAuthorityCertificates(directory string, deployment *identity.Deployment) error {
	for hospital, authority := range deployment.Authorities {
		certificatePath, _ := getAuthorityPaths(directory, hospital)
		if err := config.WriteSyncedFile(certificatePath, authority.EncodeCertificatePEM(), privateFileMode); err != nil {
			return err
		}
	}
	return nil
}

// ReopenDeployment is [LoadDeployment], and also rewrites the CA certificates, which a later manifest may have replaced.
func ReopenDeployment(directory string) (*identity.Deployment, error) {
	deployment, err := LoadDeployment(directory)
	if err != nil {
		return nil, err
	}
	return deployment, saveAuthorityCertificates(directory, deployment)
}

// LoadDeployment is the inverse of SaveDeployment. It omits the authority of a hospital that a later manifest added.
// The keys of such a trustee are nil, unless directory has them.
func LoadDeployment(directory string) (*identity.Deployment, error) {
	manifest, err := parseFile(filepath.Join(directory, ManifestFileName), identity.ParseManifest)
	if err != nil {
		return nil, err
	}
	deployment := &identity.Deployment{ManifestStore: identity.NewManifestStore(manifest), Authorities: map[string]*identity.Authority{}}
	var firstManifest *identity.Manifest
	for link := range manifest.IterateChain() {
		firstManifest = link
	}
	for _, hospital := range append([]identity.Hospital{{}}, manifest.Hospitals...) {
		_, privateKeyPath := getAuthorityPaths(directory, hospital.Name)
		privateKeyPEM, err := os.ReadFile(privateKeyPath)
		if _, isInitial := firstManifest.FindHospital(hospital.Name); errors.Is(err, fs.ErrNotExist) && hospital.Name != "" && !isInitial {
			continue
		} else if err != nil {
			return nil, err
		}
		if deployment.Authorities[hospital.Name], err = identity.FindAuthority(manifest, privateKeyPEM); err != nil {
			return nil, fmt.Errorf("%s: %w: if a manifest has replaced the CA, copy the new ca.key to this file", privateKeyPath, err)
		}
	}
	for _, trustee := range manifest.Trustees {
		keys, err := parseFile(filepath.Join(directory, getTrusteeKeyPath(trustee.Name)), identity.ParseTrusteeKeys)
		if _, isInitial := firstManifest.FindTrustee(trustee.Name); err != nil && (isInitial || !errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
		deployment.TrusteeKeys = append(deployment.TrusteeKeys, keys)
	}
	return deployment, nil
}

func parseFile[Value any](path string, parse func([]byte) (Value, error)) (Value, error) {
	return config.ParseFile(path, identity.MaxManifestBytes, parse)
}
