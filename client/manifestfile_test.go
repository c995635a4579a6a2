package client

import (
	"context"
	"os"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestFilledConfigRestartsOnTheNewestManifest(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("HOME", t.TempDir())
	for _, config := range []Config{{}, {AccountDirectory: t.TempDir()}, {ReceiptDirectory: t.TempDir()}} {
		deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
		credential, firstJSON := identitytest.IssueIdentity(t, deployment, "client/hospital-0/agent").GetCredential(), deployment.GetManifest().EncodeJSON()
		config.CertificatePEM, config.PrivateKeyPEM = credential.EncodeCertificatePEM(), credential.EncodePrivateKeyPEM()
		config.Deployment, config.LedgerAddresses = testutil.Must(ParseDeployment(firstJSON)), []string{"127.0.0.1:0"}
		local := testutil.Must(config.parseIdentity())
		second := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("ledger/1"))
		testutil.RequireNoError(t, config.Deployment.manifests.AdoptManifest(second))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		config.followIdentity(ctx, local, transport.NewDialer(local, nil), nil)

		config.Deployment = testutil.Must(ParseDeployment(firstJSON))
		if sequence := testutil.Must(config.parseIdentity()).GetManifest().Sequence; sequence != second.Sequence {
			t.Errorf("sequence is %d after a restart, expected %d", sequence, second.Sequence)
		}
		testutil.RequireNoError(t, os.Truncate(config.getManifestPath(), 1))
		_, err := config.parseIdentity()
		testutil.RequireErrorText(t, err, "remove "+config.getManifestPath())
	}
}
