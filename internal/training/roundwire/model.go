package roundwire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

const modelPathPrefix = "/v1/studies/"

// ModelPattern is the http.ServeMux pattern of a model download.
const ModelPattern = http.MethodGet + " " + modelPathPrefix + "{study}/models/{version}"

// FetchModel downloads an announced version's safetensors file once from the server at host:port,
// and checks its hash. client comes from transport.Dialer.NewVectorClient.
func FetchModel(ctx context.Context, client *http.Client, address, study string, version *pomonav1.ModelVersion) ([]byte, error) {
	return FetchModelInto(ctx, nil, client, address, study, version)
}

// FetchModelInto is FetchModel, and returns the file in buffer if that has the capacity.
func FetchModelInto(ctx context.Context, buffer []byte, client *http.Client, address, study string, version *pomonav1.ModelVersion) ([]byte, error) {
	modelURL := fmt.Sprintf("%s%s/models/%d", transport.FormatURL(address)+modelPathPrefix, url.PathEscape(study), version.GetVersion())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, modelURL, nil)
	if err != nil {
		return nil, err
	}
	weights, err := fetchBody(buffer, client, request, model.MaxEncodedSize)
	if err != nil {
		return nil, err
	}
	if hash := sha256.Sum256(weights); !bytes.Equal(hash[:], version.GetSha256()) {
		return nil, fmt.Errorf("version %d of study %q has SHA-256 %x, expected %x", version.GetVersion(), study, hash, version.GetSha256())
	}
	return weights, nil
}
