package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"
)

func TestVectorClientReusesOnlyIntactConnections(t *testing.T) {
	server := startTestServer(t)
	server.mux.HandleFunc("/public/address",
		func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.RemoteAddr) })
	server.mux.HandleFunc("/public/empty", func(http.ResponseWriter, *http.Request) {})
	server.mux.HandleFunc("/public/close", func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Connection", "close") })
	server.mux.HandleFunc("/public/header", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Padding", strings.Repeat("x", maxHeaderBytes))
	})
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	defer client.CloseIdleConnections()
	checkPost := func(path string, body io.Reader, expectedError string) string {
		text, err := server.postBody(client, path, body)
		checkError(t, err, expectedError)
		return text
	}
	for _, testCase := range []struct {
		name     string
		action   func()
		isReused bool
	}{
		{"empty response", func() { checkPost("/public/empty", nil, "") }, true},
		{"refusal", func() { checkPost("/unlisted", strings.NewReader("body"), "permission_denied") }, true},
		{"refusal of an unread body", func() { checkPost("/unlisted", bytes.NewReader(make([]byte, 64<<20)), "permission_denied") }, false},
		{"Connection: close", func() { checkPost("/public/close", nil, "") }, false},
		{"oversized header", func() { checkPost("/public/header", nil, "unavailable") }, false},
		{"failed body", func() { checkPost("/public/", iotest.ErrReader(errors.New("body failed")), "body failed") }, false},
		{"unread response", func() {
			response, err := client.Get(FormatURL(server.GetAddress()) + "/public/address")
			checkError(t, err, "")
			checkError(t, response.Body.Close(), "")
		}, false},
		{"CloseIdleConnections", client.CloseIdleConnections, false},
		{"closed by the server while idle", func() {
			socket := client.Transport.(roundTripper).pooledTransport.(*vectorTransport).idleConns[0].socket
			for isSocketIdle(socket.Conn) {
				server.httpServer.SetKeepAlivesEnabled(false)
			}
			server.httpServer.SetKeepAlivesEnabled(true)
		}, false},
	} {
		previousAddress := checkPost("/public/address", nil, "")
		testCase.action()
		if isReused := checkPost("/public/address", nil, "") == previousAddress; isReused != testCase.isReused {
			t.Errorf("%s: connection reuse is %v, expected %v", testCase.name, isReused, testCase.isReused)
		}
	}
}

func TestContextEndsEachPhaseOfAVectorRequest(t *testing.T) {
	server, released := startTestServer(t), make(chan struct{})
	defer close(released)
	server.mux.HandleFunc("/public/stalled", func(http.ResponseWriter, *http.Request) { <-released })
	server.mux.HandleFunc("/public/partial", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, 1<<20))
		<-released
	})
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	for phase, testCase := range map[string]struct {
		path       string
		bodyLength int64
	}{"request body": {"/public/stalled", testMaxBodyBytes}, "response header": {"/public/stalled", 1}, "response body": {"/public/partial", 1}} {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, FormatURL(server.GetAddress())+testCase.path,
			io.LimitReader(rand.Reader, testCase.bodyLength))
		checkError(t, err, "")
		request.ContentLength = testCase.bodyLength
		response, err := client.Do(request)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			checkError(t, response.Body.Close(), "")
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: error is %v, expected %v", phase, err, context.DeadlineExceeded)
		}
	}
}

func TestVectorRequestTakesAReleasedConnectionWhileAnotherDials(t *testing.T) {
	server, entered, released := startTestServer(t), make(chan struct{}, 2), make(chan struct{})
	server.mux.HandleFunc("/public/address", func(writer http.ResponseWriter, request *http.Request) {
		entered <- struct{}{}
		<-released
		fmt.Fprint(writer, request.RemoteAddr)
	})
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	defer client.CloseIdleConnections()
	addresses := make(chan string)
	sendRequest := func() {
		address, err := server.postBody(client, "/public/address", nil)
		if err != nil {
			t.Error(err)
		}
		addresses <- address
	}
	go sendRequest()
	<-entered
	// This stands for a handshake that never ends.
	client.Transport.(roundTripper).pooledTransport.(*vectorTransport).getQueue(server.GetAddress()).dialSemaphore <- struct{}{}
	go sendRequest()
	time.AfterFunc(100*time.Millisecond, func() { close(released) })
	if first, second := <-addresses, <-addresses; first != second {
		t.Errorf("requests came from %s and %s, expected one connection", first, second)
	}
}

func TestDialQueueServesEveryRequestDespiteCancellations(t *testing.T) {
	server := startTestServer(t)
	server.mux.HandleFunc("/public/keep", func(http.ResponseWriter, *http.Request) {})
	server.mux.HandleFunc("/public/close", func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Connection", "close") })
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	defer client.CloseIdleConnections()
	sendRequest := func(path string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, FormatURL(server.GetAddress())+path, http.NoBody)
		if err != nil {
			return err
		}
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	var senders sync.WaitGroup
	for index := range 64 {
		senders.Go(func() {
			for _, path := range []string{"/public/keep", "/public/close", "/public/keep"} {
				// This request may time out in the queue, in its handshake or afterwards.
				_ = sendRequest(path, time.Duration(index)*50*time.Microsecond)
				if err := sendRequest(path, time.Minute); err != nil {
					t.Error(err)
				}
			}
		})
	}
	senders.Wait()
}

func TestSurplusConnectionsCloseAfterABurst(t *testing.T) {
	const burstLength = 4
	server := startTestServer(t)
	var arrivals, requests sync.WaitGroup
	arrivals.Add(burstLength)
	server.mux.HandleFunc("/public/burst", func(http.ResponseWriter, *http.Request) {
		arrivals.Done()
		arrivals.Wait()
	})
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	defer client.CloseIdleConnections()
	pool := client.Transport.(roundTripper).pooledTransport.(*vectorTransport)
	pool.surplusIdleTimeout = time.Millisecond
	for range burstLength {
		requests.Go(func() {
			_, err := server.postBody(client, "/public/burst", nil)
			checkError(t, err, "")
		})
	}
	requests.Wait()
	idleCount := burstLength
	for deadline := time.Now().Add(time.Minute); idleCount > 1 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
		pool.mutex.Lock()
		idleCount = len(pool.idleConns)
		pool.mutex.Unlock()
	}
	if idleCount != 1 {
		t.Errorf("%d connections are idle, expected 1", idleCount)
	}
}
