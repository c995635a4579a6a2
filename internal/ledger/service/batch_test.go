package service

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newRangeReserveCall(patientCount uint64) *pomonav1.TransactionCall {
	set := patient.NewSet()
	set.AddRange(0, patientCount)
	selection := &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_PatientSet{PatientSet: patient.EncodeSet(set)}}
	return &pomonav1.TransactionCall{Kind: &pomonav1.TransactionCall_Reserve{Reserve: &pomonav1.ReserveBudgetRequest{Patients: selection}}}
}

func TestBatchRunsLargeReservationsInTurn(t *testing.T) {
	const callCount = 8
	for patientCount, expectedCount := range map[uint64]int32{100: callCount, 1 << 19: 2, 3 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			call := newRangeReserveCall(patientCount)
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

// After its batch has ended, a large set fails where it waits for its turn. A small one reaches its handler, which refuses its key.
func TestBatchTransactionsMakesLargeSetsWait(t *testing.T) {
	pool := &memoryPool{limitBytes: otherMemoryBytes}
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), memoryAccountKey{}, pool.openAccount("north")))
	cancel()
	for patientCount, expectedReason := range map[uint64]pomonav1.ErrorReason{100: apierror.InvalidArgument, 1 << 20: apierror.Unavailable} {
		request := &pomonav1.BatchTransactionsRequest{Calls: []*pomonav1.TransactionCall{newRangeReserveCall(patientCount)}}
		if detail := testutil.Must(new(Service).BatchTransactions(ctx, request)).Results[0].GetError(); detail.GetReason() != expectedReason {
			t.Errorf("a set of %d patients got %v, expected reason %v", patientCount, detail, expectedReason)
		}
	}
}
