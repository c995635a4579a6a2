package main

import (
	"math"
	"slices"
	"time"
)

// addPythonContributions gives each survivor of a Python round the last attempt that its program
// trained on the previous version. No later attempt at that round can exist.
func (analysis *analysis) addPythonContributions() {
	type attemptKey struct{ client, weightsSHA256 string }
	lastAttempts := map[attemptKey]*PythonAttempt{}
	for _, attempt := range analysis.PythonAttempts {
		lastAttempts[attemptKey{attempt.Client, attempt.WeightsSHA256}] = attempt
	}
	var previousTraining time.Duration // precedes every join of the next round
	for _, final := range analysis.FinalAttempts {
		version, previous := analysis.versions[versionID{pythonStudy, final.ID.Round}], analysis.versions[versionID{pythonStudy, final.ID.Round - 1}]
		if final.ID.Study != pythonStudy || !final.isCharged() || version == nil || previous == nil {
			continue
		}
		joinStart := previousTraining
		for _, survivor := range version.Survivors {
			if attempt := lastAttempts[attemptKey{survivor, hashWords(previous.Weights)}]; attempt != nil {
				analysis.contributions[final.ID] = append(analysis.contributions[final.ID], &Contribution{
					ID: final.ID, Client: survivor, Join: Interval{joinStart, attempt.Start}, Send: Interval{attempt.End, never},
					Admitted: attempt.Patients, python: attempt,
				})
				previousTraining = max(previousTraining, attempt.End)
			}
		}
	}
}

// listTracedRounds returns the rounds of Go clients, whose vectors and parameters are known.
func (analysis *analysis) listTracedRounds() []round {
	return slices.DeleteFunc(slices.Clone(analysis.rounds), func(charged round) bool { return charged.ID.Study == pythonStudy })
}

func (analysis *analysis) listPythonRounds() []round {
	return slices.DeleteFunc(slices.Clone(analysis.rounds), func(charged round) bool { return charged.ID.Study != pythonStudy })
}

// checkPython replaces checkCosts, checkSums and checkNoise for clients whose vectors stay inside a
// daemon. It derives sigma from the study, and takes each sum from the model's step.
func checkPython(analysis *analysis, report reporter) {
	isReleased := map[string]bool{}
	for id, version := range analysis.versions {
		if id.study == pythonStudy {
			isReleased[hashWords(version.Weights)] = true
		}
	}
	for _, attempt := range analysis.PythonAttempts {
		if !isReleased[attempt.WeightsSHA256] {
			report("%s trained at %s on weights that are no released version", attempt.Client, attempt.Start)
		}
	}
	study := analysis.Studies[pythonStudy]
	var squareSum, sampleCount float64
	chargedPatientCounts := map[string]int{}
	for _, charged := range analysis.listPythonRounds() {
		if charged.version == nil {
			continue // checkRounds reports it
		}
		if len(charged.survivors) != len(charged.version.Survivors) || len(charged.survivors) <= pythonHonestCount {
			report("%s has the survivors %v, of whom %d trained", charged.ID, charged.version.Survivors, len(charged.survivors))
			continue
		}
		survivorCount, expectedSums := float64(len(charged.survivors)), map[int]float64{}
		multiplier := study.NoiseMultiplier * math.Sqrt((survivorCount-1)/pythonHonestCount)
		for _, survivor := range charged.survivors {
			expectedSums[survivor.python.Coordinate] = float64(len(survivor.Admitted))
			chargedPatientCounts[survivor.Client] += len(survivor.Admitted)
			for _, patient := range survivor.Admitted {
				policyID := analysis.Patients[patient].PolicyID
				// Rounding sigma up lowers the cost by a relative 2/sigma at most.
				if expected := computeCostUnits(
					analysis.Policies[policyID].Order, multiplier, 1,
				); math.Abs(float64(charged.getCost(policyID))/expected-1) > 1e-4 {
					report("%s costs %d under policy %d, expected %.0f", charged.ID, charged.getCost(policyID), policyID, expected)
					break
				}
			}
		}
		deviation := study.NoiseMultiplier * math.Sqrt(survivorCount/pythonHonestCount)
		for index, previous := range analysis.versions[versionID{pythonStudy, charged.ID.Round - 1}].Weights {
			gradientSum := float64(previous-charged.version.Weights[index]) / study.LearningRate
			expected := expectedSums[index]
			// train_model clips to 99% of the norm.
			if !(math.Abs(gradientSum-expected) <= 8*deviation+expected/100) {
				report("%s applied the gradient sum %.1f to weight %d, expected %.0f ± %.1f",
					charged.ID, gradientSum, index, expected, deviation)
				break
			}
			if expected == 0 {
				squareSum, sampleCount = squareSum+gradientSum*gradientSum/(deviation*deviation), sampleCount+1
			}
		}
	}
	// UsedRoundCounts has every Python client, even one without an attempt.
	for name := range analysis.UsedRoundCounts {
		if chargedPatientCounts[name] == 0 {
			report("%s has patients in no charged round", name)
		}
	}
	if variance := squareSum / sampleCount; variance < 1-7*math.Sqrt(2/sampleCount) {
		report("the noise has %g times the required variance, over %.0f samples", variance, sampleCount)
	}
}

// checkApprovals requires that each round of a daemon counts once, across retries and crashes, and
// that no update is in a sum if its training ended without an approval.
func checkApprovals(analysis *analysis, report reporter) {
	for name, usedCount := range analysis.UsedRoundCounts {
		trainedVersions := map[string]bool{}
		for _, attempt := range analysis.PythonAttempts {
			if attempt.Client == name {
				trainedVersions[attempt.WeightsSHA256] = true
			}
		}
		if maxCount := len(analysis.listPythonRounds()) + 1; usedCount < len(trainedVersions) || usedCount > maxCount {
			report("%s has used_round_count %d, expected %d to %d", name, usedCount, len(trainedVersions), maxCount)
		}
	}
	for _, revocation := range analysis.Revocations {
		for _, charged := range analysis.listPythonRounds() {
			for _, survivor := range charged.survivors {
				if survivor.Client == revocation.Client && survivor.python.End > revocation.Start &&
					slices.ContainsFunc(analysis.ModelReads, func(read ModelRead) bool {
						return read.Study == pythonStudy && read.Version == charged.ID.Round && read.End < revocation.End
					}) {
					report("%s has the update of %s, whose approval was revoked during %+v",
						charged.ID, survivor.Client, revocation.Interval)
				}
			}
		}
	}
}
