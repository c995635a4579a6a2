package service

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// A leader's own replica shows a state that the group once had. That equals a linearizable read whose reply was delayed, which
// every caller must tolerate. So a round's step that only needs an earlier step to have happened skips the round trip to a
// quorum, which between sites takes as long as a commit. Any other answer may be outdated, and is read again.

// queryEarlierStep returns the leader's own result if hasStep accepts it, and otherwise a linearizable one.
func (service *Service) queryEarlierStep(
	ctx context.Context, group sharding.GroupID, query *statev1.DecisionQuery, hasStep func(*statev1.DecisionResult) bool,
) (*statev1.DecisionResult, error) {
	// A follower is not read, since its disk may be stalled.
	if service.router.IsLeader(group) {
		if result, err := service.router.QueryLocalDecisions(group, query); err == nil && hasStep(result) {
			return result, nil
		}
	}
	return service.router.QueryDecisions(router.WithLargeResult(ctx), group, query)
}

// readOpenAttempt may describe an attempt as open after it has ended. Its reservation then learns that from a shard or from Admit.
func (service *Service) readOpenAttempt(ctx context.Context, group sharding.GroupID, id *pomonav1.AttemptID) (*statev1.DecisionResult, error) {
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetOutcome{GetOutcome: decision.MakeAttemptSubject(id)}}
	return service.queryEarlierStep(ctx, group, query, func(result *statev1.DecisionResult) bool {
		return result.Outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_OPEN
	})
}

// readCommittedRound may give a trustee a commit whose round has since been released. A commit is final.
func (service *Service) readCommittedRound(
	ctx context.Context, group sharding.GroupID, read *statev1.GetCommittedRound,
) (*statev1.DecisionResult, error) {
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetCommittedRound{GetCommittedRound: read}}
	if read.Trustee == "" {
		return service.router.QueryDecisions(router.WithLargeResult(ctx), group, query)
	}
	return service.queryEarlierStep(ctx, group, query, func(result *statev1.DecisionResult) bool { return result.CommittedRound != nil })
}
