package locator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// newTestLocator returns a locator whose addresses are "NAME:BATCH_NUMBER".
func newTestLocator(fetchDuration time.Duration) (*Locator, *atomic.Int32) {
	var batchCount atomic.Int32
	fetchLocations := func(ctx context.Context, names []string) ([]*pomonav1.StudyLocation, error) {
		batchNumber := batchCount.Add(1)
		return ReadEachStudy(names, func(name string) (*pomonav1.Study, error) {
			return &pomonav1.Study{AggregatorAddress: fmt.Sprint(name, ":", batchNumber)}, nil
		}), errors.Join(ValidateNames(names), transport.Sleep(ctx, fetchDuration))
	}
	return &Locator{Fetch: fetchLocations, MinInterval: time.Second, Timeout: time.Minute}, &batchCount
}

func checkAddress(t *testing.T, locator *Locator, name string, expectedBatchNumber int) {
	location, err := locator.LocateStudy(t.Context(), name)
	if expected := fmt.Sprint(name, ":", expectedBatchNumber); err != nil || location.AggregatorAddress != expected {
		t.Errorf("location is %v with error %v, expected address %s", location, err, expected)
	}
}

func TestLookupsDuringABatchShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locator, _ := newTestLocator(10 * time.Second)
		startTime := time.Now()
		var lookups sync.WaitGroup
		lookups.Go(func() { checkAddress(t, locator, "study-0", 1) })
		time.Sleep(time.Millisecond)
		for index := range 900 {
			lookups.Go(func() { checkAddress(t, locator, fmt.Sprint("study-", index%MaxStudyCount), 2) })
			time.Sleep(time.Millisecond)
		}
		if _, err := locator.LocateStudy(t.Context(), "invalid name"); apierror.GetReason(err) != apierror.InvalidArgument {
			t.Errorf("error is %v, expected InvalidArgument", err)
		}
		lookups.Wait()
		if elapsed := time.Since(startTime); elapsed != 11*time.Second {
			t.Errorf("the lookups took %v, expected MinInterval and one Fetch, 11s", elapsed)
		}
	})
}

func TestFullBatchIsSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locator, batchCount := newTestLocator(time.Millisecond)
		checkAddress(t, locator, "study", 1)
		var lookups sync.WaitGroup
		for index := range 2*MaxStudyCount + 1 {
			lookups.Go(func() {
				if _, err := locator.LocateStudy(t.Context(), fmt.Sprint("study-", index)); err != nil {
					t.Error(err)
				}
			})
		}
		if lookups.Wait(); batchCount.Load() != 4 {
			t.Errorf("batchCount is %d, expected 4", batchCount.Load())
		}
	})
}

func TestTimeoutOfABatchIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locator, _ := newTestLocator(time.Hour)
		if _, err := locator.LocateStudy(t.Context(), "study"); apierror.GetReason(err) != apierror.Unavailable {
			t.Errorf("error is %v, expected Unavailable", err)
		}
	})
}

func TestShortResponseIsAnError(t *testing.T) {
	locator, _ := newTestLocator(0)
	locator.Fetch = func(context.Context, []string) ([]*pomonav1.StudyLocation, error) { return nil, nil }
	if _, err := locator.LocateStudy(t.Context(), "study"); err == nil {
		t.Error("error is nil, expected one for 0 locations")
	}
}
