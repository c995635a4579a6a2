package tokenfile

import (
	"fmt"
	"strings"
)

const maxListedProblemCount = 20

// Problems collects the invalid rows of a file in bounded memory. The zero value is empty.
type Problems struct {
	listed []string
	count  int
}

// Add records that line is invalid. cause must not contain a token.
func (problems *Problems) Add(line int, cause error) {
	if problems.count++; problems.count <= maxListedProblemCount {
		problems.listed = append(problems.listed, fmt.Sprintf("line %d: %v", line, cause))
	}
}

// ToError returns an error that lists the first problems and counts the rest, or nil if there is none.
func (problems *Problems) ToError() error {
	switch problems.count {
	case 0:
		return nil
	case 1:
		return fmt.Errorf("%s", problems.listed[0])
	}
	text := strings.Join(problems.listed, "\n  ")
	if unlistedCount := problems.count - len(problems.listed); unlistedCount > 0 {
		text += fmt.Sprintf("\n  and %d more", unlistedCount)
	}
	return fmt.Errorf("%d rows are invalid:\n  %s", problems.count, text)
}
