package replication_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// damageLimits gives every command a checkpoint.
var damageLimits = replication.Limits{CheckpointEntryCount: 1}

// keySpaceHistory has the key space of testGroup after each command, oldest first.
type keySpaceHistory []map[string]string

// readKeySpace starts the sole voter of testGroup on host, and returns its key space or the storage failure.
func readKeySpace(ctx context.Context, host *replication.Host) (map[string]string, error) {
	if err := host.StartReplica(testGroup, nil); err != nil {
		return nil, err
	}
	results := make(chan map[string]string, 1)
	go func() {
		for ctx.Err() == nil {
			values := map[string]string{}
			if host.ExportKeySpace(ctx, testGroup, func(page []replication.Pair) error {
				for _, pair := range page {
					values[string(pair.Key)] = string(pair.Value)
				}
				return nil
			}) == nil {
				results <- values
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	}()
	select {
	case values := <-results:
		return values, nil
	case err := <-host.GetFatalErrors():
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// writeDamageFixture returns the files of a sole voter that has written checkpoints in three runs. Their values are in
// Pebble's write-ahead log, its tables, its blob files and the value store. The tables that the last run has compacted
// are still there, since Pebble would otherwise report an earlier version of its manifest as incomplete.
func writeDamageFixture(t *testing.T) (contentsByName map[string][]byte, history keySpaceHistory) {
	cluster := newCluster(t, 1, damageLimits)
	config := cluster.getConfig(1)
	config.DataDirectory, config.FileSystem = t.TempDir(), nil
	testutil.RequireNoError(t, replication.InitGroups(config.StorageConfig, map[uint32][]uint64{testGroup: {1}}, nil))
	contentsByName = map[string][]byte{}
	random := rand.NewChaCha8([32]byte{})
	for run := range 3 {
		host := testutil.Must(replication.Open(config))
		cluster.nodes[1].host.Store(host)
		history = append(history, testutil.Must(readKeySpace(t.Context(), host)))
		for _, valueBytes := range []int{100, 8 << 10, 100 << 10, 100} {
			value := make([]byte, valueBytes)
			testutil.Must(random.Read(value))
			cluster.propose(fmt.Sprintf("%d-%d=%s", run, len(history), value))
			cluster.waitUntil("the command is in a checkpoint", func() bool {
				status := cluster.getStatus(1)
				return status.CheckpointIndex == status.LastIndex
			})
			history = append(history, testutil.Must(readKeySpace(t.Context(), host)))
		}
		cluster.stop(1)
		maps.DeleteFunc(contentsByName, func(name string, _ []byte) bool { return run < 2 || filepath.Ext(name) != ".sst" })
		for _, entry := range testutil.Must(os.ReadDir(config.DataDirectory)) {
			contentsByName[entry.Name()] = testutil.Must(os.ReadFile(filepath.Join(config.DataDirectory, entry.Name())))
		}
	}
	return contentsByName, history
}

// listDamagedContents returns copies of content by the name of their damage. A nil copy stands for a deleted file.
func listDamagedContents(content []byte) map[string][]byte {
	damaged := map[string][]byte{"deleted": nil}
	// Logs and the value store are preallocated with zeros.
	length := len(strings.TrimRight(string(content), "\x00"))
	if length == 0 {
		return damaged
	}
	for name, offset := range map[string]int{"start": 0, "middle": length / 2, "last_record": max(0, length-15), "end": length - 1} {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		damaged["flipped_at_"+name], damaged["truncated_at_"+name] = flipped, content[:offset]
	}
	return damaged
}

// A damaged file may make the disk look older, which recovery from the peers repairs. It must never give a state that
// the replica has not had.
func TestDamagedFileStopsNodeOrIsHarmless(t *testing.T) {
	t.Parallel()
	contentsByName, history := writeDamageFixture(t)
	for _, pattern := range []string{"MANIFEST-*", "OPTIONS-*", "marker.*", "*.log", "*.sst", "*.blob", "*.raftlog", "values.dat"} {
		if !slices.ContainsFunc(slices.Collect(maps.Keys(contentsByName)), func(name string) bool {
			return testutil.Must(filepath.Match(pattern, name))
		}) {
			t.Fatalf("no file matches %s", pattern)
		}
	}
	for name, content := range contentsByName {
		for damage, damagedContent := range listDamagedContents(content) {
			t.Run(name+"/"+damage, func(t *testing.T) {
				t.Parallel()
				damaged := maps.Clone(contentsByName)
				if damaged[name] = damagedContent; damagedContent == nil {
					delete(damaged, name)
				}
				checkDamagedDirectory(t, damaged, history)
			})
		}
	}
}

// Pebble ignores a damaged record of its manifest and all later ones, and replays its newest write-ahead log.
func TestLostSuffixOfManifestStopsNodeOrIsHarmless(t *testing.T) {
	t.Parallel()
	const strideBytes = 64
	contentsByName, history := writeDamageFixture(t)
	for name, content := range contentsByName {
		for offset := 0; strings.HasPrefix(name, "MANIFEST-") && offset < len(content); offset += strideBytes {
			damaged := maps.Clone(contentsByName)
			damaged[name] = content[:offset]
			t.Run(fmt.Sprint(name, "/", offset), func(t *testing.T) {
				t.Parallel()
				checkDamagedDirectory(t, damaged, history)
			})
		}
	}
}

func checkDamagedDirectory(t *testing.T, contentsByName map[string][]byte, history keySpaceHistory) {
	config := newCluster(t, 1, damageLimits).getConfig(1)
	config.Logger = slog.New(slog.DiscardHandler)
	fileSystem := vfs.NewMem()
	config.FileSystem = fileSystem
	testutil.RequireNoError(t, fileSystem.MkdirAll(config.DataDirectory, 0o700))
	for name, content := range contentsByName {
		file := testutil.Must(fileSystem.Create(fileSystem.PathJoin(config.DataDirectory, name), vfs.WriteCategoryUnspecified))
		testutil.Must(file.Write(content))
		testutil.RequireNoError(t, file.Close())
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var values map[string]string
	host, err := replication.Open(config)
	if err == nil {
		defer host.Close()
		values, err = readKeySpace(ctx, host)
	}
	if err != nil && !errors.Is(err, replication.ErrCorrupt) {
		t.Errorf("error is %q, expected it to report corruption", err)
	}
	if err == nil && !slices.ContainsFunc(history, func(earlier map[string]string) bool { return maps.Equal(earlier, values) }) {
		t.Errorf("the replica serves the keys %v, expected a key space that it has had", slices.Sorted(maps.Keys(values)))
	}
}
