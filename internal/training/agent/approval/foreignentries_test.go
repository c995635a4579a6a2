package approval

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestForeignEntriesAreNotRecords(t *testing.T) {
	store := openApprovedStore(t, 2)
	testutil.AddForeignEntries(t, store.directory)
	testutil.RequireNoError(t, store.UpgradeRecords())
	if records, err := store.ListRecords(); err != nil || len(records) != 1 {
		t.Errorf("records are %v with error %v, expected one", records, err)
	}
}
