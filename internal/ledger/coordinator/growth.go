package coordinator

import (
	"context"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// FetchGroupCount returns a count of decision groups that includes every group with a name. Group 0 is the first to delegate.
func (protocol *Protocol) FetchGroupCount(ctx context.Context) (int, error) {
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetStatistics{GetStatistics: &statev1.GetDecisionStatistics{}}}
	result, err := protocol.queryDecisions(ctx, sharding.MakeDecisionGroupID(0), query)
	return max(protocol.layout.GetFirstGroupCount(), int(result.DecisionGroupCount)), err
}

// queryStudyGroup follows the delegations to the study's group, without a placement or a cache.
func (protocol *Protocol) queryStudyGroup(ctx context.Context, name string, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	for groupCount := protocol.layout.GetFirstGroupCount(); ; {
		id := sharding.Layout{DecisionGroupCount: groupCount}.HashName(name)
		result, err := protocol.queryDecisions(ctx, id, query)
		if err == nil || result.DecisionGroupCount == 0 || !apierror.IsRetryable(err) {
			return result, err
		}
		owner, ownerErr := protocol.queryDecisions(ctx, id,
			&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_FindOwner{FindOwner: &statev1.FindOwner{Name: name}}})
		if groupCount = int(owner.DelegatedCount); ownerErr != nil || groupCount == 0 {
			return result, err
		}
	}
}

func makeDelegationCall(index int, command *statev1.DelegateNames) router.Call {
	return makeDecisionCall(sharding.MakeDecisionGroupID(uint32(index)),
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_DelegateNames{DelegateNames: command}})
}

// runOnGroups proposes one command to each decision group in [firstIndex, endIndex), and returns the first error.
func (protocol *Protocol) runOnGroups(ctx context.Context, firstIndex, endIndex int, makeCall func(index int) router.Call) error {
	var calls []router.Call
	for index := firstIndex; index < endIndex; index++ {
		calls = append(calls, makeCall(index))
	}
	protocol.environment.RunCalls(ctx, calls)
	if index := slices.IndexFunc(calls, func(call router.Call) bool { return call.Err != nil }); index >= 0 {
		return calls[index].Err
	}
	return nil
}

// PrepareAddedGroups tells the groups in [oldCount, groupCount) their share of the names. It returns once the archive can
// restore each of them. It can be repeated.
func (protocol *Protocol) PrepareAddedGroups(ctx context.Context, oldCount, groupCount int) error {
	return protocol.runOnGroups(ctx, oldCount, groupCount, func(index int) router.Call {
		// No group has delegated to these yet, so they have nothing to pass on.
		return makeDelegationCall(index, &statev1.DelegateNames{DecisionGroupCount: uint32(groupCount)})
	})
}

// DelegateNames makes the groups below oldCount pass new names to those up to groupCount, which a restore must be able to find
// by then. It can be repeated, and stops at the first group that fails.
func (protocol *Protocol) DelegateNames(ctx context.Context, oldCount, groupCount int) error {
	var policyVersion, manifestSequence uint64
	for index := 0; index < oldCount; {
		call := makeDelegationCall(index,
			&statev1.DelegateNames{DecisionGroupCount: uint32(groupCount), PolicyVersion: policyVersion, ManifestSequence: manifestSequence})
		err, result := protocol.runCall(ctx, call), call.Result.(*statev1.DecisionResult)
		if err == nil {
			index++
			continue
		} else if apierror.GetReason(err) != apierror.Stale {
			return err
		}
		for _, command := range []*statev1.DecisionCommand{
			{Operation: &statev1.DecisionCommand_RequirePolicies{RequirePolicies: result.RequiredPolicies}},
			{Operation: &statev1.DecisionCommand_RequireManifest{RequireManifest: &statev1.RequireManifest{Sequence: result.RequiredManifest}}},
		} {
			if err := protocol.runOnGroups(ctx, oldCount, groupCount, func(added int) router.Call {
				return makeDecisionCall(sharding.MakeDecisionGroupID(uint32(added)), command)
			}); err != nil {
				return err
			}
		}
		policyVersion, manifestSequence = max(policyVersion, result.RequiredPolicies.GetVersion()), max(manifestSequence, result.RequiredManifest)
	}
	return nil
}
