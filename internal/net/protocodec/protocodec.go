// Package protocodec encodes the state machines' commands and results with the generated codecs of
// buf.gen.codecs.yaml, and with reflection where a message has none.
//
// The generated codecs check neither that strings are UTF-8 nor that unknown fields are well formed, and
// omit a negative zero. So stored and hashed messages never use them.
package protocodec

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Marshal is like [proto.Marshal].
func Marshal(message proto.Message) ([]byte, error) {
	if generated, found := message.(interface{ MarshalVT() ([]byte, error) }); found {
		return generated.MarshalVT()
	}
	return proto.Marshal(message)
}

// MustMarshal is [Marshal] for a message whose strings are valid.
func MustMarshal(message proto.Message) []byte {
	encoded, err := Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}

// UnmarshalUnchecked is like [proto.Unmarshal], but may accept invalid strings and unknown fields. message must be empty.
func UnmarshalUnchecked(encoded []byte, message proto.Message) error {
	if generated, found := message.(interface{ UnmarshalVT([]byte) error }); found {
		return generated.UnmarshalVT(encoded)
	}
	return proto.Unmarshal(encoded, message)
}

// Unmarshal is like [proto.Unmarshal], and is faster for the messages that isStorable accepts, which must
// check the strings and unknown fields that the caller keeps. Any other message is decoded again. message must be empty.
func Unmarshal[Message proto.Message](encoded []byte, message Message, isStorable func(Message) bool) error {
	if UnmarshalUnchecked(encoded, message) == nil && isStorable(message) {
		return nil
	}
	return proto.Unmarshal(encoded, message)
}

// HasUnknownFields does not look into nested messages. message may be nil.
func HasUnknownFields[Message proto.Message](message Message) bool {
	return len(message.ProtoReflect().GetUnknown()) > 0
}
