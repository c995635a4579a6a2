package audit_test

import (
	"errors"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestVerificationResumesFromACheckpoint(t *testing.T) {
	ledger := newFakeLedger(t)
	manifest, rounds, transactions := ledger.Deployment.GetManifest(), ledger.outcomesByGroup[0], ledger.outcomesByGroup[1]
	expected := testutil.Must(audit.VerifyCluster(t.Context(), ledger, manifest))
	// The checkpoint is between a round's charge and its release.
	ledger.outcomesByGroup = [][]*pomonav1.Outcome{rounds[:3], transactions}
	_, checkpoint, err := audit.ResumeVerification(t.Context(), ledger, manifest, audit.Checkpoint{})
	testutil.RequireNoError(t, err)
	resume := func(logs ...[]*pomonav1.Outcome) (audit.Summary, error) {
		ledger.outcomesByGroup = logs
		summary, _, err := audit.ResumeVerification(t.Context(), ledger, manifest, checkpoint)
		return summary, err
	}

	expected.ResumedCount = 6
	if summary, err := resume(rounds, transactions); err != nil || summary != expected {
		t.Errorf("the summary is %+v with the error %v, expected %+v", summary, err, expected)
	}
	_, err = resume(slices.Concat(rounds[:3], rounds[2:3]), transactions)
	expectErrorText(t, err, "is charged after round 2")
	for _, rewritten := range [][]*pomonav1.Outcome{transactions[:2], slices.Concat(transactions[1:], transactions[:1]), slices.Concat(transactions[1:], transactions)} {
		if _, err := resume(rounds, rewritten); !errors.Is(err, audit.ErrDiverged) {
			t.Errorf("the error for a rewritten log is %v, expected a divergence", err)
		}
	}
	if summary, err := resume(rounds, append(transactions[:1:1], restorerecord.NewMarker("restore"))); err != nil || summary.ResumedCount != 3 {
		t.Errorf("after a restore the summary is %+v with the error %v, expected the group to be verified again", summary, err)
	}
	if _, err := resume(append(slices.Clone(rounds), restorerecord.NewMarker("restore")), transactions[1:]); err != nil {
		t.Errorf("the error is %v for a group that a restore has lost, and that was added again", err)
	}
	// A restore from a backup that precedes the last restore replaces that one's marker.
	ledger.outcomesByGroup = [][]*pomonav1.Outcome{rounds, append(transactions[:2:2], restorerecord.NewMarker("20300102"))}
	_, checkpoint, err = audit.ResumeVerification(t.Context(), ledger, manifest, audit.Checkpoint{})
	testutil.RequireNoError(t, err)
	for restoreID, expectedErr := range map[string]error{"20300101": audit.ErrDiverged, "20300102": audit.ErrDiverged, "20300103": nil} {
		if _, err := resume(rounds, append(transactions[:1:1], restorerecord.NewMarker(restoreID))); !errors.Is(err, expectedErr) {
			t.Errorf("the error with the marker of restore %s is %v, expected %v", restoreID, err, expectedErr)
		}
	}
	_, err = audit.VerifyCluster(t.Context(), &fakeLedger{ledger.Consortium, t, ledger.signer, [][]*pomonav1.Outcome{rounds, rounds}}, manifest)
	expectErrorText(t, err, "has rounds in decision groups 0 and 1")
}
