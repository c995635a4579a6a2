//go:build !linux

package slowsync

import (
	"errors"
	"net"
)

var errUnsupported = errors.New("delaying fsync needs Linux")

func execWithFilter(string, []string) error { return errUnsupported }

func (*service) superviseProcess(conn *net.UnixConn) { _ = conn.Close() }
