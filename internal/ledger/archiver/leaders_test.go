package archiver_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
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
	// A restarted node that loses its leader before it has recovered waits for that leader.
	testutil.WaitUntil(t, "every replica has recovered", func() bool {
		return ledgerclient.CheckRecovered(testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{}))) == nil
	})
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

// A nearly full location takes a small probe, which would pass for evidence that another node can write the segment.
func TestPeersProbeWithTheSizeOfTheRefusedSegment(t *testing.T) {
	bucket := startFaultyBucket(t)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{bucket.location}})
	f.waitUntilLeadersGather()
	bucket.maxObjectBytes.Store(8000)
	numbers := make([]int, 2000)
	for index := range numbers {
		numbers[index] = index
	}
	request := &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: joinTokens(numbers...)}
	testutil.WaitUntil(t, "an enrollment fails for the archive", func() bool {
		_, err := f.hospital.EnrollPatients(f.newBriefContext(), request)
		return err != nil && strings.Contains(err.Error(), outageText)
	})
	testutil.WaitUntil(t, "the bucket has refused a probe of a node that has not failed", func() bool {
		failedIDs := f.getReport().Archive.Locations[0].FailedNodeIDs
		return slices.ContainsFunc([]uint64{1, 2, 3}, func(nodeID uint64) bool {
			_, isRefused := bucket.refusedNames.Load(fmt.Sprint(nodeID))
			return isRefused && !slices.Contains(failedIDs, nodeID)
		})
	})
	bucket.maxObjectBytes.Store(0)
	testutil.Must(f.hospital.EnrollPatients(f.ctx, request))
}
