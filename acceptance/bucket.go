package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	bucketParty    = "bucket" // its name in the network
	bucketLocation = "s3://archive/ledger"
	bucketPath     = "/archive/"
)

// bucketFault is how the bucket answers until the fault ends.
type bucketFault string

const (
	bucketWorks   bucketFault = ""
	bucketRefuses bucketFault = "refuses every request"
	// bucketHangs executes each request when the fault ends, even if its caller has stopped waiting.
	bucketHangs bucketFault = "hangs"
	// bucketFailsRandomly fails half of the requests, some before and some after executing them.
	bucketFailsRandomly bucketFault = "fails randomly"
)

// bucket is an S3 server in memory, with the four operations that docs/operator/archive.md lists. A caller's access key
// is its name in the network, so a partition can separate it from the bucket. Signatures are not verified.
type bucket struct {
	network *network

	mutex   sync.Mutex // guards the fields below
	objects map[string][]byte
	fault   bucketFault
}

func (bucket *bucket) setFault(fault bucketFault) {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	bucket.fault = fault
}

func (bucket *bucket) getFault() bucketFault {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	return bucket.fault
}

// startBucket serves until ctx ends.
func (cluster *cluster) startBucket(ctx context.Context) error {
	listener, err := net.Listen("tcp", formatBucketAddress(cluster.host))
	if err != nil {
		return err
	}
	cluster.bucket = &bucket{network: cluster.network, objects: map[string][]byte{}}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		cluster.bucket.serveRequest(ctx, writer, request)
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return nil
}

func formatBucketAddress(host string) string { return host + ":7399" }

func (cluster *cluster) listBucketVariables(party string) []string {
	return []string{
		"AWS_ENDPOINT_URL=http://" + formatBucketAddress(cluster.host), "AWS_ACCESS_KEY_ID=" + party,
		"AWS_SECRET_ACCESS_KEY=unverified", "AWS_SESSION_TOKEN=",
	}
}

func (bucket *bucket) serveRequest(ctx context.Context, writer http.ResponseWriter, request *http.Request) {
	_, credential, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
	party, _, _ := strings.Cut(credential, "/")
	body, err := readObjectBody(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	bucket.network.waitUntilUnblocked(ctx, link{party, bucketParty})
	for bucket.getFault() == bucketHangs && sleepFor(ctx, 20*time.Millisecond) {
	}
	fault := bucket.getFault()
	isFailed := fault == bucketRefuses || fault == bucketFailsRandomly && rand.IntN(2) == 0
	status, reply := http.StatusOK, []byte(nil)
	if !isFailed || fault == bucketFailsRandomly && rand.IntN(2) == 0 {
		status, reply = bucket.executeRequest(request, body)
	}
	if isFailed {
		status, reply = http.StatusInternalServerError, []byte("<Error><Code>InternalError</Code><Message>injected</Message></Error>")
	}
	bucket.network.waitUntilUnblocked(ctx, link{bucketParty, party})
	writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	writer.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	writer.WriteHeader(status)
	_, _ = writer.Write(reply) // fails only if the caller has left
}

// readObjectBody removes the framing of a body with signed chunks: "HEX_SIZE;chunk-signature=...\r\nBYTES\r\n".
func readObjectBody(request *http.Request) ([]byte, error) {
	if !strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		return io.ReadAll(request.Body)
	}
	var body bytes.Buffer
	for reader := bufio.NewReader(request.Body); ; {
		var size int64
		header, err := reader.ReadString('\n')
		if err == nil {
			_, err = fmt.Sscanf(header, "%x;", &size)
		}
		if err != nil || size == 0 {
			return body.Bytes(), err
		}
		if _, err := io.CopyN(&body, reader, size+2); err != nil {
			return nil, err
		}
		body.Truncate(body.Len() - 2)
	}
}

func (bucket *bucket) executeRequest(request *http.Request, body []byte) (status int, reply []byte) {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	key, query := strings.TrimPrefix(request.URL.Path, bucketPath), request.URL.Query()
	object, found := bucket.objects[key]
	switch {
	case query.Has("location"):
		return http.StatusOK, []byte("<LocationConstraint/>")
	case query.Has("list-type"):
		return http.StatusOK, bucket.listObjects(query.Get("prefix"))
	case request.Method == http.MethodPut:
		bucket.objects[key] = body
		return http.StatusOK, nil
	case request.Method == http.MethodDelete:
		delete(bucket.objects, key)
		return http.StatusNoContent, nil
	case found:
		return http.StatusOK, object
	default:
		return http.StatusNotFound, []byte("<Error><Code>NoSuchKey</Code></Error>")
	}
}

func (bucket *bucket) listObjects(prefix string) []byte {
	type entry struct {
		Key  string
		Size int
	}
	var result struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []entry
	}
	for key, object := range bucket.objects {
		if strings.HasPrefix(key, prefix) {
			result.Contents = append(result.Contents, entry{key, len(object)})
		}
	}
	slices.SortFunc(result.Contents, func(first, second entry) int { return strings.Compare(first.Key, second.Key) })
	reply, _ := xml.Marshal(result) // fails only for an unsupported type
	return reply
}
