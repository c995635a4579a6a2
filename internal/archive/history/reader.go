package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/state/accesslog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/flight"
)

const (
	// A decoded segment takes about 4 MB. Each sequential reader needs one or two.
	cachedSegmentCount = 16
	cachedIndexCount   = 256
	// parallelReadCount bounds the objects that one query reads at a time.
	parallelReadCount = 8
	// maxPageSegmentCount bounds the segments that one page of access records decodes.
	maxPageSegmentCount = 8
)

// Reader answers queries from the sealed history. It is safe for concurrent use.
type Reader struct {
	// IsLost, if set before the first query, reports whether a [Store.CheckTree] of all locations has found an object lost.
	// A query's own reads prove nothing: a location without its mount, or behind a proxy, also lacks every object.
	IsLost func(decisionGroup uint32, name string) bool
	// CheckObject, if set with IsLost, runs that check on an object, or on an index and its parts. A query that skips lost
	// objects calls it, because it would otherwise fail once for each of them.
	CheckObject func(ctx context.Context, decisionGroup uint32, object *statev1.HistoryObject)

	openStore func(decisionGroup uint32) Store
	onDamage  func(decisionGroup uint32, object *statev1.HistoryObject)
	segments  *lru.Cache[string, *flight.Flight[*segment]]
	indexes   *lru.Cache[string, *flight.Flight[*statev1.HistoryIndex]]
	// fastestLocation is the name of the one that has last overtaken another, and is asked first.
	fastestLocation atomic.Value
}

// NewReader returns a reader of the locations that openStore returns at each read. onDamage must not block. It receives
// an object of which some copy is missing or damaged, or an index with such a part.
func NewReader(openStore func(decisionGroup uint32) Store, onDamage func(decisionGroup uint32, object *statev1.HistoryObject)) *Reader {
	reader := &Reader{openStore: openStore, onDamage: onDamage}
	// Only a size below 1 is an error.
	reader.segments, _ = lru.New[string, *flight.Flight[*segment]](cachedSegmentCount)
	reader.indexes, _ = lru.New[string, *flight.Flight[*statev1.HistoryIndex]](cachedIndexCount)
	return reader
}

// lookup is the state of one query.
type lookup struct {
	*Reader

	store   Store
	sealed  *statev1.SealedHistory
	runMore QueryFunc
	// skipsLost makes a listing of access records omit those of lost objects.
	skipsLost bool
}

// CompleteResult turns a result of query whose Sealed is set into the answer of a group that has dropped nothing. Only the
// length of a page of access records may differ. runQuery must complete its own results. The error is an API error.
func (reader *Reader) CompleteResult(
	ctx context.Context, decisionGroup uint32, query *statev1.DecisionQuery, result *statev1.DecisionResult, runQuery QueryFunc,
) error {
	request := result.Sealed
	state := &lookup{Reader: reader, store: reader.openStore(decisionGroup), sealed: request.History, runMore: runQuery}
	result.Sealed, result.Error = nil, nil
	var err error
	switch operation := query.Operation.(type) {
	case *statev1.DecisionQuery_ListAuditRecords:
		err = state.listAuditRecords(ctx, operation.ListAuditRecords, result)
	case *statev1.DecisionQuery_ListUnrestrictedRecords:
		err = state.listAuditRecords(ctx, operation.ListUnrestrictedRecords.Request, result)
	case *statev1.DecisionQuery_ListAccessRecords:
		err = state.completeAccessRecords(ctx, operation.ListAccessRecords, request.OutcomePositions, result)
	case *statev1.DecisionQuery_ListAttempts:
		err = state.listAttempts(ctx, operation.ListAttempts, result.Attempts)
	case *statev1.DecisionQuery_GetReleaseRecord:
		err = state.getReleaseRecord(ctx, operation.GetReleaseRecord, result)
	case *statev1.DecisionQuery_GetOutcome:
		err = state.findTransaction(ctx, operation.GetOutcome.GetTransaction(), request.RedactedId, result)
	default:
		err = fmt.Errorf("a query of type %T has no sealed answer", operation)
	}
	if err != nil {
		proto.Reset(result)
		failure := apierror.New(apierror.Unavailable, "the sealed history of decision group %d cannot be read: %v", decisionGroup, err)
		if errors.Is(err, ErrLost) {
			failure = lossError{failure}
		}
		return cmp.Or(ctx.Err(), failure)
	}
	return apierror.FromDetail(result.Error)
}

// lossError also matches [ErrLost], and has the text of the error that it wraps.
type lossError struct{ error }

func (err lossError) Unwrap() []error { return []error{err.error, ErrLost} }

// isSkipped reports whether err is the loss of an object that the query omits.
func (state *lookup) isSkipped(err error) bool { return state.skipsLost && errors.Is(err, ErrLost) }

// readObject reads and decodes any intact copy. owner is the object itself, or the index of a part.
func readObject[Value any](ctx context.Context, state *lookup, id objectID, owner *statev1.HistoryObject, decode func([]byte) (Value, error)) (Value, error) {
	// A location may have begun to hang since the start of the query, and would then delay each of its objects.
	store := state.openStore(state.store.DecisionGroup)
	if index := slices.IndexFunc(store.Locations, func(location archive.Location) bool { return location.Name == state.fastestLocation.Load() }); index > 0 {
		store.Locations = slices.Concat(store.Locations[index:], store.Locations[:index])
	}
	intact, failures := store.readAnyCopy(ctx, id)
	if intact.err == nil && len(failures) == 0 && intact.location.Name != store.Locations[0].Name {
		state.fastestLocation.Store(intact.location.Name)
	}
	if slices.ContainsFunc(failures, repository.IsDamage) {
		state.onDamage(state.store.DecisionGroup, owner)
		if intact.err != nil && !slices.ContainsFunc(failures, func(err error) bool { return !repository.IsDamage(err) }) &&
			state.confirmLoss(ctx, id, owner) {
			intact.err = lossError{intact.err}
		}
	}
	return decodeCopy(id, intact, decode)
}

// confirmLoss takes an object of which the query has found no intact copy.
func (state *lookup) confirmLoss(ctx context.Context, id objectID, owner *statev1.HistoryObject) bool {
	if state.IsLost == nil {
		return false
	} else if state.skipsLost && state.CheckObject != nil && !state.IsLost(state.store.DecisionGroup, id.name) {
		state.CheckObject(ctx, state.store.DecisionGroup, owner)
	}
	return state.IsLost(state.store.DecisionGroup, id.name)
}

// readCached returns a value that the caller must not modify.
func readCached[Value any](
	ctx context.Context, state *lookup, cache *lru.Cache[string, *flight.Flight[Value]], object *statev1.HistoryObject, decode func([]byte) (Value, error),
) (Value, error) {
	id := state.store.getID(object)
	entry, found := cache.Get(id.name)
	if !found {
		entry = &flight.Flight[Value]{IsCached: true}
		if previous, found, _ := cache.PeekOrAdd(id.name, entry); found {
			entry = previous
		}
	}
	return entry.JoinCall(ctx, func(ctx context.Context) (Value, error) { return readObject(ctx, state, id, object, decode) })
}

func mapInParallel[Input, Output any](ctx context.Context, inputs []Input, convert func(context.Context, Input) (Output, error)) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(parallelReadCount)
	for offset, input := range inputs {
		running.Go(func() (err error) {
			outputs[offset], err = convert(ctx, input)
			return err
		})
	}
	return outputs, running.Wait()
}

// search selects the segments that isInRange accepts, as it must their ancestors, and that have one of terms, if there are any.
type search struct {
	terms     []termRange
	isInRange func(*statev1.HistoryObject) bool
	limit     int
}

// findSegments appends to found the first segments below objects, which have any levels, until it has query.limit.
func (state *lookup) findSegments(ctx context.Context, found, objects []*statev1.HistoryObject, query search) ([]*statev1.HistoryObject, error) {
	objects = slices.DeleteFunc(slices.Clone(objects), func(object *statev1.HistoryObject) bool { return !query.isInRange(object) })
	for batch := range slices.Chunk(objects, parallelReadCount) {
		children, err := mapInParallel(ctx, batch, func(ctx context.Context, object *statev1.HistoryObject) ([]*statev1.HistoryObject, error) {
			if children, err := state.selectChildren(ctx, object, query.terms); !state.isSkipped(err) {
				return children, err
			}
			return nil, nil
		})
		for offset := 0; offset < len(batch) && err == nil && len(found) < query.limit; offset++ {
			if batch[offset].Level == 0 {
				found = append(found, batch[offset])
			} else {
				found, err = state.findSegments(ctx, found, children[offset], query)
			}
		}
		if err != nil || len(found) >= query.limit {
			return found, err
		}
	}
	return found, nil
}

// selectChildren returns the children of object that have one of terms, or all if there are no terms.
func (state *lookup) selectChildren(ctx context.Context, object *statev1.HistoryObject, terms []termRange) (selected []*statev1.HistoryObject, err error) {
	if object.Level == 0 {
		return nil, nil
	}
	index, err := readCached(ctx, state, state.indexes, object, decodeIndex)
	if err != nil || len(terms) == 0 {
		return index.GetChildren(), err
	}
	var isSelected [fanOut]bool
	for number, part := range index.Parts {
		overlaps := func(terms termRange) bool {
			return terms.last >= part.FirstTerm && (number == len(index.Parts)-1 || terms.first < index.Parts[number+1].FirstTerm)
		}
		if !slices.ContainsFunc(terms, overlaps) {
			continue
		}
		postings, err := readObject(ctx, state, state.store.getPartID(object, part), object, decodePart)
		if err != nil {
			return nil, err
		}
		for _, terms := range terms {
			offset, _ := slices.BinarySearch(postings, terms.first*fanOut)
			for ; offset < len(postings) && postings[offset]/fanOut <= terms.last; offset++ {
				isSelected[postings[offset]%fanOut] = true
			}
		}
	}
	for number, child := range index.Children {
		if isSelected[number] {
			selected = append(selected, child)
		}
	}
	return selected, nil
}

// readSegmentAt returns the segment with the audit record at position, which must be sealed.
func (state *lookup) readSegmentAt(ctx context.Context, position uint64) (*segment, error) {
	found, err := state.findSegments(ctx, nil, state.sealed.Roots, search{limit: 1, isInRange: func(object *statev1.HistoryObject) bool {
		return object.FirstPosition <= position && position < object.EndPosition
	}})
	if len(found) == 0 && err == nil && state.skipsLost {
		// The search has skipped a lost index.
		return nil, ErrLost
	} else if len(found) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("record %d is not sealed", position))
	}
	return readCached(ctx, state, state.segments, found[0], decodeSegment)
}

// readOutcome looks in nearby first, which may be nil.
func (state *lookup) readOutcome(ctx context.Context, position uint64, nearby *segment) (outcome *pomonav1.Outcome, err error) {
	if nearby == nil || position < nearby.firstPosition || position-nearby.firstPosition >= uint64(len(nearby.records)) {
		if nearby, err = state.readSegmentAt(ctx, position); err != nil {
			return nil, err
		}
	}
	record, err := decodeRecord(nearby.records[position-nearby.firstPosition])
	return record.Outcome, err
}

func (state *lookup) listAuditRecords(ctx context.Context, query *pomonav1.ListAuditRecordsRequest, result *statev1.DecisionResult) error {
	if query.FirstPosition > 0 && len(query.ExpectedPreviousSha256) > 0 {
		following, err := state.readSegmentAt(ctx, query.FirstPosition)
		if err != nil {
			return err
		}
		if rejection := decision.CheckPreviousHash(query, func() []byte { return following.hashBefore(query.FirstPosition) }); rejection != nil {
			result.Error, result.AuditRecords = rejection.Error, nil
			return nil
		}
	}
	response, limit := result.AuditRecords, decision.GetRecordLimit(query)
	first := max(query.FirstPosition, response.Head.RestrictedCount)
	if first >= state.sealed.DroppedPosition {
		// The group has listed them.
		return nil
	}
	for position := first; position < decision.GetSealedEnd(state.sealed).EndPosition && len(response.Records) < limit; {
		source, err := state.readSegmentAt(ctx, position)
		if err != nil {
			return err
		}
		records := source.records[position-source.firstPosition:]
		response.Records = append(response.Records, records[:min(len(records), limit-len(response.Records))]...)
		position = first + uint64(len(response.Records))
	}
	// A caller may take a short page for the last one.
	if next := first + uint64(len(response.Records)); len(response.Records) < limit && next < response.Head.RecordCount {
		rest := &pomonav1.ListAuditRecordsRequest{
			FirstPosition: next, Limit: uint32(min(uint64(limit-len(response.Records)), response.Head.RecordCount-next)),
		}
		stored, err := state.runMore(ctx, &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAuditRecords{ListAuditRecords: rest}})
		if err != nil {
			return err
		}
		response.Records = append(response.Records, stored.AuditRecords.GetRecords()...)
	}
	if !query.IncludeSalts {
		return nil
	}
	salting := &statev1.DeriveSalts{}
	for _, encoded := range response.Records {
		record, err := decodeRecord(encoded)
		if err != nil {
			return err
		}
		salting.Outcomes = append(salting.Outcomes, &pomonav1.Outcome{Subject: record.Outcome.GetSubject()})
	}
	salted, err := state.runMore(ctx, &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_DeriveSalts{DeriveSalts: salting}})
	response.Salts = salted.GetAuditRecords().GetSalts()
	return err
}

// completeAccessRecords adds the dropped outcomes to the group's own page, or else lists a page of sealed records.
func (state *lookup) completeAccessRecords(
	ctx context.Context, query *statev1.ListAccessRecords, outcomePositions []uint64, result *statev1.DecisionResult,
) (err error) {
	response := result.AccessRecords
	isStored := decision.DecodeAccessCursor(query.Cursor) >= state.sealed.DroppedSequence
	if state.skipsLost = query.SkipsLost && (!isStored || len(outcomePositions) > 0); len(outcomePositions) > 0 {
		for _, record := range response.Records {
			if record.Transaction != nil {
				continue
			} else if record.Transaction, err = state.readOutcome(ctx, outcomePositions[0], nil); err != nil && !state.isSkipped(err) {
				return err
			}
			record.TimeUnixMs, outcomePositions = record.Transaction.GetOpenTimeUnixMs(), outcomePositions[1:]
		}
		response.Records = slices.DeleteFunc(response.Records, func(record *pomonav1.AccessRecord) bool { return record.Transaction == nil })
		return nil
	}
	err = state.listAccessRecords(ctx, query, response)
	if err != nil && ctx.Err() == nil && isStored {
		// The group still has these records, and only lacks their index.
		operation := &statev1.DecisionQuery_ListAccessRecords{ListAccessRecords: query}
		scanned, scanErr := state.runMore(ctx, &statev1.DecisionQuery{Operation: operation, IgnoresSealed: true})
		result.AccessRecords = scanned.GetAccessRecords()
		return scanErr
	}
	return err
}

func (state *lookup) listAccessRecords(ctx context.Context, query *statev1.ListAccessRecords, response *pomonav1.ListAccessRecordsResponse) error {
	first, page := decision.DecodeAccessCursor(query.Cursor), &accesslog.Page{Query: query}
	selection := search{limit: maxPageSegmentCount, isInRange: func(object *statev1.HistoryObject) bool {
		return object.EndSequence > max(first, object.FirstSequence)
	}}
	if page.HasFilter() {
		selection.terms = selectTerms(wideTerm, uint64(query.GetPatientIndex()))
		for _, index := range query.AnyPatientIndexes {
			selection.terms = append(selection.terms, selectTerms(uint64(index))...)
		}
	}
	found, err := state.findSegments(ctx, nil, state.sealed.Roots, selection)
	if err != nil {
		return err
	}
	next := decision.GetSealedEnd(state.sealed).EndSequence
	if len(found) == selection.limit {
		next = found[len(found)-1].EndSequence
	}
	defer func() { response.NextCursor = decision.EncodeAccessCursor(next) }()
	for _, object := range found {
		source, err := readCached(ctx, state, state.segments, object, decodeSegment)
		if state.isSkipped(err) {
			continue
		} else if err != nil {
			return err
		}
		for offset, _ := slices.BinarySearch(source.sequences, first); offset < len(source.sequences); offset++ {
			// Only a selected record counts toward the page's bounds, because no lock is held.
			admitted := decision.FindAdmittedSet(source.accessRecords[offset])
			if !accesslog.IsSelected(query, admitted) {
				continue
			} else if page.IsFull() {
				next = source.sequences[offset]
				return nil
			}
			page.SelectRecord(admitted)
			stored := new(statev1.TransactionAccessRecord)
			if err := proto.Unmarshal(source.accessRecords[offset], stored); err != nil {
				return err
			} else if stored.Actor == "" && stored.EndActor == "" {
				continue
			}
			outcome, err := state.readOutcome(ctx, stored.HistoryPosition, source)
			if state.isSkipped(err) {
				continue
			} else if err != nil {
				return err
			}
			response.Records = append(response.Records, decision.DescribeAccess(stored, outcome))
		}
	}
	return nil
}

// attemptRecord is an attempt's latest dropped record.
type attemptRecord struct {
	encoded []byte
	outcome *pomonav1.Outcome
}

func compareAttempts(left, right *pomonav1.AttemptID) int {
	return cmp.Or(cmp.Compare(left.Round, right.Round), cmp.Compare(left.Attempt, right.Attempt))
}

// readAttempts returns the latest dropped record of a study's attempts from first on, in order. It has every attempt of
// each round that it lists, and at least minCount unless there are no more.
func (state *lookup) readAttempts(ctx context.Context, first *pomonav1.AttemptID, minCount int) ([]attemptRecord, error) {
	var nextPosition uint64
	selection := search{
		terms: []termRange{{makeAttemptTerm(first.Study, first.Round), makeAttemptTerm(first.Study, math.MaxUint64)}},
		isInRange: func(object *statev1.HistoryObject) bool {
			return object.EndPosition > nextPosition && object.FirstPosition < state.sealed.DroppedPosition
		},
	}
	recordsByAttempt := map[[2]uint64]attemptRecord{}
	for selection.limit = 2; ; selection.limit = min(2*selection.limit, 16*parallelReadCount) {
		found, err := state.findSegments(ctx, nil, state.sealed.Roots, selection)
		if err != nil {
			return nil, err
		}
		recordsBySegment, err := mapInParallel(ctx, found, func(ctx context.Context, object *statev1.HistoryObject) ([][]byte, error) {
			return readObject(ctx, state, state.store.getID(object), object, decodeVerbatimRecords)
		})
		if err != nil {
			return nil, err
		}
		for _, encoded := range slices.Concat(recordsBySegment...) {
			record, err := decodeRecord(encoded)
			if err != nil {
				return nil, err
			}
			attempt := record.Outcome.GetAttempt()
			if attempt != nil && attempt.Study == first.Study && compareAttempts(attempt, first) >= 0 && record.Position < state.sealed.DroppedPosition {
				recordsByAttempt[[2]uint64{attempt.Round, uint64(attempt.Attempt)}] = attemptRecord{encoded, record.Outcome}
			}
		}
		records := slices.SortedFunc(maps.Values(recordsByAttempt), func(left, right attemptRecord) int {
			return compareAttempts(left.outcome.GetAttempt(), right.outcome.GetAttempt())
		})
		if len(found) < selection.limit {
			return records, nil
		}
		// A study's rounds ascend with the positions, so only the last round that was read can have further records.
		lastRoundStart := slices.IndexFunc(records, func(record attemptRecord) bool {
			return record.outcome.GetAttempt().Round == records[len(records)-1].outcome.GetAttempt().Round
		})
		if lastRoundStart >= minCount {
			return records[:lastRoundStart], nil
		}
		nextPosition = found[len(found)-1].EndPosition
	}
}

// listAttempts merges the dropped attempts into response. Where the group has an attempt too, its record is the later one.
func (state *lookup) listAttempts(ctx context.Context, query *pomonav1.ListAttemptsRequest, response *pomonav1.ListAttemptsResponse) error {
	limit := decision.GetAttemptLimit(query)
	dropped, err := state.readAttempts(ctx, &pomonav1.AttemptID{Study: query.Study, Round: query.FirstRound, Attempt: query.FirstAttempt}, limit)
	for _, record := range dropped {
		response.Attempts = append(response.Attempts, record.outcome)
	}
	compare := func(left, right *pomonav1.Outcome) int { return compareAttempts(left.GetAttempt(), right.GetAttempt()) }
	slices.SortStableFunc(response.Attempts, compare)
	response.Attempts = slices.CompactFunc(response.Attempts, func(left, right *pomonav1.Outcome) bool { return compare(left, right) == 0 })
	response.Attempts = response.Attempts[:min(limit, len(response.Attempts))]
	return err
}

func (state *lookup) getReleaseRecord(ctx context.Context, query *pomonav1.GetReceiptRequest, result *statev1.DecisionResult) error {
	records, err := state.readAttempts(ctx, &pomonav1.AttemptID{Study: query.Study, Round: query.Version}, 1)
	var last attemptRecord
	for _, record := range records {
		if record.outcome.GetAttempt().Round == query.Version {
			last = record
		}
	}
	proto.Merge(result, decision.DescribeRelease(query, last.encoded, last.outcome))
	return err
}

// findTransaction finds the latest record of id, because a key that was dropped may have been used again. redactedID may be nil.
func (state *lookup) findTransaction(ctx context.Context, id, redactedID *pomonav1.TransactionID, result *statev1.DecisionResult) error {
	if id == nil {
		return errors.New("the subject is no direct transaction")
	}
	redactedID = cmp.Or(redactedID, id)
	found, err := state.findSegments(ctx, nil, state.sealed.Roots, search{
		terms: selectTerms(makeKeyTerm(id), makeKeyTerm(redactedID)), limit: math.MaxInt,
		isInRange: func(object *statev1.HistoryObject) bool { return object.FirstPosition < state.sealed.DroppedPosition },
	})
	if err != nil {
		return err
	}
	for _, object := range slices.Backward(found) {
		source, err := readCached(ctx, state, state.segments, object, decodeSegment)
		if err != nil {
			return err
		}
		for _, encoded := range slices.Backward(source.records) {
			if !bytes.Contains(encoded, []byte(id.Key)) && !bytes.Contains(encoded, []byte(redactedID.Key)) {
				continue
			}
			record, err := decodeRecord(encoded)
			if err != nil {
				return err
			}
			if stored := record.Outcome.GetTransaction(); proto.Equal(stored, id) || proto.Equal(stored, redactedID) {
				stored.Key, result.Outcome = id.Key, record.Outcome
				return nil
			}
		}
	}
	result.Error = decision.DescribeAbsence(decision.MakeTransactionSubject(id))
	return nil
}
