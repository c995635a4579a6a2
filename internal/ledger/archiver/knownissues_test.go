package archiver_test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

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
	// A slow machine can move the leaders to the writer by chance, so one stall in several tries shows the bug.
	var err error
	for number := 0; number < 10 && err == nil; number++ {
		testutil.RequireNoError(t, writer.Kill())
		testutil.WaitUntil(t, "the other nodes lead every group", func() bool {
			return !slices.ContainsFunc(f.getReport().Groups, func(group health.Group) bool {
				return group.LeaderNodeID == 0 || group.LeaderNodeID == uint64(writerIndex+1)
			})
		})
		testutil.RequireNoError(t, writer.Start())
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		err = f.enrollPatient(ctx, number)
		cancel()
	}
	testutil.ExpectFailure(t, err != nil, "with one node that can write the archive, an enrollment has the error %v", err)
}
