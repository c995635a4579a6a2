package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// defaultStallTimeout bounds the time in which a connection transfers no byte.
	defaultStallTimeout = time.Minute
	// maxRequestCount applies to a request without a response, and again to one whose response is incomplete.
	maxRequestCount = 5
)

// timedConnection fails once it has made no progress, in either direction, for timeout.
type timedConnection struct {
	net.Conn
	timeout time.Duration
}

func (connection timedConnection) Read(buffer []byte) (int, error) {
	_ = connection.SetDeadline(time.Now().Add(connection.timeout))
	return connection.Conn.Read(buffer)
}

func (connection timedConnection) Write(data []byte) (int, error) {
	_ = connection.SetDeadline(time.Now().Add(connection.timeout))
	return connection.Conn.Write(data)
}

// retryBody repeats read if a response's body stalls or is cut. The library retries only until it has the header.
func retryBody[Result any](ctx context.Context, read func() (Result, error)) (Result, error) {
	for requestCount := 1; ; requestCount++ {
		result, err := read()
		_, hasNoHeader := errors.AsType[*url.Error](err)
		_, isNetworkError := errors.AsType[*net.OpError](err)
		isBodyError := !hasNoHeader && (isNetworkError || errors.Is(err, io.ErrUnexpectedEOF))
		if !isBodyError || requestCount == maxRequestCount || ctx.Err() != nil {
			return result, err
		}
	}
}

type bucketStore struct {
	client         *minio.Client
	bucket, prefix string
}

// openBucket has no default endpoint or source of credentials, so it contacts only the service that the operator names.
func openBucket(bucketAndPrefix string, stallTimeout time.Duration, proxyURL *url.URL) (Store, error) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		if os.Getenv(name) == "" {
			return nil, fmt.Errorf("environment variable %s is not set, and an s3:// location requires it", name)
		}
	}
	endpoint, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("environment variable AWS_ENDPOINT_URL is malformed, expected https://HOST[:PORT]")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	if proxyURL != nil {
		transport.Proxy = http.ProxyURL(proxyURL)
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timedConnection{connection, stallTimeout}, nil
	}
	return newBucketStore(endpoint, bucketAndPrefix, transport)
}

func newBucketStore(endpoint *url.URL, bucketAndPrefix string, transport http.RoundTripper) (Store, error) {
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: checkingTransport{transport}, MaxRetries: maxRequestCount,
		Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https", Region: os.Getenv("AWS_REGION"),
	})
	if err != nil {
		return nil, err
	}
	// The library replaces a host of Amazon's with that of the bucket's region, and by default with the dual-stack one,
	// which a firewall that allows the named host refuses.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	return bucketStore{client, bucket, prefix}, nil
}

func (store bucketStore) PutObject(ctx context.Context, name string, data []byte) error {
	key, options := path.Join(store.prefix, name), minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true}
	_, err := store.client.PutObject(ctx, store.bucket, key, bytes.NewReader(data), int64(len(data)), options)
	return store.wrapError("write", name, err)
}

func (store bucketStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	return retryBody(ctx, func() ([]byte, error) { return store.readObject(ctx, name) })
}

func (store bucketStore) readObject(ctx context.Context, name string) ([]byte, error) {
	object, err := store.client.GetObject(ctx, store.bucket, path.Join(store.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, store.wrapError("read", name, err)
	}
	defer object.Close()
	data, err := io.ReadAll(io.LimitReader(object, MaxObjectBytes+1))
	if len(data) > MaxObjectBytes {
		err = fmt.Errorf("size exceeds the limit of %d bytes", MaxObjectBytes)
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return data, store.wrapError("read", name, err)
}

func (store bucketStore) ListObjects(ctx context.Context, collection string, namePattern *regexp.Regexp) ([]string, error) {
	return retryBody(ctx, func() ([]string, error) { return store.readListing(ctx, collection, namePattern) })
}

func (store bucketStore) readListing(ctx context.Context, collection string, namePattern *regexp.Regexp) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: path.Join(store.prefix, collection) + "/", Recursive: true}
	for object := range store.client.ListObjectsIter(ctx, store.bucket, options) {
		if object.Err != nil {
			return nil, store.wrapError("list", collection, object.Err)
		}
		if name := strings.TrimPrefix(object.Key, options.Prefix); namePattern.MatchString(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	// The iterator ends without an error when ctx does.
	return names, ctx.Err()
}

func (store bucketStore) DeleteObject(ctx context.Context, name string) error {
	err := store.client.RemoveObject(ctx, store.bucket, path.Join(store.prefix, name), minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		// Some servers answer so for a missing object.
		names, listErr := store.ListObjects(ctx, path.Dir(name), regexp.MustCompile("^"+regexp.QuoteMeta(path.Base(name))+"$"))
		if len(names) == 0 {
			return listErr
		}
	}
	return store.wrapError("delete", name, err)
}

func (store bucketStore) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s s3://%s: %w", operation, path.Join(store.bucket, store.prefix, name), err)
}
