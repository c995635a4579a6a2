package daemon

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/training/table"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// A whole round fits between two polls.
func TestWatchReportsAChangeDuringTheLoadAtOnce(t *testing.T) {
	directory := t.TempDir()
	path, watching := filepath.Join(directory, "visits.csv"), &daemon{tables: table.NewRegistry(directory)}
	testutil.RequireNoError(t, os.WriteFile(path, []byte("token\n"), 0o600))
	testutil.RequireNoError(t, watching.tables.Register("visits", table.Registration{Path: path, TokenColumn: "token"}))
	state := testutil.Must(watching.readTableState("visits"))
	// With this context no poll follows the first comparison.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	changeCount := 0
	watching.watchTable(ctx, state, func() { changeCount++ })
	testutil.RequireNoError(t, watching.tables.Remove("visits"))
	if watching.watchTable(ctx, state, func() { changeCount++ }); changeCount != 1 {
		t.Errorf("watchTable has reported %d changes, expected only the removal", changeCount)
	}
}
