package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The agent and the server exchange datagrams on a SOCK_SEQPACKET socket, which is the server's descriptor 3.
//
//	to the server     a request's ID in decimal, with two pipes: one that has a launchRequest, and the program's output
//	from the server   a serverMessage, in one of four forms:
//	  protocol_version          once, when the server is ready
//	  request_id, process_id    the program runs. The descriptors are a pidfd of the sandbox's process 1, the listener, /proc, /tmp
//	                            and a pidfd of the program.
//	  request_id, error         it does not. The pidfd is attached if the sandbox exists.
//	  process_id, exit_code     a child of the server has exited. A signal's number is negated.
const (
	protocolVersion = 1
	descriptorCount = 5
	maxMessageBytes = 16 << 10
	// startTimeout covers the import of PyTorch from a cold disk.
	startTimeout = 2 * time.Minute
)

type launchRequest struct {
	BubblewrapCommand []string          `json:"bubblewrap_command"`
	SeccompFilter     []byte            `json:"seccomp_filter"`
	SocketPath        string            `json:"socket_path"`
	WorkingDirectory  string            `json:"working_directory"`
	EntryPoint        string            `json:"entry_point"`
	Environment       map[string]string `json:"environment"`
	MaxMemoryBytes    int64             `json:"max_memory_bytes"`
	MaxProcessCount   int               `json:"max_process_count"`
	ThreadCount       int               `json:"thread_count"`
}

type serverMessage struct {
	ProtocolVersion int    `json:"protocol_version"`
	RequestID       uint64 `json:"request_id"`
	ProcessID       int    `json:"process_id"`
	ExitCode        int    `json:"exit_code"`
	Error           string `json:"error"`
}

// Server starts programs. It is safe for concurrent use. It ends with this process, however that exits.
type Server struct {
	environment *Environment
	conn        *net.UnixConn
	// exited is closed once the server and all of its programs have exited.
	exited chan struct{}

	mutex         sync.Mutex // guards the fields below
	lastRequestID uint64
	// A process moves from the first map to the second when it has started. Both are nil once the server has exited.
	processesByRequestID map[uint64]*Process
	processesByID        map[int]*Process
}

// StartServer returns once the server has imported PyTorch, and has run a program in a sandbox.
func (environment *Environment) StartServer(ctx context.Context) (*Server, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	agentEnd, serverEnd := os.NewFile(uintptr(pair[0]), "agent"), os.NewFile(uintptr(pair[1]), "server")
	conn, err := net.FileConn(agentEnd)
	arguments, output := environment.buildServerCommand(), &outputTail{}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env, command.ExtraFiles, command.Stdout, command.Stderr = environment.listVariables(), []*os.File{serverEnd}, output, output
	if err == nil {
		err = command.Start()
	}
	if err := errors.Join(err, agentEnd.Close(), serverEnd.Close()); err != nil {
		return nil, err
	}
	server := &Server{
		environment: environment, conn: conn.(*net.UnixConn), exited: make(chan struct{}),
		processesByRequestID: map[uint64]*Process{}, processesByID: map[int]*Process{},
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, func() { _ = conn.Close() })
	greeting, _, err := server.readMessage()
	stopTimeout()
	if err != nil || greeting.ProtocolVersion != protocolVersion {
		_ = conn.Close()
		waitErr := command.Wait()
		if err == nil {
			return nil, fmt.Errorf("the fork server has protocol_version %d, expected %d: install the package and the agent from the same release",
				greeting.ProtocolVersion, protocolVersion)
		}
		return nil, fmt.Errorf("the runner's sandbox does not start: %s (%w): %s", output.getLastLine(), errors.Join(ctx.Err(), waitErr), installationHint)
	}
	go func() {
		// A launcher may still hold the server's end of the socket.
		_ = command.Wait()
		_ = conn.Close()
		close(server.exited)
	}()
	go server.dispatchMessages()
	if err := server.checkSandbox(ctx); err != nil {
		server.Close()
		return nil, err
	}
	return server, nil
}

// checkSandbox runs an empty program.
func (server *Server) checkSandbox(ctx context.Context) error {
	process, err := server.StartProgram(ctx, Program{WorkingDirectory: "/", EntryPoint: os.DevNull, Output: io.Discard})
	if err != nil {
		return err
	}
	if lastLine, cause := process.Wait(); !errors.Is(cause, errCleanExit) {
		return fmt.Errorf("the runner's sandbox does not work: %w: %s: %s", cause, lastLine, installationHint)
	}
	return nil
}

// Close ends every program, and waits for that.
func (server *Server) Close() {
	_ = server.conn.Close()
	<-server.exited
}

// HasExited reports whether the server can start no more programs.
func (server *Server) HasExited() bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.processesByID == nil
}

func (server *Server) readMessage() (message serverMessage, files []*os.File, err error) {
	data, control := make([]byte, maxMessageBytes), make([]byte, unix.CmsgSpace(4*descriptorCount))
	dataLength, controlLength, _, _, err := server.conn.ReadMsgUnix(data, control)
	if err != nil {
		return message, nil, err
	}
	controlMessages, _ := unix.ParseSocketControlMessage(control[:controlLength])
	for _, controlMessage := range controlMessages {
		descriptors, _ := unix.ParseUnixRights(&controlMessage)
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "sandbox"))
		}
	}
	err = json.Unmarshal(data[:dataLength], &message)
	return message, files, err
}

func (server *Server) dispatchMessages() {
	for {
		message, files, err := server.readMessage()
		if err != nil {
			break
		}
		server.mutex.Lock()
		if process := server.processesByRequestID[message.RequestID]; process != nil {
			delete(server.processesByRequestID, message.RequestID)
			if process.attachSandbox(message, files) {
				server.processesByID[message.ProcessID] = process
			}
		} else if process := server.processesByID[message.ProcessID]; process != nil {
			delete(server.processesByID, message.ProcessID)
			process.endProgram(describeExit(message.ExitCode))
		}
		server.mutex.Unlock()
	}
	_ = server.conn.Close()
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for _, process := range server.processesByRequestID {
		process.endProgram(ErrServerExited)
	}
	for _, process := range server.processesByID {
		process.endProgram(ErrServerExited)
	}
	server.processesByRequestID, server.processesByID = nil, nil
}

// StartProgram returns once the program runs. The end of ctx kills it.
func (server *Server) StartProgram(ctx context.Context, program Program) (*Process, error) {
	options := server.environment.options
	filter, err := buildSeccompFilter()
	if err != nil {
		return nil, err
	}
	outputReader, outputWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	process := newProcess(ctx, options.MaxMemoryBytes, outputReader, program.Output)
	err = server.sendRequest(process, outputWriter, launchRequest{
		BubblewrapCommand: server.environment.buildSandboxCommand(program), SeccompFilter: filter, SocketPath: SocketPath,
		WorkingDirectory: program.WorkingDirectory, EntryPoint: program.EntryPoint, Environment: program.Environment,
		MaxMemoryBytes: options.MaxMemoryBytes, MaxProcessCount: options.MaxProcessCount, ThreadCount: options.ThreadCount,
	})
	if err := errors.Join(err, outputWriter.Close()); err != nil {
		process.cancel(err)
	}
	select {
	case <-process.started:
	case <-process.ctx.Done():
	case <-time.After(startTimeout):
		process.cancel(fmt.Errorf("the sandbox has not started after %v", startTimeout))
	}
	// A program can also start and exit before the first select.
	select {
	case <-process.started:
		return process, nil
	default:
		_ = outputReader.Close()
		<-process.outputCopied
		return nil, context.Cause(process.ctx)
	}
}

func (server *Server) sendRequest(process *Process, output *os.File, request launchRequest) error {
	requestReader, requestWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer requestWriter.Close()
	server.mutex.Lock()
	server.lastRequestID++
	requestID := server.lastRequestID
	if server.processesByRequestID != nil {
		server.processesByRequestID[requestID] = process
	}
	server.mutex.Unlock()
	rights := unix.UnixRights(int(requestReader.Fd()), int(output.Fd()))
	_, _, err = server.conn.WriteMsgUnix(strconv.AppendUint(nil, requestID, 10), rights, nil)
	if err := errors.Join(err, requestReader.Close()); err != nil {
		return fmt.Errorf("%w: %w", ErrServerExited, err)
	}
	return json.NewEncoder(requestWriter).Encode(request)
}
