package identity_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestChainNamesOneLedger(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	nameLedger := func(id identity.LedgerID) func(*identity.Draft) {
		return func(draft *identity.Draft) { draft.NameLedger(id) }
	}
	replacement := []identity.Change{{Action: "replace", Party: "ledger", Detail: "ID 000000000000000a, was ID 000000000000000b"}}
	for _, step := range []struct {
		name            string
		change          func(*identity.Draft)
		expectedID      identity.LedgerID
		isReplacing     bool
		expectedChanges []identity.Change
	}{
		{"similar revocation", identitytest.RevokePrincipal("operator/all-ledgers-except-b"), 0, false,
			[]identity.Change{{Action: "revoke", Party: "operator/all-ledgers-except-b", Detail: "every certificate"}}},
		{"first name", nameLedger(0xb), 0xb, false, []identity.Change{{Action: "add", Party: "ledger", Detail: "ID 000000000000000b"}}},
		{"same name", nameLedger(0xb), 0xb, false, nil},
		{"entry deleted", func(draft *identity.Draft) { draft.Revocations = draft.Revocations[:1] }, 0xb, false, nil},
		{"entry added as a revocation", identitytest.RevokePrincipal("operator/all-ledgers-except-000000000000000a"), 0xa, true, replacement},
	} {
		manifest := testutil.Must(identity.ParseManifest(identitytest.SignSuccessor(t, deployment, step.change).EncodeJSON()))
		draft := manifest.ToDraft()
		if manifest.GetLedgerID() != step.expectedID || draft.IsReplacingLedger() != step.isReplacing || !slices.Equal(draft.ListChanges(), step.expectedChanges) {
			t.Errorf("%s: ledger is %s, IsReplacingLedger %t, changes %v; expected %s, %t, %v", step.name,
				manifest.GetLedgerID(), draft.IsReplacingLedger(), draft.ListChanges(), step.expectedID, step.isReplacing, step.expectedChanges)
		}
		if id := manifest.GetFirstLedgerID(); id != 0 {
			t.Errorf("%s: the first manifest names ledger %s, expected none", step.name, id)
		}
		testutil.RequireNoError(t, deployment.AdoptManifest(manifest))
	}
}

// Version 3 reads only format 1 and 2, and refuses an unknown field.
func TestLedgerEntryIsARevocationOfFirstFormat(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	named := identitytest.SignSuccessor(t, deployment, func(draft *identity.Draft) { draft.NameLedger(0xb) })
	revoking := identitytest.SignSuccessor(t, deployment, func(draft *identity.Draft) {
		draft.DraftTime = named.DraftTime
		draft.AddRevocation(identity.Revocation{Principal: "operator/all-ledgers-except-000000000000000b"})
	})
	if !bytes.Equal(named.EncodeJSON(), revoking.EncodeJSON()) {
		t.Errorf("the file is %s, expected %s", named.EncodeJSON(), revoking.EncodeJSON())
	}
}
