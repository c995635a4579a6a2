package roundwire

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
)

// TrafficCounter counts the bytes of request and response bodies. It is safe for concurrent use.
type TrafficCounter struct {
	// TotalBytes includes UploadBytes and ModelBytes.
	TotalBytes, UploadBytes, ModelBytes atomic.Uint64
}

// SendRequest sends request through next. It counts sentBytes for the request, and the response's
// body as that is read.
func (counter *TrafficCounter) SendRequest(next http.RoundTripper, request *http.Request, sentBytes int64) (*http.Response, error) {
	body := countingBody{byteCounts: []*atomic.Uint64{&counter.TotalBytes}}
	if request.URL.Path == uploadPath {
		body.byteCounts = append(body.byteCounts, &counter.UploadBytes)
	} else if strings.HasPrefix(request.URL.Path, modelPathPrefix) {
		body.byteCounts = append(body.byteCounts, &counter.ModelBytes)
	}
	body.addBytes(max(0, sentBytes))
	response, err := next.RoundTrip(request)
	if err == nil {
		body.ReadCloser = response.Body
		response.Body = body
	}
	return response, err
}

type countingBody struct {
	io.ReadCloser
	byteCounts []*atomic.Uint64
}

func (body countingBody) addBytes(length int64) {
	for _, byteCount := range body.byteCounts {
		byteCount.Add(uint64(length))
	}
}

func (body countingBody) Read(buffer []byte) (int, error) {
	length, err := body.ReadCloser.Read(buffer)
	body.addBytes(int64(length))
	return length, err
}
