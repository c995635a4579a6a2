package service

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// The context has no principal, and so neither of the roles that get the cause.
func TestRedactErrorRemovesOnlyTheCauseOfAnArchiveFailure(t *testing.T) {
	const cause = "archive location s3://bucket/ledger: Put \"https://storage/bucket\": refused\narchive location /mnt/second: it is not mounted"
	for _, prefix := range []string{
		"the archive cannot be written, so shard 3 has refused the call: ",
		"shards [1] did not answer: the archive cannot be written, so a restore could lose the call's effect; repeat the call until it succeeds: ",
		"the sealed history of decision group 12 cannot be read: ",
		`version 4 of study "sepsis" is shown once it is archived: `,
	} {
		detail := apierror.GetDetail(redactError(t.Context(), apierror.New(apierror.Conflict, "%s", prefix+cause)))
		if expected := prefix + "ask the operator for the cause"; detail.GetMessage() != expected || detail.GetReason() != apierror.Conflict {
			t.Errorf("the detail is {%v}, expected a conflict with message %q", detail, expected)
		}
	}
	for _, err := range []error{nil, apierror.New(apierror.Unavailable, "shard 3 did not answer: it has no leader")} {
		if redacted := redactError(t.Context(), err); redacted != err { //nolint:errorlint // The identity is what is tested.
			t.Errorf("the error is %v, expected %v unchanged", redacted, err)
		}
	}
}
