package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/flight"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

const (
	// A study's attempts are forgotten retentionFactor upload timeouts and minRetention after the
	// last announcement. A slow reservation can extend the announced timeout.
	retentionFactor = 2
	minRetention    = time.Minute
)

// study is the relay's view of one study. It makes calls only while a client waits for it, because
// an aggregator opens an attempt for any waiting caller.
type study struct {
	relay   *relay
	name    string
	lookups flight.Flight[*leaseHolder]
	// shortSumMargin is for sums of under half of the model's size, as an evaluation's are, and margin for all others.
	margin, shortSumMargin marginEstimator
	// longSumBytes is the packed size of the latest vector that used margin, or 0.
	longSumBytes atomic.Int64

	mutex  sync.Mutex // guards the fields below
	holder *leaseHolder
	// previous is kept because the next attempt can open before a client has asked for its sum.
	latest, previous *attempt
	expiry           *time.Timer
	// model is the latest version that an announcement or AwaitModel has named.
	model *cachedModel
	// reservedModels hold a part of relay.modelMemory.
	reservedModels []*cachedModel
}

// leaseHolder is an aggregator that the ledger named for one study.
type leaseHolder struct {
	address     string
	breaker     *circuitBreaker
	service     pomonav1connect.AggregatorServiceClient
	joins       pomonav1connect.JoinBatchServiceClient
	polls       flight.Flight[*pomonav1.AwaitAttemptResponse]
	connections flight.Flight[*pomonav1.ConnectStudyResponse]
	// wasIdle is set if the answer to the latest poll had no attempt.
	wasIdle atomic.Bool
}

// AwaitAttempt implements pomonav1connect.AggregatorServiceHandler.
func (relay *relay) AwaitAttempt(ctx context.Context, request *pomonav1.AwaitAttemptRequest) (*pomonav1.AwaitAttemptResponse, error) {
	study, holder, err := relay.verifyHolder(ctx, request.GetStudy(), request.GetAggregatorAddress())
	if err != nil {
		return nil, err
	}
	for {
		known := study.getLatest()
		if known != nil && known.holder == holder && roundwire.CompareAttempts(known.id, request.GetAfter()) > 0 &&
			known.isJoinOpen() {
			return &pomonav1.AwaitAttemptResponse{
				Announcement: known.announceAttempt(),
				StudyState:   pomonav1.StudyState_STUDY_STATE_RUNNING,
			}, nil
		}
		releasePoll, err := transport.ReserveLongPoll(ctx, pomonav1connect.AggregatorServiceAwaitAttemptProcedure, 0)
		if err != nil {
			return nil, err
		}
		response, err := holder.polls.JoinCall(ctx, func(ctx context.Context) (*pomonav1.AwaitAttemptResponse, error) {
			return study.pollHolder(ctx, holder, known)
		})
		releasePoll()
		if err != nil || response.GetAnnouncement() == nil {
			return response, err
		}
	}
}

// ConnectStudy implements pomonav1connect.RelayServiceHandler.
func (relay *relay) ConnectStudy(ctx context.Context, request *pomonav1.ConnectStudyRequest) (*pomonav1.ConnectStudyResponse, error) {
	study, holder, err := relay.verifyHolder(ctx, request.GetStudy(), request.GetAggregatorAddress())
	if err != nil {
		return nil, err
	}
	return holder.connections.JoinCall(ctx, func(ctx context.Context) (*pomonav1.ConnectStudyResponse, error) {
		return &pomonav1.ConnectStudyResponse{}, holder.breaker.sendCall(ctx, func() error {
			return roundwire.OpenConnections(ctx, holder.address, study.name, relay.control, relay.vectors)
		})
	})
}

// verifyHolder checks the address that a client gave against the ledger, so that clients follow the
// lease but cannot make the relay dial anything else.
func (relay *relay) verifyHolder(ctx context.Context, name, address string) (*study, *leaseHolder, error) {
	entry, isKnown := relay.studiesByName.Load(name)
	if !isKnown {
		location, err := relay.locator.LocateStudy(ctx, name)
		if err != nil {
			return nil, nil, err
		}
		entry, _ = relay.studiesByName.LoadOrStore(name,
			&study{relay: relay, name: name, holder: relay.newLeaseHolder(location.GetAggregatorAddress(), name)})
	}
	study := entry.(*study)
	study.mutex.Lock()
	holder := study.holder
	study.mutex.Unlock()
	if holder.address != address {
		var err error
		if holder, err = study.lookups.JoinCall(ctx, study.refreshHolder); err != nil {
			return nil, nil, err
		}
	}
	if address == "" || holder.address != address {
		return nil, nil, apierror.New(apierror.NotLeaseHolder, "aggregator_address is %.80q, but the lease holder of study %q is %q",
			address, name, holder.address)
	}
	return study, holder, nil
}

func (relay *relay) newLeaseHolder(address, study string) *leaseHolder {
	url := transport.FormatURL(address)
	return &leaseHolder{
		address:     address,
		breaker:     relay.getBreaker(address, study),
		connections: flight.Flight[*pomonav1.ConnectStudyResponse]{IsCached: true},
		service:     pomonav1connect.NewAggregatorServiceClient(relay.control, url, transport.NewClientOptions()),
		joins:       pomonav1connect.NewJoinBatchServiceClient(relay.control, url, transport.NewClientOptions()),
	}
}

func (study *study) refreshHolder(ctx context.Context) (*leaseHolder, error) {
	location, err := study.relay.locator.LocateStudy(ctx, study.name)
	if err != nil {
		return nil, err
	}
	study.mutex.Lock()
	defer study.mutex.Unlock()
	if address := location.GetAggregatorAddress(); address != study.holder.address {
		study.holder = study.relay.newLeaseHolder(address, study.name)
	}
	return study.holder, nil
}

func (study *study) getLatest() *attempt {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	return study.latest
}

// pollHolder makes one long poll for an attempt after known. If the response has an announcement,
// the latest attempt is no longer known.
func (study *study) pollHolder(ctx context.Context, holder *leaseHolder, known *attempt) (*pomonav1.AwaitAttemptResponse, error) {
	if latest := study.getLatest(); latest != nil && latest != known {
		return &pomonav1.AwaitAttemptResponse{Announcement: latest.announcement}, nil
	}
	request := &pomonav1.AwaitAttemptRequest{Study: study.name}
	// After a restore, a new study can have the name of a lost one, and so attempts that precede known.
	if wasIdle := holder.wasIdle.Swap(false); known != nil && !wasIdle {
		request.After = known.id
	}
	var response *pomonav1.AwaitAttemptResponse
	err := holder.breaker.sendCall(ctx, func() (err error) {
		response, err = holder.service.AwaitAttempt(ctx, request)
		return err
	})
	if delay := apierror.GetRetryDelay(err); delay > 0 {
		// With the refusal, each client would send a poll of its own to the aggregator.
		return &pomonav1.AwaitAttemptResponse{StudyState: pomonav1.StudyState_STUDY_STATE_RUNNING}, transport.Sleep(ctx, delay)
	}
	announcement := response.GetAnnouncement()
	if announcement == nil {
		holder.wasIdle.Store(err == nil)
		return response, err
	}
	if id := announcement.GetAttempt(); id.GetStudy() != study.name || roundwire.CompareAttempts(id, request.GetAfter()) <= 0 {
		return nil, apierror.New(apierror.Unavailable, "the aggregator announced %s, expected an attempt of study %q after %v",
			roundwire.FormatAttemptID(id), study.name, request.GetAfter())
	}
	if known != nil && roundwire.CompareAttempts(announcement.GetAttempt(), known.id) < 0 {
		study.clearAttempts(known)
	}
	if superseded := study.addAttempt(holder, announcement); superseded != nil {
		// Its clients learn that it has ended from the answer to their sum, and can join the new one.
		superseded.stopSumming()
	}
	return response, nil
}

// addAttempt returns the attempt that was the latest until now, if any.
func (study *study) addAttempt(holder *leaseHolder, announcement *pomonav1.AttemptAnnouncement) (superseded *attempt) {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	if study.latest != nil && roundwire.CompareAttempts(announcement.GetAttempt(), study.latest.id) <= 0 {
		return nil
	}
	model := study.addModelLocked(holder, announcement.GetModel())
	added := newAttempt(study, holder, announcement, model)
	study.latest, study.previous = added, study.latest
	study.freeUnusedModelsLocked()
	if study.previous == nil || study.previous.model != model {
		// The download starts before any client asks for it, and a prefetch gets its timeout. After a failure, their requests repeat it.
		go func() { _, _ = added.fetchModel(study.relay.lifetime) }()
	}
	if study.expiry != nil {
		study.expiry.Stop()
	}
	study.expiry = time.AfterFunc(retentionFactor*announcement.GetUploadTimeLeft().AsDuration()+minRetention, func() {
		study.clearAttempts(added)
	})
	return study.previous
}

// clearAttempts has no effect unless expectedLatest is still the latest attempt.
func (study *study) clearAttempts(expectedLatest *attempt) {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	if study.latest == expectedLatest {
		study.latest, study.previous = nil, nil
		study.freeUnusedModelsLocked()
	}
}

// listAttempts returns the known attempts of the named study, latest first.
func (relay *relay) listAttempts(name string) (attempts []*attempt) {
	entry, found := relay.studiesByName.Load(name)
	if !found {
		return nil
	}
	study := entry.(*study)
	study.mutex.Lock()
	defer study.mutex.Unlock()
	for _, attempt := range [...]*attempt{study.latest, study.previous} {
		if attempt != nil {
			attempts = append(attempts, attempt)
		}
	}
	return attempts
}

// findAttempt returns the attempt that a client named. The aggregator may know one that the relay
// does not, so the error sends the client there.
func (relay *relay) findAttempt(id *pomonav1.AttemptID) (*attempt, error) {
	for _, attempt := range relay.listAttempts(id.GetStudy()) {
		if roundwire.CompareAttempts(attempt.id, id) == 0 {
			return attempt, nil
		}
	}
	return nil, apierror.New(apierror.Unavailable, "the relay does not know %s", roundwire.FormatAttemptID(id))
}
