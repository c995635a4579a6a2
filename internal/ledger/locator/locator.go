// Package locator batches the lookups of studies' states and lease holders. Agents, relays and ledger nodes each
// have a Locator, so the rate of calls from one to the next depends on neither the number of studies nor the
// number of callers. journal/separate-agents.md has the measurements.
package locator

import (
	"context"
	"fmt"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// MaxStudyCount bounds the names of one request, and of one batch.
const MaxStudyCount = 256

// Locator is safe for concurrent use. Its exported fields are required, and must not change after the first call.
//
// It caches nothing: a caller joins only a batch that has not started, so its result is as recent as that of a
// call of its own. A stale lease holder would make an agent abandon an attempt at the current one. Batches may
// overlap, so a slow one does not delay the next.
type Locator struct {
	// Fetch returns one location for each of the distinct names, in order.
	Fetch func(ctx context.Context, names []string) ([]*pomonav1.StudyLocation, error)
	// MinInterval separates the starts of two batches, unless the first is full. An idle Locator adds no delay.
	MinInterval time.Duration
	// Timeout bounds each call of Fetch.
	Timeout time.Duration

	mutex sync.Mutex // guards the fields below, and the names and indexesByName of pending
	// pending is nil, or the batch that starts at startTime.
	pending   *batch
	startTime time.Time
}

type batch struct {
	names         []string
	indexesByName map[string]int
	// done is closed once locations and err are set.
	done      chan struct{}
	locations []*pomonav1.StudyLocation
	err       error
}

// LocateStudy is LocateStudies for one name, and returns the location's error as its own.
func (locator *Locator) LocateStudy(ctx context.Context, name string) (*pomonav1.StudyLocation, error) {
	locations, err := locator.LocateStudies(ctx, []string{name})
	if err != nil {
		return nil, err
	}
	if detail := locations[0].GetError(); detail != nil {
		return nil, apierror.FromDetail(detail)
	}
	return locations[0], nil
}

// LocateStudies returns one location for each of names, in order. The caller must not modify the locations.
func (locator *Locator) LocateStudies(ctx context.Context, names []string) ([]*pomonav1.StudyLocation, error) {
	// An invalid name would make the server refuse the whole batch.
	if err := ValidateNames(names); err != nil {
		return nil, err
	}
	joined := locator.joinBatch(names)
	select {
	case <-joined.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if joined.err != nil {
		return nil, joined.err
	}
	locations := make([]*pomonav1.StudyLocation, len(names))
	for index, name := range names {
		locations[index] = joined.locations[joined.indexesByName[name]]
	}
	return locations, nil
}

// ValidateNames checks the studies of a LocateStudiesRequest.
func ValidateNames(names []string) error {
	if len(names) == 0 || len(names) > MaxStudyCount {
		return apierror.New(apierror.InvalidArgument, "studies has %d names, expected 1 to %d", len(names), MaxStudyCount)
	}
	for index, name := range names {
		if err := studyspec.ValidateName(name); err != nil {
			return apierror.New(apierror.InvalidArgument, "studies[%d]: %v", index, err)
		}
	}
	return nil
}

func (locator *Locator) joinBatch(names []string) *batch {
	locator.mutex.Lock()
	defer locator.mutex.Unlock()
	if locator.pending == nil {
		locator.startTime = time.Now().Add(max(0, time.Until(locator.startTime.Add(locator.MinInterval))))
	}
	if locator.pending == nil || !locator.pending.hasCapacityFor(names) {
		added := &batch{indexesByName: map[string]int{}, done: make(chan struct{})}
		locator.pending = added
		time.AfterFunc(time.Until(locator.startTime), func() { locator.runBatch(added) })
	}
	pending := locator.pending
	for _, name := range names {
		if _, found := pending.indexesByName[name]; !found {
			pending.indexesByName[name] = len(pending.names)
			pending.names = append(pending.names, name)
		}
	}
	return pending
}

func (batch *batch) hasCapacityFor(names []string) bool {
	nameCount := len(batch.names)
	for _, name := range names {
		if _, found := batch.indexesByName[name]; !found {
			nameCount++
		}
	}
	return nameCount <= MaxStudyCount
}

func (locator *Locator) runBatch(started *batch) {
	defer close(started.done)
	locator.mutex.Lock()
	if locator.pending == started {
		locator.pending = nil
	}
	locator.mutex.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), locator.Timeout)
	defer cancel()
	started.locations, started.err = locator.Fetch(ctx, started.names)
	if started.err == nil && len(started.locations) != len(started.names) {
		started.err = fmt.Errorf("locations has %d elements, expected %d", len(started.locations), len(started.names))
	}
	if started.err != nil && ctx.Err() != nil {
		// The batch's timeout must not pass for a caller's deadline.
		started.err = apierror.New(apierror.Unavailable, "locate studies within %v: %v", locator.Timeout, started.err)
	}
}

// ReadEachStudy calls readStudy for all names concurrently.
func ReadEachStudy(names []string, readStudy func(name string) (*pomonav1.Study, error)) []*pomonav1.StudyLocation {
	locations := make([]*pomonav1.StudyLocation, len(names))
	var reads sync.WaitGroup
	for index, name := range names {
		reads.Go(func() { locations[index] = NewLocation(readStudy(name)) })
	}
	reads.Wait()
	return locations
}

// NewLocation converts the result of reading a study. An error without a reason becomes Unavailable.
func NewLocation(study *pomonav1.Study, err error) *pomonav1.StudyLocation {
	if err == nil {
		return &pomonav1.StudyLocation{State: study.GetState(), AggregatorAddress: study.GetAggregatorAddress()}
	}
	return &pomonav1.StudyLocation{Error: apierror.ConvertToDetail(err)}
}
