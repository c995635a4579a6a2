// Package objectstore stores immutable objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"net/url"
	"regexp"
	"strings"
)

// Store is safe for concurrent use. An object's name is a collection and a base name, such as "chunks/1".
type Store interface {
	// PutObject stores data atomically and durably.
	PutObject(ctx context.Context, name string, data []byte) error
	// GetObject returns an error that matches [io/fs.ErrNotExist] if there is no such object.
	GetObject(ctx context.Context, name string) ([]byte, error)
	// ListObjects returns the base names in a collection that match namePattern, in ascending order. namePattern must match,
	// from ^ to $, only the names that the caller writes, because storage appliances and desktops add objects of their own.
	ListObjects(ctx context.Context, collection string, namePattern *regexp.Regexp) ([]string, error)
	// DeleteObject also succeeds if there is no such object.
	DeleteObject(ctx context.Context, name string) error
}

// MaxObjectBytes bounds the size of an object that a [Store] reads.
const MaxObjectBytes = 256 << 20

// Open returns the store at location, which is a directory or s3://BUCKET/PREFIX. It performs no I/O.
func Open(location string) (Store, error) { return OpenWithProxy(location, nil) }

// OpenWithProxy is [Open] with an HTTP proxy for a bucket. If proxyURL is nil, the environment's proxy applies.
func OpenWithProxy(location string, proxyURL *url.URL) (Store, error) {
	if bucketAndPrefix, isS3 := strings.CutPrefix(location, "s3://"); isS3 {
		return openBucket(bucketAndPrefix, defaultStallTimeout, proxyURL)
	}
	if location == "" || strings.Contains(location, "://") {
		// The message omits location, because a URL may contain a password.
		return nil, errors.New("location is empty or has an unknown scheme, expected a directory or s3://BUCKET/PREFIX")
	}
	return directoryStore(location), nil
}
