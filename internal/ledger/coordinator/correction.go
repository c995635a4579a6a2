package coordinator

import (
	"context"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// GetPriorSpend returns the entries of the person who has the token of reference.
func (protocol *Protocol) GetPriorSpend(ctx context.Context, reference *statev1.ShardPatient) (*pomonav1.PersonPriorSpend, error) {
	return protocol.callKeptToken(ctx, reference, func(token *statev1.ShardPatient, _ []patient.Index) router.Call {
		return router.Call{IsQuery: true, Request: &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetPriorSpend{GetPriorSpend: token}}}
	})
}

// RecordPriorSpendRead writes the access record of a [Protocol.GetPriorSpend] by caller.
func (protocol *Protocol) RecordPriorSpendRead(ctx context.Context, reference *statev1.ShardPatient, caller *statev1.Caller) error {
	_, err := protocol.callKeptToken(ctx, reference, func(token *statev1.ShardPatient, _ []patient.Index) router.Call {
		read := &statev1.RecordStatementRead{Person: token, Caller: caller}
		return router.Call{Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_RecordStatementRead{RecordStatementRead: read}}}
	})
	return err
}

// CorrectPriorSpend applies correction to the person who has the token that it names, and returns the resulting entries.
func (protocol *Protocol) CorrectPriorSpend(ctx context.Context, correction *statev1.CorrectPriorSpend) (*pomonav1.PersonPriorSpend, error) {
	return protocol.callKeptToken(ctx, correction.Patient, func(token *statev1.ShardPatient, namedIndexes []patient.Index) router.Call {
		addressed := proto.CloneOf(correction)
		addressed.Patient, addressed.NamedIndexes = token, namedIndexes
		return router.Call{Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_CorrectPriorSpend{CorrectPriorSpend: addressed}}}
	})
}

// callKeptToken sends a call to the shard of token and, while that is a duplicate, to the shard of its kept token.
// makeCall also receives the indexes that the duplicates' shards have forwarded.
func (protocol *Protocol) callKeptToken(
	ctx context.Context, token *statev1.ShardPatient, makeCall func(*statev1.ShardPatient, []patient.Index) router.Call,
) (*pomonav1.PersonPriorSpend, error) {
	var namedIndexes []patient.Index
	for {
		shard := patient.GetShard(token.PatientIndex)
		if len(token.TokenDigest) > 0 {
			shard = protocol.findShard(token.TokenDigest)
		}
		call, result := makeCall(token, namedIndexes), &statev1.ShardResult{}
		call.GroupID, call.Result = sharding.MakeShardID(shard), result
		if err := protocol.runCall(ctx, call); err != nil || len(result.KeptDigests) == 0 {
			return result.PriorSpend, err
		}
		token, namedIndexes = &statev1.ShardPatient{TokenDigest: result.KeptDigests}, append(namedIndexes, result.ForwardedNamedIndexes...)
	}
}
