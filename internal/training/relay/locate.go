package relay

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/locator"
)

const (
	// locateInterval bounds the rate of the relay's calls to the ledger, for all of its clients and studies.
	locateInterval = 100 * time.Millisecond
	locateTimeout  = 2 * time.Second
)

func newLocator(ledger locator.Ledger) *locator.Locator {
	fetchLocations := func(ctx context.Context, names []string) ([]*pomonav1.StudyLocation, error) {
		return locator.FetchFromLedger(ctx, ledger, names)
	}
	return &locator.Locator{Fetch: fetchLocations, MinInterval: locateInterval, Timeout: locateTimeout}
}

// LocateStudies implements pomonav1connect.RelayServiceHandler.
func (relay *relay) LocateStudies(
	ctx context.Context, request *pomonav1.RelayServiceLocateStudiesRequest,
) (*pomonav1.RelayServiceLocateStudiesResponse, error) {
	locations, err := relay.locator.LocateStudies(ctx, request.GetStudies())
	return &pomonav1.RelayServiceLocateStudiesResponse{Locations: locations}, err
}
