package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
)

const dialTimeout = 10 * time.Second

// Peer is the server that a caller expects at an address.
type Peer struct {
	Role identity.Role
	// Name and Hospital are optional; an empty one matches any.
	Name, Hospital string
}

// ExpectLedgerNode returns the Peer that matches only the ledger node nodeID.
func ExpectLedgerNode(nodeID uint64) Peer {
	return Peer{Role: identity.RoleLedger, Name: identity.NewLedgerPrincipal(nodeID).Name}
}

func (peer Peer) checkPrincipal(principal identity.Principal) error {
	if principal.Role != peer.Role {
		return fmt.Errorf("server is %s, expected role %s", principal, peer.Role)
	}
	if peer.Name != "" && principal.Name != peer.Name {
		return fmt.Errorf("server is %s, expected name %q", principal, peer.Name)
	}
	if peer.Hospital != "" && principal.Hospital != peer.Hospital {
		return fmt.Errorf("server is %s, expected hospital %q", principal, peer.Hospital)
	}
	return nil
}

// Dialer makes one identity's outbound connections. It holds no connection itself, and is safe for
// concurrent use.
type Dialer struct {
	local    *identity.Identity
	proxyURL *url.URL
	// version is the announced version, or zero for this binary's.
	version uint32
}

// NewDialer returns a dialer that tunnels every connection, loopback included, through the HTTP
// proxy at proxyURL. If proxyURL is nil, HTTPS_PROXY and NO_PROXY apply, and loopback is direct.
func NewDialer(local *identity.Identity, proxyURL *url.URL) *Dialer {
	return &Dialer{local: local, proxyURL: proxyURL}
}

// GetDeploymentID returns the deployment whose servers the dialer accepts.
func (dialer *Dialer) GetDeploymentID() identity.DeploymentID {
	return dialer.local.GetManifest().DeploymentID
}

// GetLedgerID returns the ledger that the dialer's manifest names, or zero.
func (dialer *Dialer) GetLedgerID() identity.LedgerID {
	return dialer.local.GetManifest().GetLedgerID()
}

// DialTLS returns a connection to the expected peer at host:port, on which a Server expects
// HTTP/1.1. ctx and a 10 s timeout bound only the connection's setup.
func (dialer *Dialer) DialTLS(ctx context.Context, address string, expected Peer) (net.Conn, error) {
	return dialer.dialProtocol(ctx, address, expected, protocolHTTP1, dialTimeout)
}

// ErrHandshake marks a failure that followed an accepted TCP connection.
var ErrHandshake = errors.New("TLS handshake")

func (dialer *Dialer) dialProtocol(
	ctx context.Context, address string, expected Peer, protocol string, timeout time.Duration,
) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	tcpConn, err := dialer.dialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	if protocol == protocolHTTP2 {
		limitUnsentBytes(tcpConn)
	}
	conn := &peerConn{Conn: newRawSocket(tcpConn)}
	tlsConfig := newTLSConfig(dialer.local, dialer.listProtocols(protocol), func(state tls.ConnectionState) error {
		if err := conn.verifyPeer(dialer.local.ManifestStore, state); err != nil {
			return err
		}
		return expected.checkPrincipal(conn.peer.Principal)
	})
	// The name is only for firewalls and load balancers that route by SNI.
	tlsConfig.ServerName = (&url.URL{Host: address}).Hostname()
	tlsConn := tls.Client(conn, tlsConfig)
	if err := tlsConn.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("%w with %s: %w", ErrHandshake, address, err)
	}
	return tlsConn, nil
}

func (dialer *Dialer) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	proxyURL := dialer.proxyURL
	if proxyURL == nil {
		var err error
		if proxyURL, err = http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}}); err != nil {
			return nil, err
		}
	}
	if proxyURL == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	conn, err := dialThroughProxy(ctx, proxyURL, address)
	if err != nil {
		return nil, fmt.Errorf("connect to %s through proxy %s: %w", address, proxyURL.Redacted(), err)
	}
	return conn, nil
}

func dialThroughProxy(ctx context.Context, proxyURL *url.URL, address string) (net.Conn, error) {
	dialContext, port := new(net.Dialer).DialContext, "80"
	switch proxyURL.Scheme {
	case "http":
	case "https":
		dialContext, port = new(tls.Dialer).DialContext, "443"
	default:
		return nil, fmt.Errorf("scheme is %q, expected http or https", proxyURL.Scheme)
	}
	if proxyURL.Port() != "" {
		port = proxyURL.Port()
	}
	conn, err := dialContext(ctx, "tcp", net.JoinHostPort(proxyURL.Hostname(), port))
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err = requestTunnel(conn, proxyURL.User, address)
	if !stopClosing() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func requestTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	reader := bufio.NewReader(io.LimitReader(conn, maxHeaderBytes))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	// These are how a proxy reports that the destination refused its connection. It reports silence as 504.
	if response.StatusCode == http.StatusBadGateway || response.StatusCode == http.StatusServiceUnavailable {
		return fmt.Errorf("CONNECT status is %s: %w", response.Status, syscall.ECONNREFUSED)
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("CONNECT status is %s", response.Status)
	}
	// A TLS server sends nothing first, so discarding reader loses no byte.
	if reader.Buffered() > 0 {
		return errors.New("unexpected data after the CONNECT response")
	}
	return nil
}
