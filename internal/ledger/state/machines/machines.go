// Package machines opens the state machine of any group. A node's replicas and a restore's replay share it.
package machines

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// Open loads the group id from store. stop is as in [versioned.Open].
func Open(id sharding.GroupID, store statestore.Store, stop func(error)) (*versioned.Machine, error) {
	var command proto.Message
	var open statestore.OpenFunc
	switch id.GetKind() {
	case pomonav1.GroupKind_GROUP_KIND_CATALOG:
		command = &statev1.CatalogCommand{}
		open = func(store statestore.Store) (statestore.StateMachine, error) { return catalog.Open(store) }
	case pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD:
		command = &statev1.ShardCommand{}
		open = func(store statestore.Store) (statestore.StateMachine, error) {
			return budget.Open(id.GetIndex(), store)
		}
	case pomonav1.GroupKind_GROUP_KIND_DECISION:
		command = &statev1.DecisionCommand{}
		open = func(store statestore.Store) (statestore.StateMachine, error) {
			return decision.Open(id.GetIndex(), store)
		}
	default:
		return nil, fmt.Errorf("%s has no known kind", id)
	}
	return versioned.Open(store, open, command, stop)
}
