package repository

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestForeignEntriesAreNeitherListedNorDeleted(t *testing.T) {
	directory := t.TempDir()
	target := Repository{testutil.Must(objectstore.Open(directory)), testutil.Must(ParseKey(testutil.Must(GenerateKey())))}
	index, _, err := writeBackup(t, target, makeKeySpace(3, 10), nil, 1)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, target.MarkApplied(t.Context(), index.Id, "0badcafe-node-1"))
	var foreignPaths []string
	testutil.RequireNoError(t, target.WriteLocked(t.Context(), func(string) error {
		for collection := range namePatterns {
			expected := testutil.Must(target.listNames(t.Context(), collection))
			foreignPaths = append(foreignPaths, testutil.AddForeignEntries(t, filepath.Join(directory, collection))...)
			if names := testutil.Must(target.listNames(t.Context(), collection)); len(names) == 0 || !slices.Equal(names, expected) {
				t.Errorf("%s has %v, expected %v and at least one name", collection, names, expected)
			}
		}
		return nil
	}))
	pruneRepository(t, target, 1)
	for _, path := range foreignPaths {
		testutil.Must(os.Lstat(path))
	}
}
