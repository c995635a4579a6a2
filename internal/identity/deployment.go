package identity

import (
	"cmp"
	"crypto/rand"
	"fmt"
)

// Deployment holds every party's private keys in one process, which suits only development
// clusters, tests and benchmarks. Its methods are safe for concurrent use.
type Deployment struct {
	*ManifestStore
	// Authorities maps a hospital's name to its authority, and "" to the operator's.
	Authorities map[string]*Authority
	// TrusteeKeys is in the order of the manifest's Trustees.
	TrusteeKeys []*TrusteeKeys
}

// DeploymentOptions size a deployment. The zero value gives 4 trustees at 4 hospitals.
type DeploymentOptions struct {
	// TrusteeCount is 3f+1. The default is 4.
	TrusteeCount int
	// HospitalCount is at least TrusteeCount, which is its default.
	HospitalCount int
	// TokenEncoding defaults to hexadecimal.
	TokenEncoding TokenEncoding
	// NamesLedger makes the manifest name a random ledger ID, with which a test cluster is then initialized.
	NamesLedger bool
}

// FormatHospitalName returns the name that NewDeployment gives the hospital at index, from 0.
func FormatHospitalName(index int) string { return fmt.Sprintf("hospital-%d", index) }

// FormatTrusteeName returns the name that NewDeployment gives the trustee at index, from 0. It
// belongs to the hospital at the same index.
func FormatTrusteeName(index int) string { return fmt.Sprintf("trustee-%d", index) }

// NewDeployment generates all authorities and trustee keys, and a manifest that every trustee signs.
func NewDeployment(options DeploymentOptions) (*Deployment, error) {
	trusteeCount := cmp.Or(options.TrusteeCount, 4)
	hospitalCount := cmp.Or(options.HospitalCount, trusteeCount)
	if err := validateTrusteeCount(trusteeCount, MaxTrusteeCount); err != nil {
		return nil, err
	}
	if hospitalCount < trusteeCount {
		return nil, fmt.Errorf("hospital count is %d, expected at least the trustee count %d", hospitalCount, trusteeCount)
	}
	content := ManifestContent{Sequence: 1, TokenEncoding: cmp.Or(options.TokenEncoding, TokenEncodingHex)}
	rand.Read(content.DeploymentID[:])
	if options.NamesLedger {
		content.NameLedger(NewLedgerID())
	}

	operatorAuthority, err := NewAuthority(content.DeploymentID, "")
	if err != nil {
		return nil, err
	}
	content.OperatorCA = operatorAuthority.certificateDER
	deployment := &Deployment{Authorities: map[string]*Authority{"": operatorAuthority}}
	for index := range hospitalCount {
		name := FormatHospitalName(index)
		authority, err := NewAuthority(content.DeploymentID, name)
		if err != nil {
			return nil, err
		}
		deployment.Authorities[name] = authority
		content.Hospitals = append(content.Hospitals, Hospital{name, authority.certificateDER})
	}
	for index := range trusteeCount {
		keys := GenerateTrusteeKeys()
		deployment.TrusteeKeys = append(deployment.TrusteeKeys, keys)
		content.Trustees = append(content.Trustees, keys.ToEntry(FormatTrusteeName(index), FormatHospitalName(index)))
	}

	signatures := make([]ManifestSignature, trusteeCount)
	for index, keys := range deployment.TrusteeKeys {
		signatures[index] = content.SignContent(content.Trustees[index].Name, keys.SigningKey)
	}
	manifest, err := NewManifest(content, signatures)
	if err != nil {
		return nil, err
	}
	deployment.ManifestStore = NewManifestStore(manifest)
	return deployment, nil
}

// IssueIdentity issues a new credential from the authority responsible for principal. A server's
// hosts are optional; see IssueOptions.Hosts.
func (deployment *Deployment) IssueIdentity(principal Principal, hosts ...string) (*Identity, error) {
	authority, found := deployment.Authorities[principal.Hospital]
	if !found {
		return nil, fmt.Errorf("issue %s: hospital %q is not in the deployment", principal, principal.Hospital)
	}
	credential, err := authority.IssueCredential(principal, IssueOptions{Hosts: hosts})
	if err != nil {
		return nil, err
	}
	return NewIdentity(deployment.ManifestStore, credential), nil
}
