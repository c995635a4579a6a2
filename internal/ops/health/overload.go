package health

import (
	"fmt"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// maxListedWorkCount bounds the kinds of calls that one warning names.
const maxListedWorkCount = 3

// addShedWork warns of what server has refused, if anything. shedWork is in descending order of count.
func (report *Report) addShedWork(server string, shedWork []*pomonav1.ShedWork) {
	if len(shedWork) == 0 {
		return
	}
	var resources, parts []string
	var roundCount, otherCallCount uint64
	isShedStudy := map[string]bool{}
	for _, work := range shedWork {
		if resource := apierror.FormatResource(work.Resource); !slices.Contains(resources, resource) {
			resources = append(resources, resource)
		}
		switch {
		case work.Method == "OpenAttempt":
			roundCount, isShedStudy[work.Tenant] = roundCount+work.RefusalCount, true
		case len(parts) < maxListedWorkCount:
			parts = append(parts, fmt.Sprintf("%d %s calls of %s", work.RefusalCount, work.Method, work.Tenant))
		default:
			otherCallCount += work.RefusalCount
		}
	}
	if roundCount > 0 {
		parts = slices.Insert(parts, 0, fmt.Sprintf("%d rounds of %d studies", roundCount, len(isShedStudy)))
	}
	if otherCallCount > 0 {
		parts = append(parts, fmt.Sprintf("%d other calls", otherCallCount))
	}
	report.addWarning("%s is overloaded (bottleneck: %s), and has shed %s.",
		server, strings.Join(resources, ", "), strings.Join(parts, ", "))
}
