package backup

import (
	"bytes"
	"slices"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestPartiesIncludeEveryoneWhoMayHaveCalled(t *testing.T) {
	state := &preparation{
		backup: snapshot{index: &statev1.BackupIndex{StartTimeUnixMs: time.Now().UnixMilli()}},
		access: testutil.Must(readAccessLogs(nil, time.Unix(0, 0))),
	}
	testutil.RequireNoError(t, state.access.addRecords(bytes.NewBufferString(transactionLine)))
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{HospitalCount: 5})
	manifest := identitytest.SignSuccessor(t, deployment, func(draft *identity.Draft) { draft.Hospitals = draft.Hospitals[:4] })
	expected := []string{"_operator", "hospital-0", "hospital-1", "hospital-2", "hospital-3", "hospital-4", "north"}
	if parties := state.listParties(manifest); !slices.Equal(parties, expected) {
		t.Errorf("the parties are %v, expected %v", parties, expected)
	}
}
