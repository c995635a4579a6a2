// Package evaluation maps a patient's losses and predictions to a vector, and maps the noised sum of such vectors to
// figures with 95% intervals. The agent clips, noises and masks the vector like a gradient, so the privacy guarantee does
// not depend on this package.
//
//	settings.go     the defaults and limits of an EvaluationSpec
//	layout.go       the vector's coordinates
//	encoder.go      from a patient to a vector
//	histogram.go    the bins of a score histogram
//	decoder.go      from a sum to figures
//	figures.go      the figures as a list
//	prediction.go   the intervals that a study will have
//	firstformat.go  the frozen evaluation of format_version 1
package evaluation

import (
	"hash/fnv"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// FormatVersion is the first format_version of a specification whose evaluation is a sum with its own length and noise.
const FormatVersion = 2

// MinSkipDuration is the least time that an aggregator spends on a round before it skips it. A restore relies on it.
const MinSkipDuration = 2 * time.Minute

// SkipReason is the reason of the aborted attempt that ends an evaluation round without a version. Verifiers of the
// audit log recognize it, so it is a durable format.
const SkipReason = "the evaluation round was skipped, because too few hospitals have an admitted patient for it"

// HasOwnSum reports whether the study evaluates with a length and a noise multiplier that differ from those of training.
func HasOwnSum(spec *pomonav1.StudySpec) bool {
	return spec.GetEvaluation() != nil && spec.GetFormatVersion() >= FormatVersion
}

// IsEvaluationRound reports whether a round, numbered from 1, evaluates instead of training.
func IsEvaluationRound(spec *pomonav1.StudySpec, round uint64) bool {
	interval := spec.GetEvaluation().GetInterval()
	return interval != 0 && round%interval == 0
}

// CountRounds returns how many of the rounds from 1 to lastRound evaluate.
func CountRounds(spec *pomonav1.StudySpec, lastRound uint64) uint64 {
	if interval := spec.GetEvaluation().GetInterval(); interval != 0 {
		return lastRound / interval
	}
	return 0
}

// IsSkippableRound reports whether round is an evaluation round of a study that also trains.
func IsSkippableRound(spec *pomonav1.StudySpec, round uint64) bool {
	return IsEvaluationRound(spec, round) && spec.GetEvaluation().GetInterval() > 1
}

// HashClientName returns the element of earlier_survivor_hashes for a survivor's "hospital/name".
func HashClientName(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()
}
