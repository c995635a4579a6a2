package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestTemporaryFileOfAKilledWriterIsDeletedAtTheSecondCall(t *testing.T) {
	archive := newTestArchive(t)
	location := archive.Locations[0]
	segmentPath := filepath.Join(location.Name, writeRun(t, archive, NewWriterID(1), 1, makeRun(0, 1, 0)))
	abandoned := testutil.Must(config.CreatePendingFile(segmentPath, 0o600))
	defer abandoned.Discard()
	foreignPath := filepath.Join(filepath.Dir(segmentPath), ".nfs000000001234")
	testutil.RequireNoError(t, os.WriteFile(foreignPath, nil, 0o600))
	var names []string
	for _, isDeleted := range []bool{false, true} {
		names = testutil.Must(archive.DeleteTemporaryFiles(t.Context(), location, []uint32{testGroupID}, names))
		if config.IsMissingFile(abandoned.Name()) != isDeleted || config.IsMissingFile(segmentPath) || config.IsMissingFile(foreignPath) {
			t.Errorf("the collection has %v, expected the segment, the foreign file, and isDeleted %t for %s",
				testutil.Must(os.ReadDir(filepath.Dir(segmentPath))), isDeleted, abandoned.Name())
		}
	}
}
