package roundwire

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// BenchmarkServeModel reports the CPU time of both ends of a 4 MB download, without the hash.
func BenchmarkServeModel(b *testing.B) {
	file := make([]byte, 4_000_000)
	address, client := startModelServer(b, func(writer http.ResponseWriter, request *http.Request) {
		ServeModel(writer, request, &ModelFile{Bytes: file})
	})
	modelURL := transport.FormatURL(address) + modelPathPrefix + "sepsis/models/0"
	request := testutil.Must(http.NewRequestWithContext(b.Context(), http.MethodGet, modelURL, nil))
	var buffer []byte
	var before, after syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for b.Loop() {
		response, err := sendRequest(client, request)
		testutil.RequireNoError(b, err)
		buffer = testutil.Must(appendBody(buffer[:0], response, int64(len(file))))
		response.Body.Close()
	}
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpuNanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(float64(cpuNanoseconds)/float64(b.N), "cpu-ns/op")
}
