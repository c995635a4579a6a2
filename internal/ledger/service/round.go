package service

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	maxAddressLength     = 300
	maxReasonLength      = 1 << 10
	maxDetailLength      = 16 << 10
	maxCertificateLength = 64 << 10
	maxPackageCount      = 256

	// commitAllowance is the time, past its period, in which an attempt must commit.
	commitAllowance = 15 * time.Second
	// The bounds of a round's wait for a shard.
	minRoundShardTimeout = time.Second
	maxRoundShardTimeout = 4 * time.Second
)

// getAttemptTimeout returns the deadline that ends an attempt whose aggregator
// is stuck but keeps its lease.
func (definition *studyDefinition) getAttemptTimeout() time.Duration {
	return max(definition.GetUploadTimeout().AsDuration(),
		min(definition.GetPeriod().AsDuration(), studyspec.MaxUploadTimeout)) + commitAllowance
}

// getShardTimeout leaves the clients most of the time between joining and uploading.
func (definition *studyDefinition) getShardTimeout() time.Duration {
	trainingTime := definition.GetUploadTimeout().AsDuration() - definition.GetJoinTimeout().AsDuration()
	return min(max(trainingTime*2/5, minRoundShardTimeout), maxRoundShardTimeout)
}

// RenewLease implements LedgerService.
func (service *Service) RenewLease(ctx context.Context, request *pomonav1.RenewLeaseRequest) (*pomonav1.RenewLeaseResponse, error) {
	if err := cmp.Or(service.checkGroupIndex(ctx, "decision_group", request.DecisionGroup), checkLength("address", len(request.Address), 0, maxAddressLength)); err != nil {
		return nil, err
	}
	if _, isDefined := pomonav1.LeaseMode_name[int32(request.Mode)]; !isDefined {
		return nil, apierror.New(apierror.InvalidArgument, "mode is %d, which is not defined", request.Mode)
	}
	if err := cmp.Or(
		checkLength("stalled_studies", len(request.StalledStudies), 0, decision.MaxStudyCount),
		checkLength("stopped_incarnations", len(request.StoppedIncarnations), 0, decision.MaxLeasePeerCount),
	); err != nil {
		return nil, err
	}
	for _, name := range request.StalledStudies {
		if err := studyspec.ValidateName(name); err != nil {
			return nil, asInvalidArgument(err)
		}
	}
	renewal := &statev1.RenewLease{AggregatorName: transport.GetPrincipal(ctx).Name, Request: &statev1.LeaseRenewal{
		DecisionGroup:         request.DecisionGroup,
		Incarnation:           request.Incarnation,
		Address:               request.Address,
		Mode:                  request.Mode,
		OtherLoad:             request.OtherLoad,
		DefersMoves:           request.DefersMoves,
		AcceptsUnstartedStudy: !request.DefersMoves,
		StalledStudies:        request.StalledStudies,
	}}
	// Below cluster version 4 no study has an evaluation sum, and a node may not know these fields.
	if service.members.Placements.GetClusterVersion() >= clusterversion.Fourth {
		renewal.LacksEvaluationSum, renewal.Request.ListsPeers = isThirdVersionCaller(ctx), !isThirdVersionCaller(ctx)
		renewal.Request.StoppedIncarnations, renewal.Request.AwaitsClient = request.StoppedIncarnations, request.AwaitsClient
	}
	renewal.HasFifthVersion = service.sharesFifthVersion(ctx)
	result, err := service.router.ProposeDecision(ctx, sharding.MakeDecisionGroupID(request.DecisionGroup),
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RenewLease{RenewLease: renewal}})
	return &pomonav1.RenewLeaseResponse{
		Studies: result.Studies, Load: result.LeaseLoad, Declined: result.LeaseDeclined,
		Peers: result.LeasePeers, ProbeAddresses: result.ProbeAddresses,
	}, err
}

// OpenAttempt implements LedgerService.
func (service *Service) OpenAttempt(ctx context.Context, request *pomonav1.OpenAttemptRequest) (*pomonav1.OpenAttemptResponse, error) {
	return retryWithStudyPolicies(ctx, service, request.Study, func() (*pomonav1.OpenAttemptResponse, error) {
		return service.openAttempt(ctx, request)
	})
}

func (service *Service) openAttempt(ctx context.Context, request *pomonav1.OpenAttemptRequest) (*pomonav1.OpenAttemptResponse, error) {
	if request.RequestId == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "request_id is 0, expected a random nonzero value")
	}
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	costs, policies, err := service.computeRoundCosts(ctx, study.Spec)
	if err != nil {
		return nil, err
	}
	if err := service.ensureSaltKey(ctx, study.group); err != nil {
		return nil, err
	}
	now := time.Now()
	open := &statev1.OpenAttempt{
		Request: &statev1.AttemptOpening{
			Study: request.Study, Incarnation: request.Incarnation, RequestId: request.RequestId, Slot: request.Slot,
		},
		CostUnits:           costs.trainingUnits,
		EvaluationCostUnits: costs.evaluationUnits,
		SpendLimitUnits:     study.computeSpendLimits(policies),
		PolicyVersion:       policycache.ComputeVersion(policies),
		TimeoutMs:           uint64(study.getAttemptTimeout().Milliseconds()),
		Epoch:               uint64(identity.GetEpoch(now)),
		WallTimeUnixMs:      now.UnixMilli(),
		CountsExhausted:     service.members.Placements.GetClusterVersion() >= clusterversion.Fourth,
	}
	// A shard that is down now may be back when joining closes.
	for shard := range uint32(service.shardCount) {
		open.Shards = append(open.Shards, shard)
	}
	result, err := service.openOrShedAttempt(ctx, study, open)
	study.redactModel(ctx, result.OpenedAttempt.GetModel())
	return result.OpenedAttempt, err
}

// ReserveAttempt implements LedgerService.
func (service *Service) ReserveAttempt(
	ctx context.Context, request *pomonav1.ReserveAttemptRequest,
) (*pomonav1.ReserveAttemptResponse, error) {
	study, err := service.findStudy(ctx, request.Attempt.GetStudy())
	if err != nil {
		return nil, err
	}
	set, err := parseSet("patient_set", request.PatientSet)
	if err != nil {
		return nil, err
	}
	cohort, err := service.coordinator.SelectSet(ctx, "", set)
	if err != nil {
		return nil, err
	}
	cohort.PostponedCount, cohort.HasAllOmissions = min(request.PostponedPatientCount, math.MaxUint32), request.HasAllOmissions
	cohort.HeldCount = min(request.HeldPatientCount, cohort.PostponedCount)
	if cohort.Exhausted, err = parseSet("exhausted_patient_set", request.ExhaustedPatientSet); err != nil {
		return nil, err
	}
	opened, err := service.readOpenAttempt(ctx, study.group, request.Attempt)
	if err != nil {
		return nil, err
	}
	reservation, err := service.coordinator.Reserve(ctx, study.group, opened, cohort, study.getShardTimeout())
	if err != nil {
		return nil, err
	}
	if outcome := reservation.Outcome; outcome.State != pomonav1.OutcomeState_OUTCOME_STATE_RESERVED {
		return nil, apierror.New(apierror.Stale, "attempt %d of round %d of study %q has ended with state %v and reason %q",
			request.Attempt.Attempt, request.Attempt.Round, request.Attempt.Study, outcome.State, outcome.Reason)
	}
	return &pomonav1.ReserveAttemptResponse{
		AdmittedPatientSet: reservation.AdmittedPatientSet,
		UnavailableShards:  reservation.UnavailableShards,
	}, nil
}

func checkExplanation(reason, detail string) error {
	return cmp.Or(checkLength("reason", len(reason), 0, maxReasonLength), checkLength("detail", len(detail), 0, maxDetailLength))
}

// AbortAttempt implements LedgerService.
func (service *Service) AbortAttempt(ctx context.Context, request *pomonav1.AbortAttemptRequest) (*pomonav1.AbortAttemptResponse, error) {
	study, err := service.findStudy(ctx, request.Attempt.GetStudy())
	if err = cmp.Or(err, checkExplanation(request.Reason, request.Detail)); err != nil {
		return nil, err
	}
	abort := &statev1.Abort{Subject: decision.MakeAttemptSubject(request.Attempt), Reason: request.Reason, Detail: request.Detail}
	if round := request.Attempt.GetRound(); request.SkipsRound && !evaluation.IsEvaluationRound(study.StudySpec, round) {
		return nil, apierror.New(apierror.InvalidArgument, "skips_round is true for round %d, expected an evaluation round", round)
	} else if request.SkipsRound {
		abort.SkipsRound, abort.Reason = true, evaluation.SkipReason
	} else if request.Reason == evaluation.SkipReason {
		return nil, apierror.New(apierror.InvalidArgument, "reason is %q, which requires skips_round", request.Reason)
	}
	_, err = service.router.ProposeDecision(ctx, study.group,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_Abort{Abort: abort}})
	return &pomonav1.AbortAttemptResponse{}, err
}

// CommitAttempt implements LedgerService.
func (service *Service) CommitAttempt(
	ctx context.Context, request *pomonav1.CommitAttemptRequest,
) (*pomonav1.CommitAttemptResponse, error) {
	study, err := service.findStudy(ctx, request.Attempt.GetStudy())
	if err != nil {
		return nil, err
	}
	if err := validateRoundCommit(study, request); err != nil {
		return nil, err
	}
	manifestSequence, err := service.checkSigners(ctx, study.group, request)
	if err != nil {
		return nil, err
	}
	checkedSets, err := service.checkUncharged(ctx, study, request)
	if err != nil {
		return nil, err
	}
	// A retry is the same commit with or without the admitted set.
	request.AdmittedPatientSet = nil
	staging := coordinator.Staging{RequestDigest: hashRoundRequest(request, &request.SealedSum.MaskedSum)}
	staging.Kind = service.getBlobKind(statev1.BlobKind_BLOB_KIND_SEALED_SUM)
	round := &statev1.RoundCommit{
		Certificate:       request.Certificate,
		MaskedSum:         getMaskedSum(request).addToStaging(ctx, &staging),
		UnmaskingRecord:   staging.AddBlob(request.SealedSum.UnmaskingRecord),
		RosterClientCount: request.RosterClientCount,
		SurvivorCount:     uint32(len(request.Survivors)),
		ManifestSequence:  manifestSequence,
	}
	for _, prepared := range request.SealedSum.Packages {
		round.Packages = append(round.Packages,
			&statev1.StagedPackage{Trustee: prepared.Trustee, Package: staging.AddBlob(prepared.Package)})
	}
	staging.Kind = statev1.BlobKind_BLOB_KIND_UNSPECIFIED
	round.Survivors = staging.AddBlob([]byte(strings.Join(request.Survivors, "\n")))
	commit := &statev1.Commit{Subject: decision.MakeAttemptSubject(request.Attempt), RequestDigest: staging.RequestDigest, Round: round}
	commit.CheckedSets = checkedSets
	outcome, err := service.proposeCommit(ctx, study.group, &staging, commit, request.Mechanism, request.UnchargedPatientSet)
	return &pomonav1.CommitAttemptResponse{Outcome: outcome}, err
}

// getBlobKind returns kind, which keeps a value out of the archive's log, once every node knows it.
func (service *Service) getBlobKind(kind statev1.BlobKind) statev1.BlobKind {
	if service.members.Placements.GetClusterVersion() < clusterversion.Fourth {
		return statev1.BlobKind_BLOB_KIND_UNSPECIFIED
	}
	return kind
}

// checkUncharged returns the checked_sets of the request's Commit command.
func (service *Service) checkUncharged(
	ctx context.Context, study *studyDefinition, request *pomonav1.CommitAttemptRequest,
) ([]*statev1.ShardPatients, error) {
	admitted, admittedErr := parseSet("admitted_patient_set", request.AdmittedPatientSet)
	uncharged, unchargedErr := parseSet("uncharged_patient_set", request.UnchargedPatientSet)
	if err := cmp.Or(admittedErr, unchargedErr); err != nil {
		return nil, err
	}
	return service.coordinator.CheckUncharged(ctx, study.group, request.Attempt, admitted, uncharged)
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// hashRoundRequest is hashRequest, with the length and CRC-32C in place of each of vectors, which are fields of
// request. That is 20 times as fast. It suffices because a digest only tells an aggregator's retry from a
// conflicting call, and neither changes what the first call stored.
func hashRoundRequest(request proto.Message, vectors ...*[]byte) []byte {
	for _, field := range vectors {
		vector := *field
		defer func() { *field = vector }()
		checksum := crc32.Checksum(vector, castagnoliTable)
		*field = binary.BigEndian.AppendUint32(binary.AppendUvarint(nil, uint64(len(vector))), checksum)
	}
	return hashRequest(request)
}

func getMaskedSum(request *pomonav1.CommitAttemptRequest) requestValue {
	return requestValue{"sealed_sum.masked_sum", request.StagedSum, request.SealedSum.GetMaskedSum()}
}

// validateRoundCommit refuses a commit that no aggregator could finish, because
// a commit is never refunded.
func validateRoundCommit(study *studyDefinition, request *pomonav1.CommitAttemptRequest) error {
	sum := getMaskedSum(request)
	if err := cmp.Or(sum.checkPrefix(), study.checkSumSize(request.Attempt.GetRound(), uint64(sum.getSize()))); err != nil {
		return err
	}
	for position, survivor := range request.Survivors {
		if survivor == "" || strings.Contains(survivor, "\n") {
			return apierror.New(apierror.InvalidArgument, "survivors[%d] is %.200q, expected hospital/name", position, survivor)
		}
	}
	return cmp.Or(
		checkLength("certificate", proto.Size(request.Certificate), 1, maxCertificateLength),
		checkLength("sealed_sum.packages", len(request.SealedSum.Packages), 1, maxPackageCount),
		checkLength("survivors", len(request.Survivors), 1, int(request.RosterClientCount)),
	)
}

func (study *studyDefinition) parseMaskedSum(round uint64, encoded []byte) (secagg.Vector, error) {
	return secagg.ParseVector(encoded, study.GetMechanism(round).GetVectorLength()+secagg.CheckCoordinateCount)
}

func (study *studyDefinition) checkSumSize(round, sizeBytes uint64) error {
	mechanism := study.GetMechanism(round)
	_, isVector := secagg.FindBitWidth(int(min(sizeBytes, decision.MaxBlobSize)), mechanism.GetVectorLength()+secagg.CheckCoordinateCount)
	if !isVector && (sizeBytes%4 != 0 || sizeBytes <= 4*uint64(mechanism.ParameterCount)) {
		return apierror.New(apierror.InvalidArgument,
			"sealed_sum.masked_sum has %d bytes, expected a rounded vector, or more 4-byte words than the round's %d parameters",
			sizeBytes, mechanism.ParameterCount)
	}
	return nil
}

// selectSumRangeBytes keeps the first range, which shares its message with the trustees' packages, to one byte: the commit may
// have had as little of the sum.
func selectSumRangeBytes(request *pomonav1.GetCommittedRoundRequest) uint64 {
	if request.SumOffsetBytes == 0 {
		return 1
	}
	return 4*decision.ChunkSize - request.SumOffsetBytes%decision.ChunkSize
}

// GetCommittedRound implements LedgerService.
func (service *Service) GetCommittedRound(
	ctx context.Context, request *pomonav1.GetCommittedRoundRequest,
) (*pomonav1.GetCommittedRoundResponse, error) {
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	query := &statev1.GetCommittedRound{Request: request}
	// Versions 3 and 4 know no ranges, and have no study whose sum needs them.
	rangeBytes := uint64(decision.MaxBlobSize)
	if service.sharesFifthVersion(ctx) {
		rangeBytes = selectSumRangeBytes(request)
	}
	if hasRole(ctx, trustee) {
		query.Trustee = transport.GetPrincipal(ctx).Name
	} else if err := acquireResponseBytes(ctx, min(study.countWeightBytes(), int(rangeBytes))); err != nil {
		return nil, err
	}
	result, err := service.readCommittedRound(ctx, study.group, query)
	committed := result.CommittedRound
	if err != nil || query.Trustee != "" {
		return committed, err
	}
	if blob := result.MaskedSum; blob != nil {
		start := request.SumOffsetBytes
		if start >= blob.SizeBytes {
			return nil, apierror.New(apierror.InvalidArgument, "sum_offset_bytes is %d, expected less than %d", start, blob.SizeBytes)
		}
		end := min(start+rangeBytes, blob.SizeBytes)
		if committed.SealedSum.MaskedSum, err = service.coordinator.ReadBlob(ctx, study.group, blob, nil, start, end); err != nil {
			return nil, err
		}
		if end-start < blob.SizeBytes {
			committed.SumSizeBytes = blob.SizeBytes
		}
		if start > 0 {
			return committed, nil
		}
	}
	// An earlier aggregator does not read every width.
	if sum, err := study.parseMaskedSum(request.Round, committed.SealedSum.MaskedSum); err == nil && !service.sharesFifthVersion(ctx) {
		committed.SealedSum.MaskedSum = sum.Widen().Bytes
	}
	if result, err = service.getOutcome(ctx, study.group, decision.MakeAttemptSubject(committed.Attempt)); err != nil {
		return nil, err
	}
	committed.ChargedCount = result.Outcome.GetChargedCount()
	return committed, nil
}

// ReleaseModel implements LedgerService.
func (service *Service) ReleaseModel(ctx context.Context, request *pomonav1.ReleaseModelRequest) (*pomonav1.ReleaseModelResponse, error) {
	study, err := service.findStudy(ctx, request.Attempt.GetStudy())
	if err = cmp.Or(err, checkLength("sum_sha256", len(request.SumSha256), sha256.Size, sha256.Size)); err != nil {
		return nil, err
	}
	if err := checkExplanation(request.RejectionReason, request.RejectionDetail); err != nil {
		return nil, err
	}
	weights, step := requestValue{"weights", request.StagedWeights, request.Weights}, requestValue{"step", request.StagedStep, request.Step}
	state := requestValue{"optimizer_state", request.StagedOptimizerState, request.OptimizerState}
	if err := cmp.Or(weights.checkPrefix(), step.checkPrefix(), state.checkPrefix()); err != nil {
		return nil, err
	}
	weightsHash, err := service.checkReleasedWeights(ctx, study, request, weights, step)
	if err != nil {
		return nil, err
	}
	report, err := study.encodeEvaluationReport(request)
	if err != nil {
		return nil, err
	}
	requestDigest := hashRoundRequest(request, &request.Weights, &request.Step, &request.OptimizerState)
	staging := coordinator.Staging{RequestDigest: append(requestDigest, weightsHash...)}
	staging.Kind = service.getBlobKind(statev1.BlobKind_BLOB_KIND_MODEL)
	release := &statev1.ReleaseModel{
		Attempt: request.Attempt,
		// The first value must not expire while the second is staged, so the second is no longer than the commit's sum.
		OptimizerState: state.addToStaging(ctx, &staging),
		Weights:        weights.addToStaging(ctx, &staging),
		Step:           step.addToStaging(ctx, &staging),
		BaseSha256:     request.BaseSha256,
		WeightsSha256:  weightsHash,
		SumSha256:      request.SumSha256,
		Evaluation:     request.Evaluation,
		Timings:        request.Timings,

		NoiseCheck:      copyNoiseCheck(request.NoiseCheck),
		RejectionReason: request.RejectionReason,
		RejectionDetail: request.RejectionDetail,
	}
	if report != nil {
		// An archived model has no report, so the report must be in the archive's log.
		staging.Kind = statev1.BlobKind_BLOB_KIND_UNSPECIFIED
		release.EvaluationReport = staging.AddBlob(report)
	}
	result, err := service.coordinator.ProposeStaged(ctx, study.group, &staging,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_ReleaseModel{ReleaseModel: release}})
	if err != nil {
		return nil, err
	}
	// The first release wins. Its aggregator may have had another version, or other settings for its noise check, and
	// the reason determines the optimizer state. After a success, the caller serves and trains from its own result.
	outcome := result.GetOutcome()
	if !bytes.Equal(outcome.GetModelSha256(), weightsHash) || outcome.GetReason() != request.RejectionReason {
		return nil, apierror.New(apierror.Conflict, "round %d is already released, with other weights or another rejection_reason",
			request.Attempt.GetRound())
	}
	return &pomonav1.ReleaseModelResponse{Outcome: outcome}, nil
}

// copyNoiseCheck keeps the unknown fields of check, which may be nil, out of the log.
func copyNoiseCheck(check *pomonav1.NoiseCheck) *pomonav1.NoiseCheck {
	if check == nil {
		return nil
	}
	return &pomonav1.NoiseCheck{
		PeakPatientCount: check.PeakPatientCount,
		EmptySumEvidence: check.EmptySumEvidence,
		LastGoodVersion:  check.LastGoodVersion,
	}
}

// FailRound implements LedgerService.
func (service *Service) FailRound(ctx context.Context, request *pomonav1.FailRoundRequest) (*pomonav1.FailRoundResponse, error) {
	study, err := service.findStudy(ctx, request.Attempt.GetStudy())
	if err = cmp.Or(err, checkExplanation(request.Reason, request.Detail)); err != nil {
		return nil, err
	}
	failure := &statev1.FailRound{Attempt: request.Attempt, Reason: request.Reason, Detail: request.Detail}
	_, err = service.router.ProposeDecision(ctx, study.group,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_FailRound{FailRound: failure}})
	return &pomonav1.FailRoundResponse{}, err
}
