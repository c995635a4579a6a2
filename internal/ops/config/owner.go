package config

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// accessAttributeNames are the extended attributes that grant access to a file.
var accessAttributeNames = []string{"system.posix_acl_access", "system.nfs4_acl", "security.selinux"}

// maxAttributeBytes is Linux's XATTR_SIZE_MAX.
const maxAttributeBytes = 64 << 10

func getStatus(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

// copyAccess gives replacement the owner, group, mode, access control list and security label of the file at path, whose
// status is info. It fails if the owner would lose read access.
func copyAccess(path string, info fs.FileInfo, replacement *os.File) error {
	status, mode := getStatus(info), info.Mode().Perm()
	// Only root can assign another owner, and only root or a member can assign a group.
	isOwnerKept := replacement.Chown(int(status.Uid), -1) == nil || int(status.Uid) == os.Geteuid()
	_ = replacement.Chown(-1, int(status.Gid))
	replacementInfo, err := replacement.Stat()
	if err != nil {
		return err
	}
	if otherBits := mode & 0o007; getStatus(replacementInfo).Gid != status.Gid && mode&0o070 != otherBits<<3 {
		// The members of the new group had only the access of other users.
		slog.Warn("the file loses its group, of which this user is not a member", "path", path, "group_id", status.Gid)
		mode = mode&^0o070 | otherBits<<3
	}
	if !isOwnerKept && mode&0o044 == 0 {
		return fmt.Errorf("%s belongs to user ID %d, who could not read its replacement: run the command as that user", path, status.Uid)
	}
	// A file system with fixed modes refuses every change.
	if replacementInfo.Mode().Perm() != mode {
		if err := replacement.Chmod(mode); err != nil {
			return err
		}
	}
	value := make([]byte, maxAttributeBytes)
	for _, name := range accessAttributeNames {
		// Few file systems support all of the attributes, and a security policy may reserve the label for itself.
		if size, err := unix.Getxattr(path, name, value); err == nil {
			_ = unix.Fsetxattr(int(replacement.Fd()), name, value[:size], 0)
		} else {
			_ = unix.Fremovexattr(int(replacement.Fd()), name) // The directory may have a default access control list.
		}
	}
	return nil
}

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
	if err != nil || getStatus(info).Uid == 0 {
		return err
	}
	owner := getStatus(info)
	return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if name != "." && !portableNamePattern.MatchString(entry.Name()) {
			if entry.IsDir() {
				return fs.SkipDir
			}
			return nil
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		// A file with another hard link may be outside path.
		if status := getStatus(info); status.Uid != 0 || !entry.IsDir() && status.Nlink > 1 {
			return nil
		}
		// Root lacks the permission only for an immutable file, such as the file system's aquota.user.
		if err := root.Lchown(name, int(owner.Uid), int(owner.Gid)); !errors.Is(err, fs.ErrPermission) {
			return err
		}
		return nil
	})
}
