package aggregator

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
)

func TestRoundWhoseSignersWereRemovedEndsWithAReason(t *testing.T) {
	t.Parallel()
	cluster, study, attempt, _ := startUnrevealedRound(t)
	keys := identity.GenerateTrusteeKeys()
	second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.ReplaceTrustee(0, "127.0.0.1:1"))
	draft := second.DraftSuccessor(second.DraftTime)
	draft.Trustees[1] = keys.ToEntry("second-spare", draft.Trustees[1].Hospital, "127.0.0.1:1")
	for _, signer := range append([]*identity.TrusteeKeys{keys}, cluster.Deployment.TrusteeKeys[1:]...) {
		requireValue(draft.AddSignature(signer))(t)
	}
	if err := cluster.Deployment.AdoptManifest(requireValue(draft.ToManifest())(t)); err != nil {
		t.Fatal(err)
	}
	if outcome := study.waitForOutcome(attempt.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_FAILED); outcome.GetReason() != reasonSignersRemoved {
		t.Errorf("reason is %q, expected %q", outcome.GetReason(), reasonSignersRemoved)
	}
}
