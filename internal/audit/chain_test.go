package audit_test

import (
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRoundIsVerifiedByTheCommitteeOfItsTime(t *testing.T) {
	ledger := newFakeLedger(t)
	receipt, changeTime := ledger.encodeReceipt(ledger.outcomesByGroup[0][1]), time.Now().UTC().Truncate(time.Second).AddDate(0, 0, -30)
	// Trustee 0 signed both rounds, which have no quorum in the new committee.
	testutil.RequireNoError(
		t,
		ledger.Deployment.AdoptManifest(identitytest.SignSuccessor(t, ledger.Deployment, func(draft *identity.Draft) {
			identitytest.ReplaceTrustee(0, "spare.example:7402")(draft)
			draft.DraftTime = changeTime
		})),
	)
	verifyWithOpenTime := func(openTime time.Time) error {
		for _, outcome := range ledger.outcomesByGroup[0] {
			outcome.OpenTimeUnixMs = openTime.UnixMilli()
		}
		_, _, err := ledger.verifyLines(exportLines(t, ledger))
		return err
	}
	testutil.RequireNoError(t, verifyWithOpenTime(changeTime.AddDate(0, 0, -100)))
	testutil.RequireNoError(t, verifyWithOpenTime(changeTime.Add(identity.MaxDraftAge)))
	expectErrorText(t, verifyWithOpenTime(time.Now()), "no trustee quorum")
	_, err := audit.VerifyReceipt(receipt, ledger.Deployment.GetManifest())
	testutil.RequireNoError(t, err)
}
