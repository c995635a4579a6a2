package wire

import (
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Message goes from one replica of a group to another. It is immutable once
// sent, and may be lost, duplicated or reordered.
type Message struct {
	GroupID uint32
	// From and To are not encoded: the connection authenticates them.
	From, To uint64
	// IssuedToken is what To must echo for From to accept its Raft messages.
	// EchoedToken is the last IssuedToken that From received from To.
	IssuedToken, EchoedToken uint64
	// AppliedIndex and Latency tell a leader how well From would lead.
	AppliedIndex uint64
	Latency      time.Duration
	// Body is a *raftpb.Message, *RecoveryRequest, *RecoveryResponse,
	// *TransferRequest, *TransferChunk, *TransferPart, *StateHash, *StopNotice, *StopReceipt, *UnrecoveredStop,
	// *ProbeRequest, *ProbeResponse, *Relayed or Datagram, or nil to deliver only IssuedToken.
	Body any
	// IsBulk makes a Raft message take the connection for large entries. It is not encoded.
	IsBulk bool
}

// Datagram is a body for the node instead of a replica. The message's other fields are then unused.
type Datagram []byte

// RecoveryRequest asks for a peer's state, and makes the peer reject every Raft
// message from the sender's earlier incarnations.
type RecoveryRequest struct {
	// Nonce identifies the sender's incarnation.
	Nonce uint64
	Round uint64
}

// RecoveryResponse describes a replica at a time after it received Request.
type RecoveryResponse struct {
	Request RecoveryRequest
	// Nonce identifies the responder's incarnation.
	Nonce uint64
	Term  uint64
	// Last is the end of the log, unsynced entries included.
	Last Position
	// Committed is the membership at the commit index, and Latest the one at Last.
	Committed, Latest Membership
	IsLeader          bool
	// HasBarrier is true if the responder, as leader, has committed an entry
	// that it proposed after it first received Request.Nonce.
	HasBarrier bool
	// StopNotice is nil unless the responder is a witness of the clean stop of the requester's previous incarnation.
	StopNotice *StopNotice
}

// TransferRequest asks for one chunk of a copy of the receiver's log.
type TransferRequest struct {
	TransferID uint64
	// Sequence counts chunks. The request for chunk zero starts the transfer.
	Sequence uint64
	// CommitIndex and Last describe the log that the sender already has.
	CommitIndex uint64
	Last        Position
	// Offset counts the bytes of the chunk that have arrived in parts.
	Offset uint64
}

// TransferChunk answers a [TransferRequest]. The chunks of a transfer hold a
// snapshot's pairs, if one is needed, and then the entries that follow.
type TransferChunk struct {
	TransferID, Sequence uint64
	// Term, CommitIndex and Last describe the source when the transfer started.
	Term, CommitIndex uint64
	Last              Position
	// Previous precedes Entries. In chunk zero, it is also the snapshot's position.
	Previous Position
	// SnapshotMembership has a zero Index if the transfer has no snapshot.
	SnapshotMembership Membership
	Pairs              []Pair
	Entries            []*raftpb.Entry
	IsFinal            bool
}

// StateHash is the digest of a replica's key space after the entry at Index.
type StateHash struct {
	Index  uint64
	Digest [sha256.Size]byte
}

// Pair is one element of a state machine's key space.
type Pair struct{ Key, Value []byte }

const (
	kindToken = iota
	kindRaft
	kindRecoveryRequest
	kindRecoveryResponse
	kindTransferRequest
	kindTransferChunk
	kindStateHash
	kindDatagram
	kindStopNotice
	kindStopReceipt
	// kindWitnessResponse is a RecoveryResponse that ends with a StopNotice.
	kindWitnessResponse
	kindUnrecoveredStop
	kindProbeRequest
	kindProbeResponse
	kindTransferPart
	// kindPartRequest is a TransferRequest with an Offset, and without the fields that describe the log.
	kindPartRequest
	kindRelayed
)

// EstimateSize returns roughly the memory that message retains, in bytes.
func (message *Message) EstimateSize() int {
	const overheadBytes = 128
	size := overheadBytes
	var entries []*raftpb.Entry
	switch body := message.Body.(type) {
	case Datagram:
		size += len(body)
	case *raftpb.Message:
		entries = body.GetEntries()
	case *Relayed:
		size += body.Message.EstimateSize()
	case *TransferPart:
		size += len(body.Data)
	case *TransferChunk:
		entries = body.Entries
		for _, pair := range body.Pairs {
			size += len(pair.Key) + len(pair.Value)
		}
	}
	for _, entry := range entries {
		size += overheadBytes + len(entry.GetData())
	}
	return size
}

// AppendMessage appends: GroupID, IssuedToken, EchoedToken, AppliedIndex,
// Latency in milliseconds, the body's kind, and the body's fields in their
// order of declaration. A Raft message is: Type, Term, LogTerm, Index, Commit,
// Reject, RejectHint, Context, Entries.
func AppendMessage(buffer []byte, message *Message) []byte {
	buffer = AppendIntegers(buffer, uint64(message.GroupID), message.IssuedToken, message.EchoedToken,
		message.AppliedIndex, uint64(min(message.Latency.Milliseconds(), math.MaxUint32)))
	switch body := message.Body.(type) {
	case nil:
		return AppendIntegers(buffer, kindToken)
	case *raftpb.Message:
		buffer = AppendIntegers(buffer, kindRaft, uint64(body.GetType()), body.GetTerm(), body.GetLogTerm(),
			body.GetIndex(), body.GetCommit(), encodeBool(body.GetReject()), body.GetRejectHint())
		return appendEntries(AppendBytes(buffer, body.GetContext()), body.GetEntries())
	case *RecoveryRequest:
		return AppendIntegers(buffer, kindRecoveryRequest, body.Nonce, body.Round)
	case *RecoveryResponse:
		if body.StopNotice != nil {
			return appendStopNotice(appendRecoveryResponse(AppendIntegers(buffer, kindWitnessResponse), body), body.StopNotice)
		}
		return appendRecoveryResponse(AppendIntegers(buffer, kindRecoveryResponse), body)
	case *StopNotice:
		return appendStopNotice(AppendIntegers(buffer, kindStopNotice), body)
	case *UnrecoveredStop:
		return AppendIntegers(buffer, kindUnrecoveredStop, body.Nonce)
	case *ProbeRequest:
		return appendList(AppendIntegers(buffer, kindProbeRequest), body.Suspects)
	case *ProbeResponse:
		return appendList(AppendIntegers(buffer, kindProbeResponse), body.Silent)
	case *StopReceipt:
		return AppendIntegers(buffer, kindStopReceipt, body.Nonce, body.Challenge, encodeBool(body.IsConfirmed))
	case *TransferRequest:
		return appendTransferRequest(buffer, body)
	case *TransferChunk:
		return appendTransferChunk(AppendIntegers(buffer, kindTransferChunk), body)
	case *TransferPart:
		return appendTransferPart(AppendIntegers(buffer, kindTransferPart), body)
	case *StateHash:
		return AppendBytes(AppendIntegers(buffer, kindStateHash, body.Index), body.Digest[:])
	case *Relayed:
		return appendRelayed(AppendIntegers(buffer, kindRelayed), body)
	case Datagram:
		return AppendBytes(AppendIntegers(buffer, kindDatagram), body)
	default:
		panic(fmt.Sprintf("message body has type %T", body))
	}
}

// DecodeMessage decodes what [AppendMessage] wrote on a connection from node
// from to node to.
func DecodeMessage(data []byte, from, to uint64) (*Message, error) {
	decoder := NewDecoder(data)
	message := decoder.readMessage(from, to, kindRelayed)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return message, nil
}

func (decoder *Decoder) readMessage(from, to, maxKind uint64) *Message {
	message := &Message{
		GroupID:      uint32(decoder.ReadBounded("group ID", math.MaxUint32)),
		From:         from,
		To:           to,
		IssuedToken:  decoder.ReadInteger(),
		EchoedToken:  decoder.ReadInteger(),
		AppliedIndex: decoder.ReadInteger(),
		Latency:      time.Duration(decoder.ReadBounded("latency", math.MaxUint32)) * time.Millisecond,
	}
	switch decoder.ReadBounded("message kind", maxKind) {
	case kindRaft:
		message.Body = decoder.readRaftMessage(from, to)
	case kindRecoveryRequest:
		message.Body = &RecoveryRequest{Nonce: decoder.ReadInteger(), Round: decoder.ReadInteger()}
	case kindRecoveryResponse:
		message.Body = decoder.readRecoveryResponse()
	case kindWitnessResponse:
		response := decoder.readRecoveryResponse()
		message.Body, response.StopNotice = response, decoder.readStopNotice()
	case kindStopNotice:
		message.Body = decoder.readStopNotice()
	case kindUnrecoveredStop:
		message.Body = &UnrecoveredStop{Nonce: decoder.ReadInteger()}
	case kindProbeRequest:
		message.Body = &ProbeRequest{Suspects: ReadList(decoder, decoder.ReadInteger)}
	case kindProbeResponse:
		message.Body = &ProbeResponse{Silent: ReadList(decoder, decoder.ReadInteger)}
	case kindStopReceipt:
		message.Body = &StopReceipt{Nonce: decoder.ReadInteger(), Challenge: decoder.ReadInteger(), IsConfirmed: decoder.readBool()}
	case kindTransferRequest:
		message.Body = &TransferRequest{
			TransferID:  decoder.ReadInteger(),
			Sequence:    decoder.ReadInteger(),
			CommitIndex: decoder.ReadInteger(),
			Last:        decoder.ReadPosition(),
		}
	case kindTransferChunk:
		message.Body = decoder.readTransferChunk()
	case kindTransferPart:
		message.Body = decoder.readTransferPart()
	case kindPartRequest:
		message.Body = decoder.readPartRequest()
	case kindStateHash:
		message.Body = decoder.readStateHash()
	case kindDatagram:
		message.Body = Datagram(decoder.ReadBytes())
	case kindRelayed:
		message.Body = decoder.readRelayed()
	}
	return message
}

func appendRecoveryResponse(buffer []byte, response *RecoveryResponse) []byte {
	buffer = AppendIntegers(buffer, response.Request.Nonce, response.Request.Round, response.Nonce, response.Term)
	buffer = AppendMembership(AppendMembership(AppendPosition(buffer, response.Last), response.Committed), response.Latest)
	return AppendIntegers(buffer, encodeBool(response.IsLeader), encodeBool(response.HasBarrier))
}

func (decoder *Decoder) readRecoveryResponse() *RecoveryResponse {
	return &RecoveryResponse{
		Request:    RecoveryRequest{Nonce: decoder.ReadInteger(), Round: decoder.ReadInteger()},
		Nonce:      decoder.ReadInteger(),
		Term:       decoder.ReadInteger(),
		Last:       decoder.ReadPosition(),
		Committed:  decoder.ReadMembership(),
		Latest:     decoder.ReadMembership(),
		IsLeader:   decoder.readBool(),
		HasBarrier: decoder.readBool(),
	}
}

func (decoder *Decoder) readRaftMessage(from, to uint64) *raftpb.Message {
	message := &raftpb.Message{
		From:       new(from),
		To:         new(to),
		Type:       raftpb.MessageType(decoder.ReadBounded("Raft message type", math.MaxInt32)).Enum(),
		Term:       new(decoder.ReadInteger()),
		LogTerm:    new(decoder.ReadInteger()),
		Index:      new(decoder.ReadInteger()),
		Commit:     new(decoder.ReadInteger()),
		Reject:     new(decoder.readBool()),
		RejectHint: new(decoder.ReadInteger()),
		Context:    decoder.ReadBytes(),
	}
	message.Entries = decoder.readEntries(message.GetIndex())
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if length := len(message.GetContext()); length != 0 && length != 8 {
			decoder.setError("heartbeat context has %d bytes, expected 0 or 8", length)
		}
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
	default:
		decoder.setError("Raft message type %s is never sent between nodes", message.GetType())
	}
	if message.GetTerm() == 0 {
		decoder.setError("Raft message has term 0")
	}
	return message
}

func (decoder *Decoder) readTransferChunk() *TransferChunk {
	chunk := &TransferChunk{
		TransferID:         decoder.ReadInteger(),
		Sequence:           decoder.ReadInteger(),
		Term:               decoder.ReadInteger(),
		CommitIndex:        decoder.ReadInteger(),
		Last:               decoder.ReadPosition(),
		Previous:           decoder.ReadPosition(),
		SnapshotMembership: decoder.ReadMembership(),
		Pairs:              ReadList(decoder, func() Pair { return Pair{Key: decoder.ReadBytes(), Value: decoder.ReadBytes()} }),
	}
	chunk.Entries = decoder.readEntries(chunk.Previous.Index)
	chunk.IsFinal = decoder.readBool()
	return chunk
}

func (decoder *Decoder) readStateHash() *StateHash {
	hash := &StateHash{Index: decoder.ReadInteger()}
	digest := decoder.ReadBytes()
	if len(digest) != sha256.Size {
		decoder.setError("state digest has %d bytes, expected %d", len(digest), sha256.Size)
	}
	copy(hash.Digest[:], digest)
	return hash
}
