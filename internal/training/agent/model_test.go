package agent

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// publishVersion serves a version 1 whose first weight is firstWeight.
func (fixture *fixture) publishVersion(firstWeight float32) *pomonav1.ModelVersion {
	weights := testutil.Must(fixture.spec.ViewWeights(slices.Clone(fixture.weights)))
	weights.GetWeights()[0] = firstWeight
	file := weights.EncodeSafetensors()
	fixture.releasedFiles.Store("1", file)
	hash := sha256.Sum256(file)
	return &pomonav1.ModelVersion{Version: 1, Sha256: hash[:]}
}

func TestPrefetchedModelIsUsedOnlyWithTheAnnouncedHash(t *testing.T) {
	for name, testCase := range map[string]struct {
		servedWeight, announcedWeight float32
		expectedDownloadCount         int32
	}{
		"announced hash is the released one": {1, 1, 2},
		"announced hash differs":             {1, 2, 3},
		"prefetched file is corrupt":         {2, 1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t, 1)
			agent := fixture.newAgent("first")
			first := testutil.Must(fixture.waitForAttempt(agent))
			testutil.Must(first.FetchModel(t.Context()))

			released := fixture.publishVersion(1)
			fixture.publishVersion(testCase.servedWeight)
			fixture.releases <- released
			for fixture.downloadCount.Load() < 2 {
				time.Sleep(time.Millisecond)
			}

			message := proto.CloneOf(fixture.announcement)
			message.Attempt.Round, message.Model = 2, fixture.publishVersion(testCase.announcedWeight)
			mustSucceed(t, first.feed.addAnnouncement(message, first.announcement.holder, nil))
			fetched := testutil.Must(testutil.Must(fixture.waitForAttempt(agent)).FetchModel(t.Context()))
			weight, downloadCount := fetched.GetWeights()[0], fixture.downloadCount.Load()
			if weight != testCase.announcedWeight || downloadCount != testCase.expectedDownloadCount {
				t.Errorf("first weight is %v after %d downloads, expected %v after %d",
					weight, downloadCount, testCase.announcedWeight, testCase.expectedDownloadCount)
			}
		})
	}
}

func TestAnnouncedModelFileIsUsedOnlyIfItsHashMatches(t *testing.T) {
	t.Parallel()
	for expectedDownloadCount := range int32(2) {
		fixture := newFixture(t, 1)
		file := append([]byte{}, fixture.weights...)
		file[len(file)-1] ^= byte(expectedDownloadCount)
		fixture.announcement.ModelFile = file
		attempt, err := fixture.waitForAttempt(fixture.newAgent("agent"))
		mustSucceed(t, err)
		fetched, err := attempt.FetchModel(t.Context())
		mustSucceed(t, err)
		downloadCount, lastWeight := fixture.downloadCount.Load(), fetched.GetWeights()[testParameterCount-1]
		if downloadCount != expectedDownloadCount || lastWeight != 0 {
			t.Errorf("downloadCount is %d and lastWeight %v, expected %d and 0",
				downloadCount, lastWeight, expectedDownloadCount)
		}
	}
}

func TestJoinPrecedesASlowDownloadAndTrainingFollowsIt(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t, 1)
	var downloadTime atomic.Pointer[time.Time]
	fixture.beforeDownload = func(ctx context.Context) {
		// The request for keys follows the admission.
		for fixture.keyRequestCount.Load() == 0 && transport.Sleep(ctx, time.Millisecond) == nil {
		}
		downloadTime.Store(new(time.Now()))
	}
	update, err := testutil.Must(fixture.waitForAttempt(fixture.newAgent("agent"))).Join(t.Context(), nil)
	mustSucceed(t, err)
	defer update.discardUnsealed()
	if servedTime := downloadTime.Load(); servedTime == nil || update.schedule.startTime.Before(*servedTime) {
		t.Errorf("training starts at %v, expected after the download at %v", update.schedule.startTime, servedTime)
	}
}
