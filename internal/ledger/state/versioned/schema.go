package versioned

import (
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// ErrUnknownField reports a field or command that this binary does not define.
var ErrUnknownField = errors.New("unknown field")

// releasedFields has a line "VERSION MESSAGE NUMBER" for each command field of an earlier version.
//
//go:embed released_fields.txt
var releasedFields string

type fieldID struct {
	message protoreflect.FullName
	number  protowire.Number
}

var getReleasedVersions = sync.OnceValue(func() map[fieldID]uint32 {
	versions := map[fieldID]uint32{}
	for line := range strings.Lines(releasedFields) {
		var id fieldID
		var version uint32
		if _, err := fmt.Sscan(line, &version, &id.message, &id.number); err != nil {
			panic(fmt.Sprintf("parse line %q of released_fields.txt: %v", line, err))
		}
		versions[id] = version
	}
	return versions
})

// getFieldVersion returns the version that introduced field. A field that is not listed is new.
func getFieldVersion(field protoreflect.FieldDescriptor) uint32 {
	if version, found := getReleasedVersions()[fieldID{field.ContainingMessage().FullName(), field.Number()}]; found {
		return version
	}
	return clusterversion.Current
}

// Schema holds the version of each field of one message type, nested messages included. It is immutable.
type Schema struct {
	name protoreflect.FullName
	// fields is indexed by field number.
	fields []fieldSchema
}

type fieldSchema struct {
	// version is zero if the field number is not defined.
	version uint32
	// message is nil for a scalar.
	message *Schema
}

// schemas maps a [protoreflect.MessageDescriptor] to its *Schema.
var schemas sync.Map

// GetSchema returns the schema of message's type.
func GetSchema(message proto.Message) *Schema {
	descriptor := message.ProtoReflect().Descriptor()
	schema, found := schemas.Load(descriptor)
	if !found {
		schema, _ = schemas.LoadOrStore(descriptor, compileSchema(descriptor, map[protoreflect.FullName]*Schema{}))
	}
	return schema.(*Schema)
}

func compileSchema(descriptor protoreflect.MessageDescriptor, compiled map[protoreflect.FullName]*Schema) *Schema {
	if schema, found := compiled[descriptor.FullName()]; found {
		return schema
	}
	schema := &Schema{name: descriptor.FullName()}
	compiled[schema.name] = schema
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		schema.fields = append(schema.fields, make([]fieldSchema, max(int(field.Number())+1-len(schema.fields), 0))...)
		schema.fields[field.Number()].version = getFieldVersion(field)
		if field.Message() != nil {
			schema.fields[field.Number()].message = compileSchema(field.Message(), compiled)
		}
	}
	return schema
}

// ScanVersion returns the highest version among the fields of a marshalled message. It reads only tags
// and lengths, and allocates nothing. The error is [ErrUnknownField], or a parse error.
func (schema *Schema) ScanVersion(encoded []byte) (uint32, error) {
	version := clusterversion.First
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return 0, protowire.ParseError(tagLength)
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
		if valueLength < 0 {
			return 0, protowire.ParseError(valueLength)
		}
		if int(number) >= len(schema.fields) || schema.fields[number].version == 0 {
			return 0, fmt.Errorf("%w %d in %s", ErrUnknownField, number, schema.name)
		}
		field := schema.fields[number]
		version = max(version, field.version)
		if field.message != nil && wireType == protowire.BytesType {
			nested, _ := protowire.ConsumeBytes(encoded[tagLength:])
			nestedVersion, err := field.message.ScanVersion(nested)
			if err != nil {
				return 0, err
			}
			version = max(version, nestedVersion)
		}
		encoded = encoded[tagLength+valueLength:]
	}
	return version, nil
}
