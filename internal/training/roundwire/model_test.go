package roundwire

import (
	"bytes"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// startModelServer returns the address of a server that answers each download with handler, and a client of it.
func startModelServer(t testing.TB, handler http.HandlerFunc) (string, *http.Client) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	server := transporttest.StartServer(t, transport.ServerOptions{
		Identity:    identitytest.IssueIdentity(t, deployment, "aggregator/a"),
		Handler:     handler,
		Permissions: transport.Permissions{ModelPattern: {identity.RoleClient}},
	})
	dialer := transport.NewDialer(identitytest.IssueIdentity(t, deployment, "client/hospital-0/c"), nil)
	client := dialer.NewVectorClient(transport.Peer{Role: identity.RoleAggregator})
	t.Cleanup(client.CloseIdleConnections)
	return server.GetAddress(), client
}

// pausingWriter calls pause before the response's body begins, as a busy machine's scheduler could.
type pausingWriter struct {
	http.ResponseWriter
	pause func()
}

func (writer pausingWriter) Header() http.Header {
	writer.pause()
	return writer.ResponseWriter.Header()
}

func TestHeartbeatJustBeforeTheModelKeepsTheConnection(t *testing.T) {
	file := make([]byte, 400_000)
	address, client := startModelServer(t, func(writer http.ResponseWriter, request *http.Request) {
		ServeModel(pausingWriter{writer, sync.OnceFunc(func() { time.Sleep(300 * time.Millisecond) })}, request, &ModelFile{Bytes: file})
	})
	hash := sha256.Sum256(file)
	download := &ModelDownload{Study: "sepsis", Version: &pomonav1.ModelVersion{Sha256: hash[:]}}
	if _, err := download.FetchFile(t.Context(), client, address); err != nil {
		t.Error(err)
	}
}

func buildSteppedFiles() (base, next *ModelFile) {
	weights := testutil.Must(model.New([]model.Tensor{{Name: "w", Shape: []int{10_000}}}))
	last, gradient := model.Version{Weights: weights, File: weights.EncodeSafetensors()}, make([]float64, 10_000)
	for index := range gradient {
		gradient[index] = float64(index%7 - 3)
	}
	version := testutil.Must(model.Optimizer{Algorithm: model.SGD, LearningRate: 1}.ComputeNextVersion(last, quantization.Sum{Gradient: gradient}, 1))
	base = &ModelFile{Bytes: last.File, Hash: sha256.Sum256(last.File)}
	return base, &ModelFile{Bytes: version.File, Hash: sha256.Sum256(version.File), Step: version.Step, BaseHash: base.Hash}
}

func TestDownloadUsesAStepOnlyWhereItLeadsToTheAnnouncedFile(t *testing.T) {
	const prefixLength = 1001
	base, next := buildSteppedFiles()
	whole, damaged := &ModelFile{Bytes: next.Bytes}, *next
	damaged.Step = bytes.Clone(next.Step)
	damaged.Step[prefixLength]++
	stepSize, fileSize := len(next.Step), len(next.Bytes)
	for name, testCase := range map[string]struct {
		base *ModelFile
		// interrupted, unless it is nil, answers the first request with prefixLength bytes.
		interrupted, served *ModelFile
		expectedBytes       int
	}{
		"step":                             {base, nil, next, stepSize},
		"no base":                          {nil, nil, next, fileSize},
		"another base":                     {&ModelFile{Bytes: base.Bytes}, nil, next, fileSize},
		"same weights":                     {next, nil, next, 0},
		"server without the step":          {base, nil, whole, fileSize},
		"damaged step":                     {base, nil, &damaged, stepSize + fileSize},
		"resumed step":                     {base, next, next, stepSize},
		"step resumed at a server without": {base, next, whole, prefixLength + fileSize},
		"file resumed at a server with":    {base, whole, next, fileSize},
	} {
		transferredBytes := 0
		client := &http.Client{Transport: roundTripFunction(func(request *http.Request) (*http.Response, error) {
			recorder := httptest.NewRecorder()
			if transferredBytes == 0 && testCase.interrupted != nil {
				ServeModel(recorder, request, testCase.interrupted)
				recorder.Body.Truncate(prefixLength)
			} else {
				ServeModel(recorder, request, testCase.served)
			}
			transferredBytes += recorder.Body.Len()
			return recorder.Result(), nil
		})}
		download := &ModelDownload{Study: "sepsis", Version: &pomonav1.ModelVersion{Sha256: next.Hash[:]}, Base: testCase.base}
		download.FindVerified = func() *ModelFile { return map[bool]*ModelFile{true: next}[testCase.served == &damaged] }
		file, err := download.FetchFile(t.Context(), client, "mock:1")
		if err != nil && testCase.interrupted != nil {
			file, err = download.FetchFile(t.Context(), client, "mock:1")
		}
		if err != nil || !bytes.Equal(file.Bytes, next.Bytes) || transferredBytes != testCase.expectedBytes {
			t.Errorf("%s: transferred %d bytes with error %v, expected the file after %d", name, transferredBytes, err, testCase.expectedBytes)
		}
	}
}
