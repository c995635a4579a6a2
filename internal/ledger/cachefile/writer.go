package cachefile

import (
	"log/slog"
	"sync"
)

// Writer keeps the newest of a sequence of records in one file. It writes in the background, so that a stalled disk
// blocks no call. It is safe for concurrent use.
type Writer struct {
	path   string
	logger *slog.Logger
	// WriteFile is [Write], except in tests.
	WriteFile func(path string, record Record) error

	mutex sync.Mutex // guards the fields below
	// pending is the newest record whose write has not begun, or nil.
	pending Record
	// finished is nil unless a goroutine is writing, and is closed when that ends.
	finished chan struct{}
	// err is the result of the last write.
	err error
}

// NewWriter returns a writer that logs its failures.
func NewWriter(path string, logger *slog.Logger) *Writer {
	return &Writer{path: path, logger: logger, WriteFile: Write}
}

// SaveRecord returns at once. record must not be modified afterwards.
func (writer *Writer) SaveRecord(record Record) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.pending = record; writer.finished == nil {
		writer.finished = make(chan struct{})
		go writer.writePending()
	}
}

func (writer *Writer) writePending() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for writer.pending != nil {
		record := writer.pending
		writer.pending = nil
		writer.mutex.Unlock()
		err := writer.WriteFile(writer.path, record)
		if err != nil {
			writer.logger.Error("cannot save a cache", "path", writer.path, "error", err)
		}
		writer.mutex.Lock()
		writer.err = err
	}
	close(writer.finished)
	writer.finished = nil
}

// Flush waits for the records that were saved before it, and returns the error of the last write.
func (writer *Writer) Flush() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if finished := writer.finished; finished != nil {
		writer.mutex.Unlock()
		<-finished
		writer.mutex.Lock()
	}
	return writer.err
}
