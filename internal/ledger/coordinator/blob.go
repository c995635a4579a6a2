package coordinator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	// maxParallelProposalCount bounds the chunks that one call has in flight.
	maxParallelProposalCount = 8
	// maxParallelReadCount bounds the chunks that one call queries at a time, for which the group's next command waits.
	maxParallelReadCount = 4
	// maxAttachedBytes bounds the chunks in a command's own log entry. The others have an entry each, so that
	// small commands can commit between them.
	maxAttachedBytes = decision.ChunkSize * 3 / 2
)

// Staging collects the large values that one command refers to. Its zero value is empty.
type Staging struct {
	// RequestDigest, unless it is nil, identifies the request and its values, and determines the blobs' IDs. A retry
	// then builds the same command, and joins the proposal in progress.
	RequestDigest []byte
	// Tenant is StageChunk.tenant, which needs cluster version 3.
	Tenant string
	// Kind is StageChunk.kind for the values that are added next, which needs cluster version 4.
	Kind   statev1.BlobKind
	Chunks []*statev1.DecisionCommand
	// continuedIDs are the blobs of AddSuffix.
	continuedIDs []uint64
}

// AddBlob returns the reference to value, which is nil if value is empty.
func (staging *Staging) AddBlob(value []byte) *statev1.Blob {
	blob, chunks := decision.SplitBlob(staging.drawID(), value)
	staging.addChunks(chunks)
	return blob
}

// AddSuffix returns the reference to the value whose first prefixBytes [Protocol.StageRange] has staged under id.
func (staging *Staging) AddSuffix(id, prefixBytes uint64, suffix []byte) *statev1.Blob {
	blob := &statev1.Blob{Id: id, SizeBytes: prefixBytes + uint64(len(suffix))}
	staging.addChunks(decision.SplitRange(blob, prefixBytes, suffix))
	staging.continuedIDs = append(staging.continuedIDs, id)
	return blob
}

func (staging *Staging) drawID() uint64 {
	if staging.RequestDigest == nil {
		return max(rand.Uint64(), 1)
	}
	hash := sha256.Sum256(binary.AppendUvarint(slices.Clip(staging.RequestDigest), uint64(len(staging.Chunks))))
	return max(binary.BigEndian.Uint64(hash[:]), 1)
}

func (staging *Staging) addChunks(chunks []*statev1.DecisionCommand) {
	for _, chunk := range chunks {
		chunk.GetStageChunk().Tenant, chunk.GetStageChunk().Kind = staging.Tenant, staging.Kind
	}
	staging.Chunks = append(staging.Chunks, chunks...)
}

// StageRange replicates whole chunks of blob, through a staging that has no other.
func (protocol *Protocol) StageRange(
	ctx context.Context, id sharding.GroupID, staging *Staging, blob *statev1.Blob, offsetBytes uint64, data []byte,
) error {
	staging.addChunks(decision.SplitRange(blob, offsetBytes, data))
	return protocol.proposeAll(ctx, id, staging.Chunks)
}

// ReadStagedChunk returns a whole chunk that [Protocol.StageRange] has staged. The caller must not modify it.
func (coordinator *Coordinator) ReadStagedChunk(
	ctx context.Context, id sharding.GroupID, blob *statev1.Blob, offsetBytes uint64,
) ([]byte, error) {
	chunk, err := coordinator.ReadBlob(ctx, id, blob, nil, offsetBytes, offsetBytes+decision.ChunkSize)
	if decision.IsMissingChunk(err) {
		return nil, newExpiredPrefixError()
	}
	return chunk, err
}

// newExpiredPrefixError is not retryable, because a retry of the call would not stage the prefix again.
func newExpiredPrefixError() error {
	return apierror.New(apierror.Stale, "a part of a staged prefix was not sent, or has expired: send the value again")
}

// ProposeStaged replicates the staged values and command. The last maxAttachedBytes share the command's log
// entry, so that a call with small values takes one commit.
func (protocol *Protocol) ProposeStaged(
	ctx context.Context, id sharding.GroupID, staging *Staging, command *statev1.DecisionCommand,
) (*statev1.DecisionResult, error) {
	separateCount := len(staging.Chunks)
	for attachedBytes := 0; separateCount > 0; separateCount-- {
		if attachedBytes += len(staging.Chunks[separateCount-1].GetStageChunk().Data); attachedBytes > maxAttachedBytes {
			break
		}
	}
	if err := protocol.proposeAll(ctx, id, staging.Chunks[:separateCount]); err != nil {
		return nil, err
	}
	combined := &statev1.DecisionCommand{Operation: command.Operation}
	for _, chunk := range staging.Chunks[separateCount:] {
		combined.AttachedChunks = append(combined.AttachedChunks, chunk.GetStageChunk())
	}
	result, err := protocol.proposeDecision(ctx, id, combined)
	if slices.Contains(staging.continuedIDs, result.GetMissingBlobId()) {
		err = newExpiredPrefixError()
	}
	return result, err
}

// ReadBlob returns the bytes [start, end) of the value that follows blob by steps, which a query has named. blob must contain
// that range. Commands are applied between its chunks.
func (coordinator *Coordinator) ReadBlob(
	ctx context.Context, id sharding.GroupID, blob *statev1.Blob, steps []*statev1.Blob, start, end uint64,
) ([]byte, error) {
	return decision.ReadValue(blob, steps, int(start), int(end), func(reads []*statev1.ReadChunk) ([][]byte, error) {
		chunks := make([][]byte, len(reads))
		queries, queryCtx := errgroup.WithContext(router.WithLargeResult(ctx))
		queries.SetLimit(maxParallelReadCount)
		for index, read := range reads {
			if chunks[index] = coordinator.readLocalChunk(queryCtx, id, read); chunks[index] == nil {
				queries.Go(func() (err error) {
					chunks[index], err = coordinator.queryChunk(queryCtx, id, read)
					return err
				})
			}
		}
		return chunks, queries.Wait()
	})
}

// readLocalChunk returns nil unless this node leads the group and has the chunk. A chunk never changes, so it needs no round
// trip to a quorum, and no copy.
func (coordinator *Coordinator) readLocalChunk(ctx context.Context, id sharding.GroupID, read *statev1.ReadChunk) (chunk []byte) {
	if ctx.Err() == nil {
		coordinator.router.ReadIfLeader(id, func(machine statestore.StateMachine) {
			if chunks, err := versioned.Unwrap(machine).(*decision.Group).ReadChunks([]*statev1.ReadChunk{read}); err == nil {
				chunk = chunks[0]
			}
		})
	}
	return chunk
}

func (coordinator *Coordinator) queryChunk(ctx context.Context, id sharding.GroupID, read *statev1.ReadChunk) ([]byte, error) {
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ReadChunk{ReadChunk: read}}
	result, err := coordinator.router.QueryDecisions(ctx, id, query)
	if err != nil || len(result.Chunk) == int(read.SizeBytes) {
		return result.GetChunk(), err
	}
	// A leader of version 3 returns the whole chunk.
	return result.Chunk[read.OffsetBytes:][:read.SizeBytes], nil
}

// proposeAll proposes commands in any order.
func (protocol *Protocol) proposeAll(
	ctx context.Context, id sharding.GroupID, commands []*statev1.DecisionCommand,
) error {
	for batch := range slices.Chunk(commands, maxParallelProposalCount) {
		calls := make([]router.Call, len(batch))
		for index, command := range batch {
			calls[index] = makeDecisionCall(id, command)
		}
		protocol.environment.RunCalls(ctx, calls)
		for _, call := range calls {
			if call.Err != nil {
				return call.Err
			}
		}
	}
	return nil
}
