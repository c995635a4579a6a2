package service

import (
	"context"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/locator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

const (
	// locateInterval bounds the rate at which a node reads one study for all callers of LocateStudies.
	locateInterval = 25 * time.Millisecond
	// locateTimeout is the longest that a decision group without a quorum delays the other studies of a request.
	locateTimeout = 1500 * time.Millisecond
)

// LocateStudies implements LedgerService.
func (service *Service) LocateStudies(
	ctx context.Context, request *pomonav1.LocateStudiesRequest,
) (*pomonav1.LocateStudiesResponse, error) {
	if err := locator.ValidateNames(request.Studies); err != nil {
		return nil, err
	}
	indexesByGroup := map[sharding.GroupID][]int{}
	for index, name := range request.Studies {
		// Under the latest layout, the names of a batch share their first group, and every later one that they can need.
		group := service.getLayout().HashName(name)
		indexesByGroup[group] = append(indexesByGroup[group], index)
	}
	locations := make([]*pomonav1.StudyLocation, len(request.Studies))
	var lookups sync.WaitGroup
	for group, indexes := range indexesByGroup {
		lookups.Go(func() {
			names := make([]string, len(indexes))
			for position, index := range indexes {
				names[position] = request.Studies[index]
			}
			located, err := service.getLocator(group).LocateStudies(ctx, names)
			if err != nil {
				located = slices.Repeat([]*pomonav1.StudyLocation{locator.NewLocation(nil, err)}, len(names))
			}
			for position, index := range indexes {
				locations[index] = located[position]
			}
		})
	}
	lookups.Wait()
	// With no answer at all, this node may be the one that is cut off.
	if !slices.ContainsFunc(locations, func(location *pomonav1.StudyLocation) bool {
		return location.GetError().GetReason() != apierror.Unavailable
	}) {
		return nil, apierror.FromDetail(locations[0].Error)
	}
	return &pomonav1.LocateStudiesResponse{Locations: locations}, nil
}

// getLocator returns the locator of one decision group, so that a failed group delays no batch of another.
func (service *Service) getLocator(group sharding.GroupID) *locator.Locator {
	stored, found := service.locatorsByGroup.Load(group)
	if !found {
		added := &locator.Locator{Fetch: service.readLocations, MinInterval: locateInterval, Timeout: locateTimeout}
		stored, _ = service.locatorsByGroup.LoadOrStore(group, added)
	}
	return stored.(*locator.Locator)
}

func (service *Service) readLocations(ctx context.Context, names []string) ([]*pomonav1.StudyLocation, error) {
	readStudy := func(name string) (*pomonav1.Study, error) { return service.readStudy(router.WithPacing(ctx), name) }
	return locator.ReadEachStudy(names, readStudy), nil
}
