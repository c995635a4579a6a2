package localcluster

import (
	"net"
	"os"
	"runtime"
	"strconv"
	"syscall"
)

const loopbackHost = "127.0.0.1"

// portReservation is a socket that is bound with SO_REUSEADDR and never listens.
//
// Linux assigns such a port to no other socket, neither for bind to port 0 nor as a source port,
// yet lets a server bind it explicitly and listen. So the port stays ours while its server is down,
// and connections to it are then refused, as after a real crash. Picking a free port and closing it
// would race with other clusters; passing a listener to the server would accept connections for a
// dead process.
type portReservation struct {
	address string
	socket  *os.File
}

// ReserveAddress returns a loopback address that a server can listen on, and that no other socket
// is given until release is called.
func ReserveAddress() (address string, release func(), err error) {
	reservation, err := reservePort()
	if err != nil {
		return "", nil, err
	}
	reservation.prepareForListener()
	return reservation.address, reservation.release, nil
}

func reservePort() (*portReservation, error) {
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
	reservation := &portReservation{socket: os.NewFile(uintptr(descriptor), "port reservation")}
	port, err := bindFreePort(descriptor)
	if err != nil {
		reservation.release()
		return nil, err
	}
	reservation.address = net.JoinHostPort(loopbackHost, strconv.Itoa(port))
	return reservation, nil
}

func bindFreePort(descriptor int) (int, error) {
	if err := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return 0, os.NewSyscallError("setsockopt", err)
	}
	if err := syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte(net.ParseIP(loopbackHost).To4())}); err != nil {
		return 0, os.NewSyscallError("bind", err)
	}
	address, err := syscall.Getsockname(descriptor)
	if err != nil {
		return 0, os.NewSyscallError("getsockname", err)
	}
	return address.(*syscall.SockaddrInet4).Port, nil
}

// prepareForListener releases the port on systems that do not let a server share it.
func (reservation *portReservation) prepareForListener() {
	if runtime.GOOS != "linux" {
		reservation.release()
	}
}

// release may be called more than once.
func (reservation *portReservation) release() { _ = reservation.socket.Close() }
