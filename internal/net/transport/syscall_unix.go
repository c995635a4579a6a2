//go:build unix && (!linux || race)

package transport

import "syscall"

// The race detector relies on these functions to order a write before the read of its bytes.
var readSocket, writeSocket = syscall.Read, syscall.Write
