package relay

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/flight"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// attempt is one announced attempt, as far as this relay's clients take part in it.
type attempt struct {
	study                                 *study
	holder                                *leaseHolder
	id                                    *pomonav1.AttemptID
	announcement                          *pomonav1.AttemptAnnouncement
	joinDeadline, announcedUploadDeadline time.Time
	download                              atomic.Pointer[flight.Flight[[]byte]]

	mutex sync.Mutex // guards the fields below, and the mutable ones of each member, joinBatch and sum
	// openBatch has not been sent yet.
	openBatch *joinBatch
	// joiningCount counts the calls of Join in progress, and missingCount the members without a vector.
	joiningCount, missingCount int
	membersByName              map[string]*member
	// The first admission sets uploadDeadline, flushTime and flushTimer.
	uploadDeadline, flushTime time.Time
	flushTimer                *time.Timer
	sumsByID                  map[uint64]*sum
	// openSum takes further vectors. At most one other sum is being forwarded.
	openSum      *sum
	isForwarding bool
}

// newAttempt reuses the download of previous, which may be nil, for a retry with the same model.
func newAttempt(study *study, holder *leaseHolder, announcement *pomonav1.AttemptAnnouncement, previous *attempt) *attempt {
	now := time.Now()
	attempt := &attempt{
		study:                   study,
		holder:                  holder,
		id:                      announcement.GetAttempt(),
		announcement:            announcement,
		joinDeadline:            now.Add(announcement.GetJoinTimeLeft().AsDuration()),
		announcedUploadDeadline: now.Add(announcement.GetUploadTimeLeft().AsDuration()),
		membersByName:           map[string]*member{},
		sumsByID:                map[uint64]*sum{},
	}
	if previous != nil && previous.holder == holder && bytes.Equal(previous.announcement.GetModel().GetSha256(), announcement.GetModel().GetSha256()) {
		attempt.download.Store(previous.download.Load())
	} else {
		attempt.resetDownload()
	}
	return attempt
}

// resetDownload frees any cached model. The next request for it downloads it again.
func (attempt *attempt) resetDownload() {
	attempt.download.Store(&flight.Flight[[]byte]{IsCached: true})
}

// announceAttempt returns the announcement with the time that is left now.
func (attempt *attempt) announceAttempt() *pomonav1.AttemptAnnouncement {
	announcement := proto.CloneOf(attempt.announcement)
	announcement.JoinTimeLeft, announcement.UploadTimeLeft = roundwire.ComputeTimeLeft(attempt.joinDeadline), roundwire.ComputeTimeLeft(attempt.announcedUploadDeadline)
	return announcement
}

func (relay *relay) serveModel(writer http.ResponseWriter, request *http.Request) {
	file, err := relay.getModel(request.Context(), request.PathValue("study"), request.PathValue("version"))
	if err != nil {
		transport.WriteError(writer, request, err)
		return
	}
	roundwire.WriteBody(writer, file)
}

func (relay *relay) getModel(ctx context.Context, name, version string) ([]byte, error) {
	for _, attempt := range relay.listAttempts(name) {
		if version == strconv.FormatUint(attempt.announcement.GetModel().GetVersion(), 10) {
			return attempt.download.Load().JoinCall(ctx, attempt.downloadModel)
		}
	}
	return nil, apierror.New(apierror.Unavailable, "the relay knows no attempt that trains from version %.24q of study %.80q", version, name)
}

// downloadModel uses at most half of the time left, so that the clients can still try themselves.
func (attempt *attempt) downloadModel(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Until(attempt.announcedUploadDeadline)/2)
	defer cancel()
	return roundwire.FetchModel(ctx, attempt.study.relay.vectors, attempt.holder.address, attempt.study.name, attempt.announcement.GetModel())
}
