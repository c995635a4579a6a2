package trustee

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestNonceIsRefusedOnlyDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := &service{cpu: newCPUQueue()}
		runBacklog := func(computationsPerCore int) {
			var running sync.WaitGroup
			for range computationsPerCore * runtime.GOMAXPROCS(0) {
				running.Go(func() { _ = busy.cpu.runComputation(t.Context(), func() { time.Sleep(maxQueueDelay) }) })
			}
			running.Wait()
		}
		if runBacklog(2); busy.admitAttempt(t.Context()) != nil {
			t.Errorf("an attempt is refused after a delay of %s, expected it to be admitted", maxQueueDelay)
		}
		runBacklog(3)
		_, err := busy.GetNonce(t.Context(), &pomonav1.GetNonceRequest{})
		if apierror.GetDetail(err).GetResource() != pomonav1.Resource_RESOURCE_CPU || len(busy.refusals.ListShedWork()) != 1 {
			t.Errorf("error is %v, expected a counted refusal for CPU", err)
		}
		if time.Sleep(2 * maxQueueDelay); busy.admitAttempt(t.Context()) != nil {
			t.Error("an attempt is refused after the backlog has drained")
		}
	})
}
