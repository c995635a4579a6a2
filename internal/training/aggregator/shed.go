package aggregator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// A round's memory peaks at its release, with the masked, unmasked and decoded sums, the next weights, the
// optimizer's state and their encodings. Each client adds its sealed shares.
const (
	roundVectorCount    = 8
	roundBytesPerClient = 8 << 10
)

// shedRetryDelay is the interval at which a study asks for a slot that the ledger has shed. A refusal writes no log entry.
const shedRetryDelay = 3 * time.Second

// overloadError ends an attempt because server is short of resource.
type overloadError struct {
	server   string
	resource pomonav1.Resource
	cause    error
}

func (err overloadError) Error() string { return err.formatReason() + ": " + err.cause.Error() }

func (err overloadError) formatReason() string {
	return fmt.Sprintf("%s is overloaded and shed the round; the bottleneck is %s",
		err.server, apierror.FormatResource(err.resource))
}

func (runner *studyRunner) estimateRoundBytes() int64 {
	spec := runner.definition.spec
	vectorLength := max(spec.ParameterCount, spec.GetEvaluationMechanism().ParameterCount)
	return roundVectorCount*int64(vectorLength)*roundwire.WordSize + roundBytesPerClient*int64(spec.GetClientCount())
}

// admitRound returns the round's memory, which the caller must release, or an overloadError if the planned slot must be shed.
func (runner *studyRunner) admitRound(ctx context.Context, planned plan) (*memoryRequest, error) {
	if runner.backoff.shouldSkipSlot(planned.slot, rand.Float64()) {
		return nil, overloadError{"the service", pomonav1.Resource_RESOURCE_NETWORK,
			errors.New("the clients of many studies have missed their deadlines")}
	}
	memory, schedule := runner.aggregator.roundMemory, runner.definition.schedule
	request := runner.shedRequest
	if runner.shedRequest = nil; request == nil || !runner.memoryExpiry.Stop() {
		request = memory.requestBytes(runner.estimateRoundBytes())
	}
	// A round may start as late as still leaves it a whole upload window.
	maxDelay := schedule.joinTimeout / 2
	if schedule.period > 0 {
		maxDelay = max(maxDelay, time.Until(planned.latestUploadDeadline)-schedule.uploadTimeout)
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxDelay)
	defer cancel()
	if request.waitForGrant(waitCtx) {
		return request, nil
	}
	if ctx.Err() != nil {
		request.releaseBytes()
		return nil, ctx.Err()
	}
	// The request keeps its position for the next slot, so studies are shed in turn. It ends if the clients do not return.
	runner.shedRequest = request
	runner.memoryExpiry = time.AfterFunc(getShedDelay(planned)+schedule.uploadTimeout, request.releaseBytes)
	return nil, overloadError{"the aggregator", pomonav1.Resource_RESOURCE_MEMORY, fmt.Errorf(
		"the round needs %d of the %d bytes for rounds in progress", runner.estimateRoundBytes(), memory.limitBytes)}
}

// getShedDelay returns the longest time until a study that has shed planned tries again.
func getShedDelay(planned plan) time.Duration {
	if planned.nextSlotStart.IsZero() {
		return maxRetryDelay
	}
	return max(time.Until(planned.nextSlotStart), 0)
}

// limitShedDelay takes the ledger's retry delay, which lasts until the next slot. A study asks earlier, in case the overload has
// ended, unless each try would read its model from the overloaded ledger.
func (runner *studyRunner) limitShedDelay(retryDelay time.Duration) time.Duration {
	if runner.cachedModelBytes == 0 {
		return retryDelay
	}
	return min(retryDelay, shedRetryDelay)
}

// shedSlot records an attempt that no client hears of, which is how the researcher learns the reason, and waits
// for the next slot.
func (runner *studyRunner) shedSlot(ctx context.Context, planned plan, shed overloadError) error {
	skippedSlotCounter.Inc()
	runner.aggregator.refusals.RecordRefusal(shedding.RoundMethod, runner.name, shed.resource)
	if attempt, err := runner.openAttempt(ctx, planned, runner.record.GetChargedSlot()); err == nil {
		runner.failAttempt(ctx, attempt, shed)
	} else {
		runner.logger.Warn("shed round was not recorded", "reason", shed.formatReason(), "error", err)
	}
	runner.confirmAbort(ctx)
	if shed.resource == pomonav1.Resource_RESOURCE_MEMORY {
		waitCtx, cancel := context.WithTimeout(ctx, getShedDelay(planned))
		defer cancel()
		runner.shedRequest.waitForGrant(waitCtx)
	}
	if runner.definition.schedule.hasShortPeriod() {
		return runner.waitBeforeRetry(ctx, planned)
	}
	return transport.Sleep(ctx, time.Until(planned.nextSlotStart))
}

// refuseTrustees explains why the trustees gave no quorum.
func refuseTrustees(cause error) error {
	if detail := apierror.GetDetail(cause); detail.GetResource() != pomonav1.Resource_RESOURCE_UNSPECIFIED {
		return overloadError{"a trustee", detail.GetResource(), cause}
	}
	return refusal{reasonNoTrusteeQuorum, cause}
}

// explainFailure returns why attempt failed with cause, and its value of attemptCounter's label.
func (runner *studyRunner) explainFailure(ctx context.Context, attempt *attempt, cause error) (refusal, string) {
	shed, isShed := errors.AsType[overloadError](cause)
	if resource := apierror.GetDetail(cause).GetResource(); !isShed && resource != pomonav1.Resource_RESOURCE_UNSPECIFIED {
		shed, isShed = overloadError{"the ledger", resource, cause}, true
	}
	if isShed {
		return refusal{shed.formatReason(), shed.cause}, resultShed
	}
	refused, isRefusal := errors.AsType[refusal](cause)
	if !isRefusal || ctx.Err() != nil {
		refused = refusal{reasonInterrupted, cause}
	}
	result := resultsByReason[refused.reason]
	if result != resultsByReason[reasonRosterRefused] && refused.reason != reasonTooManyDropouts {
		return refused, result
	}
	// The missing clients may be those whose calls this aggregator refused.
	for _, work := range runner.aggregator.refusals.ListShedWorkSince(attempt.plan.scheduledStart) {
		if work.GetMethod() != shedding.RoundMethod {
			runner.backoff.recordAbort(attempt.plan.slot)
			refused.reason += "; the aggregator is overloaded, and the bottleneck is " + apierror.FormatResource(work.Resource)
			break
		}
	}
	return refused, result
}
