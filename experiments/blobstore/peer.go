package blobstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"

	"github.com/pomona-consortium/pomona/internal/apierror"
	"github.com/pomona-consortium/pomona/internal/transport"
	"github.com/pomona-consortium/pomona/internal/transport/callmux"
)

const (
	// Path is the prefix under which a [Store] is served. Only ledger nodes may call it.
	Path = "/blobs/"
	// The body of a write is records. The body of a read is a hash, and its response is the value.
	writePath = Path + "write"
	readPath  = Path + "read"
)

// ServeHTTP answers another node's write or read.
func (store *Store) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength < 0 || request.ContentLength > transport.MaxMessageBytes {
		transport.WriteError(writer, request, apierror.New(apierror.InvalidArgument, "Content-Length is %d, expected 0 to %d", request.ContentLength, transport.MaxMessageBytes))
		return
	}
	body := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, body)
	if err == nil {
		body, err = store.executeCall(request.URL.Path, body)
	}
	if err != nil {
		transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "node %d: %v", store.NodeID, err))
		return
	}
	_, _ = writer.Write(body) // The caller verifies what it receives.
}

func (store *Store) executeCall(path string, body []byte) ([]byte, error) {
	switch {
	case path == writePath:
		return nil, store.values.writeRecords(body)
	case path == readPath && len(body) == sha256.Size:
		return store.values.readValue(Hash(body))
	default:
		return nil, fmt.Errorf("path %.200q with a body of %d bytes is neither a write nor a read", path, len(body))
	}
}

// peerClients are the clients of one node. Requests that fit in a callmux frame share
// the control client's connection, and larger ones use HTTP/1.1, as vectors do.
type peerClients struct{ control, vector *http.Client }

func (store *Store) selectClient(nodeID uint64, bodyBytes int) *http.Client {
	store.clientsMutex.Lock()
	defer store.clientsMutex.Unlock()
	clients, found := store.clientsByNode[nodeID]
	if !found {
		expected := transport.ExpectLedgerNode(nodeID)
		clients = peerClients{store.Dialer.NewControlClient(expected), store.Dialer.NewVectorClient(expected)}
		store.clientsByNode[nodeID] = clients
	}
	if bodyBytes <= callmux.MaxRequestBytes {
		return clients.control
	}
	return clients.vector
}

// callNode runs a call on any node, including this one.
func (store *Store) callNode(ctx context.Context, nodeID uint64, path string, body []byte) ([]byte, error) {
	if nodeID == store.NodeID {
		return store.executeCall(path, body)
	}
	node, found := store.Placements.FindNode(nodeID)
	if !found {
		return nil, fmt.Errorf("node %d has no address", nodeID)
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, transport.FormatURL(node.Address)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/proto") // The control client uses callmux only for this type.
	response, err := store.selectClient(nodeID, len(body)).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := transport.ReadError(response); err != nil {
		return nil, err
	}
	return io.ReadAll(response.Body)
}
