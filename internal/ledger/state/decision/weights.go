package decision

import (
	"bytes"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

// A version is stored as a whole file, or as an earlier version's file and the steps that follow it. Versions share those
// blobs, and a blob is deleted with the last version that needs it. The group does not interpret them: the reader
// computes the file, so that no command waits for that.
const (
	// MaxStepCount bounds the steps that one version needs, and so the cost of reading it.
	MaxStepCount = 15
	// readWindowBytes bounds the part of a file whose steps a reader holds at a time.
	readWindowBytes = 4 * ChunkSize
)

// ReadChunksFunc returns the chunk of each of reads, as the ReadChunk query does. The caller does not modify the results.
type ReadChunksFunc func(reads []*statev1.ReadChunk) ([][]byte, error)

func listWeightBlobs(record *statev1.ModelRecord) []*statev1.Blob {
	return append([]*statev1.Blob{record.Weights}, record.Steps...)
}

// deleteWeights deletes the blobs of deleted that no version of study needs.
func (group *Group) deleteWeights(study *statev1.StudyRecord, deleted []*statev1.ModelRecord) {
	if len(deleted) == 0 {
		return
	}
	// keptIDs also gets the deleted blobs, so that none is deleted twice.
	keptIDs := map[uint64]bool{}
	for _, record := range study.Models {
		for _, blob := range listWeightBlobs(record) {
			keptIDs[blob.GetId()] = true
		}
	}
	for _, record := range deleted {
		for _, blob := range listWeightBlobs(record) {
			if !keptIDs[blob.GetId()] {
				keptIDs[blob.GetId()] = true
				group.deleteBlobs(blob)
			}
		}
	}
}

// selectWeights returns the blobs of the version that command releases.
func selectWeights(
	study *statev1.StudyRecord, command *statev1.ReleaseModel,
) (weights *statev1.Blob, steps []*statev1.Blob, rejection *statev1.DecisionResult) {
	latest := getLatestModel(study)
	switch {
	case isEmptyBlob(command.Step):
		return command.Weights, nil, nil
	case !isEmptyBlob(command.Weights) || len(latest.Steps) >= MaxStepCount:
		return nil, nil, reject(apierror.InvalidArgument, "a step follows %d others and has weights of %d bytes, expected under %d and none",
			len(latest.Steps), command.Weights.GetSizeBytes(), MaxStepCount)
	case !bytes.Equal(command.BaseSha256, latest.Metadata.Sha256):
		return nil, nil, reject(apierror.Conflict, "base_sha256 is %x, expected %x of version %d",
			command.BaseSha256, latest.Metadata.Sha256, latest.Metadata.Version)
	}
	return latest.Weights, append(slices.Clone(latest.Steps), command.Step), nil
}

// blobRange is a part of a blob.
type blobRange struct {
	blob *statev1.Blob
	model.Range
}

// readRanges returns the parts of each range, with one call of readChunks.
func readRanges(ranges []blobRange, readChunks ReadChunksFunc) (parts [][][]byte, err error) {
	var reads []*statev1.ReadChunk
	endIndexes := make([]int, len(ranges))
	for index, part := range ranges {
		for start := part.Start; start < part.End; start += ChunkSize - start%ChunkSize {
			reads = append(reads, &statev1.ReadChunk{
				Blob: part.blob, ChunkIndex: uint32(start / ChunkSize),
				OffsetBytes: uint32(start % ChunkSize), SizeBytes: uint32(min(part.End-start, ChunkSize-start%ChunkSize)),
			})
		}
		endIndexes[index] = len(reads)
	}
	chunks, err := readChunks(reads)
	if err != nil {
		return nil, err
	}
	startIndex := 0
	for _, endIndex := range endIndexes {
		parts, startIndex = append(parts, chunks[startIndex:endIndex]), endIndex
	}
	return parts, nil
}

func joinParts(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	return bytes.Join(parts, nil)
}

// ReadValue returns the bytes [start, end) of the value that follows blob by steps. blob must contain that range. The caller
// must not modify the result.
func ReadValue(blob *statev1.Blob, steps []*statev1.Blob, start, end int, readChunks ReadChunksFunc) ([]byte, error) {
	if len(steps) == 0 {
		parts, err := readRanges([]blobRange{{blob, model.Range{Start: start, End: end}}}, readChunks)
		if err != nil {
			return nil, err
		}
		return joinParts(parts[0]), nil
	}
	fileSize := int(blob.GetSizeBytes())
	tables, err := readStepTables(steps, fileSize, readChunks)
	if err != nil {
		return nil, err
	}
	aligned := tables[0].AlignRange(fileSize, model.Range{Start: start, End: end})
	value := make([]byte, 0, aligned.End-aligned.Start)
	for window := (model.Range{End: aligned.Start}); window.End < aligned.End; {
		window = tables[0].AlignRange(fileSize, model.Range{Start: window.End, End: min(window.End+readWindowBytes, aligned.End)})
		ranges := []blobRange{{blob, window}}
		for index, table := range tables {
			ranges = append(ranges, blobRange{steps[index], table.FindLevels(fileSize, window)})
		}
		parts, err := readRanges(ranges, readChunks)
		if err != nil {
			return nil, err
		}
		for _, part := range parts[0] {
			value = append(value, part...)
		}
		for index, table := range tables {
			table.ApplyLevels(fileSize, window.Start, value[window.Start-aligned.Start:], joinParts(parts[1+index]))
		}
	}
	return value[start-aligned.Start : end-aligned.Start], nil
}

// readStepTables returns tables that all have the same blocks.
func readStepTables(steps []*statev1.Blob, fileSize int, readChunks ReadChunksFunc) ([]*model.StepTable, error) {
	var ranges []blobRange
	for _, step := range steps {
		ranges = append(ranges, blobRange{step, model.Range{End: min(model.BoundStepTableSize(fileSize), int(step.SizeBytes))}})
	}
	prefixes, err := readRanges(ranges, readChunks)
	tables := make([]*model.StepTable, len(steps))
	for index := 0; err == nil && index < len(steps); index++ {
		tables[index], err = model.ParseStepTable(joinParts(prefixes[index]), int(steps[index].SizeBytes), fileSize)
		if err == nil && tables[index].GetValueCount() != tables[0].GetValueCount() {
			err = model.ErrCorruptStep
		}
	}
	return tables, err
}

// ReadChunks is a [ReadChunksFunc] for the local state.
func (group *Group) ReadChunks(reads []*statev1.ReadChunk) (chunks [][]byte, err error) {
	for _, read := range reads {
		result := group.readChunk(read)
		if result.Error != nil {
			return nil, apierror.FromDetail(result.Error)
		}
		chunks = append(chunks, result.Chunk)
	}
	return chunks, nil
}
