package sandbox

import (
	"encoding/binary"
	"fmt"
	"runtime"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// These are offsets in Linux's struct seccomp_data. Both architectures are little-endian.
const (
	numberOffset        = 0
	architectureOffset  = 4
	firstArgumentOffset = 16
	// x32Bit selects a second table of system calls on x86-64.
	x32Bit = 1 << 30
)

var architecturesByName = map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}

var deniedCalls = []uint32{
	// io_uring opens sockets without the call socket.
	unix.SYS_IO_URING_SETUP,
	// No namespace separates the agent's session keyring.
	unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY,
	// These allocate memory that is in no process and not in /tmp, so watchMemory would miss it.
	unix.SYS_MEMFD_CREATE, unix.SYS_MEMFD_SECRET, unix.SYS_SHMGET, unix.SYS_MSGGET, unix.SYS_SEMGET, unix.SYS_MQ_OPEN,
	// Training needs none of these large parts of the kernel.
	unix.SYS_BPF, unix.SYS_PERF_EVENT_OPEN, unix.SYS_USERFAULTFD, unix.SYS_PTRACE, unix.SYS_SYSLOG, unix.SYS_SETNS, unix.SYS_UNSHARE,
}

// buildSeccompFilter returns the instructions that fail deniedCalls with EPERM, and every socket but a Unix one. A network
// namespace alone would leave AF_VSOCK, which reaches a virtual machine's host.
func buildSeccompFilter() ([]byte, error) {
	architecture, isSupported := architecturesByName[runtime.GOARCH]
	if !isSupported {
		return nil, fmt.Errorf("the architecture is %s, and the runner needs amd64 or arm64", runtime.GOARCH)
	}
	deny, allow := bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)}, bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}
	instructions := []bpf.Instruction{
		bpf.LoadAbsolute{Off: architectureOffset, Size: 4}, bpf.JumpIf{Cond: bpf.JumpEqual, Val: architecture, SkipTrue: 1}, deny,
		bpf.LoadAbsolute{Off: numberOffset, Size: 4}, bpf.JumpIf{Cond: bpf.JumpLessThan, Val: x32Bit, SkipTrue: 1}, deny,
	}
	for _, number := range deniedCalls {
		instructions = append(instructions, bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: number, SkipTrue: 1}, deny)
	}
	instructions = append(instructions,
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SYS_SOCKET, SkipTrue: 2},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SYS_SOCKETPAIR, SkipTrue: 1}, allow,
		bpf.LoadAbsolute{Off: firstArgumentOffset, Size: 4}, bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.AF_UNIX, SkipTrue: 1}, deny, allow)
	assembled, err := bpf.Assemble(instructions)
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.LittleEndian, assembled)
}
