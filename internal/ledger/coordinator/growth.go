package coordinator

import (
	"cmp"
	"context"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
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

// fetchStudies reads the studies together, and follows the delegations to their groups without a placement or a cache. The
// result lacks each study that does not exist.
func (protocol *Protocol) fetchStudies(ctx context.Context, names []string) (map[string]*pomonav1.Study, error) {
	studiesByName, groupCountsByName := map[string]*pomonav1.Study{}, map[string]int{}
	makeCall := func(name string, query *statev1.DecisionQuery) router.Call {
		layout := sharding.Layout{DecisionGroupCount: cmp.Or(groupCountsByName[name], protocol.layout.GetFirstGroupCount())}
		return router.Call{GroupID: layout.HashName(name), IsQuery: true, Request: query, Result: &statev1.DecisionResult{}}
	}
	for len(names) > 0 {
		var reads, searches []router.Call
		for _, name := range names {
			operation := &statev1.DecisionQuery_GetStudy{GetStudy: &pomonav1.GetStudyRequest{Study: name}}
			reads = append(reads, makeCall(name, &statev1.DecisionQuery{Operation: operation}))
		}
		protocol.environment.RunCalls(ctx, reads)
		var delegatedNames []string
		var readErrors []error
		for index, read := range reads {
			switch name, result := names[index], read.Result.(*statev1.DecisionResult); {
			case read.Err == nil:
				studiesByName[name] = result.Studies[0]
			case apierror.GetReason(read.Err) == apierror.NotFound:
			case result.DecisionGroupCount == 0 || !apierror.IsRetryable(read.Err):
				return nil, read.Err
			default:
				operation := &statev1.DecisionQuery_FindOwner{FindOwner: &statev1.FindOwner{Name: name}}
				searches = append(searches, makeCall(name, &statev1.DecisionQuery{Operation: operation}))
				delegatedNames, readErrors = append(delegatedNames, name), append(readErrors, read.Err)
			}
		}
		if len(searches) > 0 {
			protocol.environment.RunCalls(ctx, searches)
		}
		for index, search := range searches {
			groupCount := int(search.Result.(*statev1.DecisionResult).DelegatedCount)
			if search.Err != nil || groupCount == 0 {
				return nil, readErrors[index]
			}
			groupCountsByName[delegatedNames[index]] = groupCount
		}
		names = delegatedNames
	}
	return studiesByName, nil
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
