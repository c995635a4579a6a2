package wire

// Relayed carries a message between two replicas whose link is down, through a third replica of their group.
// It is malformed for a binary below cluster version 5.
type Relayed struct {
	// Message has the From and To of the two ends. Its body is a *RecoveryRequest, *RecoveryResponse, *TransferRequest,
	// *TransferChunk, *TransferPart, *ProbeRequest or *ProbeResponse.
	Message *Message
}

func appendRelayed(buffer []byte, relayed *Relayed) []byte {
	return AppendMessage(AppendIntegers(buffer, relayed.Message.From, relayed.Message.To), relayed.Message)
}

func (decoder *Decoder) readRelayed() *Relayed {
	from, to := decoder.ReadInteger(), decoder.ReadInteger()
	// The bound on the kind excludes a nested Relayed.
	message := decoder.readMessage(from, to, kindPartRequest)
	switch message.Body.(type) {
	case *RecoveryRequest, *RecoveryResponse, *TransferRequest, *TransferChunk, *TransferPart, *ProbeRequest, *ProbeResponse:
	default:
		decoder.setError("relayed message has a body of type %T, expected that of a recovery, a transfer or a probe", message.Body)
	}
	if from == 0 || to == 0 {
		decoder.setError("relayed message is from node %d to node %d, expected positive IDs", from, to)
	}
	return &Relayed{Message: message}
}
