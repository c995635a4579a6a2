package relay

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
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
