package transport

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
)

// MaxMessageBytes bounds one Connect message. Larger data travels in chunks or as a plain body.
const MaxMessageBytes = 64 << 20

// MaxReleaseBytes bounds the request of ReleaseModel. An aggregator of version 3 sends no parts, and up to 12 bytes for
// each of a model's 2²³ parameters, and a header of up to 8 MiB. A charged round whose release did not fit could never end.
const MaxReleaseBytes = 112 << 20

// GetMaxRequestBytes returns the bound of the message that is sent to path.
func GetMaxRequestBytes(path string) int64 {
	if path == pomonav1connect.LedgerServiceReleaseModelProcedure {
		return MaxReleaseBytes
	}
	return MaxMessageBytes
}

func newSizeOptions() connect.Option {
	return connect.WithOptions(connect.WithReadMaxBytes(MaxMessageBytes), connect.WithSendMaxBytes(MaxMessageBytes))
}

// NewClientOptions returns the options of every Connect client: size limits and no compression,
// because bitmaps, keys and masked vectors do not compress.
func NewClientOptions() connect.ClientOption {
	return connect.WithClientOptions(newSizeOptions(), connect.WithAcceptCompression("gzip", nil, nil))
}

// NewHandlerOptions returns the options of every Connect handler: size limits and no compression.
func NewHandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(newSizeOptions(), newBoundedCodecs(), connect.WithCompression("gzip", nil, nil))
}

// FormatURL returns the base URL of the server at host:port.
func FormatURL(address string) string { return "https://" + address }

var errorWriter = connect.NewErrorWriter()

// WriteError answers any request with a Connect error: in the request's protocol if it is an RPC,
// and otherwise as JSON, which ReadError decodes.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	// A failed write means that the peer is gone.
	_ = errorWriter.Write(writer, request, err)
}

// ReadError returns nil for a 2xx response, and otherwise the code, message and details that
// WriteError sent. The caller closes the body.
func ReadError(response *http.Response) error {
	if response.StatusCode/100 == 2 {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err != nil {
		return err
	}
	var wireError struct {
		Code    connect.Code `json:"code"`
		Message string       `json:"message"`
		Details []struct {
			Type  string `json:"type"`
			Value string `json:"value"`
		} `json:"details"`
	}
	if json.Unmarshal(body, &wireError) != nil || wireError.Code == 0 {
		return connect.NewWireError(connect.CodeUnknown, fmt.Errorf("HTTP status is %s with body %.200q", response.Status, body))
	}
	result := connect.NewWireError(wireError.Code, errors.New(wireError.Message))
	for _, wireDetail := range wireError.Details {
		// A malformed detail is skipped, since the code and message are useful without it.
		value, decodeErr := base64.RawStdEncoding.DecodeString(wireDetail.Value)
		detail, detailErr := connect.NewErrorDetail(&anypb.Any{TypeUrl: "type.googleapis.com/" + wireDetail.Type, Value: value})
		if decodeErr == nil && detailErr == nil {
			result.AddDetail(detail)
		}
	}
	return result
}
