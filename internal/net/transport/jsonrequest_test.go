package transport

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestJSONCodecRefusesWhatItWouldDropWithoutQuotingTokens(t *testing.T) {
	token := sha256.Sum256([]byte("a"))
	base64Text, hexText := base64.StdEncoding.EncodeToString(token[:]), hex.EncodeToString(token[:])
	expandTokens := strings.NewReplacer("$B", base64Text, "$H", hexText, "$U", strings.TrimSuffix(base64Text, "=")).Replace
	withdrawal := &pomonav1.WithdrawPatientsRequest{}
	for _, testCase := range []struct {
		message        proto.Message
		text, expected string
	}{
		{withdrawal, `{"token": "$B"}`, `unknown field "token"`},
		{withdrawal, `{"tokens": "$B", "tokens": "$B"}`, `duplicate field "tokens"`},
		{withdrawal, `{"tokens": "$H$H"}`, "tokens is in hex"},
		{withdrawal, `{"tokens": "$H\n$H\n"}`, "tokens is in hex"},
		{&pomonav1.ReserveBudgetRequest{}, `{"patients": {"tokens": "$H\r\n$H\u000a"}}`, "tokens is in hex"},
		{withdrawal, `{"tokens": "$U$U"}`, "separately encoded"},
		{withdrawal, `{"tokens": "$U\n$U\n"}`, "separately encoded"},
		{withdrawal, `{"tokens": "$B$B"}`, "invalid value for bytes field tokens"},
		{withdrawal, `{"$B": true}`, "unknown field"},
		{withdrawal, `{"tokens": $H}`, "syntax error (line 1:12)"},
		{withdrawal, `"$B"`, "syntax error (line 1:1)"},
		{&pomonav1.CreateStudyRequest{}, `{"spec": {"sample_rate": 0.01}}`, `unknown field "sample_rate"`},
		{&pomonav1.CreateStudyRequest{}, `{"spec": {"evaluation": {"task": "regression"}}}`, `field task: "regression"`},
	} {
		err := jsonCodec("json").Unmarshal([]byte(expandTokens(testCase.text)), testCase.message)
		if err == nil || !strings.Contains(err.Error(), testCase.expected) ||
			strings.Contains(err.Error(), base64Text[:8]) || strings.Contains(err.Error(), hexText[:8]) {
			t.Errorf("%s: error is %v, expected %q and no token", testCase.text, err, testCase.expected)
		}
	}
	if err := jsonCodec("json").Unmarshal([]byte(expandTokens(`{"tokens": "$B"}`)), withdrawal); err != nil ||
		!bytes.Equal(withdrawal.GetTokens(), token[:]) {
		t.Errorf("valid request has %d bytes of tokens and error %v, expected the token", len(withdrawal.GetTokens()), err)
	}
}
