package archiver_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestLeadersLeaveANodeThatCannotWriteTheArchive(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.waitUntilLeadersGather()
	// Only one node keeps the key, and it is not the preferred leader. The others can then write no location.
	writerIndex := int(f.getReport().Groups[0].LeaderNodeID) % len(f.LedgerNodes)
	writer, key := f.LedgerNodes[writerIndex], testutil.Must(os.ReadFile(f.GetArchiveKeyPath()))
	testutil.RequireNoError(t, os.WriteFile(f.GetArchiveKeyPath(), testutil.Must(repository.GenerateKey()), 0o600))
	for _, node := range f.LedgerNodes {
		if node != writer {
			testutil.RequireNoError(t, node.Restart())
		}
	}
	testutil.WaitUntil(t, "both other nodes have read the wrong key", func() bool { return len(f.getReport().Archive.Locations[0].FailedNodeIDs) == 2 })
	testutil.RequireNoError(t, os.WriteFile(f.GetArchiveKeyPath(), key, 0o600))
	testutil.RequireNoError(t, writer.Kill())
	testutil.WaitUntil(t, "the other nodes lead every group", func() bool {
		return !slices.ContainsFunc(f.getReport().Groups, func(group health.Group) bool {
			return group.LeaderNodeID == 0 || group.LeaderNodeID == uint64(writerIndex+1)
		})
	})
	testutil.RequireNoError(t, writer.Start())
	testutil.WaitUntil(t, "the writer leads every group", func() bool {
		return !slices.ContainsFunc(f.getReport().Groups, func(group health.Group) bool { return group.LeaderNodeID != uint64(writerIndex+1) })
	})
	f.enrollPatients(0, 10)
}

// Leaders stay if all nodes are impaired, so the nodes that have no entries to write must find a full location too.
func TestEveryNodeFindsAFullLocationWithoutLeading(t *testing.T) {
	bucket := startFaultyBucket(t)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{bucket.location}})
	f.enrollPatients(0, 1)
	bucket.isFull.Store(true)
	testutil.WaitUntil(t, "a withdrawal fails for the archive", func() bool {
		err := f.withdrawPatient(f.newBriefContext(), 0)
		return err != nil && strings.Contains(err.Error(), outageText)
	})
	if location := f.waitForFailures(0); !strings.Contains(location.Error, "the bucket is full") {
		t.Errorf("the error is %q, expected the full bucket", location.Error)
	}
	bucket.isFull.Store(false)
	f.waitUntilCaughtUp()
	testutil.RequireNoError(t, f.withdrawPatient(f.ctx, 0))
}
