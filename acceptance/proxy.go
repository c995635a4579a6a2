package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

// link is one direction of the traffic between two named parties.
type link struct{ source, destination string }

// network is one HTTP CONNECT proxy for each party. A blocked link holds its bytes and resets
// nothing. The proxies connect only to registered addresses.
type network struct {
	mutex          sync.Mutex
	namesByAddress map[string]string
	blockedLinks   map[link]bool
	delaysByLink   map[link]time.Duration
	proxyCount     atomic.Int32
}

func (network *network) registerAddress(address, name string) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.namesByAddress[address] = name
}

func (network *network) blockLink(source, destination string) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.blockedLinks[link{source, destination}] = true
}

// delayLinks adds delay to each forwarded read of at most 32 KiB, and so also limits the links' rate.
func (network *network) delayLinks(links []link, delay time.Duration) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, direction := range links {
		network.delaysByLink[direction] = delay
	}
}

// unblockLinks also ends every delay.
func (network *network) unblockLinks() {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	clear(network.blockedLinks)
	clear(network.delaysByLink)
}

func (network *network) waitUntilUnblocked(ctx context.Context, direction link) {
	for {
		network.mutex.Lock()
		blocked, delay := network.blockedLinks[direction], network.delaysByLink[direction]
		network.mutex.Unlock()
		if delay > 0 {
			sleepFor(ctx, delay)
		}
		if !blocked || !sleepFor(ctx, 20*time.Millisecond) {
			return
		}
	}
}

// startProxy serves the outbound connections of source until ctx ends, and returns the proxy's URL.
func (network *network) startProxy(ctx context.Context, host, source string) (string, error) {
	// Port 0 could yield the ephemeral port that is configured for a server that is not running.
	listener, err := net.Listen("tcp", fmt.Sprintf("%s:%d", host, 7600+network.proxyCount.Add(1)))
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A client asks a proxy for an http:// endpoint without a tunnel.
		if request.Method != http.MethodConnect && request.Host == formatBucketAddress(host) {
			forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: request.Host})
			forwarder.ErrorLog = log.New(io.Discard, "", 0) // A node that is killed cancels its requests.
			forwarder.ServeHTTP(writer, request)
			return
		}
		network.serveTunnel(ctx, source, writer, request)
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return "http://" + listener.Addr().String(), nil
}

func (network *network) serveTunnel(ctx context.Context, source string, writer http.ResponseWriter, request *http.Request) {
	network.mutex.Lock()
	destination, registered := network.namesByAddress[request.Host]
	network.mutex.Unlock()
	if request.Method != http.MethodConnect || !registered {
		http.Error(writer, "expected CONNECT to an address of the cluster", http.StatusForbidden)
		return
	}
	network.waitUntilUnblocked(request.Context(), link{source, destination})
	upstream, err := new(net.Dialer).DialContext(request.Context(), "tcp", request.Host)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	defer upstream.Close()
	downstream, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer downstream.Close()
	if _, err := io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n"); err != nil {
		return
	}
	go network.copyBytes(ctx, link{source, destination}, upstream, buffered)
	network.copyBytes(ctx, link{destination, source}, downstream, upstream)
}

func (network *network) copyBytes(ctx context.Context, direction link, writer net.Conn, reader io.Reader) {
	defer writer.Close()
	buffer := make([]byte, 32<<10)
	for {
		byteCount, readErr := reader.Read(buffer)
		network.waitUntilUnblocked(ctx, direction)
		if _, err := writer.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}
