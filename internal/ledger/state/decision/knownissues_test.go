package decision

import (
	"bytes"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// This test shows an open bug, and is expected to fail: the hash chain forbids changing a record.
func TestKeyOfSecondVersionIsRedactedAfterTheUpgrade(t *testing.T) {
	group, token := newGroupAtVersion(t, 2), strings.Repeat("5f", 32)
	group.mustApply(makeSetSaltKey(1))
	_, commit := group.reserveAsActor(token, "")
	group.mustApply(commit)
	versioned.WriteVersion(group.store, clusterversion.Third)
	if records := group.queryUnrestricted(&pomonav1.ListAuditRecordsRequest{}).AuditRecords.Records; !bytes.Contains(records[0], []byte(token)) {
		t.Fatal("the record lacks the key: the bug is fixed, so make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: hospitals read the key in the audit log")
}
