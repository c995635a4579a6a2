package common

import (
	"errors"
	"fmt"
	"net/url"
	"testing"

	"connectrpc.com/connect"
)

func TestFormatErrorOmitsConnectCodes(t *testing.T) {
	refused := connect.NewError(connect.CodeUnavailable, errors.New("connection refused"))
	for _, testCase := range []struct {
		err      error
		expected string
	}{
		{errors.New("not_found: plain text"), "not_found: plain text"},
		{fmt.Errorf("create policy: %w", refused), "create policy: connection refused"},
		{connect.NewError(connect.CodeUnknown, &url.Error{Op: "Post", URL: "u", Err: refused}), `Post "u": connection refused`},
		{connect.NewError(connect.CodeNotFound, nil), "not_found"},
	} {
		if actual := FormatError(testCase.err); actual != testCase.expected {
			t.Errorf("formatError(%q) is %q, expected %q", testCase.err, actual, testCase.expected)
		}
	}
}
