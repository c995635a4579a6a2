package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The manifest file, which the proposer compresses with gzip, is stored in chunks, each under manifestPrefix and its 2-byte big-endian index.
const (
	manifestPrefix     = "f"
	manifestChunkBytes = 1 << 20
)

func makeManifestKey(chunkIndex int) []byte {
	return binary.BigEndian.AppendUint16([]byte(manifestPrefix), uint16(chunkIndex))
}

func (catalog *Catalog) recordManifest(command *statev1.RecordManifest) []byte {
	record, digests := catalog.record, command.Digests
	isChanged := len(digests) > len(record.ManifestDigests)
	for index := range min(len(record.ManifestDigests), len(digests)) {
		if recorded := record.ManifestDigests[index]; !bytes.Equal(recorded, digests[index]) {
			if !command.ReplacesUnconfirmed || uint64(index) < record.ManifestSequence {
				return reject(apierror.Conflict, "manifest %d is already published with digest %x, not %.32x: draft the change again",
					index+1, recorded, digests[index])
			}
			isChanged = true
		}
	}
	if isChanged {
		record.ManifestDigests = digests
	}
	if sequence := uint64(len(digests)); len(command.Manifest) > 0 && sequence > record.ManifestSequence {
		record.ManifestSequence, isChanged = sequence, true
		catalog.writeManifest(command.Manifest)
	}
	if isChanged {
		catalog.saveRecord()
	}
	return statestore.Marshal(&statev1.CatalogResult{})
}

func (catalog *Catalog) writeManifest(encoded []byte) {
	chunks := slices.Collect(slices.Chunk(encoded, manifestChunkBytes))
	for index := len(catalog.readManifestChunks()) - 1; index >= len(chunks); index-- {
		catalog.store.Delete(makeManifestKey(index))
	}
	for index, chunk := range chunks {
		catalog.store.Set(makeManifestKey(index), chunk)
	}
}

func (catalog *Catalog) readManifestChunks() (chunks [][]byte) {
	for {
		chunk, found := catalog.store.Get(makeManifestKey(len(chunks)))
		if !found {
			return chunks
		}
		chunks = append(chunks, chunk)
	}
}

// ReadManifest returns the stored manifest file, which is empty unless its sequence exceeds knownSequence.
func (catalog *Catalog) ReadManifest(knownSequence uint64) []byte {
	if catalog.record.ManifestSequence <= knownSequence {
		return nil
	}
	return slices.Concat(catalog.readManifestChunks()...)
}

// ListManifestDigests returns the recorded chain, which is longer than the stored file's if a digest is unconfirmed.
// The caller must not modify it.
func (catalog *Catalog) ListManifestDigests() [][]byte { return catalog.record.ManifestDigests }
