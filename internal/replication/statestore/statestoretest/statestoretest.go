// Package statestoretest builds the commands and queries of state machines in tests.
package statestoretest

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// MarshalOperation sets the field of envelope that has the type of operation, and
// marshals envelope. An operation of envelope's own type is marshalled as it is.
func MarshalOperation(envelope, operation proto.Message) []byte {
	descriptor, operationDescriptor := envelope.ProtoReflect().Descriptor(), operation.ProtoReflect().Descriptor()
	if descriptor == operationDescriptor {
		return statestore.Marshal(operation)
	}
	for index := range descriptor.Fields().Len() {
		if field := descriptor.Fields().Get(index); field.Message() == operationDescriptor {
			envelope.ProtoReflect().Set(field, protoreflect.ValueOfMessage(operation.ProtoReflect()))
			return statestore.Marshal(envelope)
		}
	}
	panic(fmt.Sprintf("envelope %T has no field of type %T", envelope, operation))
}
