package config

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
)

// maxLinkCount is Linux's limit on the symbolic links in one path.
const maxLinkCount = 40

// ErrNotRegularFile reports a path, such as a directory or a device, that a [PendingFile] cannot replace.
var ErrNotRegularFile = errors.New("exists and is not a regular file")

// PendingFile is a temporary file that replaces its destination at Commit. Every replacement of a file goes through it.
//
// Only the content changes. A symbolic link stays, and its target is replaced. An existing file keeps its owner, group,
// mode and access control list. Another hard link keeps the previous content, because a write in place is not atomic.
type PendingFile struct {
	*os.File
	pending    *renameio.PendingFile
	targetPath string
}

// CreatePendingFile starts to replace or create the file at path. mode, less the umask, applies only if that is missing.
// The caller must call Discard.
func CreatePendingFile(path string, mode fs.FileMode) (*PendingFile, error) {
	targetPath, info, err := resolveTarget(path)
	if err != nil {
		return nil, err
	}
	if info != nil {
		if !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s %w", path, ErrNotRegularFile)
		}
		if linkCount := getStatus(info).Nlink; linkCount > 1 {
			slog.Warn("the file's other hard links keep the previous content; use symbolic links to share a file",
				"path", path, "link_count", linkCount)
		}
		// No other user may open the temporary file before it has the destination's group.
		mode = 0o600
	}
	pending, err := renameio.NewPendingFile(targetPath, renameio.WithPermissions(mode), renameio.WithTempDir(filepath.Dir(targetPath)))
	if err != nil {
		return nil, err
	}
	file := &PendingFile{pending.File, pending, targetPath}
	if info != nil {
		if err := copyAccess(targetPath, info, file.File); err != nil {
			file.Discard()
			return nil, err
		}
	}
	return file, nil
}

// Commit replaces the destination atomically and durably, and closes the file.
func (file *PendingFile) Commit() error {
	if err := file.pending.CloseAtomicallyReplace(); errors.Is(err, syscall.EBUSY) {
		return fmt.Errorf("%s is a mount point, which cannot be replaced: mount its directory instead: %w", file.targetPath, err)
	} else if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(file.targetPath))
}

// Discard removes the temporary file. It does nothing after Commit.
func (file *PendingFile) Discard() { _ = file.pending.Cleanup() }

// RemovePendingFiles removes the temporary file of every process's [PendingFile] for path, so that its Commit fails.
func RemovePendingFiles(path string) error {
	targetPath, _, err := resolveTarget(path)
	if err != nil {
		return err
	}
	directory, targetName := filepath.Split(targetPath)
	names, err := ListNames(directory, regexp.MustCompile(`^\.`+regexp.QuoteMeta(targetName)+`[0-9]+$`))
	for _, name := range names {
		if removeErr := os.Remove(filepath.Join(directory, name)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// resolveTarget returns the absolute path that path names after its symbolic links, and its status, or nil if it is missing.
func resolveTarget(path string) (targetPath string, info fs.FileInfo, err error) {
	if targetPath, err = MakeAbsolute(path); err != nil {
		return "", nil, err
	}
	var linkOwnerIDs []uint32
	for range maxLinkCount {
		if info, err = os.Lstat(targetPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", nil, err
		}
		if info == nil || info.Mode().Type() != fs.ModeSymlink {
			return targetPath, info, checkLinkOwners(path, targetPath, linkOwnerIDs)
		}
		directory, directoryErr := filepath.EvalSymlinks(filepath.Dir(targetPath))
		linkText, err := os.Readlink(targetPath)
		if err := errors.Join(directoryErr, err); err != nil {
			return "", nil, err
		}
		// Such a link, as behind /dev/stdout, names an open descriptor, whose file may be a log that the shell appends to.
		if strings.HasPrefix(directory, "/proc/") {
			return "", nil, fmt.Errorf("%s %w", path, ErrNotRegularFile)
		}
		targetPath, linkOwnerIDs = ResolvePath(directory, linkText), append(linkOwnerIDs, getStatus(info).Uid)
	}
	return "", nil, &fs.PathError{Op: "replace", Path: path, Err: syscall.ELOOP}
}

// checkLinkOwners lets root follow another user's symbolic link only to a file of that user, or into a directory of that
// user. Otherwise a service could make a command that root runs in its directory overwrite any file.
func checkLinkOwners(path, targetPath string, linkOwnerIDs []uint32) error {
	isOwnedBy := func(path string, userID uint32) bool {
		info, err := os.Stat(path)
		return err == nil && getStatus(info).Uid == userID
	}
	for _, userID := range linkOwnerIDs {
		if os.Geteuid() == 0 && userID != 0 && !isOwnedBy(targetPath, userID) && !isOwnedBy(filepath.Dir(targetPath), userID) {
			return fmt.Errorf("%s is a symbolic link of user ID %d, who does not own its target %s: pass the target's path, "+
				"or run 'chown -h root' on the link", path, userID, targetPath)
		}
	}
	return nil
}
