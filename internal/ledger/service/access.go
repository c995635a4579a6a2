package service

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// getActor returns the caller's name in the access log.
func getActor(ctx context.Context) string { return transport.GetPrincipal(ctx).String() }

func describeCaller(ctx context.Context) *statev1.Caller {
	return &statev1.Caller{Actor: getActor(ctx), TimeUnixNs: time.Now().UnixNano()}
}

// readBudget commits a statement's access record first, so that no statement is returned without one.
func (service *Service) readBudget(
	ctx context.Context, token patient.Token, includeStatement bool,
) (*pomonav1.GetBudgetResponse, error) {
	if !includeStatement {
		return service.coordinator.ReadBudget(router.WithPacing(ctx), getHospital(ctx), token, false)
	}
	digest := token.GetDigest()
	makeCommand := func(hospitalName string, named []byte) *statev1.ShardCommand {
		read := &statev1.RecordStatementRead{Hospital: hospitalName, TokenDigest: named, Caller: describeCaller(ctx)}
		return &statev1.ShardCommand{Operation: &statev1.ShardCommand_RecordStatementRead{RecordStatementRead: read}}
	}
	if err := service.coordinator.ProposeToPerson(ctx, getHospital(ctx), digest[:], makeCommand); err != nil {
		return nil, err
	}
	response, err := service.coordinator.ReadBudget(ctx, getHospital(ctx), token, true)
	if err == nil && !hasRole(ctx, auditor) {
		mergeStudies(response.Statement)
	} else if err == nil {
		service.addStudyDates(ctx, response.Statement)
	}
	return response, err
}

// mergeStudies replaces the studies with their total. Removing only the names is
// insufficient, because a study's public cost per round identifies it.
func mergeStudies(statement *pomonav1.Statement) {
	if len(statement.Studies) == 0 {
		return
	}
	total := &pomonav1.StudySpend{}
	for _, spend := range statement.Studies {
		total.CommittedUnits += spend.CommittedUnits
	}
	statement.Studies = []*pomonav1.StudySpend{total}
}

// ListAccessRecords implements LedgerService.
func (service *Service) ListAccessRecords(
	ctx context.Context, request *pomonav1.ListAccessRecordsRequest,
) (*pomonav1.ListAccessRecordsResponse, error) {
	query := &statev1.ListAccessRecords{Cursor: request.Cursor}
	if len(request.PatientToken) > 0 {
		index, err := service.resolveToken(ctx, request.PatientToken)
		if err != nil {
			return nil, err
		}
		query.PatientIndex = &index
	}
	response, err := service.queryAccessLog(router.WithLargeResult(ctx), request.GroupKind, request.GroupIndex, query)
	return response, cmp.Or(err, acquireResponseBytes(ctx, proto.Size(response)))
}

func (service *Service) resolveToken(ctx context.Context, token []byte) (patient.Index, error) {
	if _, err := parseToken(token); err != nil {
		return 0, err
	}
	resolved, err := service.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{Tokens: token})
	if err != nil {
		return 0, err
	}
	if len(resolved.UnknownPositions) > 0 {
		return 0, apierror.New(apierror.UnknownPatient, "token names no enrolled patient")
	}
	return resolved.PatientIndexes[0], nil
}

func (service *Service) queryAccessLog(
	ctx context.Context, kind pomonav1.GroupKind, index uint32, listing *statev1.ListAccessRecords,
) (*pomonav1.ListAccessRecordsResponse, error) {
	switch kind {
	case pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD:
		if err := checkIndex("group_index", index, service.shardCount); err != nil {
			return nil, err
		}
		query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_ListAccessRecords{ListAccessRecords: listing}}
		result, err := service.router.QueryShard(ctx, index, query)
		return result.AccessRecords, err
	case pomonav1.GroupKind_GROUP_KIND_DECISION:
		if err := service.checkGroupIndex(ctx, "group_index", index); err != nil {
			return nil, err
		}
		query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAccessRecords{ListAccessRecords: listing}}
		result, err := service.router.QueryDecisions(ctx, sharding.MakeDecisionGroupID(index), query)
		return result.AccessRecords, err
	default:
		return nil, apierror.New(apierror.InvalidArgument, "group_kind is %v, expected a shard or a decision group", kind)
	}
}
