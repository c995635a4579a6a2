package apierror

import (
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestEveryReasonSurvivesWrapping(t *testing.T) {
	for number := range pomonav1.ErrorReason_name {
		reason := pomonav1.ErrorReason(number)
		if reason == pomonav1.ErrorReason_ERROR_REASON_UNSPECIFIED {
			continue
		}
		err := fmt.Errorf("call: %w", New(reason, "field is %d", 7))
		if GetReason(err) != reason || GetDetail(err).GetMessage() != "field is 7" || connect.CodeOf(err) == connect.CodeUnknown {
			t.Errorf("reason %v: detail is %v, code is %v", reason, GetDetail(err), connect.CodeOf(err))
		}
		if expected := reason == Unavailable || reason == Overloaded; IsRetryable(err) != expected {
			t.Errorf("reason %v: IsRetryable is %t, expected %t", reason, !expected, expected)
		}
	}
}

// Connect reports an oversized message with the same code as an overload.
func TestOversizedMessageIsNotRetryable(t *testing.T) {
	if IsRetryable(connect.NewError(connect.CodeResourceExhausted, errors.New("message too large"))) {
		t.Error("an oversized message is retryable")
	}
}
