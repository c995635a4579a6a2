// Package loopback reserves loopback ports for servers that run as other processes.
package loopback

import (
	"net"
	"os"
	"runtime"
	"strconv"
	"syscall"
)

// Host is the address of every reservation.
const Host = "127.0.0.1"

// Reservation is a socket that is bound with SO_REUSEADDR and never listens.
//
// Linux assigns such a port to no other socket, neither for bind to port 0 nor as a source port,
// yet lets a server bind it explicitly and listen. So the port stays ours while its server is down,
// and connections to it are then refused, as after a real crash. Picking a free port and closing it
// would race with other clusters; passing a listener to the server would accept connections for a
// dead process.
type Reservation struct {
	Address string
	socket  *os.File
}

// ReserveAddress returns a loopback address that a server can listen on, and that no other socket
// is given until release is called.
func ReserveAddress() (address string, release func(), err error) {
	reservation, err := ReservePort()
	if err != nil {
		return "", nil, err
	}
	reservation.PrepareForListener()
	return reservation.Address, reservation.Release, nil
}

// ReservePort reserves a free port.
func ReservePort() (*Reservation, error) {
	// ForkLock keeps a concurrent child from inheriting the descriptor.
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	reservation := &Reservation{socket: os.NewFile(uintptr(descriptor), "port reservation")}
	port, err := bindFreePort(descriptor)
	if err != nil {
		reservation.Release()
		return nil, err
	}
	reservation.Address = net.JoinHostPort(Host, strconv.Itoa(port))
	return reservation, nil
}

func bindFreePort(descriptor int) (int, error) {
	if err := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return 0, os.NewSyscallError("setsockopt", err)
	}
	if err := syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte(net.ParseIP(Host).To4())}); err != nil {
		return 0, os.NewSyscallError("bind", err)
	}
	address, err := syscall.Getsockname(descriptor)
	if err != nil {
		return 0, os.NewSyscallError("getsockname", err)
	}
	return address.(*syscall.SockaddrInet4).Port, nil
}

// PrepareForListener releases the port on systems that do not let a server share it.
func (reservation *Reservation) PrepareForListener() {
	if runtime.GOOS != "linux" {
		reservation.Release()
	}
}

// Release may be called more than once.
func (reservation *Reservation) Release() { _ = reservation.socket.Close() }
