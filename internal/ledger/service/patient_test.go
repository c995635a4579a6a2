package service

import (
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestParseTokensRefusesTooManyTokens(t *testing.T) {
	const expectedText = "tokens has 1048577 tokens"
	if _, err := parseTokens("tokens", make([]byte, (MaxTokenCount+1)*patient.TokenSize)); err == nil ||
		!strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected text %q", err, expectedText)
	}
}
