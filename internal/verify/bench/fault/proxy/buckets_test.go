package proxy

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestBucketServesItsStoreUnderTheRules(t *testing.T) {
	const delay = 20 * time.Millisecond
	proxy, directory, ctx := New(), t.TempDir(), t.Context()
	t.Cleanup(proxy.Close)
	testutil.RequireNoError(t, proxy.AddBucket("bucket", directory))
	proxy.SetZones(Zones{ZonesByEndpoint: map[string]string{"bucket": "a", "node": "b"}, OneWayDelay: delay})
	t.Setenv("AWS_ENDPOINT_URL", testutil.Must(proxy.AddSource("node")).String())
	for _, name := range []string{"AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "test")
	}
	store := testutil.Must(objectstore.Open("s3://bucket"))

	// The client sends this in several signed chunks.
	expected, startTime := bytes.Repeat([]byte("0;\r\n"), 50_000), time.Now()
	testutil.RequireNoError(t, store.PutObject(ctx, "segments/1", expected))
	if elapsed := time.Since(startTime); elapsed < 2*delay {
		t.Errorf("PutObject took %v, expected at least %v", elapsed, 2*delay)
	}
	testutil.RequireNoError(t, store.PutObject(ctx, "segments/2", nil))
	for _, reader := range []objectstore.Store{store, testutil.Must(objectstore.Open(directory))} {
		if data, err := reader.GetObject(ctx, "segments/1"); err != nil || !bytes.Equal(data, expected) {
			t.Errorf("GetObject returned %d bytes and %v, expected the %d bytes written", len(data), err, len(expected))
		}
	}
	testutil.RequireNoError(t, store.DeleteObject(ctx, "segments/1"))
	if _, err := store.GetObject(ctx, "segments/1"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("GetObject of a deleted object returned %v, expected fs.ErrNotExist", err)
	}

	for _, rule := range []Rule{{IsHeld: true}, {IsRefused: true}} {
		rule.Matches = matchSender("bucket")
		removeRule := proxy.AddRule(rule)
		silenceCtx, cancel := context.WithTimeout(ctx, silenceDuration)
		if _, err := store.ListObjects(silenceCtx, "segments", anyNamePattern); err == nil {
			t.Errorf("ListObjects succeeded under the rule %+v", rule)
		}
		cancel()
		removeRule()
	}
	if names, err := store.ListObjects(ctx, "segments", anyNamePattern); err != nil || !slices.Equal(names, []string{"2"}) {
		t.Errorf("ListObjects returned %q, %v; expected [2]", names, err)
	}
}

func FuzzReadSignedBody(f *testing.F) {
	f.Add([]byte("3;chunk-signature=00\r\nabc\r\n0;chunk-signature=00\r\n\r\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		request := httptest.NewRequest(http.MethodPut, "/bucket/key", bytes.NewReader(body))
		request.Header.Set("X-Amz-Content-Sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD")
		if data, _ := readSignedBody(request); len(data) > len(body) {
			t.Errorf("a body of %d bytes decoded to %d", len(body), len(data))
		}
	})
}
