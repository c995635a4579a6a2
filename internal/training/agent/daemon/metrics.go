package daemon

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/agent"
)

// No metric of an agent may depend on its secret sample, so none measures the time or the size of training.
var (
	uploadCounter = prometheus.NewCounter(
		prometheus.CounterOpts{Name: "pomona_agent_uploads_total", Help: "Attempts to which this agent uploaded."})
	missCounter = prometheus.NewCounter(
		prometheus.CounterOpts{Name: "pomona_agent_misses_total", Help: "Attempts that this agent missed, and failed waits for one."})
	unconfirmedUploadCounter = prometheus.NewCounter(
		prometheus.CounterOpts{Name: "pomona_agent_unconfirmed_uploads_total", Help: "Uploads of unknown outcome, which may be charged."})
)

func countAttemptFailure(err error) {
	if errors.Is(err, agent.ErrUploadUnconfirmed) {
		unconfirmedUploadCounter.Inc()
	} else {
		missCounter.Inc()
	}
}

func (daemon *daemon) registerMonitoring(ctx context.Context) {
	monitoring.Register(ctx, uploadCounter, missCounter, unconfirmedUploadCounter, account.LockTimeCounter, account.SyncTimeCounter)
	monitoring.MarkReady(ctx)
}
