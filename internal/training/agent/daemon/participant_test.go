package daemon

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/pomona-consortium/pomona/internal/training/agent"
)

func TestJoinWaitsForTheProgramOnlyIfItsEndIsPublic(t *testing.T) {
	errRefused := errors.New("the aggregator refused the call")
	for name, testCase := range map[string]struct {
		trainerErr, attemptErr error
		isPublic               bool
	}{
		"complete":                    {nil, nil, true},
		"complete, failed upload":     {nil, errRefused, true},
		"complete, ended attempt":     {nil, agent.ErrAttemptEnded, false},
		"late":                        {errPatientsUnfinished, agent.ErrTrainerTooSlow, true},
		"skipped":                     {errRoundAbandoned, fmt.Errorf("train: %w", errRoundAbandoned), true},
		"hidden patient":              {errPatientsUnfinished, nil, false},
		"hidden patient, failed call": {errPatientsUnfinished, errRefused, false},
		"hidden patient, timeout":     {errPatientsUnfinished, context.DeadlineExceeded, false},
	} {
		if isPublic := (trainerRun{testCase.trainerErr}).isEndPublic(testCase.attemptErr); isPublic != testCase.isPublic {
			t.Errorf("%s: isEndPublic is %v, expected %v", name, isPublic, testCase.isPublic)
		}
	}
}
