package budget

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A shard's snapshot can have the charge of a direct transaction whose opening no archived log has. A restore must then refuse
// the key, so the shard keeps its digest until a later Settle says that the decision is archived. That takes about a second,
// and most rows are deleted before any flush.
//
//	"k" decision group and end position, as in a hold key:8   ChargedKeysRecord
var chargedKeysCodec = statestore.NewMessageCodec('k', statestore.AppendIntegerKey, makeChargedKeysKey)

func makeChargedKeysKey(row *statev1.ChargedKeysRecord) uint64 {
	return makeHoldKey(row.DecisionGroup, row.EndPosition)
}

// updateChargedKeys precedes the settlement of decisions, which are the valid ones of command that end at endPosition.
func (shard *Shard) updateChargedKeys(command *statev1.Settle, decisions []*statev1.ShardDecision, endPosition uint64) {
	if command.ArchivedPosition == nil {
		return
	}
	added := &statev1.ChargedKeysRecord{DecisionGroup: command.DecisionGroup, EndPosition: endPosition}
	for _, decision := range decisions {
		if held := shard.holds.Get(makeHoldKey(command.DecisionGroup, decision.Sequence)); len(decision.CostUnits) > 0 && held != nil &&
			len(held.record.TransactionDigest) == TransactionDigestSize {
			added.Sequences, added.Digests = append(added.Sequences, decision.Sequence), append(added.Digests, held.record.TransactionDigest...)
		}
	}
	if len(added.Sequences) > 0 {
		shard.chargedKeys.Set(makeChargedKeysKey(added), added)
	}
	shard.deleteChargedKeys(func(row *statev1.ChargedKeysRecord) bool {
		return row.DecisionGroup == command.DecisionGroup && row.EndPosition <= *command.ArchivedPosition
	})
}

func (shard *Shard) deleteChargedKeys(matches func(*statev1.ChargedKeysRecord) bool) {
	for _, row := range shard.chargedKeys.Select(matches) {
		shard.chargedKeys.Delete(makeChargedKeysKey(row))
	}
}

// visitChargedKeys calls visit for each digest that the shard keeps.
func (shard *Shard) visitChargedKeys(visit func(id *statev1.HoldID, digest []byte)) {
	for _, row := range shard.chargedKeys.SelectAll() {
		for offset, sequence := range row.Sequences {
			visit(&statev1.HoldID{DecisionGroup: row.DecisionGroup, Sequence: sequence}, row.Digests[offset*TransactionDigestSize:][:TransactionDigestSize])
		}
	}
}
