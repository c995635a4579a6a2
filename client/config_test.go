package client

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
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

func TestSharedDeploymentReloadsCertificates(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	first, second := loadAgentConfig(t, deployment, "client/hospital-0/agent"), loadAgentConfig(t, deployment, "client/hospital-1/agent")
	source := second.Deployment.source
	second.Deployment = first.Deployment
	options, renewed := testutil.Must(second.buildAgentOptions()), identitytest.IssueIdentity(t, deployment, "client/hospital-1/agent").GetCredential()
	var following sync.WaitGroup
	t.Cleanup(following.Wait)
	following.Go(func() { options.FollowIdentity(t.Context(), nil) })

	testutil.RequireNoError(t, os.WriteFile(source.PrivateKeyPath, renewed.EncodePrivateKeyPEM(), 0o600))
	testutil.RequireNoError(t, os.WriteFile(source.CertificatePath, renewed.EncodeCertificatePEM(), 0o600))
	successor := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("ledger/1"))
	testutil.RequireNoError(t, first.Deployment.manifests.AdoptManifest(successor))
	testutil.WaitUntil(t, "the agent has the renewed certificate, and its own file has the shared manifest", func() bool {
		return bytes.Equal(options.Identity.GetCredential().EncodeCertificatePEM(), renewed.EncodeCertificatePEM()) &&
			testutil.Must(config.ReadManifest(source.ManifestPath)).Sequence == successor.Sequence
	})
}

func TestAgentKeepsAThreadBesideItsTrainer(t *testing.T) {
	config := loadAgentConfig(t, identitytest.NewDeployment(t, identity.DeploymentOptions{}), "client/hospital-0/agent")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for initialCount, expectedCount := range map[int]int{1: 2, 3: 3} {
		runtime.GOMAXPROCS(initialCount)
		testutil.Must(NewAgent(config)).Close()
		if threadCount := runtime.GOMAXPROCS(0); threadCount != expectedCount {
			t.Errorf("GOMAXPROCS went from %d to %d, expected %d", initialCount, threadCount, expectedCount)
		}
	}
}
