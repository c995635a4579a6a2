package roundwire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

const (
	modelPathPrefix = "/v1/studies/"
	// baseHeader has the SHA-256, in hex, of a file that the client has. A server that has the step from that file sends the
	// step, with stepTag as its ETag. Any other server sends the whole file.
	baseHeader = "Pomona-Base-Sha256"
	stepTag    = `"step"`
)

// ModelPattern is the http.ServeMux pattern of a model download.
const ModelPattern = http.MethodGet + " " + modelPathPrefix + "{study}/models/{version}"

// ModelFile is a version's safetensors file, with its verified hash. It is immutable.
type ModelFile struct {
	Bytes []byte
	Hash  [sha256.Size]byte
	// Step, unless it is nil, leads to Bytes from the file that has BaseHash.
	Step     []byte
	BaseHash [sha256.Size]byte
}

// ModelDownload is the download of one announced version, which can continue at another server.
type ModelDownload struct {
	Study   string
	Version *pomonav1.ModelVersion
	// Base is an earlier version, or nil.
	Base *ModelFile
	// FindVerified, unless it is nil, returns the version if the process has it from another download. An equal body then
	// needs no hash.
	FindVerified func() *ModelFile
	// BodyBytes is the size of the file or the step that is being received, or zero before the first response.
	BodyBytes atomic.Int64

	// received is the prefix of that body.
	received []byte
	isStep   bool
}

// CountReceivedBytes returns the length of the prefix that the next FetchFile resumes from.
func (download *ModelDownload) CountReceivedBytes() int { return len(download.received) }

// FetchFile downloads the version from the server at host:port, and checks its hash. client comes from
// transport.Dialer.NewVectorClient. After an error, the next call resumes the transfer.
func (download *ModelDownload) FetchFile(ctx context.Context, client *http.Client, address string) (*ModelFile, error) {
	if download.Base != nil && bytes.Equal(download.Base.Hash[:], download.Version.GetSha256()) {
		return download.Base, nil
	}
	if err := download.receiveBody(ctx, client, address); err != nil {
		return nil, err
	}
	file, err := download.verifyBody()
	if download.received = nil; err != nil && download.isStep {
		// The whole file depends on nothing that this process has kept.
		download.Base, download.isStep = nil, false
		return download.FetchFile(ctx, client, address)
	}
	return file, err
}

func (download *ModelDownload) receiveBody(ctx context.Context, client *http.Client, address string) error {
	modelURL := fmt.Sprintf("%s%s/models/%d",
		transport.FormatURL(address)+modelPathPrefix, url.PathEscape(download.Study), download.Version.GetVersion())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, modelURL, nil)
	if err != nil {
		return err
	}
	isResumed := len(download.received) > 0
	acceptsStep := download.Base != nil && (!isResumed || download.isStep)
	if acceptsStep {
		request.Header.Set(baseHeader, hex.EncodeToString(download.Base.Hash[:]))
	}
	if isResumed {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", len(download.received)))
	}
	if isResumed && download.isStep {
		// A server without the step then ignores the range.
		request.Header.Set("If-Range", stepTag)
	}
	response, err := sendRequest(client, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	isStep := response.Header.Get("ETag") == stepTag
	if isStep && !acceptsStep {
		return errors.New("the response is a step, expected a whole file")
	}
	if download.isStep = isStep; response.StatusCode != http.StatusPartialContent {
		download.received = download.received[:0]
	}
	download.BodyBytes.Store(int64(len(download.received)) + response.ContentLength)
	download.received, err = appendBody(download.received, response, model.MaxEncodedSize)
	return err
}

func (download *ModelDownload) verifyBody() (file *ModelFile, err error) {
	file = &ModelFile{Bytes: download.received}
	if download.isStep {
		file = &ModelFile{Step: download.received, BaseHash: download.Base.Hash}
	}
	if download.FindVerified != nil {
		if verified := download.FindVerified(); verified != nil && (!download.isStep && bytes.Equal(verified.Bytes, file.Bytes) ||
			download.isStep && verified.BaseHash == file.BaseHash && bytes.Equal(verified.Step, file.Step)) {
			return verified, nil
		}
	}
	if download.isStep {
		if file.Bytes, err = model.ApplyStep(download.Base.Bytes, file.Step); err != nil {
			return nil, err
		}
	}
	if file.Hash = sha256.Sum256(file.Bytes); !bytes.Equal(file.Hash[:], download.Version.GetSha256()) {
		return nil, fmt.Errorf("version %d of study %q has SHA-256 %x, expected %x",
			download.Version.GetVersion(), download.Study, file.Hash, download.Version.GetSha256())
	}
	return file, nil
}

// ServeModel answers a request for ModelPattern with file or its step, or with the requested range of that.
func ServeModel(writer http.ResponseWriter, request *http.Request, file *ModelFile) {
	body := file.Bytes
	if file.Step != nil && request.Header.Get(baseHeader) == hex.EncodeToString(file.BaseHash[:]) {
		body = file.Step
		writer.Header().Set("ETag", stepTag)
	}
	if request.Header.Get("Range") == "" {
		// http.ServeContent would copy the body through a buffer.
		WriteBody(writer, body)
		return
	}
	writer.Header().Set("Content-Type", ContentType)
	http.ServeContent(deadlineWriter{writer}, request, "", time.Time{}, bytes.NewReader(body))
}
