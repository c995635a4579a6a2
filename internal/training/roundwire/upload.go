package roundwire

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	uploadPath = "/v1/uploads"
	// UploadPattern is the http.ServeMux pattern of an upload.
	UploadPattern = http.MethodPost + " " + uploadPath

	// ContentType is the media type of the bodies in both directions.
	ContentType = transport.StreamContentType

	headerLengthSize       = 4
	maxUploadResponseBytes = 1 << 20
)

// EncodeUploadHeader returns the part of an upload's body that precedes the vector.
func EncodeUploadHeader(header *pomonav1.UploadHeader) ([]byte, error) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, headerLengthSize), header)
	if err != nil {
		return nil, fmt.Errorf("upload header: %w", err)
	}
	binary.LittleEndian.PutUint32(encoded, uint32(len(encoded)-headerLengthSize))
	return encoded, nil
}

func readHeaderLength(body io.Reader, maxHeaderBytes int) (uint32, error) {
	var encodedLength [headerLengthSize]byte
	if _, err := io.ReadFull(body, encodedLength[:]); err != nil {
		return 0, fmt.Errorf("upload header length: %w", err)
	}
	length := binary.LittleEndian.Uint32(encodedLength[:])
	if uint64(length) > uint64(maxHeaderBytes) {
		return 0, fmt.Errorf("upload header has %d bytes, expected at most %d", length, maxHeaderBytes)
	}
	return length, nil
}

func readHeaderMessage(body io.Reader, length uint32) (*pomonav1.UploadHeader, int, error) {
	encoded := make([]byte, length)
	if byteCount, err := io.ReadFull(body, encoded); err != nil {
		return nil, 0, fmt.Errorf("upload header ends after %d of %d bytes: %w", byteCount, length, err)
	}
	header := &pomonav1.UploadHeader{}
	if err := transport.UnmarshalBounded(encoded, header); err != nil {
		return nil, 0, fmt.Errorf("upload header: %w", err)
	}
	return header, headerLengthSize + len(encoded), nil
}

// NewUploadRequest returns the request that uploads vector to the server at host:port, with its own bit_width. vector must
// not change until the transport has closed the request's body.
func NewUploadRequest(ctx context.Context, address string, header *pomonav1.UploadHeader, vector secagg.Vector) (*http.Request, error) {
	header = &pomonav1.UploadHeader{Attempt: header.GetAttempt(), Contributors: header.GetContributors()}
	if vector.BitWidth != secagg.WholeBitWidth {
		header.BitWidth = uint32(vector.BitWidth)
	}
	encodedHeader, err := EncodeUploadHeader(header)
	if err != nil {
		return nil, err
	}
	openBody := func() io.ReadCloser {
		// Unlike io.MultiReader, one read spans both parts, and draining it allocates no buffer.
		return io.NopCloser(&net.Buffers{encodedHeader, vector.Bytes})
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, transport.FormatURL(address)+uploadPath, openBody())
	if err != nil {
		return nil, err
	}
	request.GetBody = func() (io.ReadCloser, error) { return openBody(), nil }
	request.ContentLength = int64(len(encodedHeader) + len(vector.Bytes))
	request.Header.Set("Content-Type", ContentType)
	return request, nil
}

// SendUpload sends a request from NewUploadRequest once. client comes from
// transport.Dialer.NewVectorClient.
func SendUpload(client *http.Client, request *http.Request) (*pomonav1.UploadResponse, error) {
	reply, err := sendRequest(client, request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	encoded, err := appendBody(nil, reply, maxUploadResponseBytes)
	if err != nil {
		return nil, err
	}
	response := &pomonav1.UploadResponse{}
	if err := proto.Unmarshal(encoded, response); err != nil {
		return nil, fmt.Errorf("upload response: %w", err)
	}
	return response, nil
}

// sendRequest returns a successful response, whose body the caller must close.
func sendRequest(client *http.Client, request *http.Request) (*http.Response, error) {
	response, err := transport.DirectClient{Client: client}.Do(request)
	if err != nil {
		return nil, err
	}
	if err := transport.ReadError(response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// appendBody appends the body of response, which must declare its length, to prefix. With an error, it returns the
// bytes received so far.
func appendBody(prefix []byte, response *http.Response, maxBodyBytes int64) ([]byte, error) {
	if maxLength := maxBodyBytes - int64(len(prefix)); response.ContentLength < 0 || response.ContentLength > maxLength {
		return prefix, fmt.Errorf("response has Content-Length %d, expected 0 to %d", response.ContentLength, maxLength)
	}
	body := kernel.GrowVector(prefix, int(response.ContentLength))[:len(prefix)+int(response.ContentLength)]
	byteCount, err := io.ReadFull(response.Body, body[len(prefix):])
	return body[:len(prefix)+byteCount], err
}
