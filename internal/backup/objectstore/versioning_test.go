package objectstore

import (
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore/s3test"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestDeletionFreesTheSpaceOfAVersionedBucket(t *testing.T) {
	store := testutil.Must(Open(s3test.StartServer(t))).(bucketStore)
	testutil.RequireNoError(t, store.client.EnableVersioning(t.Context(), store.bucket))
	testutil.RequireNoError(t, store.PutObject(t.Context(), "log/1", make([]byte, 1000)))
	testutil.RequireNoError(t, store.DeleteObject(t.Context(), "log/1"))
	var storedBytes int64
	for object := range store.client.ListObjects(t.Context(), store.bucket, minio.ListObjectsOptions{Prefix: store.prefix, Recursive: true, WithVersions: true}) {
		testutil.RequireNoError(t, object.Err)
		storedBytes += object.Size
	}
	testutil.ExpectFailure(t, storedBytes > 0, "the bucket keeps %d bytes of a deleted object", storedBytes)
}
