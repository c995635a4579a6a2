package ledgerworkload

import (
	"cmp"
	"fmt"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func (account *account) applyGrant(groupIndex uint32, sequenceCount uint32, grant *statev1.SequenceGrant) error {
	group := &account.groups[groupIndex]
	if int(grant.FirstSequence) != len(group.transactions) {
		return fmt.Errorf("a grant has first_sequence %d, expected %d", grant.FirstSequence, len(group.transactions))
	}
	for range sequenceCount {
		granted := &transaction{group: groupIndex, state: stateGranted, deadlineMs: unstartedDeadlineMs}
		group.transactions, group.granted = append(group.transactions, granted), append(group.granted, granted)
		account.transactions = append(account.transactions, granted)
	}
	return nil
}

func (account *account) expireGrants(group *groupAccount) {
	group.granted = slices.DeleteFunc(group.granted, func(granted *transaction) bool {
		if granted.state == stateGranted && granted.deadlineMs <= group.nowMs {
			granted.state = stateExpired
			if granted.holds != [shardCount]*hold{} {
				account.run.IncrementCounter("expired/grant_with_hold")
			}
		}
		return granted.state != stateGranted
	})
}

func (account *account) applyOpenTransaction(
	groupIndex uint32, open *statev1.OpenTransaction, result *statev1.DecisionResult,
) error {
	group, subject := &account.groups[groupIndex], decision.MakeTransactionSubject(open.Id)
	if open.Granted != nil {
		switch granted := group.transactions[open.Granted.Sequence]; {
		case granted.state != stateGranted:
			account.run.IncrementCounter(fmt.Sprint("open/grant_expired_", granted.subject == nil))
		case group.findTransaction(subject) != nil:
			granted.state = stateAborted
			account.run.IncrementCounter("open/granted_try_aborted")
		default:
			account.run.IncrementCounter(fmt.Sprint("open/granted_with_admit_", open.Granted.Admit != nil))
			if group.openGranted(granted, open); open.Granted.Admit == nil {
				return nil
			}
			return account.applyAdmit(granted, open.Granted.Admit, result)
		}
	}
	if open.Presumption != nil {
		switch granted := group.transactions[open.Presumption.Sequence]; {
		case granted.state != stateGranted:
			account.run.IncrementCounter(fmt.Sprint("open/grant_expired_", granted.subject == nil))
		case group.findTransaction(subject) != nil:
			granted.state = stateAborted
		case !result.OpenedAsPresumed:
			return fmt.Errorf("{%v} gave {%v}, expected opened_as_presumed", open, result)
		default:
			group.openGranted(granted, open)
			return nil
		}
	}
	if result.OpenedAsPresumed {
		return fmt.Errorf("{%v} has opened_as_presumed, but its sequence number is not granted or its key is used", open)
	}
	return account.applyOpen(&transaction{group: groupIndex, reservedUnits: open.CostUnits, timeoutMs: open.TimeoutMs}, result)
}

func (group *groupAccount) openGranted(granted *transaction, open *statev1.OpenTransaction) {
	granted.subject, granted.state, granted.presumed = decision.MakeTransactionSubject(open.Id), stateOpen, open.Presumption.GetPatients()
	granted.reservedUnits, granted.timeoutMs, granted.deadlineMs = open.CostUnits, open.TimeoutMs, unstartedDeadlineMs
	group.undecided = append(group.undecided, granted)
}

// applyReports applies the reports of command, which take effect even if it is rejected.
func (account *account) applyReports(group *groupAccount, command *statev1.DecisionCommand) error {
	reports := command.GetReportPresumptions().GetReports()
	attached := cmp.Or(
		command.GetOpenTransaction().GetReport(), command.GetAdmit().GetReport(), command.GetCommit().GetReport())
	if attached != nil {
		reports = append(reports, attached)
	}
	for _, report := range reports {
		if opened := group.transactions[report.Sequence]; opened.state == stateOpen && opened.presumed != nil {
			account.run.IncrementCounter(fmt.Sprintf("report/confirmed_%t_attached_%t", report.Confirmed, attached != nil))
			if err := opened.applyReport(report.Confirmed); err != nil {
				return err
			}
		}
	}
	return nil
}

func (opened *transaction) applyReport(isConfirmed bool) error {
	presumed := opened.presumed
	if opened.presumed = nil; !isConfirmed {
		return nil
	}
	opened.state = stateReserved
	for _, part := range presumed {
		opened.isAdmitted[part.Shard] = true
		if err := opened.holds[part.Shard].comparePatients(part.PatientSet); err != nil {
			return fmt.Errorf("confirm %v on shard %d: %w", opened, part.Shard, err)
		}
	}
	return opened.checkAnswer(opened.listAdmitted())
}

func (opened *transaction) listAdmitted() (indexes []patient.Index) {
	for shard, held := range opened.holds {
		if opened.isAdmitted[shard] {
			for _, enrolled := range held.patients {
				indexes = append(indexes, enrolled.index)
			}
		}
	}
	return indexes
}

// checkAnswer requires one admitted set for a transaction, in every answer to a caller and in the decision group.
func (opened *transaction) checkAnswer(admitted []patient.Index) error {
	if opened == nil {
		return fmt.Errorf("a caller sees the admitted patients %#x before their transaction is recorded", admitted)
	}
	if opened.hasAnswer && !slices.Equal(admitted, opened.firstAnswer) {
		return fmt.Errorf("%v admits the patients %#x, but its first answer was %#x", opened, admitted, opened.firstAnswer)
	}
	opened.hasAnswer, opened.firstAnswer = true, admitted
	return nil
}

// findOtherTry returns another sequence number of the same direct transaction that has a hold on shard, or nil.
func (account *account) findOtherTry(shard uint32, opened *transaction) *transaction {
	for _, other := range account.triesByDigest[opened.digest] {
		if other != opened && other.holds[shard] != nil {
			return other
		}
	}
	return nil
}
