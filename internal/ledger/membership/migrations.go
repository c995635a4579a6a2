package membership

import (
	"context"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// A migration converts what an earlier release stored in a group, through commands in the log. The group keeps the
// progress, so every new leader runs the migration again, and proposes nothing if it is complete.
type migration struct {
	// minVersion is the cluster version that its commands need.
	minVersion uint32
	groupKind  pomonav1.GroupKind
	// runStep is repeated until isFinished is true, also after an error.
	runStep func(manager *Manager, ctx context.Context, id sharding.GroupID) (isFinished bool)
}

// migrations are independent of each other. docs/formats.md lists them with those of files.
var migrations = []migration{
	{clusterversion.Third, pomonav1.GroupKind_GROUP_KIND_CATALOG, (*Manager).assignLedgerID},
	{clusterversion.Third, pomonav1.GroupKind_GROUP_KIND_CATALOG, (*Manager).bindMergedCeilings},
	{clusterversion.Fourth, pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD, (*Manager).convertPriorSpend},
	{clusterversion.Fifth, pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD, (*Manager).moveUnrestated},
}

// runMigrations is the work of every group's leader, until the group's migrations are finished.
func (manager *Manager) runMigrations(ctx context.Context, id sharding.GroupID, _ uint64) {
	var running sync.WaitGroup
	for _, migration := range migrations {
		if migration.groupKind == id.GetKind() {
			running.Go(func() { manager.runMigration(ctx, id, migration) })
		}
	}
	running.Wait()
}

func (manager *Manager) runMigration(ctx context.Context, id sharding.GroupID, migration migration) {
	for delay := time.Duration(0); transport.Sleep(ctx, delay) == nil; {
		if manager.Placements.GetClusterVersion() < migration.minVersion {
			delay = retryInterval
			continue
		}
		// A migration that waits for an operator is checked less and less often.
		delay = min(max(2*delay, retryInterval), checkTimeout)
		stepCtx, cancel := context.WithTimeout(ctx, checkTimeout)
		isFinished := migration.runStep(manager, stepCtx, id)
		if cancel(); isFinished {
			return
		}
	}
}

// assignLedgerID gives an ID to a ledger that version 1 or 2 created.
func (manager *Manager) assignLedgerID(ctx context.Context, _ sharding.GroupID) bool {
	if manager.Placements.GetPlacement().LedgerId == 0 {
		operation := &statev1.CatalogCommand_AssignLedgerId{AssignLedgerId: uint64(identity.NewLedgerID())}
		_, _ = manager.proposeChange(ctx, &statev1.CatalogCommand{Operation: operation})
	}
	return manager.Placements.GetPlacement().LedgerId != 0
}

// bindMergedCeilings completes the merges of version 2.
func (manager *Manager) bindMergedCeilings(ctx context.Context, _ sharding.GroupID) bool {
	return coordinator.New(ctx, manager.Router).BindMergedCeilings(ctx) == nil
}

// convertPriorSpend turns the prior spend of versions 1 to 3 into entries.
func (manager *Manager) convertPriorSpend(ctx context.Context, id sharding.GroupID) bool {
	isFinished, _ := coordinator.New(ctx, manager.Router).MigratePriorSpend(ctx, id.GetIndex())
	return isFinished
}

// moveUnrestated frees each kept token, unless a duplicate's prior spend of version 1 is unrestated.
func (manager *Manager) moveUnrestated(ctx context.Context, id sharding.GroupID) bool {
	// The entry denies the kept tokens, so the step follows it at once.
	if manager.Router.EnterClusterVersion(ctx, id) != nil {
		return false
	}
	isFinished, _ := coordinator.New(ctx, manager.Router).MoveUnrestatedDuplicates(ctx, id.GetIndex())
	return isFinished
}
