package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Digest identifies a manifest's content, and through PreviousDigest its whole chain.
type Digest [sha256.Size]byte

// String returns the digest in hexadecimal.
func (digest Digest) String() string { return hex.EncodeToString(digest[:]) }

// MarshalText encodes the digest in hexadecimal.
func (digest Digest) MarshalText() ([]byte, error) { return []byte(digest.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (digest *Digest) UnmarshalText(text []byte) error { return decodeHex("digest", digest[:], text) }

// DeploymentID is a random value that keeps one deployment's certificates, signatures and seeds
// from being valid in another.
type DeploymentID [16]byte

// String returns the ID in hexadecimal.
func (id DeploymentID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes the ID in hexadecimal.
func (id DeploymentID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *DeploymentID) UnmarshalText(text []byte) error {
	return decodeHex("deployment_id", id[:], text)
}

// TokenEncoding is how the consortium writes patient tokens as text.
type TokenEncoding string

// The supported token encodings.
const (
	TokenEncodingHex    TokenEncoding = "hex"
	TokenEncodingBase64 TokenEncoding = "base64"
)

// Hospital is a manifest's entry for one hospital.
type Hospital struct {
	Name string `json:"name"`
	// CA is the DER certificate of the hospital's authority.
	CA []byte `json:"ca,omitempty"`
}

// Trustee is a manifest's entry for one trustee.
type Trustee struct {
	Name        string            `json:"name"`
	Hospital    string            `json:"hospital"`
	SigningKey  SigningPublicKey  `json:"signing_key"`
	ExchangeKey ExchangePublicKey `json:"exchange_key"`
	// Addresses are host:port of the trustee's processes. A trustee of the first manifest may have
	// none, and the aggregators' configurations then list them.
	Addresses []string `json:"addresses,omitempty"`
}

// GetPrincipal returns the principal in the trustee's certificates.
func (trustee Trustee) GetPrincipal() Principal {
	return Principal{Role: RoleTrustee, Name: trustee.Name, Hospital: trustee.Hospital}
}

// Revocation refuses a principal's certificates.
type Revocation struct {
	Principal string `json:"principal"`
	// Key, unless zero, limits the revocation to the certificates of this public key.
	Key SigningPublicKey `json:"key,omitzero"`
}

// ManifestContent is the part of a manifest that the trustees sign.
type ManifestContent struct {
	DeploymentID DeploymentID `json:"deployment_id"`
	// Sequence starts at 1 and orders a deployment's manifests.
	Sequence uint64 `json:"sequence"`
	// PreviousDigest and DraftTime, in whole seconds, are zero in the first manifest.
	PreviousDigest Digest        `json:"previous_digest,omitzero"`
	DraftTime      time.Time     `json:"draft_time,omitzero"`
	TokenEncoding  TokenEncoding `json:"token_encoding"`
	// OperatorCA is the DER certificate of the operator's authority.
	OperatorCA []byte     `json:"operator_ca"`
	Hospitals  []Hospital `json:"hospitals"`
	// Trustees has 3f+1 entries, f >= 1, each at a different hospital.
	Trustees []Trustee `json:"trustees"`
	// Revocations also has the entry that names the ledger; see [ManifestContent.NameLedger].
	Revocations []Revocation `json:"revocations,omitempty"`
}

// GetMaxFaultyTrusteeCount returns f. The Shamir threshold is f+1.
func (content *ManifestContent) GetMaxFaultyTrusteeCount() int {
	return (len(content.Trustees) - 1) / 3
}

// GetTrusteeQuorum returns 2f+1.
func (content *ManifestContent) GetTrusteeQuorum() int {
	return 2*content.GetMaxFaultyTrusteeCount() + 1
}

// FindTrustee returns the index in Trustees of the trustee with this name.
func (content *ManifestContent) FindTrustee(name string) (index int, found bool) {
	index = slices.IndexFunc(content.Trustees, func(trustee Trustee) bool { return trustee.Name == name })
	return index, index >= 0
}

// ComputeDigest returns the SHA-256 hash that the trustees sign. Its input does not depend on the
// file's JSON formatting. Integers are big-endian, and field(x) is a uint32 length and then x:
//
//	"pomona manifest v1\x00"  deployment_id[16]  uint64 sequence  field(token_encoding)  field(operator_ca)
//	uint32 hospital count, and for each:  field(name)  field(ca)
//	uint32 trustee count, and for each:   field(name)  field(hospital)  signing_key[32]  exchange_key[32]
//	                                      uint32 address count, and for each:  field(address)
//	uint32 revocation count, and for each:  field(principal)  key[32]
//	previous_digest[32]  int64 draft_time in Unix seconds
func (content *ManifestContent) ComputeDigest() Digest {
	input := append([]byte("pomona manifest v1\x00"), content.DeploymentID[:]...)
	input = binary.BigEndian.AppendUint64(input, content.Sequence)
	input = appendField(appendField(input, content.TokenEncoding), content.OperatorCA)
	input = binary.BigEndian.AppendUint32(input, uint32(len(content.Hospitals)))
	for _, hospital := range content.Hospitals {
		input = appendField(appendField(input, hospital.Name), hospital.CA)
	}
	input = binary.BigEndian.AppendUint32(input, uint32(len(content.Trustees)))
	for _, trustee := range content.Trustees {
		input = appendField(appendField(input, trustee.Name), trustee.Hospital)
		input = append(append(input, trustee.SigningKey[:]...), trustee.ExchangeKey[:]...)
		input = binary.BigEndian.AppendUint32(input, uint32(len(trustee.Addresses)))
		for _, address := range trustee.Addresses {
			input = appendField(input, address)
		}
	}
	input = binary.BigEndian.AppendUint32(input, uint32(len(content.Revocations)))
	for _, revocation := range content.Revocations {
		input = append(appendField(input, revocation.Principal), revocation.Key[:]...)
	}
	input = binary.BigEndian.AppendUint64(append(input, content.PreviousDigest[:]...), uint64(content.DraftTime.Unix()))
	return sha256.Sum256(input)
}

func appendField[Field ~string | ~[]byte](buffer []byte, field Field) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(field))), field...)
}

// formatSignedMessage prefixes the digest, so that nothing else that a trustee signs with the same
// key can serve as a manifest signature.
func formatSignedMessage(digest Digest) []byte {
	return append([]byte("pomona manifest signature v1\x00"), digest[:]...)
}

// ManifestSignature is one trustee's approval of a manifest's content.
type ManifestSignature struct {
	Trustee   string `json:"trustee"`
	Signature []byte `json:"signature"`
}

// SignContent returns the signature of the trustee named trusteeName.
func (content *ManifestContent) SignContent(trusteeName string, key SigningPrivateKey) ManifestSignature {
	return ManifestSignature{trusteeName, ed25519.Sign(key.key, formatSignedMessage(content.ComputeDigest()))}
}

// Manifest is validated content with a trustee quorum's signatures, and the chain of its
// predecessors. It must not be modified, and is safe for concurrent use.
type Manifest struct {
	ManifestContent

	// previous is nil for the first manifest.
	previous   *Manifest
	signatures []ManifestSignature
	digest     Digest
	ledgerID   LedgerID
	// authorities maps Principal.Hospital to the issuer's certificate; "" is the operator's.
	authorities     map[string]*x509.Certificate
	hospitalIndexes map[string]int
	// getRevocationSet builds its result at the first call, since most links of a long chain are never asked.
	getRevocationSet func() map[Revocation]bool
}

// NewManifest validates the content of a deployment's first manifest, and verifies that a quorum
// of its trustees signed it. The manifest takes ownership of both arguments' slices.
func NewManifest(content ManifestContent, signatures []ManifestSignature) (*Manifest, error) {
	return (&Draft{ManifestContent: content, Signatures: signatures}).ToManifest()
}

// GetDigest returns ComputeDigest's result without recomputing it.
func (manifest *Manifest) GetDigest() Digest { return manifest.digest }

// FindHospital returns the index in Hospitals of the hospital with this name.
func (manifest *Manifest) FindHospital(name string) (index int, found bool) {
	index, found = manifest.hospitalIndexes[name]
	return index, found
}

func (manifest *Manifest) validateHeader() error {
	switch {
	case manifest.DeploymentID == DeploymentID{}:
		return errors.New("deployment_id is zero, expected a random value")
	case manifest.Sequence == 0:
		return errors.New("sequence is 0, expected at least 1")
	case manifest.TokenEncoding != TokenEncodingHex && manifest.TokenEncoding != TokenEncodingBase64:
		return fmt.Errorf("token_encoding is %.64q, expected %q or %q", manifest.TokenEncoding, TokenEncodingHex, TokenEncodingBase64)
	}
	return nil
}

func (manifest *Manifest) indexAuthorities() error {
	manifest.authorities = make(map[string]*x509.Certificate, len(manifest.Hospitals)+1)
	manifest.hospitalIndexes = make(map[string]int, len(manifest.Hospitals))
	fieldNamesByKey := map[SigningPublicKey]string{}
	addAuthority := func(fieldName, hospitalName string, der []byte) error {
		certificate, key, err := manifest.parseAuthorityCertificate(hospitalName, der)
		if err != nil {
			return fmt.Errorf("%s: %w", fieldName, err)
		}
		if !certificate.IsCA {
			return fmt.Errorf("%s is not a CA certificate", fieldName)
		}
		// A shared key would let one party issue the other's principals.
		if otherFieldName, isShared := fieldNamesByKey[key]; isShared {
			return fmt.Errorf("%s has the same key as %s", fieldName, otherFieldName)
		}
		fieldNamesByKey[key] = fieldName
		manifest.authorities[hospitalName] = certificate
		return nil
	}
	if err := addAuthority("operator_ca", "", manifest.OperatorCA); err != nil {
		return err
	}
	for index, hospital := range manifest.Hospitals {
		if err := ValidateName(fmt.Sprintf("hospitals[%d].name", index), hospital.Name); err != nil {
			return err
		}
		if _, isDuplicate := manifest.hospitalIndexes[hospital.Name]; isDuplicate {
			return fmt.Errorf("hospitals[%d].name %q is a duplicate", index, hospital.Name)
		}
		manifest.hospitalIndexes[hospital.Name] = index
		if err := addAuthority(fmt.Sprintf("hospitals[%d].ca", index), hospital.Name, hospital.CA); err != nil {
			return err
		}
	}
	return nil
}

// parseAuthorityCertificate shares an unchanged certificate with the predecessor.
func (manifest *Manifest) parseAuthorityCertificate(hospital string, der []byte) (*x509.Certificate, SigningPublicKey, error) {
	if certificate := manifest.previous.findAuthority(hospital); certificate != nil && bytes.Equal(certificate.Raw, der) {
		return certificate, SigningPublicKey(certificate.PublicKey.(ed25519.PublicKey)), nil
	}
	return parseCertificate(der)
}

// findAuthority returns nil if manifest is nil or lacks the hospital.
func (manifest *Manifest) findAuthority(hospital string) *x509.Certificate {
	if manifest == nil {
		return nil
	}
	return manifest.authorities[hospital]
}

func (manifest *Manifest) indexRevocations() error {
	for index := manifest.previous.countCommonRevocations(manifest.Revocations); index < len(manifest.Revocations); index++ {
		if _, err := ParsePrincipal(manifest.Revocations[index].Principal); err != nil {
			return fmt.Errorf("revocations[%d]: %w", index, err)
		}
	}
	manifest.getRevocationSet = sync.OnceValue(func() map[Revocation]bool {
		isRevoked := make(map[Revocation]bool, len(manifest.Revocations))
		for _, revocation := range manifest.Revocations {
			isRevoked[revocation] = true
		}
		return isRevoked
	})
	return nil
}

func (manifest *Manifest) checkRevocation(principal Principal, key SigningPublicKey) error {
	if text, isRevoked := principal.String(), manifest.getRevocationSet(); isRevoked[Revocation{Principal: text}] || isRevoked[Revocation{text, key}] {
		return fmt.Errorf("certificate of %s is revoked in manifest %d", principal, manifest.Sequence)
	}
	return nil
}

// ValidateAddress checks the syntax of a trustee's host:port.
func ValidateAddress(fieldName, address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || (net.ParseIP(host) == nil && !hostPattern.MatchString(host)) {
		return fmt.Errorf("%s is %.300q, expected HOST:PORT", fieldName, address)
	}
	return nil
}

const (
	// MaxTrusteeCount bounds the committee of a new manifest, and of a round.
	MaxTrusteeCount = 13
	// maxStoredTrusteeCount bounds the committee of a manifest that is read, which may be an earlier link of a chain.
	maxStoredTrusteeCount = 253
)

func validateTrusteeCount(count, limit int) error {
	if count < 4 || count > limit || count%3 != 1 {
		return fmt.Errorf("trustee count is %d, expected 3f+1 from 4 to %d", count, MaxTrusteeCount)
	}
	return nil
}

func (manifest *Manifest) validateTrustees() error {
	if err := validateTrusteeCount(len(manifest.Trustees), maxStoredTrusteeCount); err != nil {
		return err
	}
	for index, trustee := range manifest.Trustees {
		if err := ValidateName(fmt.Sprintf("trustees[%d].name", index), trustee.Name); err != nil {
			return err
		}
		if _, found := manifest.FindHospital(trustee.Hospital); !found {
			return fmt.Errorf("trustees[%d].hospital %.64q is not in hospitals", index, trustee.Hospital)
		}
		if err := trustee.ExchangeKey.validate(); err != nil {
			return fmt.Errorf("trustees[%d]: %w", index, err)
		}
		for _, address := range trustee.Addresses {
			if err := ValidateAddress(fmt.Sprintf("an address of trustees[%d]", index), address); err != nil {
				return err
			}
		}
		for otherIndex, other := range manifest.Trustees[:index] {
			if other.Name == trustee.Name || other.Hospital == trustee.Hospital || other.SigningKey == trustee.SigningKey ||
				other.ExchangeKey == trustee.ExchangeKey {
				return fmt.Errorf("trustees[%d] (%s) shares its name, hospital or a key with trustees[%d] (%s)",
					index, trustee.GetPrincipal(), otherIndex, other.GetPrincipal())
			}
		}
	}
	return nil
}
