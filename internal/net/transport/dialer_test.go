package transport

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"syscall"
	"testing"
)

// Ledger nodes tell a process that has ended from a silent one by this error.
func TestProxyReportsARefusedDestination(t *testing.T) {
	for status, isRefusal := range map[int]bool{
		http.StatusBadGateway: true, http.StatusServiceUnavailable: true, http.StatusGatewayTimeout: false, http.StatusForbidden: false,
	} {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }))
		_, err := dialThroughProxy(t.Context(), &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}, "node.invalid:1")
		if proxy.Close(); err == nil || errors.Is(err, syscall.ECONNREFUSED) != isRefusal {
			t.Errorf("status %d: error is %v, expected ECONNREFUSED to be %t", status, err, isRefusal)
		}
	}
}
