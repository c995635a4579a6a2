package ledgerworkload

import (
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// budgetRead has each true budget that a patient has had since a read of it began.
type budgetRead struct {
	enrolled *patientAccount
	budgets  []trueBudget
}

type trueBudget struct{ committedUnits, reservedUnits uint64 }

func (account *account) startRead(enrolled *patientAccount) *budgetRead {
	read := &budgetRead{enrolled: enrolled}
	account.recordBudget(read)
	account.reads = append(account.reads, read)
	return read
}

// recordBudget must run after every command, for every read in progress.
func (account *account) recordBudget(read *budgetRead) {
	current := trueBudget{committedUnits: read.enrolled.spentUnits}
	var counted []*transaction
	for _, group := range account.groups {
		for _, opened := range slices.Concat(group.undecided, group.granted) {
			held := opened.holds[patient.GetShard(read.enrolled.index)]
			// An opened transaction stays among the granted ones until the clock's next step.
			if held != nil && !opened.isDecided() && slices.Contains(held.patients, read.enrolled) && !slices.Contains(counted, opened) {
				current.reservedUnits, counted = current.reservedUnits+opened.reservedUnits[read.enrolled.policyID], append(counted, opened)
			}
		}
	}
	if !slices.Contains(read.budgets, current) {
		read.budgets = append(read.budgets, current)
	}
}

func (account *account) endRead(read *budgetRead) {
	account.reads = slices.DeleteFunc(account.reads, func(other *budgetRead) bool { return other == read })
}

// checkAnswer requires the budget of one instant of the read, or if it is provisional, no more than that remainder.
func (read *budgetRead) checkAnswer(budget *pomonav1.GetBudgetResponse) error {
	if slices.ContainsFunc(read.budgets, func(candidate trueBudget) bool {
		if budget.Provisional {
			return candidate.committedUnits+candidate.reservedUnits <= budget.CommittedUnits+budget.ReservedUnits
		}
		return candidate == trueBudget{budget.CommittedUnits, budget.ReservedUnits}
	}) {
		return nil
	}
	return fmt.Errorf("patient %#x reads {%v}, and had only %+v during the read", read.enrolled.index, budget, read.budgets)
}
