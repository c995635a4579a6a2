package roundwire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

const modelPathPrefix = "/v1/studies/"

// ModelPattern is the http.ServeMux pattern of a model download.
const ModelPattern = http.MethodGet + " " + modelPathPrefix + "{study}/models/{version}"

// FetchModel downloads an announced version's safetensors file once from the server at host:port, and checks its
// hash. client comes from transport.Dialer.NewVectorClient. It appends to prefix, the part received so far.
// With an error it returns the prefix for the next call, which may go to another server.
func FetchModel(
	ctx context.Context, prefix []byte, client *http.Client, address, study string, version *pomonav1.ModelVersion,
) ([]byte, error) {
	modelURL := fmt.Sprintf("%s%s/models/%d",
		transport.FormatURL(address)+modelPathPrefix, url.PathEscape(study), version.GetVersion())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, modelURL, nil)
	if err != nil {
		return prefix, err
	}
	if len(prefix) > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", len(prefix)))
	}
	file, err := fetchBody(prefix, client, request, model.MaxEncodedSize)
	if err != nil {
		return file, err
	}
	if hash := sha256.Sum256(file); !bytes.Equal(hash[:], version.GetSha256()) {
		return file[:0], fmt.Errorf("version %d of study %q has SHA-256 %x, expected %x",
			version.GetVersion(), study, hash, version.GetSha256())
	}
	return file, nil
}

// ServeModel answers a request for ModelPattern with file, or with the requested range of it.
func ServeModel(writer http.ResponseWriter, request *http.Request, file []byte) {
	if request.Header.Get("Range") == "" {
		// http.ServeContent would copy the file through a buffer.
		WriteBody(writer, file)
		return
	}
	writer.Header().Set("Content-Type", ContentType)
	http.ServeContent(deadlineWriter{writer}, request, "", time.Time{}, bytes.NewReader(file))
}
