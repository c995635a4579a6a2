package aggregator

import (
	"context"
	"fmt"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// failAttempt tells the clients of an attempt that failed with cause. The caller must then call confirmAbort.
func (runner *studyRunner) failAttempt(ctx context.Context, attempt *attempt, cause error) {
	refused, result := runner.explainFailure(ctx, attempt, cause)
	if refused.reason == reasonNoTrusteeQuorum {
		runner.aggregator.stalls.recordTrusteeFailure(runner.name, time.Now())
	} else if attempt.lacksClients {
		runner.aggregator.stalls.recordClientFailure(runner.name, time.Now())
	} else if status, _ := runner.broadcaster.getStatus(); refused.reason == reasonInterrupted && status.isLeaseConfirmed &&
		apierror.IsRetryable(refused.cause) {
		runner.aggregator.stalls.recordLedgerFailure(runner.name, time.Now())
	}
	attempt.endAttempt(refused.reason)
	attemptCounter.WithLabelValues(result).Inc()
	attempt.log.logger.Warn("attempt failed", "reason", refused.reason, "error", refused.cause)
	runner.pendingAbort = &pomonav1.AbortAttemptRequest{Attempt: attempt.id, Reason: refused.reason, Detail: formatDetail(refused.cause)}
	runner.pendingAbort.SkipsRound = runner.shouldSkipRound(attempt, time.Now())
}

// confirmAbort repeats the pending abort, if any, until the ledger has ended the attempt, whose holds would otherwise
// last until its deadline. It gives up only with ctx, because the end of the lease also ends the attempt. After a commit
// with an unknown outcome, the ledger keeps whichever of the commit and the abort reaches its log first.
func (runner *studyRunner) confirmAbort(ctx context.Context) {
	for runner.pendingAbort != nil && ctx.Err() == nil {
		_, err := runner.aggregator.ledger.AbortAttempt(ctx, runner.pendingAbort)
		if err == nil || apierror.GetReason(err) == apierror.Stale {
			break
		}
		if runner.logger.Warn("abort was not confirmed", "error", err); !apierror.IsRetryable(err) {
			break
		}
		_ = transport.Sleep(ctx, ledgerPollInterval)
	}
	runner.pendingAbort = nil
}

// formatDetail bounds an error's text, which the ledger keeps for good.
func formatDetail(err error) string { return fmt.Sprintf("%.4000s", err) }
