package audit_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// groupLedger serves the audit log of one real decision group.
type groupLedger struct {
	*fakeLedger
	group     *decision.Group
	isAuditor bool
}

func (ledger *groupLedger) decodeResult(encoded []byte) (*statev1.DecisionResult, error) {
	result := new(statev1.DecisionResult)
	testutil.RequireNoError(ledger.t, proto.Unmarshal(encoded, result))
	return result, apierror.FromDetail(result.Error)
}

func (ledger *groupLedger) applyCommands(operations ...proto.Message) {
	for _, operation := range operations {
		command := statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation)
		_, err := ledger.decodeResult(ledger.group.Apply(command))
		testutil.RequireNoError(ledger.t, err)
	}
}

// chargeRound returns the command that releases the round.
func (ledger *groupLedger) chargeRound(round uint64) *statev1.ReleaseModel {
	signed := ledger.commitRound(round)
	named := decision.MakeAttemptSubject(signed.GetAttempt())
	ledger.applyCommands(
		&statev1.OpenAttempt{Request: &statev1.AttemptOpening{Study: "sepsis", Incarnation: 1, RequestId: round}},
		&statev1.Admit{Subject: named, Final: true},
		&statev1.Commit{Subject: named, Round: &statev1.RoundCommit{Certificate: signed.Certificate}},
	)
	return &statev1.ReleaseModel{Attempt: signed.GetAttempt()}
}

func (ledger *groupLedger) ListAuditRecords(
	_ context.Context, request *pomonav1.ListAuditRecordsRequest,
) (*pomonav1.ListAuditRecordsResponse, error) {
	var operation proto.Message = &statev1.ListUnrestrictedRecords{Request: request}
	if ledger.isAuditor {
		operation = request
	}
	query := statestoretest.MarshalOperation(&statev1.DecisionQuery{}, operation)
	result, err := ledger.decodeResult(ledger.group.Query(query))
	if err != nil {
		return nil, err
	}
	head, signer := result.AuditRecords.Head, identitytest.IssueIdentity(ledger.t, ledger.Deployment, ledger.signer)
	head.DecisionGroupCount = 1
	head.Attestation = audit.Attest(head, signer.GetCredential(), time.Now())
	return result.AuditRecords, nil
}

func TestLogVerifiesAcrossTheSaltKey(t *testing.T) {
	hospital := &groupLedger{newFakeLedger(t), testutil.Must(decision.Open(0, statestore.MemoryStore{})), false}
	auditor := &groupLedger{hospital.fakeLedger, hospital.group, true}
	auditor.applyCommands(
		&statev1.CreateStudy{Name: "sepsis", RoundCount: 10, RetainedVersionCount: 1, Load: 1},
		&statev1.RenewLease{AggregatorName: "first", Request: &statev1.LeaseRenewal{Incarnation: 1}},
	)
	auditor.applyCommands(auditor.chargeRound(1))
	release := auditor.chargeRound(2)
	earlierCopy, _, err := auditor.verifyLines(exportLines(t, auditor))
	testutil.RequireNoError(t, err)
	// Round 2 is released after the key is set, and its record repeats the unsalted digests.
	auditor.applyCommands(&statev1.SetSaltKey{Key: make([]byte, decision.SaltKeySize)}, release)
	headOnlyCopy, summary, err := hospital.verifyLines(exportLines(t, hospital))
	if err != nil || summary != (audit.Summary{RestrictedCount: 6}) {
		t.Fatalf("summary is %+v, %v; expected only restricted records", summary, err)
	}
	testutil.RequireNoError(t, verifyContinuation(t, headOnlyCopy, hospital))
	auditor.applyCommands(auditor.chargeRound(3))
	testutil.RequireNoError(t, verifyContinuation(t, headOnlyCopy, hospital))

	for ledger, expected := range map[*groupLedger]audit.Summary{
		auditor:  {RecordCount: 8, ChargedRoundCount: 3, ReleasedModelCount: 3},
		hospital: {RecordCount: 2, ChargedRoundCount: 1, ReleasedModelCount: 1, RestrictedCount: 6},
	} {
		if _, summary, err := ledger.verifyLines(exportLines(t, ledger)); err != nil || summary != expected {
			t.Errorf("summary is %+v, %v; expected %+v", summary, err, expected)
		}
		testutil.RequireNoError(t, expected.CheckAccess(identity.RoleHospital))
	}
	// A ledger that has erased its log can give the same answers as this one gives a hospital.
	expectErrorText(t, verifyContinuation(t, earlierCopy, hospital), "cannot be compared: it has 3 records")
	expectErrorText(t, audit.Summary{RestrictedCount: 6}.CheckAccess(identity.RoleAuditor), "withheld 6 records")
	testutil.RequireNoError(t, verifyContinuation(t, earlierCopy, auditor))
	laterCopy, _, err := hospital.verifyLines(exportLines(t, hospital))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, verifyContinuation(t, laterCopy, hospital))
	lines := exportLines(t, hospital)
	_, _, err = hospital.verifyLines(slices.Concat(lines[:1], lines[2:]))
	expectErrorText(t, err, "found position 7, expected 6")
	lines[0] = strings.Replace(lines[0], `"restricted_count":"6"`, `"restricted_count":"7"`, 1)
	_, _, err = hospital.verifyLines(lines)
	expectErrorText(t, err, "signature does not match")

	// This copy has other records at the restricted positions.
	hospital.outcomesByGroup = hospital.outcomesByGroup[:1]
	otherCopy, _, err := hospital.verifyLines(exportLines(t, hospital.fakeLedger))
	testutil.RequireNoError(t, err)
	expectErrorText(t, verifyContinuation(t, otherCopy, auditor), "was rewritten: its record 3")
}

func TestReleaseOfAnUnsaltedChargeRestrictsNoFurtherRecord(t *testing.T) {
	store := statestore.MemoryStore{}
	hospital := &groupLedger{newFakeLedger(t), testutil.Must(decision.Open(0, store)), false}
	auditor := &groupLedger{hospital.fakeLedger, hospital.group, true}
	auditor.applyCommands(
		&statev1.CreateStudy{Name: "sepsis", RoundCount: 10, RetainedVersionCount: 1, Load: 1},
		&statev1.RenewLease{AggregatorName: "first", Request: &statev1.LeaseRenewal{Incarnation: 1}},
	)
	release := auditor.chargeRound(1)
	auditor.applyCommands(&statev1.SetSaltKey{Key: make([]byte, decision.SaltKeySize)})
	versioned.WriteVersion(store, clusterversion.Third)
	auditor.applyCommands(release)

	for ledger, expected := range map[*groupLedger]audit.Summary{
		auditor:  {RecordCount: 3, ChargedRoundCount: 1, ReleasedModelCount: 1},
		hospital: {RecordCount: 1, ReleasedModelCount: 1, RestrictedCount: 2},
	} {
		if _, summary, err := ledger.verifyLines(exportLines(t, ledger)); err != nil || summary != expected {
			t.Errorf("summary is %+v, %v; expected %+v", summary, err, expected)
		}
	}
	records := testutil.Must(auditor.ListAuditRecords(t.Context(), &pomonav1.ListAuditRecordsRequest{})).GetRecords()
	var commit pomonav1.AuditRecord
	testutil.RequireNoError(t, proto.Unmarshal(records[0], &commit))
	if digest := commit.GetOutcome().GetChargesSha256(); bytes.Contains(records[2], digest) {
		t.Errorf("the release repeats the unsalted charges_sha256 %x", digest)
	}
}
