package aggregator

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// Uploads close early only without one client, or 1/maxOverdueDivisor of the roster. More suggest a fault of the network,
// after which they may still upload.
const maxOverdueDivisor = 10

// trackUploads expects every member's upload. It must precede publishAdmission.
func (admission *admission) trackUploads() {
	admission.uploads = roundwire.NewUploadTracker(admission.uploadDeadline, roundwire.GracePeriod, nil)
	for clientIndex := range admission.members {
		admission.uploads.AddClient(uint32(clientIndex))
	}
}

// waitForUploads returns at the upload deadline, or once every member has uploaded or is overdue and the round can do without the latter.
func (attempt *attempt) waitForUploads(ctx context.Context, admission *admission) error {
	// After a refusal only a complete roster closes early. Otherwise the first clients that recover from a fault would exclude the rest.
	for isRefused := false; time.Now().Before(admission.uploadDeadline); {
		if err := waitUntil(ctx, admission.uploads.GetSettledChannel(), admission.uploadDeadline); err != nil {
			return err
		}
		expectedCount, overdueCount := admission.uploads.CountClients()
		if expectedCount > 0 {
			continue
		}
		if overdueCount == 0 || !isRefused && attempt.canOmitOverdue(admission, overdueCount) {
			break
		}
		isRefused = true
	}
	return ctx.Err()
}

func (attempt *attempt) canOmitOverdue(admission *admission, overdueCount int) bool {
	if overdueCount > max(1, len(admission.members)/maxOverdueDivisor) {
		return false
	}
	survived, err := admission.round.CheckSurvivors()
	return err == nil && attempt.checkSurvivors(admission.selectMembers(survived)) == nil
}

// findEvaluationOpenTime gives a client that a round has omitted as long to return as it would have had without the early close.
// No later round would count it in an evaluation's results. The result is zero or past if the next attempt need not wait.
func (runner *studyRunner) findEvaluationOpenTime(ctx context.Context) time.Time {
	if runner.record.GetReleasePending() || !evaluation.IsSkippableRound(runner.definition.spec.StudySpec, runner.record.GetCurrentRound()) {
		return time.Time{}
	}
	// An earlyCloseDeadline follows the upload deadlines of all earlier runners' attempts.
	if runner.earlyCloseDeadline.IsZero() && time.Now().Before(runner.takeoverDeadline) && runner.mayAwaitOmittedClient(ctx) {
		return runner.takeoverDeadline
	}
	return runner.earlyCloseDeadline
}

// mayAwaitOmittedClient reports whether an earlier runner may have omitted a client that still has time to return for the current
// evaluation round. It returns true if the ledger does not answer.
func (runner *studyRunner) mayAwaitOmittedClient(ctx context.Context) bool {
	// An upload_timeout within the period ends before the next slot, and the round's first attempt has followed the wait.
	if schedule := runner.definition.schedule; schedule.uploadTimeout <= schedule.period || runner.record.GetLatestAttempt() > 0 {
		return false
	}
	latest, err := runner.aggregator.ledger.GetModel(ctx,
		&pomonav1.GetModelRequest{Study: runner.name, MetadataOnly: true, IncludeSurvivors: true})
	return err != nil || latest.GetModel().GetVersion() != runner.record.GetCurrentRound()-1 ||
		len(latest.GetSurvivors()) < int(runner.definition.spec.GetClientCount())
}

// PostponeUpload implements pomonav1connect.AggregatorServiceHandler.
func (aggregator *aggregator) PostponeUpload(
	ctx context.Context, request *pomonav1.PostponeUploadRequest,
) (*pomonav1.PostponeUploadResponse, error) {
	uploads, err := aggregator.findUploadTracker(ctx, request.GetAttempt(), request.GetClientIndex())
	if err != nil {
		return nil, err
	}
	uploads.PostponeClient(request.GetClientIndex())
	return &pomonav1.PostponeUploadResponse{}, nil
}

// ReportOverdueClient implements pomonav1connect.JoinBatchServiceHandler.
func (aggregator *aggregator) ReportOverdueClient(
	ctx context.Context, request *pomonav1.ReportOverdueClientRequest,
) (*pomonav1.ReportOverdueClientResponse, error) {
	uploads, err := aggregator.findUploadTracker(ctx, request.GetAttempt(), request.GetClientIndex())
	if err != nil {
		return nil, err
	}
	uploads.SetDueTime(request.GetClientIndex(), time.Now().Add(roundwire.GracePeriod-roundwire.RelayGracePeriod))
	return &pomonav1.ReportOverdueClientResponse{}, nil
}

// findUploadTracker returns the tracker of an admitted attempt, if the caller may upload for the member at clientIndex.
func (aggregator *aggregator) findUploadTracker(
	ctx context.Context, id *pomonav1.AttemptID, clientIndex uint32,
) (*roundwire.UploadTracker, error) {
	attempt, err := aggregator.findAttempt(id)
	if err != nil {
		return nil, err
	}
	admission, err := attempt.getAdmission()
	if err != nil {
		return nil, err
	}
	_, err = admission.authorizeContributors(transport.GetPrincipal(ctx), []*pomonav1.Contributor{{ClientIndex: clientIndex}})
	return admission.uploads, err
}
