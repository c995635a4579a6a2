// Package s3test runs SeaweedFS, an S3-compatible server, on the loopback interface for a test.
package s3test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	bucket     = "backups"
	identities = `{"identities": [{"name": "test", "actions": ["Admin"],
		"credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}`
)

// StartServer runs a server until the test ends, points the environment at it, and returns an empty location in
// it. Without the weed command it skips the test, or fails it in CI.
func StartServer(t *testing.T) (location string) {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil && os.Getenv("CI") == "" {
		t.Skip("weed is not in PATH: install SeaweedFS")
	}
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	command := exec.CommandContext(t.Context(), "weed", "-logtostderr", "server", "-dir=.", "-s3", "-s3.config=s3.json",
		"-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none", "-master.telemetry=false", "-s3.port.iceberg=0",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0")
	addresses := map[string]string{}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{service + ".port", service + ".port.grpc"} {
			address, release, err := loopback.ReserveAddress()
			testutil.RequireNoError(t, err)
			t.Cleanup(release)
			_, port, _ := strings.Cut(address, ":")
			// The server creates a Unix socket for each port, and leaves it behind when it is killed.
			socketName := strings.NewReplacer(".port", "", ".", "-").Replace(flag)
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-%s.sock", socketName, port)) })
			addresses[flag], command.Args = address, append(command.Args, fmt.Sprintf("-%s=%s", flag, port))
		}
	}
	var output strings.Builder
	command.Dir, command.Stderr = directory, &output
	t.Setenv("AWS_ENDPOINT_URL", "http://"+addresses["s3.port"])
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		// The end of the test's context has killed the server.
		if _ = command.Wait(); t.Failed() {
			t.Logf("log of weed ends with:\n%s", output.String()[max(0, output.Len()-4000):])
		}
	})
	client := testutil.Must(minio.New(addresses["s3.port"], &minio.Options{Creds: credentials.NewEnvAWS(), MaxRetries: 1}))
	testutil.WaitUntil(t, "the S3 server stores an object", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		// This fails once the bucket exists.
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{})
		_, err := client.PutObject(ctx, bucket, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	return "s3://" + bucket + "/pomona"
}
