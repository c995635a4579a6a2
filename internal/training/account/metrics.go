package account

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// These sum over a process's accounts. An account has every admitted patient, so its times depend on no record and no sampling coin.
var (
	LockTimeCounter = prometheus.NewCounter(
		prometheus.CounterOpts{Name: "pomona_agent_account_lock_seconds_total", Help: "Time for which the account was locked."})
	SyncTimeCounter = prometheus.NewCounter(
		prometheus.CounterOpts{Name: "pomona_agent_account_sync_seconds_total", Help: "Time in the account's syncs, which overlap training and each other."})
)

func countTimeSince(counter prometheus.Counter, startTime time.Time) {
	counter.Add(time.Since(startTime).Seconds())
}
