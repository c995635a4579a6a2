package config

import (
	"io/fs"
	"os"
	"syscall"
)

// InheritDirectoryOwner gives the entries that root has created below path to the owner of path, whose service must open
// them. It does nothing for any other user.
func InheritDirectoryOwner(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	// The owner must not be able to redirect root with a symbolic link.
	root, err := os.OpenRoot(path)
	if err != nil {
		return err
	}
	defer root.Close()
	info, err := root.Stat(".")
	if err != nil || info.Sys().(*syscall.Stat_t).Uid == 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		// A file with another hard link may be outside path.
		if status := info.Sys().(*syscall.Stat_t); status.Uid != 0 || !entry.IsDir() && status.Nlink > 1 {
			return nil
		}
		return root.Lchown(name, int(owner.Uid), int(owner.Gid))
	})
}
