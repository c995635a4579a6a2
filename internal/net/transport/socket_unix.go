//go:build unix

package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

const (
	// readAheadBytes is the most that one system call reads.
	readAheadBytes = 128 << 10
	// maxWriteBytes bounds one system call, which cannot be preempted, to about 0.2 ms.
	maxWriteBytes = 512 << 10
)

var readAheadPool = sync.Pool{New: func() any { return new([readAheadBytes]byte) }}

// rawSocket is a TCP connection that uses readSocket and writeSocket, and buffers its reads. It waits in
// the runtime's poller like any other, so deadlines and Close apply, and holds no buffer meanwhile.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn

	readMutex sync.Mutex // guards the fields below
	// buffer is nil unless unread is a part of it.
	buffer *[readAheadBytes]byte
	unread []byte
}

// newRawSocket returns conn itself unless it is a TCP connection.
func newRawSocket(conn net.Conn) net.Conn {
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := tcpConn.SyscallConn(); err == nil {
			return &rawSocket{Conn: tcpConn, raw: raw}
		}
	}
	return conn
}

func (socket *rawSocket) Read(destination []byte) (int, error) {
	socket.readMutex.Lock()
	defer socket.readMutex.Unlock()
	if socket.buffer == nil {
		if err := socket.transferWhenReady("read", socket.raw.Read, socket.fillBuffer); err != nil {
			return 0, err
		}
		if socket.buffer == nil {
			return 0, io.EOF
		}
	}
	byteCount := copy(destination, socket.unread)
	if socket.unread = socket.unread[byteCount:]; len(socket.unread) == 0 {
		readAheadPool.Put(socket.buffer)
		socket.buffer, socket.unread = nil, nil
	}
	return byteCount, nil
}

func (socket *rawSocket) fillBuffer(descriptor int) error {
	buffer := readAheadPool.Get().(*[readAheadBytes]byte)
	byteCount, err := readSocket(descriptor, buffer[:])
	if byteCount > 0 {
		socket.buffer, socket.unread = buffer, buffer[:byteCount]
	} else {
		readAheadPool.Put(buffer)
	}
	return err
}

func (socket *rawSocket) Write(source []byte) (totalCount int, err error) {
	for totalCount < len(source) && err == nil {
		err = socket.transferWhenReady("write", socket.raw.Write, func(descriptor int) error {
			byteCount, err := writeSocket(descriptor, source[totalCount:min(len(source), totalCount+maxWriteBytes)])
			totalCount += max(0, byteCount)
			return err
		})
	}
	return totalCount, err
}

// transferWhenReady repeats transfer until the socket is ready for it. pollUntil is a method of socket.raw.
func (socket *rawSocket) transferWhenReady(
	name string,
	pollUntil func(func(uintptr) bool) error,
	transfer func(descriptor int) error,
) error {
	var transferErr error
	err := pollUntil(func(descriptor uintptr) bool {
		for transferErr = syscall.EINTR; errors.Is(transferErr, syscall.EINTR); {
			transferErr = transfer(int(descriptor))
		}
		return !errors.Is(transferErr, syscall.EAGAIN)
	})
	if err == nil && transferErr != nil {
		return &net.OpError{
			Op:     name,
			Net:    "tcp",
			Source: socket.LocalAddr(),
			Addr:   socket.RemoteAddr(),
			Err:    os.NewSyscallError(name, transferErr),
		}
	}
	return err
}

// isSocketIdle reports, without blocking, whether conn is open at both ends and has nothing to read.
// Otherwise it may consume a byte. No read of conn may be in progress.
func isSocketIdle(conn net.Conn) bool {
	switch conn := conn.(type) {
	case *rawSocket:
		return conn.buffer == nil && isSocketIdle(conn.Conn)
	case *tls.Conn:
		// This is a tunnel through an HTTPS proxy.
		return isSocketIdle(conn.NetConn())
	case syscall.Conn:
		var readErr error
		if raw, err := conn.SyscallConn(); err == nil {
			// Control fails only on a closed connection, which leaves readErr nil.
			_ = raw.Control(func(descriptor uintptr) { _, readErr = readSocket(int(descriptor), make([]byte, 1)) })
		}
		return errors.Is(readErr, syscall.EAGAIN)
	default:
		return false
	}
}

// getDescriptorLimit returns RLIMIT_NOFILE, which the runtime has raised to its hard limit.
func getDescriptorLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	// A failure leaves the usual default.
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<30))
}

// writeAvailable writes as much of source as conn accepts without blocking. A later Write reports any error.
func writeAvailable(conn net.Conn, source []byte) (byteCount int) {
	if socket, isRaw := conn.(*rawSocket); isRaw {
		_ = socket.raw.Control(func(descriptor uintptr) { byteCount, _ = writeSocket(int(descriptor), source) })
	}
	return max(0, byteCount)
}
