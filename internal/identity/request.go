package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
)

const requestBlockType = "CERTIFICATE REQUEST"

// Request is what a certificate is to state. Its private key stays with its owner.
type Request struct {
	Principal Principal
	PublicKey SigningPublicKey
	Hosts     []string
	// IsRenewal is true if an authority has already certified Principal with PublicKey.
	IsRenewal bool
}

// EncodeRequest returns a PKCS #10 request in PEM, whose common name is the principal.
func EncodeRequest(principal Principal, key SigningPrivateKey, hosts []string) ([]byte, error) {
	template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: principal.String()}}
	template.IPAddresses, template.DNSNames = splitHosts(hosts)
	der, err := x509.CreateCertificateRequest(rand.Reader, template, key.key)
	if err != nil {
		return nil, fmt.Errorf("create the request of %s: %w", principal, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: requestBlockType, Bytes: der}), nil
}

// ParseRequest parses a result of EncodeRequest, or else a certificate to renew or revoke. That
// may have expired, but manifest must accept it otherwise.
func (manifest *Manifest) ParseRequest(data []byte) (*Request, error) {
	_, rest := pem.Decode(data)
	if second, _ := pem.Decode(rest); second != nil {
		return nil, errors.New("found more than one PEM block, expected a file for each certificate or request")
	}
	if der, _, err := decodePEM(data, certificateBlockType); err == nil {
		certificate, err := manifest.verifyIssuer(der)
		if err != nil {
			return nil, err
		}
		leaf, _, err := parseCertificate(der)
		if err != nil {
			return nil, err
		}
		return &Request{certificate.Principal, certificate.PublicKey, joinHosts(leaf.IPAddresses, leaf.DNSNames), true}, nil
	}
	parsed, key, err := parseCertificateRequest(data)
	if err != nil {
		return nil, err
	}
	if err := parsed.CheckSignature(); err != nil {
		return nil, fmt.Errorf("request's signature: %w", err)
	}
	principal, err := ParsePrincipal(parsed.Subject.CommonName)
	if err != nil {
		return nil, fmt.Errorf("request's common name: %w", err)
	}
	if err := manifest.checkRevocation(principal, key); err != nil {
		return nil, err
	}
	return &Request{principal, key, joinHosts(parsed.IPAddresses, parsed.DNSNames), false}, nil
}

// ParseCertifiedKey returns the public key of a principal's PEM certificate or request. It verifies no signature.
func ParseCertifiedKey(data []byte) (SigningPublicKey, error) {
	if der, _, err := decodePEM(data, certificateBlockType); err == nil {
		certificate, key, err := parseCertificate(der)
		if err == nil && certificate.IsCA {
			return key, fmt.Errorf("certificate %.200q is a CA certificate, expected a principal's", certificate.Subject)
		}
		return key, err
	}
	_, key, err := parseCertificateRequest(data)
	return key, err
}

// ParseClaimedPrincipal returns the principal that a PEM certificate or request names. It verifies no signature, so it also
// reads a certificate that is revoked or whose authority has been replaced.
func ParseClaimedPrincipal(data []byte) (Principal, error) {
	der, _, err := decodePEM(data, certificateBlockType)
	if err != nil {
		request, _, err := parseCertificateRequest(data)
		if err != nil {
			return Principal{}, err
		}
		return ParsePrincipal(request.Subject.CommonName)
	}
	certificate, _, err := parseCertificate(der)
	if err != nil {
		return Principal{}, err
	}
	if len(certificate.URIs) != 1 {
		return Principal{}, fmt.Errorf("certificate %.200q has %d URI names, expected 1", certificate.Subject, len(certificate.URIs))
	}
	return ParsePrincipal(strings.TrimPrefix(certificate.URIs[0].Path, "/"))
}

// ParseClaimedHosts returns the host names and IP addresses of a PEM certificate. It verifies no signature.
func ParseClaimedHosts(data []byte) ([]string, error) {
	der, _, err := decodePEM(data, certificateBlockType)
	if err != nil {
		return nil, err
	}
	certificate, _, err := parseCertificate(der)
	if err != nil {
		return nil, err
	}
	return joinHosts(certificate.IPAddresses, certificate.DNSNames), nil
}

// CheckIssuance returns an error if the manifest revokes principal, or revokes key under any principal's name.
func (manifest *Manifest) CheckIssuance(principal Principal, key SigningPublicKey) error {
	for _, revocation := range manifest.Revocations {
		if revocation.Key == key {
			return fmt.Errorf("manifest %d revokes this key, as that of %s: create a new one with --replace-key",
				manifest.Sequence, revocation.Principal)
		}
	}
	return manifest.checkRevocation(principal, key)
}

func parseCertificateRequest(data []byte) (*x509.CertificateRequest, SigningPublicKey, error) {
	der, _, err := decodePEM(data, requestBlockType)
	if err != nil {
		return nil, SigningPublicKey{}, err
	}
	parsed, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, SigningPublicKey{}, err
	}
	key, isEd25519 := parsed.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return nil, SigningPublicKey{}, fmt.Errorf("request's key algorithm is %s, expected Ed25519", parsed.PublicKeyAlgorithm)
	}
	return parsed, SigningPublicKey(key), nil
}

func joinHosts(addresses []net.IP, names []string) []string {
	for _, address := range addresses {
		names = append(names, address.String())
	}
	return names
}

// IssueCertificate returns the PEM certificate of request, which expires at notAfter.
func (authority *Authority) IssueCertificate(request *Request, notAfter time.Time) ([]byte, error) {
	if err := authority.checkPrincipal(request.Principal); err != nil {
		return nil, err
	}
	der, err := authority.createCertificate(request.Principal, request.PublicKey, IssueOptions{request.Hosts, notAfter})
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: der}), nil
}
