package agent

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// locateInterval bounds a site's rate of lookups, however many of its studies are paused or have lost their
	// aggregator. It is a sixth of the default join window, which the first agent to find a new holder opens.
	locateInterval = 500 * time.Millisecond
	lookupTimeout  = 10 * time.Second
)

func (site *site) locateStudy(ctx context.Context, name string) (*pomonav1.StudyLocation, error) {
	return transport.RetryValue(ctx, transport.RetryPolicy{}, func(ctx context.Context) (*pomonav1.StudyLocation, error) {
		return site.locator.LocateStudy(ctx, name)
	})
}

// fetchLocations asks the ledger only if no relay answers. All of a hospital's agents ask the same relay, where
// their lookups share a batch.
func (site *site) fetchLocations(ctx context.Context, names []string) ([]*pomonav1.StudyLocation, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(site.lifetime, cancel)()
	if err := site.lifetime.Err(); err != nil {
		return nil, err
	}
	if relay := site.relays.selectRelay(ctx, ""); relay != nil {
		var response *pomonav1.RelayServiceLocateStudiesResponse
		err := relay.sendCall(ctx, func(ctx context.Context) (err error) {
			response, err = relay.service.LocateStudies(ctx, &pomonav1.RelayServiceLocateStudiesRequest{Studies: names})
			return err
		})
		if !needsFallback(ctx, err) {
			return response.GetLocations(), err
		}
	}
	defer site.ledgerIdleTimer.Reset(ledgerIdleTimeout)
	response, err := site.ledger.LocateStudies(ctx, &pomonav1.LocateStudiesRequest{Studies: names})
	return response.GetLocations(), err
}
