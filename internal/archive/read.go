package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// The read of an object has one of four results, and its error matches only one of these:
//
//	nil                      a location has an intact copy
//	ErrUnreadable            a location that may have one has failed, or lists the object and does not return it
//	repository.ErrCorrupt    every copy was read, and is damaged
//	fs.ErrNotExist           no location has it. If it was listed, a later listing lacks it, so it was pruned
//
// An unreadable object may be written again, but never deleted or omitted on that account.

// ErrUnreadable reports an object that may have an intact copy, which cannot be read now.
var ErrUnreadable = errors.New("an object cannot be read")

// readAnyCopy returns the first result of read that is no error.
func readAnyCopy[Value any](archive Archive, read func(Location) (Value, error)) (value Value, err error) {
	var absences, corruptions, failures []error
	for _, location := range archive.Locations {
		switch value, err = read(location); {
		case err == nil:
			return value, nil
		case errors.Is(err, fs.ErrNotExist):
			absences = append(absences, location.wrapError(err))
		case errors.Is(err, repository.ErrCorrupt):
			corruptions = append(corruptions, location.wrapError(err))
		default:
			failures = append(failures, location.wrapError(err))
		}
	}
	if len(failures) > 0 {
		return value, fmt.Errorf("%w: %w", ErrUnreadable, errors.Join(failures...))
	}
	return value, cmp.Or(errors.Join(corruptions...), errors.Join(absences...), fs.ErrNotExist)
}

// collectionReader reads objects of a collection that existed before it was created. It is safe for concurrent use.
type collectionReader struct {
	archive    Archive
	collection collection
	// listings has an element for each location, by name.
	listings map[string]*cachedListing
}

// cachedListing is the latest listing of one location, which concurrent misses share.
type cachedListing struct {
	startCount atomic.Int64

	mutex   sync.Mutex // guards the fields below, and is held during a listing
	isValid bool
	names   []string
}

func (archive Archive) newReader(collection collection) collectionReader {
	reader := collectionReader{archive, collection, map[string]*cachedListing{}}
	for _, location := range archive.Locations {
		reader.listings[location.Name] = &cachedListing{}
	}
	return reader
}

// isListed returns true only if a listing that has started during the call has baseName.
func (reader collectionReader) isListed(ctx context.Context, location Location, baseName string) (bool, error) {
	listing := reader.listings[location.Name]
	earlierCount := listing.startCount.Load()
	listing.mutex.Lock()
	defer listing.mutex.Unlock()
	if _, found := slices.BinarySearch(listing.names, baseName); listing.isValid && (!found || listing.startCount.Load() > earlierCount) {
		return found, nil
	}
	listing.startCount.Add(1)
	names, err := location.listNames(ctx, reader.collection)
	listing.names, listing.isValid = names, err == nil
	return slices.Contains(names, baseName), err
}

// readCopy returns the stored bytes of one location's copy.
func (reader collectionReader) readCopy(ctx context.Context, location Location, baseName string) ([]byte, error) {
	name := reader.collection.formatName(baseName)
	object, err := location.Store.GetObject(ctx, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return object, err
	}
	if isListed, listErr := reader.isListed(ctx, location, baseName); !isListed {
		return nil, cmp.Or(listErr, err)
	}
	// A backfill may have written it since the first read.
	if object, err = location.Store.GetObject(ctx, name); !errors.Is(err, fs.ErrNotExist) {
		return object, err
	}
	// Pruning may have deleted it since the listing.
	if isListed, listErr := reader.isListed(ctx, location, baseName); !isListed {
		return nil, cmp.Or(listErr, err)
	}
	return nil, fmt.Errorf("object %s is listed, but its read finds nothing", name)
}

// readContent returns what follows the version byte in any intact copy of an object.
func (reader collectionReader) readContent(ctx context.Context, baseName string) ([]byte, error) {
	name := reader.collection.formatName(baseName)
	content, err := readAnyCopy(reader.archive, func(location Location) ([]byte, error) {
		object, err := reader.readCopy(ctx, location, baseName)
		if err != nil {
			return nil, err
		}
		return reader.archive.Key.OpenObject(name, object)
	})
	if err != nil {
		return nil, err
	}
	if len(content) == 0 || content[0] != formatVersion {
		return nil, fmt.Errorf("object %s has format version %v, and this release reads %d", name, content[:min(1, len(content))], formatVersion)
	}
	return content[1:], nil
}

func (reader collectionReader) readMessage(ctx context.Context, baseName string, message proto.Message) error {
	content, err := reader.readContent(ctx, baseName)
	if err == nil && proto.Unmarshal(content, message) != nil {
		return fmt.Errorf("object %s %w: its message is malformed", reader.collection.formatName(baseName), repository.ErrCorrupt)
	}
	return err
}

// ReadCopy returns the stored bytes of the object name, which has existed. Unlike the store's own read, it reports an
// absence only if a listing confirms it.
func (location Location) ReadCopy(ctx context.Context, name string) ([]byte, error) {
	only := collection{path.Dir(name), regexp.MustCompile("^" + regexp.QuoteMeta(path.Base(name)) + "$")}
	return Archive{}.SelectLocation(location).newReader(only).readCopy(ctx, location, path.Base(name))
}
