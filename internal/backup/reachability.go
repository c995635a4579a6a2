package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// answerTimeout bounds the first read of a location. One at a lost site may never answer, and a restore reads it many times.
const answerTimeout = 10 * time.Second

// openAnsweringStore is [objectstore.Open], but fails if the location gives neither data nor an error within answerTimeout.
// That is safe for a slow one too, because a restore refuses an unreachable location unless the operator names it as lost.
func openAnsweringStore(name string, key *repository.Key) (objectstore.Store, error) {
	store, err := objectstore.Open(name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	answered := make(chan struct{})
	// A context cannot cancel a read of a hung mount.
	go func() {
		defer close(answered)
		_, _ = archive.Location{Name: name, Store: store}.ReadControl(ctx, key)
	}()
	select {
	case <-answered:
		return store, nil
	case <-time.After(answerTimeout):
		return nil, fmt.Errorf("archive location %s: a read has had no answer for %v", name, answerTimeout)
	}
}

// openStore opens a location that a record lists, and remembers the result.
func (origin *Origin) openStore(name string) (objectstore.Store, error) {
	name = origin.resolveLocation(name)
	opened, found := origin.storesByName[name]
	if !found {
		opened.store, opened.err = openAnsweringStore(name, origin.archiveKey)
		origin.storesByName[name] = opened
	}
	return opened.store, opened.err
}

type openedStore struct {
	store objectstore.Store
	err   error
}
