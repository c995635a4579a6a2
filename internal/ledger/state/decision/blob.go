package decision

import (
	"encoding/binary"
	"slices"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A blob is a value too large for one log entry. Its chunks are staged first;
// the command that refers to it then claims it, or it expires. The log orders
// the chunks before the command, so they are durable on a majority before it is.
const (
	// ChunkSize is the length of every chunk of a blob but the last.
	ChunkSize = 1 << 20
	// MaxBlobSize is the longest blob. Adam's state of the largest model can exceed half of it.
	MaxBlobSize = 1 << 29
	// maxFourthVersionBlobSize is the longest blob below cluster version 5.
	maxFourthVersionBlobSize = 1 << 28

	maxStagedBytes   = 1 << 31
	maxStagedCount   = 1 << 14
	stagingTimeoutMs = 30_000
)

// SplitBlob returns the commands that stage value, in any order, and the
// reference to it. id must be random and nonzero.
func SplitBlob(id uint64, value []byte) (*statev1.Blob, []*statev1.DecisionCommand) {
	if len(value) == 0 {
		return nil, nil
	}
	blob := &statev1.Blob{Id: id, SizeBytes: uint64(len(value))}
	return blob, SplitRange(blob, 0, value)
}

// SplitRange returns the commands that stage the bytes of blob from offset on, which must start a chunk.
func SplitRange(blob *statev1.Blob, offset uint64, value []byte) (commands []*statev1.DecisionCommand) {
	for data := range slices.Chunk(value, ChunkSize) {
		chunk := &statev1.StageChunk{Blob: blob, ChunkIndex: uint32(offset/ChunkSize) + uint32(len(commands)), Data: data}
		commands = append(commands, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_StageChunk{StageChunk: chunk}})
	}
	return commands
}

func isEmptyBlob(blob *statev1.Blob) bool { return blob.GetSizeBytes() == 0 }

func countChunks(blob *statev1.Blob) uint32 {
	return uint32((blob.GetSizeBytes() + ChunkSize - 1) / ChunkSize)
}

func makeChunkKey(blob *statev1.Blob, chunkIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(statestore.AppendIntegerKey([]byte{chunkPrefix}, blob.Id), chunkIndex)
}

func (group *Group) getMaxBlobSize() uint64 {
	if group.hasFifthVersion() {
		return MaxBlobSize
	}
	return maxFourthVersionBlobSize
}

// validateChunk checks the chunk's index and length against its blob.
func validateChunk(command *statev1.StageChunk, maxSizeBytes uint64) *statev1.DecisionResult {
	blob := command.GetBlob()
	if blob.GetSizeBytes() > maxSizeBytes || command.GetChunkIndex() >= countChunks(blob) {
		return reject(apierror.InvalidArgument, "chunk_index %d of a blob of %d bytes is out of range; the limit is %d bytes",
			command.GetChunkIndex(), blob.GetSizeBytes(), maxSizeBytes)
	}
	expectedLength := min(blob.SizeBytes-uint64(command.ChunkIndex)*ChunkSize, ChunkSize)
	if command.DataOmitted {
		expectedLength = 0
	}
	if uint64(len(command.Data)) != expectedLength {
		return reject(apierror.InvalidArgument, "chunk %d has %d bytes, expected %d", command.ChunkIndex, len(command.Data), expectedLength)
	}
	return nil
}

func (group *Group) stageChunk(command *statev1.StageChunk) *statev1.DecisionResult {
	if rejection := validateChunk(command, group.getMaxBlobSize()); rejection != nil {
		return rejection
	}
	blob := command.Blob
	staged := group.stagedBlobs.Get(blob.Id)
	if staged == nil {
		// A delayed duplicate must not stage a claimed blob again: its expiry would delete it.
		if _, isClaimed := group.store.Get(makeChunkKey(blob, 0)); isClaimed {
			return &statev1.DecisionResult{}
		}
		if stagedBytes := group.countStagedBytes(); stagedBytes+blob.SizeBytes > maxStagedBytes ||
			group.stagedBlobs.Len() >= maxStagedCount {
			return reject(apierror.Overloaded, "decision group %d has %d bytes staged in %d blobs",
				group.id, stagedBytes, group.stagedBlobs.Len())
		}
		if rejection := group.checkStagingShare(command); rejection != nil {
			return rejection
		}
		staged = &statev1.StagedBlobRecord{
			Blob:       blob,
			Tenant:     command.Tenant,
			DeadlineMs: group.nowMs + stagingTimeoutMs,
			Received:   make([]bool, countChunks(blob)),
		}
	}
	if staged.Blob.SizeBytes != blob.SizeBytes {
		return reject(apierror.Conflict, "blob %#x has %d bytes, not %d", blob.Id, staged.Blob.SizeBytes, blob.SizeBytes)
	}
	if group.hasThirdVersion() {
		// A value that is still arriving does not expire, however slow replication is.
		staged.DeadlineMs, staged.AwaitsClock = group.nowMs+stagingTimeoutMs, true
	}
	staged.Received[command.ChunkIndex] = true
	group.stagedBlobs.Set(blob.Id, staged)
	group.store.Set(makeChunkKey(blob, command.ChunkIndex), command.Data)
	return &statev1.DecisionResult{}
}

func (group *Group) countStagedBytes() (stagedBytes uint64) {
	for staged := range group.stagedBlobs.IterateUnordered() {
		stagedBytes += staged.Blob.SizeBytes
	}
	return stagedBytes
}

// checkStaged verifies that the nonempty blobs are distinct and completely staged.
func (group *Group) checkStaged(blobs ...*statev1.Blob) *statev1.DecisionResult {
	var checkedIDs []uint64
	for _, blob := range blobs {
		if isEmptyBlob(blob) {
			continue
		}
		if slices.Contains(checkedIDs, blob.Id) {
			return reject(apierror.InvalidArgument, "blob %#x is used twice", blob.Id)
		}
		checkedIDs = append(checkedIDs, blob.Id)
		if staged := group.stagedBlobs.Get(blob.Id); staged.GetBlob().GetSizeBytes() != blob.SizeBytes ||
			slices.Contains(staged.Received, false) {
			rejection := reject(apierror.Unavailable, "blob %#x of %d bytes is not staged, or has expired", blob.Id, blob.SizeBytes)
			rejection.MissingBlobId = blob.Id
			return rejection
		}
	}
	return nil
}

// claimBlobs keeps blobs that passed checkStaged until deleteBlobs is called.
func (group *Group) claimBlobs(blobs ...*statev1.Blob) {
	for _, blob := range blobs {
		if !isEmptyBlob(blob) {
			group.stagedBlobs.Delete(blob.Id)
		}
	}
}

func (group *Group) deleteBlobs(blobs ...*statev1.Blob) {
	for _, blob := range blobs {
		for chunkIndex := range countChunks(blob) {
			group.store.Delete(makeChunkKey(blob, chunkIndex))
		}
	}
}

// readBlob returns the value of a complete blob. The caller must not modify it.
func (group *Group) readBlob(blob *statev1.Blob) []byte {
	if countChunks(blob) == 1 {
		return group.mustGet(makeChunkKey(blob, 0))
	}
	value := make([]byte, 0, blob.GetSizeBytes())
	for chunkIndex := range countChunks(blob) {
		value = append(value, group.mustGet(makeChunkKey(blob, chunkIndex))...)
	}
	return value
}

// readSmallBlob returns the value of a blob of at most one chunk, and otherwise blob itself.
func (group *Group) readSmallBlob(blob *statev1.Blob) (value []byte, unread *statev1.Blob) {
	if countChunks(blob) > 1 {
		return nil, blob
	}
	return group.readBlob(blob), nil
}

const missingChunkText = "was deleted while it was being read"

// IsMissingChunk reports whether err is the answer to a ReadChunk query for a chunk that the group does not have.
func IsMissingChunk(err error) bool {
	return strings.HasSuffix(apierror.GetDetail(err).GetMessage(), missingChunkText)
}

func (group *Group) readChunk(query *statev1.ReadChunk) *statev1.DecisionResult {
	if query.ChunkIndex >= countChunks(query.Blob) {
		return reject(apierror.InvalidArgument, "chunk_index %d of a blob of %d bytes is out of range",
			query.ChunkIndex, query.Blob.GetSizeBytes())
	}
	chunk, found := group.store.Get(makeChunkKey(query.Blob, query.ChunkIndex))
	if !found {
		// The caller's retry learns why.
		return reject(apierror.Unavailable, "blob %#x "+missingChunkText, query.Blob.Id)
	}
	if query.SizeBytes != 0 {
		end := uint64(query.OffsetBytes) + uint64(query.SizeBytes)
		if end > uint64(len(chunk)) {
			return reject(apierror.InvalidArgument, "the range ends at %d, expected at most the chunk's %d bytes", end, len(chunk))
		}
		chunk = chunk[query.OffsetBytes:end]
	}
	return &statev1.DecisionResult{Chunk: chunk}
}

func (group *Group) expireStagedBlobs() {
	for _, staged := range group.stagedBlobs.Select(func(staged *statev1.StagedBlobRecord) bool { return staged.DeadlineMs <= group.nowMs }) {
		group.stagedBlobs.Delete(staged.Blob.Id)
		group.deleteBlobs(staged.Blob)
	}
}
