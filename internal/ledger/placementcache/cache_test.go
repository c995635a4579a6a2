package placementcache

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var testLayout = sharding.Layout{ShardCount: 1, DecisionGroupCount: 1}

func newTestPlacement(version, ledgerID uint64) *statev1.Placement {
	result := &statev1.Placement{Version: version, LedgerId: ledgerID}
	for _, id := range testLayout.ListGroups() {
		result.Groups = append(result.Groups, &statev1.GroupPlacement{GroupId: uint32(id)})
	}
	return result
}

// blockingWriter blocks each write until the channel is closed.
type blockingWriter chan struct{}

func (writer blockingWriter) Write(data []byte) (int, error) {
	<-writer
	return len(data), nil
}

// The file's directory is missing and the logger blocks, so the goroutine that writes the file stalls at its error message.
func TestStalledFileWriteBlocksNoMerge(t *testing.T) {
	path := filepath.Join(t.TempDir(), "missing", "placement.cache")
	synctest.Test(t, func(t *testing.T) {
		logOutput := make(blockingWriter)
		defer close(logOutput)
		cache := Open(path, testLayout, nil, slog.New(slog.NewTextHandler(logOutput, nil)))
		for version := uint64(1); version <= 2; version++ {
			results := make(chan error, 1)
			go func() { results <- cache.MergePlacement(newTestPlacement(version, 1)) }()
			synctest.Wait()
			if len(results) == 0 {
				t.Fatalf("MergePlacement of version %d waits for the file", version)
			}
			if err, actual := <-results, cache.GetPlacement().Version; err != nil || actual != version {
				t.Fatalf("MergePlacement returned %v and the version is %d, expected version %d", err, actual, version)
			}
		}
		flushResults := make(chan error, 1)
		go func() { flushResults <- cache.Flush() }()
		if synctest.Wait(); len(flushResults) > 0 {
			t.Errorf("Flush returned %v, expected it to wait for the stalled write", <-flushResults)
		}
	})
}

func TestMergePlacementAdoptsOnlyVersionsOfItsLedger(t *testing.T) {
	for name, testCase := range map[string]struct {
		current, candidate    *statev1.Placement
		isAdopted, isRejected bool
	}{
		"later version":                   {newTestPlacement(2, 7), newTestPlacement(3, 7), true, false},
		"earlier version":                 {newTestPlacement(2, 7), newTestPlacement(1, 7), false, false},
		"first ID at the same version":    {newTestPlacement(2, 0), newTestPlacement(2, 7), true, false},
		"first ID at a later version":     {newTestPlacement(2, 0), newTestPlacement(3, 7), true, false},
		"same version of another ledger":  {newTestPlacement(2, 7), newTestPlacement(2, 8), false, false},
		"later version of another ledger": {newTestPlacement(2, 7), newTestPlacement(3, 8), false, true},
		"later version without an ID":     {newTestPlacement(2, 7), newTestPlacement(3, 0), false, true},
	} {
		cache := Open(filepath.Join(t.TempDir(), "placement.cache"), testLayout, nil, slog.Default())
		testutil.RequireNoError(t, cache.MergePlacement(testCase.current))
		err := cache.MergePlacement(testCase.candidate)
		testutil.RequireNoError(t, cache.Flush())
		if isAdopted := cache.GetPlacement() == testCase.candidate; isAdopted != testCase.isAdopted || (err != nil) != testCase.isRejected {
			t.Errorf("%s: isAdopted is %t and the error is %v, expected isAdopted %t and isRejected %t",
				name, isAdopted, err, testCase.isAdopted, testCase.isRejected)
		}
	}
}
