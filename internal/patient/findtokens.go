package patient

import (
	"encoding/base64"
	"encoding/hex"
	"strings"
)

var base64Encodings = []*base64.Encoding{base64.RawStdEncoding.Strict(), base64.RawURLEncoding.Strict()}

// FindTokens decodes every substring of text that has the form of a token in hex or base64.
func FindTokens(text string) (tokens []Token) {
	hexLength, base64Length := hex.EncodedLen(TokenSize), base64.RawStdEncoding.EncodedLen(TokenSize)
	for rest := text; len(rest) >= base64Length; rest = rest[1:] {
		if decoded, _ := hex.DecodeString(rest[:min(len(rest), hexLength)]); len(decoded) == TokenSize {
			tokens = append(tokens, Token(decoded))
		}
		// Ordinary names are valid base64 too. A random token has letters of only one case with probability 4e-10.
		candidate := rest[:base64Length]
		if candidate == strings.ToLower(candidate) || candidate == strings.ToUpper(candidate) {
			continue
		}
		for _, encoding := range base64Encodings {
			if decoded, err := encoding.DecodeString(candidate); err == nil && len(decoded) == TokenSize {
				tokens = append(tokens, Token(decoded))
				break
			}
		}
	}
	return tokens
}
