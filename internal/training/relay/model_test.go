package relay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// fileTransport answers every request with its bytes.
type fileTransport []byte

func (file fileTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(file)), Body: io.NopCloser(bytes.NewReader(file))}, nil
}

func TestCachedModelsAreBoundedAndFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes = 100
		file := make(fileTransport, sizeBytes)
		hash, holder := sha256.Sum256(file), &leaseHolder{address: "aggregator.invalid:1"}
		relay := &relay{lifetime: t.Context(), vectors: &http.Client{Transport: file}, modelMemory: semaphore.NewWeighted(2 * sizeBytes)}
		fetchVersion := func(study *study, version uint64) error {
			study.addAttempt(holder, &pomonav1.AttemptAnnouncement{
				Attempt: &pomonav1.AttemptID{Study: study.name, Round: version + 1, Attempt: 1},
				Model:   &pomonav1.ModelVersion{Version: version, Sha256: hash[:], SizeBytes: sizeBytes},
			})
			_, err := study.getLatest().fetchModel(t.Context())
			return err
		}
		first, second := &study{relay: relay, name: "first"}, &study{relay: relay, name: "second"}
		for version := range uint64(5) {
			if err := fetchVersion(first, version); err != nil {
				t.Errorf("version %d has error %v, expected it to reuse the memory of an earlier one", version, err)
			}
		}
		if err := fetchVersion(second, 0); apierror.GetReason(err) != apierror.Overloaded || !apierror.IsRetryable(err) {
			t.Errorf("a third model has error %v, expected OVERLOADED", err)
		}
		time.Sleep(2 * minRetention)
		if err := fetchVersion(second, 1); err != nil {
			t.Errorf("error is %v after the first study's attempts expired, expected none", err)
		}
	})
}

// slowTransport sends one zero byte in each byteInterval, and stalls after sentBytes of sizeBytes.
type slowTransport struct {
	byteInterval         time.Duration
	sentBytes, sizeBytes int64
}

func (link slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { _ = reader.Close() })
	go func() {
		for range link.sentBytes {
			if transport.Sleep(request.Context(), link.byteInterval) == nil {
				_, _ = writer.Write([]byte{0})
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, ContentLength: link.sizeBytes, Body: reader}, nil
}

func TestDownloadIsCanceledOnlyIfItCannotFinishInTime(t *testing.T) {
	const sizeBytes, millisecond = 100, time.Millisecond
	for name, testCase := range map[string]struct {
		link             slowTransport
		expectedDuration time.Duration
		isFetched        bool
	}{
		"needs 12 s of 20": {slowTransport{120 * millisecond, sizeBytes, sizeBytes}, 12 * time.Second, true},
		"needs 17 s of 20": {slowTransport{170 * millisecond, sizeBytes, sizeBytes}, 17 * time.Second, true},
		"needs 30 s of 20": {slowTransport{300 * millisecond, sizeBytes, sizeBytes}, 10 * time.Second, false},
		"never starts":     {slowTransport{millisecond, 0, sizeBytes}, 10 * time.Second, false},
		"stalls at 90%":    {slowTransport{millisecond, 90, sizeBytes}, 15 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			hash, startTime := sha256.Sum256(make([]byte, sizeBytes)), time.Now()
			study := &study{name: "slow", relay: &relay{
				lifetime: t.Context(), vectors: &http.Client{Transport: testCase.link}, modelMemory: semaphore.NewWeighted(sizeBytes),
			}}
			study.addAttempt(&leaseHolder{address: "aggregator.invalid:1"}, &pomonav1.AttemptAnnouncement{
				Attempt: &pomonav1.AttemptID{Study: study.name, Round: 1, Attempt: 1},
				Model:   &pomonav1.ModelVersion{Sha256: hash[:], SizeBytes: sizeBytes}, UploadTimeLeft: durationpb.New(20 * time.Second),
			})
			_, err := study.getLatest().fetchModel(t.Context())
			if duration := time.Since(startTime); (err == nil) != testCase.isFetched || duration != testCase.expectedDuration ||
				err != nil && !apierror.IsRetryable(err) {
				t.Errorf("%s: error is %v after %s, expected %+v", name, err, duration, testCase)
			}
			if forwardTime := study.margin.getForwardTime(); testCase.isFetched && forwardTime != testCase.expectedDuration {
				t.Errorf("%s: forwardTime is %s before the first sum, expected the download's duration", name, forwardTime)
			}
		})
	}
}

func TestSlowPrefetchEndsInTimeForADirectDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, uploadWindow = 100, 12 * time.Second
		study := &study{name: "slow", relay: &relay{
			lifetime: t.Context(), vectors: &http.Client{Transport: slowTransport{time.Second, sizeBytes, sizeBytes}},
			modelMemory: semaphore.NewWeighted(sizeBytes),
		}}
		study.relay.studiesByName.Store(study.name, study)
		holder, released := &leaseHolder{address: "aggregator.invalid:1"}, &pomonav1.ModelVersion{Version: 1, SizeBytes: sizeBytes}
		announcement := &pomonav1.AttemptAnnouncement{Attempt: &pomonav1.AttemptID{Round: 1}, Model: &pomonav1.ModelVersion{}, ModelFile: []byte{0}}
		study.addAttempt(holder, announcement)
		study.addModelLocked(holder, released)
		startTime := time.Now()
		time.AfterFunc(time.Second, func() {
			study.addAttempt(holder,
				&pomonav1.AttemptAnnouncement{Attempt: &pomonav1.AttemptID{Round: 2}, Model: released, UploadTimeLeft: durationpb.New(uploadWindow)})
		})
		for _, request := range []string{"prefetch", "next request"} {
			_, err := study.relay.getModel(t.Context(), study.name, "1")
			if duration := time.Since(startTime); !apierror.IsRetryable(err) || duration != time.Second+uploadWindow/2 {
				t.Errorf("the %s has error %v after %s, expected a retryable one at half of the window", request, err, duration)
			}
		}
	})
}
