package wire

// The bodies in this file, and a [RecoveryResponse] with a StopNotice, are malformed for a binary below cluster version 3.

// StopNotice is the final state of an incarnation that has left Raft for good.
type StopNotice struct {
	// Nonce identifies the incarnation.
	Nonce uint64
	// Challenge is zero, or that of the recipient's [StopReceipt].
	Challenge uint64
	Term      uint64
	Last      Position
	// MembershipIndex is that of the last membership, which is committed.
	MembershipIndex uint64
	// Witnesses is empty unless Challenge is set. With the sender, they are a majority of the voters.
	Witnesses []uint64
}

// StopReceipt answers a [StopNotice].
type StopReceipt struct {
	// Nonce is the notice's.
	Nonce     uint64
	Challenge uint64
	// IsConfirmed is true if the sender has stored a notice with Challenge.
	IsConfirmed bool
}

// UnrecoveredStop says that an incarnation has not recovered, and never will.
type UnrecoveredStop struct{ Nonce uint64 }

func appendStopNotice(buffer []byte, notice *StopNotice) []byte {
	buffer = AppendPosition(AppendIntegers(buffer, notice.Nonce, notice.Challenge, notice.Term), notice.Last)
	return appendList(AppendIntegers(buffer, notice.MembershipIndex), notice.Witnesses)
}

func (decoder *Decoder) readStopNotice() *StopNotice {
	return &StopNotice{
		Nonce:           decoder.ReadInteger(),
		Challenge:       decoder.ReadInteger(),
		Term:            decoder.ReadInteger(),
		Last:            decoder.ReadPosition(),
		MembershipIndex: decoder.ReadInteger(),
		Witnesses:       ReadList(decoder, decoder.ReadInteger),
	}
}
