package patient

import (
	"strings"
	"testing"
)

// A decision group redacts the keys in which FindTokens finds a token, so a changed result would change how a stored log replays.
func TestFindTokensIsPinnedByStoredLogs(t *testing.T) {
	mixedCase := strings.Repeat("aB", 21)
	for text, expected := range map[string]bool{
		strings.Repeat("5f", 32):               true,
		"survey " + strings.Repeat("5F", 32):   true,
		strings.Repeat("5f", 32)[1:]:           false,
		mixedCase + "A":                        true,
		"+/" + mixedCase[2:] + "A":             true,
		"-_" + mixedCase[2:] + "A":             true,
		"+_" + mixedCase[2:] + "A":             false,
		mixedCase:                              false,
		mixedCase[:20] + "." + mixedCase:       false,
		strings.Repeat("long-name-", 8):        false,
		strings.Repeat("LONG-NAME-", 8):        false,
		"redacted:" + strings.Repeat("5f", 16): false,
	} {
		if hasToken := len(FindTokens(text)) > 0; hasToken != expected {
			t.Errorf("%q has hasToken %t, expected %t", text, hasToken, expected)
		}
	}
}
