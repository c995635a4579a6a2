package statestore

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Marshal serializes message identically on every replica. It panics on
// invalid UTF-8 in a string field, which no unmarshalled command can contain.
func Marshal(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}

// NewMessageCodec returns the codec of a table whose rows are Protocol Buffers
// messages that contain their own key.
func NewMessageCodec[Key cmp.Ordered, Message any, Pointer interface {
	*Message
	proto.Message
}](prefix byte, appendKey func([]byte, Key) []byte, getKey func(Pointer) Key) Codec[Key, Pointer] {
	return Codec[Key, Pointer]{
		Prefix:    prefix,
		AppendKey: appendKey,
		Encode:    func(message Pointer) []byte { return Marshal(message) },
		Decode: func(encoded []byte) (Key, Pointer, error) {
			message := Pointer(new(Message))
			err := proto.Unmarshal(encoded, message)
			return getKey(message), message, err
		},
	}
}

// AppendStringKey is a [Codec] AppendKey function.
func AppendStringKey(buffer []byte, key string) []byte { return append(buffer, key...) }

// AppendIntegerKey is a [Codec] AppendKey function that preserves numeric order.
func AppendIntegerKey(buffer []byte, key uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, key)
}
