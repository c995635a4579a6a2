package identity

import (
	"crypto/x509"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Every authority signs every principal, as one that ignores IssueCredential's check could.
func TestOnlyTheResponsibleAuthorityVerifies(t *testing.T) {
	deployment := newTestDeployment(t)
	const nobody = "nobody"
	for principal, expectedIssuer := range map[Principal]string{
		{RoleOperator, "admin", ""}:                "",
		{RoleResearcher, "ada", ""}:                "",
		{RoleAuditor, "eve", ""}:                   "",
		{RoleLedger, "1", ""}:                      "",
		{RoleAggregator, "a", ""}:                  "",
		{RoleHospital, "hospital-1", "hospital-1"}: "hospital-1",
		{RoleClient, "agent", "hospital-1"}:        "hospital-1",
		{RoleRelay, "relay", "hospital-4"}:         "hospital-4",
		{RoleTrustee, "trustee-2", "hospital-2"}:   "hospital-2",
		{RoleTrustee, "trustee-2", "hospital-1"}:   nobody,
		{RoleTrustee, "trustee-4", "hospital-4"}:   nobody,
		{RoleClient, "agent", ""}:                  nobody,
		{RoleClient, "agent", "hospital-9"}:        nobody,
		{RoleLedger, "1", "hospital-1"}:            nobody,
		{RoleLedger, "01", ""}:                     nobody,
		{"root", "admin", ""}:                      nobody,
	} {
		for issuer, authority := range deployment.Authorities {
			credential, err := authority.createCredential(principal, IssueOptions{})
			testutil.RequireErrorText(t, err, "")
			certificate, err := deployment.GetManifest().VerifyCertificate(credential.certificateDER, time.Now())
			if (err == nil) != (issuer == expectedIssuer) || (err == nil && certificate.Principal != principal) {
				t.Errorf("%s issued by %q: certificate %v, error %v; expected only issuer %q to verify",
					principal, issuer, certificate, err, expectedIssuer)
			}
		}
	}
}

func TestIssueCredentialRefusesAnotherAuthoritysPrincipal(t *testing.T) {
	deployment := newTestDeployment(t)
	_, err := deployment.Authorities[""].IssueCredential(Principal{RoleClient, "agent", "hospital-0"}, IssueOptions{})
	testutil.RequireErrorText(t, err, "may not issue client/hospital-0/agent")
	_, err = deployment.Authorities["hospital-0"].IssueCredential(NewLedgerPrincipal(1), IssueOptions{})
	testutil.RequireErrorText(t, err, "may not issue ledger/1")
}

func TestVerifyCertificateRefusesForeignExpiredAndCACertificates(t *testing.T) {
	deployment, now := newTestDeployment(t), time.Now().Truncate(time.Second)
	issueDER := func(deployment *Deployment, notAfter time.Time) []byte {
		return issueCredential(t, deployment, "operator/admin", IssueOptions{NotAfter: notAfter}).certificateDER
	}
	for name, testCase := range map[string]struct {
		der           []byte
		now           time.Time
		expectedError string
	}{
		"last second":        {issueDER(deployment, now), now, ""},
		"expired":            {issueDER(deployment, now), now.Add(time.Second), "is valid from"},
		"not yet valid":      {issueDER(deployment, now), now.Add(-2 * clockSkewMargin), "is valid from"},
		"expired issuer":     {issueDER(deployment, now.Add(3*authorityLifetime)), now.Add(2 * authorityLifetime), "is valid from"},
		"another deployment": {issueDER(newTestDeployment(t), now), now, "expected this deployment's prefix"},
		"CA":                 {deployment.GetManifest().OperatorCA, now, "is a CA certificate"},
		"oversized":          {make([]byte, MaxCertificateBytes+1), now, "has 8193 bytes"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := deployment.GetManifest().VerifyCertificate(testCase.der, testCase.now)
			testutil.RequireErrorText(t, err, testCase.expectedError)
		})
	}
}

func TestServerCertificatePassesStandardVerification(t *testing.T) {
	deployment := newTestDeployment(t)
	hosts := []string{"127.0.0.1", "ledger.example"}
	leaf, err := x509.ParseCertificate(issueCredential(t, deployment, "ledger/1", IssueOptions{Hosts: hosts}).certificateDER)
	testutil.RequireErrorText(t, err, "")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(deployment.Authorities[""].EncodeCertificatePEM())
	for _, host := range hosts {
		_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
		testutil.RequireErrorText(t, err, "")
	}
}

func TestKeyFilesRoundTrip(t *testing.T) {
	deployment := newTestDeployment(t)
	manifest, original := deployment.GetManifest(), deployment.Authorities["hospital-2"]
	authority, err := FindAuthority(manifest, original.EncodePrivateKeyPEM())
	testutil.RequireErrorText(t, err, "")
	_, err = FindAuthority(newTestDeployment(t).GetManifest(), original.EncodePrivateKeyPEM())
	testutil.RequireErrorText(t, err, "no authority in manifest")

	principal := Principal{RoleClient, "agent", "hospital-2"}
	issued, err := authority.IssueCredential(principal, IssueOptions{})
	testutil.RequireErrorText(t, err, "")
	credential, err := ParseCredential(manifest, issued.EncodeCertificatePEM(), issued.EncodePrivateKeyPEM(), time.Now())
	testutil.RequireErrorText(t, err, "")
	if credential.GetPrincipal() != principal {
		t.Errorf("principal is %s, expected %s", credential.GetPrincipal(), principal)
	}
	_, err = ParseCredential(manifest, issued.EncodeCertificatePEM(), original.EncodePrivateKeyPEM(), time.Now())
	testutil.RequireErrorText(t, err, "private key does not match")
	_, err = ParseCredential(manifest, issued.EncodePrivateKeyPEM(), issued.EncodeCertificatePEM(), time.Now())
	testutil.RequireErrorText(t, err, `PEM block has type "PRIVATE KEY", expected "CERTIFICATE"`)

	keys, err := ParseTrusteeKeys(deployment.TrusteeKeys[1].EncodePEM())
	testutil.RequireErrorText(t, err, "")
	if expected := manifest.Trustees[1]; keys.SigningKey.GetPublicKey() != expected.SigningKey ||
		keys.ExchangeKey.GetPublicKey() != expected.ExchangeKey {
		t.Errorf("parsed trustee keys differ from the manifest's %+v", expected)
	}
	_, err = ParseTrusteeKeys(issued.EncodePrivateKeyPEM())
	testutil.RequireErrorText(t, err, "exchange key: found no PEM block")
}

func TestPrivateKeysAreNotPrinted(t *testing.T) {
	deployment := newTestDeployment(t)
	keys := deployment.TrusteeKeys[0]
	for _, value := range []any{keys.SigningKey, keys.ExchangeKey, keys, deployment.Authorities[""], issueCredential(t, deployment, "operator/admin", IssueOptions{})} {
		if text := fmt.Sprintf("%v %+v %x", value, value, value); strings.ContainsAny(text, "0123456789") {
			t.Errorf("%T prints as %s, expected a placeholder", value, text)
		}
	}
}

func FuzzParsePrincipal(f *testing.F) {
	for _, text := range []string{"ledger/1", "client/hospital-0/agent", "client//agent", "operator/../x", "ledger/0"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if principal, err := ParsePrincipal(text); err == nil && principal.String() != text {
			t.Errorf("ParsePrincipal(%q) is %q, expected the same text", text, principal)
		}
	})
}

func FuzzParseTrusteeKeys(f *testing.F) {
	f.Add(newTestDeployment(f).TrusteeKeys[0].EncodePEM())
	f.Fuzz(func(t *testing.T, data []byte) {
		if keys, err := ParseTrusteeKeys(data); err == nil {
			_, err = ParseTrusteeKeys(keys.EncodePEM())
			testutil.RequireErrorText(t, err, "")
		}
	})
}

func BenchmarkIssueIdentity(b *testing.B) {
	deployment := newTestDeployment(b)
	for b.Loop() {
		_, err := deployment.IssueIdentity(Principal{RoleClient, "agent", "hospital-0"})
		testutil.RequireErrorText(b, err, "")
	}
}

func BenchmarkVerifyCertificate(b *testing.B) {
	deployment := newTestDeployment(b)
	der := issueCredential(b, deployment, "client/hospital-0/agent", IssueOptions{}).certificateDER
	for b.Loop() {
		_, err := deployment.GetManifest().VerifyCertificate(der, time.Now())
		testutil.RequireErrorText(b, err, "")
	}
}

func FuzzParseCredential(f *testing.F) {
	deployment := newTestDeployment(f)
	local, err := deployment.IssueIdentity(Principal{Role: RoleOperator, Name: "admin"})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(local.GetCredential().EncodeCertificatePEM(), local.GetCredential().EncodePrivateKeyPEM())
	f.Fuzz(func(t *testing.T, certificatePEM, privateKeyPEM []byte) {
		if credential, err := ParseCredential(local.GetManifest(), certificatePEM, privateKeyPEM, time.Now()); err == nil &&
			credential.GetPrincipal() != local.GetPrincipal() {
			t.Errorf("principal is %s, expected %s, the only one issued", credential.GetPrincipal(), local.GetPrincipal())
		}
		if _, err := FindAuthority(local.GetManifest(), privateKeyPEM); err == nil {
			t.Error("an authority parsed, expected an error without a CA's private key")
		}
	})
}
