package aggregator

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// maxStoppedProbeDelay replaces maxFailureDelay for a study that is not running, for which no client waits.
const maxStoppedProbeDelay = 10 * time.Second

// missingSignersError means that a charged round cannot be unmasked until one of trusteeIndexes answers. It refers to
// no sum, package or model.
type missingSignersError struct {
	cause          error
	trusteeIndexes []int
	request        *pomonav1.RevealSharesRequest
	roundContext   secagg.Context
}

func (err *missingSignersError) Error() string { return err.cause.Error() }

func (err *missingSignersError) Unwrap() error { return err.cause }

// waitForSigners returns when a retry of the release may have another result, or ctx ends. That may be never, so once the
// signers have missed one probe it holds no model, and it never reads the sum.
func (runner *studyRunner) waitForSigners(ctx context.Context, missing *missingSignersError) {
	for delay := time.Duration(0); transport.Sleep(ctx, delay) == nil; {
		trustees, err := runner.aggregator.trustees.findClients(&missing.roundContext)
		if err != nil || trustees.probeSigners(ctx, missing) {
			return
		}
		runner.evictModel()
		runner.aggregator.stalls.recordTrusteeFailure(runner.name, time.Now())
		// If the round ends elsewhere, the signers' answers stay failures.
		study, err := runner.readStudy(ctx)
		if err == nil && (!study.GetReleasePending() || study.GetCurrentRound() != missing.roundContext.Round) {
			return
		}
		delay = min(max(2*delay, ledgerPollInterval), maxStoppedProbeDelay)
		if err != nil || study.GetState() == pomonav1.StudyState_STUDY_STATE_RUNNING {
			delay = min(delay, maxFailureDelay)
		}
	}
}

// probeSigners reports whether one of the missing signers has a final answer, or has been removed from the manifest.
func (clients *trusteeClients) probeSigners(ctx context.Context, missing *missingSignersError) bool {
	for _, trusteeIndex := range missing.trusteeIndexes {
		if len(clients.processes[trusteeIndex]) == 0 {
			return true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, trusteeCallTimeout)
	defer cancel()
	replies := callTrustees(clients, "probe", missing.request.GetAttempt().GetStudy(), missing.trusteeIndexes,
		func(_ int, process *trusteeProcess) (*pomonav1.RevealSharesResponse, error) {
			return process.RevealShares(ctx, missing.request)
		})
	for range missing.trusteeIndexes {
		if isFinalReveal((<-replies).err) {
			return true
		}
	}
	return false
}

// isFinalReveal reports whether a trustee would repeat the answer to RevealShares that had err, which may be nil.
func isFinalReveal(err error) bool {
	return err == nil || apierror.GetReason(err) == apierror.InvalidArgument
}
