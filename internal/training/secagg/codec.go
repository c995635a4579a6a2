package secagg

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const (
	formatVersion = 1
	maxNameLength = 255
)

var errTruncated = errors.New("a field is truncated")

// encodable is a value with exactly one encoding: a version byte, then its fields.
type encodable interface {
	writeFields(*cryptobyte.Builder)
	readFields(*cryptobyte.String) error
	validateFields() error
}

// encodeValue encodes a value that has passed validateFields.
func encodeValue(value encodable) []byte {
	const usualContextSize = 512
	builder := cryptobyte.NewBuilder(make([]byte, 0, usualContextSize))
	builder.AddUint8(formatVersion)
	value.writeFields(builder)
	return builder.BytesOrPanic()
}

// decodeValue decodes and validates value, which does not alias encoded.
func decodeValue(name string, encoded []byte, value encodable) error {
	input := cryptobyte.String(encoded)
	var version uint8
	if !input.ReadUint8(&version) || version != formatVersion {
		return fmt.Errorf("%s has format version %d, expected %d", name, version, formatVersion)
	}
	if err := value.readFields(&input); err != nil {
		return fmt.Errorf("%s of %d bytes: %w", name, len(encoded), err)
	}
	if !input.Empty() {
		return fmt.Errorf("%s has %d trailing bytes", name, len(input))
	}
	if err := value.validateFields(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// writeList writes a u16 list of fixed-size arrays, which getBytes slices.
func writeList[T any](builder *cryptobyte.Builder, list []T, getBytes func(*T) []byte) {
	builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) {
		for index := range list {
			child.AddBytes(getBytes(&list[index]))
		}
	})
}

func readList[T any](input *cryptobyte.String, list *[]T, getBytes func(*T) []byte) bool {
	var content cryptobyte.String
	if !input.ReadUint16LengthPrefixed(&content) {
		return false
	}
	*list = make([]T, len(content)/len(getBytes(new(T))))
	for index := range *list {
		content.CopyBytes(getBytes(&(*list)[index]))
	}
	return content.Empty()
}
