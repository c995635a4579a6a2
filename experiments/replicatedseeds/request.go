package replicatedseeds

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// participantsFieldNumber extends RevealSharesRequest with a fixed32 that the product's schema
// lacks: the trustees among which the seeds are divided.
const participantsFieldNumber = 1000

func encodeParticipantsTag() []byte {
	return protowire.AppendTag(nil, participantsFieldNumber, protowire.Fixed32Type)
}

// addParticipants returns a copy of request that names participants.
func addParticipants(request *pomonav1.RevealSharesRequest, participants trusteeSet) *pomonav1.RevealSharesRequest {
	request = proto.CloneOf(request)
	request.ProtoReflect().SetUnknown(protowire.AppendFixed32(encodeParticipantsTag(), uint32(participants)))
	return request
}

func parseParticipants(request *pomonav1.RevealSharesRequest) (trusteeSet, error) {
	unknownFields := []byte(request.ProtoReflect().GetUnknown())
	value, found := bytes.CutPrefix(unknownFields, encodeParticipantsTag())
	if !found || len(value) != protowire.SizeFixed32() {
		return 0, fmt.Errorf("request has the unknown fields %.32x, expected only fixed32 field %d", unknownFields, participantsFieldNumber)
	}
	return trusteeSet(binary.LittleEndian.Uint32(value)), nil
}
