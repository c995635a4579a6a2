package backup_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/s3test"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestPinDoesNotWaitForASlowLocation(t *testing.T) {
	bucket := s3test.StartServer(t)
	proxy := httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(os.Getenv("AWS_ENDPOINT_URL"))))
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	var isSlow atomic.Bool
	var pinnedWriteCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isSlow.Load() {
			time.Sleep(500 * time.Millisecond)
		}
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/pinned-") {
			pinnedWriteCount.Add(1)
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	cluster := startFixture(t, trainingTopology, t.TempDir(), bucket)
	cluster.waitForCompleteArchive()
	isSlow.Store(true)
	cluster.startTraining()
	var pinnedVersion uint64
	testutil.WaitUntil(t, "a pin is answered before the slow location receives its version", func() bool {
		version, previousCount := cluster.getStudy().LatestVersion, pinnedWriteCount.Load()
		if version == pinnedVersion {
			return false
		}
		pinnedVersion = version
		_, err := cluster.operator.PinModel(t.Context(), &pomonav1.PinModelRequest{Study: studyName, Version: version, Pinned: true})
		return err == nil && pinnedWriteCount.Load() == previousCount
	})
	testutil.WaitUntil(t, "the slow location receives a pinned version", func() bool { return pinnedWriteCount.Load() > 0 })
}
