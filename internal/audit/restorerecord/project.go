package restorerecord

import (
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// These records have no subject and no field of their own, so that the verifier of every release accepts them.
const (
	projectChangeReason = "a project, a grant or a policy changed"
	acceptanceReason    = "the study's max_denied_fraction changed"
)

// NewProjectChange returns the outcome that records a ProjectChange, which is in JSON.
func NewProjectChange(encodedChange string) *pomonav1.Outcome {
	return &pomonav1.Outcome{State: stateAborted, Reason: projectChangeReason, Detail: encodedChange}
}

// IsProjectChange reports whether outcome is from [NewProjectChange].
func IsProjectChange(outcome *pomonav1.Outcome) bool {
	return outcome.GetSubject() == nil && outcome.GetReason() == projectChangeReason
}

// NewAcceptance returns the outcome that records a study's new limit on denied patients.
func NewAcceptance(study string, maxDeniedPercent uint32) *pomonav1.Outcome {
	return &pomonav1.Outcome{State: stateAborted, Reason: acceptanceReason, Detail: fmt.Sprintf("%s: %d%%", study, maxDeniedPercent)}
}
