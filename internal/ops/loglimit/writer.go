package loglimit

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxWriteDelay is how long a record may delay its goroutine before the log counts as blocked.
	maxWriteDelay = time.Second
	// maxQueuedCount records wait for a blocked log, and further ones are dropped.
	maxQueuedCount = 4096
)

// queueWriter is the result of NewWriter.
type queueWriter struct {
	output io.Writer

	mutex sync.Mutex // guards the fields below
	queue [][]byte
	// drained is nil unless a goroutine is writing queue. It is closed when that goroutine ends.
	drained      chan struct{}
	isBlocked    bool
	droppedCount int
}

// NewWriter returns a writer that keeps a process running while nobody reads output. Until output blocks, a write
// returns only once output has it, so a crash loses no record.
func NewWriter(output io.Writer) io.Writer { return &queueWriter{output: output} }

// Write never fails.
func (writer *queueWriter) Write(record []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if len(writer.queue) >= maxQueuedCount {
		writer.droppedCount++
		return len(record), nil
	}
	writer.queue = append(writer.queue, bytes.Clone(record))
	if writer.drained == nil {
		writer.drained = make(chan struct{})
		go writer.drainQueue()
	}
	if drained := writer.drained; !writer.isBlocked {
		writer.mutex.Unlock()
		select {
		case <-drained:
		case <-time.After(maxWriteDelay):
		}
		writer.mutex.Lock()
		writer.isBlocked = writer.isBlocked || writer.drained == drained
	}
	return len(record), nil
}

func (writer *queueWriter) drainQueue() {
	writer.mutex.Lock()
	for len(writer.queue) > 0 {
		record := writer.queue[0]
		writer.queue = writer.queue[1:]
		writer.mutex.Unlock()
		// There is nowhere to report the error.
		_, _ = writer.output.Write(record)
		writer.mutex.Lock()
	}
	droppedCount := writer.droppedCount
	close(writer.drained)
	writer.queue, writer.drained, writer.isBlocked, writer.droppedCount = nil, nil, false, 0
	writer.mutex.Unlock()
	if droppedCount > 0 {
		slog.Warn("records were dropped while the log was blocked", "dropped_count", droppedCount)
	}
}
