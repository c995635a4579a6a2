package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// MaxCertificateBytes bounds a DER certificate. A client's takes about 500 bytes.
const MaxCertificateBytes = 8 << 10

// Certificate is what a verified X.509 certificate states.
type Certificate struct {
	Principal Principal
	PublicKey SigningPublicKey
	// NotBefore and NotAfter bound the period in which both the certificate and its issuer are valid.
	NotBefore, NotAfter time.Time
}

// CheckValidity returns an error if now is outside the certificate's validity period.
func (certificate *Certificate) CheckValidity(now time.Time) error {
	if now.Before(certificate.NotBefore) || now.After(certificate.NotAfter) {
		return fmt.Errorf("certificate of %s is valid from %s to %s, not at %s", certificate.Principal,
			certificate.NotBefore.Format(time.RFC3339), certificate.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// VerifyCertificate checks that the DER certificate is valid at now, and that its issuer is the
// one authority that may issue the principal that it names.
func (manifest *Manifest) VerifyCertificate(der []byte, now time.Time) (*Certificate, error) {
	certificate, err := manifest.verifyIssuer(der)
	if err != nil {
		return nil, err
	}
	if err := certificate.CheckValidity(now); err != nil {
		return nil, err
	}
	return certificate, nil
}

// verifyIssuer makes every check of VerifyCertificate that does not depend on the time. The claimed
// principal selects the issuer, so there is no chain to build and no intermediate authority.
func (manifest *Manifest) verifyIssuer(der []byte) (*Certificate, error) {
	leaf, publicKey, err := parseCertificate(der)
	if err != nil {
		return nil, err
	}
	if leaf.IsCA {
		return nil, fmt.Errorf("certificate %.200q is a CA certificate, expected a principal's", leaf.Subject)
	}
	if len(leaf.URIs) != 1 {
		return nil, fmt.Errorf("certificate %.200q has %d URI names, expected 1", leaf.Subject, len(leaf.URIs))
	}
	principal, err := parseURI(manifest.DeploymentID, leaf.URIs[0])
	if err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	issuer, found := manifest.authorities[principal.Hospital]
	if !found {
		return nil, fmt.Errorf("certificate of %s: hospital %q is not in the manifest", principal, principal.Hospital)
	}
	if principal.Role == RoleTrustee {
		if index, found := manifest.FindTrustee(principal.Name); !found || manifest.Trustees[index].GetPrincipal() != principal {
			return nil, fmt.Errorf("certificate of %s: the manifest lists no such trustee", principal)
		}
	}
	if err := leaf.CheckSignatureFrom(issuer); err != nil {
		return nil, fmt.Errorf("certificate of %s is not signed by %q: %w", principal, issuer.Subject.CommonName, err)
	}
	if err := manifest.checkRevocation(principal, publicKey); err != nil {
		return nil, err
	}
	certificate := &Certificate{principal, publicKey, leaf.NotBefore, leaf.NotAfter}
	if issuer.NotBefore.After(certificate.NotBefore) {
		certificate.NotBefore = issuer.NotBefore
	}
	if issuer.NotAfter.Before(certificate.NotAfter) {
		certificate.NotAfter = issuer.NotAfter
	}
	return certificate, nil
}

func parseCertificate(der []byte) (*x509.Certificate, SigningPublicKey, error) {
	if len(der) > MaxCertificateBytes {
		return nil, SigningPublicKey{}, fmt.Errorf("certificate has %d bytes, expected at most %d", len(der), MaxCertificateBytes)
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, SigningPublicKey{}, err
	}
	publicKey, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return nil, SigningPublicKey{}, fmt.Errorf("certificate's key algorithm is %s, expected Ed25519", certificate.PublicKeyAlgorithm)
	}
	if len(certificate.UnhandledCriticalExtensions) > 0 {
		return nil, SigningPublicKey{}, fmt.Errorf("certificate has the unknown critical extension %s",
			certificate.UnhandledCriticalExtensions[0])
	}
	return certificate, SigningPublicKey(publicKey), nil
}

// keyPair is a DER certificate with its private key. The parsed certificate, several times larger,
// is not retained, because one process may hold tens of thousands.
type keyPair struct {
	secret
	certificateDER []byte
	privateKey     SigningPrivateKey
}

func parseKeyPair(certificatePEM, privateKeyPEM []byte) (keyPair, error) {
	der, _, err := decodePEM(certificatePEM, certificateBlockType)
	if err != nil {
		return keyPair{}, fmt.Errorf("certificate: %w", err)
	}
	_, publicKey, err := parseCertificate(der)
	if err != nil {
		return keyPair{}, err
	}
	key, _, err := parsePrivateKey[ed25519.PrivateKey](privateKeyPEM)
	if err != nil {
		return keyPair{}, fmt.Errorf("private key: %w", err)
	}
	pair := keyPair{certificateDER: der, privateKey: SigningPrivateKey{key: key}}
	if pair.privateKey.GetPublicKey() != publicKey {
		return keyPair{}, errors.New("private key does not match the certificate's public key")
	}
	return pair, nil
}

// EncodeCertificatePEM returns the certificate's file.
func (pair keyPair) EncodeCertificatePEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: pair.certificateDER})
}

// EncodePrivateKeyPEM returns the private key's file, in PKCS #8.
func (pair keyPair) EncodePrivateKeyPEM() []byte { return encodePrivateKey(pair.privateKey.key) }

// Credential is a principal's certificate and private key. It is immutable.
type Credential struct {
	keyPair
	principal Principal
}

// ParseCredential parses a certificate and its private key, and verifies the certificate at now.
func ParseCredential(manifest *Manifest, certificatePEM, privateKeyPEM []byte, now time.Time) (*Credential, error) {
	pair, err := parseKeyPair(certificatePEM, privateKeyPEM)
	if err != nil {
		return nil, err
	}
	certificate, err := manifest.VerifyCertificate(pair.certificateDER, now)
	if err != nil {
		return nil, err
	}
	return &Credential{pair, certificate.Principal}, nil
}

// GetPrincipal returns the principal that the certificate names.
func (credential *Credential) GetPrincipal() Principal { return credential.principal }

// ToTLSCertificate returns the credential as the standard library's type.
func (credential *Credential) ToTLSCertificate() *tls.Certificate {
	return &tls.Certificate{Certificate: [][]byte{credential.certificateDER}, PrivateKey: credential.privateKey.key}
}

// Identity is one principal's view of a deployment: the manifest that it trusts and the credential
// that it presents. Call its methods for each operation instead of keeping their results. It is
// safe for concurrent use, and many identities may share one ManifestStore.
type Identity struct {
	*ManifestStore
	credential atomic.Pointer[Credential]
}

// NewIdentity returns the identity of credential's principal.
func NewIdentity(manifests *ManifestStore, credential *Credential) *Identity {
	identity := &Identity{ManifestStore: manifests}
	identity.credential.Store(credential)
	return identity
}

// ReplaceCredential makes later connections and signatures use a renewed credential.
func (identity *Identity) ReplaceCredential(credential *Credential) error {
	if expected := identity.GetPrincipal(); credential.principal != expected {
		return fmt.Errorf("certificate is for %s, expected %s", credential.principal, expected)
	}
	identity.credential.Store(credential)
	return nil
}

// GetCredential returns the current credential.
func (identity *Identity) GetCredential() *Credential { return identity.credential.Load() }

// GetPrincipal returns the principal, which never changes.
func (identity *Identity) GetPrincipal() Principal { return identity.GetCredential().principal }
