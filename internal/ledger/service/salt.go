package service

import (
	"context"
	"crypto/rand"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// ensureSaltKey returns once group has the key from which it salts its audit
// records. A state machine cannot draw random bytes, so each node proposes a key
// before its first transaction on the group, and the group keeps the first.
func (service *Service) ensureSaltKey(ctx context.Context, group sharding.GroupID) error {
	hasKey := &service.hasSaltKey[group.GetIndex()]
	if hasKey.Load() {
		return nil
	}
	setKey := &statev1.SetSaltKey{Key: make([]byte, decision.SaltKeySize)}
	rand.Read(setKey.Key)
	command := &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_SetSaltKey{SetSaltKey: setKey}}
	if _, err := service.router.ProposeDecision(ctx, group, command); err != nil {
		return err
	}
	hasKey.Store(true)
	return nil
}
