package decision

import (
	"bytes"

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
