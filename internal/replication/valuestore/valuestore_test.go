package valuestore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test uses a real file, where direct I/O refuses any misaligned buffer, length or offset.
func TestRetainedPartsSurviveConcurrentReuse(t *testing.T) {
	store := testutil.Must(Open(blockfile.Open(vfs.Default, t.TempDir())))
	defer store.Close()
	sizes := []int{2, blockfile.BlockBytes, blockfile.BlockBytes + 1, writeBytes - 2, writeBytes, 2*writeBytes + 5}
	var writers sync.WaitGroup
	for seed := range byte(4) {
		writers.Go(func() {
			source := rand.NewChaCha8([32]byte{seed})
			random, partsByReference := rand.New(source), map[Reference][]byte{}
			for range 8 {
				values := make([][]byte, 3)
				for index := range values {
					values[index] = make([]byte, sizes[random.IntN(len(sizes))])
					_, _ = source.Read(values[index])
				}
				for index, whole := range testutil.Must(store.Write(values)) {
					if value, err := store.Read(whole); !bytes.Equal(value, values[index]) {
						t.Errorf("%+v reads wrongly, with error %v", whole, err)
					}
					offset := random.IntN(len(values[index]))
					part := values[index][offset:min(offset+5000, len(values[index]))]
					reference := MakeReference(whole.Offset+int64(offset), part)
					store.Retain(reference)
					store.Release(whole)
					partsByReference[reference] = part
				}
			}
			for reference, expected := range partsByReference {
				if value, err := store.Read(reference); !bytes.Equal(value, expected) {
					t.Errorf("the part %+v reads wrongly, with error %v", reference, err)
				}
				store.Release(reference)
			}
		})
	}
	writers.Wait()
	if usedBytes := store.GetUsedBytes(); usedBytes != 0 {
		t.Errorf("%d bytes are in use after every reference was released", usedBytes)
	}
}

func TestCheckpointFillsShortGaps(t *testing.T) {
	store := testutil.Must(Open(blockfile.Open(vfs.NewMem(), "")))
	defer store.Close()
	values := slices.Repeat([][]byte{make([]byte, 8*blockfile.BlockBytes)}, 64)
	for index, reference := range testutil.Must(store.WriteWithPauses(values, func() {})) {
		if index%2 == 0 {
			store.Release(reference)
		}
	}
	expectedBytes := testutil.Must(store.file.GetSize())
	testutil.Must(store.WriteWithPauses(values[:32], func() {}))
	if fileBytes := testutil.Must(store.file.GetSize()); fileBytes != expectedBytes {
		t.Errorf("the file has %d bytes after every second value was replaced, expected %d", fileBytes, expectedBytes)
	}
}
