package transport

import (
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
)

const unpaddedToken = `(?:[\w+/-]|\\/){43}`

var (
	// separateTokensPattern matches tokens that are each in unpadded base64: two of them, or one on each line. Their
	// concatenation may be valid base64 of other tokens.
	separateTokensPattern = regexp.MustCompile(`"tokens"\s*:\s*"(?:` + unpaddedToken + `|(?:` + unpaddedToken + `(?:\\[rn])+)+)` +
		unpaddedToken + `(?:\\[rn])*"`)
	// syntaxErrorPattern captures the part of protojson's error before the quoted input.
	syntaxErrorPattern = regexp.MustCompile(`syntax error \(line \d+:\d+\)`)
	// tokenTextPattern matches hex or base64, with JSON's escapes, that is longer than any name of the API.
	tokenTextPattern = regexp.MustCompile(`[\w+/=\\-]{43,}`)
)

// unmarshalJSONRequest refuses unknown fields and enum names. Its errors contain no patient token.
func unmarshalJSONRequest(data []byte, message proto.Message) error {
	if separateTokensPattern.Match(data) {
		return errors.New("tokens may be separately encoded tokens, expected padded base64 of the concatenated 32-byte tokens")
	}
	err := protojson.Unmarshal(data, message)
	if err == nil {
		return protorange.Range(message.ProtoReflect(), checkHexTokens)
	}
	if position := syntaxErrorPattern.FindString(err.Error()); position != "" {
		return fmt.Errorf("%s: invalid JSON, or a value of the wrong type", position)
	}
	return fmt.Errorf("%.300s", tokenTextPattern.ReplaceAllString(err.Error(), "[redacted]"))
}

// checkHexTokens refuses a field named tokens whose text was hex, which is also valid base64: two tokens decode to three
// others. It encodes the value again, because decoding skips line ends and JSON's escapes.
func checkHexTokens(path protopath.Values) error {
	last := path.Index(-1)
	if field := last.Step.FieldDescriptor(); field == nil || field.Name() != "tokens" {
		return nil
	}
	const hexTokenLength = 64
	value, _ := last.Value.Interface().([]byte)
	if text := base64.StdEncoding.EncodeToString(value); len(text) >= hexTokenLength && strings.Trim(text, "0123456789abcdefABCDEFx") == "" {
		return errors.New("tokens is in hex, expected base64 of the concatenated 32-byte tokens")
	}
	return nil
}
