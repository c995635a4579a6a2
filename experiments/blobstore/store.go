// Package blobstore keeps a round's large values outside the Raft log, which then
// holds only their hashes. It is the alternative to the staged blobs of package
// decision, and "make variant VARIANT=blobstore" builds the product with it.
//
// A ledger node writes a command's values to every voter of the decision group, and
// proposes the command once a majority has synced them. A query's result has references,
// which the node replaces with verified values from its own file or a peer's. Each node
// deletes the values that no decision group refers to.
//
// A product would also have to repair a node that missed a write or lost its disk, move
// values when a group's voters change, and reject a command that is delayed past minUnreferencedAge.
package blobstore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/apierror"
	"github.com/pomona-consortium/pomona/internal/placement"
	"github.com/pomona-consortium/pomona/internal/route"
	"github.com/pomona-consortium/pomona/internal/transport"
)

const (
	peerCallTimeout    = 10 * time.Second
	collectionInterval = 5 * time.Second
	// minUnreferencedAge protects a value between its write and its command. It exceeds the timeout of a ledger call.
	minUnreferencedAge = 30 * time.Second
)

// Placements gives each group's voters and each node's address.
type Placements interface {
	GetPlacement() *statev1.Placement
	FindNode(nodeID uint64) (*pomonav1.LedgerNode, bool)
}

// Options configure a Store. All fields are required.
type Options struct {
	NodeID     uint64
	Directory  string
	Dialer     *transport.Dialer
	Placements Placements
}

// Store is one ledger node's part of the blob store. It is safe for concurrent use.
type Store struct {
	Options
	values *valueFile

	clientsMutex  sync.Mutex
	clientsByNode map[uint64]peerClients
}

// Open opens or creates the node's file in options.Directory.
func Open(options Options) (*Store, error) {
	values, err := openValueFile(vfs.Default, options.Directory)
	if err != nil {
		return nil, fmt.Errorf("open the blob store in %s: %w", options.Directory, err)
	}
	return &Store{Options: options, values: values, clientsByNode: map[uint64]peerClients{}}, nil
}

// Close closes the file and the idle connections.
func (store *Store) Close() error {
	store.clientsMutex.Lock()
	defer store.clientsMutex.Unlock()
	for _, clients := range store.clientsByNode {
		clients.control.CloseIdleConnections()
		clients.vector.CloseIdleConnections()
	}
	return store.values.file.Close()
}

func (store *Store) listVoters(group route.GroupID) []uint64 {
	return placement.FindGroup(store.Placements.GetPlacement(), uint32(group)).GetVoters()
}

// WriteBatch returns once a majority of the voters of group has synced batch. The other writes continue.
func (store *Store) WriteBatch(ctx context.Context, group route.GroupID, batch *Batch) error {
	if len(batch.records) == 0 {
		return nil
	}
	voters, encoded := store.listVoters(group), batch.encodeRecords()
	results := make(chan error, len(voters))
	for _, nodeID := range voters {
		go func() {
			_, err := store.callNode(context.WithoutCancel(ctx), nodeID, writePath, encoded)
			results <- err
		}()
	}
	var failures []error
	for syncedCount := 0; 2*syncedCount <= len(voters); {
		if 2*len(failures) >= len(voters) {
			return apierror.New(apierror.Unavailable, "%d of the %d voters of %s did not store the values: %v", len(failures), len(voters), group, errors.Join(failures...))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-results:
			if err == nil {
				syncedCount++
			} else {
				failures = append(failures, err)
			}
		}
	}
	return nil
}

// readValue returns the first copy that matches reference, and tries this node first. Its error
// is retryable: if the value was deleted after the query, the next query does not refer to it.
func (store *Store) readValue(ctx context.Context, group route.GroupID, reference []byte) ([]byte, error) {
	hash, err := hex.AppendDecode(nil, reference)
	if err != nil || len(hash) != sha256.Size {
		return nil, fmt.Errorf("a reference of %d bytes is not a SHA-256 in hexadecimal", len(reference))
	}
	peerIDs := slices.DeleteFunc(slices.Clone(store.listVoters(group)), func(nodeID uint64) bool { return nodeID == store.NodeID })
	var failures []error
	for _, nodeID := range slices.Insert(peerIDs, 0, store.NodeID) {
		value, err := store.callNode(ctx, nodeID, readPath, hash)
		if err == nil && (record{Hash(hash), value}).isIntact() {
			return value, nil
		}
		if err == nil {
			err = fmt.Errorf("the copy of node %d is corrupt", nodeID)
		}
		failures = append(failures, err)
	}
	return nil, apierror.New(apierror.Unavailable, "no voter of %s returned the value with hash %x: %v", group, hash, errors.Join(failures...))
}

// ResolveReferences replaces each reference in a query result of group with its value.
func (store *Store) ResolveReferences(ctx context.Context, group route.GroupID, result *statev1.DecisionResult) (err error) {
	var fields []*[]byte
	var survivors []byte
	if model := result.GetModel(); model != nil {
		survivors = []byte(strings.Join(model.Survivors, ""))
		fields = append(fields, &model.Weights, &model.OptimizerState, &survivors)
	}
	if sealedSum := result.GetCommittedRound().GetSealedSum(); sealedSum != nil {
		fields = append(fields, &sealedSum.MaskedSum, &sealedSum.UnmaskingRecord)
		for _, prepared := range sealedSum.Packages {
			fields = append(fields, &prepared.Package)
		}
	}
	for _, field := range fields {
		if len(*field) == 0 {
			continue
		}
		if *field, err = store.readValue(ctx, group, *field); err != nil {
			return err
		}
	}
	if len(survivors) > 0 {
		result.Model.Survivors = strings.Split(string(survivors), "\n")
	}
	return nil
}

// QueryFunc runs a linearizable query, and leaves its references unresolved.
type QueryFunc func(context.Context, route.GroupID, *statev1.DecisionQuery) (*statev1.DecisionResult, error)

// RunCollector deletes unreferenced values until ctx ends.
func (store *Store) RunCollector(ctx context.Context, layout route.Layout, queryGroup QueryFunc, logger *slog.Logger) {
	for transport.Sleep(ctx, collectionInterval) == nil {
		if err := store.collectGarbage(ctx, layout, queryGroup, time.Now().Add(-minUnreferencedAge)); err != nil && ctx.Err() == nil {
			logger.Warn("the blob store skipped a collection", "error", err)
		}
	}
}

// collectGarbage queries the leaders, because a local replica may not have applied a reference yet.
func (store *Store) collectGarbage(ctx context.Context, layout route.Layout, queryGroup QueryFunc, cutoffTime time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	isReferenced := map[Hash]bool{}
	for index := range uint32(layout.DecisionGroupCount) {
		result, err := queryGroup(ctx, route.MakeDecisionGroupID(index), &statev1.DecisionQuery{})
		if err != nil {
			return err
		}
		for hash := range slices.Chunk(result.Model.Weights, sha256.Size) {
			isReferenced[Hash(hash)] = true
		}
	}
	store.values.deleteUnreferenced(isReferenced, cutoffTime)
	return nil
}
