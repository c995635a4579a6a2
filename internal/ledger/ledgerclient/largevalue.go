package ledgerclient

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// ChunkBytes is the unit in which the ledger replicates a value.
	ChunkBytes = 1 << 20
	// A small command of the same group waits behind at most parallelPartCount parts of partBytes for each caller.
	partBytes         = 2 * ChunkBytes
	parallelPartCount = 2
	// maxUnstagedBytes is the size up to which a request's values travel with it.
	maxUnstagedBytes = 8 * ChunkBytes
	// maxStagingCount bounds how often CreateStudy sends the parts of one model.
	maxStagingCount = 3
)

// SendPartFunc sends one part to StageRoundValue or StageInitialWeights.
type SendPartFunc func(ctx context.Context, part *pomonav1.ValuePart) error

// StageValues sends all but the last chunk of each value, and returns their prefixes. That of a value of one chunk is nil.
//
// The last chunk travels with the call that refers to the value, and shares its log entry. Staged too, it would add a commit
// in sequence.
func StageValues(ctx context.Context, sendPart SendPartFunc, values ...[]byte) ([]*pomonav1.StagedPrefix, error) {
	prefixes := make([]*pomonav1.StagedPrefix, len(values))
	var parts []*pomonav1.ValuePart
	for index, value := range values {
		prefixBytes := (len(value) - 1) / ChunkBytes * ChunkBytes
		if prefixBytes <= 0 {
			continue
		}
		prefixes[index] = &pomonav1.StagedPrefix{Id: rand.Uint64(), SizeBytes: uint64(prefixBytes)}
		for offset := 0; offset < prefixBytes; offset += partBytes {
			parts = append(parts, &pomonav1.ValuePart{
				Id: prefixes[index].Id, SizeBytes: uint64(len(value)), OffsetBytes: uint64(offset),
				Data: value[offset:min(offset+partBytes, prefixBytes)],
			})
		}
	}
	// A value expires 30 s after its latest part, so all advance at the same relative rate and end together.
	slices.SortStableFunc(parts, func(a, b *pomonav1.ValuePart) int {
		return cmp.Compare((a.OffsetBytes+uint64(len(a.Data)))*b.SizeBytes, (b.OffsetBytes+uint64(len(b.Data)))*a.SizeBytes)
	})
	calls, callCtx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelPartCount)
	for _, part := range parts {
		calls.Go(func() error {
			if err := callCtx.Err(); err != nil {
				return wrapContextError(err)
			}
			return sendPart(callCtx, part)
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return prefixes, nil
}

// stageLargeValues is StageValues for the values of a request. Every prefix is nil if they are small, or if they fit one message
// and the ledger refuses parts, as it does below cluster version 5.
func stageLargeValues(ctx context.Context, sendPart SendPartFunc, values ...[]byte) ([]*pomonav1.StagedPrefix, error) {
	totalBytes := 0
	for _, value := range values {
		totalBytes += len(value)
	}
	if totalBytes > maxUnstagedBytes {
		prefixes, err := StageValues(ctx, sendPart, values...)
		if err == nil || apierror.IsRetryable(err) {
			return prefixes, err
		} else if totalBytes > transport.MaxMessageBytes {
			return nil, fmt.Errorf("send %d bytes in parts, which needs version 5 on every ledger node: %w", totalBytes, err)
		}
	}
	return make([]*pomonav1.StagedPrefix, len(values)), nil
}

// copyShallow returns a message that shares the values of message's fields. [proto.Clone] would copy a model.
func copyShallow[Message proto.Message](message Message) Message {
	copied := message.ProtoReflect().New()
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	copied.SetUnknown(message.ProtoReflect().GetUnknown())
	return copied.Interface().(Message)
}

// StageInitialWeights calls LedgerService.StageInitialWeights.
func (client *Client) StageInitialWeights(
	ctx context.Context, request *pomonav1.StageInitialWeightsRequest,
) (*pomonav1.StageInitialWeightsResponse, error) {
	return callLedger(ctx, client, stub.StageInitialWeights, request, largeCall)
}

// CreateStudy calls LedgerService.CreateStudy. It sends large initial weights in parts, and sends them again if the study's
// decision group lacks one: an addition of groups can give the name to another group between two parts.
func (client *Client) CreateStudy(ctx context.Context, request *pomonav1.CreateStudyRequest) (*pomonav1.CreateStudyResponse, error) {
	if request == nil || request.StagedInitialWeights != nil {
		return callLedger(ctx, client, stub.CreateStudy, request, largeCall)
	}
	for stagingCount := 1; ; stagingCount++ {
		prefixes, err := stageLargeValues(ctx, func(ctx context.Context, part *pomonav1.ValuePart) error {
			_, err := client.StageInitialWeights(ctx, &pomonav1.StageInitialWeightsRequest{Study: request.Spec.GetName(), Part: part})
			return err
		}, request.InitialWeights)
		if err != nil {
			return nil, err
		}
		staged := copyShallow(request)
		staged.StagedInitialWeights, staged.InitialWeights = prefixes[0], request.InitialWeights[prefixes[0].GetSizeBytes():]
		response, err := callLedger(ctx, client, stub.CreateStudy, staged, largeCall)
		if prefixes[0] == nil || apierror.GetReason(err) != apierror.Stale || stagingCount == maxStagingCount {
			return response, err
		}
	}
}

// StageRoundValue calls LedgerService.StageRoundValue.
func (client *Client) StageRoundValue(
	ctx context.Context, request *pomonav1.StageRoundValueRequest,
) (*pomonav1.StageRoundValueResponse, error) {
	return callLedger(ctx, client, stub.StageRoundValue, request, largeCall)
}

// ReleaseModel calls LedgerService.ReleaseModel. It sends large values in parts.
func (client *Client) ReleaseModel(ctx context.Context, request *pomonav1.ReleaseModelRequest) (*pomonav1.ReleaseModelResponse, error) {
	if request != nil && cmp.Or(request.StagedWeights, request.StagedStep, request.StagedOptimizerState) == nil {
		prefixes, err := stageLargeValues(ctx, func(ctx context.Context, part *pomonav1.ValuePart) error {
			_, err := client.StageRoundValue(ctx, &pomonav1.StageRoundValueRequest{Attempt: request.Attempt, Part: part, IsModel: true})
			return err
		}, request.Weights, request.Step, request.OptimizerState)
		if err != nil {
			return nil, err
		}
		request = copyShallow(request)
		request.StagedWeights, request.Weights = prefixes[0], request.Weights[prefixes[0].GetSizeBytes():]
		request.StagedStep, request.Step = prefixes[1], request.Step[prefixes[1].GetSizeBytes():]
		request.StagedOptimizerState, request.OptimizerState = prefixes[2], request.OptimizerState[prefixes[2].GetSizeBytes():]
	}
	return callLedger(ctx, client, stub.ReleaseModel, request, largeCall)
}

// GetCommittedRound calls LedgerService.GetCommittedRound. Without sum_offset_bytes, it reads every range of the masked sum.
func (client *Client) GetCommittedRound(
	ctx context.Context, request *pomonav1.GetCommittedRoundRequest,
) (*pomonav1.GetCommittedRoundResponse, error) {
	committed, err := callLedger(ctx, client, stub.GetCommittedRound, request, smallCall)
	if err != nil || committed.SumSizeBytes == 0 || request.GetSumOffsetBytes() > 0 {
		return committed, err
	}
	sum := append(make([]byte, 0, committed.SumSizeBytes), committed.SealedSum.GetMaskedSum()...)
	for uint64(len(sum)) < committed.SumSizeBytes {
		// A round is committed once, so all ranges are of one sum.
		ranged := &pomonav1.GetCommittedRoundRequest{Study: request.Study, Round: request.Round, SumOffsetBytes: uint64(len(sum))}
		response, err := callLedger(ctx, client, stub.GetCommittedRound, ranged, largeCall)
		if err != nil {
			return nil, err
		} else if len(response.SealedSum.GetMaskedSum()) == 0 {
			return nil, fmt.Errorf("the masked sum ends after %d bytes, expected sum_size_bytes %d", len(sum), committed.SumSizeBytes)
		}
		sum = append(sum, response.SealedSum.MaskedSum...)
	}
	committed.SealedSum.MaskedSum, committed.SumSizeBytes = sum, 0
	return committed, nil
}
