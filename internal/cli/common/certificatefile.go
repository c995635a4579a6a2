package common

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// replacedDirectoryName is a subdirectory, so that a renewal of *.crt omits the certificates in it.
const replacedDirectoryName = "replaced"

// ArchiveCertificate copies the file at path, if it exists, unless replacement certifies the same key. A certificate
// stays valid after its file is replaced, and 'manifest draft --revoke' needs it.
func ArchiveCertificate(path string, replacement []byte) error {
	data, err := config.ReadBoundedFile(path, MaxKeyFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	newKey, err := identity.ParseCertifiedKey(replacement)
	if err != nil {
		return err
	}
	if key, err := identity.ParseCertifiedKey(data); err == nil && key == newKey {
		return nil
	}
	directory := filepath.Join(filepath.Dir(path), replacedDirectoryName)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	name := fmt.Sprintf("%s-%s.crt", strings.TrimSuffix(filepath.Base(path), ".crt"), identity.FormatFingerprint(data)[:8])
	copyPath := filepath.Join(directory, name)
	if err := config.WriteSyncedFile(copyPath, data, PublicFileMode); err != nil {
		return err
	}
	slog.Warn("the previous key stays valid until a manifest revokes its certificate", "certificate", copyPath)
	return nil
}

// CheckReplaceableKey refuses the key at stem.key unless a principal's certificate or request beside it has that key.
// An authority's key and a trustee's manifest key have neither, and no other copy.
func CheckReplaceableKey(stem string) error {
	key, err := ParseKeyFile(stem+".key", identity.ParseSigningKey)
	if err == nil && len(listKeyOwners(stem, key.GetPublicKey())) > 0 {
		return nil
	}
	return fmt.Errorf("%[1]s.key is not the key of a principal's %[1]s.crt or %[1]s.csr, so it may be an authority's or a trustee's: "+
		"choose another path, or delete the file", stem)
}

// listKeyOwners returns the principals that stem.crt and stem.csr name with key.
func listKeyOwners(stem string, key identity.SigningPublicKey) (owners []identity.Principal) {
	for _, path := range []string{stem + ".crt", stem + ".csr"} {
		certifiedKey, keyErr := ParseKeyFile(path, identity.ParseCertifiedKey)
		owner, ownerErr := ParseKeyFile(path, identity.ParseClaimedPrincipal)
		if keyErr == nil && ownerErr == nil && certifiedKey == key {
			owners = append(owners, owner)
		}
	}
	return owners
}

// CheckKeyOwner refuses a key that the files at stem assign to another principal. A revocation by name lists no key, so
// certifying the key under a second name would undo it.
func CheckKeyOwner(stem string, key identity.SigningPublicKey, principal identity.Principal) error {
	for _, owner := range listKeyOwners(stem, key) {
		if owner != principal {
			return NewUsageError("%s.key belongs to %s, expected %s: choose another path, or create a new key with --replace-key",
				stem, owner, principal)
		}
	}
	return nil
}

const AgentCertificateName, AgentKeyName = "agent.crt", "agent.key"

// IssueAgentCredential certifies the key in directory, or a new one if it has none or isKeyReplaced is true.
func IssueAgentCredential(
	directory string, manifest *identity.Manifest, authority *identity.Authority, principal identity.Principal, isKeyReplaced bool,
) (*identity.Credential, error) {
	keyPath, key := filepath.Join(directory, AgentKeyName), identity.GenerateSigningKey()
	if !isKeyReplaced && !config.IsMissingFile(keyPath) {
		var err error
		if key, err = ParseKeyFile(keyPath, identity.ParseSigningKey); err != nil {
			return nil, fmt.Errorf("%w: pass --replace-key for a new key", err)
		}
		stem := strings.TrimSuffix(keyPath, ".key")
		if len(listKeyOwners(stem, key.GetPublicKey())) == 0 {
			return nil, NewUsageError("%s.crt does not certify %s, which may be the key of a revoked principal: pass --replace-key",
				stem, keyPath)
		}
		if err := CheckKeyOwner(stem, key.GetPublicKey(), principal); err != nil {
			return nil, err
		}
	}
	if err := manifest.CheckIssuance(principal, key.GetPublicKey()); err != nil {
		return nil, fmt.Errorf("%s: %w", keyPath, err)
	}
	certificate, err := authority.IssueCertificate(
		&identity.Request{Principal: principal, PublicKey: key.GetPublicKey()}, time.Now().Add(identity.DefaultCertificateLifetime))
	if err != nil {
		return nil, err
	}
	return identity.ParseCredential(manifest, certificate, key.EncodePEM(), time.Now())
}
