package coordinator

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// ConfirmPriorSpend applies confirmation to every shard, and returns the first error. It can be repeated.
func (protocol *Protocol) ConfirmPriorSpend(ctx context.Context, confirmation *statev1.ConfirmPriorSpend) error {
	return protocol.runOnGroups(ctx, 0, protocol.layout.ShardCount, func(shard int) router.Call {
		return router.Call{
			GroupID: sharding.MakeShardID(uint32(shard)), Result: &statev1.ShardResult{},
			Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_ConfirmPriorSpend{ConfirmPriorSpend: confirmation}},
		}
	})
}

// moveUnrestated changes the kept token of the duplicate that move names, and then the duplicate. In that order, the duplicate's
// rows show whether an interrupted move must be repeated.
func (protocol *Protocol) moveUnrestated(ctx context.Context, move *statev1.MoveUnrestated) (err error) {
	for _, atDuplicate := range []bool{false, true} {
		if err == nil && len(move.Hospitals) > 0 {
			_, err = protocol.callKeptToken(ctx, &statev1.ShardPatient{TokenDigest: move.TokenDigest}, func(token *statev1.ShardPatient, _ []patient.Index) router.Call {
				step := proto.CloneOf(move)
				step.TokenDigest, step.AtDuplicate = token.TokenDigest, atDuplicate
				return router.Call{Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_MoveUnrestated{MoveUnrestated: step}}}
			})
		}
	}
	return err
}

// awaitDuplicate denies the kept token of a duplicate until the duplicate's hospitals have restated it.
func (protocol *Protocol) awaitDuplicate(ctx context.Context, digest []byte, duplicate *statev1.Balance) error {
	return protocol.moveUnrestated(ctx,
		&statev1.MoveUnrestated{TokenDigest: digest, DuplicateIndex: duplicate.GetPatientIndex(), Hospitals: duplicate.GetUnrestatedHospitals()})
}

// restateDuplicates ends the wait for the duplicates in result, which is that of enroll. Their kept tokens must have the values.
func (protocol *Protocol) restateDuplicates(ctx context.Context, enroll *statev1.Enroll, result *statev1.ShardResult) error {
	return runInBatches(result.RestatedPositions, func(position uint32) error {
		return protocol.moveUnrestated(ctx, &statev1.MoveUnrestated{
			TokenDigest:    enroll.TokenDigests[position*patient.DigestSize:][:patient.DigestSize],
			DuplicateIndex: result.Enrollment.PatientIndexes[position], Hospitals: []string{enroll.Hospital}, IsRestated: true,
		})
	})
}

// runInBatches calls run for every element, for maxConcurrentConversionCount at a time, and returns the first error.
func runInBatches[Element any](elements []Element, run func(Element) error) (err error) {
	for batch := range slices.Chunk(elements, maxConcurrentConversionCount) {
		errs := make([]error, len(batch))
		runInParallel(len(batch), func(index int) { errs[index] = run(batch[index]) })
		err = cmp.Or(err, cmp.Or(errs...))
	}
	return err
}

func (protocol *Protocol) readMigrationProgress(ctx context.Context, shard uint32) (*statev1.MigrationProgress, error) {
	query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetMigrationProgress{GetMigrationProgress: &statev1.GetMigrationProgress{}}}
	result := &statev1.ShardResult{}
	err := protocol.runCall(ctx, router.Call{GroupID: sharding.MakeShardID(shard), IsQuery: true, Request: query, Result: result})
	return result.MigrationProgress, err
}

func areDuplicatesMoved(progress *statev1.MigrationProgress) bool {
	return progress.GetHasFifthVersion() && len(progress.UnrestatedDuplicateDigests) == 0
}

// MoveUnrestatedDuplicates completes a shard's entry into version 5. It frees the patients whom version 1 cannot have enrolled,
// runs [Protocol.awaitDuplicate] for the earlier merges and, once every shard has done that, frees the other kept tokens. Call it
// again until isFinished is true.
func (protocol *Protocol) MoveUnrestatedDuplicates(ctx context.Context, shard uint32) (isFinished bool, err error) {
	progress, err := protocol.readMigrationProgress(ctx, shard)
	if err == nil && (progress.GetHasUncheckedMerges() || len(progress.GetUnrestatedPolicyIds()) > 0) {
		if err = protocol.clearLaterPolicies(ctx, shard, progress); err == nil {
			progress, err = protocol.readMigrationProgress(ctx, shard)
		}
	}
	for err == nil && len(progress.GetUnrestatedDuplicateDigests()) > 0 {
		err = runInBatches(slices.Collect(slices.Chunk(progress.UnrestatedDuplicateDigests, patient.DigestSize)), func(digest []byte) error {
			token, err := protocol.readToken(ctx, shard, &statev1.GetBalance{TokenDigest: digest})
			return cmp.Or(err, protocol.awaitDuplicate(ctx, digest, token.balance))
		})
		if err == nil {
			progress, err = protocol.readMigrationProgress(ctx, shard)
		}
	}
	if err != nil || !progress.GetHasUncheckedMerges() {
		return err == nil && areDuplicatesMoved(progress), err
	}
	for otherShard := range uint32(protocol.layout.ShardCount) {
		if progress, err = protocol.readMigrationProgress(ctx, otherShard); err != nil || !areDuplicatesMoved(progress) {
			return false, err
		}
	}
	err = protocol.clearUnrestated(ctx, shard, &statev1.ClearUnrestated{AreDuplicatesMoved: true})
	return err == nil, err
}

// clearLaterPolicies uses that only a policy of version 1 has no initial ceiling in the catalog. A ledger without such a policy
// has no duplicate to move, so its kept tokens wait for no other shard.
func (protocol *Protocol) clearLaterPolicies(ctx context.Context, shard uint32, progress *statev1.MigrationProgress) error {
	query := &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_ListPolicies{ListPolicies: &pomonav1.ListPoliciesRequest{}}}
	result := &statev1.CatalogResult{}
	if err := protocol.runCall(ctx, router.Call{GroupID: sharding.Catalog, IsQuery: true, Request: query, Result: result}); err != nil {
		return err
	}
	isOfFirstVersion := func(policy *pomonav1.Policy) bool { return policy.InitialMaxAllowanceShare == 0 }
	command := &statev1.ClearUnrestated{AreDuplicatesMoved: len(result.Policies) > 0 && !slices.ContainsFunc(result.Policies, isOfFirstVersion)}
	for _, policy := range result.Policies {
		if !isOfFirstVersion(policy) && slices.Contains(progress.UnrestatedPolicyIds, policy.Id) {
			command.LaterPolicyIds = append(command.LaterPolicyIds, policy.Id)
		}
	}
	if !command.AreDuplicatesMoved && len(command.LaterPolicyIds) == 0 {
		return nil
	}
	return protocol.clearUnrestated(ctx, shard, command)
}

func (protocol *Protocol) clearUnrestated(ctx context.Context, shard uint32, command *statev1.ClearUnrestated) error {
	return protocol.runCall(ctx, router.Call{
		GroupID: sharding.MakeShardID(shard), Result: &statev1.ShardResult{},
		Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_ClearUnrestated{ClearUnrestated: command}},
	})
}

// withholdUnrestated shows the remainder of a person who awaits a restatement as reserved, because it may be spent already.
func (token tokenBudget) withholdUnrestated() *pomonav1.GetBudgetResponse {
	if len(token.balance.GetUnrestatedHospitals()) > 0 {
		token.PriorSpendUnrestated, token.ReservedUnits, token.RemainingUnits = true, token.ReservedUnits+token.RemainingUnits, 0
	}
	return token.GetBudgetResponse
}
