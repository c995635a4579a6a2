package sandbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/training/sandbox/sandboxtest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	testMaxMemoryBytes  = 256 << 20
	testMaxProcessCount = 12
)

// echoProgram answers each line on its socket, and so shows that nothing has disturbed it.
const echoProgram = `
import socket
open("/tmp/own-file", "w").close()
connection = socket.socket(socket.AF_UNIX)
connection.connect("/tmp/agent.sock")
for line in connection.makefile("rb"):
    connection.sendall(line)
`

type fixture struct {
	options Options
	server  *Server
}

func createOptions(t *testing.T) Options {
	python, packageDirectory := sandboxtest.FindPython(t)
	options := Options{
		Bubblewrap: "bwrap", Python: python, PythonPath: []string{packageDirectory}, SharedDirectory: t.TempDir(),
		MaxMemoryBytes: testMaxMemoryBytes, MaxProcessCount: testMaxProcessCount, ThreadCount: 1,
	}
	testutil.RequireNoError(t, os.Chmod(options.SharedDirectory, 0o755))
	return options
}

func (fixture *fixture) startProgram(ctx context.Context, t *testing.T, source string, emptyFileNames ...string) *Process {
	t.Helper()
	directory := testutil.Must(os.MkdirTemp(fixture.options.SharedDirectory, ""))
	path := filepath.Join(directory, "train.py")
	// Only the mount can then make the program's files read-only.
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path, []byte(source), 0o600), os.Chmod(path, 0o666), os.Chmod(directory, 0o777)))
	for _, name := range emptyFileNames {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o644))
	}
	process, err := fixture.server.StartProgram(ctx, Program{
		SourcesByPath: map[string]string{"/code": filepath.Base(directory)}, WorkingDirectory: "/code", EntryPoint: "train.py", Output: io.Discard,
	})
	testutil.RequireNoError(t, err)
	return process
}

func requireEcho(t *testing.T, conn net.Conn) {
	t.Helper()
	testutil.Must(conn.Write([]byte("ping\n")))
	if line, err := bufio.NewReader(conn).ReadString('\n'); line != "ping\n" {
		t.Fatalf("the other program answered %q and %v, expected the request", line, err)
	}
}

// Every address and file that a program tries belongs to this test, and every allocation has an upper bound.
func TestSandboxConfinesPrograms(t *testing.T) {
	t.Setenv("SANDBOX_TEST_SECRET", "secret")
	fixture := &fixture{options: createOptions(t)}
	server, err := testutil.Must(FindEnvironment(t.Context(), fixture.options)).StartServer(t.Context())
	testutil.RequireNoError(t, err)
	fixture.server = server
	defer server.Close()
	neighbor := fixture.startProgram(t.Context(), t, echoProgram)
	neighborConn := testutil.Must(neighbor.Listener.Accept())
	defer neighborConn.Close()

	keyPath := filepath.Join(t.TempDir(), "agent.key")
	testutil.RequireNoError(t, os.WriteFile(keyPath, []byte("key"), 0o644))
	abstractName := fmt.Sprint("pomona-sandbox-test-", os.Getpid())
	tcpListener, abstractListener := testutil.Must(net.Listen("tcp", "127.0.0.1:0")), testutil.Must(net.Listen("unix", "@"+abstractName))
	pathListener := testutil.Must(net.Listen("unix", filepath.Join(t.TempDir(), "other.sock")))
	for _, listener := range []net.Listener{tcpListener, abstractListener, pathListener} {
		defer listener.Close()
	}
	const imports = "import ctypes, mmap, os, socket, sys, time\n"
	const forkThree = "for _ in range(2):\n    if not os.fork(): break\n"
	for _, testCase := range []struct{ name, source, expectedCause, expectedLine string }{
		{"exit code", "print('first'); print('last \\x1b[2J'); sys.exit(3)", "exited with code 3", "last  [2J"},
		{"signal", "os.kill(os.getpid(), 9)", "ended by SIGKILL", ""},
		{
			"descendant that outlives the program", "if not os.fork(): time.sleep(3600)\nprint('done')", "exited with code 0", "done",
		},
		{
			"TCP socket", fmt.Sprintf("socket.create_connection(('127.0.0.1', %d))", tcpListener.Addr().(*net.TCPAddr).Port),
			"code 1", "PermissionError",
		},
		{"abstract socket", fmt.Sprintf("socket.socket(socket.AF_UNIX).connect('\\0%s')", abstractName), "code 1", "ConnectionRefusedError"},
		{"socket file", fmt.Sprintf("socket.socket(socket.AF_UNIX).connect(%q)", pathListener.Addr()), "code 1", "FileNotFoundError"},
		{"key", fmt.Sprintf("open(%q)", keyPath), "code 1", "FileNotFoundError"},
		{"key through process 1", fmt.Sprintf("open('/proc/1/root' + %q)", keyPath), "code 1", "FileNotFoundError"},
		{"other programs' code", fmt.Sprintf("os.listdir(%q)", sharedMountPath), "code 1", "FileNotFoundError"},
		{"other programs' temporary files", "open('/tmp/own-file')", "code 1", "FileNotFoundError"},
		{"other processes", "print(sum(name.isdigit() for name in os.listdir('/proc')))", "code 0", "2"},
		{"agent's environment", "os.environ['SANDBOX_TEST_SECRET']", "code 1", "KeyError"},
		// The fourth is the listing's own.
		{"inherited descriptors", "print(sorted(os.listdir('/proc/self/fd')))", "code 0", "['0', '1', '2', '3']"},
		{"own code", "open('/code/train.py', 'a')", "code 1", "Read-only file system"},
		{
			"mounts", "print([path for path in ('/', '/dev', '/usr', sys.prefix, '/proc/self/exe', '/tmp') " +
				"if not os.statvfs(path).f_flag & os.ST_RDONLY])", "code 0", "['/tmp']",
		},
		{
			"privileges", "print({line.split()[1] for line in open('/proc/self/status') if line.startswith('Cap')}, os.getuid() > 0)",
			"code 0", "{'0000000000000000'} True",
		},
		{"anonymous file", "print(ctypes.CDLL(None).memfd_create(b'test', 0))", "code 0", "-1"},
		{"one allocation", fmt.Sprintf("bytearray(%d)", 2*testMaxMemoryBytes), "code 1", "MemoryError"},
		{
			"memory of several processes", forkThree + fmt.Sprintf("data = b'x' * %d; time.sleep(3600)", testMaxMemoryBytes/2),
			"expected at most runner.max_memory_mib 256", "",
		},
		{
			"shared memory", fmt.Sprintf("data = mmap.mmap(-1, %[1]d); data[::4096] = b'x' * (%[1]d // 4096); time.sleep(3600)", 2*testMaxMemoryBytes),
			"expected at most runner.max_memory_mib 256", "",
		},
		{
			"temporary files", fmt.Sprintf("os.posix_fallocate(os.open('/tmp/file', os.O_CREAT | os.O_RDWR), 0, %d)", 2*testMaxMemoryBytes),
			"code 1", "No space left",
		},
		{
			"processes", fmt.Sprintf("for _ in range(%d):\n    if not os.fork(): time.sleep(3600)", 2*testMaxProcessCount),
			"code 1", "BlockingIOError",
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			lastLine, cause := fixture.startProgram(t.Context(), t, imports+testCase.source).Wait()
			if !strings.Contains(cause.Error(), testCase.expectedCause) || !strings.Contains(lastLine, testCase.expectedLine) {
				t.Errorf("the program ended with %q and the line %q, expected %q and %q", cause, lastLine, testCase.expectedCause, testCase.expectedLine)
			}
			requireEcho(t, neighborConn)
		})
	}

	t.Run("random streams", func(t *testing.T) {
		const source = "import numpy, random, torch; print(numpy.random.rand(), random.random(), torch.rand(1, dtype=torch.float64).item())"
		first, _ := fixture.startProgram(t.Context(), t, source).Wait()
		second, _ := fixture.startProgram(t.Context(), t, source).Wait()
		for index := range 3 {
			if strings.Fields(first)[index] == strings.Fields(second)[index] {
				t.Errorf("two programs drew %q and %q, expected no equal values", first, second)
			}
		}
	})
	t.Run("module that the server has imported", func(t *testing.T) {
		lastLine, cause := fixture.startProgram(t.Context(), t, "import model, random", "model.py", "random.py").Wait()
		if errors.Is(cause, errCleanExit) || !strings.Contains(lastLine, "module 'random'") {
			t.Errorf("the program ended with %q and the line %q, expected a refusal of random.py", cause, lastLine)
		}
	})
	t.Run("cancellation", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		process := fixture.startProgram(ctx, t, "import signal; signal.signal(signal.SIGTERM, signal.SIG_IGN)\n"+echoProgram)
		defer testutil.Must(process.Listener.Accept()).Close()
		cancel()
		if _, cause := process.Wait(); !errors.Is(cause, context.Canceled) {
			t.Errorf("the cause is %v, expected the cancellation", cause)
		}
	})
	t.Run("missing mount", func(t *testing.T) {
		_, err := server.StartProgram(t.Context(), Program{SourcesByPath: map[string]string{"/code": "absent"}, Output: io.Discard})
		testutil.RequireErrorText(t, err, "/shared/absent")
	})

	requireEcho(t, neighborConn)
	server.Close()
	if _, cause := neighbor.Wait(); !errors.Is(cause, ErrServerExited) || !server.HasExited() {
		t.Errorf("the cause is %v, expected %v", cause, ErrServerExited)
	}
	if _, err := neighborConn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the read returned %v, expected the end of the program", err)
	}
}

func TestMissingRequirementsAreNamed(t *testing.T) {
	options := createOptions(t)
	options.Bubblewrap = filepath.Join(t.TempDir(), "bwrap")
	_, err := FindEnvironment(t.Context(), options)
	testutil.RequireErrorText(t, err, "apt install bubblewrap")

	testutil.RequireNoError(t, os.WriteFile(options.Bubblewrap, []byte("#!/bin/sh\necho 'bwrap: No permissions' >&2; exit 1"), 0o700))
	_, err = testutil.Must(FindEnvironment(t.Context(), options)).StartServer(t.Context())
	testutil.RequireErrorText(t, err, "bwrap: No permissions")
	testutil.RequireErrorText(t, err, "unprivileged user namespaces")

	options.Python = filepath.Join(t.TempDir(), "python")
	_, err = FindEnvironment(t.Context(), options)
	testutil.RequireErrorText(t, err, "pomona[torch]")
}

func TestCheckHiddenRefusesVisibleFiles(t *testing.T) {
	options, packages, elsewhere := createOptions(t), t.TempDir(), t.TempDir()
	options.PythonPath = append(options.PythonPath, packages)
	environment := testutil.Must(FindEnvironment(t.Context(), options))
	visiblePath, hiddenPath, linkPath := filepath.Join(packages, "key"), filepath.Join(elsewhere, "key"), filepath.Join(elsewhere, "link")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(visiblePath, nil, 0o600), os.WriteFile(hiddenPath, nil, 0o600), os.Symlink(visiblePath, linkPath)))
	testutil.RequireNoError(t, environment.CheckHidden(hiddenPath, elsewhere))
	for _, path := range []string{visiblePath, linkPath, packages} {
		testutil.RequireErrorText(t, environment.CheckHidden(hiddenPath, path), "every study's program can read")
	}
}
