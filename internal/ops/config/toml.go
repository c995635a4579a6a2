package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// DecodeTOML decodes data into target strictly: an unknown key is an error, and errors give the
// line number. A UTF-8 byte-order mark and CRLF line ends are accepted.
func DecodeTOML(data []byte, target any) error {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(target)
	if unknownKeys, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		messages := make([]string, len(unknownKeys.Errors))
		for index, keyError := range unknownKeys.Errors {
			line, _ := keyError.Position()
			messages[index] = fmt.Sprintf("line %d: unknown key %q", line, strings.Join(keyError.Key(), "."))
		}
		return errors.New(strings.Join(messages, "; "))
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		message := strings.TrimPrefix(decodeError.Error(), "toml: ")
		// The library would name only the first byte of a no-break space or a typographic quote.
		if lines := bytes.Split(data, []byte("\n")); line >= 1 && line <= len(lines) && column >= 1 && column <= len(lines[line-1]) {
			if character, size := utf8.DecodeRune(lines[line-1][column-1:]); size > 1 {
				message = fmt.Sprintf("character %#U is not valid here: use plain spaces and quotes", character)
			}
		}
		if key := decodeError.Key(); len(key) > 0 {
			message = strings.Join(key, ".") + ": " + message
		}
		return fmt.Errorf("line %d: %s", line, message)
	}
	var root map[string]any
	if err = cmp.Or(err, toml.Unmarshal(data, &root)); err != nil {
		return err
	}
	return checkKeysAreDistinct(root, "")
}

// checkKeysAreDistinct refuses two keys of a table that differ only in letter case. go-toml assigns both to one
// struct field, and keeps the last. prefix is the dotted path of value.
func checkKeysAreDistinct(value any, prefix string) error {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			if err := checkKeysAreDistinct(element, prefix); err != nil {
				return err
			}
		}
	case map[string]any:
		keysByLowerCase := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, found := keysByLowerCase[strings.ToLower(key)]; found {
				return fmt.Errorf("keys %q and %q differ only in letter case: write both in lower case, or remove one", prefix+other, prefix+key)
			}
			keysByLowerCase[strings.ToLower(key)] = key
			if err := checkKeysAreDistinct(value[key], prefix+key+"."); err != nil {
				return err
			}
		}
	}
	return nil
}

// EncodeTOML returns the text of the configuration file.
func (file *File) EncodeTOML() ([]byte, error) { return toml.Marshal(file) }

// ReadBoundedFile is os.ReadFile, but refuses a file of more than maxBytes.
func ReadBoundedFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(maxBytes)+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", path, maxBytes)
	}
	return data, nil
}

// ParseFile reads a file of at most maxBytes, and names it in an error of parse.
func ParseFile[Value any](path string, maxBytes int, parse func([]byte) (Value, error)) (value Value, err error) {
	data, err := ReadBoundedFile(path, maxBytes)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
