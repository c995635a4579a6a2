// Package faultstore injects one fault into the calls of a set of object stores, for tests.
//
// A test runs its operation once with the zero [Injector], and reads [Injector.ListCalls]. It then repeats the operation
// with [NewInjector] for each of those calls, and for each of [Call.ListFaults].
package faultstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
)

// Fault is what happens to a call.
type Fault string

// The faults. All but Unmount and Kill affect one call.
const (
	// Error fails the call without an effect.
	Error Fault = "error"
	// NotFound fails the call with [fs.ErrNotExist], without an effect.
	NotFound Fault = "404"
	// EmptyListing returns no names and no error.
	EmptyListing Fault = "empty listing"
	// PartialListing omits the last name, and each other one with probability 1/2.
	PartialListing Fault = "partial listing"
	// Hang blocks the call until its context ends.
	Hang Fault = "hang"
	// Unmount makes the location empty from this call on. Writes to it succeed, and are discarded.
	Unmount Fault = "unmount"
	// Kill lets the call take effect, and then fails it and every later call of every location.
	Kill Fault = "kill"
)

// ErrInjected is the error of [Error] and [Kill].
var ErrInjected = errors.New("injected storage fault")

// Operation is a method of [objectstore.Store].
type Operation string

// The operations.
const (
	Put    Operation = "put"
	Get    Operation = "get"
	List   Operation = "list"
	Delete Operation = "delete"
)

// Call identifies a call independently of the order of concurrent ones, and of the random parts of names.
type Call struct {
	Location  string
	Operation Operation
	// Name is the object or collection, with "*" in place of each restore ID and each run of 16 or more hexadecimal digits.
	Name string
	// Occurrence counts the earlier calls whose other fields are equal.
	Occurrence int
}

var randomPattern = regexp.MustCompile(`\d{8}-\d{9}-[a-z0-9]{6}|[0-9a-f]{16,}`)

// ListFaults returns the faults that can happen to call.
func (call Call) ListFaults() []Fault {
	if call.Operation == List {
		return []Fault{Error, NotFound, EmptyListing, PartialListing, Hang, Unmount, Kill}
	}
	return []Fault{Error, NotFound, Hang, Unmount, Kill}
}

// Injector is safe for concurrent use. The zero value injects nothing.
type Injector struct {
	// OnHang, if set, is called when a call starts to hang.
	OnHang func()

	target Call
	fault  Fault
	seed   uint64

	mutex       sync.Mutex // guards the fields below
	calls       []Call
	counts      map[Call]int
	hasInjected bool
}

// NewInjector returns an injector of fault at target. seed selects the names of a partial listing.
func NewInjector(target Call, fault Fault, seed uint64) *Injector {
	return &Injector{target: target, fault: fault, seed: seed}
}

// WrapStore returns store, which has the name location, with the injector's fault.
func (injector *Injector) WrapStore(location string, store objectstore.Store) objectstore.Store {
	return faultyStore{injector, location, store}
}

// ListCalls returns the calls so far, in order of their start.
func (injector *Injector) ListCalls() []Call {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	return slices.Clone(injector.calls)
}

// HasInjected reports whether the target call has occurred.
func (injector *Injector) HasInjected() bool {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	return injector.hasInjected
}

// recordCall returns the call's fault, or an empty one.
func (injector *Injector) recordCall(location string, operation Operation, name string) Fault {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	if injector.counts == nil {
		injector.counts = map[Call]int{}
	}
	first := Call{location, operation, randomPattern.ReplaceAllString(name, "*"), 0}
	call := first
	call.Occurrence = injector.counts[first]
	injector.counts[first]++
	injector.calls = append(injector.calls, call)
	switch {
	case call == injector.target:
		injector.hasInjected = true
		return injector.fault
	case injector.hasInjected && injector.fault == Kill:
		return Error
	case injector.hasInjected && injector.fault == Unmount && location == injector.target.Location:
		return Unmount
	}
	return ""
}

type faultyStore struct {
	injector *Injector
	location string
	store    objectstore.Store
}

// runCall calls run unless the call's fault prevents it.
func (store faultyStore) runCall(ctx context.Context, operation Operation, name string, run func() error) (Fault, error) {
	fault := store.injector.recordCall(store.location, operation, name)
	var err error
	switch {
	case fault == Error:
		err = ErrInjected
	case fault == NotFound, fault == Unmount && operation == Get:
		err = fs.ErrNotExist
	case fault == Hang:
		if store.injector.OnHang != nil {
			store.injector.OnHang()
		}
		<-ctx.Done()
		err = ctx.Err()
	case fault == Kill:
		_, err = run(), ErrInjected
	case fault == Unmount, fault == EmptyListing:
		return fault, nil
	default:
		return fault, run()
	}
	return fault, fmt.Errorf("%s %s: %w", operation, name, err)
}

func (store faultyStore) PutObject(ctx context.Context, name string, data []byte) error {
	_, err := store.runCall(ctx, Put, name, func() error { return store.store.PutObject(ctx, name, data) })
	return err
}

func (store faultyStore) GetObject(ctx context.Context, name string) (data []byte, err error) {
	if _, err := store.runCall(ctx, Get, name, func() (err error) {
		data, err = store.store.GetObject(ctx, name)
		return err
	}); err != nil {
		return nil, err
	}
	return data, nil
}

func (store faultyStore) ListObjects(ctx context.Context, collection string, namePattern *regexp.Regexp) (names []string, err error) {
	fault, err := store.runCall(ctx, List, collection, func() (err error) {
		names, err = store.store.ListObjects(ctx, collection, namePattern)
		return err
	})
	if err != nil {
		return nil, err
	}
	if fault == PartialListing && len(names) > 0 {
		random := rand.New(rand.NewPCG(store.injector.seed, 0))
		names = slices.DeleteFunc(names[:len(names)-1], func(string) bool { return random.IntN(2) == 0 })
	}
	return names, nil
}

func (store faultyStore) DeleteObject(ctx context.Context, name string) error {
	_, err := store.runCall(ctx, Delete, name, func() error { return store.store.DeleteObject(ctx, name) })
	return err
}
