package decision

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestRequireManifestRefusesLaterCommitsOfEarlierCommittees(t *testing.T) {
	group := newStudyGroup(t, 5)
	commit := group.reserveAttempt(makeOpenAttempt(1, 1))
	group.mustApply(&statev1.RequireManifest{Sequence: 3})
	group.mustApply(&statev1.RequireManifest{Sequence: 2})
	for _, sequence := range []uint64{0, 2} {
		commit.Round.ManifestSequence = sequence
		group.expectRejection(commit, apierror.Stale, "expected at least 3")
	}
	commit.Round.ManifestSequence = 3
	group.mustApply(commit)
	group.mustApply(&statev1.RequireManifest{Sequence: 4})
	group.mustApply(commit)
}
