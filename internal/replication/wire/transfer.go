package wire

// MaxChunkBytes bounds the encoding of a [TransferChunk].
const MaxChunkBytes = 64 << 20

// TransferPart answers a [TransferRequest] with a range of its chunk's encoding. A chunk has at least one whole value or
// entry, which a slow link cannot carry within any fixed timeout. Nodes of version 3 do not know this message.
type TransferPart struct {
	TransferID, Sequence uint64
	// Offset is that of Data in the encoding, which has ChunkBytes.
	Offset, ChunkBytes uint64
	Data               []byte
}

// EncodeChunk returns the bytes that a chunk's parts consist of.
func EncodeChunk(chunk *TransferChunk) []byte {
	return appendTransferChunk(make([]byte, 0, (&Message{Body: chunk}).EstimateSize()), chunk)
}

// DecodeChunk is the inverse of [EncodeChunk]. The result aliases encoded.
func DecodeChunk(encoded []byte) (*TransferChunk, error) {
	decoder := NewDecoder(encoded)
	chunk := decoder.readTransferChunk()
	return chunk, decoder.Finish()
}

func appendTransferChunk(buffer []byte, chunk *TransferChunk) []byte {
	buffer = AppendIntegers(buffer, chunk.TransferID, chunk.Sequence, chunk.Term, chunk.CommitIndex)
	buffer = AppendMembership(AppendPosition(AppendPosition(buffer, chunk.Last), chunk.Previous), chunk.SnapshotMembership)
	buffer = AppendIntegers(buffer, uint64(len(chunk.Pairs)))
	for _, pair := range chunk.Pairs {
		buffer = AppendBytes(AppendBytes(buffer, pair.Key), pair.Value)
	}
	return AppendIntegers(appendEntries(buffer, chunk.Entries), encodeBool(chunk.IsFinal))
}

func appendTransferPart(buffer []byte, part *TransferPart) []byte {
	return AppendBytes(AppendIntegers(buffer, part.TransferID, part.Sequence, part.Offset, part.ChunkBytes), part.Data)
}

func (decoder *Decoder) readTransferPart() *TransferPart {
	part := &TransferPart{
		TransferID: decoder.ReadInteger(),
		Sequence:   decoder.ReadInteger(),
		Offset:     decoder.ReadBounded("part offset", MaxChunkBytes),
		ChunkBytes: decoder.ReadBounded("chunk size", MaxChunkBytes),
		Data:       decoder.ReadBytes(),
	}
	if len(part.Data) == 0 || part.Offset+uint64(len(part.Data)) > part.ChunkBytes {
		decoder.setError("part has %d bytes at offset %d, expected some of the chunk's %d", len(part.Data), part.Offset, part.ChunkBytes)
	}
	return part
}

// appendTransferRequest appends the kind too. A request has an Offset only after a part, so its receiver knows that kind.
func appendTransferRequest(buffer []byte, request *TransferRequest) []byte {
	if request.Offset != 0 {
		return AppendIntegers(buffer, kindPartRequest, request.TransferID, request.Sequence, request.Offset)
	}
	buffer = AppendIntegers(buffer, kindTransferRequest, request.TransferID, request.Sequence, request.CommitIndex)
	return AppendPosition(buffer, request.Last)
}

func (decoder *Decoder) readPartRequest() *TransferRequest {
	request := &TransferRequest{TransferID: decoder.ReadInteger(), Sequence: decoder.ReadInteger(), Offset: decoder.ReadInteger()}
	if request.Offset == 0 {
		decoder.setError("a request for a part has offset 0")
	}
	return request
}

// IsTransfer reports whether message carries a transfer's data.
func (message *Message) IsTransfer() bool {
	switch body := message.Body.(type) {
	case *TransferChunk, *TransferPart:
		return true
	case *Relayed:
		return body.Message.IsTransfer()
	}
	return false
}
