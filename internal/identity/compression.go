package identity

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
)

// EncodeGzip returns the manifest's file, compressed, so that the largest chain fits in one log command.
func (manifest *Manifest) EncodeGzip() []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	// A bytes.Buffer accepts every write.
	_, _ = writer.Write(manifest.EncodeJSON())
	_ = writer.Close()
	return compressed.Bytes()
}

// ParseGzipManifest is the inverse of Manifest.EncodeGzip.
func ParseGzipManifest(compressed []byte) (*Manifest, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, fmt.Errorf("decompress manifest: %w", err)
	}
	data, err := io.ReadAll(io.LimitReader(reader, MaxManifestBytes+1))
	if err != nil {
		return nil, fmt.Errorf("decompress manifest: %w", err)
	}
	return ParseManifest(data)
}
