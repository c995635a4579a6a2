// Package transport carries every connection between Pomona's parties, over TLS 1.3 with mutual
// authentication. A peer is verified against the manifest by its role and name; its host name is
// irrelevant.
//
// A [Server] serves callmux, HTTP/2 and HTTP/1.1 on one port, and denies each request that its
// [Permissions] do not list. A [Dialer] makes all outbound connections: callmux and HTTP/2 clients for
// control calls, HTTP/1.1 clients for vectors, and plain TLS connections. Their network failures are
// Connect errors with CodeUnavailable, which [Retry] repeats.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// ALPN protocol names.
const (
	protocolHTTP1 = "http/1.1"
	protocolHTTP2 = "h2"
)

// peerConn is the TCP connection under a TLS session. It records the peer that the handshake
// verified, and closes itself when the peer's certificate expires or a new manifest refuses it,
// which also ends streams and upgraded connections that no per-request check would see.
type peerConn struct {
	net.Conn

	// peer and version are written during the handshake, and read only after it has succeeded.
	peer    *identity.Certificate
	version uint32
	pending recordBuffer
	cursor  recordCursor
	// readCount counts the reads that returned bytes, and so shows progress within a TLS record.
	readCount atomic.Uint64
	// session is the TLS connection above this one. Only a server sets it and entry.
	session *tls.Conn
	entry   connEntry

	mutex       sync.Mutex // guards the fields below
	expiryTimer *time.Timer
	// stopWatching cancels the verification that the next manifest would start.
	stopWatching func() bool
	isClosed     bool
}

func (conn *peerConn) Close() error {
	conn.mutex.Lock()
	conn.isClosed = true
	if conn.expiryTimer != nil {
		conn.expiryTimer.Stop()
		conn.stopWatching()
	}
	conn.mutex.Unlock()
	if limiter := conn.entry.limiter; limiter != nil {
		defer limiter.conns.removeConn(conn)
	}
	return conn.Conn.Close()
}

func (conn *peerConn) verifyPeer(manifests *identity.ManifestStore, state tls.ConnectionState) (err error) {
	if len(state.PeerCertificates) == 0 {
		return errors.New("peer sent no certificate")
	}
	conn.peer, err = conn.watchCertificate(manifests, state.PeerCertificates[0].Raw)
	return err
}

// watchCertificate verifies der now, and again whenever the manifest changes.
func (conn *peerConn) watchCertificate(manifests *identity.ManifestStore, der []byte) (*identity.Certificate, error) {
	manifest, tenure := manifests.WatchManifest()
	peer, err := manifest.VerifyCertificate(der, time.Now())
	if err != nil {
		return nil, err
	}
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.isClosed {
		return peer, nil
	}
	if conn.expiryTimer == nil {
		conn.expiryTimer = time.AfterFunc(time.Until(peer.NotAfter), func() { _ = conn.Conn.Close() })
	}
	conn.stopWatching = context.AfterFunc(tenure, func() {
		if _, err := conn.watchCertificate(manifests, der); err != nil {
			_ = conn.Conn.Close()
		}
	})
	return peer, nil
}

// newTLSConfig returns the configuration of one connection, for either side.
func newTLSConfig(local *identity.Identity, protocols []string, verifyConnection func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return local.GetCredential().ToTLSCertificate(), nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return local.GetCredential().ToTLSCertificate(), nil
		},
		// These two settings turn off only the standard chain and host name checks, which
		// verifyConnection replaces. The handshake still proves possession of the private key.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection:   verifyConnection,
		// Connections are long-lived, and each must prove a current certificate.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}
