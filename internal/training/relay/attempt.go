package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/flight"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// attempt is one announced attempt, as far as this relay's clients take part in it.
type attempt struct {
	study                                 *study
	holder                                *leaseHolder
	id                                    *pomonav1.AttemptID
	announcement                          *pomonav1.AttemptAnnouncement
	joinDeadline, announcedUploadDeadline time.Time
	model                                 *cachedModel
	// isDownloadSlow sends all further requests for model to the aggregator.
	isDownloadSlow atomic.Bool
	// release is the long poll for the version that the round produces.
	release flight.Flight[*pomonav1.AwaitModelResponse]

	mutex sync.Mutex // guards the fields below, and the mutable ones of each member, joinBatch and sum
	// openBatch has not been sent yet.
	openBatch *joinBatch
	// joiningCount counts the calls of Join in progress.
	joiningCount  int
	membersByName map[string]*member
	// The first admission sets uploads, uploadDeadline and uploadWindow, and the first vector margin, flushTime, forwardTime and flushTimer.
	margin                    *marginEstimator
	uploads                   *roundwire.UploadTracker
	uploadDeadline, flushTime time.Time
	uploadWindow, forwardTime time.Duration
	flushTimer                *time.Timer
	sumsByID                  map[uint64]*sum
	// openSum takes further vectors. At most one other sum is being forwarded.
	openSum                    *sum
	isForwarding, isSuperseded bool
}

func newAttempt(
	study *study, holder *leaseHolder, announcement *pomonav1.AttemptAnnouncement, model *cachedModel,
) *attempt {
	now := time.Now()
	return &attempt{
		model:                   model,
		study:                   study,
		margin:                  &study.margin,
		holder:                  holder,
		id:                      announcement.GetAttempt(),
		announcement:            announcement,
		joinDeadline:            now.Add(announcement.GetJoinTimeLeft().AsDuration()),
		announcedUploadDeadline: now.Add(announcement.GetUploadTimeLeft().AsDuration()),
		membersByName:           map[string]*member{},
		sumsByID:                map[uint64]*sum{},
	}
}

// isJoinOpen reports whether a further client could join. The roster is fixed before the first admission.
func (attempt *attempt) isJoinOpen() bool {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	return attempt.uploadDeadline.IsZero() && time.Now().Before(attempt.joinDeadline)
}

// announceAttempt returns the announcement with the time that is left now.
func (attempt *attempt) announceAttempt() *pomonav1.AttemptAnnouncement {
	announcement := proto.CloneOf(attempt.announcement)
	announcement.JoinTimeLeft, announcement.UploadTimeLeft = roundwire.ComputeTimeLeft(attempt.joinDeadline),
		roundwire.ComputeTimeLeft(attempt.announcedUploadDeadline)
	return announcement
}
