package history

import (
	"context"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// rememberKeys gives the group the keys of the newest segment that version 4 has dropped, and that it has not remembered yet.
// It passes over an object that every location has lost, because new keys depend on the archive until it has finished.
func (sealer *Sealer) rememberKeys(ctx context.Context, state *statev1.HistoryPage) (hasWorked bool, err error) {
	endPosition := decision.CountForgottenRecords(state.Sealed)
	if endPosition == 0 || !state.HasFifthVersion {
		return false, nil
	}
	store, locationCount := sealer.OpenStore(ctx)
	object, records, err := readRecordsBefore(ctx, store, state.Sealed.Roots, endPosition)
	if err != nil && len(store.Locations) == locationCount && store.isLost(ctx, object) {
		err = sealer.checkLocations(ctx, store, locationCount)
	}
	if err != nil {
		return false, err
	}
	command := &statev1.RememberKeys{FirstPosition: object.FirstPosition, EndPosition: endPosition}
	// A delegation may have fixed an earlier bound than the current one. The drop of a segment precedes every delegation, and
	// has put the bound past each of its keys whose time is not after the segment's end.
	minTimeUnixMs := min(state.Sealed.MinKeyTimeUnixMs, object.EndTimeUnixMs+1)
	for _, encoded := range records {
		record, err := decodeRecord(encoded)
		if err != nil {
			return false, err
		}
		if id := record.Outcome.GetTransaction(); id != nil && !decision.IsKeyOlder(id.Key, minTimeUnixMs) {
			command.KeyDigests = append(command.KeyDigests, decision.HashTransactionID(id))
		}
	}
	err = sealer.Propose(ctx, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RememberKeys{RememberKeys: command}})
	return err == nil, err
}

// readRecordsBefore returns the segment that has the record before endPosition, and its records up to there. With an error, it
// returns the object that it could not read.
func readRecordsBefore(ctx context.Context, store Store, roots []*statev1.HistoryObject, endPosition uint64) (*statev1.HistoryObject, [][]byte, error) {
	// The scrub repairs a damaged copy.
	state := &lookup{Reader: NewReader(func(uint32) Store { return store }, func(uint32, *statev1.HistoryObject) {}), store: store}
	for objects := roots; ; {
		object := objects[slices.IndexFunc(objects, func(object *statev1.HistoryObject) bool { return object.EndPosition >= endPosition })]
		var err error
		if object.Level == 0 {
			source, err := readObject(ctx, state, store.getID(object), object, decodeSegment)
			if err != nil {
				return object, nil, err
			}
			return object, source.records[:endPosition-object.FirstPosition], nil
		} else if objects, err = state.selectChildren(ctx, object, nil); err != nil {
			return object, nil, err
		}
	}
}

// isLost reports whether every location of the store confirms that it has no intact copy of object.
func (store Store) isLost(ctx context.Context, object *statev1.HistoryObject) (isLost bool) {
	// Only the report for object itself counts.
	_ = store.CheckTree(ctx, []*statev1.HistoryObject{object}, Check{ReportLoss: func(loss Loss) {
		isLost = isLost || loss.GetName() == store.getID(object).name
	}})
	return isLost
}
