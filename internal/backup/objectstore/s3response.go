package objectstore

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
)

// checkingTransport fails a response that a proxy has sent in place of the server's. The library takes any 404 for a missing
// object, any XML document for a complete listing, and any 200 for a stored object. It retries a request that fails here.
type checkingTransport struct{ http.RoundTripper }

func (transport checkingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := transport.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	// The response to a write or a deletion has no document.
	var expectedRoot string
	switch {
	case response.StatusCode == http.StatusNotFound:
		expectedRoot = "Error"
	case response.StatusCode != http.StatusOK:
		return response, nil
	case request.URL.Query().Has("list-type"):
		expectedRoot = "ListBucketResult"
	case request.Method == http.MethodGet:
		return response, nil
	}
	const maxPrologBytes = 4096
	var prolog bytes.Buffer
	root := readRootName(io.TeeReader(io.LimitReader(response.Body, maxPrologBytes), &prolog))
	if root != expectedRoot || root == "" && len(bytes.TrimSpace(prolog.Bytes())) > 0 {
		_ = response.Body.Close()
		return nil, fmt.Errorf("the response has status %d and starts with %.60q, expected one of an S3 server", response.StatusCode, &prolog)
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&prolog, response.Body), response.Body}
	return response, nil
}

// readRootName returns the name of the first element, or "" if there is none.
func readRootName(document io.Reader) string {
	for decoder := xml.NewDecoder(document); ; {
		token, err := decoder.Token()
		if element, isElement := token.(xml.StartElement); isElement || err != nil {
			return element.Name.Local
		}
	}
}
