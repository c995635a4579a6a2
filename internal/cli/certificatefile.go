package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// replacedDirectoryName is a subdirectory, so that a renewal of *.crt omits the certificates in it.
const replacedDirectoryName = "replaced"

// archiveCertificate copies the file at path, if it exists, unless replacement certifies the same key. A certificate
// stays valid after its file is replaced, and 'manifest draft --revoke' needs it.
func archiveCertificate(path string, replacement []byte) error {
	data, err := config.ReadBoundedFile(path, maxKeyFileBytes)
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
	if err := config.WriteSyncedFile(copyPath, data, publicFileMode); err != nil {
		return err
	}
	slog.Warn("the previous key stays valid until a manifest revokes its certificate", "certificate", copyPath)
	return nil
}

// checkReplaceableKey refuses the key at stem.key unless a principal's certificate or request beside it has that key.
// An authority's key and a trustee's manifest key have neither, and no other copy.
func checkReplaceableKey(stem string) error {
	key, err := parseKeyFile(stem+".key", identity.ParseSigningKey)
	if err == nil && len(listKeyOwners(stem, key.GetPublicKey())) > 0 {
		return nil
	}
	return fmt.Errorf("%[1]s.key is not the key of a principal's %[1]s.crt or %[1]s.csr, so it may be an authority's or a trustee's: "+
		"choose another path, or delete the file", stem)
}

// listKeyOwners returns the principals that stem.crt and stem.csr name with key.
func listKeyOwners(stem string, key identity.SigningPublicKey) (owners []identity.Principal) {
	for _, path := range []string{stem + ".crt", stem + ".csr"} {
		certifiedKey, keyErr := parseKeyFile(path, identity.ParseCertifiedKey)
		owner, ownerErr := parseKeyFile(path, identity.ParseClaimedPrincipal)
		if keyErr == nil && ownerErr == nil && certifiedKey == key {
			owners = append(owners, owner)
		}
	}
	return owners
}

// checkKeyOwner refuses a key that the files at stem assign to another principal. A revocation by name lists no key, so
// certifying the key under a second name would undo it.
func checkKeyOwner(stem string, key identity.SigningPublicKey, principal identity.Principal) error {
	for _, owner := range listKeyOwners(stem, key) {
		if owner != principal {
			return newUsageError("%s.key belongs to %s, expected %s: choose another path, or create a new key with --replace-key",
				stem, owner, principal)
		}
	}
	return nil
}
