package history

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

type stalledLocation struct{ objectstore.Store }

func (stalledLocation) GetObject(ctx context.Context, _ string) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStalledLocationDelaysOnlyOneRead(t *testing.T) {
	key, content := testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey()))), []byte("content")
	store := Store{Key: key, Locations: []archive.Location{{Name: "healthy", Store: &memoryLocation{objects: map[string][]byte{}}}}, HedgeDelay: time.Second}
	id := store.makeID("segment", 0, hashContent(content))
	testutil.Must(store.writeObject(t.Context(), id, content, 1))
	store.Locations = append([]archive.Location{{Name: "stalled", Store: stalledLocation{}}}, store.Locations...)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		state, startTime := &lookup{Reader: NewReader(func(uint32) Store { return store }, nil), store: store}, time.Now()
		for range 3 {
			testutil.Must(readObject(ctx, state, id, nil, func(content []byte) ([]byte, error) { return content, nil }))
		}
		if duration := time.Since(startTime); duration != store.HedgeDelay {
			t.Errorf("three reads took %v on the fake clock, expected %v", duration, store.HedgeDelay)
		}
	})
}
