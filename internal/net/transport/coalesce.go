package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

const (
	// maxRecordBytes is the plaintext of one full TLS record.
	maxRecordBytes = 16 << 10
	// fullRecordBytes is that record on the wire in TLS 1.3, with its header, content type and authentication tag.
	fullRecordBytes = recordHeaderSize + maxRecordBytes + 1 + 16
	// coalescedBytes bounds the TLS records that go to the socket in one write. One more would take the receiver a fifth read.
	coalescedBytes = 31 * fullRecordBytes
	// maxCoalescingDelay bounds how long a full record waits for the next one.
	maxCoalescingDelay = 10 * time.Millisecond
)

var (
	// coalescingPermits bounds the buffers that slow receivers can hold, to 64 MiB.
	coalescingPermits = semaphore.NewWeighted(64 << 20 / coalescedBytes)
	freeRecordBuffers memory.FreeList[[]byte]
)

// recordBuffer collects the writes of crypto/tls to a peerConn. That package makes a system call for each record of
// 16 kB, and each may wake the receiver, which costs more than encrypting it. journal/vector-transfers.md has the measurements.
//
// A full record is nearly always followed at once by another, so it is held until a shorter one ends the write, whatever
// protocol is above. A timer sends the end of the rare write whose length is a multiple of maxRecordBytes.
type recordBuffer struct {
	mutex sync.Mutex // guards the fields below, and orders all writes to the socket
	// records is nil unless the connection has one of coalescingPermits and flushTimer is running.
	records    []byte
	flushTimer *time.Timer
	// err is that of a failed flush. It fails all later writes, because crypto/tls would continue after the lost records.
	err error
	// While isNonBlocking is set, what the socket does not accept at once is added to unsent. records is nil then.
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

func (conn *peerConn) Write(record []byte) (int, error) {
	pending := &conn.pending
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	if pending.err != nil {
		return 0, pending.err
	}
	if pending.isNonBlocking {
		sentCount := 0
		if len(pending.unsent) == 0 {
			sentCount = writeAvailable(conn.Conn, record)
		}
		pending.unsent = append(pending.unsent, record[sentCount:]...)
		return len(record), nil
	}
	if unsent := pending.unsent; len(unsent) > 0 {
		pending.unsent = nil
		if _, err := conn.Conn.Write(unsent); err != nil {
			return 0, err
		}
	}
	isFull := len(record) == fullRecordBytes
	if pending.records == nil && (!isFull || !conn.startCoalescingLocked()) {
		return conn.Conn.Write(record)
	}
	if pending.records = append(pending.records, record...); !isFull {
		conn.stopCoalescingLocked()
	} else if len(pending.records) == coalescedBytes {
		pending.flushTimer.Stop()
		conn.sendRecordsLocked()
		pending.flushTimer.Reset(maxCoalescingDelay)
	}
	if pending.err != nil {
		return 0, pending.err
	}
	return len(record), nil
}

// startCoalescingLocked reports whether a buffer was available.
func (conn *peerConn) startCoalescingLocked() bool {
	if !coalescingPermits.TryAcquire(1) {
		return false
	}
	pending := &conn.pending
	if pending.records, _ = freeRecordBuffers.TakeValue(); pending.records == nil {
		pending.records = make([]byte, 0, coalescedBytes)
	}
	if pending.flushTimer == nil {
		// The next write reports an error.
		pending.flushTimer = time.AfterFunc(maxCoalescingDelay, func() { _ = conn.flushRecords() })
	} else {
		pending.flushTimer.Reset(maxCoalescingDelay)
	}
	return true
}

func (conn *peerConn) sendRecordsLocked() {
	if pending := &conn.pending; len(pending.records) > 0 {
		_, pending.err = conn.Conn.Write(pending.records)
		pending.records = pending.records[:0]
	}
}

func (conn *peerConn) stopCoalescingLocked() {
	if pending := &conn.pending; pending.records != nil {
		pending.flushTimer.Stop()
		conn.sendRecordsLocked()
		freeRecordBuffers.FreeValue(pending.records)
		pending.records = nil
		coalescingPermits.Release(1)
	}
}

// flushRecords sends the records that Write has held.
func (conn *peerConn) flushRecords() error {
	conn.pending.mutex.Lock()
	defer conn.pending.mutex.Unlock()
	conn.stopCoalescingLocked()
	return conn.pending.err
}

// requestWriter is the destination of http.Request.Write. It puts a request's header and body in the
// same TLS records, whereas net/http flushes a plain bufio.Writer between them.
type requestWriter struct{ *bufio.Writer }

var plaintextWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordBytes) }}

// writeRequest sends request and closes its body.
func writeRequest(conn *tls.Conn, request *http.Request) error {
	plaintext := plaintextWriterPool.Get().(*bufio.Writer)
	defer plaintextWriterPool.Put(plaintext)
	defer plaintext.Reset(nil)
	plaintext.Reset(conn)
	err := request.Write(requestWriter{plaintext})
	if err == nil {
		err = plaintext.Flush()
	}
	return cmp.Or(conn.NetConn().(*peerConn).flushRecords(), err)
}

// ReadFrom flushes after each read, so a body that has run out of data delays none.
func (writer requestWriter) ReadFrom(body io.Reader) (totalCount int64, err error) {
	for err == nil {
		buffer := writer.AvailableBuffer()[:writer.Available()]
		byteCount, readErr := body.Read(buffer)
		totalCount += int64(byteCount)
		// Flush repeats this call's error.
		_, _ = writer.Write(buffer[:byteCount])
		err = cmp.Or(writer.Flush(), readErr)
	}
	if errors.Is(err, io.EOF) {
		return totalCount, nil
	}
	return totalCount, err
}
