// Package sandbox runs Python programs that share one interpreter's memory, and that can reach nothing but their own
// read-only files and one socket.
//
// A [Server] is the process pomona._forkserver, which has imported PyTorch. Each [Process] is a fork of it, inside namespaces that
// bubblewrap has built for that program alone. The server runs in a bubblewrap container too, so that the files which a program
// inherits as mappings are on read-only mounts. journal/hospital-runner.md has the alternatives.
package sandbox

import (
	"errors"
	"io"
)

// These paths are inside a sandbox.
const (
	// SocketPath leads to [Process.Listener].
	SocketPath = "/tmp/agent.sock"
	// sharedMountPath is Options.SharedDirectory in the server's container. No sandbox has it.
	sharedMountPath = "/shared"
)

// ErrServerExited ends every program of a server.
var ErrServerExited = errors.New("the runner's fork server has exited")

// Options configure a Server.
type Options struct {
	// Bubblewrap and Python are paths, or names to find in PATH.
	Bubblewrap, Python string
	// PythonPath has directories of further Python packages.
	PythonPath []string
	// SharedDirectory contains the source of every Program's mounts. All users must be able to read its content.
	SharedDirectory string
	// These bound each program, with all of its processes. Threads count as processes.
	MaxMemoryBytes  int64
	MaxProcessCount int
	// ThreadCount is each program's torch.get_num_threads().
	ThreadCount int
}

// Program is what one sandbox runs.
type Program struct {
	// SourcesByPath maps each path that the sandbox can read to one relative to Options.SharedDirectory.
	SourcesByPath map[string]string
	// EntryPoint is relative to WorkingDirectory.
	WorkingDirectory, EntryPoint string
	Environment                  map[string]string
	// Output gets the standard output and error. Its errors are ignored.
	Output io.Writer
}
