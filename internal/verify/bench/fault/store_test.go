package fault

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestStoreCopyIsTheStateAtItsFinish(t *testing.T) {
	copier := storeCopier{source: t.TempDir(), destination: filepath.Join(t.TempDir(), "copy")}
	writeFiles := func(contents map[string]string) {
		for name, content := range contents {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(copier.source, name), []byte(content), fileMode))
		}
	}
	writeFiles(map[string]string{"999997.log": "obsolete", "999998.log": "closed", "1000000.log": "open", "MANIFEST-000001": "first"})
	testutil.RequireNoError(t, copier.copyLogs())

	// Pebble recycles a log by renaming it and overwriting it in place.
	testutil.RequireNoError(t, os.Rename(filepath.Join(copier.source, "999997.log"), filepath.Join(copier.source, "1000002.log")))
	expected := map[string]string{
		"999998.log":      "closed",
		"1000000.log":     "open, then closed",
		"1000002.log":     "recycled",
		"1000001.sst":     "table",
		"MANIFEST-000001": "second",
	}
	writeFiles(expected)
	testutil.RequireNoError(t, copier.finishCopy())
	writeFiles(map[string]string{"1000002.log": "later", "MANIFEST-000001": "later"})
	testutil.RequireNoError(t, os.Remove(filepath.Join(copier.source, "1000001.sst")))

	entries, err := os.ReadDir(copier.destination)
	testutil.RequireNoError(t, err)
	actual := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(copier.destination, entry.Name()))
		testutil.RequireNoError(t, err)
		actual[entry.Name()] = string(content)
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the copy holds %q, expected %q", actual, expected)
	}
}

func TestCopyOfFormatVersion1NeedsNoValueStore(t *testing.T) {
	copier := storeCopier{source: t.TempDir(), destination: t.TempDir()}
	testutil.RequireNoError(t, copier.copyValues())
	if entries := testutil.Must(os.ReadDir(copier.destination)); len(entries) > 0 {
		t.Errorf("destination has the files %v, expected none", entries)
	}
}
