package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
)

const (
	// answerTimeout bounds the first read of a location. One at a lost site may never answer, and a restore reads it many times.
	// That is safe for a slow one too, because a restore refuses an unreachable location unless the operator names it as lost.
	answerTimeout = 10 * time.Second
	// callTimeout bounds each later call of a directory, which shows no progress. The client of a bucket detects a stall itself.
	callTimeout = 10 * time.Minute

	controlCollection = "control"
)

// anchorPattern matches the objects of controlCollection that no command writes to a location that lacks them.
var anchorPattern = regexp.MustCompile(`^(record|marker)\.[a-z0-9._-]+$`)

// storeOpener has what a test replaces.
type storeOpener struct {
	open       func(name string) (objectstore.Store, error)
	startTimer func(time.Duration) <-chan time.Time
}

func newOpener(proxyURL *url.URL) storeOpener {
	return storeOpener{func(name string) (objectstore.Store, error) { return objectstore.OpenWithProxy(name, proxyURL) }, time.After}
}

// checkedStore is a location as the commands of this package use it. They read once, and take what they do not find for
// nonexistent. So it reports an absence only if two calls agree on it, and the location is still mounted between them.
type checkedStore struct {
	store      objectstore.Store
	startTimer func(time.Duration) <-chan time.Time
	isBucket   bool

	// anchors are the latest names that matched anchorPattern. It is nil if the location has never had any.
	anchors atomic.Pointer[[]string]
	// timeoutErr fails every call after one that has timed out.
	timeoutErr atomic.Pointer[error]
}

// openStore is [objectstore.Open], but fails if the location gives neither data nor an error within answerTimeout.
func (opener storeOpener) openStore(name string) (objectstore.Store, error) {
	opened, err := opener.open(name)
	if err != nil {
		return nil, err
	}
	store := &checkedStore{store: opened, startTimer: opener.startTimer, isBucket: strings.HasPrefix(name, "s3://")}
	names, _ := runCall(context.Background(), store, store.startTimer(answerTimeout), func(ctx context.Context) ([]string, error) {
		return opened.ListObjects(ctx, controlCollection, anchorPattern)
	})
	if store.timeoutErr.Load() != nil {
		return nil, fmt.Errorf("archive location %s: a read has had no answer for %v", name, answerTimeout)
	}
	store.recordAnchors(names)
	return store, nil
}

// runCall stops waiting for run at timeout or at the end of ctx, which cannot cancel a call of a hung mount.
func runCall[Value any](ctx context.Context, store *checkedStore, timeout <-chan time.Time, run func(context.Context) (Value, error)) (Value, error) {
	type answer struct {
		value Value
		err   error
	}
	var received answer
	if err := store.timeoutErr.Load(); err != nil {
		return received.value, *err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, 1)
	go func() {
		value, err := run(ctx)
		answers <- answer{value, err}
	}()
	select {
	case received = <-answers:
	case <-ctx.Done():
		received.err = ctx.Err()
	case <-timeout:
		err := fmt.Errorf("a call has had no answer for %v", callTimeout)
		store.timeoutErr.Store(&err)
		received.err = err
	}
	return received.value, received.err
}

func (store *checkedStore) startTimeout() <-chan time.Time {
	if store.isBucket {
		return nil
	}
	return store.startTimer(callTimeout)
}

func (store *checkedStore) listOnce(ctx context.Context, collection string, namePattern *regexp.Regexp) ([]string, error) {
	return runCall(ctx, store, store.startTimeout(), func(ctx context.Context) ([]string, error) {
		return store.store.ListObjects(ctx, collection, namePattern)
	})
}

func (store *checkedStore) getOnce(ctx context.Context, name string) ([]byte, error) {
	return runCall(ctx, store, store.startTimeout(), func(ctx context.Context) ([]byte, error) { return store.store.GetObject(ctx, name) })
}

func (store *checkedStore) recordAnchors(names []string) {
	if names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !anchorPattern.MatchString(name) }); len(names) > 0 {
		store.anchors.Store(&names)
	}
}

// checkMounted fails if the location has lost every one of its anchors. Its error never matches [fs.ErrNotExist].
func (store *checkedStore) checkMounted(ctx context.Context) error {
	anchors := store.anchors.Load()
	if anchors == nil {
		return nil
	}
	names, err := store.listOnce(ctx, controlCollection, anchorPattern)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(*anchors, name) }) {
		return errors.New("its records have vanished during this command: check that it is mounted, and repeat the command")
	}
	store.recordAnchors(names)
	return err
}

// ListObjects returns the union of two listings.
func (store *checkedStore) ListObjects(ctx context.Context, collection string, namePattern *regexp.Regexp) ([]string, error) {
	firstNames, err := store.listOnce(ctx, collection, namePattern)
	if err != nil {
		return nil, err
	} else if err := store.checkMounted(ctx); err != nil {
		return nil, err
	}
	names, err := store.listOnce(ctx, collection, namePattern)
	if err != nil {
		return nil, err
	}
	names = slices.Compact(slices.Sorted(slices.Values(append(names, firstNames...))))
	if collection == controlCollection {
		store.recordAnchors(names)
	}
	return names, nil
}

func (store *checkedStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	if object, err := store.getOnce(ctx, name); !errors.Is(err, fs.ErrNotExist) {
		return object, err
	} else if err := store.checkMounted(ctx); err != nil {
		return nil, err
	}
	return store.getOnce(ctx, name)
}

// PutObject checks the location before the write, so that it leaves nothing below an absent mount, and again after it.
func (store *checkedStore) PutObject(ctx context.Context, name string, data []byte) error {
	if err := store.checkMounted(ctx); err != nil {
		return err
	}
	if _, err := runCall(ctx, store, store.startTimeout(), func(ctx context.Context) (any, error) {
		return nil, store.store.PutObject(ctx, name, data)
	}); err != nil {
		return err
	}
	return store.checkMounted(ctx)
}

func (store *checkedStore) DeleteObject(ctx context.Context, name string) error {
	_, err := runCall(ctx, store, store.startTimeout(), func(ctx context.Context) (any, error) { return nil, store.store.DeleteObject(ctx, name) })
	return err
}
