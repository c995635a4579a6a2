package transport

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestBulkWritesArriveIntact(t *testing.T) {
	server := startTestServer(t)
	server.mux.HandleFunc("/public/hash", writeBodyHash)
	conn, err := server.newDialer(t, "operator/admin", nil).DialBulk(t.Context(), server.GetAddress(), ledgerPeer)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	reader := bufio.NewReader(conn)
	for _, length := range []int{1, maxRecordBytes, 2*coalescedBytes + 5} {
		body := make([]byte, length)
		rand.Read(body)
		if _, err := fmt.Fprintf(
			conn, "POST /public/hash HTTP/1.1\r\nHost: ledger\r\nContent-Length: %d\r\n\r\n%s", length, body,
		); err != nil {
			t.Fatal(err)
		}
		checkBodyHash(t, reader, body)
	}
}

func TestBytesThatTheSocketRefusedPrecedeTheNextWrite(t *testing.T) {
	server, startReading := startTestServer(t), make(chan struct{})
	server.mux.HandleFunc("/public/hash", func(writer http.ResponseWriter, request *http.Request) {
		<-startReading
		writeBodyHash(writer, request)
	})
	conn, err := server.newDialer(t, "operator/admin", nil).DialBulk(t.Context(), server.GetAddress(), ledgerPeer)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	socket := conn.(bulkConn).NetConn().(*peerConn).Conn.(*rawSocket).Conn.(*net.TCPConn)
	if err := socket.SetWriteBuffer(16 << 10); err != nil {
		t.Fatal(err)
	}
	body := make([]byte, 2*coalescedBytes)
	rand.Read(body)
	_, err = fmt.Fprintf(conn, "POST /public/hash HTTP/1.1\r\nHost: ledger\r\nContent-Length: %d\r\n\r\n", len(body))
	const writeBytes = 2*maxRecordBytes + 1
	offset, isSent := 0, true
	for ; err == nil && isSent && offset+writeBytes < len(body); offset += writeBytes {
		isSent, err = conn.(bulkConn).WriteWithoutWaiting(body[offset:][:writeBytes])
	}
	close(startReading)
	if _, writeErr := conn.Write(body[offset:]); err != nil || writeErr != nil || isSent {
		t.Fatalf("errors are %v and %v, and isSent is %t, expected a full socket", err, writeErr, isSent)
	}
	checkBodyHash(t, bufio.NewReader(conn), body)
}

func writeBodyHash(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	writer.Header().Set("Hash", fmt.Sprintf("%x", sha256.Sum256(body)))
}

func checkBodyHash(t *testing.T, reader *bufio.Reader, body []byte) {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if hash, expected := response.Header.Get("Hash"), fmt.Sprintf("%x", sha256.Sum256(body)); hash != expected {
		t.Errorf("body of %d bytes has hash %q, expected %q", len(body), hash, expected)
	}
}
