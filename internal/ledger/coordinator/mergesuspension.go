package coordinator

import (
	"bytes"
	"context"
	"errors"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// readNamedTokens returns the kept token of merge, and its duplicate.
func (protocol *Protocol) readNamedTokens(ctx context.Context, merge *statev1.RecordMerge) (named [2]tokenBudget, err error) {
	for position, digest := range [][]byte{merge.KeptDigest, merge.DuplicateDigest} {
		named[position], err = protocol.readToken(ctx, protocol.findShard(digest), &statev1.GetBalance{TokenDigest: digest})
		if apierror.GetReason(err) == apierror.UnknownPatient {
			field := []string{"kept_token", "duplicate_token"}[position]
			return named, apierror.New(apierror.UnknownPatient, "%s names no enrolled patient", field)
		} else if err != nil {
			return named, err
		}
	}
	return named, nil
}

// suspendPerson performs steps 2 and 3 of a merge. The shard of each duplicate writes an access record with that token
// and the kept one. named is the result of [Protocol.readNamedTokens].
func (protocol *Protocol) suspendPerson(
	ctx context.Context, person *statev1.PersonRecord, merge *statev1.RecordMerge, named [2]tokenBudget,
) error {
	for position, suspension := range budget.ListMergeSuspensions(person) {
		if position == 0 {
			// A read of the duplicate's own duplicates no longer passes through it once they name the kept token.
			suspension.ConsentWithdrawn = named[1].ConsentWithdrawn
		} else {
			suspension.Caller, suspension.PatientIndexes = merge.Caller, []patient.Index{named[0].balance.PatientIndex}
			suspension.NamedDuplicate = bytes.Equal(suspension.TokenDigest, merge.DuplicateDigest)
		}
		if err := protocol.proposeMergeUpdate(ctx, suspension); err != nil {
			return err
		}
	}
	return nil
}

func (protocol *Protocol) confirmMerge(ctx context.Context, merge *statev1.RecordMerge) error {
	confirmation := &statev1.ConfirmMerge{DuplicateDigest: merge.DuplicateDigest}
	command := &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_ConfirmMerge{ConfirmMerge: confirmation}}
	return protocol.runCall(ctx, router.Call{GroupID: sharding.Catalog, Request: command, Result: &statev1.CatalogResult{}})
}

// SuspendUnconfirmedMerges denies the tokens of each merge whose call ended after the catalog's step. It finishes no merge.
func (protocol *Protocol) SuspendUnconfirmedMerges(ctx context.Context) error {
	listing := &statev1.CatalogQuery_ListUnconfirmedMerges{ListUnconfirmedMerges: &statev1.ListUnconfirmedMerges{}}
	result := &statev1.CatalogResult{}
	call := router.Call{GroupID: sharding.Catalog, IsQuery: true, Request: &statev1.CatalogQuery{Operation: listing}, Result: result}
	if err := protocol.runCall(ctx, call); err != nil {
		return err
	}
	errs := make([]error, len(result.UnconfirmedMerges))
	runInParallel(len(errs), func(index int) { errs[index] = protocol.suspendRecordedMerge(ctx, result.UnconfirmedMerges[index]) })
	return errors.Join(errs...)
}

func (protocol *Protocol) suspendRecordedMerge(ctx context.Context, merge *statev1.RecordMerge) error {
	person, err := protocol.getPerson(ctx, merge.DuplicateDigest)
	if err != nil {
		return err
	}
	named, err := protocol.readNamedTokens(ctx, merge)
	if err == nil {
		err = protocol.suspendPerson(ctx, person, merge, named)
	}
	// Only a restore loses a token, and it suspends the tokens of every recorded merge itself.
	if err != nil && apierror.GetReason(err) != apierror.UnknownPatient {
		return err
	}
	return protocol.confirmMerge(ctx, merge)
}
