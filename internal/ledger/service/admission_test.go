package service

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestCostCountsThePatientsOfAShortSet(t *testing.T) {
	const patientCount = 1 << 20
	set := patient.NewSet()
	set.AddRange(0, patientCount)
	selection := &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_PatientSet{PatientSet: patient.EncodeSet(set)}}
	reserve := &pomonav1.ReserveBudgetRequest{Patients: selection}
	calls := []*pomonav1.TransactionCall{{Kind: &pomonav1.TransactionCall_Reserve{Reserve: reserve}}}
	for _, request := range []any{reserve, &pomonav1.BatchTransactionsRequest{Calls: calls}} {
		service := &Service{admission: admission.NewController(), getLayout: getSingleGroupLayout}
		ctx := context.WithValue(t.Context(), admissionStateKey{}, &admissionState{bodyBytes: -1})
		if cost, err := service.admitDecodedCall(ctx, "ReserveBudget", request); cost < patientCount/patientsPerCost {
			t.Errorf("%T costs %v with error %v, expected at least %d", request, cost, err, patientCount/patientsPerCost)
		}
	}
}

func TestLargeCallIsRefusedBeforeItsBodyIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, finished := &Service{admission: admission.NewController(), getLayout: getSingleGroupLayout}, make(chan struct{})
		defer close(finished)
		handler := service.admitBeforeReading(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-finished }))
		sendCall := func() int {
			body := iotest.ErrReader(io.ErrUnexpectedEOF)
			request := httptest.NewRequest(http.MethodPost, pomonav1connect.LedgerServiceEnrollPatientsProcedure, body)
			request.ContentLength = 1 << 40
			recorder := httptest.NewRecorder()
			handler(recorder, request)
			return recorder.Code
		}
		go sendCall()
		synctest.Wait()
		if code := sendCall(); code != http.StatusTooManyRequests {
			t.Errorf("status is %d, expected %d", code, http.StatusTooManyRequests)
		}
	})
}

func TestRoundCallLeavesItsPoolBeforeItsResponseIsWritten(t *testing.T) {
	service := &Service{admission: admission.NewController(), getLayout: getSingleGroupLayout}
	service.definitionsByStudy.Store("study", &studyDefinition{Spec: &studyspec.Spec{}})
	state := &admissionState{}
	var wasAdmitted bool
	intercepted := service.interceptCall(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		wasAdmitted = state.finishCall.Load() != nil
		return nil, apierror.New(apierror.Stale, "the attempt has ended")
	})
	request := reserveAttemptRequest{connect.NewRequest(&pomonav1.ReserveAttemptRequest{Attempt: &pomonav1.AttemptID{Study: "study"}})}
	_, err := intercepted(context.WithValue(t.Context(), admissionStateKey{}, state), request)
	if isAdmitted := state.finishCall.Load() != nil; !wasAdmitted || isAdmitted {
		t.Errorf("wasAdmitted is %t and isAdmitted is %t with error %v, expected true and false", wasAdmitted, isAdmitted, err)
	}
}

type reserveAttemptRequest struct{ connect.AnyRequest }

func (reserveAttemptRequest) Spec() connect.Spec {
	return connect.Spec{Procedure: pomonav1connect.LedgerServiceReserveAttemptProcedure}
}

func getSingleGroupLayout() sharding.Layout {
	return sharding.Layout{ShardCount: 1, DecisionGroupCount: 1}
}
