package service

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
)

func TestMemoryLimiterRefusesCallsBeyondTheirShare(t *testing.T) {
	const limitBytes, shareBytes = 10 * callOverheadBytes, 8 * callOverheadBytes
	var duringCall func()
	limiter := newMemoryLimiter(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err != nil {
			transport.WriteError(writer, request, err)
		}
		if run := duringCall; run != nil {
			duringCall = nil
			run()
		}
	}), admission.NewController(), limitBytes, limitBytes, limitBytes)
	checkStatus := func(principal, procedure string, body io.Reader, expectedCode int) {
		t.Helper()
		recorder := httptest.NewRecorder()
		limiter.ServeHTTP(recorder,
			httptest.NewRequestWithContext(transporttest.NewRequestContext(t, principal), http.MethodPost, procedure, body))
		if recorder.Code != expectedCode {
			t.Errorf("%s as %s: status is %d, expected %d", procedure, principal, recorder.Code, expectedCode)
		}
	}
	newBody := func(length int) io.Reader { return bytes.NewReader(make([]byte, length)) }
	const commit = pomonav1connect.LedgerServiceCommitAttemptProcedure

	duringCall = func() {
		checkStatus("aggregator/a", commit, newBody(0), http.StatusTooManyRequests)
		checkStatus("aggregator/a", pomonav1connect.LedgerServiceRenewLeaseProcedure, newBody(100), http.StatusOK)
		checkStatus("aggregator/b", commit, newBody(0), http.StatusOK)
		checkStatus("trustee/hospital-0/trustee-0", commit, newBody(0), http.StatusOK)
		checkStatus("trustee/hospital-0/trustee-0", commit, newBody(callOverheadBytes), http.StatusTooManyRequests)
		checkStatus("hospital/hospital-0/admin", commit, newBody(shareBytes-callOverheadBytes), http.StatusOK)
	}
	checkStatus("aggregator/a", commit, newBody(shareBytes-callOverheadBytes), http.StatusOK)
	checkStatus("aggregator/a", commit, newBody(shareBytes-callOverheadBytes+1), http.StatusTooManyRequests)

	const enroll = pomonav1connect.LedgerServiceEnrollPatientsProcedure
	duringCall = func() {
		checkStatus("hospital/hospital-0/other", enroll, newBody(0), http.StatusTooManyRequests)
		checkStatus("hospital/hospital-0/admin", pomonav1connect.LedgerServiceWithdrawConsentProcedure, newBody(0), http.StatusOK)
		checkStatus("hospital/hospital-1/admin", enroll, newBody(0), http.StatusOK)
		checkStatus("operator/admin", pomonav1connect.LedgerServiceGetStatusProcedure, newBody(callOverheadBytes), http.StatusOK)
	}
	checkStatus("hospital/hospital-0/admin", enroll, newBody(shareBytes-callOverheadBytes), http.StatusOK)
	// A body of unknown length is refused while it is read.
	checkStatus("aggregator/a", commit, io.MultiReader(newBody(limitBytes)), http.StatusTooManyRequests)
	usedBytes := limiter.roundPool.usedBytes.Load() + limiter.finishingPool.usedBytes.Load() + limiter.otherPool.usedBytes.Load()
	if usedBytes != 0 {
		t.Errorf("usedBytes is %d after all calls, expected 0", usedBytes)
	}
}
