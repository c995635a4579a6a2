package service

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// findDroppedOutcome returns outcome and err, unless err says that the decision group does not have the transaction. It then
// searches the sealed history. A reservation never does, because every new key would pay for the search.
func (service *Service) findDroppedOutcome(
	ctx context.Context, id *pomonav1.TransactionID, outcome *pomonav1.Outcome, err error,
) (*pomonav1.Outcome, error) {
	if apierror.GetReason(err) != apierror.NotFound {
		return outcome, err
	}
	operation := &statev1.DecisionQuery_GetOutcome{GetOutcome: decision.MakeTransactionSubject(id)}
	// A group delegates a key that version 4 has dropped, until it has remembered it.
	for _, group := range service.getLayout().ListPossibleOwners(id.Key) {
		result, searchErr := service.router.QueryDecisions(ctx, group, &statev1.DecisionQuery{Operation: operation, FindsDroppedKey: true})
		if result.Reservation != nil {
			// The transaction was opened after the first answer, which therefore stands.
			break
		} else if apierror.GetReason(searchErr) != apierror.NotFound {
			return result.Outcome, searchErr
		}
	}
	return nil, err
}

// explainDroppedKey keeps the commit or the release of a transaction from being told that it does not exist, if the nodes
// have only forgotten it.
func (service *Service) explainDroppedKey(ctx context.Context, id *pomonav1.TransactionID, err error) error {
	outcome, err := service.findDroppedOutcome(ctx, id, nil, err)
	if outcome != nil {
		return apierror.New(apierror.Stale, "%s, before the ledger's window of keys", decision.DescribeEnd(outcome))
	}
	return err
}
