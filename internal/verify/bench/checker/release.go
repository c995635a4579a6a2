package checker

import (
	"math"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// checkVersions checks that versions and charges correspond, and that a version never changes or
// disappears.
func (checker modelChecker) checkVersions() {
	addViolation := func(check CheckID, number uint64, format string, arguments ...any) {
		checker.addViolation(check, "model %d, version %d: "+format, append([]any{checker.model.Index, number}, arguments...)...)
	}
	released, hasFinalState := map[uint64]*history.Attempt{}, !checker.record.IsFinalStateUnread
	for index := range checker.record.Attempts {
		attempt := &checker.record.Attempts[index]
		if attempt.Final.State == pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED {
			released[attempt.ID.Round] = attempt
		}
		if hasFinalState && attempt.IsCharged() && checker.record.FindFirstRead(attempt.ID.Round) == nil {
			checker.addAttemptViolation(
				CheckRelease, attempt.ID, "the round was charged, and its version never became readable; the final state is %v %s",
				attempt.Final.State, attempt.Final.Reason,
			)
		}
	}
	var latestNumber, finalNumber uint64
	for _, version := range checker.record.Versions {
		if version.IsFinalRead {
			finalNumber = max(finalNumber, version.Number)
		} else if version.Number < latestNumber {
			addViolation(CheckRelease, version.Number, "it was the latest at %v, after version %d had been read",
				version.Time, latestNumber)
		}
		latestNumber = max(latestNumber, version.Number)
		first := checker.record.FindFirstRead(version.Number)
		if areReadsDifferent(first, &version) {
			addViolation(CheckSum, version.Number, "the reads at %v and %v differ", first.Time, version.Time)
		}
		attempt := released[version.Number]
		if version.Number > 0 && !version.IsFinalRead {
			wasChargeSeen := attempt != nil && attempt.Decision.IsCharged() && attempt.DecisionTime <= version.Time
			checker.countCase(RuleReleaseAfterCommit, wasChargeSeen || !version.IsCommitUnread)
		}
		switch {
		case version.IsLost:
			addViolation(CheckRelease, version.Number, "it was released by %v, and missing within its retention", version.Time)
		case version.Number == 0:
		case version.IsUncommitted:
			addViolation(CheckRelease, version.Number, "it was readable at %v, before its round was charged", version.Time)
		case !hasFinalState:
		case attempt == nil:
			addViolation(CheckRelease, version.Number, "it was readable at %v, but the ledger ends with no released attempt of its round",
				version.Time)
		case hasStatedHashes(&version) && attempt.Final.ModelHash != version.FileHash:
			addViolation(CheckSum, version.Number, "the file read at %v is not the one in the round's outcome", version.Time)
		}
	}
	if hasFinalState && finalNumber != latestNumber {
		addViolation(CheckRelease, latestNumber, "it was readable, but the latest version at the end is %d", finalNumber)
	}
}

// hasStatedHashes reports whether any reply of the service described the version.
func hasStatedHashes(version *history.Version) bool {
	return !version.IsFileUnread || version.FileHash != history.Hash{}
}

// areReadsDifferent compares the values that both reads of a version obtained.
func areReadsDifferent(a, b *history.Version) bool {
	return hasStatedHashes(a) && hasStatedHashes(b) && (a.FileHash != b.FileHash || a.SumHash != b.SumHash) ||
		!a.IsFileUnread && !b.IsFileUnread && a.WeightsHash != b.WeightsHash
}

// checkSums rebuilds every version from the survivors' plaintext vectors. The studies start at zero
// and use SGD with learning rate 1 and divisor 1, so a version is its predecessor less the decoded sum, rounded to a step.
func (checker modelChecker) checkSums() {
	weights := make([]float32, checker.model.ParameterCount)
	// An unread version is assumed to be of the same rule as its predecessor.
	isChainIntact, areWeightsKnown, rule := true, true, ruleDithered
	for index := range checker.record.Attempts {
		attempt := &checker.record.Attempts[index]
		version := checker.record.FindFirstRead(attempt.ID.Round)
		if !attempt.IsCharged() || version == nil {
			continue
		}
		hasSumHash := checker.countCase(RuleSumHash, hasStatedHashes(version) && !attempt.AreSurvivorsUnread)
		areWeightsKnown = areWeightsKnown && !attempt.AreSurvivorsUnread
		hasWeights := checker.countCase(RuleWeights, areWeightsKnown && !version.IsFileUnread)
		if attempt.AreSurvivorsUnread {
			continue
		}
		checker.checkSurvivors(attempt)
		if hasSumHash && history.HashWords(attempt.Sum) != version.SumHash {
			checker.addAttemptViolation(CheckSum, attempt.ID, "sum_sha256 is not the hash of the sum of the survivors' vectors")
		}
		if parameters := attempt.Parameters; parameters.ParameterCount != len(weights) || parameters.ClipNorm != 1 {
			checker.addAttemptViolation(CheckSum, attempt.ID,
				"the clients' parameters are %+v, expected parameter_count %d and clip_norm 1", parameters, len(weights))
			return
		}
		isOldRuleAllowed := !checker.requiresCurrentRule(attempt)
		if !isOldRuleAllowed {
			rule = ruleRounded
		}
		next, decoded, err := subtractSum(weights, attempt, rule)
		for range updateRuleCount - 1 {
			if err == nil && hasWeights && isOldRuleAllowed && history.HashWords(next) != version.WeightsHash {
				rule = (rule + 1) % updateRuleCount
				next, decoded, err = subtractSum(weights, attempt, rule)
			}
		}
		if err != nil {
			checker.addAttemptViolation(CheckSum, attempt.ID, "decode the sum: %v", err)
			return
		}
		checker.checkDistance(attempt, decoded.Gradient)
		checker.checkRounding(attempt, weights, next, decoded.Gradient)
		weights = next
		// Every later version builds on this one, so only the first difference is reported.
		if hasWeights && isChainIntact && history.HashWords(weights) != version.WeightsHash {
			isChainIntact = false
			checker.addAttemptViolation(CheckSum, attempt.ID, "the released weights are not the previous version less the decoded sum")
		}
	}
}

// requiresCurrentRule reports whether a survivor joined attempt after the last aggregator of an earlier release had ended.
func (checker modelChecker) requiresCurrentRule(attempt *history.Attempt) bool {
	return slices.ContainsFunc(attempt.Clients, func(client history.Client) bool {
		return client.IsSurvivor && client.JoinTime >= checker.history.OldAggregatorEndTime
	})
}

// updateRule is how an aggregator computes a version.
type updateRule int

const (
	// ruleUndithered is that of cluster version 2, and ruleDithered that of version 3.
	ruleUndithered updateRule = iota
	ruleDithered
	ruleRounded
	updateRuleCount
)

// subtractSum returns weights less the decoded sum of attempt, and that sum.
func subtractSum(weights []float32, attempt *history.Attempt, rule updateRule) (next []float32, decoded quantization.Sum, err error) {
	if codec := quantization.NewCodec(attempt.Parameters, attempt.RotationSeed); rule == ruleUndithered {
		decoded, err = codec.Decode(attempt.Sum)
	} else {
		decoded, err = codec.DecodeDithered(nil, attempt.Sum)
	}
	if err == nil && rule == ruleRounded && len(weights) > model.MaxExactParameterCount {
		next, err = subtractStep(weights, attempt, decoded)
		return next, decoded, err
	}
	next = make([]float32, len(weights))
	for coordinate, value := range decoded.Gradient {
		next[coordinate] = float32(float64(weights[coordinate]) - value)
	}
	return next, decoded, err
}

// checkSurvivors compares the service's list of survivors with what the clients sent and were told.
func (checker modelChecker) checkSurvivors(attempt *history.Attempt) {
	if attempt.UnknownSurvivorCount > 0 {
		checker.addAttemptViolation(CheckSum, attempt.ID, "%d survivors never joined", attempt.UnknownSurvivorCount)
	}
	for index := range attempt.Clients {
		if client := &attempt.Clients[index]; client.IsSurvivor != client.IsInSum {
			checker.addAttemptViolation(CheckSum, attempt.ID, "client %d/%d has upload state %v, but its listing as a survivor is %t",
				client.Hospital, client.Index, client.Upload, client.IsSurvivor)
		}
	}
}

// checkDistance checks that the decoded sum is the noiseless sum plus independent noise of every
// survivor's sigma and its rounding error. checkCharge has related that noise to the charge, and checkVectors bounds that error.
func (checker modelChecker) checkDistance(attempt *history.Attempt, decoded []float64) {
	var noiseless [workload.SignalCoordinateCount]float64
	for positions := range patient.IterateBatches(attempt.Contributed) {
		for _, position := range positions {
			noiseless[checker.history.Directory.PatientIndexes[position]%workload.SignalCoordinateCount]++
		}
	}
	var variance, survivorCount float64
	for index := range attempt.Clients {
		if client := &attempt.Clients[index]; client.IsSurvivor {
			variance += float64(client.Sigma)*float64(client.Sigma) + client.RoundingSquaredNorm/float64(checker.getVectorLength())
			survivorCount++
		}
	}
	// All distances below are in standard deviations of the summed noise.
	deviationsPerClipNorm := float64(attempt.Parameters.Scale) / maxPatientNorm / math.Sqrt(variance)
	maxRoundingDistance := survivorCount / 2 * math.Sqrt(float64(checker.getVectorLength())/variance)
	// The signal's coordinates are also tested alone, where the others cannot dilute an error.
	for _, coordinates := range [][]float64{decoded[:len(noiseless)], decoded} {
		residual := squareSum{sampleCount: float64(len(coordinates))}
		for coordinate, value := range coordinates {
			if coordinate < len(noiseless) {
				value -= noiseless[coordinate]
			}
			residual.sum += value * value * deviationsPerClipNorm * deviationsPerClipNorm
		}
		low, high := residual.getBounds()
		if distance := math.Sqrt(residual.sum); !(math.Sqrt(low)-maxRoundingDistance <= distance &&
			distance <= math.Sqrt(high)+maxRoundingDistance) {
			checker.addAttemptViolation(CheckSum, attempt.ID,
				"over the first %d coordinates, the squared distance from the noiseless sum is %.4f times the survivors' noise",
				len(coordinates), residual.getVariance())
		}
	}
}
