package aggregator

import (
	"errors"
	"net/http"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

func (aggregator *aggregator) serveUpload(writer http.ResponseWriter, request *http.Request) {
	roundwire.ServeUpload(writer, request, aggregator.buffers, aggregator.authorizeUpload)
}

// selectUploadBitWidth leaves the vectors of evaluations and statistics whole. They are short, and their intervals assume exactly the privacy noise.
func (attempt *attempt) selectUploadBitWidth(roundContext *secagg.Context) int {
	if spec := attempt.definition.spec; spec.IsStatistics() || evaluation.IsEvaluationRound(spec.StudySpec, roundContext.Round) {
		return secagg.WholeBitWidth
	}
	return roundContext.Parameters.SelectUploadBitWidth()
}

// authorizeUpload implements roundwire.UploadAuthorizer.
func (aggregator *aggregator) authorizeUpload(sender identity.Principal, header *pomonav1.UploadHeader) (*roundwire.UploadTarget, error) {
	attempt, err := aggregator.findAttempt(header.GetAttempt())
	if err != nil {
		return nil, err
	}
	admission, err := attempt.getAdmission()
	if err != nil {
		return nil, err
	}
	contributions, err := admission.authorizeContributors(sender, header.GetContributors())
	if err != nil {
		return nil, err
	}
	target := &roundwire.UploadTarget{
		WordCount: admission.round.GetContext().GetMaskedLength(),
		BitWidth:  admission.uploadBitWidth,
		Hospital:  sender.Hospital,
		Tracker:   admission.uploads,
		AddVector: func(vector secagg.Vector) (*pomonav1.UploadResponse, error) {
			return attempt.addUpload(contributions, vector)
		},
	}
	for _, contributor := range header.GetContributors() {
		target.ClientIndexes = append(target.ClientIndexes, contributor.GetClientIndex())
	}
	if sender.Role == identity.RoleClient {
		target.Lock = admission.members[contributions[0].ClientIndex].uploadLock
	} else {
		// A relay takes none of its clients' locks, so one that stalls does not delay their direct uploads.
		lock, _ := admission.relayUploadLocks.LoadOrStore(sender, make(chan struct{}, 1))
		target.Lock = lock.(chan struct{})
	}
	return target, nil
}

// authorizeContributors checks that a client contributes only for itself, and a relay only for its
// hospital's clients.
func (admission *admission) authorizeContributors(
	sender identity.Principal, contributors []*pomonav1.Contributor,
) ([]secagg.Contribution, error) {
	isRelay := sender.Role == identity.RoleRelay
	if !isRelay && len(contributors) != 1 {
		return nil, apierror.New(apierror.InvalidArgument, "contributors has %d elements, expected 1 from a client", len(contributors))
	}
	contributions := make([]secagg.Contribution, len(contributors))
	for position, contributor := range contributors {
		var client identity.Principal
		if contributor.GetClientIndex() < uint32(len(admission.members)) {
			client = admission.members[contributor.GetClientIndex()].key.Principal
		}
		if isRelay && client.Hospital != sender.Hospital {
			return nil, apierror.New(apierror.PermissionDenied, "client_index is %d, which is not the roster index of a client of %s",
				contributor.GetClientIndex(), sender.Hospital)
		}
		if !isRelay && client != sender {
			return nil, apierror.New(apierror.PermissionDenied, "client_index is %d, which is not the roster index of %s",
				contributor.GetClientIndex(), sender)
		}
		contributions[position] = secagg.Contribution{
			ClientIndex:  int(contributor.GetClientIndex()),
			SealedShares: contributor.GetSealedShares(),
		}
	}
	return contributions, nil
}

// addUpload adds a complete vector to the sum of an admitted attempt, or else changes nothing.
func (attempt *attempt) addUpload(contributions []secagg.Contribution, vector secagg.Vector) (*pomonav1.UploadResponse, error) {
	select {
	case <-attempt.ended:
		return nil, attempt.endError
	default:
	}
	admission := attempt.admission
	_, err := admission.round.AddUpload(contributions, vector)
	response := &pomonav1.UploadResponse{Added: err == nil}
	if overlap, isOverlap := errors.AsType[*secagg.OverlapError](err); isOverlap {
		for _, clientIndex := range overlap.AcceptedIndexes {
			response.AcceptedClientIndexes = append(response.AcceptedClientIndexes, uint32(clientIndex))
		}
		return response, nil
	}
	if errors.Is(err, secagg.ErrRoundClosed) {
		return nil, apierror.New(apierror.Stale, "uploads have closed for %s", roundwire.FormatAttemptID(attempt.id))
	}
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	for _, contribution := range contributions {
		// The commit reads only the lists of the clients that dropped out.
		admission.members[contribution.ClientIndex].patients.encoded = nil
		response.AcceptedClientIndexes = append(response.AcceptedClientIndexes, uint32(contribution.ClientIndex))
		admission.uploads.RemoveClient(uint32(contribution.ClientIndex))
	}
	return response, nil
}
