package ledger_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOneSuccessorIsPublishedAndReachesEveryNode(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	cluster.StopNodes(3, 4)
	// With files of their own, a voter and a node without replicas can learn a manifest only from their peers.
	for _, absent := range cluster.Configs[2:] {
		absent.ManifestPath = filepath.Join(t.TempDir(), "manifest.json")
		testutil.Must(config.PinManifest(absent.ManifestPath, cluster.Deployment.GetManifest()))
	}
	operator := cluster.NewClient("operator/admin", 1, 2)
	publish := func(encoded []byte) (*pomonav1.PublishManifestResponse, error) {
		return operator.PublishManifest(t.Context(), &pomonav1.PublishManifestRequest{Manifest: encoded})
	}
	next := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	undersigned := next.ToDraft()
	undersigned.Signatures = undersigned.Signatures[:2]
	checkError(t, getError(publish(undersigned.EncodeJSON())), apierror.InvalidArgument, "signature count is 2")
	expired := identitytest.SignSuccessor(t, cluster.Deployment,
		func(draft *identity.Draft) { draft.DraftTime = draft.DraftTime.AddDate(0, 0, -8) })
	checkError(t, getError(publish(expired.EncodeJSON())), apierror.InvalidArgument, "draft_time")
	checkError(t, getError(publish(identitytest.NewDeployment(t, identity.DeploymentOptions{}).GetManifest().EncodeJSON())),
		apierror.Conflict, "diverge")
	lockout := identitytest.SignSuccessor(t, cluster.Deployment, func(draft *identity.Draft) {
		draft.OperatorCA = testutil.Must(identity.NewAuthority(draft.DeploymentID, "")).ToEntry().OperatorCA
	})
	checkError(t, getError(publish(lockout.EncodeJSON())), apierror.InvalidArgument, "replaces operator_ca")
	for range 2 {
		checkEqual(t, "node 3 is unconfirmed", slices.Contains(testutil.Must(publish(next.EncodeJSON())).UnconfirmedNodeIds, 3), true)
	}
	rival := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/bob"))
	checkError(t, getError(publish(rival.EncodeJSON())), apierror.Conflict, "manifest 2")

	cluster.StartNodes(3, 4)
	for _, absent := range cluster.Configs[2:] {
		testutil.WaitUntil(t, "the absent node has saved manifest 2",
			func() bool { return testutil.Must(config.ReadManifest(absent.ManifestPath)).Sequence == 2 })
	}
	cluster.StopNodes(2, 3, 4)
	for knownSequence, expectedManifest := range map[uint64][]byte{1: next.EncodeJSON(), 2: nil} {
		checkEqual(t, "answer without a quorum",
			testutil.Must(operator.GetManifest(t.Context(), &pomonav1.GetManifestRequest{KnownSequence: knownSequence})),
			&pomonav1.GetManifestResponse{LedgerId: uint64(cluster.Deployment.GetManifest().GetLedgerID()), Sequence: 2, Manifest: expectedManifest})
	}
}

func TestManifestKeepsTheTrusteesOfAChargedRound(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	var attempts []*pomonav1.AttemptID
	for _, study := range []string{"released", "stopped"} {
		f.startStudy(newStudyRequest(study, 10))
		attempt := f.openAttempt(study, 1)
		f.reserveAttempt(attempt, f.indexes...)
		testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 10)))
		attempts = append(attempts, attempt)
	}
	replaceTrustee := func(index int) *identity.Manifest {
		old := f.Deployment.GetManifest().Trustees[index]
		keys, draft := identity.GenerateTrusteeKeys(), f.Deployment.GetManifest().DraftSuccessor(time.Now())
		testutil.RequireNoError(t, draft.RemoveParty(old.GetPrincipal().String()))
		testutil.RequireNoError(t, draft.AddEntry(identity.Entry{Trustee: new(keys.ToEntry("spare", old.Hospital, "127.0.0.1:1"))}))
		for _, signer := range append(slices.Clone(f.Deployment.TrusteeKeys), keys) {
			testutil.Must(draft.AddSignature(signer))
		}
		return testutil.Must(draft.ToManifest())
	}
	// Each round has the packages of trustees 0 and 1 only, as if its third signer had been replaced earlier.
	request := &pomonav1.PublishManifestRequest{Manifest: replaceTrustee(0).EncodeJSON()}
	checkError(t, getError(f.operator.PublishManifest(f.ctx, request)), apierror.Conflict, `round 1 of study "released"`)
	testutil.Must(f.aggregator.ReleaseModel(f.ctx, newReleaseRequest(attempts[0], 10)))
	checkError(t, getError(f.operator.PublishManifest(f.ctx, request)), apierror.Conflict, `round 1 of study "stopped"`)
	testutil.Must(f.operator.SetStudyState(f.ctx,
		&pomonav1.SetStudyStateRequest{Study: "stopped", State: pomonav1.StudyState_STUDY_STATE_STOPPED}))
	checkEqual(t, "sequence", testutil.Must(f.operator.PublishManifest(f.ctx, request)).Sequence, 2)
}
