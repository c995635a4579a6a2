package proxy

import (
	"bufio"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
)

// A source's listener is also an S3 endpoint, with the four operations that package objectstore uses and no
// authentication. A client shares its connections among buckets, so the rules apply to each request and response,
// with the bucket's name as the endpoint.

var anyNamePattern = regexp.MustCompile(`^[^.].*$`)

// AddBucket serves the store at location, in the form of objectstore.Open, as the bucket and endpoint name.
func (proxy *Proxy) AddBucket(name, location string) error {
	store, err := objectstore.Open(location)
	if err != nil {
		return err
	}
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	proxy.storesByBucket[name] = store
	return nil
}

func (proxy *Proxy) serveBucket(source string, writer http.ResponseWriter, request *http.Request) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	proxy.mutex.Lock()
	store, found := proxy.storesByBucket[bucket]
	proxy.mutex.Unlock()
	if !found || key != "" && !fs.ValidPath(key) {
		writeBucketError(writer, http.StatusForbidden, "AccessDenied", "expected a registered bucket and a valid key")
		return
	}
	ctx := request.Context()
	deliverMessage := func(sender, receiver string) {
		if proxy.simulateDelivery(ctx, sender, receiver) != nil || proxy.ruleSet.Load().isRefused(source, bucket) {
			panic(http.ErrAbortHandler)
		}
	}
	// The server notices that a source has closed its connection only once the body has been read.
	data, err := readSignedBody(request)
	if err != nil {
		writeBucketError(writer, http.StatusBadRequest, "IncompleteBody", err.Error())
		return
	}
	deliverMessage(source, bucket)
	response := httptest.NewRecorder()
	switch err := runBucketOperation(ctx, store, request, key, data, response); {
	case errors.Is(err, fs.ErrNotExist):
		writeBucketError(response, http.StatusNotFound, "NoSuchKey", err.Error())
	case err != nil:
		writeBucketError(response, http.StatusInternalServerError, "InternalError", err.Error())
	}
	deliverMessage(bucket, source)
	writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	writer.Header().Set("Content-Length", strconv.Itoa(response.Body.Len()))
	writer.WriteHeader(response.Code)
	_, _ = writer.Write(response.Body.Bytes())
}

func runBucketOperation(
	ctx context.Context, store objectstore.Store, request *http.Request, key string, data []byte, writer http.ResponseWriter,
) error {
	switch {
	case request.Method == http.MethodPut:
		return store.PutObject(ctx, key, data)
	case request.Method == http.MethodDelete:
		if err := store.DeleteObject(ctx, key); err != nil {
			return err
		}
		writer.WriteHeader(http.StatusNoContent)
		return nil
	case key != "":
		data, err := store.GetObject(ctx, key)
		if err == nil {
			_, err = writer.Write(data)
		}
		return err
	default:
		return writeListing(ctx, store, request.URL.Query().Get("prefix"), writer)
	}
}

// writeListing lists the collection that prefix names, on one page.
func writeListing(ctx context.Context, store objectstore.Store, prefix string, writer io.Writer) error {
	collection := strings.TrimSuffix(prefix, "/")
	if !fs.ValidPath(collection) {
		return fmt.Errorf("prefix is %q, expected a collection's name", prefix)
	}
	names, err := store.ListObjects(ctx, collection, anyNamePattern)
	if err != nil {
		return err
	}
	type object struct{ Key string }
	var listing struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []object
	}
	for _, name := range names {
		listing.Contents = append(listing.Contents, object{prefix + name})
	}
	return xml.NewEncoder(writer).Encode(listing)
}

// readSignedBody decodes what an S3 client sends without TLS: chunks of the form "HEX_LENGTH;SIGNATURE\r\nDATA\r\n",
// of which the last is empty.
func readSignedBody(request *http.Request) (data []byte, err error) {
	if !strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		return io.ReadAll(io.LimitReader(request.Body, objectstore.MaxObjectBytes))
	}
	for reader := bufio.NewReader(request.Body); ; {
		header, err := reader.ReadSlice('\n')
		if err != nil {
			return nil, err
		}
		lengthText, _, _ := strings.Cut(string(header), ";")
		length, err := strconv.ParseUint(lengthText, 16, 24)
		if err != nil {
			return nil, err
		}
		if length == 0 {
			_, err := io.Copy(io.Discard, reader)
			return data, err
		}
		data = append(data, make([]byte, length)...)
		if _, err := io.ReadFull(reader, data[len(data)-int(length):]); err != nil {
			return nil, err
		}
		if _, err := reader.Discard(len("\r\n")); err != nil {
			return nil, err
		}
	}
}

func writeBucketError(writer http.ResponseWriter, status int, code, message string) {
	writer.WriteHeader(status)
	_ = xml.NewEncoder(writer).Encode(struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: code, Message: message})
}
