package main

import (
	"math"
	"slices"
	"time"
)

const unitsPerRenyi = 1e15

// computeCostUnits is the cost formula of docs/privacy-officer/privacy.md, before rounding.
func computeCostUnits(order uint32, noiseMultiplier, samplingRate float64) float64 {
	alpha, variance := float64(order), noiseMultiplier*noiseMultiplier
	if samplingRate == 1 {
		return unitsPerRenyi * alpha / (2 * variance)
	}
	sum, binomial := 0.0, alpha
	for k := 2.0; k <= alpha; k++ {
		binomial *= (alpha - k + 1) / k
		sum += binomial * math.Pow(1-samplingRate, alpha-k) * math.Pow(samplingRate, k) * math.Expm1(k*(k-1)/(2*variance))
	}
	return unitsPerRenyi * math.Log1p(sum) / (alpha - 1)
}

// charge is one committed cost of one patient, with what the clients know of its timing.
type charge struct {
	source string // a study's name, or directSource
	units  uint64
	// The allowance was held by heldBy. The commit was after notBefore, and by committedBy.
	heldBy, notBefore, committedBy time.Duration
	// The allowance was not held before requestedAt.
	requestedAt time.Duration
	client      string // whose update had the patient, for a round
}

type versionID struct {
	study   string
	version uint64
}

// round is a charged attempt, with the contributions of the clients that its version lists.
type round struct {
	AttemptRead
	version   *Version // nil if no model was released
	survivors []*Contribution
}

// analysis is a Record with its indexes. charges comes from the clients' own admissions and
// commits, never from a balance that the ledger reported.
type analysis struct {
	*Record
	contributions map[AttemptID][]*Contribution
	finalAttempts map[AttemptID]AttemptRead
	versions      map[versionID]*Version
	rounds        []round
	charges       map[uint32][]charge
	merges        map[uint32]Merge // by either patient
}

func analyzeRecord(record *Record) *analysis {
	result := &analysis{
		Record: record, contributions: map[AttemptID][]*Contribution{}, finalAttempts: map[AttemptID]AttemptRead{},
		versions: map[versionID]*Version{}, charges: map[uint32][]charge{}, merges: map[uint32]Merge{},
	}
	for _, merge := range record.Merges {
		result.merges[merge.Kept], result.merges[merge.Duplicate] = merge, merge
	}
	for _, contribution := range record.Contributions {
		result.contributions[contribution.ID] = append(result.contributions[contribution.ID], contribution)
	}
	for index, version := range record.Versions {
		result.versions[versionID{version.Study, version.Version}] = &record.Versions[index]
	}
	result.addPythonContributions()
	for _, attempt := range record.FinalAttempts {
		result.finalAttempts[attempt.ID] = attempt
		if !attempt.isCharged() {
			continue
		}
		charged := round{AttemptRead: attempt, version: result.versions[versionID{attempt.ID.Study, attempt.ID.Round}]}
		for _, contribution := range result.contributions[attempt.ID] {
			if charged.version != nil && slices.Contains(charged.version.Survivors, contribution.Client) {
				charged.survivors = append(charged.survivors, contribution)
			}
		}
		result.rounds = append(result.rounds, charged)
	}
	result.addRoundCharges()
	result.addTransactionCharges()
	return result
}

// addCharge keeps one total for each source of a bulk patient, whose charges' times no check uses.
func (analysis *analysis) addCharge(patient uint32, outcome Outcome, added charge) {
	enrolled, charges := analysis.Patients[patient], analysis.charges[patient]
	added.units = outcome.getCost(enrolled.PolicyID)
	if enrolled.Bulk {
		if index := slices.IndexFunc(charges, func(total charge) bool { return total.source == added.source }); index >= 0 {
			charges[index].units = addUnits(charges[index].units, added.units)
			return
		}
	}
	analysis.charges[patient] = append(charges, added)
}

// addUnits saturates, so that a sum cannot wrap around to below the capacity.
func addUnits(first, second uint64) uint64 {
	return min(min(first, math.MaxInt64)+min(second, math.MaxInt64), math.MaxInt64)
}

// addRoundCharges takes the first sight of a round's model, by anyone, as proof of its commit. A
// model that is visible before its charge therefore makes later budget reads too low.
func (analysis *analysis) addRoundCharges() {
	commitTimes := map[versionID]time.Duration{}
	lowerCommitTime := func(id versionID, observed time.Duration) {
		if earliest, found := commitTimes[id]; !found || observed < earliest {
			commitTimes[id] = observed
		}
	}
	for _, read := range analysis.ModelReads {
		lowerCommitTime(versionID{read.Study, read.Version}, read.End)
	}
	for _, read := range slices.Concat(analysis.AttemptReads, analysis.FinalAttempts) {
		if read.isCharged() {
			lowerCommitTime(versionID{read.ID.Study, read.ID.Round}, read.End)
		}
	}
	for _, charged := range analysis.rounds {
		added := charge{source: charged.ID.Study, heldBy: never, committedBy: commitTimes[versionID{charged.ID.Study, charged.ID.Round}]}
		for _, survivor := range charged.survivors {
			added.heldBy, added.notBefore = min(added.heldBy, survivor.Join.End), max(added.notBefore, survivor.Send.Start)
			added.requestedAt = max(added.requestedAt, survivor.Join.Start)
		}
		for _, survivor := range charged.survivors {
			added.client = survivor.Client
			for _, patient := range survivor.Admitted {
				analysis.addCharge(patient, charged.Outcome, added)
			}
		}
	}
}

// getAdmission returns the first reply that has the admitted set, or nil.
func (transaction *Transaction) getAdmission() *Call {
	for index, call := range transaction.Calls {
		if call.Kind == callReserve && call.State == stateReserved {
			return &transaction.Calls[index]
		}
	}
	return nil
}

// getFirstStart returns the start of the first call of a kind, or never.
func (transaction *Transaction) getFirstStart(kind string) time.Duration {
	start := never
	for _, call := range transaction.Calls {
		if call.Kind == kind {
			start = min(start, call.Start)
		}
	}
	return start
}

// getDecisionTime returns the end of the first call that showed the transaction as decided, or never.
func (transaction *Transaction) getDecisionTime() time.Duration {
	decidedBy := never
	for _, call := range transaction.Calls {
		if call.Error == "" && !call.isUndecided() || call.Kind == callReserve && call.Reason == reasonStale {
			decidedBy = min(decidedBy, call.End)
		}
	}
	return decidedBy
}

func (analysis *analysis) addTransactionCharges() {
	for _, transaction := range analysis.Transactions {
		admission := transaction.getAdmission()
		if !transaction.Final.isCharged() || admission == nil {
			continue
		}
		added := charge{source: directSource, heldBy: admission.End, notBefore: transaction.getFirstStart(callCommit), committedBy: never}
		added.requestedAt = transaction.getFirstStart(callReserve)
		for _, call := range transaction.Calls {
			if call.isCharged() {
				added.committedBy = min(added.committedBy, call.End)
			}
		}
		for _, patient := range admission.Admitted {
			if !slices.Contains(transaction.Uncharged, patient) {
				analysis.addCharge(patient, transaction.Final, added)
			}
		}
	}
}

// sumCharges returns the units and number of a patient's charges that satisfy include.
func (analysis *analysis) sumCharges(patient uint32, include func(charge) bool) (units, count uint64) {
	for _, candidate := range analysis.charges[patient] {
		if include(candidate) {
			units, count = addUnits(units, candidate.units), count+1
		}
	}
	return units, count
}

func (analysis *analysis) getCapacity(patient uint32) uint64 {
	return analysis.Policies[analysis.Patients[patient].PolicyID].CapacityUnits
}

// computeFinalSpend includes the prior spend of the first enrollment.
func (analysis *analysis) computeFinalSpend(patient uint32) uint64 {
	units, _ := analysis.sumCharges(patient, func(charge) bool { return true })
	return units + analysis.Patients[patient].PriorUnits
}
