package client

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func loadAgentConfig(t *testing.T, deployment *identity.Deployment, principal string) Config {
	directory, credential := t.TempDir(), identitytest.IssueIdentity(t, deployment, principal).GetCredential()
	for name, content := range map[string][]byte{
		"manifest.json": deployment.GetManifest().EncodeJSON(),
		"agent.crt":     credential.EncodeCertificatePEM(),
		"agent.key":     credential.EncodePrivateKeyPEM(),
		"agent.toml": []byte(`manifest = "manifest.json"
certificate = "agent.crt"
private_key = "agent.key"
ledger_addresses = ["127.0.0.1:1"]
agent.data_directory = "."`),
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return testutil.Must(LoadConfig(filepath.Join(directory, "agent.toml")))
}

func TestSharedDeploymentKeepsRevocations(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	first, second := loadAgentConfig(t, deployment, "client/hospital-0/agent"), loadAgentConfig(t, deployment, "client/hospital-1/agent")
	store := approval.NewStore(second.Deployment.source)
	testutil.Must(store.ApproveStudy("heart", [32]byte{1}, 1))
	testutil.Must(store.RevokeStudy("heart"))
	second.Deployment = first.Deployment
	testutil.RequireNoError(t, testutil.Must(first.buildAgentOptions()).Approvals.CheckRevocation("heart"))
	if err := testutil.Must(second.buildAgentOptions()).Approvals.CheckRevocation("heart"); !errors.Is(err, ErrRevoked) {
		t.Errorf("CheckRevocation returned %v, expected ErrRevoked", err)
	}
}

// This test shows an open bug, and is expected to fail: only the files of Deployment.source are reloaded.
func TestSharedDeploymentReloadsCertificates(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	first, second := loadAgentConfig(t, deployment, "client/hospital-0/agent"), loadAgentConfig(t, deployment, "client/hospital-1/agent")
	source := second.Deployment.source
	second.Deployment = first.Deployment
	local, renewed := testutil.Must(second.parseIdentity()), identitytest.IssueIdentity(t, deployment, "client/hospital-1/agent").GetCredential()
	testutil.RequireNoError(t, source.Identity.ReplaceCredential(renewed))
	if local.GetCredential() == renewed {
		t.Fatal("the agent has the renewed certificate: make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the agent keeps its first certificate")
}
