// Package dashboard serves a read-only web page on loopback, from the ledger's API and with the
// caller's own credentials. The ledger decides what a role may see, and a section whose call it
// denies is left out. docs/operator/dashboard.md describes the page.
//
//	server.go     the listener and its guards
//	collector.go  one snapshot of everything on the page
//	history.go    each study's recent attempts: progress and refusals
//	stall.go      why a running study has no new model
//	spend.go      each study's spend and grant
//	projects.go   projects, pools and the queue
//	studypage.go  one study's metrics over all of its rounds
//	overhead.go   the overhead of recent rounds
//	servers.go    the table of servers, which keeps those that have failed
//	allowance.go  the histogram and the counts of patients
//	forecast.go   the time until patients are exhausted
//	assets/       the page, which needs no build step
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
)

const (
	loopbackHost   = "127.0.0.1"
	maxHeaderBytes = 64 << 10
	requestTimeout = 30 * time.Second
)

// securityHeaders allow only this origin's own files. Trusted Types make the browser reject any
// assignment of a string as markup, so a mistake in the script cannot turn a name into an element.
var securityHeaders = map[string]string{
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
	"Cache-Control":                "no-store",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"Referrer-Policy":              "no-referrer",
	"X-Content-Type-Options":       "nosniff",
}

//go:embed assets
var assets embed.FS

// Server is a dashboard that is bound to a port.
type Server struct {
	listener net.Listener
	port     string
	// token keeps out other local users and other web pages. The page gets it in the URL's fragment,
	// and sends it in a header. A cookie would also go to every other port of this host.
	token     string
	collector *collector
}

// Reconnect is called when the ledger does not answer, and never during a call to the ledger. It returns a client with the
// same principal for the ledger's new addresses, or nil if they have not changed.
type Reconnect func(ctx context.Context) pomonav1connect.LedgerServiceClient

// Listen binds a loopback port, or a free one if port is 0. viewer is the principal whose
// credentials ledger uses. reconnect may be nil. The caller must then call Serve.
func Listen(port uint16, ledger pomonav1connect.LedgerServiceClient, viewer identity.Principal, reconnect Reconnect) (*Server, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(int(port))))
	if err != nil {
		return nil, err
	}
	collector := newCollector(ledger, viewer)
	collector.reconnect = reconnect
	return &Server{listener, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port), rand.Text(), collector}, nil
}

// GetURL returns the page's address, which contains the token.
func (server *Server) GetURL() string {
	return fmt.Sprintf("http://%s/#%s", server.listener.Addr(), server.token)
}

// Serve handles requests until ctx ends, and then returns nil.
func (server *Server) Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { server.collector.watchServers(ctx) })
	defer watcher.Wait()
	defer cancel()
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, assets, path.Join("assets", request.URL.Path))
	})
	mux.HandleFunc("GET /api/snapshot", func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+server.token)) != 1 {
			http.Error(writer, "The token is missing or out of date. Open the full URL that 'pomona dashboard' printed.",
				http.StatusUnauthorized)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		// Requests share a snapshot, so collecting it must outlast any one of them. A failed write
		// means that the browser is gone.
		_ = json.NewEncoder(writer).Encode(server.collector.getSnapshot(ctx, request.URL.Query().Get("study")))
	})
	httpServer := &http.Server{
		// A thousand studies are 300 kB of JSON in each poll, often through an SSH tunnel.
		Handler:        server.guardHandler(gzhttp.GzipHandler(mux)),
		ReadTimeout:    requestTimeout,
		WriteTimeout:   requestTimeout,
		MaxHeaderBytes: maxHeaderBytes,
	}
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	if err := httpServer.Serve(server.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// guardHandler refuses any other host name, under which a page could reach this port by DNS rebinding.
func (server *Server) guardHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for name, value := range securityHeaders {
			writer.Header().Set(name, value)
		}
		if request.Host != loopbackHost+":"+server.port && request.Host != "localhost:"+server.port {
			http.Error(writer, fmt.Sprintf("Host is %.80q, expected %s", request.Host, server.listener.Addr()),
				http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
