package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A program that prints faster than one buffer in each interval blocks, and so takes little of the agent's CPU and disk.
const (
	outputBufferBytes = 64 << 10
	outputInterval    = 50 * time.Millisecond
)

// Process is a running program, with all of its descendants.
type Process struct {
	// Listener accepts the program's connections to SocketPath. It is closed when the program ends.
	Listener net.Listener
	// ID is that of the main process, in the caller's PID namespace.
	ID int

	// The cause of ctx is the first reason for the program to end. The sandbox is then killed.
	ctx            context.Context
	cancel         context.CancelCauseFunc
	maxMemoryBytes int64
	// exited is closed when the main process has exited or cannot start, and outputCopied after the last write to Program.Output.
	started, exited, outputCopied chan struct{}
	output                        outputTail
}

var errCleanExit = errors.New("the program exited with code 0")

// describeExit takes an exit code, or a signal's number negated.
func describeExit(code int) error {
	if code == 0 {
		return errCleanExit
	}
	if code < 0 {
		return errors.New("the program was ended by " + cmp.Or(unix.SignalName(unix.Signal(-code)), fmt.Sprint("signal ", -code)))
	}
	return fmt.Errorf("the program exited with code %d", code)
}

func newProcess(ctx context.Context, maxMemoryBytes int64, outputReader *os.File, output io.Writer) *Process {
	process := &Process{
		maxMemoryBytes: maxMemoryBytes, started: make(chan struct{}), exited: make(chan struct{}), outputCopied: make(chan struct{}),
	}
	process.ctx, process.cancel = context.WithCancelCause(ctx)
	go process.copyOutput(outputReader, output)
	return process
}

func (process *Process) copyOutput(reader *os.File, writer io.Writer) {
	defer close(process.outputCopied)
	defer reader.Close()
	for buffer := make([]byte, outputBufferBytes); ; time.Sleep(outputInterval) {
		length, err := reader.Read(buffer)
		if err != nil {
			return
		}
		_, _ = process.output.Write(buffer[:length])
		_, _ = writer.Write(buffer[:length])
	}
}

// attachSandbox takes the launcher's answer and its files, and reports whether the program has been forked.
func (process *Process) attachSandbox(message serverMessage, files []*os.File) bool {
	var err error
	if len(files) != descriptorCount {
		err = errors.New(cmp.Or(message.Error, "the agent has no free file descriptors"))
	} else if process.Listener, err = net.FileListener(files[1]); err == nil {
		process.ID = readProcessID(files[4])
		close(process.started)
	}
	if err != nil {
		process.cancel(fmt.Errorf("the sandbox does not start: %w: %s", err, installationHint))
	}
	go func() {
		if err == nil {
			process.cancel(watchMemory(process.ctx, files[2], files[3], process.maxMemoryBytes))
			_ = process.Listener.Close()
		}
		for index, file := range files {
			if index == 0 {
				_ = unix.PidfdSendSignal(int(file.Fd()), unix.SIGKILL, nil, 0)
			}
			_ = file.Close()
		}
	}()
	return message.Error == ""
}

// readProcessID returns a value below 1 if the process has been reaped.
func readProcessID(pidfd *os.File) int {
	description, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", pidfd.Fd()))
	_, fields, _ := bytes.Cut(description, []byte("\nPid:"))
	return int(parseFirstField(fields))
}

func (process *Process) endProgram(cause error) {
	process.cancel(cause)
	close(process.exited)
}

// Wait returns why the program has ended, which is never nil, and the last line of its output. That line may quote a record.
func (process *Process) Wait() (lastLine string, cause error) {
	<-process.exited
	<-process.outputCopied
	return process.output.getLastLine(), context.Cause(process.ctx)
}
