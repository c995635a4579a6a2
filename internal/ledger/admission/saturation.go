package admission

import (
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// uploadMethods are the calls of a task that sends as fast as it is admitted, and then ends. A few of them fill maxUnreadBytes,
// so a node of any capacity refuses some.
var uploadMethods = []string{"CreateStudy", "StageInitialWeights", "EnrollPatients"}

// HasRefusedLoadSince reports whether a refusal since startTime shows that the node cannot carry its load. That of an upload does not.
func (controller *Controller) HasRefusedLoadSince(startTime time.Time) bool {
	return slices.ContainsFunc(controller.ListShedWorkSince(startTime), func(shed *pomonav1.ShedWork) bool {
		return !slices.Contains(uploadMethods, shed.Method)
	})
}
