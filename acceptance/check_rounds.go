package main

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const expiryLimit = 60 * time.Second

// computeEffectiveMultiplier is σ√h′/Δ of docs/privacy-officer/privacy.md, for a round that has survivors.
func (charged round) computeEffectiveMultiplier() float64 {
	hospitalCounts := map[string]int{}
	for _, survivor := range charged.survivors {
		hospital, _, _ := strings.Cut(survivor.Client, "/")
		hospitalCounts[hospital]++
	}
	honestCount := len(charged.survivors) - slices.Max(slices.Collect(maps.Values(hospitalCounts)))
	return float64(charged.survivors[0].Sigma) * math.Sqrt(float64(honestCount)) / float64(charged.survivors[0].Sensitivity)
}

func checkCosts(analysis *analysis, report reporter) {
	checkCost := func(subject any, outcome Outcome, patients []uint32, multiplier, samplingRate float64) {
		for _, patient := range patients {
			policyID := analysis.Patients[patient].PolicyID
			expected := computeCostUnits(analysis.Policies[policyID].Order, multiplier, samplingRate)
			if actual := float64(outcome.getCost(policyID)); actual < expected || actual > expected*(1+2e-11)+1 {
				report("%v costs %.0f under policy %d, expected %.0f", subject, actual, policyID, expected)
				return
			}
		}
	}
	for _, transaction := range analysis.Transactions {
		if admission := transaction.getAdmission(); admission != nil {
			checkCost(transaction.Key, admission.Outcome, admission.Admitted, transaction.ReserveMultiplier, 1)
			if transaction.Final.isCharged() {
				checkCost(transaction.Key, transaction.Final, admission.Admitted, transaction.CommitMultiplier, 1)
			}
		}
	}
	for _, charged := range analysis.listTracedRounds() {
		for _, survivor := range charged.survivors {
			checkCost(charged.ID, charged.Outcome, survivor.Admitted, charged.computeEffectiveMultiplier(),
				analysis.Studies[charged.ID.Study].SamplingRate)
		}
	}
}

// checkGate requires that each model seen is the one version of a charged round, and that no node
// serves an older latest version. checkCommitted compares the times of models and charges.
func checkGate(analysis *analysis, report reporter) {
	isCharged := map[versionID]bool{}
	for _, charged := range analysis.rounds {
		isCharged[versionID{charged.ID.Study, charged.ID.Round}] = true
	}
	firstSeen := map[versionID]time.Duration{}
	for _, read := range analysis.ModelReads {
		id := versionID{read.Study, read.Version}
		if read.Version > 0 && !isCharged[id] {
			report("%+v has no charged round", read)
		} else if version := analysis.versions[id]; version == nil || version.hashWeights() != read.SHA256 {
			report("%+v is lost, or differs from another read of that version", read)
		}
		if earliest, found := firstSeen[id]; !found || read.End < earliest {
			firstSeen[id] = read.End
		}
	}
	for _, read := range analysis.ModelReads {
		if seen, found := firstSeen[versionID{read.Study, read.Version + 1}]; found && read.Latest && seen < read.Start {
			report("%+v is stale: the next version was read at %s", read, seen)
		}
	}
}

// checkRounds requires one charged attempt for each round, at most one in each slot, and each
// patient in at most one update of an attempt.
func checkRounds(analysis *analysis, report reporter) {
	lastRounds, lastSlots := map[string]uint64{}, map[string]int64{}
	for _, charged := range analysis.rounds {
		study := charged.ID.Study
		if charged.ID.Round != lastRounds[study]+1 {
			report("%s is charged after round %d", charged.ID, lastRounds[study])
		}
		lastRounds[study] = charged.ID.Round
		if charged.State != stateReleased || len(charged.survivors) == 0 {
			report("%s is %s, with %d known survivors", charged.ID, charged.State, len(charged.survivors))
			continue
		}
		if slot := charged.survivors[0].SlotUnixNano; analysis.Studies[study].Period > 0 && slot <= lastSlots[study] {
			report("%s is charged in slot %d, after slot %d", charged.ID, slot, lastSlots[study])
		}
		lastSlots[study] = charged.survivors[0].SlotUnixNano
		var patientCount uint64
		for _, survivor := range charged.survivors {
			patientCount += uint64(len(survivor.Admitted))
		}
		if patientCount != charged.ChargedCount {
			report("%s has charged_count %d, and its survivors were admitted %d patients", charged.ID, charged.ChargedCount, patientCount)
		}
	}
	for id, contributions := range analysis.contributions {
		var patients []uint32
		for _, contribution := range contributions {
			patients = append(patients, contribution.Admitted...)
		}
		if slices.Sort(patients); len(patients) != len(slices.Compact(patients)) {
			report("%s admitted a patient at two clients", id)
		}
		if _, found := analysis.finalAttempts[id]; !found {
			report("%s admitted clients, and is not in the ledger", id)
		}
	}
	for _, read := range analysis.AttemptReads {
		final := analysis.finalAttempts[read.ID]
		if !read.isUndecided() && read.State != final.State && (read.State != stateCommitted || !final.isCharged()) {
			report("%s was %s at %s, and ends as %s", read.ID, read.State, read.End, final.State)
		}
	}
}

// checkSums adds the survivors' unmasked vectors, and compares the model's step with their gradients.
func checkSums(analysis *analysis, report reporter) {
	for _, charged := range analysis.listTracedRounds() {
		if len(charged.survivors) == 0 {
			continue // checkRounds reports it
		}
		for _, contribution := range analysis.contributions[charged.ID] {
			if contribution.Accepted && !slices.Contains(charged.survivors, contribution) {
				report("%s accepted the upload of %s, who is no survivor", charged.ID, contribution.Client)
			}
		}
		sum, sampledCount := make([]uint32, len(charged.version.Weights)+1), 0
		for _, survivor := range charged.survivors {
			sampledCount += survivor.SampledCount
			for index, word := range survivor.Noised {
				sum[index] += word
			}
		}
		sumHash, large := hashWords(sum), charged.version.Large
		if large != nil {
			sumHash = large.SurvivorSumSHA256
		}
		if len(charged.survivors) != len(charged.version.Survivors) || sumHash != charged.version.SumSHA256 {
			report("the sum of %s is not that of its survivors %v", charged.ID, charged.version.Survivors)
		}
		previous, first := analysis.versions[versionID{charged.ID.Study, charged.ID.Round - 1}], charged.survivors[0]
		if previous == nil || charged.ID.Study == noisyStudy {
			continue // checkGate reports the first, and checkNoisyRounds checks the weights of the second
		}
		deviation := float64(first.Sigma) * math.Sqrt(65*float64(len(charged.survivors))) / 8 / float64(first.Scale)
		if large != nil && !(large.MaxStep/analysis.Studies[charged.ID.Study].LearningRate <= 8*deviation) {
			report("%s moved a weight without a gradient by %g", charged.ID, large.MaxStep)
		}
		for index, weight := range charged.version.Weights {
			gradientSum, expected := float64(previous.Weights[index]-weight)/analysis.Studies[charged.ID.Study].LearningRate, 0
			if index == 0 {
				expected = sampledCount
			}
			if !(math.Abs(gradientSum-float64(expected)) <= 8*deviation) {
				report("%s applied the gradient sum %.1f to weight %d, expected %d ± %.1f",
					charged.ID, gradientSum, index, expected, deviation)
				break
			}
		}
	}
}

// checkMasking requires that each upload differs from its update by a mask that is used once, and
// spread over the whole range. The chance of a false report is below 1e-12 for each upload.
func checkMasking(analysis *analysis, report reporter) {
	maskOwners := map[string]*Contribution{}
	for _, contribution := range analysis.Contributions {
		if contribution.Accepted && len(contribution.Uploads) == 0 {
			report("%s: no upload of %s was recorded", contribution.ID, contribution.Client)
		}
		for _, upload := range contribution.Uploads {
			mask := make([]uint32, len(contribution.Noised))
			for index, word := range contribution.Noised {
				mask[index] = upload[index] - word
			}
			if smallCount := countMatches(mask, func(word uint32) bool { return word+1<<20 < 1<<21 }); smallCount > 8 {
				report("%s: %d coordinates of the upload of %s are almost unmasked", contribution.ID, smallCount, contribution.Client)
			}
			digest := hashWords(mask)
			if owner := maskOwners[digest]; owner != nil && owner != contribution {
				report("%s: %s repeated a mask of %s", contribution.ID, contribution.Client, owner.ID)
			}
			maskOwners[digest] = contribution
		}
	}
}

// checkNoise requires the study's noise multiplier in each sum, and the declared sigma in the updates.
func checkNoise(analysis *analysis, report reporter) {
	var squareSum, sampleCount float64
	for _, charged := range analysis.listTracedRounds() {
		if len(charged.survivors) == 0 {
			continue // checkRounds reports it
		}
		if actual, expected := charged.computeEffectiveMultiplier(), analysis.Studies[charged.ID.Study].NoiseMultiplier; actual < expected {
			report("%s has noise multiplier %g, expected at least %g", charged.ID, actual, expected)
		}
		for _, survivor := range charged.survivors {
			for index, word := range survivor.Noised {
				sample := float64(int32(word-survivor.Encoded[index])) / float64(survivor.Sigma)
				squareSum, sampleCount = squareSum+sample*sample, sampleCount+1
			}
		}
	}
	if variance := squareSum / sampleCount; math.Abs(variance-1) > 7*math.Sqrt(2/sampleCount) {
		report("the noise has %g times the declared variance, over %.0f samples", variance, sampleCount)
	}
}

// computeMajorityTime returns the part of interval in which every group surely had a majority.
func (analysis *analysis) computeMajorityTime(interval Interval) time.Duration {
	duration := interval.End - interval.Start
	for _, fault := range analysis.Faults {
		if fault.MajorityAtRisk {
			duration -= max(0, min(fault.End, interval.End)-max(fault.Start, interval.Start))
		}
	}
	return duration
}

func checkExpiry(analysis *analysis, report reporter) {
	if delay := analysis.HoldsEnded - analysis.AggregatorCrash; delay > expiryLimit {
		report("holds remained %s after the aggregators crashed", delay)
	}
	firstSeen := map[AttemptID]time.Duration{}
	for _, read := range slices.Concat(analysis.AttemptReads, analysis.FinalAttempts) {
		if _, found := firstSeen[read.ID]; !found {
			firstSeen[read.ID] = read.End
		}
		if age := analysis.computeMajorityTime(Interval{firstSeen[read.ID], read.Start}); read.isUndecided() && age > expiryLimit {
			report("%s is %s after %s", read.ID, read.State, age)
		}
	}
	for _, transaction := range analysis.Transactions {
		if transaction.Final.isUndecided() {
			report("%s ends as %s", transaction.Key, transaction.Final.State)
		}
	}
	for _, read := range analysis.FinalBudgets {
		if read.Reserved > 0 {
			report("patient %d ends with reserved %d", read.Patient, read.Reserved)
		}
	}
}
