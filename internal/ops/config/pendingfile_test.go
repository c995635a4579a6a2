package config

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func requireFile(t *testing.T, path, expectedContent string, expectedMode fs.FileMode) {
	t.Helper()
	content, mode := string(testutil.Must(os.ReadFile(path))), testutil.Must(os.Lstat(path)).Mode()
	if content != expectedContent || mode != expectedMode {
		t.Errorf("%s has content %q and mode %s, expected %q and %s", path, content, mode, expectedContent, expectedMode)
	}
}

func TestReplacementKeepsSymbolicLinksAndMode(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, errors.Join(os.MkdirAll("volume/live", 0o700), os.Symlink("volume/live", "etc"),
		os.Symlink("../second", "etc/first"), os.Symlink("target", "volume/second")))
	testutil.RequireNoError(t, WriteSyncedFile("etc/first", []byte("old"), 0o600))
	requireFile(t, "volume/target", "old", 0o600)
	for _, mode := range []fs.FileMode{0o664, 0o440} {
		testutil.RequireNoError(t, errors.Join(os.Chmod("volume/target", mode), WriteSyncedFile("etc/first", []byte("new"), 0o600)))
		requireFile(t, "volume/target", "new", mode)
	}
	if linkText := testutil.Must(os.Readlink("etc/first")); linkText != "../second" {
		t.Errorf("the link is %q, expected ../second", linkText)
	}
}

func TestReplacementRefusesWhatIsNotARegularFile(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, errors.Join(unix.Mkfifo("pipe", 0o600), os.Symlink("pipe", "link"), os.Symlink("loop", "loop")))
	for path, expected := range map[string]error{".": ErrNotRegularFile, "pipe": ErrNotRegularFile, "link": ErrNotRegularFile, "loop": unix.ELOOP} {
		if err := WriteSyncedFile(path, nil, 0o600); !errors.Is(err, expected) {
			t.Errorf("%s: error is %v, expected %v", path, err, expected)
		}
	}
}

func TestReplacementKeepsTheAccessControlList(t *testing.T) {
	const attributeName = "system.posix_acl_access"
	// user::rw-, user:4321:r--, group::---, mask::r--, other::---
	expected := testutil.Must(hex.DecodeString("02000000" + "01000600ffffffff" + "02000400e1100000" + "04000000ffffffff" +
		"10000400ffffffff" + "20000000ffffffff"))
	path := filepath.Join(t.TempDir(), "ledger.key")
	testutil.RequireNoError(t, WriteSyncedFile(path, nil, 0o600))
	if err := unix.Setxattr(path, attributeName, expected, 0); err != nil {
		t.Skipf("the file system has no access control lists: %v", err)
	}
	testutil.RequireNoError(t, WriteSyncedFile(path, nil, 0o600))
	actual := make([]byte, len(expected))
	if _, err := unix.Getxattr(path, attributeName, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the list is %x with error %v, expected %x", actual, err, expected)
	}
}

func TestRootFollowsAUsersLinkOnlyToThatUsersFile(t *testing.T) {
	const userID = 4321
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, errors.Join(os.WriteFile("target", []byte("old"), 0o600), os.Symlink("target", "link")))
	if err := os.Lchown("link", userID, userID); err != nil {
		t.Skipf("changing a link's owner requires root: %v", err)
	}
	if err := WriteSyncedFile("link", []byte("new"), 0o600); err == nil || !strings.Contains(err.Error(), "does not own its target") {
		t.Errorf("error is %v, expected a refusal", err)
	}
	requireFile(t, "target", "old", 0o600)
	testutil.RequireNoError(t, errors.Join(os.Chown("target", userID, userID), WriteSyncedFile("link", []byte("new"), 0o600)))
	requireFile(t, "target", "new", 0o600)
}

func TestRemovePendingFilesFailsTheirCommit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, os.Symlink(filepath.Join(t.TempDir(), "target"), path))
	pending := testutil.Must(CreatePendingFile(path, 0o600))
	defer pending.Discard()
	testutil.RequireNoError(t, RemovePendingFiles(path))
	if err := pending.Commit(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected %v", err, fs.ErrNotExist)
	}
}

func TestInheritDirectoryOwnerSkipsForeignDirectories(t *testing.T) {
	const ownerID = 4321
	directory := t.TempDir()
	if err := os.Chown(directory, ownerID, ownerID); err != nil {
		t.Skipf("changing a file's owner requires root: %v", err)
	}
	t.Chdir(directory)
	testutil.AddForeignEntries(t, ".")
	testutil.RequireNoError(t, errors.Join(os.WriteFile("000001.sst", nil, 0o600), os.WriteFile(".snapshot/000001.sst", nil, 0o600)))
	testutil.RequireNoError(t, InheritDirectoryOwner(directory))
	for name, expected := range map[string]uint32{"000001.sst": ownerID, "lost+found": 0, "@eaDir": 0, ".snapshot/000001.sst": 0} {
		if actual := getStatus(testutil.Must(os.Stat(name))).Uid; actual != expected {
			t.Errorf("%s has user ID %d, expected %d", name, actual, expected)
		}
	}
}
