package coordinator

import (
	"context"
	"errors"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// BindMergedCeilings gives each kept token the policies of its duplicates, which a merge of cluster version 2 did not
// store. It resumes at the catalog's cursor, changes no amount and finishes no merge.
func (protocol *Protocol) BindMergedCeilings(ctx context.Context) error {
	listing := &statev1.CatalogQuery_ListUncheckedPersons{ListUncheckedPersons: &statev1.ListUncheckedPersons{}}
	for {
		result := &statev1.CatalogResult{}
		call := router.Call{GroupID: sharding.Catalog, IsQuery: true, Request: &statev1.CatalogQuery{Operation: listing}, Result: result}
		if err := protocol.runCall(ctx, call); err != nil || len(result.UncheckedPersons) == 0 {
			return err
		}
		persons := result.UncheckedPersons
		errs := make([]error, len(persons))
		runInParallel(len(persons), func(index int) { errs[index] = protocol.bindPersonCeilings(ctx, persons[index]) })
		if err := errors.Join(errs...); err != nil {
			return err
		}
		advance := &statev1.AdvanceCeilingCursor{KeptDigest: persons[len(persons)-1].TokenDigests[0]}
		command := &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_AdvanceCeilingCursor{AdvanceCeilingCursor: advance}}
		if err := protocol.runCall(ctx, router.Call{GroupID: sharding.Catalog, Request: command, Result: &statev1.CatalogResult{}}); err != nil {
			return err
		}
	}
}

func (protocol *Protocol) bindPersonCeilings(ctx context.Context, person *statev1.PersonRecord) error {
	var kept *statev1.Balance
	var policyIDs []uint32
	for position, digest := range person.TokenDigests {
		query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetBalance{GetBalance: &statev1.GetBalance{TokenDigest: digest}}}
		result := &statev1.ShardResult{}
		call := router.Call{GroupID: sharding.MakeShardID(protocol.findShard(digest)), IsQuery: true, Request: query, Result: result}
		// A token that a restore has lost has no balance.
		if err := protocol.runCall(ctx, call); err != nil && apierror.GetReason(err) != apierror.UnknownPatient {
			return err
		}
		switch balance := result.Balance; {
		case position == 0 && balance.GetMerge() == nil:
			// The merge has not reached the kept token, and its last step will name the policies.
			return nil
		case position == 0:
			kept = balance
		case balance != nil && balance.Policy.Id != kept.Policy.Id && !slices.Contains(policyIDs, balance.Policy.Id):
			policyIDs = append(policyIDs, balance.Policy.Id)
		}
	}
	if len(policyIDs) == 0 {
		return nil
	}
	// An unfinished state with the stored token_count leaves the stored state unchanged.
	return protocol.proposeMergeUpdate(ctx, &statev1.UpdateMerge{
		TokenDigest: person.TokenDigests[0], State: &statev1.MergeState{TokenCount: kept.Merge.TokenCount}, DuplicatePolicyIds: policyIDs,
	})
}
