package replication

import (
	"os"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestBootFileKeepsItsLastRecord(t *testing.T) {
	path := t.TempDir() + "/record"
	var expected replica.BootRecord
	for saveCount := range uint64(4) {
		file := testutil.Must(openBootFile(path))
		if record, found := file.Load(); found != (saveCount > 0) || record != expected {
			t.Errorf("after %d saves, Load returned %+v and %t, expected %+v", saveCount, record, found, expected)
		}
		expected = replica.BootRecord{Term: saveCount + 7, Last: wire.Position{Index: saveCount + 9, Term: saveCount + 1}}
		file.Save(expected)
		file.close()
	}
}

func TestSameBootDirectoryMustBeAbsoluteAndInMemory(t *testing.T) {
	for path, expected := range map[string]string{"run": "expected an absolute path", "/proc": "expected a directory on tmpfs"} {
		if _, err := prepareBootDirectory(Config{SameBootDirectory: path}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("SameBootDirectory %q returned %v, expected %q", path, err, expected)
		}
	}
	directory := testutil.Must(os.MkdirTemp("/dev/shm", "pomona-test-"))
	defer os.RemoveAll(directory)
	prefixes := map[string]bool{}
	for _, owner := range []StorageConfig{{DeploymentID: "a", NodeID: 1}, {DeploymentID: "a", NodeID: 2}, {DeploymentID: "b", NodeID: 1}} {
		prefixes[testutil.Must(prepareBootDirectory(Config{StorageConfig: owner, SameBootDirectory: directory}))] = true
	}
	if len(prefixes) != 3 {
		t.Errorf("three nodes have the path prefixes %v, expected one each", prefixes)
	}
}
