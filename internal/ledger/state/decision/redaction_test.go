package decision

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

func TestRedactedKeyKeepsItsOutcome(t *testing.T) {
	lost, token := newGroupAtVersion(t, 2), strings.Repeat("5f", 32)
	lost.mustApply(makeSetSaltKey(1))
	emptyBackup, commitsByOpen := lost.takeBackup(), map[*statev1.OpenTransaction]*statev1.Commit{}
	earlierOpen, earlierCommit := lost.reserveAsActor("earlier-"+token, "")
	lost.mustApply(earlierCommit)
	open, commit := lost.reserveAsActor("later-"+token, "")
	commitsByOpen[earlierOpen], commitsByOpen[open] = earlierCommit, commit
	undecidedBackup := lost.takeBackup()
	versioned.WriteVersion(lost.store, clusterversion.Third)
	if key := lost.mustApply(commit).Outcome.GetTransaction().Key; key != open.Id.Key {
		t.Errorf("the commit returned key %q, expected %q", key, open.Id.Key)
	}
	records := lost.queryUnrestricted(&pomonav1.ListAuditRecordsRequest{}).AuditRecords.Records
	if !bytes.Contains(records[0], []byte(token)) || bytes.Contains(records[1], []byte(token)) {
		t.Errorf("records are %q, expected the key only in that of version 2", records)
	}

	emptyBackup.restoreFrom(t, lost, earlierOpen, open)
	undecidedBackup.restoreFrom(t, lost, earlierOpen, open)
	for _, group := range []*testGroup{lost, emptyBackup, undecidedBackup} {
		for open, commit := range commitsByOpen {
			for _, repeated := range []proto.Message{open, commit} {
				if outcome := group.mustApply(repeated).Outcome; outcome.State != stateCommitted || outcome.GetTransaction().Key != open.Id.Key {
					t.Errorf("a repeated %T returned %v, expected the commit of key %q", repeated, outcome, open.Id.Key)
				}
			}
			changed := proto.CloneOf(open)
			changed.RequestDigest = []byte("another request")
			group.expectRejection(changed, apierror.Conflict, "key was already used")
		}
	}
}

func TestRedactedKeyOutlivesABackupWithoutASaltKey(t *testing.T) {
	lost := newGroupAtVersion(t, 2)
	restored := lost.takeBackup()
	lost.mustApply(makeSetSaltKey(1))
	versioned.WriteVersion(lost.store, clusterversion.Third)
	open, commit := lost.reserveAsActor(strings.Repeat("5f", 32), "")
	lost.mustApply(commit)
	// A repeated reservation has a second receipt.
	restored.restoreFrom(t, lost, open, open)
	if state := restored.mustApply(open).Outcome.GetState(); state != stateExpired {
		t.Errorf("the retry has state %v, expected %v", state, stateExpired)
	}
	records := restored.queryUnrestricted(&pomonav1.ListAuditRecordsRequest{}).AuditRecords.Records
	if len(records) != 3 || bytes.Contains(bytes.Join(records, nil), []byte(open.Id.Key)) {
		t.Errorf("records are %q, expected the commit, its expiry and the marker, all without the key", records)
	}
}

func TestAccessLogRedactsTheKeyOfAnUndecidedTransaction(t *testing.T) {
	group, key := newGroupAtVersion(t, clusterversion.Third), strings.Repeat("5f", 32)
	group.mustApply(makeSetSaltKey(1))
	_, commit := group.reserveAsActor(key, "dave")
	readKey := func() string {
		return group.query(&statev1.ListAccessRecords{}).AccessRecords.Records[0].Transaction.GetTransaction().Key
	}
	undecidedKey := readKey()
	if committedKey := group.mustApply(commit).Outcome.GetTransaction().Key; committedKey != key {
		t.Errorf("the commit returned key %q, expected %q", committedKey, key)
	}
	if decidedKey := readKey(); undecidedKey != decidedKey || !strings.HasPrefix(decidedKey, redactedKeyPrefix) {
		t.Errorf("the record has key %q and then %q, expected one redacted key", undecidedKey, decidedKey)
	}
}
