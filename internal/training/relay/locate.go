package relay

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/locator"
)

const (
	// locateInterval bounds the rate of the relay's calls to the ledger, for all of its clients and studies.
	locateInterval = 100 * time.Millisecond
	locateTimeout  = 2 * time.Second
)

func newLocator(lifetime context.Context, ledger *ledgerclient.Client) *locator.Locator {
	breaker := &circuitBreaker{lifetime: lifetime, peer: "the ledger", probePeer: func(ctx context.Context) error {
		_, err := ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
		return err
	}}
	fetchLocations := func(ctx context.Context, names []string) ([]*pomonav1.StudyLocation, error) {
		var response *pomonav1.LocateStudiesResponse
		err := breaker.sendCall(ctx, func() (err error) {
			response, err = ledger.LocateStudies(ctx, &pomonav1.LocateStudiesRequest{Studies: names})
			return err
		})
		return response.GetLocations(), err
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
