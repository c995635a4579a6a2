//go:build !linux

package sandbox

import (
	"context"
	"errors"
	"net"
)

var errUnsupported = errors.New("the runner's sandbox needs Linux")

// Server exists only on Linux.
type Server struct{}

// Process exists only on Linux.
type Process struct {
	Listener net.Listener
	ID       int
}

// StartServer fails.
func (*Environment) StartServer(context.Context) (*Server, error) { return nil, errUnsupported }

// Close does nothing.
func (*Server) Close() {}

// HasExited is true.
func (*Server) HasExited() bool { return true }

// StartProgram fails.
func (*Server) StartProgram(context.Context, Program) (*Process, error) { return nil, errUnsupported }

// Wait fails.
func (*Process) Wait() (lastLine string, cause error) { return "", errUnsupported }
