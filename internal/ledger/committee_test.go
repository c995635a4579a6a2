package ledger_test

import (
	"fmt"
	"testing"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// signCommitteeChange returns the successor of previous that replaces each trustee of replacedIndexes by "spare-INDEX", and then
// drops the first removedCount trustees. It adds the new keys to the deployment.
func signCommitteeChange(cluster *ledgertest.Cluster, previous *identity.Manifest, removedCount int, replacedIndexes ...int) *identity.Manifest {
	draft := previous.DraftSuccessor(time.Now())
	for _, index := range replacedIndexes {
		keys := identity.GenerateTrusteeKeys()
		draft.Trustees[index] = keys.ToEntry(fmt.Sprint("spare-", index), draft.Trustees[index].Hospital, "127.0.0.1:1")
		cluster.Deployment.TrusteeKeys = append(cluster.Deployment.TrusteeKeys, keys)
	}
	draft.Trustees = draft.Trustees[removedCount:]
	for _, keys := range cluster.Deployment.TrusteeKeys {
		// A trustee that an earlier manifest removed cannot sign.
		_, _ = draft.AddSignature(keys)
	}
	return testutil.Must(draft.ToManifest())
}

// reserveRound starts a study, and returns the commit of its first attempt with the packages of signers.
func (f *fixture) reserveRound(study string, signers ...identity.Trustee) *pomonav1.CommitAttemptRequest {
	f.startStudy(newStudyRequest(study, 10))
	attempt := f.openAttempt(study, 1)
	f.reserveAttempt(attempt, f.indexes...)
	request := newCommitRequest(attempt, 10)
	request.SealedSum.Packages = nil
	for _, signer := range signers {
		request.SealedSum.Packages = append(request.SealedSum.Packages, &pomonav1.TrusteePackage{Trustee: signer.Name, Package: []byte("shares")})
	}
	return request
}

func TestRemovedTrusteesCannotCommitARound(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleNodeTopology)
	first := f.Deployment.GetManifest()
	late := f.reserveRound("late", first.Trustees[:3]...)
	third := signCommitteeChange(f.Cluster, signCommitteeChange(f.Cluster, first, 0, 0), 0, 1)
	testutil.RequireNoError(t, publishManifest(t, f.Cluster, third))
	checkError(t, getError(f.aggregator.CommitAttempt(f.ctx, late)), apierror.Stale, "1 of the 3 signers are trustees of manifest 3")
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, f.reserveRound("current", third.Trustees[:3]...)))
}

func TestNodeWithAnEarlierManifestCannotCommitARound(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleNodeTopology)
	first := f.Deployment.GetManifest()
	late := f.reserveRound("late", first.Trustees[:3]...)
	testutil.RequireNoError(t, publishManifest(t, f.Cluster, signCommitteeChange(f.Cluster, signCommitteeChange(f.Cluster, first, 0, 0), 0, 1)))
	// The command of a node that had checked the signers before the publication reaches the log only now.
	command := statestoretest.MarshalOperation(&statev1.DecisionCommand{},
		&statev1.Commit{Subject: decision.MakeAttemptSubject(late.Attempt), Round: &statev1.RoundCommit{}})
	result := callLeader(t, f.Cluster, sharding.MakeDecisionGroupID(0), peerv1.CallKind_CALL_KIND_PROPOSE, command, &statev1.DecisionResult{})
	checkError(t, apierror.FromDetail(result.GetError()), apierror.Stale, "trustees of manifest 1, expected at least 2")
}

func TestChainStopsAtTheManifestThatAChargedRoundSurvives(t *testing.T) {
	t.Parallel()
	topology := singleNodeTopology
	topology.TrusteeCount = 10
	f := startFixture(t, topology)
	first := f.Deployment.GetManifest()
	commit := f.reserveRound("charged", first.Trustees[:7]...)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, commit))
	// Manifest 2 has f = 2, but the round still needs 4 of its 7 signers.
	third := signCommitteeChange(f.Cluster, signCommitteeChange(f.Cluster, first, 3), 0, 0)
	checkError(t, publishManifest(t, f.Cluster, third), apierror.Conflict, "manifest 3 keeps 3 of the trustees")
	checkEqual(t, "sequence", getManifestSequence(t, f.Cluster, 1), 2)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, commit))
	testutil.Must(f.aggregator.ReleaseModel(f.ctx, newReleaseRequest(commit.Attempt, 10)))
	testutil.RequireNoError(t, publishManifest(t, f.Cluster, third))
}

func TestCommitNeedsAQuorumOfOnlyCurrentTrustees(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleNodeTopology)
	first := f.Deployment.GetManifest()
	late := f.reserveRound("late", first.Trustees...)
	testutil.RequireNoError(t, publishManifest(t, f.Cluster, signCommitteeChange(f.Cluster, first, 0, 0)))
	checkError(t, getError(f.aggregator.CommitAttempt(f.ctx, late)), apierror.Stale, "3 of the 4 signers are trustees of manifest 2")
	packages := late.SealedSum.Packages
	late.SealedSum.Packages = packages[2:]
	checkError(t, getError(f.aggregator.CommitAttempt(f.ctx, late)), apierror.Stale, "2 of the 2 signers are trustees of manifest 2")
	unopened := newCommitRequest(&pomonav1.AttemptID{Study: "late", Round: 2, Attempt: 1}, 10)
	unopened.SealedSum.Packages = packages
	checkError(t, getError(f.aggregator.CommitAttempt(f.ctx, unopened)), apierror.NotFound, "")
	late.SealedSum.Packages = packages[1:]
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, late))
}
