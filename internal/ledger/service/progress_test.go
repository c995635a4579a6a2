package service

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// pipeWriter is a response writer on one end of a pipe, with that end's deadlines.
type pipeWriter struct {
	net.Conn
}

func (pipeWriter) Header() http.Header { return http.Header{} }
func (pipeWriter) WriteHeader(int)     {}

// serveOverPipe runs transfer as the handler of an admitted call with a body of bodyBytes, and runCaller on the
// caller's end. It returns the error of transfer, its duration, and whether the call was still admitted after it.
func serveOverPipe(
	bodyBytes int64, transfer func(http.ResponseWriter, *http.Request) error, runCaller func(net.Conn),
) (duration time.Duration, isAdmitted bool, err error) {
	serverEnd, callerEnd := net.Pipe()
	defer callerEnd.Close()
	go runCaller(callerEnd)
	request := httptest.NewRequestWithContext(context.Background(), http.MethodPost, pomonav1connect.LedgerServiceEnrollPatientsProcedure, serverEnd)
	request.ContentLength = bodyBytes
	service, startTime := &Service{admission: admission.NewController()}, time.Now()
	service.admitBeforeReading(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err = transfer(writer, request)
		isAdmitted = request.Context().Value(admissionStateKey{}).(*admissionState).finishCall.Load() != nil
	}))(pipeWriter{serverEnd}, request)
	return time.Since(startTime), isAdmitted, err
}

func TestCallEndsWhenItsCallerStalls(t *testing.T) {
	const intervalCount = 16
	const bodyBytes = intervalCount * progressBytes
	for direction, testCase := range map[string]struct {
		transfer     func(http.ResponseWriter, *http.Request) error
		makeProgress func(net.Conn, []byte) (int, error)
	}{
		"request": {func(_ http.ResponseWriter, request *http.Request) error {
			_, err := io.ReadFull(request.Body, make([]byte, bodyBytes))
			return err
		}, net.Conn.Write},
		"response": {func(writer http.ResponseWriter, _ *http.Request) error {
			_, err := io.Copy(writer, strings.NewReader(strings.Repeat("x", bodyBytes)))
			return err
		}, func(conn net.Conn, buffer []byte) (int, error) { return io.ReadFull(conn, buffer) }},
	} {
		for name, caller := range map[string]struct {
			stepDelay                 time.Duration
			stepBytes                 int
			isFinished, staysAdmitted bool
		}{
			"fast":      {stallDelay / 2, progressBytes, true, true},
			"slow":      {progressTimeout - time.Second, progressBytes, true, false},
			"trickling": {stallDelay / 2, 1, false, false},
		} {
			t.Run(direction+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					duration, isAdmitted, err := serveOverPipe(bodyBytes, testCase.transfer, func(conn net.Conn) {
						for err := error(nil); err == nil; _, err = testCase.makeProgress(conn, make([]byte, caller.stepBytes)) {
							time.Sleep(caller.stepDelay)
						}
					})
					if caller.isFinished {
						testutil.RequireNoError(t, err)
					} else if !errors.Is(err, os.ErrDeadlineExceeded) || duration != progressTimeout {
						t.Errorf("error is %v after %v, expected a timeout after %v", err, duration, progressTimeout)
					}
					if isAdmitted != caller.staysAdmitted {
						t.Errorf("the call is admitted: %t, expected %t", isAdmitted, caller.staysAdmitted)
					}
					// The caller's goroutine ends after its sleep.
					time.Sleep(2 * progressTimeout)
				})
			})
		}
	}
}
