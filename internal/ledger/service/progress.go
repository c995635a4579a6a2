package service

import (
	"io"
	"net/http"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/callmux"
)

const (
	// A caller must send or receive progressBytes of a body, or the rest of it, within progressTimeout.
	progressBytes   = 128 << 10
	progressTimeout = callTimeout
	// stallDelay is the time without that progress after which a call waits for its caller rather than for the node.
	// It exceeds the wait for admission, so that a burst of stalled calls is refused instead of taking turns.
	stallDelay = 3 * time.Second
	// maxBufferedBytes is the longest write that net/http buffers, and so never blocks.
	maxBufferedBytes = 2 << 10
)

// progressWatch ends a call whose caller stalls in one direction. Only the handler's goroutine uses it.
type progressWatch struct {
	// reportStall is called on another goroutine after stallDelay.
	reportStall func()
	timer       *time.Timer
}

// startInterval restarts both timeouts.
func (watch *progressWatch) startInterval(setDeadline func(time.Time) error) {
	// This fails on a closed connection, as the transfer then does, and for callmux, which has its own write timeout.
	_ = setDeadline(time.Now().Add(progressTimeout))
	if watch.timer == nil {
		watch.timer = time.AfterFunc(stallDelay, watch.reportStall)
	} else {
		watch.timer.Reset(stallDelay)
	}
}

func (watch *progressWatch) stopTimer() {
	if watch.timer != nil {
		watch.timer.Stop()
	}
}

// watchProgress replaces the body of request, and returns the writer for its response.
func watchProgress(writer http.ResponseWriter, request *http.Request, reportStall func()) http.ResponseWriter {
	// callmux has read a request before its handler starts.
	if request.Proto != callmux.Protocol && request.ContentLength != 0 {
		request.Body = &watchedBody{
			ReadCloser: request.Body, controller: http.NewResponseController(writer),
			watch: progressWatch{reportStall: reportStall}, unreadBytes: request.ContentLength,
		}
	}
	return &watchedWriter{ResponseWriter: writer, watch: progressWatch{reportStall: reportStall}}
}

type watchedBody struct {
	io.ReadCloser
	controller *http.ResponseController
	watch      progressWatch
	// unreadBytes is negative if the length is unknown, and zero after the last read.
	unreadBytes int64
	// intervalBytes is the progress that the current interval still needs.
	intervalBytes int
}

func (body *watchedBody) Read(buffer []byte) (int, error) {
	// After the body, a read deadline would cancel the context of an HTTP/1.1 request.
	if body.intervalBytes <= 0 && body.unreadBytes != 0 {
		body.intervalBytes = progressBytes
		body.watch.startInterval(body.controller.SetReadDeadline)
	}
	byteCount, err := body.ReadCloser.Read(buffer)
	body.intervalBytes -= byteCount
	if body.unreadBytes -= int64(byteCount); err != nil || body.unreadBytes == 0 {
		body.unreadBytes = 0
		body.watch.stopTimer()
	}
	return byteCount, err
}

type watchedWriter struct {
	http.ResponseWriter
	watch progressWatch
}

func (writer *watchedWriter) Write(data []byte) (writtenBytes int, err error) {
	if len(data) <= maxBufferedBytes {
		return writer.ResponseWriter.Write(data)
	}
	defer writer.watch.stopTimer()
	controller := http.NewResponseController(writer.ResponseWriter)
	for writtenBytes < len(data) && err == nil {
		writer.watch.startInterval(controller.SetWriteDeadline)
		var byteCount int
		byteCount, err = writer.ResponseWriter.Write(data[writtenBytes:min(len(data), writtenBytes+progressBytes)])
		writtenBytes += byteCount
	}
	return writtenBytes, err
}

// Flush implements [http.Flusher], which the gRPC protocol needs.
func (writer *watchedWriter) Flush() {
	defer writer.watch.stopTimer()
	controller := http.NewResponseController(writer.ResponseWriter)
	writer.watch.startInterval(controller.SetWriteDeadline)
	// The next write fails too.
	_ = controller.Flush()
}

// Unwrap is called by [http.ResponseController].
func (writer *watchedWriter) Unwrap() http.ResponseWriter { return writer.ResponseWriter }
