package restorerecord

import (
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const tuningReason = "the study's tuning changed"

var scheduleNames = map[pomonav1.LearningRateSchedule]string{0: "constant", 1: "linear", 2: "cosine"}

// NewTuning returns the outcome that records the tuning that actor has set for the rounds from firstRound on. Its text is
// part of the record's hash, so it must not change.
func NewTuning(study string, firstRound uint64, actor string, tuning *pomonav1.Tuning) *pomonav1.Outcome {
	return &pomonav1.Outcome{State: stateAborted, Reason: tuningReason, Detail: fmt.Sprintf(
		"%s, from round %d, by %s: learning_rate %v, schedule %v, warmup_round_count %d, weight_decay %v, averaged_version_count %d",
		study, firstRound, actor, tuning.LearningRate, scheduleNames[tuning.Schedule],
		tuning.WarmupRoundCount, tuning.WeightDecay, tuning.AveragedVersionCount)}
}
