package frozen

import (
	"bytes"
	"slices"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestPartiesIncludeEveryoneWhoMayHaveCalled(t *testing.T) {
	state := &preparation{
		backup: backup.Snapshot{Index: &statev1.BackupIndex{StartTimeUnixMs: time.Now().UnixMilli()}},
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

func TestServingNodesIncludeThoseThatTheBackupLacks(t *testing.T) {
	state := &preparation{
		backup:         backup.Snapshot{Index: &statev1.BackupIndex{StartTimeUnixMs: time.Now().UnixMilli()}},
		prepared:       &statev1.BackupIndex{LostNodes: []*pomonav1.LedgerNode{{Id: 1, State: placement.Removed}, {Id: 2, State: placement.Active}}},
		appliedNodeIDs: []uint64{3},
	}
	for nodeID, age := range map[uint64]time.Duration{1: 0, 4: 0, 5: 2 * maxReceiptAge} {
		stored := receipt.Receipt{Details: receipt.Details{NodeAddition: &receipt.NodeAddition{NodeIDs: []uint64{nodeID}}}}
		stored.Time = time.Now().Add(-age)
		testutil.RequireNoError(t, state.addReceipt(receipt.FormatNodeParty(2), stored))
	}
	if nodeIDs := state.listServingNodes(); !slices.Equal(nodeIDs, []uint64{2, 3, 4}) {
		t.Errorf("the nodes are %v, expected 2, 3 and 4", nodeIDs)
	}
}

func TestOnlyAnUnansweredMergeExpires(t *testing.T) {
	state := &preparation{backup: backup.Snapshot{Index: &statev1.BackupIndex{StartTimeUnixMs: time.Now().UnixMilli()}}}
	for _, isUnanswered := range []bool{true, false} {
		state.mergeReceipts = []receipt.Receipt{
			{IsMerge: true, Time: time.Now().Add(-2 * maxReceiptAge), Details: receipt.Details{IsUnanswered: isUnanswered}},
		}
		if selected := state.selectMerges(); (len(selected) == 0) != isUnanswered {
			t.Errorf("with unanswered %v, the selected merges are %v", isUnanswered, selected)
		}
	}
}

func TestEveryValueAfterABackupOfSecondVersionIsSeparate(t *testing.T) {
	for _, isSecondVersion := range []bool{true, false} {
		state := &preparation{
			report: Report{PrecedesNodeReceipts: isSecondVersion},
			shards: []*shardEvidence{{backup: testutil.Must(budget.Open(0, statestore.MemoryStore{})).GetDirectory(), enrollments: map[patient.Digest]*lostEnrollment{}}},
		}
		request := &pomonav1.EnrollPatientsRequest{Policy: "first", Tokens: bytes.Repeat([]byte{1}, patient.TokenSize), PriorSpendUnits: []uint64{4}}
		current := newEnrollmentReceipt(request, "north", []*pomonav1.Policy{{Name: "first", Order: 2, CapacityUnits: 9}})
		earlier := current
		earlier.Details = receipt.Details{}
		for position, stored := range []receipt.Receipt{current, earlier} {
			testutil.RequireNoError(t, state.addReceipt("north", stored))
			if isSeparate := state.shards[0].declarations[position].IsSeparate; isSeparate != isSecondVersion {
				t.Errorf("receipt %d has IsSeparate %v, expected %v", position, isSeparate, isSecondVersion)
			}
		}
	}
}

func TestValueWithADuplicateCountIsNotSeparate(t *testing.T) {
	for _, order := range []uint32{2, 8} {
		state := &preparation{
			report: Report{PrecedesNodeReceipts: true},
			shards: []*shardEvidence{{
				backup:      testutil.Must(budget.Open(0, statestore.MemoryStore{})).GetDirectory(),
				enrollments: map[patient.Digest]*lostEnrollment{}, digestsBySlot: map[uint32]patient.Digest{},
			}},
		}
		state.charges.policies = []*pomonav1.Policy{{Name: "first", Order: 2, CapacityUnits: 9}, {Id: 1, Name: "second", Order: order, CapacityUnits: 9}}
		request := &pomonav1.EnrollPatientsRequest{Policy: "first", Tokens: bytes.Repeat([]byte{1}, patient.TokenSize)}
		enrollment := newEnrollmentReceipt(request, "north", state.charges.policies)
		addResponse(enrollment.Details.Enrollment, request, &pomonav1.EnrollPatientsResponse{PatientIndexes: []uint32{0}})
		request.Policy, request.PriorSpendUnits = "second", []uint64{4}
		unanswered, answered := newEnrollmentReceipt(request, "north", state.charges.policies), newEnrollmentReceipt(request, "north", state.charges.policies)
		addResponse(answered.Details.Enrollment, request, &pomonav1.EnrollPatientsResponse{
			PatientIndexes: []uint32{0}, DuplicateCounts: []uint32{1}, ConflictPositions: []uint32{0},
		})
		for _, stored := range []receipt.Receipt{enrollment, unanswered, answered} {
			testutil.RequireNoError(t, state.addReceipt("north", stored))
		}
		if shard := state.shards[0]; !shard.interruptedDeclarations[shard.declarations[0]] {
			t.Errorf("interruptedDeclarations is %v, expected the unanswered one", shard.interruptedDeclarations)
		}
		state.resolveEnrollments()
		if declarations := state.shards[0].declarations; declarations[0].IsSeparate != (order != 2) || declarations[1].IsSeparate {
			t.Errorf("declarations are %+v, expected IsSeparate only without a response and at another order than 2", declarations)
		}
	}
}
