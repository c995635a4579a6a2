package service

import (
	"context"

	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// ensureSaltKey returns once group has the key from which it salts its audit
// records. A state machine cannot draw random bytes, so each node proposes a key
// before its first record in the group, and the group keeps the first. Only auditors read a record that precedes the key.
func (service *Service) ensureSaltKey(ctx context.Context, group sharding.GroupID) error {
	hasKey := &service.hasSaltKey[group.GetIndex()]
	if hasKey.Load() {
		return nil
	}
	if err := coordinator.ProposeSaltKey(ctx, service.router.ProposeDecision, group); err != nil {
		return err
	}
	hasKey.Store(true)
	return nil
}
