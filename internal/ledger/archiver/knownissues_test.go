package archiver

import (
	"context"
	"regexp"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// readOnlyStore has the first epoch's marker of location 1, and refuses every write.
type readOnlyStore struct {
	objectstore.Store
	writeCount int
}

func (store *readOnlyStore) ListObjects(context.Context, string, *regexp.Regexp) ([]string, error) {
	return []string{"marker.0000000000000001.0"}, nil
}

func (store *readOnlyStore) PutObject(context.Context, string, []byte) error {
	store.writeCount++
	return syscall.EROFS
}

// This test shows an open bug, and is expected to fail: a probe for a peer leaves its location's state unchanged. So the node
// reports no impairment, and the substitute hands it the groups.
func TestNodeWhoseProbeHasFailedIsImpaired(t *testing.T) {
	var outage error
	synctest.Test(t, func(t *testing.T) {
		store := &readOnlyStore{}
		probed := &location{Location: archive.Location{Name: "read-only", Store: store}, id: 1}
		probed.hasCheckedKey.Store(true)
		archiver := &Archiver{configuration: &config.Config{}, locations: []*location{probed}}
		archiver.configuration.Ledger = &config.Ledger{NodeID: 2}
		archiver.writer.Locations = []*archive.LocationState{&probed.state}
		if isWritten := archiver.probeLocations(t.Context(), 1); isWritten || store.writeCount != 1 {
			t.Fatalf("isWritten is %t after %d writes, expected one refused write", isWritten, store.writeCount)
		}
		outage = archiver.findOutageLocked(time.Now())
	})
	testutil.ExpectFailure(t, outage == nil, "the outage is %v, expected the error of the probe", outage)
}
