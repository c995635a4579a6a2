package raftlog

import (
	"errors"
	"maps"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
)

type segment struct {
	frameTag
	file blockfile.File
	// isUnwritten is true if the file was not a spare. The log leaves such a segment as soon as it has one.
	isUnwritten bool
	// length is the end of the last frame. It is guarded by the log's writeMutex.
	length int64
	// referenceCount counts the indexed entries, and those being read. It is guarded by the log's mutex.
	referenceCount int
}

// writeFrame seals frame, appends it to segment and syncs.
func (log *Log) writeFrame(segment *segment, frame []byte) error {
	sealFrame(frame, segment.frameTag)
	paddedBytes := blockfile.RoundUp(len(frame), log.directory.GetBlockBytes())
	if cap(log.aligned) < paddedBytes {
		log.aligned = blockfile.Allocate(2 * paddedBytes)
	}
	padded := log.aligned[:paddedBytes]
	clear(padded[copy(padded, frame):])
	if _, err := segment.file.WriteAt(padded, segment.length); err != nil {
		return err
	}
	segment.length += int64(paddedBytes)
	return segment.file.Sync()
}

// startSegment makes a new segment active. The files of segments without
// references become spare only once a durable header has stopped listing them.
func (log *Log) startSegment() error {
	header := segmentHeader{lengthsByNumber: map[uint64]int64{}, statesByGroup: map[uint32]State{}}
	var unused []*segment
	log.mutex.Lock()
	for _, number := range slices.Sorted(maps.Keys(log.segments)) {
		if segment := log.segments[number]; segment.referenceCount > 0 {
			header.lengthsByNumber[number] = segment.length
		} else {
			unused = append(unused, segment)
		}
	}
	for groupID, group := range log.groups {
		header.statesByGroup[groupID] = group.state
	}
	log.mutex.Unlock()

	// A spare that a crash left without a header can have a higher number than the active segment.
	number := slices.Max(append([]uint64{log.active.number}, log.spareNumbers...)) + 1
	isUnwritten := len(log.spareNumbers) == 0
	file, err := log.createFile(number)
	if err != nil {
		return err
	}
	started := &segment{frameTag: frameTag{number, log.options.DrawRandom()}, file: file, isUnwritten: isUnwritten}
	if err := log.writeFrame(started, appendHeader(make([]byte, frameHeaderBytes), header)); err != nil {
		return errors.Join(err, file.Close())
	}

	log.mutex.Lock()
	log.active, log.segments[number] = started, started
	for _, segment := range unused {
		delete(log.segments, segment.number)
	}
	log.mutex.Unlock()
	for _, segment := range unused {
		err = errors.Join(err, segment.file.Close())
		log.spareNumbers = append(log.spareNumbers, segment.number)
	}
	// Removing a file delays the next write, so each new segment removes at most one.
	if len(log.spareNumbers) > log.options.SpareCount {
		err = errors.Join(err, log.directory.RemoveFile(log.takeSpareName()))
	}
	return err
}

func (log *Log) takeSpareName() string {
	number := log.spareNumbers[0]
	log.spareNumbers = log.spareNumbers[1:]
	return formatFileName(number)
}

// createFile prefers a spare, because overwriting its blocks changes no file system metadata.
func (log *Log) createFile(number uint64) (blockfile.File, error) {
	if len(log.spareNumbers) > 0 {
		if err := log.directory.RenameFile(log.takeSpareName(), formatFileName(number)); err != nil {
			return nil, err
		}
	}
	file, err := log.directory.OpenFile(formatFileName(number))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Reserve(int64(log.options.SegmentBytes)), log.directory.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// PrepareSpare fills a file with zeros for the next segment, unless a spare exists. In a file that
// is only reserved, every sync also has to commit the file system's journal. It calls pause after each megabyte.
// Calls must not overlap.
func (log *Log) PrepareSpare(pause func()) error {
	// No segment has this number.
	const spareNumber = 0
	log.writeMutex.Lock()
	hasSpare := len(log.spareNumbers) > 0
	log.writeMutex.Unlock()
	if hasSpare {
		return nil
	}
	file, err := log.directory.OpenFile(formatFileName(spareNumber))
	if err != nil {
		return err
	}
	zeros := blockfile.Allocate(min(log.options.SegmentBytes, 256<<10))
	err = file.Reserve(int64(log.options.SegmentBytes))
	for offset := 0; offset < log.options.SegmentBytes && err == nil; offset += len(zeros) {
		if offset > 0 && offset%(1<<20) == 0 {
			pause()
		}
		_, err = file.WriteAt(zeros, int64(offset))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	log.spareNumbers = append(log.spareNumbers, spareNumber)
	return nil
}
