package decision

import (
	"bytes"
	"crypto/sha256"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

func makeSetSaltKey(value byte) *statev1.SetSaltKey {
	return &statev1.SetSaltKey{Key: bytes.Repeat([]byte{value}, SaltKeySize)}
}

// reserveAsActor returns the command that opened the transaction, and one that commits it.
func (group *testGroup) reserveAsActor(key, actor string) (*statev1.OpenTransaction, *statev1.Commit) {
	open, named := makeOpenTransaction(key)
	open.Actor = actor
	group.mustApply(open)
	group.mustApply(makeAdmit(named))
	return open, &statev1.Commit{Subject: named, RequestDigest: []byte("commit")}
}

func (group *testGroup) queryUnrestricted(request *pomonav1.ListAuditRecordsRequest) *statev1.DecisionResult {
	return group.query(&statev1.ListUnrestrictedRecords{Request: request})
}

func TestRetryIsRecognizedAcrossTheSaltKey(t *testing.T) {
	group := newTestGroup(t)
	decidedOpen, decidedCommit := group.reserveAsActor("decided", "")
	group.mustApply(decidedCommit)
	undecidedOpen, undecidedCommit := group.reserveAsActor("undecided", "")
	group.mustApply(makeSetSaltKey(1))
	saltedOpen, saltedCommit := group.reserveAsActor("salted", "")
	for open, commit := range map[*statev1.OpenTransaction]*statev1.Commit{
		decidedOpen: decidedCommit, undecidedOpen: undecidedCommit, saltedOpen: saltedCommit,
	} {
		expected := group.mustApply(commit).Outcome.ChargesSha256
		// Another node proposes its own key.
		group.mustApply(makeSetSaltKey(2))
		if actual := group.mustApply(commit).Outcome.ChargesSha256; !bytes.Equal(actual, expected) {
			t.Errorf("%s: the retry has charges_sha256 %x, expected %x", open.Id.Key, actual, expected)
		}
		group.mustApply(open)
		open.RequestDigest, commit.RequestDigest = []byte("other"), []byte("other")
		group.expectRejection(open, apierror.Conflict, "different request")
		group.expectRejection(commit, apierror.Conflict, "different request")
	}
}

func TestUnsaltedRecordsAndTheirHashesAreRestricted(t *testing.T) {
	group := newTestGroup(t)
	_, commit := group.reserveAsActor("unsalted", "")
	unsaltedCharges := group.mustApply(commit).Outcome.ChargesSha256
	unsalted := group.query(&pomonav1.ListAuditRecordsRequest{}).AuditRecords.Records[0]
	unsaltedHash, skipping := sha256.Sum256(unsalted), &pomonav1.ListAuditRecordsRequest{SkipRestricted: true}
	if result := group.queryUnrestricted(skipping); result.AuditRecords != nil {
		t.Fatalf("result without a salt key is %v, expected a rejection", result)
	}
	group.expectRejection(&statev1.SetSaltKey{}, apierror.InvalidArgument, "key has 0 bytes")
	group.mustApply(makeSetSaltKey(1))

	for expectedCount, key := range []string{"first", "second"} {
		page := group.queryUnrestricted(skipping).AuditRecords
		if len(page.Records) != expectedCount || page.Head.RestrictedCount != 2 {
			t.Fatalf("page is %v, expected %d records and restricted_count 2", page, expectedCount)
		}
		for _, secret := range [][]byte{unsaltedHash[:], unsaltedCharges, []byte("request"), []byte("commit")} {
			if bytes.Contains(statestore.Marshal(page), secret) {
				t.Errorf("page %v contains the unsalted digest %x", page, secret)
			}
		}
		_, commit = group.reserveAsActor(key, "")
		group.mustApply(commit)
	}
	denied := group.queryUnrestricted(&pomonav1.ListAuditRecordsRequest{FirstPosition: 1})
	if denied.Error.GetReason() != apierror.PermissionDenied {
		t.Errorf("result for the separator is %v, expected %v", denied, apierror.PermissionDenied)
	}
	if records := group.query(skipping).AuditRecords.Records; len(records) != 4 || !bytes.Equal(records[0], unsalted) {
		t.Errorf("an auditor reads %d records, expected 4 that start with the unchanged one", len(records))
	}
}
