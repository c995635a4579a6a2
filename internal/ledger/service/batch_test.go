package service

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestBatchRunsLargeReservationsInTurn(t *testing.T) {
	const callCount = 8
	for patientCount, expectedCount := range map[uint64]int32{100: callCount, 1 << 19: 2, 3 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			set := patient.NewSet()
			set.AddRange(0, patientCount)
			selection := &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_PatientSet{PatientSet: patient.EncodeSet(set)}}
			call := &pomonav1.TransactionCall{Kind: &pomonav1.TransactionCall_Reserve{Reserve: &pomonav1.ReserveBudgetRequest{Patients: selection}}}
			setCosts, finished := semaphore.NewWeighted(maxRunningSetCost), make(chan struct{})
			var startedCount atomic.Int32
			run := func(context.Context, *pomonav1.TransactionCall) (*pomonav1.TransactionResult, error) {
				startedCount.Add(1)
				<-finished
				return &pomonav1.TransactionResult{}, nil
			}
			for range callCount {
				go func() { _, _ = runWithinSetCost(t.Context(), setCosts, call, run) }()
			}
			synctest.Wait()
			concurrentCount := startedCount.Load()
			close(finished)
			synctest.Wait()
			if concurrentCount != expectedCount || startedCount.Load() != callCount {
				t.Errorf("sets of %d patients: %d calls ran at once and %d in all, expected %d and %d",
					patientCount, concurrentCount, startedCount.Load(), expectedCount, callCount)
			}
		})
	}
}
