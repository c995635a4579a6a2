package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	// A lookup decodes a whole segment for one record, and each object has an encryption header of 2 kB.
	maxSegmentRecordCount = 8192
	// These end a segment early. A segment's last record may exceed them.
	maxSegmentAuditBytes  = 8 << 20
	maxSegmentAccessBytes = 2 << 20
	// maxLevel gives a root at most 537M records, so that merging one takes minutes.
	maxLevel = 4
	// RequiredCopyCount is the number of locations from which a record is read back before the replicas drop it.
	RequiredCopyCount = 2
)

// QueryFunc queries a decision group. Its error includes the group's rejection.
type QueryFunc func(context.Context, *statev1.DecisionQuery) (*statev1.DecisionResult, error)

// Window says which records a group's replicas keep: the newest RecordCount, and all that are younger than MinAge.
type Window struct {
	RecordCount uint64
	MinAge      time.Duration
}

// Sealer moves one decision group's history to the archive. Each step starts from the group's state, and
// ends with a command. So it can stop at any time, and two sealers of one group cannot harm each other.
type Sealer struct {
	// Query may read any replica.
	Query   QueryFunc
	Propose func(context.Context, *statev1.DecisionCommand) error
	// OpenStore returns the locations in which a write counts now, and the number of all of the archive's locations.
	OpenStore func(context.Context) (store Store, locationCount int)
	Window    Window

	// oldest is the segment that was last found to be in the window. It saves reading its indexes at every step.
	oldest *statev1.HistoryObject
	// Every shard has settled the first settledCount records. It will have settled those of awaited once it has confirmed
	// the decisions that were queued then.
	settledCount uint64
	awaited      *statev1.HistoryPage
}

// advanceSettledCount takes the group's current state. A record and its decisions are added by one command, so the
// decisions of a state's records are confirmed, or in that state's queues.
func (sealer *Sealer) advanceSettledCount(state *statev1.HistoryPage) {
	isUnconfirmed := func(awaited *statev1.QueueRange) bool {
		return slices.ContainsFunc(state.Queues, func(current *statev1.QueueRange) bool {
			return current.Shard == awaited.Shard && current.FirstPosition < awaited.EndPosition
		})
	}
	if len(state.Queues) == 0 {
		sealer.settledCount, sealer.awaited = state.RecordCount, state
	} else if !slices.ContainsFunc(sealer.awaited.GetQueues(), isUnconfirmed) {
		sealer.settledCount, sealer.awaited = sealer.awaited.GetRecordCount(), state
	}
}

// getSegmentRecordCount keeps the unsealed records within half of the window, so that they never delay a drop.
func (sealer *Sealer) getSegmentRecordCount() uint64 {
	return min(max(sealer.Window.RecordCount/(2*fanOut), 1), maxSegmentRecordCount)
}

// RunStep does a bounded amount of the work that is due at now, and reports whether there was any.
func (sealer *Sealer) RunStep(ctx context.Context, now time.Time) (hasWorked bool, err error) {
	state, err := sealer.readPage(ctx, &statev1.ReadHistory{})
	if err != nil {
		return false, err
	}
	sealer.advanceSettledCount(state)
	// A failure to drop must not stop the sealing, on which quick lookups depend.
	hasRemembered, rememberErr := sealer.rememberKeys(ctx, state)
	hasDropped, dropErr := sealer.dropRecords(ctx, state, now)
	hasWorked, dropErr = hasRemembered || hasDropped, errors.Join(rememberErr, dropErr)
	roots, end := state.Sealed.GetRoots(), decision.GetSealedEnd(state.Sealed)
	var build func(*treeWriter) (*statev1.HistoryObject, error)
	switch {
	case len(roots) >= fanOut && end.Level < maxLevel && roots[len(roots)-fanOut].Level == end.Level:
		build = func(writer *treeWriter) (*statev1.HistoryObject, error) {
			return writer.mergeIndexes(ctx, roots[len(roots)-fanOut:])
		}
	case state.RecordCount-end.EndPosition >= fanOut*sealer.getSegmentRecordCount():
		build = func(writer *treeWriter) (*statev1.HistoryObject, error) {
			return sealer.sealRecords(ctx, writer, state, now)
		}
	default:
		return hasWorked, dropErr
	}
	// A root is the only way to the records below it, some of which may be dropped. So it needs as many copies as they do.
	store, locationCount := sealer.OpenStore(ctx)
	writer := &treeWriter{store, max(1, min(locationCount, RequiredCopyCount))}
	var root *statev1.HistoryObject
	if err = sealer.checkLocations(ctx, store, writer.minCount); err == nil {
		root, err = build(writer)
	}
	if err == nil {
		err = sealer.checkLocations(ctx, writer.store, writer.minCount)
	}
	if err == nil {
		seal := &statev1.DecisionCommand_SealHistory{SealHistory: &statev1.SealHistory{Root: root}}
		err = sealer.Propose(ctx, &statev1.DecisionCommand{Operation: seal})
	}
	return hasWorked || err == nil, errors.Join(dropErr, err)
}

// checkLocations fails unless minCount of the locations of used still count. One that has lost its mount meanwhile
// returns what was written, from another disk.
func (sealer *Sealer) checkLocations(ctx context.Context, used Store, minCount int) error {
	current, _ := sealer.OpenStore(ctx)
	count := 0
	for _, location := range current.Locations {
		if slices.ContainsFunc(used.Locations, func(other archive.Location) bool { return other.Name == location.Name }) {
			count++
		}
	}
	if count < minCount {
		return fmt.Errorf("%d locations of the archive work, expected %d", count, minCount)
	}
	return nil
}

func (sealer *Sealer) readPage(ctx context.Context, query *statev1.ReadHistory) (*statev1.HistoryPage, error) {
	result, err := sealer.Query(ctx, &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ReadHistory{ReadHistory: query}})
	return result.GetHistoryPage(), cmp.Or(err, ctx.Err())
}

// sealRecords writes the next segments, and their index.
func (sealer *Sealer) sealRecords(ctx context.Context, writer *treeWriter, state *statev1.HistoryPage, now time.Time) (*statev1.HistoryObject, error) {
	var children []*statev1.HistoryObject
	var streams []termStream
	for previous := decision.GetSealedEnd(state.Sealed); len(children) < fanOut; previous = children[len(children)-1] {
		object := &statev1.HistoryObject{FirstPosition: previous.EndPosition, FirstSequence: previous.EndSequence}
		next, err := sealer.readSegment(ctx, object, state.FloorSequence)
		if err != nil {
			return nil, err
		}
		terms, latestTimeUnixMs, err := next.listTerms()
		if err != nil {
			return nil, err
		}
		// A record from a clock that was ahead would otherwise stay on the replicas until that time.
		object.EndTimeUnixMs = min(latestTimeUnixMs, now.UnixMilli())
		if err := writer.writeSegment(ctx, object, next); err != nil {
			return nil, err
		}
		children, streams = append(children, object), append(streams, termStream{terms: terms})
	}
	return writer.writeIndex(ctx, children, streams)
}

// readSegment returns the records that follow the start of object, and sets its end. The result depends only on the
// records and on floorSequence, so a repeated attempt usually writes the same objects.
func (sealer *Sealer) readSegment(ctx context.Context, object *statev1.HistoryObject, floorSequence uint64) (*segment, error) {
	next, sizeBytes := &segment{firstPosition: object.FirstPosition}, 0
	query := &statev1.ReadHistory{FirstPosition: object.FirstPosition, EndPosition: object.FirstPosition + sealer.getSegmentRecordCount()}
	for query.FirstPosition < query.EndPosition && sizeBytes < maxSegmentAuditBytes {
		page, err := sealer.readPage(ctx, query)
		if err != nil {
			return nil, err
		} else if len(page.Records) == 0 {
			return nil, fmt.Errorf("the replica has no record at position %d", query.FirstPosition)
		}
		for _, record := range page.Records {
			next.records, sizeBytes = append(next.records, record), sizeBytes+len(record)
		}
		query.FirstPosition += uint64(len(page.Records))
	}
	first, err := decodeRecord(next.records[0])
	if err != nil {
		return nil, err
	}
	next.previousSHA256, object.EndPosition = first.PreviousSha256, query.FirstPosition
	if err := sealer.readAccessRecords(ctx, object, next, floorSequence); err != nil {
		return nil, err
	}
	next.records = next.records[:object.EndPosition-object.FirstPosition]
	return next, nil
}

// readAccessRecords ends at the first access record whose audit record follows object. If the segment is full before
// that, it moves the end of object back, so that the access records do not fall behind.
func (sealer *Sealer) readAccessRecords(ctx context.Context, object *statev1.HistoryObject, next *segment, floorSequence uint64) error {
	neededPosition, sizeBytes := object.FirstPosition, 0
	for query := (&statev1.ReadHistory{FirstSequence: object.FirstSequence, EndSequence: floorSequence}); ; {
		page, err := sealer.readPage(ctx, query)
		if err != nil || len(page.Sequences) == 0 {
			object.EndSequence = floorSequence
			return err
		}
		for offset, encoded := range page.AccessRecords {
			var record statev1.TransactionAccessRecord
			if err := record.UnmarshalVT(encoded); err != nil {
				return err
			}
			if object.EndSequence = page.Sequences[offset]; sizeBytes >= maxSegmentAccessBytes {
				object.EndPosition = neededPosition
				return nil
			} else if record.HistoryPosition >= object.EndPosition {
				return nil
			}
			next.sequences, next.accessRecords = append(next.sequences, page.Sequences[offset]), append(next.accessRecords, encoded)
			neededPosition, sizeBytes = max(neededPosition, record.HistoryPosition+1), sizeBytes+len(encoded)
		}
		query.FirstSequence = object.EndSequence + 1
	}
}

// dropRecords drops up to fanOut of the oldest segments that have left the window. A record stays in the window until
// every shard has settled it, because a shard releases a hold when another transaction has the same key.
func (sealer *Sealer) dropRecords(ctx context.Context, state *statev1.HistoryPage, now time.Time) (hasDropped bool, err error) {
	dropped := &statev1.DropHistory{EndPosition: state.Sealed.GetDroppedPosition(), EndSequence: state.Sealed.GetDroppedSequence()}
	// A key's clock may be ahead by half of the window's age, and no key of the other half is refused.
	dropped.MaxKeyTimeUnixMs = now.Add(-sealer.Window.MinAge / 2).UnixMilli()
	isStored := func(object *statev1.HistoryObject) bool {
		return object.EndPosition > dropped.EndPosition || object.EndSequence > dropped.EndSequence
	}
	isInWindow := func(object *statev1.HistoryObject) bool {
		return object.EndPosition > sealer.settledCount ||
			state.RecordCount-object.EndPosition < sealer.Window.RecordCount || object.EndTimeUnixMs > now.Add(-sealer.Window.MinAge).UnixMilli()
	}
	for range fanOut {
		roots := state.Sealed.GetRoots()
		if !slices.ContainsFunc(roots, isStored) || sealer.oldest != nil && isStored(sealer.oldest) && isInWindow(sealer.oldest) ||
			state.RecordCount-dropped.EndPosition < sealer.Window.RecordCount+sealer.getSegmentRecordCount() {
			break
		}
		store, locationCount := sealer.OpenStore(ctx)
		if locationCount < RequiredCopyCount {
			break
		}
		// Every object on the way to the segment must be intact in the same two locations.
		root := roots[slices.IndexFunc(roots, isStored)]
		object := root
		for object.Level > 0 {
			content, err := store.readRequiredCopies(ctx, object)
			if err != nil {
				return hasDropped, err
			}
			index, err := decodeCopy(store.getID(object), content, decodeIndex)
			if err != nil {
				return hasDropped, err
			}
			object = index.Children[slices.IndexFunc(index.Children, isStored)]
		}
		if sealer.oldest = object; isInWindow(object) {
			break
		}
		// After its first drop a root cannot be sealed again, so nothing below it may be lost by then.
		if root.FirstPosition == dropped.EndPosition && root.FirstSequence == dropped.EndSequence {
			if err := store.CheckTree(ctx, []*statev1.HistoryObject{root}, Check{ReadsAll: true}); err != nil {
				return hasDropped, err
			}
		}
		content, err := store.readRequiredCopies(ctx, object)
		if err != nil {
			return hasDropped, err
		}
		readBack, err := decodeCopy(store.getID(object), content, decodeSegment)
		if err = cmp.Or(err, sealer.checkLocations(ctx, store, RequiredCopyCount)); err != nil {
			return hasDropped, err
		}
		for isStored(object) {
			dropped = advanceDrop(dropped, object, readBack)
			if err := sealer.Propose(ctx, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_DropHistory{DropHistory: dropped}}); err != nil {
				return hasDropped, err
			}
			hasDropped = true
		}
	}
	return hasDropped, nil
}

// readRequiredCopies leaves in the store the locations that have an intact copy of object. It repairs the others first
// if they are needed, but no index, which would need its whole tree.
func (store *Store) readRequiredCopies(ctx context.Context, object *statev1.HistoryObject) (intact objectCopy, err error) {
	id := store.getID(object)
	copies := store.readCopies(ctx, id)
	if index := slices.IndexFunc(copies, func(read objectCopy) bool { return read.err == nil }); index >= 0 {
		intact = copies[index]
	}
	for index, read := range copies {
		if read.err != nil && intact.stored != nil && object.Level == 0 {
			copies[index] = store.writeCopy(ctx, read.location, id, intact.stored)
		}
	}
	return intact, store.keepIntact(copies, RequiredCopyCount)
}

// advanceDrop returns the command that follows previous within a segment. Its hashes come only from readBack.
func advanceDrop(previous *statev1.DropHistory, object *statev1.HistoryObject, readBack *segment) *statev1.DropHistory {
	next := proto.CloneOf(previous)
	next.EndPosition, next.EndSequence = min(previous.EndPosition+decision.MaxDroppedCount, object.EndPosition), object.EndSequence
	first, _ := slices.BinarySearch(readBack.sequences, previous.EndSequence)
	end := min(first+decision.MaxDroppedCount, len(readBack.sequences))
	if end < len(readBack.sequences) {
		next.EndSequence = readBack.sequences[end]
	}
	next.LastSha256 = readBack.hashBefore(next.EndPosition)
	next.AccessSha256 = decision.HashAccessRecords(readBack.sequences[first:end], readBack.accessRecords[first:end])
	return next
}

// treeWriter writes the objects of one new root. A location that fails once receives nothing more.
type treeWriter struct {
	store    Store
	minCount int
}

// writeSegment sets the hash and the size of object.
func (writer *treeWriter) writeSegment(ctx context.Context, object *statev1.HistoryObject, next *segment) (err error) {
	content := next.encode()
	if decoded, err := decodeSegment(content); err != nil || !decoded.isEqual(next) {
		return fmt.Errorf("the segment at position %d does not decode to its records", object.FirstPosition)
	}
	object.Sha256 = hashContent(content)
	object.SizeBytes, err = writer.store.writeObject(ctx, writer.store.getID(object), content, writer.minCount)
	return err
}

// writeIndex takes the terms of each child.
func (writer *treeWriter) writeIndex(ctx context.Context, children []*statev1.HistoryObject, streams []termStream) (*statev1.HistoryObject, error) {
	first, last, index := children[0], children[len(children)-1], &statev1.HistoryIndex{Children: children}
	object := &statev1.HistoryObject{
		Level: first.Level + 1, FirstPosition: first.FirstPosition, FirstSequence: first.FirstSequence,
		EndPosition: last.EndPosition, EndSequence: last.EndSequence,
	}
	for _, child := range children {
		object.SizeBytes, object.EndTimeUnixMs = object.SizeBytes+child.SizeBytes, max(object.EndTimeUnixMs, child.EndTimeUnixMs)
	}
	write := func(id objectID, content []byte) error {
		sizeBytes, err := writer.store.writeObject(ctx, id, content, writer.minCount)
		object.SizeBytes += sizeBytes
		return err
	}
	if err := mergeTerms(streams, func(postings []uint64) error {
		content := encodePart(postings)
		part := &statev1.HistoryIndexPart{FirstTerm: postings[0] / fanOut, Sha256: hashContent(content)}
		index.Parts = append(index.Parts, part)
		return write(writer.store.getPartID(object, part), content)
	}); err != nil {
		return nil, err
	}
	content := statestore.Marshal(index)
	object.Sha256 = hashContent(content)
	return object, write(writer.store.getID(object), content)
}

// mergeIndexes writes the index of children, to the locations that have all of them.
func (writer *treeWriter) mergeIndexes(ctx context.Context, children []*statev1.HistoryObject) (*statev1.HistoryObject, error) {
	source, streams := writer.store, make([]termStream, len(children))
	for number, child := range children {
		id := source.getID(child)
		if err := writer.store.keepIntact(writer.store.readCopies(ctx, id), writer.minCount); err != nil {
			return nil, err
		}
		intact, _ := source.readAnyCopy(ctx, id)
		index, err := decodeCopy(id, intact, decodeIndex)
		if err != nil {
			return nil, err
		}
		streams[number].readMore = func() ([]uint64, error) {
			if len(index.Parts) == 0 {
				return nil, nil
			}
			id := source.getPartID(child, index.Parts[0])
			index.Parts = index.Parts[1:]
			intact, _ := source.readAnyCopy(ctx, id)
			postings, err := decodeCopy(id, intact, decodePart)
			for offset := range postings {
				postings[offset] /= fanOut
			}
			return slices.Compact(postings), err
		}
	}
	return writer.writeIndex(ctx, children, streams)
}
