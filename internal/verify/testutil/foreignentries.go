package testutil

import (
	"os"
	"path/filepath"
	"testing"
)

// AddForeignEntries adds to directory what file systems, storage appliances and desktops add, and returns the paths.
func AddForeignEntries(t testing.TB, directory string) (paths []string) {
	t.Helper()
	fileNames := []string{"desktop.ini", "Thumbs.db", ".DS_Store", ".nfs000000000000abcd00000001", "aquota.user", "Icon\r"}
	for _, entry := range Must(os.ReadDir(directory)) {
		fileNames = append(fileNames, "._"+entry.Name(), entry.Name()+":Zone.Identifier", entry.Name()+"@SynoEAStream")
	}
	for _, name := range fileNames {
		paths = append(paths, filepath.Join(directory, name))
		RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("\x00\x05\x16\x07"), 0))
	}
	for _, name := range []string{"lost+found", "@eaDir", "#recycle", ".snapshot", "$RECYCLE.BIN", "System Volume Information"} {
		paths = append(paths, filepath.Join(directory, name))
		RequireNoError(t, os.Mkdir(filepath.Join(directory, name), 0))
	}
	return paths
}
