package service

import (
	"context"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	operator   = identity.RoleOperator
	auditor    = identity.RoleAuditor
	researcher = identity.RoleResearcher
	aggregator = identity.RoleAggregator
	hospital   = identity.RoleHospital
	client     = identity.RoleClient
	relay      = identity.RoleRelay
	trustee    = identity.RoleTrustee
)

// GetPermissions returns the roles that may make each call. The handlers then
// restrict a hospital to its own patients and a researcher to its own studies.
func GetPermissions() transport.Permissions {
	return transport.Permissions{
		pomonav1connect.LedgerServiceGetLayoutProcedure:         identity.ListRoles(),
		pomonav1connect.LedgerServiceGetStatusProcedure:         {operator, auditor},
		pomonav1connect.LedgerServiceAddDecisionGroupsProcedure: {operator},
		pomonav1connect.LedgerServiceUpdateNodesProcedure:       {operator},
		pomonav1connect.LedgerServiceUpdateArchiveProcedure:     {operator},
		pomonav1connect.LedgerServiceExcuseNodeProcedure:        {operator},

		pomonav1connect.LedgerServiceGetReadinessProcedure: {operator, auditor, researcher, hospital, client},

		pomonav1connect.LedgerServiceGetManifestProcedure:     identity.ListRoles(),
		pomonav1connect.LedgerServicePublishManifestProcedure: {operator, hospital},

		pomonav1connect.LedgerServiceCreatePolicyProcedure: {operator},
		pomonav1connect.LedgerServiceUpdatePolicyProcedure: {operator},
		pomonav1connect.LedgerServiceListPoliciesProcedure: {operator, auditor, hospital, researcher, client},

		pomonav1connect.LedgerServiceEnrollPatientsProcedure:  {operator, hospital},
		pomonav1connect.LedgerServiceResolvePatientsProcedure: {operator, hospital, client},
		pomonav1connect.LedgerServiceWithdrawConsentProcedure: {operator, hospital},
		pomonav1connect.LedgerServiceGetBudgetProcedure:       {operator, auditor, hospital},
		pomonav1connect.LedgerServiceListBudgetsProcedure:     {operator, auditor},
		pomonav1connect.LedgerServiceGetEnrollmentProcedure:   {aggregator},

		pomonav1connect.LedgerServiceListHospitalBudgetsProcedure: {hospital},
		pomonav1connect.LedgerServiceGetPatientPoliciesProcedure:  {client},
		pomonav1connect.LedgerServiceGetUploadChargeProcedure:     {hospital, client},

		pomonav1connect.LedgerServiceWithdrawPatientsProcedure: {operator, hospital},
		pomonav1connect.LedgerServiceMergePatientsProcedure:    {operator},

		pomonav1connect.LedgerServiceGetPriorSpendProcedure:         {operator, auditor},
		pomonav1connect.LedgerServiceCorrectPriorSpendProcedure:     {operator},
		pomonav1connect.LedgerServiceConfirmPriorSpendProcedure:     {operator},
		pomonav1connect.LedgerServiceListPriorSpendReviewsProcedure: {operator, auditor},

		pomonav1connect.LedgerServiceGetAllowanceHistogramProcedure: {operator, auditor},

		pomonav1connect.LedgerServiceReserveBudgetProcedure:     {operator, hospital},
		pomonav1connect.LedgerServiceCommitBudgetProcedure:      {operator, hospital},
		pomonav1connect.LedgerServiceBatchTransactionsProcedure: {operator, hospital},
		pomonav1connect.LedgerServiceReleaseBudgetProcedure:     {operator, hospital},
		pomonav1connect.LedgerServiceGetTransactionProcedure:    {operator, hospital},

		pomonav1connect.LedgerServiceCreateProjectProcedure: {operator},
		pomonav1connect.LedgerServiceUpdateProjectProcedure: {operator},
		pomonav1connect.LedgerServiceListProjectsProcedure:  {operator, auditor, hospital, researcher},
		pomonav1connect.LedgerServiceGetProjectProcedure:    {operator, auditor, hospital, researcher, client},

		pomonav1connect.LedgerServiceCreateStudyProcedure:         {operator, researcher},
		pomonav1connect.LedgerServiceStageInitialWeightsProcedure: {operator, researcher},
		pomonav1connect.LedgerServiceGetStudyProcedure:            {operator, auditor, researcher, aggregator, hospital, client, relay, trustee},
		pomonav1connect.LedgerServiceGetBundleProcedure:           {operator, auditor, hospital, researcher, client},
		pomonav1connect.LedgerServiceLocateStudiesProcedure:       {client, relay},
		pomonav1connect.LedgerServiceListStudiesProcedure:         {operator, auditor, hospital, researcher},
		pomonav1connect.LedgerServiceSetStudyStateProcedure:       {operator, researcher},
		pomonav1connect.LedgerServiceUpdateStudyProcedure:         {operator, researcher},
		pomonav1connect.LedgerServiceListAttemptsProcedure:        {operator, auditor, researcher},
		pomonav1connect.LedgerServiceGetModelProcedure:            {operator, auditor, hospital, aggregator, researcher},
		pomonav1connect.LedgerServiceBatchReadsProcedure:          {operator, auditor, hospital, aggregator, researcher},
		pomonav1connect.LedgerServiceListModelsProcedure:          {operator, auditor, hospital, researcher},
		pomonav1connect.LedgerServicePinModelProcedure:            {operator, researcher},

		pomonav1connect.LedgerServiceListAuditRecordsProcedure: {operator, auditor, hospital},
		pomonav1connect.LedgerServiceGetReceiptProcedure:       {operator, auditor, hospital, researcher},

		pomonav1connect.LedgerServiceListAccessRecordsProcedure: {auditor},

		pomonav1connect.LedgerServiceRenewLeaseProcedure:        {aggregator},
		pomonav1connect.LedgerServiceOpenAttemptProcedure:       {aggregator},
		pomonav1connect.LedgerServiceReserveAttemptProcedure:    {aggregator},
		pomonav1connect.LedgerServiceAbortAttemptProcedure:      {aggregator},
		pomonav1connect.LedgerServiceCommitAttemptProcedure:     {aggregator},
		pomonav1connect.LedgerServiceGetCommittedRoundProcedure: {aggregator, trustee},
		pomonav1connect.LedgerServiceStageRoundValueProcedure:   {aggregator},
		pomonav1connect.LedgerServiceReleaseModelProcedure:      {aggregator},
		pomonav1connect.LedgerServiceFailRoundProcedure:         {aggregator},
	}
}

func hasRole(ctx context.Context, roles ...identity.Role) bool {
	return slices.Contains(roles, transport.GetPrincipal(ctx).Role)
}

// getHospital returns the hospital to whose patients the caller is restricted.
// It is empty for the operator's roles.
func getHospital(ctx context.Context) string { return transport.GetPrincipal(ctx).Hospital }

// redactStudy modifies and returns study, which may be nil.
func redactStudy(ctx context.Context, study *pomonav1.Study) *pomonav1.Study {
	if study != nil && hasRole(ctx, researcher) {
		if study.SpentUnits = nil; study.Owner != getActor(ctx) {
			study.DeniedPercent, study.PeakDeniedPercent, study.FailureReason = 0, 0, ""
		}
	}
	if study != nil && !hasRole(ctx, aggregator) {
		study.NoiseCheck, study.AssignmentNumber, study.PeakRosterClientCount = nil, 0, 0
	}
	return study
}

// redactModel modifies model, which may be nil.
func (definition *studyDefinition) redactModel(ctx context.Context, model *pomonav1.ModelVersion) {
	definition.redactEvaluation(ctx, model.GetEvaluation())
	if model != nil && !hasRole(ctx, operator, auditor) {
		model.SumSha256 = nil
	}
}

// redactOutcome lists what a researcher may see, so that a new field is hidden by default.
// It may modify outcome.
func (definition *studyDefinition) redactOutcome(ctx context.Context, outcome *pomonav1.Outcome) *pomonav1.Outcome {
	definition.redactEvaluation(ctx, outcome.GetEvaluation())
	if !hasRole(ctx, auditor) {
		// The digest has no salt if its audit record is restricted.
		outcome.ChargesSha256 = nil
	}
	if !hasRole(ctx, researcher) {
		return outcome
	}
	return &pomonav1.Outcome{
		Subject:        outcome.Subject,
		State:          outcome.State,
		Reason:         outcome.Reason,
		OpenTimeUnixMs: outcome.OpenTimeUnixMs,
		ModelSha256:    outcome.ModelSha256,
		Evaluation:     outcome.Evaluation,
	}
}
