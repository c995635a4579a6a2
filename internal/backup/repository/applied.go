package repository

import (
	"context"
	"path"
	"strings"
)

// appliedCollection is never pruned. It has one object for each node of each restore.
const appliedCollection = "applied"

// MarkApplied records that a ledger has started, or can start, from a prepared restore. witness names who knows that.
func (repository Repository) MarkApplied(ctx context.Context, restoreID, witness string) error {
	return repository.Store.PutObject(ctx, path.Join(appliedCollection, path.Base(restoreID)+"."+witness), markerContent)
}

// ListApplied returns the witnesses of each applied restore, by its ID.
func (repository Repository) ListApplied(ctx context.Context) (map[string][]string, error) {
	names, err := repository.Store.ListObjects(ctx, appliedCollection)
	witnessesByID := map[string][]string{}
	for _, name := range names {
		id, witness, _ := strings.Cut(name, ".")
		witnessesByID[id] = append(witnessesByID[id], witness)
	}
	return witnessesByID, err
}
