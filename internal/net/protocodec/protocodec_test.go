package protocodec

import (
	"bytes"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

func drawValue(t *rapid.T, field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	number := rapid.Int64().Draw(t, string(field.Name()))
	switch value := empty.Interface().(type) {
	case protoreflect.Message:
		drawFields(t, value)
		return empty
	case string:
		return protoreflect.ValueOf(rapid.String().Draw(t, "text"))
	case []byte:
		return protoreflect.ValueOf(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes"))
	case bool:
		return protoreflect.ValueOf(number%2 == 0)
	default:
		return protoreflect.ValueOf(reflect.ValueOf(number).Convert(reflect.TypeOf(value)).Interface())
	}
}

func drawFields(t *rapid.T, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for range min(fields.Len(), 3) {
		if field := fields.Get(rapid.IntRange(0, fields.Len()-1).Draw(t, "field")); field.IsList() {
			list := message.Mutable(field).List()
			list.Append(drawValue(t, field, list.NewElement()))
		} else {
			message.Set(field, drawValue(t, field, message.NewField(field)))
		}
	}
}

// This also fails if a generated codec is older than its message.
func TestGeneratedCodecsAgreeWithReflection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, message := range []proto.Message{
			&statev1.DecisionCommand{}, &statev1.DecisionQuery{}, &statev1.DecisionResult{},
			&statev1.ShardCommand{}, &statev1.ShardQuery{}, &statev1.ShardResult{}, &statev1.CatalogCommand{},
		} {
			drawFields(t, message.ProtoReflect())
			expected, err := proto.Marshal(message)
			if encoded := MustMarshal(message); err != nil || !bytes.Equal(encoded, expected) {
				t.Fatalf("{%v} encodes as %x, expected %x (error %v)", message, encoded, expected, err)
			}
			decoded := message.ProtoReflect().New().Interface()
			if err := UnmarshalUnchecked(expected, decoded); err != nil || !proto.Equal(decoded, message) {
				t.Fatalf("{%v} decodes as {%v} with error %v", message, decoded, err)
			}
		}
	})
}
