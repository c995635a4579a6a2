package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func checkErrorText(t *testing.T, description string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: the error is %v, expected %q", description, err, expected)
	}
}

func TestRevokedKeyIsNotCertifiedUnderAnotherName(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	credential := identitytest.IssueIdentity(t, deployment, "client/hospital-0/first").GetCredential()
	first, second := credential.GetPrincipal(), testutil.Must(identity.ParsePrincipal("client/hospital-0/second"))
	key := testutil.Must(identity.ParseCertifiedKey(credential.EncodeCertificatePEM()))
	for _, revocation := range []identity.Revocation{{Principal: first.String()}, {Principal: first.String(), Key: key}} {
		manifest := identitytest.SignSuccessor(t, deployment, func(draft *identity.Draft) { draft.AddRevocation(revocation) })
		stem := filepath.Join(t.TempDir(), "agent")
		testutil.RequireNoError(t, config.WriteSyncedFiles(
			map[string][]byte{stem + ".key": credential.EncodePrivateKeyPEM(), stem + ".crt": credential.EncodeCertificatePEM()}, privateFileMode))
		issueCredential := func(principal identity.Principal, isKeyReplaced bool) error {
			_, err := issueAgentCredential(filepath.Dir(stem), manifest, deployment.Authorities[first.Hospital], principal, isKeyReplaced)
			return err
		}
		checkErrorText(t, "agent init with the same name", issueCredential(first, false), "revoke")
		checkErrorText(t, "agent init with a new name", issueCredential(second, false), "belongs to "+first.String())
		checkErrorText(t, "certificate request", requestOptions{stem: stem}.writeFiles(second, nil), "belongs to "+first.String())
		testutil.RequireNoError(t, issueCredential(second, true))
		if err := issueCredential(first, true); (err == nil) != (revocation.Key == key) {
			t.Errorf("after %+v, a new key for the same name has the error %v", revocation, err)
		}
		testutil.RequireNoError(t, os.Remove(stem+".crt"))
		checkErrorText(t, "agent init without the certificate", issueCredential(second, false), "--replace-key")
	}
}
