package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

var segmentPattern = regexp.MustCompile(`^\d{13}\.\d+-[0-9a-f]{16}\.\d{12}$`)

// Segment is one write of one node: committed entries of the groups that it leads. Segments may overlap.
type Segment struct {
	TimeUnixMs int64
	// MaxUnarchivedBillionths bounds the share of an allowance that the node holds unarchived, from this write to its next.
	MaxUnarchivedBillionths uint64
	// Runs has one element for each group that the writer has ever led, so that the loss of an earlier segment shows.
	Runs []Run
}

// Run is consecutive entries of one group.
type Run struct {
	GroupID uint32
	// RestorableIndex is an index up to which the writer knew that the archive can restore the group.
	RestorableIndex uint64
	// PreviousIndex precedes the first entry.
	PreviousIndex uint64
	// Entries has the commands of each entry, which may be none.
	Entries [][][]byte
}

// GetLastIndex returns the index of the last entry, or PreviousIndex if there is none.
func (run Run) GetLastIndex() uint64 { return run.PreviousIndex + uint64(len(run.Entries)) }

// estimateSize returns an upper bound on the bytes that appendSegment appends.
func (segment Segment) estimateSize() int {
	sizeBytes := (3 + 4*len(segment.Runs)) * binary.MaxVarintLen64
	for _, run := range segment.Runs {
		for _, commands := range run.Entries {
			sizeBytes += (1 + len(commands)) * binary.MaxVarintLen32
			for _, command := range commands {
				sizeBytes += len(command)
			}
		}
	}
	return sizeBytes
}

// appendSegment appends these unsigned varints and length-prefixed strings:
//
//	segment: TimeUnixMs, MaxUnarchivedBillionths, run count, runs
//	run:     GroupID, RestorableIndex, PreviousIndex, entry count, entries
//	entry:   command count, commands
func appendSegment(buffer []byte, segment Segment) []byte {
	buffer = wire.AppendIntegers(buffer, uint64(segment.TimeUnixMs), segment.MaxUnarchivedBillionths, uint64(len(segment.Runs)))
	for _, run := range segment.Runs {
		buffer = wire.AppendIntegers(buffer, uint64(run.GroupID), run.RestorableIndex, run.PreviousIndex, uint64(len(run.Entries)))
		for _, commands := range run.Entries {
			buffer = wire.AppendIntegers(buffer, uint64(len(commands)))
			for _, command := range commands {
				buffer = wire.AppendBytes(buffer, command)
			}
		}
	}
	return buffer
}

// decodeSegment returns commands that alias content.
func decodeSegment(content []byte) (Segment, error) {
	decoder := wire.NewDecoder(content)
	segment := Segment{TimeUnixMs: int64(decoder.ReadInteger()), MaxUnarchivedBillionths: decoder.ReadInteger()}
	segment.Runs = wire.ReadList(decoder, func() Run {
		return Run{
			GroupID:         uint32(decoder.ReadBounded("group", math.MaxUint32)),
			RestorableIndex: decoder.ReadInteger(),
			PreviousIndex:   decoder.ReadBounded("previous index", math.MaxInt64),
			Entries:         wire.ReadList(decoder, func() [][]byte { return wire.ReadList(decoder, decoder.ReadBytes) }),
		}
	})
	return segment, decoder.Finish()
}

// SegmentName is the base name of a segment's object. Names sort by time.
type SegmentName string

// NewWriterID returns the name of one process of a node.
func NewWriterID(nodeID uint64) string { return fmt.Sprintf("%d-%s", nodeID, newNonce()) }

// FormatSegmentName returns the name of the segment with this sequence number among those of writerID.
func FormatSegmentName(timeUnixMs int64, writerID string, sequence uint64) SegmentName {
	return SegmentName(fmt.Sprintf("%013d.%s.%012d", timeUnixMs, writerID, sequence))
}

// parse requires a name that matches segmentPattern.
func (name SegmentName) parse() (timeUnixMs int64, writerID string, sequence uint64) {
	fields := strings.Split(string(name), ".")
	timeUnixMs, _ = strconv.ParseInt(fields[0], 10, 64)
	sequence, _ = strconv.ParseUint(fields[2], 10, 64)
	return timeUnixMs, fields[1], sequence
}

func (archive Archive) getSegments() collection { return archive.getCollection("log", segmentPattern) }

// SealedSegment is a segment in its stored form.
type SealedSegment struct {
	objectName string
	object     []byte
}

// GetSize returns the stored bytes.
func (segment SealedSegment) GetSize() int { return len(segment.object) }

// SealSegment encodes and encrypts segment.
func (archive Archive) SealSegment(name SegmentName, segment Segment) (SealedSegment, error) {
	objectName := archive.getSegments().formatName(string(name))
	object, err := archive.Key.SealObject(objectName, appendSegment(newContent(segment.estimateSize()), segment))
	return SealedSegment{objectName, object}, err
}

// WriteSegment stores a segment, and returns nil if the write counts.
func (location Location) WriteSegment(ctx context.Context, epoch string, locationID uint64, segment SealedSegment) error {
	if err := location.Store.PutObject(ctx, segment.objectName, segment.object); err != nil {
		return location.wrapError(err)
	}
	return location.CheckWritable(ctx, epoch, locationID)
}

// ReadSegment reads any intact copy of a segment.
func (archive Archive) ReadSegment(ctx context.Context, name SegmentName) (Segment, error) {
	return archive.newReader(archive.getSegments()).readSegment(ctx, string(name))
}

func (reader collectionReader) readSegment(ctx context.Context, baseName string) (Segment, error) {
	content, err := reader.readContent(ctx, baseName)
	if err != nil {
		return Segment{}, err
	}
	segment, err := decodeSegment(content)
	if err != nil {
		return Segment{}, fmt.Errorf("object %s %w: %w", reader.collection.formatName(baseName), repository.ErrCorrupt, err)
	}
	return segment, nil
}

// HasSegments reports whether any node has written a segment of the epoch.
func (archive Archive) HasSegments(ctx context.Context) (bool, error) {
	names, err := archive.listNames(ctx, archive.getSegments())
	return len(names) > 0, err
}
