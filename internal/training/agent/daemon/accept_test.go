package daemon

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
)

// failingListener returns one of errnos from each Accept.
type failingListener struct {
	net.Listener
	errnos []syscall.Errno
}

func (listener *failingListener) Accept() (net.Conn, error) {
	errno := listener.errnos[0]
	listener.errnos = listener.errnos[1:]
	return nil, &net.OpError{Op: "accept", Net: "unix", Err: os.NewSyscallError("accept4", errno)}
}

func (listener *failingListener) Close() error { return nil }

func TestDaemonOutlastsTheDescriptorLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &failingListener{errnos: []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EBADF}}
		if err := new(daemon).serveSessions(t.Context(), listener); !errors.Is(err, syscall.EBADF) {
			t.Errorf("serveSessions returned %v, expected it to continue until EBADF", err)
		}
	})
}
