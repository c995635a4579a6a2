package coordinator

import (
	"context"
	"crypto/rand"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// ProposeSaltKey gives a decision group a random salt key, unless it has one. propose is a router's ProposeDecision.
func ProposeSaltKey(
	ctx context.Context, propose func(context.Context, sharding.GroupID, *statev1.DecisionCommand) (*statev1.DecisionResult, error),
	group sharding.GroupID,
) error {
	setKey := &statev1.SetSaltKey{Key: make([]byte, decision.SaltKeySize)}
	rand.Read(setKey.Key)
	_, err := propose(ctx, group, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_SetSaltKey{SetSaltKey: setKey}})
	return err
}
