package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
)

// DialBulk is [Dialer.DialTLS] for a caller whose writes are often large, and never concurrent.
func (dialer *Dialer) DialBulk(ctx context.Context, address string, expected Peer) (net.Conn, error) {
	conn, err := dialer.DialTLS(ctx, address, expected)
	if err != nil {
		return nil, err
	}
	return bulkConn{conn.(*tls.Conn)}, nil
}

// bulkConn holds no TLS record once a write has returned.
type bulkConn struct{ *tls.Conn }

func (conn bulkConn) Write(data []byte) (int, error) {
	byteCount, err := conn.Conn.Write(data)
	return byteCount, cmp.Or(err, conn.NetConn().(*peerConn).flushRecords())
}

// WriteWithoutWaiting is Write, but keeps what the socket does not accept at once, and reports whether
// that is nothing. The next Write sends it first. The caller bounds the length of data.
func (conn bulkConn) WriteWithoutWaiting(data []byte) (isSent bool, err error) {
	pending := &conn.NetConn().(*peerConn).pending
	pending.setWaiting(false)
	defer pending.setWaiting(true)
	_, err = conn.Conn.Write(data)
	return !pending.hasUnsent(), err
}
