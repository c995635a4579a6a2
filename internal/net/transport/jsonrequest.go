package transport

import (
	"errors"
	"fmt"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

var (
	// hexTokensPattern matches tokens in hex, which is also valid base64: two would decode to three other tokens.
	hexTokensPattern = regexp.MustCompile(`"tokens"\s*:\s*"(?:[[:xdigit:]]{64})+"`)
	// syntaxErrorPattern captures the part of protojson's error before the quoted input.
	syntaxErrorPattern = regexp.MustCompile(`syntax error \(line \d+:\d+\)`)
	// tokenTextPattern matches hex or base64, with JSON's escapes, that is longer than any name of the API.
	tokenTextPattern = regexp.MustCompile(`[\w+/=\\-]{43,}`)
)

// unmarshalJSONRequest refuses unknown fields and enum names. Its errors contain no patient token.
func unmarshalJSONRequest(data []byte, message proto.Message) error {
	if hexTokensPattern.Match(data) {
		return errors.New("tokens is in hex, expected base64 of the concatenated 32-byte tokens")
	}
	err := protojson.Unmarshal(data, message)
	if err == nil {
		return nil
	}
	if position := syntaxErrorPattern.FindString(err.Error()); position != "" {
		return fmt.Errorf("%s: invalid JSON, or a value of the wrong type", position)
	}
	return fmt.Errorf("%.300s", tokenTextPattern.ReplaceAllString(err.Error(), "[redacted]"))
}
