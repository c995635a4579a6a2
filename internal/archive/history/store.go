// Package history seals a decision group's audit and access records into objects of the archive, and reads them back.
//
// The objects form trees. A leaf is a segment of a few thousand records. An index lists up to 16 adjacent children with
// their hashes, and its parts say which of them have a patient, a key or a study. The group's replicated state has only
// the roots, so it grows with the logarithm of the history, and fixes every byte of it.
//
//	history-XX/decision-GROUP.KIND.FIRST_POSITION.SHA256      KIND is segment, index or part; XX starts SHA256
//
// A name depends only on the content, which is a version byte and what segment.go or index.go describes, sealed with
// [repository.Key.SealObject]. So a repeated write is harmless, a fenced ledger cannot replace an object, and the epochs of a
// restored ledger share them. Nothing here deletes an object.
//
// A location receives an index only after everything below it. So a location that has a root has had its whole tree, and
// a copy can skip it.
//
//	sealer.go   [Sealer] seals, merges indexes, and drops sealed records from the replicas
//	keys.go     [Sealer] also gives the group the keys that version 4 has dropped
//	reader.go   [Reader] completes the answers to queries
//	check.go    [Store.CheckTree] finds damage, and copies what a location lacks
package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

const formatVersion = 1

// Store is one decision group's history in some locations.
type Store struct {
	Key           *repository.Key
	DecisionGroup uint32
	Locations     []archive.Location
	// HedgeDelay, if positive, is how long a read waits for one location before it also asks the next.
	HedgeDelay time.Duration
}

// objectID names an object, and verifies its content.
type objectID struct {
	name          string
	sha256        []byte
	firstPosition uint64
}

func (store Store) makeID(kind string, firstPosition uint64, sha256 []byte) objectID {
	return objectID{fmt.Sprintf("history-%.1x/decision-%d.%s.%012d.%x", sha256, store.DecisionGroup, kind, firstPosition, sha256), sha256, firstPosition}
}

func (store Store) getID(object *statev1.HistoryObject) objectID {
	if object.Level == 0 {
		return store.makeID("segment", object.FirstPosition, object.Sha256)
	}
	return store.makeID("index", object.FirstPosition, object.Sha256)
}

func (store Store) getPartID(index *statev1.HistoryObject, part *statev1.HistoryIndexPart) objectID {
	return store.makeID("part", index.FirstPosition, part.Sha256)
}

// objectCopy is what one location has under a name.
type objectCopy struct {
	location archive.Location
	// stored is encrypted. content lacks the version byte.
	stored, content []byte
	err             error
}

func (store Store) readCopy(ctx context.Context, location archive.Location, id objectID) objectCopy {
	stored, err := location.Store.GetObject(ctx, id.name)
	var content []byte
	if err == nil {
		content, err = store.Key.OpenObject(id.name, stored)
	}
	switch {
	case err != nil:
	case len(content) == 0 || content[0] != formatVersion:
		err = fmt.Errorf("its format version is %v, and this release reads %d", content[:min(1, len(content))], formatVersion)
	case !bytes.Equal(hashContent(content[1:]), id.sha256):
		err = fmt.Errorf("it %w: its content has another hash", repository.ErrCorrupt)
	default:
		return objectCopy{location, stored, content[1:], nil}
	}
	return objectCopy{location: location, err: &CopyError{id.name, location.Name, err}}
}

// CopyError is the failure to read or write one location's copy of an object.
type CopyError struct {
	Object, Location string
	Cause            error
}

func (err *CopyError) Error() string {
	switch {
	case errors.Is(err.Cause, repository.ErrCorrupt):
		return fmt.Sprintf("archive location %s: the history object %s is altered or damaged", err.Location, err.Object)
	case repository.IsDamage(err.Cause):
		return fmt.Sprintf("archive location %s: the history object %s is missing", err.Location, err.Object)
	}
	return fmt.Sprintf("archive location %s: the history object %s: %v", err.Location, err.Object, err.Cause)
}

func (err *CopyError) Unwrap() error { return err.Cause }

// runInEachLocation calls run in parallel, and returns its results in the order of the locations.
func (store Store) runInEachLocation(run func(archive.Location) objectCopy) []objectCopy {
	copies := make([]objectCopy, len(store.Locations))
	var running sync.WaitGroup
	for index, location := range store.Locations {
		running.Go(func() { copies[index] = run(location) })
	}
	running.Wait()
	return copies
}

func (store Store) readCopies(ctx context.Context, id objectID) []objectCopy {
	return store.runInEachLocation(func(location archive.Location) objectCopy { return store.readCopy(ctx, location, id) })
}

// readAnyCopy returns the first intact copy. failures are those that ended before it, or of all locations.
func (store Store) readAnyCopy(ctx context.Context, id objectID) (intact objectCopy, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reads := make(chan objectCopy, len(store.Locations))
	for remaining := store.Locations; len(failures) < len(store.Locations); {
		var hedge <-chan time.Time
		if len(remaining) > 0 {
			location := remaining[0]
			go func() { reads <- store.readCopy(ctx, location, id) }()
			if remaining = remaining[1:]; len(remaining) > 0 && store.HedgeDelay > 0 {
				hedge = time.After(store.HedgeDelay)
			}
		}
		select {
		case read := <-reads:
			if read.err == nil {
				return read, failures
			}
			failures = append(failures, read.err)
		case <-hedge:
		}
	}
	return objectCopy{err: errors.Join(append(failures, fmt.Errorf("no location has an intact copy of %s", id.name))...)}, failures
}

// writeCopy stores an object in location, and returns what it then reads there.
func (store Store) writeCopy(ctx context.Context, location archive.Location, id objectID, stored []byte) objectCopy {
	if err := location.Store.PutObject(ctx, id.name, stored); err != nil {
		return objectCopy{location: location, err: &CopyError{id.name, location.Name, err}}
	}
	return store.readCopy(ctx, location, id)
}

// keepIntact removes from the store the locations whose copies failed. It fails if fewer than minCount are left.
func (store *Store) keepIntact(copies []objectCopy, minCount int) error {
	var failures []error
	store.Locations = nil
	for _, read := range copies {
		if failures = append(failures, read.err); read.err == nil {
			store.Locations = append(store.Locations, read.location)
		}
	}
	if len(store.Locations) < minCount {
		return errors.Join(append(failures, fmt.Errorf("%d locations have the history's objects, expected %d", len(store.Locations), minCount))...)
	}
	return nil
}

// writeObject returns the stored size. Afterwards the store has only the locations from which the object was read back.
func (store *Store) writeObject(ctx context.Context, id objectID, content []byte, minCount int) (sizeBytes uint64, err error) {
	stored, err := store.Key.SealObject(id.name, append([]byte{formatVersion}, content...))
	if err != nil {
		return 0, err
	}
	copies := store.runInEachLocation(func(location archive.Location) objectCopy { return store.writeCopy(ctx, location, id, stored) })
	return uint64(len(stored)), store.keepIntact(copies, minCount)
}

func decodeIndex(content []byte) (*statev1.HistoryIndex, error) {
	index := new(statev1.HistoryIndex)
	if proto.Unmarshal(content, index) != nil || len(index.Children) > fanOut {
		return nil, errMalformed
	}
	return index, nil
}

// decodeCopy names the object in an error of decode.
func decodeCopy[Value any](id objectID, read objectCopy, decode func([]byte) (Value, error)) (value Value, err error) {
	if read.err != nil {
		return value, read.err
	}
	if value, err = decode(read.content); err != nil {
		return value, fmt.Errorf("the history object %s: %w", id.name, err)
	}
	return value, nil
}
