package apierror

import (
	"math"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// NewOverloadDetail returns a refusal that names the resource that is short, and the least delay before a retry.
// The message repeats both, for the callers that show only the message.
func NewOverloadDetail(
	resource pomonav1.Resource, retryDelay time.Duration, format string, arguments ...any,
) *pomonav1.Error {
	detail := NewDetail(Overloaded, format, arguments...)
	detail.Resource, detail.RetryAfterMs = resource, uint32(min(max(retryDelay.Milliseconds(), 0), math.MaxUint32))
	if resource != pomonav1.Resource_RESOURCE_UNSPECIFIED {
		detail.Message += "; the bottleneck is " + FormatResource(resource)
	}
	detail.Message += "; retry after " + retryDelay.Truncate(time.Millisecond).String()
	return detail
}

// FormatResource returns the name of resource in messages and metric labels, such as "disk".
func FormatResource(resource pomonav1.Resource) string {
	return strings.ToLower(strings.TrimPrefix(resource.String(), "RESOURCE_"))
}

// GetRetryDelay returns the least delay before a retry that err asks for, or zero.
func GetRetryDelay(err error) time.Duration {
	return time.Duration(GetDetail(err).GetRetryAfterMs()) * time.Millisecond
}
