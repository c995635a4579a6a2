package slowsync

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var errUnsupported error

// notification is struct seccomp_notif.
type notification struct {
	id uint64
	_  [72]byte
}

// response is struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// execWithFilter returns only on failure.
func execWithFilter(socketPath string, arguments []string) error {
	path, err := exec.LookPath(arguments[0])
	if err != nil {
		return err
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socketPath})
	if err != nil {
		return err
	}
	// All three settings belong to a thread, and exec keeps only the calling one.
	runtime.LockOSThread()
	if err := errors.Join(
		unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
	); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	// The filter is not a security boundary, so it assumes the native system call numbers.
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: 0}, // seccomp_data.nr
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// Without SPEC_ALLOW, some kernels would also slow the process with speculation mitigations.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	if _, _, err := conn.WriteMsgUnix([]byte{0}, unix.UnixRights(int(descriptor)), nil); err != nil {
		return err
	}
	return os.NewSyscallError("exec", unix.Exec(path, arguments, os.Environ()))
}

func receiveDescriptor(conn *net.UnixConn) (int, error) {
	defer conn.Close()
	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlLength])
	if err != nil || len(messages) != 1 {
		return 0, errors.Join(fmt.Errorf("received %d control messages, expected 1", len(messages)), err)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, err
	}
	return descriptors[0], nil
}

// superviseProcess answers one process's calls until it exits. If it returns earlier, the calls fail
// with ENOSYS.
func (supervisor *service) superviseProcess(conn *net.UnixConn) {
	descriptor, err := receiveDescriptor(conn)
	if err != nil {
		slog.Error("seccomp listener was not received", "error", err)
		return
	}
	defer unix.Close(descriptor)
	var delayedCalls sync.WaitGroup
	defer delayedCalls.Wait()
	for {
		// Only poll reports the process's exit on every kernel.
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
		if _, err := unix.Poll(polled, -1); err != nil && !errors.Is(err, unix.EINTR) || polled[0].Revents&unix.POLLHUP != 0 {
			return
		}
		// Either ioctl fails if a signal has interrupted the call, which then starts again.
		var call notification
		if polled[0].Revents&unix.POLLIN == 0 || sendControl(descriptor, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != 0 {
			continue
		}
		continueCall := func() {
			_ = sendControl(descriptor, unix.SECCOMP_IOCTL_NOTIF_SEND,
				unsafe.Pointer(&response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
		}
		delay := time.Duration(supervisor.delay.Load())
		if delay == 0 {
			continueCall()
			continue
		}
		supervisor.delayedCount.Add(1)
		delayedCalls.Go(func() {
			time.Sleep(delay)
			continueCall()
		})
	}
}

func sendControl(descriptor int, request uintptr, argument unsafe.Pointer) unix.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument)); errno != unix.EINTR {
			return errno
		}
	}
}
