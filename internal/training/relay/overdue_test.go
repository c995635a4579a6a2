package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// Every upload deadline is beyond the test's timeout. Only one client declares a send_delay, so no other races it.
func TestDeclaredSendDelayOnCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for route, position := range map[string]int{"relayed": 0, "direct": clientCount - 1} {
		startAttempt := func(t *testing.T, isSilent bool) (study *testStudy, declaring *testClient, others []*testClient) {
			study = cluster.createStudy(t, 2*testTimeout, cluster.Relays[0])
			declaring, others = study.clients[position], slices.Delete(slices.Clone(study.clients), position, position+1)
			declaring.isSilent.Store(isSilent)
			mustSucceed(t, declaring.handle.SetTiming(client.Timing{TrainingTime: time.Millisecond, SendImmediately: true}))
			study.runClients(study.clients, (*testClient).sealUpdate)
			return study, declaring, others
		}
		t.Run(fmt.Sprintf("silent %s client is not awaited", route), func(t *testing.T) {
			study, _, others := startAttempt(t, true)
			study.runClients(others, (*testClient).sendUpload)
			study.checkRelease(others)
		})
		t.Run(fmt.Sprintf("late %s client is counted", route), func(t *testing.T) {
			study, late, others := startAttempt(t, false)
			for !late.isPostponed.Load() {
				mustSucceed(t, transport.Sleep(study.ctx, 10*time.Millisecond))
			}
			waitForOthers := study.startClients(others, (*testClient).sendUpload)
			time.Sleep(2 * roundwire.GracePeriod)
			mustSucceed(t, late.sendUpload(study.ctx))
			waitForOthers()
			study.checkRelease(study.clients)
		})
	}
}
