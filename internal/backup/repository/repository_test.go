package repository

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/s3test"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const plaintextMarker = "recognizable plaintext"

func newKey() *Key { return testutil.Must(ParseKey(testutil.Must(GenerateKey()))) }

// makeKeySpace returns incompressible values under the even keys of three tables.
func makeKeySpace(pairCount, valueBytes int) statestore.MemoryStore {
	space, random := statestore.MemoryStore{}, rand.NewChaCha8([32]byte{})
	for number := range pairCount {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		space.Set(makeKey(2*number), append(value, plaintextMarker...))
	}
	return space
}

func makeKey(number int) []byte { return fmt.Appendf(nil, "%c%06d", 'a'+number%3, number) }

// writeBackup writes space as a backup that starts at second.
func writeBackup(
	t *testing.T, target Repository, space statestore.Reader, parent *statev1.BackupIndex, second int64,
) (index *statev1.BackupIndex, uploadedBytes int64, err error) {
	index = &statev1.BackupIndex{Id: NewID(time.Unix(second, 0))}
	writer := target.NewWriter(index, parent)
	testutil.RequireNoError(t, writer.WriteGroup(t.Context(), 1, func(addPair AddPairFunc) (err error) {
		space.Scan(nil, nil, func(key, value []byte) bool {
			err = addPair(&statev1.KeyValuePair{Key: key, Value: value})
			return err == nil
		})
		return err
	}))
	uploadedBytes, err = writer.Commit(t.Context())
	return index, uploadedBytes, err
}

func compareBackup(t *testing.T, source Repository, id string, expected statestore.MemoryStore) error {
	index, err := source.ReadIndex(t.Context(), id)
	if err != nil {
		return err
	}
	stored := statestore.MemoryStore{}
	err = source.OpenKeySpace(t.Context(), index.Groups[0]).CopyPairs(func(pair *statev1.KeyValuePair) error {
		stored.Set(pair.Key, pair.Value)
		return nil
	})
	if err == nil && !maps.EqualFunc(stored, expected, bytes.Equal) {
		t.Fatalf("backup %s has %d pairs, which differ from the expected %d", id, len(stored), len(expected))
	}
	return err
}

func TestRepositoryInEachStore(t *testing.T) {
	t.Run("directory", func(t *testing.T) { runRepositoryTests(t, t.TempDir()) })
	t.Run("s3", func(t *testing.T) {
		location := s3test.StartServer(t)
		runRepositoryTests(t, location)
		t.Setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
		_, err := testutil.Must(objectstore.Open(location)).ListObjects(t.Context(), indexCollection, namePatterns[indexCollection])
		testutil.RequireErrorText(t, err, "signature")
	})
}

func runRepositoryTests(t *testing.T, location string) {
	checkIncrementalBackups(t, Repository{testutil.Must(objectstore.Open(location + "/incremental")), newKey()})
	checkRunningWriterKeepsChunks(t, Repository{testutil.Must(objectstore.Open(location + "/overlapping")), newKey()})
	checkUnlockedWriterKeepsChunks(t, Repository{testutil.Must(objectstore.Open(location + "/unlocked")), newKey()})
	checkDamageIsDetected(t, Repository{testutil.Must(objectstore.Open(location + "/damaged")), newKey()})
}

func checkIncrementalBackups(t *testing.T, target Repository) {
	space := makeKeySpace(1600, 10_000)
	first, fullBytes, err := writeBackup(t, target, space, nil, 1)
	testutil.RequireNoError(t, err)
	changed := space.Clone()
	changed.Set(makeKey(3), make([]byte, 5000))
	second, incrementalBytes, err := writeBackup(t, target, changed, first, 2)
	if err != nil || incrementalBytes > fullBytes/5 {
		t.Fatalf("one insertion uploaded %d of %d bytes, with error %v", incrementalBytes, fullBytes, err)
	}
	testutil.RequireNoError(t, compareBackup(t, target, first.Id, space))

	pruneRepository(t, target, 1)
	ids := testutil.Must(target.ListIDs(t.Context()))
	chunkCount := len(testutil.Must(target.listNames(t.Context(), chunkCollection)))
	expectedCount := len(ListChunks(second))
	if !slices.Equal(ids, []string{second.Id}) || chunkCount != expectedCount {
		t.Errorf("pruning left backups %v and %d chunks, expected %s and %d", ids, chunkCount, second.Id, expectedCount)
	}
	testutil.RequireNoError(t, compareBackup(t, target, second.Id, changed))
}

func checkDamageIsDetected(t *testing.T, target Repository) {
	ctx, space := t.Context(), makeKeySpace(3, 1000)
	index, _, err := writeBackup(t, target, space, nil, 1)
	testutil.RequireNoError(t, err)
	other, _, err := writeBackup(t, target, space, nil, 2)
	testutil.RequireNoError(t, err)
	if err := compareBackup(t, Repository{target.Store, newKey()}, index.Id, space); !errors.Is(err, ErrCorrupt) {
		t.Errorf("with another key, the error is %v, expected %v", err, ErrCorrupt)
	}
	chunks := ListChunks(index)
	for name, otherName := range map[string]string{
		"indexes/" + index.Id: "indexes/" + other.Id, formatChunkName(chunks[0]): formatChunkName(chunks[1]),
	} {
		intact := testutil.Must(target.Store.GetObject(ctx, name))
		if bytes.Contains(intact, []byte(plaintextMarker)) {
			t.Errorf("object %s contains plaintext", name)
		}
		flipped, content := slices.Clone(intact), testutil.Must(target.Key.decryptObject(intact))
		flipped[len(flipped)-20]++
		content[len(content)-1]++
		for damage, object := range map[string][]byte{
			"a changed byte": flipped, "truncation": intact[:len(intact)-1],
			"other content":  testutil.Must(target.Key.encryptObject(content)),
			"another object": testutil.Must(target.Store.GetObject(ctx, otherName)),
		} {
			testutil.RequireNoError(t, target.Store.PutObject(ctx, name, object))
			if err := compareBackup(t, target, index.Id, space); !errors.Is(err, ErrCorrupt) {
				t.Errorf("with %s in %s, the error is %v, expected %v", damage, name, err, ErrCorrupt)
			}
		}
		testutil.RequireNoError(t, target.Store.PutObject(ctx, name, intact))
	}
	testutil.RequireNoError(t, target.Store.DeleteObject(ctx, formatChunkName(chunks[0])))
	if err := compareBackup(t, target, index.Id, space); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with a missing chunk, the error is %v, expected %v", err, fs.ErrNotExist)
	}
	// The next backup shares neither a missing chunk nor a corrupt one.
	testutil.RequireNoError(t, target.Store.PutObject(ctx, formatChunkName(chunks[1]), []byte("corrupt")))
	next, _, err := writeBackup(t, target, space, index, 3)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, compareBackup(t, target, next.Id, space))
}

func TestKeySpaceMatchesMemoryStore(t *testing.T) {
	const pairCount = 60
	source := Repository{testutil.Must(objectstore.Open(t.TempDir())), newKey()}
	expected := makeKeySpace(pairCount, 150_000)
	index, _, err := writeBackup(t, source, expected, nil, 1)
	testutil.RequireNoError(t, err)
	space, random := source.OpenKeySpace(t.Context(), index.Groups[0]), rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte { return makeKey(random.IntN(2*pairCount + 9)) }
	for step := range 300 {
		written, start, end, limit := drawKey(), drawKey(), drawKey(), 1+random.IntN(2*pairCount)
		if step%5 == 0 {
			end = nil
		}
		runStep := func(store statestore.Store) (results [][]byte) {
			if store.Set(written, fmt.Append(nil, step)); step%2 == 0 {
				store.Delete(written)
			}
			store.Scan(start, end, func(key, value []byte) bool {
				results = append(results, key, value)
				return len(results) < 2*limit
			})
			value, found := store.Get(start)
			return append(results, value, fmt.Append(nil, found))
		}
		if !slices.EqualFunc(runStep(space), runStep(expected), bytes.Equal) {
			t.Fatalf("step %d: the reads from %q to %q differ", step, start, end)
		}
	}
}

func FuzzReadIndex(f *testing.F) {
	source := Repository{testutil.Must(objectstore.Open(f.TempDir())), newKey()}
	f.Add([]byte{})
	f.Add(append(make([]byte, 32), statestore.Marshal(&statev1.BackupIndex{FormatVersion: formatVersion, Id: "id"})...))
	f.Fuzz(func(t *testing.T, content []byte) {
		testutil.Must(source.writeObject(t.Context(), "indexes/id", content))
		if _, err := source.ReadIndex(t.Context(), "id"); !errors.Is(err, ErrCorrupt) {
			t.Errorf("error is %v for an index without its HMAC, expected %v", err, ErrCorrupt)
		}
	})
}

func TestUncompressedObjectOpensWithTheOrdinaryKey(t *testing.T) {
	key := testutil.Must(ParseKey(testutil.Must(GenerateKey())))
	// The HMAC adds 32 bytes, so the middle sizes surround a whole block.
	for _, size := range []int{0, 300, 128<<10 - 33, 128<<10 - 32, 128<<10 - 31, 1 << 20} {
		content := bytes.Repeat([]byte{7}, size)
		object := testutil.Must(key.WithoutCompression().SealObject("name", slices.Clone(content)))
		if opened, err := key.OpenObject("name", object); err != nil || !bytes.Equal(opened, content) || len(object) < size {
			t.Errorf("%d bytes are sealed in %d, and open as %d with error %v", size, len(object), len(opened), err)
		}
	}
}
