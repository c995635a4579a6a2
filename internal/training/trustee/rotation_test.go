package trustee_test

import (
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOldCommitteeRevealsButNoLongerPrepares(t *testing.T) {
	cluster := startCluster(t)
	committed, open := cluster.startAttempt(1, 1), cluster.startAttempt(2, 1)
	closed := committed.FinishUploads(t, 4)
	commit, request := cluster.prepareQuorum(committed, closed)
	cluster.ledger.setCommit(commit)
	testutil.RequireNoError(t, cluster.Deployment.AdoptManifest(identitytest.SignSuccessor(t, cluster.Deployment,
		identitytest.ReplaceTrustee(0, "spare.example:7402"))))

	_, err := cluster.sendPrepare(1, open, open.FinishUploads(t))
	requireRefusal(t, err, apierror.InvalidArgument, "CommitteeHash")
	cluster.restartTrustee(2)
	shares := map[int][]byte{}
	for _, trusteeIndex := range []int{1, 2} {
		response, err := cluster.trustees[trusteeIndex].RevealShares(t.Context(), request)
		testutil.RequireNoError(t, err)
		shares[trusteeIndex] = response.GetShares()
	}
	if sum, err := secagg.Unmask(closed.Record, closed.MaskedSum, shares); err != nil || !slices.Equal(sum, committed.ExpectedSum) {
		t.Errorf("sum %v, error %v; expected %v", sum, err, committed.ExpectedSum)
	}
}

func TestNewManifestClearsTheKeyCacheButNotTheSigningLog(t *testing.T) {
	cluster := startCluster(t)
	attempt := cluster.startAttempt(1, 1)
	contributions := attempt.MaskAllVectors(t)
	cluster.prepareQuorum(attempt, attempt.ReplayUploads(t, contributions))

	testutil.RequireNoError(t,
		cluster.Deployment.AdoptManifest(identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))))
	_, err := cluster.sendPrepare(0, attempt, attempt.ReplayUploads(t, contributions[1:]))
	requireRefusal(t, err, apierror.Conflict, "already has a signed survivor set")

	testutil.RequireNoError(t, cluster.Deployment.AdoptManifest(identitytest.SignSuccessor(t, cluster.Deployment,
		identitytest.RevokePrincipal("client/hospital-1/agent-0"))))
	next := cluster.startAttempt(2, 1)
	_, err = cluster.sendPrepare(0, next, next.FinishUploads(t))
	requireRefusal(t, err, apierror.InvalidArgument, "is revoked in manifest 3")
}
