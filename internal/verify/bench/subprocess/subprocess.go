// Package subprocess runs a part of the harness in a child process. Inside the load generator, a part
// that is on a measured path would add the generator's garbage collections and busy goroutines to the
// measurement.
//
// The child is the current executable, whose main function must first call [ServeIfRequested]. It
// inherits the parent's CPUs, answers calls on its standard input and output, and ends when that input does.
package subprocess

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

const argumentPrefix = "serve-"

// Process is the parent's side of a child. It is safe for concurrent use.
type Process struct {
	// Command has been started.
	Command *exec.Cmd
	name    string
	client  *rpc.Client
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// Start starts the child that serves name. The caller must call Close.
func Start(name string) (*Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, argumentPrefix+name)
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start the %s process: %w", name, err)
	}
	return &Process{Command: command, name: name, client: rpc.NewClient(pipes{output, input})}, nil
}

// CallMethod calls a method of the child's service. A nil response discards the result.
func (process *Process) CallMethod(method string, request, response any) error {
	return process.callService(process.name, method, request, response)
}

func (process *Process) callService(service, method string, request, response any) error {
	if err := process.client.Call(service+"."+method, request, response); err != nil {
		return fmt.Errorf("%s in %s process %d: %w", method, process.name, process.Command.Process.Pid, err)
	}
	return nil
}

// GetCPUTime returns the child's CPU time, or 0 if process is nil. It fails if the child has exited.
func (process *Process) GetCPUTime() (cpuTime time.Duration, err error) {
	if process != nil {
		err = process.callService("usage", "GetCPUTime", false, &cpuTime)
	}
	return cpuTime, err
}

// Close ends the child once its calls have returned. It does nothing if process is nil.
func (process *Process) Close() {
	if process != nil {
		_ = process.client.Close()
		_ = process.Command.Wait()
	}
}

// ReadOwnCPUTime returns the CPU time of the current process.
func ReadOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type usageService struct{}

func (usageService) GetCPUTime(_ bool, cpuTime *time.Duration) error {
	*cpuTime = ReadOwnCPUTime()
	return nil
}

// ServeIfRequested does not return if [Start] started this process with name. It then serves the
// methods of newService's result, which follow the rules of package net/rpc.
func ServeIfRequested(name string, newService func() any) {
	if len(os.Args) != 2 || os.Args[1] != argumentPrefix+name {
		return
	}
	// The parent handles an interrupt, and needs its children while it stops the cluster.
	signal.Ignore(os.Interrupt, syscall.SIGTERM)
	server := rpc.NewServer()
	if err := errors.Join(server.RegisterName(name, newService()), server.RegisterName("usage", usageService{})); err != nil {
		panic(err)
	}
	server.ServeConn(pipes{os.Stdin, os.Stdout})
	os.Exit(0)
}
