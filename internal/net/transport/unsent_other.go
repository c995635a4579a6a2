//go:build !linux

package transport

import "net"

func limitUnsentBytes(net.Conn) {}
