package ledgeridentity

import (
	"errors"
	"net/http"
	"strings"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
)

// RehearsalSuffix ends the restore ID of a rehearsal. A rehearsal has its own ledger ID, which no manifest names.
const RehearsalSuffix = "-rehearsal"

const rehearsalLimits = "it serves only the operator and auditors, and only reads"

// IsRehearsal reports whether restoreID is that of a rehearsal.
func IsRehearsal(restoreID string) bool { return strings.HasSuffix(restoreID, RehearsalSuffix) }

// checkRehearsalCall allows only reads. So a rehearsal releases no round, and a withdrawal that reaches it by mistake
// fails instead of being lost with it.
func checkRehearsalCall(request *http.Request, responseHeader http.Header) error {
	ledgerclient.MarkRehearsal(responseHeader)
	if hasRole(request, identity.RoleOperator, identity.RoleAuditor) {
		switch request.URL.Path {
		case pomonav1connect.LedgerServiceGetManifestProcedure:
			ledgerclient.MarkIsolated(responseHeader, ledgerclient.IsolatedFromAllGroups)
			return nil
		case pomonav1connect.LedgerServiceGetLayoutProcedure,
			pomonav1connect.LedgerServiceGetStatusProcedure,
			pomonav1connect.LedgerServiceListPoliciesProcedure,
			pomonav1connect.LedgerServiceResolvePatientsProcedure,
			pomonav1connect.LedgerServiceGetBudgetProcedure,
			pomonav1connect.LedgerServiceListBudgetsProcedure,
			pomonav1connect.LedgerServiceGetAllowanceHistogramProcedure,
			pomonav1connect.LedgerServiceGetPriorSpendProcedure,
			pomonav1connect.LedgerServiceListPriorSpendReviewsProcedure,
			pomonav1connect.LedgerServiceGetTransactionProcedure,
			pomonav1connect.LedgerServiceListProjectsProcedure,
			pomonav1connect.LedgerServiceGetProjectProcedure,
			pomonav1connect.LedgerServiceGetStudyProcedure,
			pomonav1connect.LedgerServiceGetBundleProcedure,
			pomonav1connect.LedgerServiceListStudiesProcedure,
			pomonav1connect.LedgerServiceListAttemptsProcedure,
			pomonav1connect.LedgerServiceGetModelProcedure,
			pomonav1connect.LedgerServiceListModelsProcedure,
			pomonav1connect.LedgerServiceBatchReadsProcedure,
			pomonav1connect.LedgerServiceGetReceiptProcedure,
			pomonav1connect.LedgerServiceListAuditRecordsProcedure,
			pomonav1connect.LedgerServiceListAccessRecordsProcedure:
			return nil
		}
	}
	return errors.New("its ledger is the rehearsal of a restore: " + rehearsalLimits)
}
