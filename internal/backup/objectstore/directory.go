package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// directoryStore is the path of a directory that has one subdirectory for each collection.
type directoryStore string

func (store directoryStore) getPath(name string) string { return filepath.Join(string(store), name) }

func (store directoryStore) PutObject(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// owner is nil unless root writes for another user.
	owner := store.findOwner()
	if owner != nil && (owner.Uid == 0 || os.Geteuid() != 0) {
		owner = nil
	}
	if info, err := os.Stat(string(store)); err == nil && info.Mode()&sharedMode == sharedMode {
		return store.putSharedObject(name, data, owner)
	}
	if owner != nil {
		return store.putObjectAsOwner(name, data, int(owner.Uid), int(owner.Gid))
	}
	if err := config.CreatePrivateDirectory(filepath.Dir(store.getPath(name))); err != nil {
		return err
	}
	return config.WriteSyncedFile(store.getPath(name), data, 0o600)
}

// sharedMode marks a directory that its owner has opened to a group, whose members may have different user IDs.
const sharedMode = fs.ModeSetgid | 0o070

// putSharedObject gives the store's group access to the object and its collection, whatever the umask. Both inherit the group.
// Unless owner is nil, that user gets them too, and so need not be in the group.
func (store directoryStore) putSharedObject(name string, data []byte, owner *syscall.Stat_t) error {
	setOwner := func(file *os.File) error {
		if owner == nil {
			return nil
		}
		return file.Chown(int(owner.Uid), -1)
	}
	collectionPath := filepath.Dir(store.getPath(name))
	if err := os.Mkdir(collectionPath, 0o700); err == nil {
		if err := config.SyncDirectory(string(store)); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// No member of the group may redirect another's writes with a symbolic link.
	collection, err := os.OpenFile(collectionPath, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	info, err := collection.Stat()
	if err == nil && info.Mode()&sharedMode != sharedMode {
		err = collection.Chmod(info.Mode() | sharedMode)
	}
	if err := errors.Join(err, setOwner(collection), collection.Close()); err != nil {
		return err
	}
	// Unlike config.ReplaceFiles, this replaces a link, and needs no right to the previous file's owner.
	file, err := renameio.NewPendingFile(store.getPath(name), renameio.WithStaticPermissions(0o660), renameio.WithTempDir(collectionPath))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := file.Write(data); err != nil {
		return err
	} else if err := setOwner(file.File); err != nil {
		return err
	} else if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return config.SyncDirectory(collectionPath)
}

// findOwner returns the status of the collection that every archive has, or else every backup repository, or nil.
// The store's own directory can be a mount point that belongs to another user.
func (store directoryStore) findOwner() *syscall.Stat_t {
	for _, collection := range []string{"control", "indexes"} {
		if info, err := os.Stat(store.getPath(collection)); err == nil {
			return info.Sys().(*syscall.Stat_t)
		}
	}
	return nil
}

// putObjectAsOwner lets root write to another user's store, whose later commands must be able to read every collection.
func (store directoryStore) putObjectAsOwner(name string, data []byte, userID, groupID int) error {
	collectionPath := filepath.Dir(store.getPath(name))
	if err := os.Mkdir(collectionPath, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// The owner must not be able to redirect root's writes with a symbolic link.
	collection, err := os.OpenFile(collectionPath, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(collection.Chown(userID, groupID), collection.Close(), config.SyncDirectory(string(store))); err != nil {
		return err
	}
	return config.ReplaceFiles([]string{store.getPath(name)}, 0o600, func(_ string, file *os.File) error {
		_, err := file.Write(data)
		return errors.Join(err, file.Chown(userID, groupID))
	})
}

func (store directoryStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return config.ReadBoundedFile(store.getPath(name), MaxObjectBytes)
}

func (store directoryStore) ListObjects(_ context.Context, collection string, namePattern *regexp.Regexp) ([]string, error) {
	names, err := config.ListNames(store.getPath(collection), namePattern)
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
