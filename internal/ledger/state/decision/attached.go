package decision

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

const (
	// The field numbers of DecisionCommand.attached_chunks and StageChunk.data.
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
		chunk := &statev1.StageChunk{}
		values, otherFields := extractField(encodedChunk, chunkDataNumber)
		if err := proto.Unmarshal(otherFields, chunk); err != nil {
			return nil, nil, err
		}
		if len(values) > 0 {
			chunk.Data = values[len(values)-1]
		}
		if len(chunk.Data) < minAliasedBytes {
			chunk.Data = bytes.Clone(chunk.Data)
		}
		chunks = append(chunks, chunk)
	}
	return chunks, encodedOperation, nil
}

// aliasChunkData replaces the data of chunk, which may be nil, by the equal suffix of encodedCommand. A store then
// refers to the log entry, and does not write the data again.
func aliasChunkData(chunk *statev1.StageChunk, encodedCommand []byte) {
	if data := chunk.GetData(); len(data) >= minAliasedBytes && bytes.HasSuffix(encodedCommand, data) {
		chunk.Data = encodedCommand[len(encodedCommand)-len(data):]
	}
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
