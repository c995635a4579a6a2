package service

import (
	"context"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

var rolesByProcedure = GetPermissions()

// BatchReads implements LedgerService.
func (service *Service) BatchReads(ctx context.Context, request *pomonav1.BatchReadsRequest) (*pomonav1.BatchReadsResponse, error) {
	if err := admitBatch(ctx, len(request.Calls)); err != nil {
		return nil, err
	}
	results := make([]*pomonav1.ReadResult, len(request.Calls))
	var running sync.WaitGroup
	for index, call := range request.Calls {
		running.Go(func() {
			memory.GrowStack()
			var err error
			if results[index], err = service.runReadCall(ctx, call); err != nil {
				results[index] = &pomonav1.ReadResult{Kind: &pomonav1.ReadResult_Error{Error: apierror.ConvertToDetail(err)}}
			}
		})
	}
	running.Wait()
	return &pomonav1.BatchReadsResponse{Results: results}, nil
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
