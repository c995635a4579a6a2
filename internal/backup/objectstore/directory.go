package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// directoryStore is the path of a directory that has one subdirectory for each collection.
type directoryStore string

func (store directoryStore) getPath(name string) string { return filepath.Join(string(store), name) }

func (store directoryStore) PutObject(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := config.CreatePrivateDirectory(filepath.Dir(store.getPath(name))); err != nil {
		return err
	}
	return config.WriteSyncedFile(store.getPath(name), data, 0o600)
}

func (store directoryStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return config.ReadBoundedFile(store.getPath(name), MaxObjectBytes)
}

func (store directoryStore) ListObjects(_ context.Context, collection string) (names []string, err error) {
	entries, err := os.ReadDir(store.getPath(collection))
	for _, entry := range entries {
		// The name of a write's temporary file starts with a period.
		if !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, entry.Name())
		}
	}
	return names, ignoreNotExist(err)
}

func (store directoryStore) DeleteObject(_ context.Context, name string) error {
	return ignoreNotExist(os.Remove(store.getPath(name)))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
