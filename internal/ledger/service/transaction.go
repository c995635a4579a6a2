package service

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	maxKeyLength          = 200
	maxTransactionTimeout = decision.MaxTransactionTimeoutMs * time.Millisecond
)

// findTransaction returns the caller's transaction with this key, and its group.
func (service *Service) findTransaction(ctx context.Context, key string) (*pomonav1.TransactionID, sharding.GroupID, error) {
	if err := checkLength("key", len(key), 1, maxKeyLength); err != nil {
		return nil, 0, err
	}
	if offset := strings.IndexFunc(key, unicode.IsControl); offset >= 0 {
		return nil, 0, apierror.New(apierror.InvalidArgument, "key has a control character at byte %d, expected none", offset)
	}
	if decision.IsRedactedKey(key) {
		return nil, 0, apierror.New(apierror.InvalidArgument, "key has the form of a log's redacted key, expected the transaction's own key")
	}
	id := &pomonav1.TransactionID{Hospital: getHospital(ctx), Key: key}
	group, err := service.router.FindTransactionGroup(ctx, id)
	return id, group, err
}

// hashRequest identifies a request among its retries.
func hashRequest(request proto.Message) []byte {
	hash := sha256.Sum256(statestore.Marshal(request))
	return hash[:]
}

func isSampled(mechanism *pomonav1.Mechanism) bool { return cmp.Or(mechanism.GetSamplingRate(), 1) < 1 }

// markSampling makes the results of a sampled transaction wait for the archive. A restore could not bound what a later
// merge must charge for such a transaction without its access record.
func markSampling(ctx context.Context, mechanism *pomonav1.Mechanism) context.Context {
	if isSampled(mechanism) {
		return router.WithSampling(ctx)
	}
	return ctx
}

// ReserveBudget implements LedgerService.
func (service *Service) ReserveBudget(
	ctx context.Context, request *pomonav1.ReserveBudgetRequest,
) (*pomonav1.ReserveBudgetResponse, error) {
	id, group, err := service.findTransaction(ctx, request.Key)
	if err != nil {
		return nil, err
	}
	return retryWithGroupPolicies(ctx, service, group, func() (*pomonav1.ReserveBudgetResponse, error) {
		return service.reserveBudget(ctx, group, id, request)
	})
}

func (service *Service) reserveBudget(
	ctx context.Context, group sharding.GroupID, id *pomonav1.TransactionID, request *pomonav1.ReserveBudgetRequest,
) (*pomonav1.ReserveBudgetResponse, error) {
	if err := service.refuseNewTransaction(ctx, group, id, service.checkKeyHasNoToken(ctx, request.Key)); err != nil {
		return nil, err
	}
	timeout := cmp.Or(request.Timeout.AsDuration(), maxTransactionTimeout)
	if timeout < time.Millisecond || timeout > maxTransactionTimeout {
		return nil, apierror.New(apierror.InvalidArgument, "timeout is %v, expected %v to %v",
			timeout, time.Millisecond, maxTransactionTimeout)
	}
	costUnits, policies, err := service.computeCosts(ctx, request.Mechanism)
	if err != nil {
		return nil, err
	}
	cohort, err := service.selectCohort(ctx, "patients", request.Patients)
	if apierror.GetReason(err) == apierror.UnknownPatient && cohort != nil {
		err = service.refuseNewTransaction(ctx, group, id, err)
	}
	if err != nil {
		return nil, err
	}
	if cohort.NamedCount == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "patients is empty, expected at least one patient")
	}
	if _, err := service.resolveReservedTokens(ctx, group, id, cohort); err != nil && apierror.GetReason(err) != apierror.NotFound {
		return nil, err
	}

	shards := service.coordinator.ListReachableShards(cohort)
	// With a refusal, opening would admit nobody, or fix too few shards.
	refusal := cmp.Or(applyCeilings(costUnits, policies), cohort.CheckMajority(len(shards)))
	if err := service.refuseNewTransaction(ctx, group, id, refusal); err != nil {
		return nil, err
	}
	if err := service.ensureSaltKey(ctx, group); err != nil {
		return nil, err
	}
	if service.members.Placements.GetClusterVersion() >= clusterversion.Fifth {
		if err := service.coordinator.CheckForgottenKey(ctx, id); err != nil {
			return nil, err
		}
	}
	reservation, err := service.coordinator.ReserveDirectTransaction(markSampling(ctx, request.Mechanism), group, &statev1.OpenTransaction{
		Id:              id,
		RequestDigest:   hashRequest(request),
		CostUnits:       costUnits,
		FloorUnits:      computeFloorUnits(policies),
		FloorBillionths: service.listFloorBillionths(policies),
		PolicyVersion:   policycache.ComputeVersion(policies),
		Shards:          shards,
		MinShardCount:   uint32(cohort.GetMinShardCount()),
		TimeoutMs:       uint64(timeout.Milliseconds()),
		WallTimeUnixMs:  time.Now().UnixMilli(),
		Actor:           getActor(ctx),
		Sampled:         isSampled(request.Mechanism),
	}, cohort, service.members.Placements.GetClusterVersion())
	if err != nil {
		return nil, err
	}
	if reservation.Outcome.State != pomonav1.OutcomeState_OUTCOME_STATE_RESERVED {
		// The admitted set is no longer stored, and a further use of its patients would not be charged.
		return nil, apierror.New(apierror.Stale, "%s; reserve under a new key", decision.DescribeEnd(reservation.Outcome))
	}

	response := &pomonav1.ReserveBudgetResponse{
		Transaction:        reservation.Outcome,
		AdmittedPatientSet: reservation.AdmittedPatientSet,
		UnavailableShards:  reservation.UnavailableShards,
	}
	if resolution := cohort.Resolution; resolution != nil {
		admitted := patient.OpenPackedSet(reservation.AdmittedPatientSet)
		for position, index := range resolution.Indexes {
			if !resolution.IsResolved[position] || !admitted.Contains(index) {
				response.DeniedPositions = append(response.DeniedPositions, uint32(position))
			}
		}
	}
	return response, nil
}

// refuseNewTransaction returns refusal, which may be nil, unless the transaction exists. A retry opens nothing, and must
// get the first answer even if a ceiling or the set of available shards has changed since.
func (service *Service) refuseNewTransaction(ctx context.Context, group sharding.GroupID, id *pomonav1.TransactionID, refusal error) error {
	if refusal == nil {
		return nil
	}
	_, err := service.getOutcome(ctx, group, decision.MakeTransactionSubject(id))
	if apierror.GetReason(err) == apierror.NotFound {
		return refusal
	}
	return err
}

// selectCohort checks that the caller may name every patient of selection.
func (service *Service) selectCohort(ctx context.Context, field string, selection *pomonav1.PatientSelection) (*coordinator.Cohort, error) {
	if len(selection.GetTokens()) == 0 {
		set, err := parseSet(field+".patient_set", selection.GetPatientSet())
		if err != nil {
			return nil, err
		}
		return service.coordinator.SelectSet(ctx, getHospital(ctx), set.CompactRuns())
	}
	tokens, err := parseTokens(field+".tokens", selection.GetTokens())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, coordinator.TransactionShardTimeout)
	defer cancel()
	return service.coordinator.SelectTokens(ctx, getHospital(ctx), tokens)
}

// CommitBudget implements LedgerService.
func (service *Service) CommitBudget(ctx context.Context, request *pomonav1.CommitBudgetRequest) (*pomonav1.CommitBudgetResponse, error) {
	id, group, err := service.findTransaction(ctx, request.Key)
	if err != nil {
		return nil, err
	}
	uncharged, err := service.encodeUncharged(ctx, group, id, request.UnchargedPatients)
	if err != nil {
		return nil, service.explainDroppedKey(ctx, id, err)
	}
	commit := &statev1.Commit{Subject: decision.MakeTransactionSubject(id), RequestDigest: hashRequest(request)}
	commit.Sampled = isSampled(request.Mechanism)
	commit.Actor, commit.WallTimeUnixMs = getActor(ctx), time.Now().UnixMilli()
	ctx = router.WithPacing(markSampling(ctx, request.Mechanism))
	outcome, err := service.proposeCommit(ctx, group, newTenantStaging(ctx), commit, request.Mechanism, uncharged)
	return &pomonav1.CommitBudgetResponse{Transaction: outcome}, service.explainDroppedKey(ctx, id, err)
}

// newTenantStaging returns a staging that uses the caller's share, so that it leaves room for the values of rounds.
func newTenantStaging(ctx context.Context) *coordinator.Staging {
	return &coordinator.Staging{Tenant: getTenant(ctx)}
}

// encodeUncharged does not check a set's enrollment, because the decision group
// accepts only admitted patients.
func (service *Service) encodeUncharged(
	ctx context.Context, group sharding.GroupID, id *pomonav1.TransactionID, selection *pomonav1.PatientSelection,
) ([]byte, error) {
	if len(selection.GetTokens()) == 0 {
		set, err := parseSet("uncharged_patients.patient_set", selection.GetPatientSet())
		if err != nil {
			return nil, err
		}
		return set.CompactRuns().Encode(), nil
	}
	cohort, err := service.selectCohort(ctx, "uncharged_patients", selection)
	if err != nil {
		return nil, err
	}
	if hasEnded, err := service.resolveReservedTokens(ctx, group, id, cohort); err != nil || hasEnded {
		// The decision group answers the commit of an ended transaction from the request's digest.
		return nil, err
	}
	if len(cohort.UnavailableShards) > 0 {
		return nil, apierror.New(apierror.Unavailable, "uncharged_patients has tokens of shards %v, which did not answer",
			cohort.UnavailableShards)
	}
	if position := slices.Index(cohort.Resolution.IsResolved, false); position >= 0 {
		return nil, apierror.New(apierror.InvalidArgument, "uncharged_patients: the token at position %d was not admitted", position)
	}
	return cohort.EncodePatients(), nil
}

// resolveReservedTokens completes a cohort of tokens that has unavailable shards from the transaction's reservation. It
// asks the decision group only for such a cohort, and otherwise reports that the transaction has not ended.
func (service *Service) resolveReservedTokens(
	ctx context.Context, group sharding.GroupID, id *pomonav1.TransactionID, cohort *coordinator.Cohort,
) (hasEnded bool, err error) {
	if cohort.Resolution == nil || len(cohort.UnavailableShards) == 0 {
		return false, nil
	}
	described, err := service.getOutcome(ctx, group, decision.MakeTransactionSubject(id))
	if err != nil {
		return false, err
	}
	service.coordinator.ResolveFromReservation(cohort, described)
	return described.Reservation == nil, nil
}

// proposeCommit completes and proposes the commit of a round or a direct
// transaction. A nil mechanism charges the reserved cost.
func (service *Service) proposeCommit(
	ctx context.Context, group sharding.GroupID, staging *coordinator.Staging, commit *statev1.Commit, mechanism *pomonav1.Mechanism,
	unchargedPatientSet []byte,
) (*pomonav1.Outcome, error) {
	if len(unchargedPatientSet) > decision.ChunkSize {
		commit.StagedUnchargedPatientSet = staging.AddBlob(unchargedPatientSet)
	} else {
		commit.UnchargedPatientSet = unchargedPatientSet
	}
	return retryWithGroupPolicies(ctx, service, group, func() (*pomonav1.Outcome, error) {
		if mechanism != nil {
			var err error
			if commit.CostUnits, _, err = service.computeCosts(ctx, mechanism); err != nil {
				return nil, err
			}
		}
		return service.coordinator.Commit(ctx, group, staging, commit)
	})
}

// ReleaseBudget implements LedgerService.
func (service *Service) ReleaseBudget(
	ctx context.Context, request *pomonav1.ReleaseBudgetRequest,
) (*pomonav1.ReleaseBudgetResponse, error) {
	id, group, err := service.findTransaction(ctx, request.Key)
	if err != nil {
		return nil, err
	}
	abort := &statev1.Abort{Subject: decision.MakeTransactionSubject(id), Reason: "its owner released it"}
	abort.Actor, abort.WallTimeUnixMs = getActor(ctx), time.Now().UnixMilli()
	result, err := service.router.ProposeDecision(router.WithPacing(ctx), group,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_Abort{Abort: abort}})
	return &pomonav1.ReleaseBudgetResponse{Transaction: result.Outcome}, service.explainDroppedKey(ctx, id, err)
}

// GetTransaction implements LedgerService.
func (service *Service) GetTransaction(
	ctx context.Context, request *pomonav1.GetTransactionRequest,
) (*pomonav1.GetTransactionResponse, error) {
	id, group, err := service.findTransaction(ctx, request.Key)
	if err != nil {
		return nil, err
	}
	outcome, err := service.coordinator.GetTransaction(router.WithPacing(ctx), group, id)
	outcome, err = service.findDroppedOutcome(ctx, id, outcome, err)
	return &pomonav1.GetTransactionResponse{Transaction: outcome}, err
}

// getOutcome's result includes the admitted set of an undecided transaction.
func (service *Service) getOutcome(ctx context.Context, group sharding.GroupID, subject *statev1.Subject) (*statev1.DecisionResult, error) {
	return service.router.QueryDecisions(router.WithLargeResult(ctx), group,
		&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetOutcome{GetOutcome: subject}})
}
