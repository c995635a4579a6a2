package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

const (
	// queuedRunCount bounds the runs that wait for one group's state machine.
	queuedRunCount = 64
	// maxNamedCount bounds the unreadable segments that one error names.
	maxNamedCount = 20
)

// ErrIncomplete reports that the archive has held more of the log than can be read.
var ErrIncomplete = errors.New("the archived log is incomplete")

// Entry is one committed log entry.
type Entry struct {
	Index uint64
	// Commands may be empty. The receiver may retain them.
	Commands [][]byte
	// TimeUnixMs is when the entry was archived, by its writer's clock.
	TimeUnixMs int64
}

// LogEnd describes the end of a group's readable log.
type LogEnd struct {
	// Index is the last replayed index, or the one after which the replay began.
	Index uint64
	// KnownIndex is the highest index that the archive is known to have held. It exceeds Index if there is a hole, and is
	// lower if the replay began after the archive's end.
	KnownIndex uint64
	// TimeUnixMs and MaxUnarchivedBillionths are the highest among the segments whose entries of the group end last, up to
	// Index. They are zero if no segment has such entries.
	TimeUnixMs              int64
	MaxUnarchivedBillionths uint64
}

// timedRun is a run with the header of its segment.
type timedRun struct {
	Run
	timeUnixMs              int64
	maxUnarchivedBillionths uint64
}

// groupReplay orders one group's runs, which may arrive in any order and overlap.
type groupReplay struct {
	end LogEnd
	// lastRunIndex is the last index of the runs that end describes.
	lastRunIndex uint64
	// pending has the runs that do not yet follow end.Index, in order of PreviousIndex.
	pending []timedRun
	queue   chan timedRun
}

// addRun passes to apply the entries that have become contiguous.
func (replay *groupReplay) addRun(run timedRun, apply func(Entry) error) error {
	replay.end.KnownIndex = max(replay.end.KnownIndex, run.RestorableIndex)
	if len(run.Entries) == 0 {
		return nil
	}
	position, _ := slices.BinarySearchFunc(replay.pending, run.PreviousIndex, func(other timedRun, index uint64) int {
		return cmp.Compare(other.PreviousIndex, index)
	})
	replay.pending = slices.Insert(replay.pending, position, run)
	for len(replay.pending) > 0 && replay.pending[0].PreviousIndex <= replay.end.Index {
		next := replay.pending[0]
		replay.pending[0], replay.pending = timedRun{}, replay.pending[1:]
		for ; replay.end.Index < next.GetLastIndex(); replay.end.Index++ {
			if err := apply(Entry{replay.end.Index + 1, next.Entries[replay.end.Index-next.PreviousIndex], next.timeUnixMs}); err != nil {
				return err
			}
		}
		if next.GetLastIndex() > replay.lastRunIndex {
			replay.lastRunIndex, replay.end.TimeUnixMs, replay.end.MaxUnarchivedBillionths = next.GetLastIndex(), 0, 0
		}
		if next.GetLastIndex() == replay.lastRunIndex {
			replay.end.TimeUnixMs = max(replay.end.TimeUnixMs, next.timeUnixMs)
			replay.end.MaxUnarchivedBillionths = max(replay.end.MaxUnarchivedBillionths, next.maxUnarchivedBillionths)
		}
	}
	return nil
}

// ReplayLog passes to apply, for each group of afterIndexes, the contiguous entries after that index, in order. Calls for
// different groups are concurrent.
//
// An error that matches [ErrIncomplete] comes with valid ends. Entries after a gap are no hole unless a later segment or
// snapshot shows that the archive could restore them: a leader that has lost entries writes on, and answers no waiting
// call until its snapshot is complete. If a segment that may have the missing entries is unreadable, the error matches
// [ErrUnreadable] instead.
func (archive Archive) ReplayLog(
	ctx context.Context, afterIndexes map[uint32]uint64, apply func(groupID uint32, entry Entry) error,
) (map[uint32]LogEnd, error) {
	// A snapshot that is listed first is not newer than the listed segments.
	snapshotNames, err := archive.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	running, ctx := errgroup.WithContext(ctx)
	replays := map[uint32]*groupReplay{}
	for groupID, afterIndex := range afterIndexes {
		replay := &groupReplay{end: LogEnd{Index: afterIndex}, queue: make(chan timedRun, queuedRunCount)}
		if replays[groupID] = replay; len(snapshotNames[groupID]) > 0 {
			replay.end.KnownIndex = snapshotNames[groupID][0].Index
		}
		running.Go(func() error {
			for run := range replay.queue {
				if err := replay.addRun(run, func(entry Entry) error { return apply(groupID, entry) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	unread, readErr := archive.readSegments(ctx, func(segment Segment) {
		for _, run := range segment.Runs {
			if replay := replays[run.GroupID]; replay != nil {
				select {
				case replay.queue <- timedRun{run, segment.TimeUnixMs, segment.MaxUnarchivedBillionths}:
				case <-ctx.Done():
				}
			}
		}
	})
	for _, replay := range replays {
		close(replay.queue)
	}
	if err := cmp.Or(running.Wait(), readErr); err != nil {
		return nil, err
	}
	ends, problems := map[uint32]LogEnd{}, unread.last
	for _, groupID := range slices.Sorted(maps.Keys(replays)) {
		end := replays[groupID].end
		if end.KnownIndex > end.Index {
			problems = append(problems, fmt.Errorf("no location has a readable entry %d of group %d, whose log reached index %d",
				end.Index+1, groupID, end.KnownIndex))
		}
		end.KnownIndex = max(end.KnownIndex, replays[groupID].lastRunIndex)
		ends[groupID] = end
	}
	if len(problems) > 0 && len(unread.unreadable) > 0 {
		return nil, errors.Join(unread.unreadable[:min(len(unread.unreadable), maxNamedCount)]...)
	} else if len(problems) > 0 {
		return ends, fmt.Errorf("%w: %w", ErrIncomplete, errors.Join(problems...))
	}
	return ends, nil
}

// unreadSegments has the errors of the listed segments that were neither read nor pruned.
type unreadSegments struct {
	// last are those that no readable segment of the same writer follows. Any other is harmless, or shows as a hole.
	last []error
	// unreadable are all that match [ErrUnreadable].
	unreadable []error
}

// readSegments passes each readable segment to visit, in order of name.
//
// A listing is no consistent cut: of two segments that are written meanwhile, it can have only the later one. So a segment
// of a running ledger shows a hole only if an earlier listing has it too.
func (archive Archive) readSegments(ctx context.Context, visit func(Segment)) (unread unreadSegments, err error) {
	earlierNames, err := archive.listNames(ctx, archive.getSegments())
	if err != nil {
		return unread, err
	}
	names, err := archive.listNames(ctx, archive.getSegments())
	if err != nil {
		return unread, err
	}
	names = slices.Compact(slices.Sorted(slices.Values(append(names, earlierNames...))))
	reader := archive.newReader(archive.getSegments())
	type segmentRead struct {
		segment Segment
		err     error
	}
	startRead := func(name string) <-chan segmentRead {
		result := make(chan segmentRead, 1)
		go func() {
			segment, err := reader.readSegment(ctx, name)
			result <- segmentRead{segment, err}
		}()
		return result
	}
	var reads []<-chan segmentRead
	lastSequences, errsByName := map[string]uint64{}, map[string]error{}
	for position, name := range names {
		for len(reads) < min(parallelObjectCount, len(names)-position) {
			reads = append(reads, startRead(names[position+len(reads)]))
		}
		read := <-reads[0]
		reads = reads[1:]
		_, isEarlier := slices.BinarySearch(earlierNames, name)
		switch _, writerID, sequence := SegmentName(name).parse(); {
		case ctx.Err() != nil:
			return unread, ctx.Err()
		case read.err == nil && (isEarlier || archive.IsFenced):
			lastSequences[writerID] = max(lastSequences[writerID], sequence)
			visit(read.segment)
		case read.err == nil:
			for index := range read.segment.Runs {
				read.segment.Runs[index].RestorableIndex = 0
			}
			visit(read.segment)
		case errors.Is(read.err, repository.ErrCorrupt), errors.Is(read.err, ErrUnreadable):
			errsByName[name] = read.err
		case !errors.Is(read.err, fs.ErrNotExist):
			return unread, read.err
		case archive.IsFenced:
			errsByName[name] = fmt.Errorf("%w: it was listed after the fence, and has vanished: %s", ErrUnreadable, read.err.Error())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(errsByName)) {
		if _, writerID, sequence := SegmentName(name).parse(); sequence >= lastSequences[writerID] {
			unread.last = append(unread.last, errsByName[name])
		}
		if errors.Is(errsByName[name], ErrUnreadable) {
			unread.unreadable = append(unread.unreadable, errsByName[name])
		}
	}
	return unread, ctx.Err()
}
