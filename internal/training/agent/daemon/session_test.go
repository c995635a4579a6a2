package daemon

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// partlyCanceledContext is a context whose cancellation has not yet reached its children, which it cancels one at a time.
type partlyCanceledContext struct{ context.Context }

func (partlyCanceledContext) Err() error { return context.Canceled }

// An error would end the program, and a closed connection makes it reconnect.
func TestSessionSendsNoErrorDuringShutdown(t *testing.T) {
	programConn, daemonConn := net.Pipe()
	stopping := &daemon{}
	defer stopping.goroutines.Wait()
	defer programConn.Close()
	stopping.goroutines.Go(func() { stopping.serveSession(partlyCanceledContext{t.Context()}, daemonConn, nil) })
	// A pipe would block the separate write of the empty payload, and then fail it.
	var frame bytes.Buffer
	testutil.RequireNoError(t, writeFrame(&frame, request{Operation: "next"}, nil))
	testutil.Must(programConn.Write(frame.Bytes()))
	if byteCount, err := programConn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("Read returned %d bytes and %v, expected a closed connection", byteCount, err)
	}
}
