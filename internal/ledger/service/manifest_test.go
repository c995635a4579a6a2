package service

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestCommitHasAManifestSequenceAfterTheFirstManifest(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	service := &Service{identity: identitytest.IssueIdentity(t, deployment, "ledger/1")}
	sealed := &pomonav1.SealedSum{}
	for _, signer := range deployment.GetManifest().Trustees {
		sealed.Packages = append(sealed.Packages, &pomonav1.TrusteePackage{Trustee: signer.Name})
	}
	checkSequence := func(expected uint64) {
		t.Helper()
		sequence, err := service.checkSigners(t.Context(), sharding.MakeDecisionGroupID(0), &pomonav1.CommitAttemptRequest{SealedSum: sealed})
		if err != nil || sequence != expected {
			t.Errorf("manifest_sequence is %d with error %v, expected %d", sequence, err, expected)
		}
	}
	checkSequence(0)
	second := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("researcher/ada"))
	testutil.RequireNoError(t, deployment.AdoptManifest(second))
	checkSequence(2)
}
