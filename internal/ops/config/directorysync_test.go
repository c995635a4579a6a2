package config

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestEveryCreatedDirectoryIsSynced(t *testing.T) {
	root := t.TempDir()
	var syncedPaths []string
	err := createSyncedDirectory(filepath.Join(root, "receipts", "north"), func(path string) error {
		syncedPaths = append(syncedPaths, path)
		return nil
	})
	if expected := []string{root, filepath.Join(root, "receipts")}; err != nil || !slices.Equal(syncedPaths, expected) {
		t.Errorf("synced %v with error %v, expected %v", syncedPaths, err, expected)
	}
}
