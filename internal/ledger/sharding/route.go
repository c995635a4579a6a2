// Package sharding numbers the ledger's Raft groups, and finds the group that a
// call depends on. Ledger nodes and their clients share it.
package sharding

import (
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// GroupID identifies a Raft group: its [pomonav1.GroupKind] in the upper 16
// bits, and its index within that kind in the lower 16. It is a durable format.
type GroupID uint32

// Catalog is the catalog group.
const Catalog = GroupID(pomonav1.GroupKind_GROUP_KIND_CATALOG) << 16

// MakeGroupID returns the group of this kind and index.
func MakeGroupID(kind pomonav1.GroupKind, index uint32) GroupID {
	return GroupID(kind)<<16 | GroupID(uint16(index))
}

// MakeShardID returns the group of a budget shard.
func MakeShardID(shard uint32) GroupID {
	return MakeGroupID(pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD, shard)
}

// MakeDecisionGroupID returns the decision group with this index.
func MakeDecisionGroupID(index uint32) GroupID {
	return MakeGroupID(pomonav1.GroupKind_GROUP_KIND_DECISION, index)
}

// GetKind returns the kind of the group's state machine.
func (id GroupID) GetKind() pomonav1.GroupKind { return pomonav1.GroupKind(id >> 16) }

// GetIndex returns the shard or decision group number.
func (id GroupID) GetIndex() uint32 { return uint32(uint16(id)) }

// String returns the group's name in logs and errors.
func (id GroupID) String() string {
	switch id.GetKind() {
	case pomonav1.GroupKind_GROUP_KIND_CATALOG:
		return "catalog"
	case pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD:
		return fmt.Sprintf("shard %d", id.GetIndex())
	case pomonav1.GroupKind_GROUP_KIND_DECISION:
		return fmt.Sprintf("decision group %d", id.GetIndex())
	default:
		return fmt.Sprintf("group %d", uint32(id))
	}
}

// Layout holds the counts of a ledger's groups. ShardCount is fixed when the ledger is initialized.
type Layout struct {
	ShardCount, DecisionGroupCount int
	// AddedGroupCount is how many of the decision groups were added to the running ledger.
	AddedGroupCount int
}

// ListGroups returns every group, in ascending order.
func (layout Layout) ListGroups() []GroupID {
	ids := []GroupID{Catalog}
	for shard := range uint32(layout.ShardCount) {
		ids = append(ids, MakeShardID(shard))
	}
	for index := range uint32(layout.DecisionGroupCount) {
		ids = append(ids, MakeDecisionGroupID(index))
	}
	return ids
}

// HashName returns the group in which a new study with this name, or a new transaction with this key, is created. One that
// precedes the addition of groups can be in another: [Layout.FindOwner] returns that.
func (layout Layout) HashName(name string) GroupID {
	return MakeDecisionGroupID(studyspec.GetDecisionGroup(name, layout.DecisionGroupCount))
}

// FindGroup returns the group whose leader serves a LedgerService request with
// the fewest hops, or zero if no node is better than another. request need not
// be valid. It is only a hint, because it ignores that a name can have an earlier owner.
func (layout Layout) FindGroup(request any) GroupID {
	if layout.ShardCount < 1 || layout.DecisionGroupCount < 1 {
		return 0
	}
	if name := FindStudyName(request); name != "" {
		return layout.HashName(name)
	}
	switch request := request.(type) {
	case interface{ GetKey() string }:
		return layout.HashName(request.GetKey())
	case *pomonav1.BatchTransactionsRequest:
		if calls := request.GetCalls(); len(calls) > 0 {
			return layout.HashName(calls[0].GetReserve().GetKey() + calls[0].GetCommit().GetKey())
		}
	case *pomonav1.BatchReadsRequest:
		if calls := request.GetCalls(); len(calls) > 0 {
			return layout.FindGroup(calls[0].GetGetBudget())
		}
	case *pomonav1.RenewLeaseRequest:
		return MakeDecisionGroupID(request.GetDecisionGroup())
	case interface{ GetShard() uint32 }:
		return MakeShardID(request.GetShard())
	case interface{ GetToken() []byte }:
		if len(request.GetToken()) == patient.TokenSize {
			return MakeShardID(patient.Token(request.GetToken()).GetDigest().GetShard(layout.ShardCount))
		}
	}
	return 0
}

// FindStudyName returns the study of a LedgerService request, or of a batch's first call. It is empty for any other request.
func FindStudyName(request any) string {
	switch request := request.(type) {
	case interface{ GetStudy() string }:
		return request.GetStudy()
	case interface{ GetAttempt() *pomonav1.AttemptID }:
		return request.GetAttempt().GetStudy()
	case *pomonav1.CreateStudyRequest:
		return request.GetSpec().GetName()
	case *pomonav1.BatchReadsRequest:
		if calls := request.GetCalls(); len(calls) > 0 {
			return calls[0].GetGetModel().GetStudy() + calls[0].GetListAttempts().GetStudy()
		}
	}
	return ""
}
