package decision

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
)

const (
	// The field numbers of DecisionCommand.stage_chunk, its attached_chunks, and StageChunk.data.
	stageChunkNumber     = 2
	attachedChunksNumber = 60
	chunkDataNumber      = 3
	// A shorter chunk is copied, because a store may keep it in memory, and would keep its whole command with it.
	minAliasedBytes = 64 << 10
)

// splitAttachedChunks returns the attached_chunks of a marshalled DecisionCommand, and the command without them.
// Their data aliases encodedCommand, whereas a generated decoder would copy it on every replica.
func splitAttachedChunks(encodedCommand []byte) (chunks []*statev1.StageChunk, encodedOperation []byte, err error) {
	encodedChunks, encodedOperation := extractField(encodedCommand, attachedChunksNumber)
	for _, encodedChunk := range encodedChunks {
		chunk, err := decodeChunk(encodedChunk)
		if err != nil {
			return nil, nil, err
		}
		chunks = append(chunks, chunk)
	}
	return chunks, encodedOperation, nil
}

// decodeOperation decodes a DecisionCommand without attached_chunks. A stage_chunk's data aliases encodedOperation.
func decodeOperation(encodedOperation []byte, command *statev1.DecisionCommand) error {
	if number, _, _ := protowire.ConsumeTag(encodedOperation); number == stageChunkNumber {
		if values, otherFields := extractField(encodedOperation, stageChunkNumber); len(values) == 1 && len(otherFields) == 0 {
			chunk, err := decodeChunk(values[0])
			command.Operation = &statev1.DecisionCommand_StageChunk{StageChunk: chunk}
			return err
		}
	}
	return protocodec.Unmarshal(encodedOperation, command, isStorable)
}

// decodeChunk does not copy large data. A store then refers to the log entry, and does not write the data again.
func decodeChunk(encodedChunk []byte) (*statev1.StageChunk, error) {
	chunk := &statev1.StageChunk{}
	values, otherFields := extractField(encodedChunk, chunkDataNumber)
	if err := proto.Unmarshal(otherFields, chunk); err != nil {
		return nil, err
	}
	if len(values) > 0 {
		chunk.Data = values[len(values)-1]
	}
	if len(chunk.Data) < minAliasedBytes {
		chunk.Data = bytes.Clone(chunk.Data)
	}
	return chunk, nil
}

// extractField returns the values of a length-delimited field, which alias message, and message without them.
// otherFields keeps a malformed suffix, so that its decoder fails.
func extractField(message []byte, fieldNumber protowire.Number) (values [][]byte, otherFields []byte) {
	// message[keptStart:offset] has other fields only.
	keptStart := 0
	for offset := 0; offset < len(message); {
		number, wireType, fieldLength := protowire.ConsumeField(message[offset:])
		if fieldLength < 0 {
			break
		}
		if number == fieldNumber && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(message[offset:])
			value, _ := protowire.ConsumeBytes(message[offset+tagLength:])
			values, otherFields = append(values, value), append(otherFields, message[keptStart:offset]...)
			keptStart = offset + fieldLength
		}
		offset += fieldLength
	}
	if len(otherFields) == 0 {
		return values, message[keptStart:]
	}
	return values, append(otherFields, message[keptStart:]...)
}

// OmitLargeValues returns a marshalled DecisionCommand as the archive's log stores it: without the data of models and of
// sealed sums. modelChunks are the omitted chunks of models, whose data aliases encodedCommand. A command without such
// chunks, or a malformed one, is returned as it is.
func OmitLargeValues(encodedCommand []byte) (stripped []byte, modelChunks []*statev1.StageChunk) {
	stripped = encodedCommand
	for _, fieldNumber := range []protowire.Number{stageChunkNumber, attachedChunksNumber} {
		encodedChunks, otherFields := extractField(stripped, fieldNumber)
		var encodedFields []byte
		hasOmission := false
		for _, encodedChunk := range encodedChunks {
			// The group rejects an invalid chunk, and so must the replay.
			if chunk, err := decodeChunk(encodedChunk); err == nil && validateChunk(chunk, MaxBlobSize) == nil &&
				chunk.Kind != statev1.BlobKind_BLOB_KIND_UNSPECIFIED {
				if chunk.Kind == statev1.BlobKind_BLOB_KIND_MODEL {
					modelChunks = append(modelChunks, chunk)
				}
				encodedChunk, hasOmission = protocodec.MustMarshal(&statev1.StageChunk{
					Blob: chunk.Blob, ChunkIndex: chunk.ChunkIndex, Tenant: chunk.Tenant, Kind: chunk.Kind, DataOmitted: true,
				}), true
			}
			encodedFields = protowire.AppendBytes(protowire.AppendTag(encodedFields, fieldNumber, protowire.BytesType), encodedChunk)
		}
		if hasOmission {
			stripped = slices.Concat(otherFields, encodedFields)
		}
	}
	return stripped, modelChunks
}
