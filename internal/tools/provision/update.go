package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// hasFile reports whether relativePath exists in the directory of planned.
func (planned plannedConfig) hasFile(relativePath string) bool {
	return !config.IsMissingFile(filepath.Join(planned.directory, relativePath))
}

// createCredential writes the key and the certificate of planned unless they exist. A certificate is never replaced, because
// its key may be deployed, and a revocation needs it. A key that is missing beside its certificate has been moved to its machine.
func (planned plannedConfig) createCredential(deployment *identity.Deployment) error {
	certificatePath := filepath.Join(planned.directory, planned.file.CertificatePath)
	keyPath := filepath.Join(planned.directory, planned.file.PrivateKeyPath)
	if !config.IsMissingFile(certificatePath) {
		return nil
	}
	if config.IsMissingFile(keyPath) {
		if err := config.CreateSyncedFile(keyPath, identity.GenerateSigningKey().EncodePEM(), privateFileMode); err != nil {
			return err
		}
	}
	key, err := parseFile(keyPath, identity.ParseSigningKey)
	if err != nil {
		return err
	}
	if err := deployment.GetManifest().CheckIssuance(planned.principal, key.GetPublicKey()); err != nil {
		return err
	}
	certificate, err := deployment.Authorities[planned.principal.Hospital].IssueCertificate(
		&identity.Request{Principal: planned.principal, PublicKey: key.GetPublicKey(), Hosts: planned.hosts},
		time.Now().Add(identity.DefaultCertificateLifetime))
	if err != nil {
		return err
	}
	return config.WriteSyncedFile(certificatePath, certificate, privateFileMode)
}

// checkIssuers fails if a kept certificate of configs is from an authority that the manifest has replaced. Its key is not
// certified again, because it may have been stolen with the authority's.
func checkIssuers(configs []plannedConfig, deployment *identity.Deployment) error {
	var refusedPaths []string
	for _, planned := range configs {
		path, authority := filepath.Join(planned.directory, planned.file.CertificatePath), deployment.Authorities[planned.principal.Hospital]
		if certificatePEM, err := os.ReadFile(path); err == nil && authority != nil && !authority.HasIssued(certificatePEM) {
			refusedPaths = append(refusedPaths, path)
		}
	}
	if len(refusedPaths) == 0 {
		return nil
	}
	slices.Sort(refusedPaths)
	return fmt.Errorf("all files were written, but the manifest's CA did not issue these certificates: %s. Replace each, with "+
		"'pomona certificate request' and 'pomona certificate issue', or delete it and its key if its machine has a new one",
		strings.Join(refusedPaths, ", "))
}

// updateConfig writes the configuration of planned. previous is what the last Init generated for the same path, or nil. An existing
// file then gets only the changes from previous, so it keeps its edited settings and its comments.
func (planned plannedConfig) updateConfig(previous *config.File) error {
	path := planned.getPath()
	generated, err := planned.file.EncodeTOML()
	if err != nil {
		return err
	}
	existing, err := os.ReadFile(path)
	if previous == nil || errors.Is(err, fs.ErrNotExist) {
		return config.WriteSyncedFile(path, append([]byte(initHeader), generated...), privateFileMode)
	} else if err != nil {
		return err
	}
	base, err := previous.EncodeTOML()
	if err != nil {
		return err
	}
	merged, conflicts := mergeSettings(string(existing), string(base), string(generated))
	for _, line := range conflicts {
		slog.Warn("kept an edited setting that the description changes; update it by hand", "path", path, "generated", line)
	}
	if bytes.Equal(existing, []byte(merged)) {
		return nil
	}
	return config.WriteSyncedFile(path, []byte(merged), privateFileMode)
}

// mergeSettings applies to existing the differences from base to generated, which have one "key = value" on each line. conflicts
// are the new lines of the keys whose values existing has edited. Only a top-level key may be absent from base.
func mergeSettings(existing, base, generated string) (merged string, conflicts []string) {
	lines, baseLines, generatedLines := strings.Split(existing, "\n"), strings.Split(base, "\n"), strings.Split(generated, "\n")
	getKey := func(line string) string { key, _, _ := strings.Cut(line, "="); return strings.TrimSpace(key) }
	findKey := func(lines []string, line string) int {
		return slices.IndexFunc(lines, func(other string) bool { return getKey(other) == getKey(line) })
	}
	for _, line := range generatedLines {
		if slices.Contains(baseLines, line) {
			continue
		}
		index, baseIndex := findKey(lines, line), findKey(baseLines, line)
		switch {
		case index < 0 && baseIndex < 0:
			lines = slices.Insert(lines, max(0, findKey(lines, "manifest")), line)
		case index >= 0 && strings.HasPrefix(lines[index], line):
		case index >= 0 && baseIndex >= 0 && strings.HasPrefix(lines[index], baseLines[baseIndex]):
			lines[index] = line + strings.TrimPrefix(lines[index], baseLines[baseIndex])
		default:
			conflicts = append(conflicts, line)
		}
	}
	lines = slices.DeleteFunc(lines, func(line string) bool { return slices.Contains(baseLines, line) && findKey(generatedLines, line) < 0 })
	return strings.Join(lines, "\n"), conflicts
}
