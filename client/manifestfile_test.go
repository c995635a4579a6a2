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
		dialer := transport.NewDialer(testutil.Must(config.parseIdentity()), nil)
		second := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("ledger/1"))
		testutil.RequireNoError(t, config.Deployment.manifests.AdoptManifest(second))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		config.followIdentity(ctx, dialer, nil)

		config.Deployment = testutil.Must(ParseDeployment(firstJSON))
		if sequence := testutil.Must(config.parseIdentity()).GetManifest().Sequence; sequence != second.Sequence {
			t.Errorf("sequence is %d after a restart, expected %d", sequence, second.Sequence)
		}
		testutil.RequireNoError(t, os.Truncate(config.getManifestPath(), 1))
		_, err := config.parseIdentity()
		testutil.RequireErrorText(t, err, "remove "+config.getManifestPath())
	}
}

func TestFilledConfigKeepsItsLedgerPinAfterARestart(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("HOME", t.TempDir())
	first, second := identity.LedgerIdentity{LedgerID: 1}, identity.LedgerIdentity{LedgerID: 2}
	restored := identity.LedgerIdentity{RestoreID: "20270101-000000000-abcdef", LedgerID: 3}
	for _, config := range []Config{{}, {AccountDirectory: t.TempDir()}, {ReceiptDirectory: t.TempDir(), DiscardAccount: true}} {
		deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
		credential := identitytest.IssueIdentity(t, deployment, "client/hospital-0/agent").GetCredential()
		config.CertificatePEM, config.PrivateKeyPEM = credential.EncodeCertificatePEM(), credential.EncodePrivateKeyPEM()
		config.LedgerAddresses = []string{"127.0.0.1:0"}
		for _, step := range []struct{ offered, expected identity.LedgerIdentity }{
			{first, first}, {second, first}, {restored, restored}, {first, restored},
		} {
			config.Deployment = testutil.Must(ParseDeployment(deployment.GetManifest().EncodeJSON()))
			pin := &testutil.Must(config.parseIdentity()).LedgerPin
			if pin.AdoptLedger(step.offered); pin.GetLedger() != step.expected {
				t.Errorf("the pin is %s after a restart and an answer from %s, expected %s", pin.GetLedger(), step.offered, step.expected)
			}
		}
	}
}
