package catalog

import (
	"bytes"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

func TestRecordManifestReplacesOnlyUnconfirmedDigests(t *testing.T) {
	store, large := statestore.MemoryStore{}, bytes.Repeat([]byte("abc"), manifestChunkBytes)
	for index, step := range []struct {
		// Each character of digests is one digest.
		digests              string
		file                 []byte
		replaces, isRejected bool
		expectedFile         []byte
	}{
		{digests: "ab"},
		{digests: "ac", file: large, isRejected: true},
		{digests: "ac", file: large, replaces: true, expectedFile: large},
		{digests: "ab", file: []byte("rival"), replaces: true, isRejected: true, expectedFile: large},
		{digests: "acde", expectedFile: large},
		{digests: "acd", file: []byte("third"), replaces: true, expectedFile: []byte("third")},
		{digests: "acdf", file: []byte("rival"), isRejected: true, expectedFile: []byte("third")},
		{digests: "ac", file: large, expectedFile: []byte("third")},
	} {
		command := &statev1.RecordManifest{Digests: bytes.Split([]byte(step.digests), nil), Manifest: step.file, ReplacesUnconfirmed: step.replaces}
		result := decodeResult(t, openCatalog(t, store).Apply(statestoretest.MarshalOperation(&statev1.CatalogCommand{}, command)))
		stored := decodeResult(t, openCatalog(t, store).Query(statestoretest.MarshalOperation(&statev1.CatalogQuery{}, &statev1.GetManifest{})))
		if (result.Error != nil) != step.isRejected || !bytes.Equal(stored.Manifest, step.expectedFile) {
			t.Errorf("step %d: error is %v and the file is %.9q, expected a rejection: %t, and %.9q",
				index, result.Error, stored.Manifest, step.isRejected, step.expectedFile)
		}
	}
}
