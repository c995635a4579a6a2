package archive

import (
	"context"
	"crypto/rand"
	"fmt"
)

// minProbeBytes is a block of a file system.
const minProbeBytes = 4096

// ProbeWrite fails unless the location stores an object of sizeBytes. It must follow a successful [Location.CheckWritable].
func (location Location) ProbeWrite(ctx context.Context, nodeID uint64, sizeBytes int) error {
	name, content := fmt.Sprint("probes/", nodeID), make([]byte, max(sizeBytes, minProbeBytes))
	// Like a segment, the content cannot be compressed.
	_, _ = rand.Read(content)
	if err := location.Store.PutObject(ctx, name, content); err != nil {
		return location.wrapError(err)
	}
	// The node's next probe replaces an object that remains.
	_ = location.Store.DeleteObject(ctx, name)
	return nil
}
