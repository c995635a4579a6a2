package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"
)

func TestCoalescedBodiesArriveIntact(t *testing.T) {
	server := startTestServer(t)
	server.mux.HandleFunc("/public/hash", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		fmt.Fprintf(writer, "%x", sha256.Sum256(body))
	})
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	defer client.CloseIdleConnections()
	for _, length := range []int{1, maxRecordBytes + 1, coalescedBytes - 1, coalescedBytes, coalescedBytes + 1, 9*coalescedBytes + 5} {
		body := make([]byte, length)
		rand.Read(body)
		hash, err := server.postBody(client, "/public/hash", bytes.NewReader(body))
		if expected := fmt.Sprintf("%x", sha256.Sum256(body)); err != nil || hash != expected {
			t.Errorf("body of %d bytes has hash %q with error %v, expected %q", length, hash, err, expected)
		}
	}
}

func TestCoalescedResponsesArriveIntact(t *testing.T) {
	server := startTestServer(t)
	server.mux.HandleFunc("/public/copy", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body)
	})
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	defer client.CloseIdleConnections()
	for _, length := range []int{maxRecordBytes, maxRecordBytes + 1, 9*coalescedBytes + 5, 1} {
		body := make([]byte, length)
		rand.Read(body)
		received, err := server.postBody(client, "/public/copy", bytes.NewReader(body))
		if err != nil || received != string(body) {
			t.Errorf("response has %d bytes with error %v, expected the request's %d", len(received), err, length)
		}
	}
}

// recordingConn is a connection that can only be written.
type recordingConn struct {
	net.Conn
	writeSizes []int
	err        error
}

func (conn *recordingConn) Write(data []byte) (int, error) {
	conn.writeSizes = append(conn.writeSizes, len(data))
	return len(data), conn.err
}

// waitForFlushTimer returns once conn holds no record.
func waitForFlushTimer(conn *peerConn) {
	for isHolding := true; isHolding; time.Sleep(time.Millisecond) {
		conn.pending.mutex.Lock()
		isHolding = conn.pending.records != nil
		conn.pending.mutex.Unlock()
	}
}

func TestTimerSendsAFinalFullRecord(t *testing.T) {
	for _, flushErr := range []error{nil, os.ErrDeadlineExceeded} {
		socket := &recordingConn{err: flushErr}
		conn := &peerConn{Conn: socket}
		_, err := conn.Write(make([]byte, fullRecordBytes))
		checkError(t, err, "")
		waitForFlushTimer(conn)

		socket.err = nil
		expectedSizes := []int{fullRecordBytes, 1}
		if flushErr != nil {
			// No record may follow a lost one.
			expectedSizes = expectedSizes[:1]
		}
		if _, err := conn.Write([]byte{0}); !errors.Is(err, flushErr) || !slices.Equal(socket.writeSizes, expectedSizes) {
			t.Errorf("writeSizes is %v with error %v, expected %v and %v", socket.writeSizes, err, expectedSizes, flushErr)
		}
	}
}

// A Go release that changed the size of a full record would disable coalescing without any error.
func TestFullTLSRecordsAreRecognized(t *testing.T) {
	server := startTestServer(t)
	conn, err := server.newDialer(t, "operator/admin", nil).DialBulk(t.Context(), server.GetAddress(), ledgerPeer)
	checkError(t, err, "")
	defer conn.Close()
	for _, length := range []int{maxRecordBytes - 1, maxRecordBytes} {
		_, err := conn.Write(make([]byte, length))
		checkError(t, err, "")
		if wasHeld := conn.(bulkConn).NetConn().(*peerConn).pending.flushTimer != nil; wasHeld != (length == maxRecordBytes) {
			t.Errorf("wasHeld is %t for %d bytes, expected only a full record to be held", wasHeld, length)
		}
	}
}

// readerConn is a connection that can only be read.
type readerConn struct {
	net.Conn
	reader io.Reader
}

func (conn readerConn) Read(buffer []byte) (int, error) { return conn.reader.Read(buffer) }

func FuzzReadsEndAtRecordBoundaries(f *testing.F) {
	records := slices.Concat([]byte{23, 3, 3, 1, 2}, make([]byte, 258), []byte{23, 3, 3, 0, 0, 23, 3, 3, 0, 2, 7, 7, 23, 3})
	for _, bufferSize := range []uint16{0, 2, 1000} {
		f.Add(records, bufferSize)
	}
	f.Fuzz(func(t *testing.T, stream []byte, bufferSize uint16) {
		conn, buffer := &peerConn{Conn: readerConn{reader: bytes.NewReader(stream)}}, make([]byte, int(bufferSize)+1)
		received, isReadEnd := []byte{}, map[int]bool{0: true}
		for len(received) < len(stream) {
			byteCount, err := conn.Read(buffer)
			if byteCount == 0 {
				t.Fatalf("read at offset %d returned no byte, with error %v", len(received), err)
			}
			received = append(received, buffer[:byteCount]...)
			isReadEnd[len(received)] = true
		}
		if !bytes.Equal(received, stream) {
			t.Fatalf("received %x, expected %x", received, stream)
		}
		for offset := 0; offset+recordHeaderSize <= len(stream); offset += recordHeaderSize + int(binary.BigEndian.Uint16(stream[offset+3:])) {
			if !isReadEnd[offset] {
				t.Errorf("a read crossed the record boundary at offset %d", offset)
			}
		}
	})
}
