package daemon

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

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

// socketPipe completes an empty write at once, as a socket does. A pipe would block it until the peer's next read.
type socketPipe struct{ net.Conn }

func (pipe socketPipe) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	return pipe.Conn.Write(data)
}

// A program sends one request for each patient, and waits for each response. Any timer on that path uses up its training time.
// The fake clock advances only while every goroutine is blocked, so the machine's speed does not matter.
func TestSessionAnswersLockstepRequestsWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		programConn, daemonConn := net.Pipe()
		serving, program := &daemon{}, testSession{t, socketPipe{programConn}}
		defer serving.goroutines.Wait()
		defer programConn.Close()
		serving.goroutines.Go(func() { serving.serveSession(t.Context(), socketPipe{daemonConn}, nil) })
		gradient := appendValues(nil, make([]float32, parameterCount))
		for patient := range uint32(patientsPerHospital) {
			// The daemon's socket is empty during computeTime, which varies so that it matches no poll interval.
			computeTime := time.Duration(patient+1) * 100 * time.Microsecond
			time.Sleep(computeTime)
			startTime := time.Now()
			program.sendRequest(request{Operation: "add_gradient", Patient: patient, payload: gradient}, "out of order")
			program.sendRequest(request{}, "")
			if latency := time.Since(startTime); latency != 0 {
				t.Fatalf("after a computeTime of %v, two requests took %v on the fake clock, expected 0s", computeTime, latency)
			}
		}
	})
}
