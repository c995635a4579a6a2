package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestIncompleteResponsesAreRetried(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>chunks/1</Key></Contents></ListBucketResult>"
	var requestCount atomic.Int64
	// Of every three responses, the first stalls in its body, and the second is cut.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(listing)))
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(writer, listing[:30])
		_ = http.NewResponseController(writer).Flush()
		switch requestCount.Add(1) % 3 {
		case 1:
			<-request.Context().Done()
		case 0:
			fmt.Fprint(writer, listing[30:])
		}
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "test",
	} {
		t.Setenv(name, value)
	}
	store := testutil.Must(openBucket("backups", 500*time.Millisecond, nil))
	if data, err := store.GetObject(t.Context(), "chunks/1"); err != nil || string(data) != listing {
		t.Errorf("the object is %q with error %v, expected %q", data, err, listing)
	}
	if names, err := store.ListObjects(t.Context(), "chunks", regexp.MustCompile(`^[0-9]+$`)); err != nil || !slices.Equal(names, []string{"1"}) {
		t.Errorf("the listing is %v with error %v, expected [1]", names, err)
	}
}

// recordingTransport answers every request itself, and opens no connection.
type recordingTransport struct{ hosts []string }

func (transport *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	transport.hosts = append(transport.hosts, request.URL.Host)
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestRequestsGoToTheNamedHost(t *testing.T) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "eu-central-1"} {
		t.Setenv(name, value)
	}
	for host, expected := range map[string]string{
		"s3.eu-central-1.amazonaws.com":           "backups.s3.eu-central-1.amazonaws.com",
		"s3.dualstack.eu-central-1.amazonaws.com": "backups.s3.dualstack.eu-central-1.amazonaws.com",
		"storage.example:9000":                    "storage.example:9000",
	} {
		transport := &recordingTransport{}
		store := testutil.Must(newBucketStore(&url.URL{Scheme: "https", Host: host}, "backups", transport))
		if err := store.DeleteObject(t.Context(), "chunks/1"); err != nil || !slices.Equal(transport.hosts, []string{expected}) {
			t.Errorf("endpoint %s: requests went to %v with error %v, expected %s", host, transport.hosts, err, expected)
		}
	}
}

// scriptedTransport answers its requests in turn, and opens no connection.
type scriptedTransport struct{ responses []scriptedResponse }

type scriptedResponse struct {
	status int
	body   string
}

func (transport *scriptedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	next := transport.responses[0]
	transport.responses = transport.responses[1:]
	return &http.Response{
		StatusCode: next.status, Body: io.NopCloser(strings.NewReader(next.body)), ContentLength: int64(len(next.body)),
		Header: http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}},
	}, nil
}

func TestOnlyTheServersOwnResponsesCount(t *testing.T) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "test"} {
		t.Setenv(name, value)
	}
	page, noSuchKey := scriptedResponse{200, "<html><body>Maintenance</body></html>"}, scriptedResponse{404, "<Error><Code>NoSuchKey</Code></Error>"}
	listing := scriptedResponse{200, "<?xml version=\"1.0\"?>\n<ListBucketResult><Contents><Key>chunks/1</Key></Contents></ListBucketResult>"}
	ctx, transport := t.Context(), &scriptedTransport{}
	store := testutil.Must(newBucketStore(&url.URL{Scheme: "https", Host: "storage.example"}, "backups", transport))

	transport.responses = []scriptedResponse{page, listing}
	if names, err := store.ListObjects(ctx, "chunks", regexp.MustCompile(`^1$`)); err != nil || len(names) != 1 {
		t.Errorf("the listing is %v with error %v, expected the server's", names, err)
	}
	transport.responses = []scriptedResponse{{404, "404 page not found"}, {200, "content"}}
	if data, err := store.GetObject(ctx, "chunks/1"); err != nil || string(data) != "content" {
		t.Errorf("the object is %q with error %v, expected the server's", data, err)
	}
	transport.responses = []scriptedResponse{noSuchKey}
	if _, err := store.GetObject(ctx, "chunks/1"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected ErrNotExist", err)
	}
	transport.responses = []scriptedResponse{page, {200, ""}}
	if err := store.PutObject(ctx, "chunks/1", []byte("content")); err != nil || len(transport.responses) > 0 {
		t.Errorf("error is %v with %d unused responses, expected a second write", err, len(transport.responses))
	}
	transport.responses = []scriptedResponse{noSuchKey, listing, noSuchKey, listing}
	if listedErr, absentErr := store.DeleteObject(ctx, "chunks/1"), store.DeleteObject(ctx, "chunks/2"); listedErr == nil || absentErr != nil {
		t.Errorf("the deletions have the errors %v and %v, expected one only for the listed object", listedErr, absentErr)
	}
}

func TestRequestsPassTheProxy(t *testing.T) {
	var directCount, proxiedCount atomic.Int64
	startServer := func(count *atomic.Int64) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			count.Add(1)
			writer.WriteHeader(http.StatusNoContent)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": startServer(&directCount), "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "test",
	} {
		t.Setenv(name, value)
	}
	store := testutil.Must(OpenWithProxy("s3://backups", testutil.Must(url.Parse(startServer(&proxiedCount)))))
	if err := store.DeleteObject(t.Context(), "chunks/1"); err != nil || directCount.Load() > 0 || proxiedCount.Load() == 0 {
		t.Errorf("%d requests were direct and %d proxied, with error %v; expected only proxied ones", directCount.Load(), proxiedCount.Load(), err)
	}
}
