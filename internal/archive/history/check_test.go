package history

import (
	"context"
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// unreadableLocation lists the object name, and fails its reads with err until it is written again.
type unreadableLocation struct {
	*memoryLocation
	name string
	err  error
}

func (location *unreadableLocation) GetObject(ctx context.Context, name string) ([]byte, error) {
	if name == location.name && location.err != nil {
		return nil, location.err
	}
	return location.memoryLocation.GetObject(ctx, name)
}

func (location *unreadableLocation) PutObject(ctx context.Context, name string, data []byte) error {
	if name == location.name {
		location.err = nil
	}
	return location.memoryLocation.PutObject(ctx, name, data)
}

func TestUnreadableCopyIsRewrittenAndNeverLost(t *testing.T) {
	t.Parallel()
	f := newTwins(t, 1, 2, smallWindow).start()
	f.runRandomCommands(200)
	testutil.RequireNoError(t, f.runSealer())
	roots, check := f.getState().Sealed.Roots, Check{ReadsAll: true, Repairs: true}
	for _, readErr := range []error{errInjected, fs.ErrNotExist} {
		store, unreadable := f.openStore(0), &unreadableLocation{f.locations[0], f.locations[0].findName("segment"), readErr}
		store.Locations[0].Store = unreadable
		alone := Store{Key: store.Key, Locations: store.Locations[:1]}
		if err := alone.CheckTree(t.Context(), roots, check); !errors.Is(err, archive.ErrUnreadable) || errors.Is(err, ErrLost) {
			t.Errorf("read error %v: the check of the only copy has the error %v, expected ErrUnreadable", readErr, err)
		}
		if err := store.CheckTree(t.Context(), roots, check); err != nil || unreadable.err != nil {
			t.Errorf("read error %v: the check has the error %v, and the copy %v, expected a repair", readErr, err, unreadable.err)
		}
	}
}

// distantLocation answers each read after a second.
type distantLocation struct{ *memoryLocation }

func (location distantLocation) GetObject(ctx context.Context, name string) ([]byte, error) {
	time.Sleep(time.Second)
	return location.memoryLocation.GetObject(ctx, name)
}

func TestReadAheadOverlapsTheSameReads(t *testing.T) {
	f := newTwins(t, 1, 1, smallWindow).start()
	f.runRandomCommands(200)
	testutil.RequireNoError(t, f.runSealer())
	roots, store, location := f.getState().Sealed.Roots, f.openStore(0), f.locations[0]
	store.Locations[0].Store = distantLocation{location}
	synctest.Test(t, func(t *testing.T) {
		runCheck := func(readsAhead bool) (duration time.Duration, readCount int) {
			startTime, firstCount := time.Now(), location.readCount
			testutil.RequireNoError(t, store.CheckTree(t.Context(), roots, Check{ReadsAll: true, ReadsAhead: readsAhead}))
			return time.Since(startTime), location.readCount - firstCount
		}
		serialDuration, expectedCount := runCheck(false)
		duration, readCount := runCheck(true)
		if t.Log(serialDuration, duration); readCount != expectedCount || duration > serialDuration/2 {
			t.Errorf("%d reads took %v, expected %d in half of %v", readCount, duration, expectedCount, serialDuration)
		}
		delete(location.objects, location.findName("segment"))
		if err := store.CheckTree(t.Context(), roots, Check{ReadsAll: true, ReadsAhead: true}); !errors.Is(err, ErrLost) {
			t.Errorf("the check has the error %v without a segment, expected ErrLost", err)
		}
	})
}
