package common

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"math"
	"os"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestFormatBoundErrsInTheSafeDirection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.OneOf(rapid.Float64Range(1e-15, 1e18), rapid.Float64Range(0.99999, 1.00001)).Draw(t, "value")
		lower, _ := strconv.ParseFloat(formatLowerBound(value), 64)
		upper, _ := strconv.ParseFloat(FormatUpperBound(value), 64)
		if lower > value || upper < value || upper-lower > 2e-5*value {
			t.Fatalf("bounds are %v and %v, expected them close around %v", lower, upper, value)
		}
	})
}

func TestRenyiValueIsAnExactJSONNumber(t *testing.T) {
	encoded, err := json.Marshal([]RenyiValue{0, 1, 10e15, 25e14, math.MaxUint64})
	if expected := "[0,0.000000000000001,10,2.5,18446.744073709551615]"; err != nil || string(encoded) != expected {
		t.Errorf("JSON %s, error %v; expected %s", encoded, err, expected)
	}
}

func TestRedactTokensRemovesOnlyTokens(t *testing.T) {
	hexToken, base64Token := strings.Repeat("aB", 32), "ypeBEsobvcr6wjGzmiPcTaeG7/gUfE5yuYB3ha/uSLs="
	for _, testCase := range []struct{ argument, message, expected string }{
		{hexToken, "open " + hexToken, "open [patient token]"},
		{"--order=" + hexToken, "value " + hexToken[:40], "value [patient token]"},
		{base64Token, "command " + base64Token, "command [patient token]"},
		{"--" + base64Token, "flag --" + base64Token[:43], "flag --[patient token]"},
		{"/data/exports/hospital_north/2030/january/tokens.csv", "/data/exports/hospital_north/2030/january/tokens.csv", ""},
		{"heart", "SHA-256 " + hexToken, ""},
	} {
		if testCase.expected == "" {
			testCase.expected = testCase.message
		}
		if redacted := RedactTokens(testCase.message, []string{testCase.argument}); redacted != testCase.expected {
			t.Errorf("argument %q: message %q, expected %q", testCase.argument, redacted, testCase.expected)
		}
	}
}

func TestRedactTokensKeepsPathsOfATokensLength(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("HOME", "/Users/Alice")
	const token = "ypeBEsobvcr6wjGzmiPcTaeG7/gUfE5yuYB3ha/uSLs"
	for _, directory := range []string{"exports", token} {
		testutil.RequireNoError(t, os.MkdirAll(directory, 0o700))
	}
	for text, isPath := range map[string]bool{
		"/usr/share/exports/hospital-north/tokens_12": true,
		"exports/hospital/north/2030/january/tokens1": true,
		"/Users/Alice/Documents/Exports/January/Rows": true,
		token:                                 false,
		strings.ToLower(token):                false,
		"exports/" + token[:35]:               false,
		"/Users/Alice/" + token[8:] + "=":     false,
		"exports/" + strings.Repeat("a1", 17): false,
	} {
		for _, argument := range []string{text, "--config=" + text} {
			if redacted := RedactTokens(text, []string{argument}); (redacted == text) != isPath {
				t.Errorf("argument %q: message is %q, expected it to be unchanged: %t", argument, redacted, isPath)
			}
		}
	}
	t.Setenv("HOME", "/")
	for index := range 2000 {
		digest := sha256.Sum256([]byte(strconv.Itoa(index)))
		if text := base64.RawStdEncoding.EncodeToString(digest[:]); RedactTokens(text, []string{text}) != "[patient token]" {
			t.Errorf("token %s is not redacted", text)
		}
	}
}
