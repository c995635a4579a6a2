package main

import (
	"context"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// noisyStudy has fewer patients than its noise multiplier, so each of its rounds must be rejected.
const noisyStudy = "noisy"

// resumeNoisyStudy resumes the study whenever it has paused.
func (run *run) resumeNoisyStudy(ctx context.Context) {
	for requestID := uint64(1); sleepFor(ctx, 2*time.Second); requestID++ {
		response, err := run.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: noisyStudy})
		if run.recordError(err) || response.Study.State != pomonav1.StudyState_STUDY_STATE_PAUSED {
			continue
		}
		run.mutex.Lock()
		run.record.ResumeCount++
		run.mutex.Unlock()
		_, err = run.operator.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{
			Study: noisyStudy, State: pomonav1.StudyState_STUDY_STATE_RUNNING, RequestId: requestID,
		})
		run.recordError(err)
	}
}

// checkNoisyRounds requires that each round of noisyStudy repeats the initial weights, and pauses the study.
func checkNoisyRounds(analysis *analysis, report reporter) {
	for _, version := range analysis.Versions {
		if version.Study != noisyStudy {
			continue
		}
		if slices.ContainsFunc(version.Weights, func(weight float32) bool { return weight != 0 }) {
			report("version %d does not repeat the initial weights", version.Version)
		}
		if version.Version > uint64(analysis.ResumeCount)+1 {
			report("version %d exists after only %d resumptions", version.Version, analysis.ResumeCount)
		}
	}
}
