package service

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

var rolesByProcedure = GetPermissions()

// batchResponseBytesKey holds the *atomic.Int64 that counts the large results of one BatchReads.
type batchResponseBytesKey struct{}

// maxBatchResponseBytes leaves room in a message for the errors of a full batch.
const maxBatchResponseBytes = transport.MaxMessageBytes - 1<<20

// acquireBatchResponseBytes refuses a result that would not fit the response of its batch, if it has one.
// The client library sends an unavailable call again alone.
func acquireBatchResponseBytes(ctx context.Context, byteCount int64) error {
	usedBytes, isBatched := ctx.Value(batchResponseBytesKey{}).(*atomic.Int64)
	if isBatched && usedBytes.Add(byteCount) > maxBatchResponseBytes {
		usedBytes.Add(-byteCount)
		return apierror.New(apierror.Unavailable,
			"a result of %d bytes would take the batch's response past %d bytes; send the call alone", byteCount, maxBatchResponseBytes)
	}
	return nil
}

// BatchReads implements LedgerService.
func (service *Service) BatchReads(ctx context.Context, request *pomonav1.BatchReadsRequest) (*pomonav1.BatchReadsResponse, error) {
	if err := admitBatch(ctx, len(request.Calls)); err != nil {
		return nil, err
	}
	ctx = context.WithValue(ctx, batchResponseBytesKey{}, new(atomic.Int64))
	results := make([]*pomonav1.ReadResult, len(request.Calls))
	var running sync.WaitGroup
	running.Add(len(request.Calls))
	for index, call := range request.Calls {
		service.batchGoroutines.StartTask(func() {
			defer running.Done()
			var err error
			if results[index], err = service.runReadCall(ctx, call); err != nil {
				results[index] = &pomonav1.ReadResult{Kind: &pomonav1.ReadResult_Error{Error: apierror.ConvertToDetail(redactError(ctx, err))}}
			}
		})
	}
	running.Wait()
	dropExcessResults(results, ctx.Value(admissionStateKey{}).(*admissionState).isJSON)
	return &pomonav1.BatchReadsResponse{Results: results}, nil
}

// dropExcessResults replaces each result that does not fit the response in its encoding with an error.
// acquireBatchResponseBytes bounds only the memory: it omits metadata, and JSON is up to several times as long.
func dropExcessResults(results []*pomonav1.ReadResult, isJSON bool) {
	freeBytes := maxBatchResponseBytes
	for index, result := range results {
		sizeBytes := proto.Size(result)
		if isJSON {
			// The codec reports any error.
			encoded, _ := protojson.Marshal(result)
			sizeBytes = len(encoded)
		}
		if sizeBytes <= freeBytes {
			freeBytes -= sizeBytes
		} else if result.GetError() == nil {
			results[index] = &pomonav1.ReadResult{Kind: &pomonav1.ReadResult_Error{Error: apierror.NewDetail(apierror.Unavailable,
				"the encoded result has %d bytes, and the batch's response has %d left; send the call alone", sizeBytes, freeBytes)}}
		}
	}
}

func (service *Service) runReadCall(ctx context.Context, call *pomonav1.ReadCall) (*pomonav1.ReadResult, error) {
	switch kind := call.Kind.(type) {
	case *pomonav1.ReadCall_GetBudget:
		response, err := callIfPermitted(ctx, pomonav1connect.LedgerServiceGetBudgetProcedure, service.GetBudget, kind.GetBudget)
		return &pomonav1.ReadResult{Kind: &pomonav1.ReadResult_Budget{Budget: response}}, err
	case *pomonav1.ReadCall_GetModel:
		response, err := callIfPermitted(ctx, pomonav1connect.LedgerServiceGetModelProcedure, service.GetModel, kind.GetModel)
		return &pomonav1.ReadResult{Kind: &pomonav1.ReadResult_Model{Model: response}}, err
	case *pomonav1.ReadCall_ListAttempts:
		response, err := callIfPermitted(ctx, pomonav1connect.LedgerServiceListAttemptsProcedure, service.ListAttempts, kind.ListAttempts)
		if err == nil {
			err = acquireBatchResponseBytes(ctx, int64(proto.Size(response)))
		}
		return &pomonav1.ReadResult{Kind: &pomonav1.ReadResult_Attempts{Attempts: response}}, err
	default:
		return nil, apierror.New(apierror.InvalidArgument, "the call has none of get_budget, get_model and list_attempts")
	}
}

// callIfPermitted gives a call in a batch the roles of its own procedure.
func callIfPermitted[Request, Response any](
	ctx context.Context, procedure string, handle func(context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	if roles := rolesByProcedure[procedure]; !hasRole(ctx, roles...) {
		return nil, apierror.New(apierror.PermissionDenied, "role is %s, and %s requires one of %v",
			transport.GetPrincipal(ctx).Role, procedure, roles)
	}
	return handle(ctx, request)
}
