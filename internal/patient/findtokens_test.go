package patient

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"
	"testing"
)

func FuzzFindTokens(f *testing.F) {
	f.Add("", "")
	f.Add("survey-7f", "0-Retry/é")
	f.Fuzz(func(t *testing.T, prefix, suffix string) {
		token := sha256.Sum256([]byte(prefix))
		for _, encoded := range []string{
			hex.EncodeToString(token[:]), strings.ToUpper(hex.EncodeToString(token[:])),
			base64.StdEncoding.EncodeToString(token[:]), base64.RawURLEncoding.EncodeToString(token[:]),
		} {
			if text := prefix + encoded + suffix; !slices.Contains(FindTokens(text), Token(token)) {
				t.Errorf("the token in %q is not found", text)
			}
		}
	})
}

func TestOrdinaryKeyHasNoTokens(t *testing.T) {
	if tokens := FindTokens("quarterly-survey-0b8f6c1e-52d7-4a39-9f0e-7c3a1d2b4e65"); len(tokens) > 0 {
		t.Errorf("found %d tokens, expected none", len(tokens))
	}
}
