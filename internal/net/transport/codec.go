package transport

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A limit on a message's bytes does not bound its memory: an empty element of a list takes 2 bytes
// on the wire and about 90 once decoded. So a request's elements are counted before it is decoded.
const (
	// maxElementCount bounds the fields and list elements, at all depths. The largest valid request, a
	// relay's upload header for 20,000 clients, has 60,000.
	maxElementCount = 1 << 17
	// maxPackedBytes bounds the packed lists of numbers. A list of 2^20 prior spends has up to 9 MiB.
	maxPackedBytes = 16 << 20
	// maxJSONValueCount is the same bound for JSON, in which a number is an element like any other.
	maxJSONValueCount = 1 << 21
)

// UnmarshalBounded is proto.Unmarshal, but refuses a message that would take far more memory than its encoding.
func UnmarshalBounded(data []byte, message proto.Message) error {
	// An element takes at least 2 bytes, so a smaller message needs no pass.
	if len(data) > 2*maxElementCount {
		var counter elementCounter
		if counter.addMessage(data, message.ProtoReflect().Descriptor()); counter.elementCount > maxElementCount ||
			counter.packedBytes > maxPackedBytes {
			return fmt.Errorf("message has too many elements, expected at most %d, and %d bytes of packed numbers",
				maxElementCount, maxPackedBytes)
		}
	}
	return proto.Unmarshal(data, message)
}

type elementCounter struct{ elementCount, packedBytes int }

// addMessage stops at a malformed field, where proto.Unmarshal fails too. No message of the API
// contains its own type, which bounds the recursion.
func (counter *elementCounter) addMessage(data []byte, descriptor protoreflect.MessageDescriptor) {
	for len(data) > 0 && counter.elementCount <= maxElementCount {
		number, wireType, fieldLength := protowire.ConsumeField(data)
		if fieldLength < 0 {
			return
		}
		counter.elementCount++
		if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagLength:])
			if field.Message() != nil {
				counter.addMessage(value, field.Message())
			} else if field.IsPacked() {
				counter.packedBytes += len(value)
			}
		}
		data = data[fieldLength:]
	}
}

// newBoundedCodecs replaces each of a Connect handler's default codecs.
func newBoundedCodecs() connect.Option {
	return connect.WithOptions(connect.WithCodec(binaryCodec{}), connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")))
}

type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (codec binaryCodec) Marshal(message any) ([]byte, error) {
	return codec.MarshalAppend(nil, message)
}

// MarshalAppend lets Connect reuse its buffers.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	return UnmarshalBounded(data, message.(proto.Message))
}

// jsonCodec is its own name.
type jsonCodec string

func (codec jsonCodec) Name() string { return string(codec) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

// Unmarshal also counts the braces and commas in strings. Long strings are base64, which has neither.
func (jsonCodec) Unmarshal(data []byte, message any) error {
	if bytes.Count(data, []byte("{")) > maxElementCount || bytes.Count(data, []byte(",")) > maxJSONValueCount {
		return fmt.Errorf("message has too many elements, expected at most %d objects and %d values", maxElementCount, maxJSONValueCount)
	}
	return unmarshalJSONRequest(data, message.(proto.Message))
}
