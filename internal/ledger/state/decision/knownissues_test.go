package decision

import (
	"bytes"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Redacting a stored record would break the hash chain of every earlier export.
func TestUpgradeKeepsTheAuditRecordOfASecondVersionKey(t *testing.T) {
	group, token := newGroupAtVersion(t, 2), strings.Repeat("5f", 32)
	group.mustApply(makeSetSaltKey(1))
	_, commit := group.reserveAsActor(token, "")
	group.mustApply(commit)
	versioned.WriteVersion(group.store, clusterversion.Third)
	if records := group.queryUnrestricted(&pomonav1.ListAuditRecordsRequest{}).AuditRecords.Records; !bytes.Contains(records[0], []byte(token)) {
		t.Error("the record lacks the key, expected its stored content")
	}
}

// This test shows an open bug, and is expected to fail: the log can withhold only a prefix of its records.
func TestHospitalsReadNoTokenInAKeyOfSecondVersion(t *testing.T) {
	group, token := newGroupAtVersion(t, 2), strings.Repeat("5f", 32)
	group.mustApply(makeSetSaltKey(1))
	_, commit := group.reserveAsActor(token, "")
	group.mustApply(commit)
	versioned.WriteVersion(group.store, clusterversion.Current)
	records := group.queryUnrestricted(&pomonav1.ListAuditRecordsRequest{}).AuditRecords.GetRecords()
	testutil.ExpectFailure(t, bytes.Contains(bytes.Join(records, nil), []byte(token)), "a hospital reads %d records, expected none with the token", len(records))
}
