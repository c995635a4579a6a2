package service

import (
	"context"
	"regexp"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// archiveFailurePattern matches the text before the cause in each error of the archiver and of the history's reader. The cause
// can have a location's path or URL, and the storage's own message. It arrives from a leader as text, also from one of version 4.
var archiveFailurePattern = regexp.MustCompile(
	`(?:the archive cannot be written|the sealed history of decision group \d+ cannot be read|is shown once it is archived)[^:]*: `)

// redactError removes the cause of a failure of the archive, unless the caller may read it in the status. err may be nil.
func redactError(ctx context.Context, err error) error {
	if err == nil || hasRole(ctx, operator, auditor) {
		return err
	}
	detail := apierror.ConvertToDetail(err)
	match := archiveFailurePattern.FindStringIndex(detail.Message)
	if match == nil {
		return err
	}
	return apierror.New(detail.Reason, "%sask the operator for the cause", detail.Message[:match[1]])
}
