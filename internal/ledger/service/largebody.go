package service

import (
	"context"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

// Connect reads a body into a buffer that doubles from 512 bytes, which allocates up to four times the body's size and
// copies it twice. So Connect gets an empty body in place of a large one, which decodes to an empty message, and
// decodeLargeBody then reads the real one into a buffer of its declared length.

const minLargeBodyBytes = 256 << 10

type largeBodyKey struct{}

type largeBody struct {
	reader    io.Reader
	sizeBytes int
}

var largeBodyBuffers memory.FreeList[[]byte]

// withholdLargeBodies needs decodeLargeBody before every interceptor of next that reads the message.
func withholdLargeBodies(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if size := request.ContentLength; size >= minLargeBodyBytes && size <= transport.GetMaxRequestBytes(request.URL.Path) &&
			request.Header.Get("Content-Type") == "application/proto" && request.Header.Get("Content-Encoding") == "" {
			request = request.WithContext(context.WithValue(request.Context(), largeBodyKey{}, largeBody{request.Body, int(size)}))
			request.Body = http.NoBody
		}
		next.ServeHTTP(writer, request)
	}
}

func decodeLargeBody(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if body, found := ctx.Value(largeBodyKey{}).(largeBody); found {
			if err := body.readMessage(request.Any().(proto.Message)); err != nil {
				return nil, err
			}
		}
		return next(ctx, request)
	}
}

func (body largeBody) readMessage(message proto.Message) error {
	buffer, _ := largeBodyBuffers.TakeValue()
	// The memory limiter has counted only the declared length.
	if len(buffer) < body.sizeBytes || len(buffer) > 4*body.sizeBytes {
		buffer = make([]byte, body.sizeBytes)
	}
	defer largeBodyBuffers.FreeValue(buffer)
	if _, err := io.ReadFull(body.reader, buffer[:body.sizeBytes]); err != nil {
		return apierror.New(apierror.Unavailable, "read a request of %d bytes: %v", body.sizeBytes, err)
	}
	return asInvalidArgument(transport.UnmarshalBounded(buffer[:body.sizeBytes], message))
}
