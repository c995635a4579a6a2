package fleet

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	itemPattern = "GET /items/{name}/{recipient}"
	// longPollTimeout is how long a request waits for an item before it is answered with no content.
	longPollTimeout = 20 * time.Second
	transferTimeout = 3 * time.Minute
	// unreachableTimeout is how long a member may be unreachable, which covers its start and a partition.
	unreachableTimeout = 3 * time.Minute
	fetchRetryDelay    = 250 * time.Millisecond
	parallelFetchCount = 64
)

// exchange lets the members of a run read each other's results. A member publishes named items, and
// a read waits until its item exists. Only the operator's certificate is accepted.
type exchange struct {
	server     *transport.Server
	httpClient *http.Client
	// unreachableTimeout is the constant of that name, except in tests.
	unreachableTimeout time.Duration
	// memberIndex is sent with each read, because an item can differ by recipient.
	memberIndex int
	// failed is closed once failure is set.
	failed  chan struct{}
	failure error
	stop    func()
	// encodingMutex is held for reading while an item is encoded, and guards isClosed.
	encodingMutex sync.RWMutex
	isClosed      bool

	mutex sync.Mutex // guards items
	items map[string]*item
}

type item struct {
	// published is closed once encodeValue is set.
	published   chan struct{}
	encodeValue func(encoder *gob.Encoder, recipient int) error
}

var (
	errMemberFailed      = errors.New("the member has failed")
	errMemberUnreachable = errors.New("the member is unreachable")
)

func openExchange(deployment *identity.Deployment, listenAddress string, memberIndex int) (*exchange, error) {
	issued, err := deployment.IssueIdentity(identity.Principal{Role: identity.RoleOperator, Name: "bench"})
	if err != nil {
		return nil, err
	}
	opened := &exchange{
		httpClient:         transport.NewDialer(issued, nil).NewVectorClient(transport.Peer{Role: identity.RoleOperator, Name: "bench"}),
		unreachableTimeout: unreachableTimeout,
		memberIndex:        memberIndex,
		failed:             make(chan struct{}),
		items:              map[string]*item{},
	}
	mux := http.NewServeMux()
	mux.HandleFunc(itemPattern, opened.serveItem)
	opened.server, err = transport.Listen(listenAddress,
		transport.ServerOptions{Identity: issued, Handler: mux, Permissions: transport.Permissions{itemPattern: {identity.RoleOperator}}})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { _ = opened.server.Serve(ctx) }) // A failed server shows as an unreachable member.
	opened.stop = func() { cancel(); serving.Wait() }
	return opened, nil
}

// closeExchange gives failure, unless it is nil, to every waiting reader, so that the run ends at once.
// After it, no published value is read.
func (exchange *exchange) closeExchange(failure error) {
	if exchange.failure = failure; failure != nil {
		close(exchange.failed)
	}
	exchange.stop()
	exchange.httpClient.CloseIdleConnections()
	exchange.encodingMutex.Lock()
	defer exchange.encodingMutex.Unlock()
	exchange.isClosed = true
}

func (exchange *exchange) getItem(name string) *item {
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	if exchange.items[name] == nil {
		exchange.items[name] = &item{published: make(chan struct{})}
	}
	return exchange.items[name]
}

// publishStream may be called once for each name. encodeValue is called concurrently.
func (exchange *exchange) publishStream(name string, encodeValue func(encoder *gob.Encoder, recipient int) error) {
	published := exchange.getItem(name)
	published.encodeValue = encodeValue
	close(published.published)
}

func (exchange *exchange) publishFunc(name string, getValue func(recipient int) any) {
	exchange.publishStream(name, func(encoder *gob.Encoder, recipient int) error { return encoder.Encode(getValue(recipient)) })
}

func (exchange *exchange) publishValue(name string, value any) {
	exchange.publishFunc(name, func(int) any { return value })
}

func (exchange *exchange) serveItem(writer http.ResponseWriter, request *http.Request) {
	recipient, err := strconv.Atoi(request.PathValue("recipient"))
	if err != nil {
		http.Error(writer, "recipient: "+err.Error(), http.StatusBadRequest)
		return
	}
	requested := exchange.getItem(request.PathValue("name"))
	select {
	case <-requested.published:
		exchange.encodingMutex.RLock()
		defer exchange.encodingMutex.RUnlock()
		if !exchange.isClosed {
			_ = requested.encodeValue(gob.NewEncoder(writer), recipient) // The reader finds a truncated body.
		}
	case <-exchange.failed:
		http.Error(writer, exchange.failure.Error(), http.StatusGone)
	case <-time.After(longPollTimeout):
		writer.WriteHeader(http.StatusNoContent)
	case <-request.Context().Done():
	}
}

func decodeMessage[Value any](decoder *gob.Decoder) (value Value, err error) {
	err = decoder.Decode(&value)
	return value, err
}

// fetchOnce reports whether the item exists yet.
func fetchOnce[Value any](
	ctx context.Context, exchange *exchange, address, name string, decodeValue func(*gob.Decoder) (Value, error),
) (value Value, found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet,
		fmt.Sprintf("%s/items/%s/%d", transport.FormatURL(address), name, exchange.memberIndex), nil)
	if err != nil {
		return value, false, err
	}
	response, err := exchange.httpClient.Do(request)
	if err != nil {
		return value, false, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		value, err = decodeValue(gob.NewDecoder(response.Body))
		return value, err == nil, err
	case http.StatusNoContent:
		return value, false, nil
	default:
		message, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10))
		return value, false, fmt.Errorf("%w: %s", errMemberFailed, message)
	}
}

// fetchItem waits until the member at address has published name.
func fetchItem[Value any](ctx context.Context, exchange *exchange, address, name string) (Value, error) {
	return fetchStream(ctx, exchange, address, name, decodeMessage[Value])
}

// fetchStream is fetchItem for an item of publishStream.
func fetchStream[Value any](
	ctx context.Context, exchange *exchange, address, name string, decodeValue func(*gob.Decoder) (Value, error),
) (Value, error) {
	for answerTime := time.Now(); ; {
		value, found, err := fetchOnce(ctx, exchange, address, name, decodeValue)
		switch {
		case found:
			return value, nil
		case err == nil:
			answerTime = time.Now()
		case errors.Is(err, errMemberFailed) || transport.Sleep(ctx, fetchRetryDelay) != nil:
			return value, fmt.Errorf("read %s from %s: %w", name, address, err)
		case time.Since(answerTime) > exchange.unreachableTimeout:
			return value, fmt.Errorf("read %s from %s: %w since %v, so the run has no verdict: it was not started, is cut off, "+
				"or has died, which its log shows, or its machine's kernel log if it exhausted the memory: %w",
				name, address, errMemberUnreachable, answerTime.Format(time.TimeOnly), err)
		}
	}
}

// fetchItems returns the item name of each address, in order. Members start at different addresses,
// so that they do not all read from one at once.
func fetchItems[Value any](ctx context.Context, exchange *exchange, addresses []string, name string) ([]Value, error) {
	values := make([]Value, len(addresses))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFetchCount)
	for step := range addresses {
		index := (step + exchange.memberIndex) % len(addresses)
		group.Go(func() (err error) {
			values[index], err = fetchItem[Value](ctx, exchange, addresses[index], name)
			return err
		})
	}
	return values, group.Wait()
}
