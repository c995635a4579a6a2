package service

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// GetManifest implements LedgerService.
func (service *Service) GetManifest(ctx context.Context, request *pomonav1.GetManifestRequest) (*pomonav1.GetManifestResponse, error) {
	isMissing, err := service.manifests.RecoverManifest(ctx, transport.GetPrincipal(ctx).Role, request)
	if err != nil {
		return nil, err
	}
	sequence, encoded := service.manifests.GetNewerManifest(request.KnownSequence)
	if err := acquireResponseBytes(ctx, len(encoded)); err != nil {
		return nil, err
	}
	response := &pomonav1.GetManifestResponse{Sequence: sequence, Manifest: encoded, IsManifestMissing: isMissing}
	if ledger := service.manifests.DescribeLedger(); !ledger.IsRehearsal {
		response.LedgerId = ledger.Id
	}
	return response, nil
}

// PublishManifest implements LedgerService.
func (service *Service) PublishManifest(
	ctx context.Context, request *pomonav1.PublishManifestRequest,
) (*pomonav1.PublishManifestResponse, error) {
	return service.manifests.PublishManifest(ctx, request.Manifest, service.checkTrusteeRemovals)
}

// checkTrusteeRemovals refuses a manifest that would leave a charged round fewer than the f + 1 of its 2f + 1 signers that its
// release needs. next lacks at most f of current's trustees, so only a round of an earlier committee can be affected.
func (service *Service) checkTrusteeRemovals(ctx context.Context, current, next *identity.Manifest) error {
	if next.CountRemovedTrustees(current) == 0 {
		return nil
	}
	if err := service.fenceEarlierCommittees(ctx, current); err != nil {
		return err
	}
	var pendingStudies []*pomonav1.Study
	groups, err := service.visitStudies(ctx, func(study *pomonav1.Study) error {
		if study.ReleasePending && study.State != pomonav1.StudyState_STUDY_STATE_STOPPED {
			pendingStudies = append(pendingStudies, &pomonav1.Study{Name: study.Name, CurrentRound: study.CurrentRound})
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(groups) > 0 {
		return apierror.New(apierror.Unavailable, "decision groups %v did not answer, and their rounds may need a removed trustee", groups)
	}
	for _, study := range pendingStudies {
		query := &statev1.GetCommittedRound{Request: &pomonav1.GetCommittedRoundRequest{Study: study.Name, Round: study.CurrentRound}}
		result, err := service.router.QueryStudyGroup(router.WithLargeResult(ctx), study.Name,
			&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetCommittedRound{GetCommittedRound: query}})
		if apierror.GetReason(err) == apierror.Stale {
			// The round has been released since the studies were listed.
			continue
		} else if err != nil {
			return err
		}
		packages := result.CommittedRound.GetSealedSum().GetPackages()
		remainingCount, threshold := countSigners(next, packages), len(packages)/2+1
		if remainingCount < min(threshold, countSigners(current, packages)) {
			return apierror.New(apierror.Conflict,
				"manifest %d keeps %d of the trustees that can reveal the charged round %d of study %q, expected %d: "+
					"publish it after that round's release, or stop the study to abandon the round",
				next.Sequence, remainingCount, study.CurrentRound, study.Name, threshold)
		}
	}
	return nil
}

// fenceEarlierCommittees makes every decision group refuse the rounds of the committees before current's. Otherwise a commit
// that is in flight, or that passes through a node with an earlier manifest, could follow the check for charged rounds.
func (service *Service) fenceEarlierCommittees(ctx context.Context, current *identity.Manifest) error {
	sequence := current.FindCommitteeSequence()
	if sequence == 1 {
		return nil
	}
	return service.proposeToDecisionGroups(ctx, &statev1.DecisionCommand{
		Operation: &statev1.DecisionCommand_RequireManifest{RequireManifest: &statev1.RequireManifest{Sequence: sequence}},
	})
}

// checkSigners refuses a commit that an earlier committee signed, and returns the manifest_sequence of its RoundCommit.
func (service *Service) checkSigners(ctx context.Context, group sharding.GroupID, request *pomonav1.CommitAttemptRequest) (uint64, error) {
	manifest, packages := service.identity.GetManifest(), request.SealedSum.Packages
	if manifest.Sequence == 1 {
		return 0, nil
	}
	if count := countSigners(manifest, packages); count < max(len(packages), manifest.GetTrusteeQuorum()) {
		// The retry of a commit from before the change still succeeds.
		result, err := service.getOutcome(ctx, group, decision.MakeAttemptSubject(request.Attempt))
		if err != nil || decision.IsCharged(result.Outcome.GetState()) {
			return 0, err
		}
		return 0, apierror.New(apierror.Stale, "%d of the %d signers are trustees of manifest %d, expected all and at least %d",
			count, len(packages), manifest.Sequence, manifest.GetTrusteeQuorum())
	}
	return manifest.Sequence, nil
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
