package ledgerworkload

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// In the workload with merges, hospitals also import prior spend for enrolled patients, and the operator corrects it.
//
// The order in which a merge and an import reach the kept token is not the account's to predict. So it reads each person's
// entries after a command, requires them to lie between what was acknowledged and what was proposed, and derives the
// exact balance from them.

// expectedCorrectionReasons reject the correction of an entry whose import or merge has not arrived yet.
var expectedCorrectionReasons = []pomonav1.ErrorReason{apierror.NotFound, apierror.Conflict}

// laterSpendAccount is the prior spend that was stated for a token after its enrollment.
type laterSpendAccount struct {
	// proposedUnits and acknowledgedUnits have the highest value of each entry ID.
	proposedUnits, acknowledgedUnits map[string]uint64
	// correctedIDs has the entries whose correction has been proposed.
	correctedIDs []string
	// laterUnits is the total of such entries at a kept or unmerged token.
	laterUnits uint64
}

func (workload mergeWorkload) startPriorSpend() {
	run := workload.run
	workload.scheduleRepeatedly(500*time.Millisecond, func() bool {
		if patients := workload.account.listPatients(); len(patients) > 0 && !workload.isDraining() {
			named, spendID := patients[run.Random.IntN(len(patients))], []string{"", "first", "second"}[run.Random.IntN(3)]
			workload.importPriorSpend(named, spendID, 1+2*run.Random.Uint64N(4))
		}
		return !workload.isDraining()
	})
}

func (workload mergeWorkload) importPriorSpend(named *patientAccount, spendID string, units uint64) {
	run, entryID := workload.run, "spend:"+spendID
	if spendID == "" {
		entryID = fmt.Sprint("hospital:later:", named.index)
	}
	if named.proposedUnits == nil {
		named.proposedUnits, named.acknowledgedUnits = map[string]uint64{}, map[string]uint64{}
	}
	named.proposedUnits[entryID] = max(named.proposedUnits[entryID], units)
	tokens := tokensByShard[patient.GetShard(named.index)]
	position := slices.IndexFunc(tokens, func(token patient.Token) bool { return token.GetDigest() == patient.Digest([]byte(named.digest)) })
	enrollment := coordinator.Enrollment{
		RequestID: workload.makeID(), Hospital: "later", SpendID: spendID, Tokens: tokens[position : position+1], PriorSpendUnits: []uint64{units},
		Policy: workload.makePolicy(named.policyID),
	}
	workload.startTask(0, func(ctx context.Context, protocol *coordinator.Protocol) {
		if _, err := protocol.EnrollTokens(ctx, enrollment); err != nil {
			if !apierror.IsRetryable(err) {
				run.Fail(fmt.Errorf("an import failed permanently: %w", err))
			}
			return
		}
		named.acknowledgedUnits[entryID] = max(named.acknowledgedUnits[entryID], units)
		if run.IncrementCounter("prior_spend/acknowledged"); named.kept != nil {
			run.IncrementCounter("prior_spend/forwarded")
		}
		if run.DrawChance(0.25) {
			correctedUnits := []uint64{0, 1, 3}[run.Random.IntN(3)]
			run.Schedule(run.DrawDuration(0, time.Second), func() { workload.correctPriorSpend(named, entryID, min(correctedUnits, units)) })
		}
	})
}

func (workload mergeWorkload) correctPriorSpend(named *patientAccount, entryID string, units uint64) {
	named.correctedIDs = append(named.correctedIDs, entryID)
	correction := &statev1.CorrectPriorSpend{
		Patient: &statev1.ShardPatient{PatientIndex: named.index}, EntryId: entryID, Units: units, RequestId: workload.makeID(),
	}
	workload.startTask(0, func(ctx context.Context, protocol *coordinator.Protocol) {
		switch _, err := protocol.CorrectPriorSpend(ctx, correction); {
		case err == nil:
			workload.run.IncrementCounter("prior_spend/corrected")
		case !apierror.IsRetryable(err) && !slices.Contains(expectedCorrectionReasons, apierror.GetReason(err)):
			workload.run.Fail(fmt.Errorf("a correction failed permanently: %w", err))
		}
	})
}

// readLaterSpend checks the entries of the shard's persons, and sets their laterUnits.
func (account *account) readLaterSpend(shard uint32, machine statestore.StateMachine) error {
	for _, kept := range account.shards[shard].patients {
		tokens := account.listTokens(kept)
		if !slices.ContainsFunc(tokens, func(token *patientAccount) bool { return len(token.proposedUnits) > 0 }) {
			continue
		}
		operation := &statev1.ShardQuery_GetPriorSpend{GetPriorSpend: &statev1.ShardPatient{PatientIndex: kept.index}}
		person := mustUnmarshal(machine.Query(statestore.Marshal(&statev1.ShardQuery{Operation: operation})), &statev1.ShardResult{}).PriorSpend
		if person.MergePending {
			continue
		}
		proposedUnits, acknowledgedUnits, correctedIDs := map[string]uint64{}, map[string]uint64{}, []string{}
		for _, token := range tokens {
			for id, units := range token.proposedUnits {
				proposedUnits[id], acknowledgedUnits[id] = max(proposedUnits[id], units), max(acknowledgedUnits[id], token.acknowledgedUnits[id])
			}
			if correctedIDs = append(correctedIDs, token.correctedIDs...); token != kept && len(token.acknowledgedUnits) > 0 {
				account.run.IncrementCounter("prior_spend/absorbed")
			}
		}
		kept.laterUnits = 0
		for _, id := range slices.Sorted(maps.Keys(proposedUnits)) {
			var units uint64
			if position := slices.IndexFunc(person.Entries, func(entry *pomonav1.PriorSpendEntry) bool { return entry.Id == id }); position >= 0 {
				units = person.Entries[position].Units
			}
			if kept.laterUnits += units; units > proposedUnits[id] || units < acknowledgedUnits[id] && !slices.Contains(correctedIDs, id) {
				return fmt.Errorf("entry %s of patient %#x has %d units, expected %d to %d", id, kept.index, units, acknowledgedUnits[id], proposedUnits[id])
			}
		}
	}
	return nil
}
