package generator

import (
	"context"
	"time"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// runClient takes one client through one attempt, as far as its plan says.
func (round *round) runClient(ctx context.Context, attempt *attempt, number int, joinDeadline time.Time) {
	generator, plan := round.generator, round.plans[number]
	trace := &requestTrace{round: round, attempt: attempt, isCaptured: round.mayBeReplayed(), replayCtx: ctx}
	trace.isSilent = plan.Dropout == population.DropAfterAdmission
	ctx = context.WithValue(ctx, requestTraceKey{}, trace)
	member, update := round.joinAttempt(ctx, trace, number, joinDeadline)
	if update == nil {
		return
	}
	round.reachPoint(round.start, workload.TriggerAfterAdmission)
	if trace.isSilent {
		return
	}
	pending := &pendingUpload{
		requestTrace:     trace,
		member:           member,
		update:           update,
		dueTime:          member.AdmissionTime + plan.TrainingDelay,
		isTruncated:      plan.Dropout == population.DropDuringUpload,
		hasFixedSendTime: !round.selectTiming(number).SendImmediately,
	}
	scheduleUpload := func() {
		round.scheduleTask(ctx, &round.clients, pending.dueTime, func() {
			if !generator.hasHospitalCrashed(member.Hospital, member.JoinTime) {
				pending.sendUpload(ctx)
			}
		})
	}
	if !pending.hasFixedSendTime {
		scheduleUpload()
		return
	}
	// The update takes no result from dueTime on, and holds a whole vector once it has one.
	round.scheduleTask(ctx, &round.clients, pending.dueTime-history.MaxSchedulingLag, func() {
		if !generator.countError("AddClippedSum", round.addSignal(update, &member.Client)) {
			scheduleUpload()
		}
	})
}

// selectTiming returns what a client declares. A straggler does not know that it is one, and sends however late it is.
func (round *round) selectTiming(number int) client.Timing {
	delay, maxUsualDelay := round.plans[number].TrainingDelay, round.GetPeriodFraction(population.MaxUsualTrainingFraction)
	if round.generator.HasFixedSendTimes && delay <= maxUsualDelay {
		return client.Timing{TrainingTime: delay}
	}
	return client.Timing{TrainingTime: maxUsualDelay, SendImmediately: true}
}

// joinAttempt names the client's patients, and downloads the model meanwhile. It returns a nil update if the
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
	timing := round.selectTiming(number)
	if generator.countError("OpenStudy", err) || generator.countError("SetTiming", handle.SetTiming(timing)) {
		return nil, nil
	}
	announced, err := handle.AwaitAttempt(awaitCtx)
	if generator.countError("AwaitAttempt", err) || convertAttemptID(announced.GetID()) != attempt.id {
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
	member.OverdueTime = member.AdmissionTime + agent.Timing(timing).ComputeMaxSendDelay(timing.TrainingTime, round.ParameterCount) +
		roundwire.GracePeriod
	return member, update
}
