package objectstore

import (
	"errors"
	"io/fs"
	"regexp"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore/s3test"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Versioning is the operator's protection against a deletion, also by a node, so only a lifecycle rule may expire a version.
func TestDeletionHidesAnObjectAndKeepsItsVersion(t *testing.T) {
	store := testutil.Must(Open(s3test.StartServer(t))).(bucketStore)
	testutil.RequireNoError(t, store.client.EnableVersioning(t.Context(), store.bucket))
	testutil.RequireNoError(t, store.PutObject(t.Context(), "log/1", make([]byte, 1000)))
	testutil.RequireNoError(t, store.DeleteObject(t.Context(), "log/1"))
	if names := testutil.Must(store.ListObjects(t.Context(), "log", regexp.MustCompile(""))); len(names) > 0 {
		t.Errorf("the listing has %v after the deletion", names)
	}
	if _, err := store.GetObject(t.Context(), "log/1"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the read of a deleted object has the error %v, expected %v", err, fs.ErrNotExist)
	}
	var storedBytes int64
	for object := range store.client.ListObjects(t.Context(), store.bucket, minio.ListObjectsOptions{Prefix: store.prefix, Recursive: true, WithVersions: true}) {
		testutil.RequireNoError(t, object.Err)
		storedBytes += object.Size
	}
	if storedBytes != 1000 {
		t.Errorf("the bucket keeps %d bytes of a deleted object, expected 1000", storedBytes)
	}
}
