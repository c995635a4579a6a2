package identity

import (
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/url"
	"time"
)

const (
	// DefaultCertificateLifetime applies when IssueOptions.NotAfter is zero.
	DefaultCertificateLifetime = 365 * 24 * time.Hour

	authorityLifetime = 10 * DefaultCertificateLifetime
	// clockSkewMargin backdates certificates, so that a peer whose clock is behind accepts them.
	clockSkewMargin = time.Hour
)

// Authority is the certificate authority of the operator or of one hospital, with its private key.
// It is safe for concurrent use.
type Authority struct {
	keyPair
	certificate  *x509.Certificate
	deploymentID DeploymentID
	hospital     string
}

// NewAuthority generates the authority of the named hospital, or the operator's if hospital is empty.
// Its certificate does not depend on deploymentID, which may be zero until it issues one.
func NewAuthority(deploymentID DeploymentID, hospital string) (*Authority, error) {
	commonName := "operator CA"
	if hospital != "" {
		if err := ValidateName("hospital", hospital); err != nil {
			return nil, err
		}
		commonName = hospital + " hospital CA"
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"Pomona"}, CommonName: commonName},
		NotBefore:             now.Add(-clockSkewMargin),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	key := GenerateSigningKey()
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.key.Public(), key.key)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", commonName, err)
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", commonName, err)
	}
	return &Authority{keyPair{certificateDER: der, privateKey: key}, certificate, deploymentID, hospital}, nil
}

// FindAuthority returns the authority of manifest that has this private key.
func FindAuthority(manifest *Manifest, privateKeyPEM []byte) (*Authority, error) {
	key, err := ParseSigningKey(privateKeyPEM)
	if err != nil {
		return nil, err
	}
	for hospital, certificate := range manifest.authorities {
		if key.GetPublicKey().ToEd25519().Equal(certificate.PublicKey) {
			return &Authority{keyPair{certificateDER: certificate.Raw, privateKey: key}, certificate, manifest.DeploymentID, hospital}, nil
		}
	}
	return nil, fmt.Errorf("no authority in manifest %d of deployment %s has this key", manifest.Sequence, manifest.DeploymentID)
}

// GetHospital returns the authority's hospital, or "" for the operator's.
func (authority *Authority) GetHospital() string { return authority.hospital }

// ToEntry returns the authority's public part.
func (authority *Authority) ToEntry() Entry {
	if authority.hospital == "" {
		return Entry{OperatorCA: authority.certificateDER}
	}
	return Entry{Hospital: &Hospital{authority.hospital, authority.certificateDER}}
}

// IssueOptions are the optional properties of a certificate.
type IssueOptions struct {
	// Hosts are a server's IP addresses and DNS names. Pomona ignores them, but curl checks them.
	Hosts []string
	// NotAfter is the expiry time. The default is DefaultCertificateLifetime from now.
	NotAfter time.Time
}

// IssueCredential generates a key for principal and certifies it.
func (authority *Authority) IssueCredential(principal Principal, options IssueOptions) (*Credential, error) {
	if err := authority.checkPrincipal(principal); err != nil {
		return nil, err
	}
	return authority.createCredential(principal, options)
}

// HasIssued reports whether certificatePEM is a certificate with the authority's signature.
func (authority *Authority) HasIssued(certificatePEM []byte) bool {
	der, _, err := decodePEM(certificatePEM, certificateBlockType)
	if err != nil {
		return false
	}
	certificate, _, err := parseCertificate(der)
	return err == nil && certificate.CheckSignatureFrom(authority.certificate) == nil
}

func (authority *Authority) checkPrincipal(principal Principal) error {
	if err := principal.Validate(); err != nil {
		return err
	}
	if principal.Hospital != authority.hospital {
		return fmt.Errorf("%q may not issue %s", authority.certificate.Subject.CommonName, principal)
	}
	return nil
}

func (authority *Authority) createCredential(principal Principal, options IssueOptions) (*Credential, error) {
	key := GenerateSigningKey()
	der, err := authority.createCertificate(principal, key.GetPublicKey(), options)
	if err != nil {
		return nil, err
	}
	return &Credential{keyPair{certificateDER: der, privateKey: key}, principal}, nil
}

func (authority *Authority) createCertificate(principal Principal, key SigningPublicKey, options IssueOptions) ([]byte, error) {
	now := time.Now()
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: principal.Name},
		NotBefore:   now.Add(-clockSkewMargin),
		NotAfter:    cmp.Or(options.NotAfter, now.Add(DefaultCertificateLifetime)),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		URIs:        []*url.URL{formatURI(authority.deploymentID, principal)},
	}
	if len(options.Hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	template.IPAddresses, template.DNSNames = splitHosts(options.Hosts)
	der, err := x509.CreateCertificate(rand.Reader, template, authority.certificate, key.ToEd25519(), authority.privateKey.key)
	if err != nil {
		return nil, fmt.Errorf("create certificate of %s: %w", principal, err)
	}
	return der, nil
}

func splitHosts(hosts []string) (addresses []net.IP, names []string) {
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			addresses = append(addresses, address)
		} else {
			names = append(names, host)
		}
	}
	return addresses, names
}
