//go:build !unix

package transport

import "net"

func newRawSocket(conn net.Conn) net.Conn { return conn }

// isSocketIdle cannot tell here. A request on a closed connection fails with a retryable error.
func isSocketIdle(net.Conn) bool { return true }

// getDescriptorLimit returns a nominal value, because there is no such limit here.
func getDescriptorLimit() int { return 1 << 16 }

func writeAvailable(net.Conn, []byte) int { return 0 }
