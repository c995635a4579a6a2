package service

import (
	"context"
	"crypto/rand"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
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
	if err := ProposeSaltKey(ctx, service.router, group); err != nil {
		return err
	}
	hasKey.Store(true)
	return nil
}

// ProposeSaltKey gives a decision group a random salt key, unless it has one.
func ProposeSaltKey(ctx context.Context, groups *router.Router, group sharding.GroupID) error {
	setKey := &statev1.SetSaltKey{Key: make([]byte, decision.SaltKeySize)}
	rand.Read(setKey.Key)
	command := &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_SetSaltKey{SetSaltKey: setKey}}
	_, err := groups.ProposeDecision(ctx, group, command)
	return err
}
