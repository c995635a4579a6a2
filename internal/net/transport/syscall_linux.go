//go:build !race

package transport

import (
	"syscall"
	"unsafe"
)

// readSocket and writeSocket are syscall.Read and syscall.Write for a nonblocking socket, without the
// scheduler's provisions for a call that blocks. Those wake the runtime's monitor thread whenever the
// process was idle, and hand the processor of a long write to another thread. journal/request-cost.md
// has the measurements.
func readSocket(descriptor int, buffer []byte) (int, error) {
	return invokeRawSyscall(syscall.SYS_READ, descriptor, buffer)
}

func writeSocket(descriptor int, buffer []byte) (int, error) {
	return invokeRawSyscall(syscall.SYS_WRITE, descriptor, buffer)
}

func invokeRawSyscall(number uintptr, descriptor int, buffer []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
