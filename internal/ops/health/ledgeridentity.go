package health

import (
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// addLedgerIdentity takes nil from a node of version 3.
func (report *Report) addLedgerIdentity(ledger *pomonav1.LedgerIdentity) {
	report.IsRehearsal = ledger.GetIsRehearsal()
	if ledger.GetId() != 0 {
		report.LedgerID = identity.LedgerID(ledger.GetId()).String()
	}
	if refusal := ledger.GetRefusal(); refusal != "" {
		report.addRoundProblem("%s", refusal)
	}
	if warning := ledger.GetWarning(); warning != "" {
		report.addWarning("%s", warning)
	}
}
