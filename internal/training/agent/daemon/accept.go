package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const acceptRetryDelay = 100 * time.Millisecond

// transientAcceptErrors leave the listener usable.
var transientAcceptErrors = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.ECONNABORTED}

// getSessionLimit leaves half of the process's descriptors for the account, the approvals and the connections to servers.
func getSessionLimit() int64 {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return maxSessionCount
	}
	return int64(min(limit.Cur/2, maxSessionCount))
}

// acceptConnection retries transientAcceptErrors until ctx ends.
func acceptConnection(ctx context.Context, listener net.Listener) (net.Conn, error) {
	for {
		conn, err := listener.Accept()
		if errno, _ := errors.AsType[syscall.Errno](err); !slices.Contains(transientAcceptErrors, errno) {
			return conn, err
		}
		slog.Warn("cannot accept a session", "error", err)
		if err := transport.Sleep(ctx, acceptRetryDelay); err != nil {
			return nil, err
		}
	}
}
