package operator

import (
	"context"
	"errors"
	"fmt"
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// nameLedger makes draft name the ledger that the configuration reaches. Nobody types the ID, so it cannot be mistyped.
func (app *application) nameLedger(ctx context.Context, draft *identity.Draft) error {
	session, err := app.OpenSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	response, err := session.GetManifest(ctx, &pomonav1.GetManifestRequest{KnownSequence: math.MaxUint64})
	if err != nil {
		return fmt.Errorf("ask the ledger for its ID: %w", err)
	}
	if response.LedgerId == 0 {
		return errors.New("the node that answered states no ledger ID: it has an earlier release, is still starting, " +
			"or belongs to the rehearsal of a restore. Check 'pomona status'")
	}
	draft.NameLedger(identity.LedgerID(response.LedgerId))
	return nil
}

// checkLedgerReplacement is asked of the drafter and of each trustee, because a second ledger grants every allowance again.
func checkLedgerReplacement(draft *identity.Draft, isIntended bool) error {
	if isIntended || !draft.IsReplacingLedger() {
		return nil
	}
	return fmt.Errorf("manifest %d names ledger %s, and the draft names ledger %s, which lacks its charges and withdrawals. "+
		"Restore a lost ledger instead, which needs no new manifest. Pass --replace-ledger only if the former is destroyed and never charged a patient",
		draft.Previous.Sequence, draft.Previous.GetLedgerID(), draft.GetLedgerID())
}
