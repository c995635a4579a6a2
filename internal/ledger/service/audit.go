package service

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// ListAuditRecords implements LedgerService.
func (service *Service) ListAuditRecords(
	ctx context.Context, request *pomonav1.ListAuditRecordsRequest,
) (*pomonav1.ListAuditRecordsResponse, error) {
	if err := service.checkGroupIndex(ctx, "decision_group", request.DecisionGroup); err != nil {
		return nil, err
	}
	group := sharding.MakeDecisionGroupID(request.DecisionGroup)
	if err := service.ensureSaltKey(ctx, group); err != nil {
		return nil, err
	}
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListUnrestrictedRecords{
		ListUnrestrictedRecords: &statev1.ListUnrestrictedRecords{Request: request},
	}}
	if hasRole(ctx, auditor) {
		query.Operation = &statev1.DecisionQuery_ListAuditRecords{ListAuditRecords: request}
	}
	result, err := service.router.QueryDecisions(router.WithLargeResult(ctx), group, query)
	if err != nil {
		return nil, err
	}
	head := result.AuditRecords.Head
	head.DecisionGroupCount = max(uint32(service.getLayout().DecisionGroupCount), result.DecisionGroupCount)
	head.Attestation = audit.Attest(head, service.identity.GetCredential(), time.Now())
	return result.AuditRecords, acquireResponseBytes(ctx, proto.Size(result))
}

// GetReceipt implements LedgerService.
func (service *Service) GetReceipt(ctx context.Context, request *pomonav1.GetReceiptRequest) (*pomonav1.GetReceiptResponse, error) {
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	result, err := service.router.QueryDecisions(ctx, study.group,
		&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetReleaseRecord{GetReleaseRecord: request}})
	if err != nil {
		return nil, err
	}
	receipt, err := audit.BuildReceipt(study.group.GetIndex(), result.AuditRecords.Records[0], study.Hash[:])
	if err != nil {
		return nil, err
	}
	receipt.Attestation = audit.Attest(receipt, service.identity.GetCredential(), time.Now())
	return &pomonav1.GetReceiptResponse{Receipt: receipt}, nil
}
