package service

import (
	"context"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// GetManifest implements LedgerService.
func (service *Service) GetManifest(ctx context.Context, request *pomonav1.GetManifestRequest) (*pomonav1.GetManifestResponse, error) {
	sequence, encoded := service.manifests.GetNewerManifest(request.KnownSequence)
	if err := acquireResponseBytes(ctx, len(encoded)); err != nil {
		return nil, err
	}
	return &pomonav1.GetManifestResponse{Sequence: sequence, Manifest: encoded}, nil
}

// PublishManifest implements LedgerService.
func (service *Service) PublishManifest(
	ctx context.Context, request *pomonav1.PublishManifestRequest,
) (*pomonav1.PublishManifestResponse, error) {
	return service.manifests.PublishManifest(ctx, request.Manifest, service.checkTrusteeRemovals)
}

// checkTrusteeRemovals refuses a manifest that would leave a charged round fewer than the f + 1 trustees that its release
// needs. One manifest removes at most f of the round's 2f + 1 signers, but two in a row can remove more.
func (service *Service) checkTrusteeRemovals(ctx context.Context, offered *identity.Manifest) error {
	current := service.identity.GetManifest()
	isRemoved := func(trustee identity.Trustee) bool { _, found := offered.FindTrustee(trustee.Name); return !found }
	if offered.Sequence <= current.Sequence || !slices.ContainsFunc(current.Trustees, isRemoved) {
		return nil
	}
	listed, err := service.ListStudies(ctx, &pomonav1.ListStudiesRequest{})
	if err != nil {
		return err
	}
	if groups := listed.UnavailableDecisionGroups; len(groups) > 0 {
		return apierror.New(apierror.Unavailable, "decision groups %v did not answer, and their rounds may need a removed trustee", groups)
	}
	for _, study := range listed.Studies {
		if !study.ReleasePending || study.State == pomonav1.StudyState_STUDY_STATE_STOPPED {
			continue
		}
		query := &statev1.GetCommittedRound{Request: &pomonav1.GetCommittedRoundRequest{Study: study.Name, Round: study.CurrentRound}}
		result, err := service.router.QueryDecisions(router.WithLargeResult(ctx), service.layout.GetDecisionGroup(study.Name),
			&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetCommittedRound{GetCommittedRound: query}})
		if apierror.GetReason(err) == apierror.Stale {
			// The round has been released since the studies were listed.
			continue
		} else if err != nil {
			return err
		}
		packages := result.CommittedRound.GetSealedSum().GetPackages()
		remainingCount, threshold := countSigners(offered, packages), current.GetMaxFaultyTrusteeCount()+1
		if remainingCount < min(threshold, countSigners(current, packages)) {
			return apierror.New(apierror.Conflict,
				"manifest %d keeps %d of the trustees that can reveal the charged round %d of study %q, expected %d: "+
					"publish it after that round's release, or stop the study to abandon the round",
				offered.Sequence, remainingCount, study.CurrentRound, study.Name, threshold)
		}
	}
	return nil
}

// countSigners returns the number of manifest's trustees that have one of packages.
func countSigners(manifest *identity.Manifest, packages []*pomonav1.TrusteePackage) (count int) {
	for _, sealed := range packages {
		if _, found := manifest.FindTrustee(sealed.Trustee); found {
			count++
		}
	}
	return count
}
