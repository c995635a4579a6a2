package ledgerworkload

import (
	"bytes"
	"context"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// reserveAsSecondVersion sends what a coordinator of version 2 sends during a rolling upgrade: an opening with a
// presumption, in parallel with the Reserve commands. The product's protocol takes every later step.
func (process *process) reserveAsSecondVersion(
	ctx context.Context, id sharding.GroupID, open *statev1.OpenTransaction, cohort *coordinator.Cohort,
) (*coordinator.Reservation, error) {
	granted, opened := &statev1.DecisionResult{}, &statev1.DecisionResult{}
	grant := &statev1.DecisionCommand_GrantSequences{GrantSequences: &statev1.GrantSequences{SequenceCount: 8, ShardCount: shardCount}}
	calls := []router.Call{{GroupID: id, Request: &statev1.DecisionCommand{Operation: grant}, Result: granted}}
	if process.RunCalls(ctx, calls); calls[0].Err != nil {
		return nil, calls[0].Err
	}

	sequence, presumed := granted.Grant.FirstSequence, proto.CloneOf(open)
	presumed.Presumption = &statev1.Presumption{Sequence: sequence}
	opening := &statev1.DecisionCommand_OpenTransaction{OpenTransaction: presumed}
	calls = []router.Call{{GroupID: id, Request: &statev1.DecisionCommand{Operation: opening}, Result: opened}}
	var namedSets []patient.PackedSet
	for _, shard := range open.Shards {
		named := cohort.PatientsByShard[shard]
		namedSets = append(namedSets, named)
		presumed.Presumption.Patients = append(presumed.Presumption.Patients, &statev1.ShardPatients{Shard: shard, PatientSet: named.Encode()})
		reserve := &statev1.ShardCommand_Reserve{Reserve: &statev1.Reserve{
			Id: &statev1.HoldID{DecisionGroup: id.GetIndex(), Sequence: sequence}, CostUnits: open.CostUnits,
			PatientSet: named.Encode(), TransactionDigest: hashTransactionKey(open.Id.Key), Speculative: true,
		}}
		calls = append(calls, router.Call{
			GroupID: sharding.MakeShardID(shard), Request: &statev1.ShardCommand{Operation: reserve},
			Timeout: coordinator.TransactionShardTimeout, Result: &statev1.ShardResult{},
		})
	}
	process.RunCalls(ctx, calls)
	report := &statev1.PresumptionReport{Id: open.Id, Sequence: sequence, Confirmed: opened.OpenedAsPresumed}
	for position, call := range calls[1:] {
		admitted := call.Result.(*statev1.ShardResult).AdmittedPatientSet
		report.Confirmed = report.Confirmed && call.Err == nil && bytes.Equal(admitted, namedSets[position].Encode())
	}

	// The report is sent by itself, accompanies a retry, or is lost.
	switch process.run.Random.IntN(3) {
	case 0:
		process.runStep(func() {
			process.proposeDecision(id.GetIndex(), &statev1.ReportPresumptions{Reports: []*statev1.PresumptionReport{report}}, ignoreResult)
		})
	case 1:
		open.Report = report
	}
	if !report.Confirmed || open.Report != nil {
		return process.protocol.ReserveTransaction(ctx, id, open, cohort)
	}
	opened.Outcome.State = stateReserved
	return &coordinator.Reservation{Outcome: opened.Outcome, AdmittedPatientSet: patient.EncodeUnion(namedSets...)}, nil
}

// hashTransactionKey returns the transaction_digest of one of the operator's transactions.
func hashTransactionKey(key string) []byte {
	hash := sha256.Sum256(append([]byte{0}, key...))
	return hash[:budget.TransactionDigestSize]
}
