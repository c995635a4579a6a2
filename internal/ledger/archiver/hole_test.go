package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/testmachine"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// startSmallNode runs one group of test machines, whose log keeps 128 KiB for the archive in location.
func startSmallNode(t *testing.T, location archive.Archive) *Archiver {
	directory, logger, groupID := t.TempDir(), slog.New(slog.DiscardHandler), uint32(testShard)
	storage := replication.StorageConfig{DataDirectory: filepath.Join(directory, "data"), DeploymentID: "test", NodeID: 1}
	testutil.RequireNoError(t, replication.InitGroups(storage, map[uint32][]uint64{groupID: {1}}, nil))
	host := testutil.Must(replication.Open(replication.Config{
		StorageConfig: storage, Limits: replication.Limits{CheckpointBytes: 8 << 10}, Logger: logger,
		GetOpenFunc:      func(uint32) statestore.OpenFunc { return testmachine.Open },
		ResolveAddress:   func(uint64) (string, bool) { return "", false },
		Dial:             func(context.Context, uint64, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
		AuthenticatePeer: func(*http.Request) (uint64, error) { return 0, errors.ErrUnsupported },
	}))
	testutil.RequireNoError(t, host.StartReplica(groupID, nil))

	layout := sharding.Layout{ShardCount: 1}
	placements := placementcache.Open(filepath.Join(directory, "placement"), layout, nil, logger)
	testutil.RequireNoError(t, location.WriteMarker(t.Context(), 1))
	testutil.RequireNoError(t, placements.MergePlacement(&statev1.Placement{
		Version: 1, Groups: []*statev1.GroupPlacement{{GroupId: uint32(sharding.Catalog)}, {GroupId: groupID}},
		Archive: &pomonav1.ArchiveSettings{Version: 1, IsRequired: true, Locations: []*pomonav1.ArchiveLocation{{Name: location.Locations[0].Name, Id: 1}}},
	}))
	configuration := &config.Config{File: config.File{Ledger: &config.Ledger{NodeID: 1, ShardCount: 1, Archive: &config.Archive{}}}}
	archiver := New(configuration, location.Key, host, placements, logger)
	var running sync.WaitGroup
	running.Go(func() { archiver.Run(t.Context()) })
	running.Go(func() { archiver.LeadGroup(t.Context(), testShard, 0) })
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(host.CloseAfter(running.Wait), placements.Flush())) })
	return archiver
}

func TestSnapshotBridgesTheEntriesThatALongOutageDrops(t *testing.T) {
	t.Parallel()
	ctx, groupID, key := t.Context(), uint32(testShard), testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey())))
	location := archive.Archive{Key: key, Locations: testutil.Must(archive.OpenLocations(t.TempDir()))}
	archiver, commandCount := startSmallNode(t, location), 0
	proposeUntilAcknowledged := func(command string) (result []byte) {
		testutil.WaitUntil(t, "the command is acknowledged", func() bool {
			var err error
			result, err = archiver.Propose(ctx, groupID, []byte(command), false, nil)
			return err == nil
		})
		return result
	}
	proposeUntilAcknowledged("first=1")

	controlPath := filepath.Join(location.Locations[0].Name, "control")
	testutil.RequireNoError(t, os.Rename(controlPath, controlPath+".absent"))
	testutil.WaitUntil(t, "the log drops unarchived entries", func() bool {
		// A backlog refuses some.
		_, _ = archiver.host.Propose(ctx, groupID, fmt.Appendf(nil, "key-%d=%08000d", commandCount, 0))
		commandCount++
		return archiver.GetStatus().IncompleteGroupCount > 0
	})
	testutil.RequireNoError(t, os.Rename(controlPath+".absent", controlPath))
	expectedCount := proposeUntilAcknowledged("last=1")

	names := testutil.Must(location.ListSnapshots(ctx))[groupID]
	if _, err := location.ReplayLog(ctx, map[uint32]uint64{groupID: names[len(names)-1].Index}, func(uint32, archive.Entry) error {
		return nil
	}); !errors.Is(err, archive.ErrIncomplete) {
		t.Errorf("a replay from the first snapshot has error %v, expected a hole", err)
	}
	machine := testutil.Must(testmachine.Open(location.OpenKeySpace(ctx, testutil.Must(location.ReadSnapshot(ctx, names[0])))))
	testutil.Must(location.ReplayLog(ctx, map[uint32]uint64{groupID: names[0].Index}, func(_ uint32, entry archive.Entry) error {
		for _, command := range entry.Commands {
			machine.Apply(command)
		}
		return nil
	}))
	if count := machine.Query(nil); string(count) != string(expectedCount) || string(machine.Query([]byte("last"))) != "1" {
		t.Errorf("the replay has applied %s commands, expected %s and the last", count, expectedCount)
	}
}
