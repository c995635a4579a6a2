package decision

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// For a small direct transaction, a coordinator of version 2 takes steps 1 and 2 of the package comment in parallel,
// and omits step 3. Its commands are in stored logs, and arrive during a rolling upgrade.
//
// Its coordinator has a grant of sequence numbers, so it can reserve before the transaction is open; see sequencegrant.go.
//
// The opening records a presumption: that every shard admits every named patient. If all do, the coordinator
// answers the caller, and confirms the presumption with a later command. Until then the group does not know
// whether the holds exist, so it accepts no commit; nor whether the caller has seen the presumed set, so it
// accepts no Admit that leaves a shard out. Only the coordinator that presumed may retract.

// openPresumed handles an opening whose sequence number it has claimed.
func (group *Group) openPresumed(command *statev1.OpenTransaction) *statev1.DecisionResult {
	sequence := command.Presumption.Sequence
	if result := group.checkOpening(command); result != nil {
		group.abortSequence(sequence, command.Shards)
		return result
	}
	transaction := group.addDirectTransaction(command, &statev1.Reservation{
		Sequence: sequence, Shards: command.Shards, Presumed: command.Presumption.Patients,
	})
	return &statev1.DecisionResult{Outcome: transaction.Outcome, OpenedAsPresumed: true}
}

func validatePresumption(command *statev1.OpenTransaction) *statev1.DecisionResult {
	if len(command.Shards) == 0 || !slices.EqualFunc(command.Presumption.Patients, command.Shards, isOfShard) {
		return reject(apierror.InvalidArgument, "presumption needs one patient set for each of shards %v", command.Shards)
	}
	if rejection := validateShards(command.Shards); rejection != nil {
		return rejection
	}
	_, rejection := countAdmitted(command.Presumption.Patients, command.Shards)
	return rejection
}

func isOfShard(patients *statev1.ShardPatients, shard uint32) bool { return patients.Shard == shard }

func (group *Group) reportPresumptions(command *statev1.ReportPresumptions) *statev1.DecisionResult {
	for _, report := range command.Reports {
		group.applyReport(MakeTransactionSubject(report.Id), report)
	}
	return &statev1.DecisionResult{}
}

// applyReport ignores a nil report, and one whose presumption does not stand.
func (group *Group) applyReport(named subject, report *statev1.PresumptionReport) {
	if report == nil {
		return
	}
	key := makeSubjectKey(named)
	transaction := group.transactions.Get(key)
	if len(transaction.GetReservation().GetPresumed()) == 0 || transaction.Reservation.Sequence != report.Sequence {
		return
	}
	if report.Confirmed {
		admitPresumed(transaction)
	}
	transaction.Reservation.Presumed = nil
	group.transactions.Set(key, transaction)
}

// admitPresumed makes the presumed set the admitted one.
func admitPresumed(transaction *statev1.TransactionRecord) {
	outcome, reservation := transaction.Outcome, transaction.Reservation
	var patientCount uint64
	for _, presumed := range reservation.Presumed {
		patientCount += patient.OpenPackedSet(presumed.PatientSet).CountMembers()
	}
	outcome.State, outcome.NamedCount, outcome.AdmittedCount = stateReserved, patientCount, patientCount
	reservation.Admitted, reservation.Presumed = reservation.Presumed, nil
}
