package service

import (
	"context"
	"fmt"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// describeRound returns the study's round in slot, for admission.
func (definition *studyDefinition) describeRound(slot uint64) admission.Round {
	period := definition.GetPeriod().AsDuration()
	return admission.Round{
		Study:         definition.GetName(),
		Group:         definition.group,
		Slot:          slot,
		Period:        period,
		NextSlotDelay: min(time.Until(definition.GetStartTime().AsTime().Add(time.Duration(slot)*period)), period),
		// A round carries a sum and a model.
		EstimatedCost: 2*roundCallCost + 2*float64(definition.countWeightBytes())/requestBytesPerCost,
	}
}

// getCurrentSlot counts periods from 1. It returns zero for a study without a period.
func (definition *studyDefinition) getCurrentSlot() uint64 {
	period := definition.GetPeriod().AsDuration()
	if period == 0 {
		return 0
	}
	return uint64(max(time.Since(definition.GetStartTime().AsTime()), 0)/period) + 1
}

// openOrShedAttempt proposes open, unless the round is shed. The first of a study's consecutive shed slots is recorded as
// an attempt that is aborted before any client hears of it, which is how its researcher learns the reason.
func (service *Service) openOrShedAttempt(
	ctx context.Context, study *studyDefinition, open *statev1.OpenAttempt,
) (*statev1.DecisionResult, error) {
	round := study.describeRound(open.Request.Slot)
	refusal := service.admission.FindRefusal(round)
	if refusal == nil && service.router.IsLeader(study.group) {
		refusal = service.admission.ShedAgain(round)
	}
	if refusal != nil {
		return &statev1.DecisionResult{}, apierror.FromDetail(refusal)
	}
	command := &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_OpenAttempt{OpenAttempt: open}}
	opened, err := service.router.ProposeDecision(ctx, study.group, command)
	if err != nil {
		return opened, err
	}
	// An aggregator repeats a slow call at a second node. Only the call that created the attempt decides, or the
	// second node could abort a round that the first has admitted. The repetition passes through the log again, so
	// that its response does not precede that decision.
	if opened.GetOutcome().GetOpenTimeUnixMs() != open.WallTimeUnixMs {
		return service.router.ProposeDecision(ctx, study.group, command)
	}
	round.Attempt = opened.OpenedAttempt.GetAttempt().GetAttempt()
	if refusal = service.admission.AdmitRound(round); refusal == nil {
		return opened, nil
	}
	command = &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_Abort{Abort: &statev1.Abort{
		Subject: decision.MakeAttemptSubject(opened.OpenedAttempt.GetAttempt()),
		Reason: fmt.Sprintf("the ledger is overloaded and shed the round; the bottleneck is %s",
			apierror.FormatResource(refusal.Resource)),
	}}}
	// If this fails, the attempt holds nothing, and the next attempt or its deadline ends it.
	_, _ = service.router.ProposeDecision(ctx, study.group, command)
	return &statev1.DecisionResult{}, apierror.FromDetail(refusal)
}
