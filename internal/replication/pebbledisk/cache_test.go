package pebbledisk

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestCacheGrowsForLookupsAndNotForScans(t *testing.T) {
	const valueBytes = 3000
	const keyCount = 2 * initialCacheBytes / valueBytes
	disk := testutil.Must(Open(vfs.NewMem(), "/", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }))
	defer disk.Close()
	batch, source := make(storage.Batch, keyCount), rand.NewChaCha8([32]byte{})
	for index := range batch {
		value := make([]byte, valueBytes)
		_, _ = source.Read(value)
		batch[index] = storage.Operation{Kind: storage.OperationSet, Key: fmt.Appendf(nil, "key%06d", index), Value: value}
	}
	disk.WriteBulk(batch)
	disk.Scan(nil, nil, func(_, _ []byte) bool { return true })
	if cachedBytes := disk.cache.Size(); cachedBytes > initialCacheBytes+cacheStepBytes {
		t.Errorf("the cache has %d bytes after a scan, expected about %d at most", cachedBytes, initialCacheBytes)
	}
	for range 2 {
		for _, operation := range batch {
			disk.Get(operation.Key)
		}
	}
	if cachedBytes := disk.cache.Size(); cachedBytes < keyCount*valueBytes*9/10 {
		t.Errorf("the cache has %d bytes after lookups of %d bytes, expected nearly all", cachedBytes, keyCount*valueBytes)
	}
}
