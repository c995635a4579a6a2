package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

// coalescedBytes bounds the TLS records that go to the socket in one write. crypto/tls alone
// makes a system call for each record of 16 kB, and each may wake the receiver, which costs more than
// encrypting it. journal/client-cpu.md and journal/request-cost.md have the measurements.
const coalescedBytes = 512 << 10

// maxRecordBytes is the plaintext of one full TLS record.
const maxRecordBytes = 16 << 10

// recordBuffer collects the writes of crypto/tls to a peerConn.
type recordBuffer struct {
	mutex sync.Mutex // guards the fields below, and orders all writes to the socket
	// records is nil unless writes are being collected.
	records *bufio.Writer
	// While isNonBlocking is set, what the socket does not accept at once is added to unsent.
	isNonBlocking bool
	unsent        []byte
}

func (buffer *recordBuffer) setWaiting(isWaiting bool) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	buffer.isNonBlocking = !isWaiting
}

func (buffer *recordBuffer) hasUnsent() bool {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return len(buffer.unsent) > 0
}

var freeRecordWriters memory.FreeList[*bufio.Writer]

func (conn *peerConn) Write(record []byte) (int, error) {
	conn.pending.mutex.Lock()
	defer conn.pending.mutex.Unlock()
	if pending := &conn.pending; pending.isNonBlocking {
		sentCount := 0
		if len(pending.unsent) == 0 {
			sentCount = writeAvailable(conn.Conn, record)
		}
		pending.unsent = append(pending.unsent, record[sentCount:]...)
		return len(record), nil
	} else if unsent := pending.unsent; len(unsent) > 0 {
		pending.unsent = nil
		if _, err := conn.Conn.Write(unsent); err != nil {
			return 0, err
		}
	}
	if conn.pending.records == nil {
		return conn.Conn.Write(record)
	}
	return conn.pending.records.Write(record)
}

// coalesceRecords calls write, and sends the TLS records that it produces in few system calls, even
// if it fails. Calls must not overlap.
func (conn *peerConn) coalesceRecords(write func() error) error {
	records, found := freeRecordWriters.TakeValue()
	if !found {
		records = bufio.NewWriterSize(nil, coalescedBytes)
	}
	defer freeRecordWriters.FreeValue(records)
	defer records.Reset(nil)
	records.Reset(conn.Conn)
	conn.pending.mutex.Lock()
	conn.pending.records = records
	conn.pending.mutex.Unlock()

	err := write()

	conn.pending.mutex.Lock()
	defer conn.pending.mutex.Unlock()
	conn.pending.records = nil
	return cmp.Or(records.Flush(), err)
}

// requestWriter is the destination of http.Request.Write. It puts a request's header and body in the
// same TLS records, whereas net/http flushes a plain bufio.Writer between them.
type requestWriter struct {
	*bufio.Writer
	socket *peerConn
}

var plaintextWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordBytes) }}

// writeRequest sends request and closes its body.
func writeRequest(conn *tls.Conn, request *http.Request) error {
	plaintext := plaintextWriterPool.Get().(*bufio.Writer)
	defer plaintextWriterPool.Put(plaintext)
	defer plaintext.Reset(nil)
	plaintext.Reset(conn)
	if err := request.Write(requestWriter{plaintext, conn.NetConn().(*peerConn)}); err != nil {
		return err
	}
	return plaintext.Flush()
}

// ReadFrom flushes after each short read, so a body that has run out of data delays none.
func (writer requestWriter) ReadFrom(body io.Reader) (totalCount int64, err error) {
	encryptAvailable := func() error {
		for {
			buffer := writer.AvailableBuffer()[:writer.Available()]
			byteCount, readErr := body.Read(buffer)
			totalCount += int64(byteCount)
			// Flush repeats this call's error.
			_, _ = writer.Write(buffer[:byteCount])
			if err := cmp.Or(writer.Flush(), readErr); err != nil || byteCount < len(buffer) {
				return err
			}
		}
	}
	for err == nil {
		err = writer.socket.coalesceRecords(encryptAvailable)
	}
	if errors.Is(err, io.EOF) {
		return totalCount, nil
	}
	return totalCount, err
}
