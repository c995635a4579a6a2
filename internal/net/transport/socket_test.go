package transport

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestRawSocketImplementsConn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(t, err, "")
	defer listener.Close()
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		if client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		server, err = listener.Accept()
		return newRawSocket(client), newRawSocket(server), func() { _, _ = client.Close(), server.Close() }, err
	})
}
