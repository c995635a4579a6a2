package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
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
	return err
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
