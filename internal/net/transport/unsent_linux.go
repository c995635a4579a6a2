package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes does not bound the bytes in flight, and so does not limit a long link.
const maxUnsentBytes = 128 << 10

// limitUnsentBytes makes the progress of writes follow the link. By default a blocked write continues only once a third
// of the send buffer is free, which on a slow link takes longer than the timeout that detects a silent peer.
func limitUnsentBytes(conn net.Conn) {
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			// The connection works without the option.
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}
