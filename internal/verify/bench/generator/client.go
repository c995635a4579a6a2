package generator

import (
	"context"
	"time"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// runClient takes one client through one attempt, as far as its plan says.
func (round *round) runClient(ctx context.Context, attempt *attempt, number int, joinDeadline time.Time) {
	generator, plan := round.generator, round.plans[number]
	trace := &requestTrace{round: round, attempt: attempt, isCaptured: round.mayBeReplayed(), replayCtx: ctx}
	ctx = context.WithValue(ctx, requestTraceKey{}, trace)
	member, update := round.joinAttempt(ctx, trace, number, joinDeadline)
	if update == nil {
		return
	}
	round.reachPoint(round.start, workload.TriggerAfterAdmission)
	if plan.Dropout == population.DropAfterAdmission {
		return
	}
	pending := &pendingUpload{
		requestTrace: trace,
		member:       member,
		update:       update,
		dueTime:      member.AdmissionTime + plan.TrainingDelay,
		isTruncated:  plan.Dropout == population.DropDuringUpload,
	}
	round.scheduleTask(ctx, &round.clients, pending.dueTime, func() {
		if !generator.hasHospitalCrashed(member.Hospital, member.JoinTime) {
			pending.sendUpload(ctx)
		}
	})
}

// joinAttempt fetches the model and names the client's patients. It returns a nil update if the
// client is not in the roster.
func (round *round) joinAttempt(
	ctx context.Context, trace *requestTrace, number int, joinDeadline time.Time,
) (*participant, *client.Update) {
	generator, attempt := round.generator, trace.attempt
	ctx, cancel := generator.setDeadline(ctx, round.deadline)
	defer cancel()
	// The hospital already has the announcement, so neither call needs the network.
	awaitCtx, cancelAwait := context.WithDeadline(ctx, joinDeadline)
	defer cancelAwait()
	handle, err := generator.agents[round.Clients[number]].OpenStudy(awaitCtx, round.approval)
	if generator.countError("OpenStudy", err) {
		return nil, nil
	}
	announced, err := handle.AwaitAttempt(awaitCtx)
	if generator.countError("AwaitAttempt", err) || convertAttemptID(announced.GetID()) != attempt.id {
		return nil, nil
	}
	if _, err := announced.FetchModel(ctx); generator.countError("FetchModel", err) {
		return nil, nil
	}
	member := attempt.addParticipant(number)
	update, err := announced.Join(ctx, round.namedLists[number])
	member.LastJoinTime = max(member.JoinTime, trace.lastJoinTime)
	if generator.countError("Join", err) {
		return nil, nil
	}
	if err := attempt.recordAdmission(member, update, announced.GetUploadDeadline().Sub(generator.startTime)); err != nil {
		generator.addFailure("model %d, client %s: record the admission: %v", round.Index, member.name, err)
		return nil, nil
	}
	return member, update
}
