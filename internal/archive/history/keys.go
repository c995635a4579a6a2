package history

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// rememberKeys gives the group the keys of the newest segment that version 4 has dropped, and that it has not remembered yet.
func (sealer *Sealer) rememberKeys(ctx context.Context, state *statev1.HistoryPage) (hasWorked bool, err error) {
	endPosition := decision.CountForgottenRecords(state.Sealed)
	if endPosition == 0 || !state.HasFifthVersion {
		return false, nil
	}
	store, _ := sealer.OpenStore(ctx)
	// The scrub repairs a damaged copy.
	reader := NewReader(func(uint32) Store { return store }, func(uint32, *statev1.HistoryObject) {})
	source, err := (&lookup{Reader: reader, store: store, sealed: state.Sealed}).readSegmentAt(ctx, endPosition-1)
	if err != nil {
		return false, err
	}
	command := &statev1.RememberKeys{FirstPosition: source.firstPosition, EndPosition: endPosition}
	for _, encoded := range source.records[:command.EndPosition-command.FirstPosition] {
		record, err := decodeRecord(encoded)
		if err != nil {
			return false, err
		}
		if id := record.Outcome.GetTransaction(); id != nil && !decision.IsKeyOlder(id.Key, state.Sealed.MinKeyTimeUnixMs) {
			command.KeyDigests = append(command.KeyDigests, decision.HashTransactionID(id))
		}
	}
	err = sealer.Propose(ctx, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RememberKeys{RememberKeys: command}})
	return err == nil, err
}
