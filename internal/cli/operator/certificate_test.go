package operator

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/cli/common"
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

func TestReplacedKeyKeepsTheCertificatesHosts(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	stem := filepath.Join(t.TempDir(), "relay")
	for _, step := range []struct{ name, hosts, expectedHosts string }{
		{"first", "relay.example 127.0.0.1", "relay.example 127.0.0.1"},
		{"first", "", "relay.example 127.0.0.1"},
		{"first", "other.example", "other.example"},
		{"second", "", ""},
	} {
		principal := testutil.Must(identity.ParsePrincipal("relay/hospital-0/" + step.name))
		testutil.RequireNoError(t, requestOptions{stem: stem, hosts: strings.Fields(step.hosts), isKeyReplaced: true}.writeFiles(principal, nil))
		request := testutil.Must(common.ParseKeyFile(stem+".csr", deployment.GetManifest().ParseRequest))
		if hosts := strings.Join(request.Hosts, " "); hosts != step.expectedHosts {
			t.Errorf("%+v: the request's hosts are %q", step, hosts)
		}
		certificate := testutil.Must(deployment.Authorities[principal.Hospital].IssueCertificate(request, time.Now().Add(time.Hour)))
		testutil.RequireNoError(t, os.WriteFile(stem+".crt", certificate, common.PublicFileMode))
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
			map[string][]byte{stem + ".key": credential.EncodePrivateKeyPEM(), stem + ".crt": credential.EncodeCertificatePEM()}, common.PrivateFileMode))
		issueCredential := func(principal identity.Principal, isKeyReplaced bool) error {
			_, err := common.IssueAgentCredential(filepath.Dir(stem), manifest, deployment.Authorities[first.Hospital], principal, isKeyReplaced)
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

func TestOneOfConcurrentRequestsCreatesTheKey(t *testing.T) {
	directory := t.TempDir()
	options, principal := requestOptions{stem: filepath.Join(directory, "ada")}, testutil.Must(identity.ParsePrincipal("researcher/ada"))
	// The lock stops the command between its check for the key and its write, as another command's write would.
	lock := testutil.Must(config.LockDirectory(directory))
	result := make(chan error, 1)
	go func() { result <- options.writeFiles(principal, nil) }()
	testutil.WaitUntil(t, "the command awaits the lock or has ended", func() bool {
		stacks := make([]byte, 16<<20)
		return len(result) > 0 || bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("config.LockDirectory"))
	})
	otherKey := identity.GenerateSigningKey().EncodePEM()
	testutil.RequireNoError(t, errors.Join(os.WriteFile(options.stem+".key", otherKey, common.PrivateFileMode), lock.Close()))
	if err := <-result; !errors.Is(err, fs.ErrExist) || !bytes.Equal(testutil.Must(os.ReadFile(options.stem+".key")), otherKey) {
		t.Errorf("the error is %v, expected fs.ErrExist and the other command's key", err)
	}
}

func TestOutputFileReplacesNoPrivateKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "output")
	for _, key := range [][]byte{
		identity.GenerateSigningKey().EncodePEM(), identity.GenerateTrusteeKeys().EncodePEM(), testutil.Must(repository.GenerateKey()),
	} {
		testutil.RequireNoError(t, os.WriteFile(path, key, common.PrivateFileMode))
		_, err := common.CreateOutputFile("--output", path)
		checkErrorText(t, "createOutputFile", err, "holds a private key")
	}
	testutil.RequireNoError(t, os.WriteFile(path, []byte("an earlier output"), common.PrivateFileMode))
	testutil.Must(common.CreateOutputFile("--output", path)).Discard()
}
