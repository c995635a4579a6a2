package replication_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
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
			contentsByName[entry.Name()] = trimUnusedBlocks(testutil.Must(os.ReadFile(filepath.Join(config.DataDirectory, entry.Name()))))
		}
	}
	return contentsByName, history
}

// trimUnusedBlocks removes the preallocated zeros of a log segment or the value store, which each case would copy.
func trimUnusedBlocks(content []byte) []byte {
	zeros := make([]byte, blockfile.BlockBytes)
	for bytes.HasSuffix(content, zeros) {
		content = content[:len(content)-len(zeros)]
	}
	return content
}

// listDamagedContents returns copies of content by the name of their damage. A nil copy stands for a deleted file.
func listDamagedContents(content []byte) map[string][]byte {
	damaged := map[string][]byte{"deleted": nil}
	// Zeros pad a file's last block.
	length := len(bytes.TrimRight(content, "\x00"))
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

// listNewestNames returns the last count names that match pattern, in ascending order.
func listNewestNames(t *testing.T, contentsByName map[string][]byte, pattern string, count int) []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(contentsByName)), func(name string) bool {
		return !testutil.Must(filepath.Match(pattern, name))
	})
	if len(names) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	return names[max(0, len(names)-count):]
}

// A damaged file may make the disk look older, which recovery from the peers repairs. It must never give a state that
// the replica has not had. The cases keep the cores busy, so they do not run beside the tests that have timeouts.
func TestDamagedFileStopsNodeOrIsHarmless(t *testing.T) {
	contentsByName, history := writeDamageFixture(t)
	runCase := func(name, damage string, damagedContent []byte) {
		t.Run(name+"/"+damage, func(t *testing.T) {
			t.Parallel()
			damaged := maps.Clone(contentsByName)
			if damaged[name] = damagedContent; damagedContent == nil {
				delete(damaged, name)
			}
			checkDamagedDirectory(t, damaged, history)
		})
	}
	for pattern, count := range map[string]int{
		"MANIFEST-*": 1, "OPTIONS-*": 1, "LOCK": 1, "marker.*": 2, "*.log": 1, "*.sst": 3, "*.blob": 1, "*.raftlog": 2, "values.dat": 1,
	} {
		for _, name := range listNewestNames(t, contentsByName, pattern, count) {
			for damage, damagedContent := range listDamagedContents(contentsByName[name]) {
				runCase(name, damage, damagedContent)
			}
		}
	}
	// Pebble ignores a damaged record of its manifest and all later ones, and replays its newest write-ahead log.
	const strideBytes = 128
	name := listNewestNames(t, contentsByName, "MANIFEST-*", 1)[0]
	for offset := strideBytes; offset < len(contentsByName[name]); offset += strideBytes {
		runCase(name, fmt.Sprint("truncated_at_", offset), contentsByName[name][:offset])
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
		// With the race detector, Write modifies its argument, which the cases share.
		testutil.Must(file.WriteAt(content, 0))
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
