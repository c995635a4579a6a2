package aggregator

import (
	"context"
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/noisecheck"
)

// checkNoise records the check of a training round's sum in release. It returns nil if the sum may be
// applied, and otherwise the last good version.
func (runner *studyRunner) checkNoise(
	ctx context.Context, release *pomonav1.ReleaseModelRequest, sum quantization.Sum, chargedCount uint64,
) (*modelVersion, error) {
	if runner.record.GetAllowNoisyRounds() {
		return nil, nil
	}
	spec, latest := runner.definition.spec, runner.latestModel
	var rejection *noisecheck.Rejection
	release.NoiseCheck, rejection = noisecheck.CheckRound(runner.record.GetNoiseCheck(), noisecheck.Round{
		Sum:                  sum,
		ExpectedPatientCount: float64(chargedCount) * spec.GetSamplingRate(),
		BaseVersion:          latest.metadata.GetVersion(),
		HasSubgroup:          spec.GetData().GetWhere() != "",
	})
	if rejection == nil {
		return nil, nil
	}
	version := rejection.LastGoodVersion
	release.RejectionDetail = rejection.Detail
	release.RejectionReason = fmt.Sprintf(
		"the sum of round %d was nearly pure noise (%s), so version %[1]d repeats the weights of version %[3]d",
		release.GetAttempt().GetRound(), rejection.Reason, version)
	if version == latest.metadata.GetVersion() {
		return latest, nil
	}

	// The latest optimizer state has accumulated the noise, and no older one is stored, so it restarts.
	return runner.readModel(ctx, version, false)
}
