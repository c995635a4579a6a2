package frozen

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// clockMargin covers the time from reading an audit log's head to signing it, which a node limits to 25 s, and the
// differences between clocks.
const clockMargin = time.Minute

// WorstCase is the operator's statement about the time after the newest record, which nothing else can bound.
type WorstCase struct {
	// LossTime is a time after which the lost ledger committed nothing.
	LossTime time.Time
	// AllowanceShare bounds what direct transactions, and studies that the backup lacks, charged to any one patient.
	AllowanceShare float64
	// NewPatientCount bounds the patients who were new to the ledger, and whom neither a receipt nor the access log has.
	NewPatientCount uint32
	// RoundCount, if set, bounds the rounds of each study that has no period, skipped evaluation rounds included.
	RoundCount *uint64
}

func (worstCase WorstCase) checkBounds(backupTime time.Time) error {
	if share := worstCase.AllowanceShare; !(share >= 0 && share <= 1) {
		return fmt.Errorf("--unrecorded-share is %v, expected 0 to 1", share)
	}
	if worstCase.LossTime.Before(backupTime) {
		return worstCase.newEarlyLossError(backupTime)
	}
	return nil
}

func (worstCase WorstCase) newEarlyLossError(runningTime time.Time) error {
	return fmt.Errorf("--lost-at is %s, but the ledger was running at %s",
		worstCase.LossTime.UTC().Format(time.RFC3339Nano), runningTime.UTC().Format(time.RFC3339Nano))
}

func (worstCase WorstCase) getShareBillionths() uint64 {
	return replay.Bound{AllowanceShare: worstCase.AllowanceShare}.GetShareBillionths()
}

func (worstCase WorstCase) boundSlotCount(shardCount uint32) int {
	return replay.Bound{NewPatientCount: worstCase.NewPatientCount}.BoundSlotCount(int(shardCount))
}

// boundRoundCount returns how many rounds of a study can have been charged after recordedTime.
func (worstCase WorstCase) boundRoundCount(spec *studyspec.Spec, currentRound uint64, recordedTime time.Time) uint64 {
	remainingCount := spec.GetRoundCount() + 1 - currentRound
	if period := spec.GetPeriod().AsDuration(); period > 0 {
		// A period has at most one charged round. The interval has a partial period at each end, and one attempt of an
		// earlier period may have been undecided at its start.
		return min(remainingCount, uint64(worstCase.LossTime.Add(clockMargin).Sub(recordedTime)/period)+3)
	}
	return min(remainingCount, *cmp.Or(worstCase.RoundCount, &remainingCount))
}

// boundPassedRoundCount returns how many round numbers the lost ledger can have used after recordedTime. chargedCount is
// the result of [WorstCase.boundRoundCount].
func (worstCase WorstCase) boundPassedRoundCount(
	spec *studyspec.Spec, currentRound, chargedCount uint64, recordedTime time.Time,
) uint64 {
	if spec.GetPeriod().AsDuration() == 0 {
		return chargedCount
	}
	// One skip may have been in progress at recordedTime.
	skipCount := uint64(worstCase.LossTime.Add(clockMargin).Sub(recordedTime)/evaluation.MinSkipDuration) + 1
	return min(boundRoundNumberCount(spec, currentRound, chargedCount), chargedCount+skipCount)
}

// boundRoundNumberCount returns how many round numbers, from currentRound on, chargedCount charged rounds can span.
// A skipped evaluation round takes a number, and neither a charge nor a period.
func boundRoundNumberCount(spec *studyspec.Spec, currentRound, chargedCount uint64) uint64 {
	interval, remainingCount := spec.GetEvaluation().GetInterval(), spec.GetRoundCount()+1-currentRound
	if interval < 2 || chargedCount == 0 {
		return chargedCount
	}
	// The last charged round is at most the training round that has this many training rounds before it.
	precedingCount := currentRound - 1 - (currentRound-1)/interval + chargedCount - 1
	return min(remainingCount, precedingCount+precedingCount/(interval-1)+2-currentRound)
}

// gapCharges accumulates an upper bound of what the gap charged. Every list is by policy ID, except unitsByOrder. The
// decision groups add to it concurrently, under mutex. The shards read it after all of those have finished.
type gapCharges struct {
	// policies starts with the backup's. The others were created in the gap, and may have had other IDs.
	policies          []*pomonav1.Policy
	backupPolicyCount int

	mutex sync.Mutex
	// recordedUnits is the sum of the recorded commits whose patients are unknown. attributedByShard has the others.
	recordedUnits     []uint64
	attributedByShard [patient.MaxShardCount][]budget.AttributedCharge
	// skippedUnits is the cost of the skipped rounds, and unitsByOrder is that cost under any other policy.
	skippedUnits, unitsByOrder []uint64
	counts                     GapCounts
}

// GapCounts counts what a restore has charged.
type GapCounts struct {
	RecordedRoundCount uint64 `json:"recorded_round_count"`
	// SkippedRoundCount counts the round numbers that studies pass over. Only those that can have had a charge get one.
	SkippedRoundCount uint64 `json:"skipped_round_count"`
	// An attributed direct transaction is charged to its own patients, and any other to all patients.
	AttributedTransactionCount   uint64 `json:"attributed_transaction_count"`
	UnattributedTransactionCount uint64 `json:"unattributed_transaction_count"`
}

// addCommit adds a recorded commit. charged is nil if its patients are unknown.
func (charges *gapCharges) addCommit(outcome *pomonav1.Outcome, charged *patient.Set) {
	charges.mutex.Lock()
	defer charges.mutex.Unlock()
	costUnits := accounting.AddUnitLists(outcome.CostUnits, make([]uint64, len(charges.policies)))
	for id := charges.backupPolicyCount; id < len(charges.policies); id++ {
		costUnits[id] = slices.Max(costUnits[charges.backupPolicyCount:])
	}
	switch {
	case charged != nil:
		charges.counts.AttributedTransactionCount++
		for shard, patients := range patient.PackSet(charged).SplitByShard() {
			charge := budget.AttributedCharge{Patients: patients, CostUnits: costUnits}
			charges.attributedByShard[shard] = append(charges.attributedByShard[shard], charge)
		}
		return
	case outcome.GetAttempt() != nil:
		charges.counts.RecordedRoundCount++
	default:
		charges.counts.UnattributedTransactionCount++
	}
	charges.recordedUnits = accounting.AddUnitLists(charges.recordedUnits, costUnits)
}

// addSkippedRounds counts passedCount rounds, adds roundCount of them at the reserved cost, and returns their total.
func (charges *gapCharges) addSkippedRounds(
	spec *studyspec.Spec, spentUnits []uint64, roundCount, passedCount uint64,
) ([]uint64, error) {
	unitsByOrder := make([]uint64, accounting.MaxOrder+1)
	for order := accounting.MinOrder; order <= accounting.MaxOrder; order++ {
		roundUnits, err := accounting.ComputeCostUnits(spec.GetNoiseMultiplier(), cmp.Or(spec.GetSamplingRate(), 1), order)
		if err != nil {
			return nil, err
		}
		unitsByOrder[order] = accounting.MultiplyUnits(roundUnits, roundCount)
	}
	costUnits := make([]uint64, len(charges.policies))
	spentUnits = accounting.AddUnitLists(spentUnits[:min(len(spentUnits), charges.backupPolicyCount)], costUnits)
	for id, policy := range charges.policies {
		costUnits[id] = unitsByOrder[policy.Order]
		// The policy's ceiling may have been raised in the gap, but the study's own share is immutable.
		if share := spec.GetMaxAllowanceShare(); share > 0 && share < 1 {
			limitUnits := accounting.ComputeShareUnits(policy.CapacityUnits, share)
			costUnits[id] = min(costUnits[id], limitUnits-min(limitUnits, spentUnits[id]))
		}
	}
	charges.mutex.Lock()
	defer charges.mutex.Unlock()
	charges.counts.SkippedRoundCount += passedCount
	charges.skippedUnits = accounting.AddUnitLists(charges.skippedUnits, costUnits)
	charges.unitsByOrder = accounting.AddUnitLists(charges.unitsByOrder, unitsByOrder)
	return costUnits, nil
}

// sumCommonUnits returns what every patient is charged, for the restored policies.
func (charges *gapCharges) sumCommonUnits(shareBillionths uint64) []uint64 {
	units := make([]uint64, len(charges.policies))
	for id, policy := range charges.policies {
		units[id] = accounting.ScaleUnits(policy.CapacityUnits, shareBillionths)
	}
	units = accounting.AddUnitLists(accounting.AddUnitLists(units, charges.skippedUnits), charges.recordedUnits)
	return units[:len(charges.policies)]
}

// sumLostCharges returns the attributed charges of each slot that a shard's backup, of slotCount slots, lacks.
func (charges *gapCharges) sumLostCharges(shard uint32, slotCount int) map[uint32][]uint64 {
	unitsBySlot := map[uint32][]uint64{}
	var buffer []patient.Index
	for _, charge := range charges.attributedByShard[shard] {
		for batch := range charge.Patients.IterateBatches(&buffer) {
			for _, index := range batch {
				if slot := patient.GetSlot(index); int(slot) >= slotCount {
					unitsBySlot[slot] = accounting.AddUnitLists(unitsBySlot[slot], charge.CostUnits)
				}
			}
		}
	}
	return unitsBySlot
}

// buildRecord returns the charge of later enrollments. highestUnits bounds the attributed charges of a patient whom no
// receipt names. If there may be such a patient, it may have had any policy, and so bears the highest charge of any.
func (charges *gapCharges) buildRecord(highestUnits []uint64, shareBillionths uint64, hasUnnamedPatients bool) *statev1.GapRecord {
	// A record does not name the policies that the restore lacks, so each of those bears the highest cost of any.
	recordedUnits := slices.Max(accounting.AddUnitLists(highestUnits, charges.recordedUnits))
	recordedByOrder := slices.Repeat([]uint64{recordedUnits}, accounting.MaxOrder+1)
	commonUnits := charges.sumCommonUnits(shareBillionths)
	record := &statev1.GapRecord{
		UnitsByPolicy:   accounting.AddUnitLists(commonUnits, highestUnits[:len(commonUnits)]),
		UnitsByOrder:    accounting.AddUnitLists(recordedByOrder, charges.unitsByOrder),
		ShareBillionths: shareBillionths,
	}
	if hasUnnamedPatients {
		minUnits := max(recordedUnits, slices.Max(record.UnitsByPolicy))
		for _, list := range [][]uint64{record.UnitsByPolicy, record.UnitsByOrder} {
			for position, units := range list {
				list[position] = max(units, minUnits)
			}
		}
	}
	return record
}
