package service

import (
	"cmp"
	"context"
	"math/rand/v2"
	"regexp"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// entryIDPattern matches every PriorSpendEntry.id and no token. A rejected command stays in the log too, so a misplaced
// token must not reach one.
var entryIDPattern = regexp.MustCompile(`^([a-z0-9-]{1,20}:[!-~]{1,100}|stricter-policy)$`)

func checkSpendID(request *pomonav1.EnrollPatientsRequest) error {
	if request.SpendId == "" {
		return nil
	}
	if err := patient.CheckSpendID(request.SpendId); err != nil {
		return apierror.New(apierror.InvalidArgument, "spend_id: %v", err)
	}
	if request.GetSharesPriorSpend() {
		return apierror.New(apierror.InvalidArgument, "spend_id and shares_prior_spend are both set, expected at most one")
	}
	return nil
}

// checkEntryVersion fails until every ledger node knows the entries of prior spend.
func (service *Service) checkEntryVersion() error {
	if version := service.members.Placements.GetClusterVersion(); version < clusterversion.Fourth {
		return apierror.New(apierror.Unavailable,
			"the entries of prior spend need cluster version %d, and this node knows version %d: finish the upgrade of the ledger nodes",
			clusterversion.Fourth, version)
	}
	return nil
}

func (service *Service) parsePatientReference(reference *pomonav1.PatientReference) (*statev1.ShardPatient, error) {
	switch form := reference.GetForm().(type) {
	case *pomonav1.PatientReference_Token:
		token, err := parseToken(form.Token)
		digest := token.GetDigest()
		return &statev1.ShardPatient{TokenDigest: digest[:]}, err
	case *pomonav1.PatientReference_PatientIndex:
		if int(patient.GetShard(form.PatientIndex)) >= service.shardCount {
			return nil, apierror.New(apierror.UnknownPatient, "patient_index %d names no enrolled patient", form.PatientIndex)
		}
		return &statev1.ShardPatient{PatientIndex: form.PatientIndex}, nil
	default:
		return nil, apierror.New(apierror.InvalidArgument, "patient is empty, expected a token or a patient_index")
	}
}

// GetPriorSpend implements LedgerService.
func (service *Service) GetPriorSpend(ctx context.Context, request *pomonav1.GetPriorSpendRequest) (*pomonav1.GetPriorSpendResponse, error) {
	reference, err := service.parsePatientReference(request.Patient)
	if err = cmp.Or(err, service.checkEntryVersion()); err != nil {
		return nil, err
	}
	// Entries name the person's hospitals and studies, so like a statement they are not returned without an access record.
	if err := service.coordinator.RecordPriorSpendRead(ctx, reference, describeCaller(ctx)); err != nil {
		return nil, err
	}
	person, err := service.coordinator.GetPriorSpend(ctx, reference)
	return &pomonav1.GetPriorSpendResponse{PriorSpend: person}, err
}

// CorrectPriorSpend implements LedgerService.
func (service *Service) CorrectPriorSpend(
	ctx context.Context, request *pomonav1.CorrectPriorSpendRequest,
) (*pomonav1.CorrectPriorSpendResponse, error) {
	reference, err := service.parsePatientReference(request.Patient)
	if err == nil && !entryIDPattern.MatchString(request.EntryId) {
		err = apierror.New(apierror.InvalidArgument, "entry_id is malformed, expected the ID of one of the person's entries, such as spend:NAME")
	}
	if err = cmp.Or(err, service.checkEntryVersion()); err != nil {
		return nil, err
	}
	person, err := service.coordinator.CorrectPriorSpend(ctx, &statev1.CorrectPriorSpend{
		Patient: reference, EntryId: request.EntryId, Units: request.Units,
		RequestId: cmp.Or(request.RequestId, rand.Uint64()), Caller: describeCaller(ctx),
	})
	return &pomonav1.CorrectPriorSpendResponse{PriorSpend: person}, err
}

// ConfirmPriorSpend implements LedgerService.
func (service *Service) ConfirmPriorSpend(
	ctx context.Context, request *pomonav1.ConfirmPriorSpendRequest,
) (*pomonav1.ConfirmPriorSpendResponse, error) {
	if request.All == (request.Hospital != "") {
		return nil, apierror.New(apierror.InvalidArgument, "hospital and all are both set or both empty, expected exactly one")
	}
	if !request.All {
		if err := identity.ValidateName("hospital", request.Hospital); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "%v", err)
		}
	}
	if version := service.members.Placements.GetClusterVersion(); version < clusterversion.Fifth {
		return nil, apierror.New(apierror.Unavailable,
			"a confirmation needs cluster version %d, and this node knows version %d: finish the upgrade of the ledger nodes", clusterversion.Fifth, version)
	}
	confirmation := &statev1.ConfirmPriorSpend{Hospital: request.Hospital, All: request.All, Caller: describeCaller(ctx)}
	return &pomonav1.ConfirmPriorSpendResponse{}, service.coordinator.ConfirmPriorSpend(ctx, confirmation)
}

// ListPriorSpendReviews implements LedgerService.
func (service *Service) ListPriorSpendReviews(
	ctx context.Context, request *pomonav1.ListPriorSpendReviewsRequest,
) (*pomonav1.ListPriorSpendReviewsResponse, error) {
	if err := cmp.Or(checkIndex("shard", request.Shard, service.shardCount), service.checkEntryVersion()); err != nil {
		return nil, err
	}
	query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_ListPriorSpendReviews{ListPriorSpendReviews: request}}
	result, err := service.router.QueryShard(router.WithLargeResult(ctx), request.Shard, query)
	return result.GetPriorSpendReviews(), err
}
