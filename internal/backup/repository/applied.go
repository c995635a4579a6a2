package repository

import (
	"context"
	"errors"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// appliedCollection is never pruned. It has one object for each node of each restore.
const appliedCollection = "applied"

// MarkApplied records that a ledger has started, or can start, from a prepared restore. witness names who knows that.
// firstNodes are the nodes with which the ledger starts, if witness knows them.
func (repository Repository) MarkApplied(ctx context.Context, restoreID, witness string, firstNodes ...*pomonav1.LedgerNode) error {
	_, err := repository.writeObject(ctx, formatAppliedName(restoreID, witness), statestore.Marshal(&statev1.Placement{Nodes: firstNodes}))
	return err
}

// ReadFirstNodes returns the firstNodes of [Repository.MarkApplied]. It returns none if the object is damaged.
func (repository Repository) ReadFirstNodes(ctx context.Context, restoreID, witness string) ([]*pomonav1.LedgerNode, error) {
	content, err := repository.readObject(ctx, formatAppliedName(restoreID, witness))
	var placed statev1.Placement
	if errors.Is(err, ErrCorrupt) || err == nil && proto.Unmarshal(content, &placed) != nil {
		return nil, nil
	}
	return placed.Nodes, err
}

func formatAppliedName(restoreID, witness string) string {
	return path.Join(appliedCollection, path.Base(restoreID)+"."+witness)
}

// ListApplied returns the witnesses of each applied restore, by its ID.
func (repository Repository) ListApplied(ctx context.Context) (map[string][]string, error) {
	names, err := repository.listNames(ctx, appliedCollection)
	witnessesByID := map[string][]string{}
	for _, name := range names {
		id, witness, _ := strings.Cut(name, ".")
		witnessesByID[id] = append(witnessesByID[id], witness)
	}
	return witnessesByID, err
}
