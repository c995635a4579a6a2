package roundwire

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// maxClientHeaderBytes holds the attempt's ID and one contributor.
	maxClientHeaderBytes = secagg.MaxSealedSharesSize + 1024
	// MaxRelayHeaderBytes bounds the header of a relay's upload. It holds the sealed shares of about
	// 4,000 clients with 32 neighbors and seven trustees.
	MaxRelayHeaderBytes = 16 << 20
	// A sender must deliver some bytes in every progressTimeout, which bounds how long one that has stalled
	// keeps its buffer. While other uploads wait for a buffer, it must deliver progressBytes.
	progressBytes   = 64 << 10
	progressTimeout = 3 * time.Second
	// minRenewalInterval spares a fast upload all but its first change of the read deadline.
	minRenewalInterval = 50 * time.Millisecond
	// A receiver must accept responsePartBytes in every responsePartTimeout, or it loses its connection.
	responsePartBytes   = 256 << 10
	responsePartTimeout = 2 * time.Minute
)

// UploadTarget is the sum that an authorized upload goes to.
type UploadTarget struct {
	// WordCount is the number of coordinates. A sender has rounded them to at least BitWidth.
	WordCount, BitWidth int
	// Hospital has a share of the buffers. It is empty at a relay, which has only one.
	Hospital string
	// Lock has capacity 1, and holds a value while the vector is being read. With one for each sender
	// and attempt, a sender holds one buffer however many connections it opens.
	Lock chan struct{}
	// Tracker learns that an upload of ClientIndexes is in progress.
	Tracker       *UploadTracker
	ClientIndexes []uint32
	// AddVector receives the complete vector, and must not retain it.
	AddVector func(vector secagg.Vector) (*pomonav1.UploadResponse, error)
}

// UploadAuthorizer decides on an upload before its vector is read.
type UploadAuthorizer func(sender identity.Principal, header *pomonav1.UploadHeader) (*UploadTarget, error)

// ServeUpload handles a request for UploadPattern that a transport.Server has authenticated.
func ServeUpload(writer http.ResponseWriter, request *http.Request, buffers *BufferPool, authorizeUpload UploadAuthorizer) {
	body := &uploadBody{body: request.Body, controller: http.NewResponseController(writer), buffers: buffers}
	response, err := receiveUpload(request, body, buffers, authorizeUpload)
	var encoded []byte
	if err == nil {
		encoded, err = proto.Marshal(response)
	}
	if err == nil {
		WriteBody(writer, encoded)
		return
	}
	// Closing a connection with unread data resets it, and the sender would never see the reason.
	if body.err == nil {
		_, _ = io.Copy(io.Discard, body)
	}
	if body.hasFailed() {
		writer.Header().Set("Connection", "close")
		err = apierror.New(apierror.Unavailable, "the upload stalled or was interrupted: %v", body.err)
	}
	transport.WriteError(writer, request, err)
}

// receiveUpload reads the whole vector into a buffer before it adds any of it, so a sender that
// fails halfway leaves the sum unchanged.
func receiveUpload(
	request *http.Request, body *uploadBody, buffers *BufferPool, authorizeUpload UploadAuthorizer,
) (*pomonav1.UploadResponse, error) {
	ctx := request.Context()
	sender, maxHeaderBytes := transport.GetPrincipal(ctx), maxClientHeaderBytes
	if sender.Role == identity.RoleRelay {
		maxHeaderBytes = MaxRelayHeaderBytes
	}
	headerLength, err := readHeaderLength(body, maxHeaderBytes)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	releaseBytes, err := transport.ReserveCallBytes(request, int64(headerLength))
	if err != nil {
		return nil, err
	}
	defer releaseBytes()
	header, headerSize, err := readHeaderMessage(body, headerLength)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	target, err := authorizeUpload(sender, header)
	if err != nil {
		return nil, err
	}
	bitWidth, err := secagg.ParseBitWidth("bit_width", header.GetBitWidth())
	if err != nil || bitWidth < target.BitWidth {
		return nil, apierror.New(apierror.InvalidArgument, "bit_width is %d, expected upload_bit_width %d or a wider one",
			header.GetBitWidth(), target.BitWidth)
	}
	vectorSize := secagg.ComputeVectorSize(target.WordCount, bitWidth)
	if expectedLength := int64(headerSize + vectorSize); request.ContentLength != expectedLength {
		return nil, apierror.New(
			apierror.InvalidArgument, "Content-Length is %d, expected %d: a header of %d bytes and a vector of %d words at bit_width %d",
			request.ContentLength, expectedLength, headerSize, target.WordCount, bitWidth,
		)
	}

	defer target.Tracker.StartUpload(target.ClientIndexes)()
	body.suspendDeadline()
	select {
	case target.Lock <- struct{}{}:
		defer func() { <-target.Lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	wordCount := (vectorSize + WordSize - 1) / WordSize
	shares := buffers.listOwnerShares(target.Hospital, header.GetAttempt().GetStudy(), wordCount)
	buffer, err := buffers.acquireBuffer(ctx, wordCount, shares...)
	if err != nil {
		return nil, err
	}
	defer buffers.releaseBuffer(buffer, shares...)
	vector := secagg.Vector{Length: target.WordCount, BitWidth: bitWidth, Bytes: kernel.ViewBytes(*buffer)[:vectorSize]}
	if byteCount, err := io.ReadFull(body, vector.Bytes); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "vector ends after %d of %d bytes: %v", byteCount, vectorSize, err)
	}
	return target.AddVector(vector)
}

// WriteBody answers a model download or an upload with body.
func WriteBody(writer http.ResponseWriter, body []byte) {
	writer.Header().Set("Content-Type", ContentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	// The write fails only if the client is gone.
	_, _ = deadlineWriter{writer}.Write(body)
}

// deadlineWriter renews the write deadline for every responsePartBytes.
type deadlineWriter struct{ http.ResponseWriter }

func (writer deadlineWriter) Write(data []byte) (writtenBytes int, err error) {
	controller := http.NewResponseController(writer.ResponseWriter)
	for part := range slices.Chunk(data, responsePartBytes) {
		// This fails only on a closed connection, and so does the write.
		_ = controller.SetWriteDeadline(time.Now().Add(responsePartTimeout))
		byteCount, err := writer.ResponseWriter.Write(part)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// uploadBody reads a request's body, and fails if the sender stops making progress.
type uploadBody struct {
	body       io.Reader
	controller *http.ResponseController
	buffers    *BufferPool
	// renewalTime is when the read deadline was set, or zero while there is none.
	renewalTime time.Time
	// bytesUntilRenewal is the progress that earns the next read deadline while buffers is contended.
	bytesUntilRenewal int
	// err is the last read's error.
	err error
}

func (body *uploadBody) Read(buffer []byte) (byteCount int, err error) {
	if body.err != nil {
		return 0, body.err
	}
	hasProgressed := body.bytesUntilRenewal <= 0 || body.buffers.waiterCount.Load() == 0
	if hasProgressed && time.Since(body.renewalTime) >= minRenewalInterval {
		body.bytesUntilRenewal, body.renewalTime = progressBytes, time.Now()
		// This fails only on a closed connection, and so does the read.
		_ = body.controller.SetReadDeadline(body.renewalTime.Add(progressTimeout + minRenewalInterval))
	}
	byteCount, body.err = body.body.Read(buffer)
	body.bytesUntilRenewal -= byteCount
	return byteCount, body.err
}

// suspendDeadline keeps the time until the next read from counting against the sender.
func (body *uploadBody) suspendDeadline() {
	body.bytesUntilRenewal, body.renewalTime = 0, time.Time{}
	_ = body.controller.SetReadDeadline(time.Time{})
}

func (body *uploadBody) hasFailed() bool { return body.err != nil && !errors.Is(body.err, io.EOF) }

// SelectOfferedBitWidth returns the upload_bit_width for the caller of a join, which is the narrowest from bitWidth on that
// the caller's version knows. A relay passes the width on to its clients, and must accept their uploads.
func SelectOfferedBitWidth(ctx context.Context, bitWidth int) uint32 {
	switch version := transport.GetCallerVersion(ctx); {
	case version < clusterversion.Fourth:
		return 0
	case version < clusterversion.Fifth:
		return uint32(max(bitWidth, 16))
	}
	return uint32(bitWidth)
}
