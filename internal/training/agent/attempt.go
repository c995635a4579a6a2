package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// leaseWatchDelay is how long calls may be pending before the lease is watched on their behalf. A study with
	// a short join_timeout has a quarter of that instead, so that a client learns of a retry while it can join.
	leaseWatchDelay = time.Second
	// lateCallTimeout is the least time that a call gets, even after the upload deadline.
	lateCallTimeout = 5 * time.Second
	connectTimeout  = 5 * time.Second
)

// Study is one agent's handle on an approved study. It is safe for concurrent use.
type Study struct {
	agent *Agent
	feed  *feed
	// returned is the announcement that AwaitAttempt returned last.
	returned           atomic.Pointer[announcement]
	trainer, evaluator trainerState
	// timing is nil until SetTiming.
	timing    atomic.Pointer[Timing]
	closeOnce sync.Once
}

// Close frees the study's cached model, unless another Study of the hospital is open.
func (study *Study) Close() {
	study.closeOnce.Do(study.feed.releaseStudy)
}

// GetSpec returns the approved specification, which the caller must not modify.
func (study *Study) GetSpec() *pomonav1.StudySpec { return study.feed.spec.StudySpec }

// Connect creates the agent's key for today, and opens its connections to the study's relay, or else
// its lease holder, in one try.
func (study *Study) Connect(ctx context.Context) error {
	if _, err := study.agent.getEpochKey(uint64(identity.GetEpoch(time.Now()))); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	holder, err := study.feed.findHolder(ctx)
	if err != nil {
		return fmt.Errorf("find the aggregator of study %q: %w", study.feed.study.Name, err)
	}
	agent, name := study.agent, study.feed.study.Name
	if relay := agent.site.relays.selectRelay(ctx, name); relay != nil {
		err := relay.sendCall(ctx, func(ctx context.Context) error {
			_, err := relay.service.ConnectStudy(ctx, &pomonav1.ConnectStudyRequest{Study: name, AggregatorAddress: holder.address})
			if err != nil {
				return err
			}
			return roundwire.OpenConnections(ctx, relay.address, name, agent.toRelays.control.Client, agent.toRelays.vectors.Client)
		})
		if err == nil {
			return nil
		}
	}
	return roundwire.OpenConnections(
		ctx,
		holder.address,
		name,
		agent.site.watch.Client,
		agent.toAggregators.control.Client,
		agent.toAggregators.vectors.Client,
	)
}

// AwaitAttempt blocks until a new attempt is open for joining.
func (study *Study) AwaitAttempt(ctx context.Context) (*Attempt, error) {
	attempt, err := study.awaitJoinableAttempt(ctx)
	if err := cmp.Or(err, study.agent.approvals.CheckRevocation(study.feed.study.Name)); err != nil {
		return nil, fmt.Errorf("await an attempt of study %q: %w", study.feed.study.Name, err)
	}
	return attempt, nil
}

func (study *Study) awaitJoinableAttempt(ctx context.Context) (*Attempt, error) {
	if err := cmp.Or(study.trainer.attempts.checkAttempts(), study.evaluator.attempts.checkAttempts()); err != nil {
		return nil, err
	}
	for {
		previous := study.returned.Load()
		latest := study.feed.getLatest()
		isJoinable := latest != previous && time.Now().Before(latest.joinDeadline) && latest.holder.tenure.Err() == nil
		if !isJoinable {
			if err := study.feed.waitForChange(ctx, latest); err != nil {
				return nil, err
			}
			continue
		}
		attempt := study.newAttempt(latest)
		err := cmp.Or(attempt.checkPatientFailures(ctx, study.trainer.failures), attempt.checkPatientFailures(ctx, study.evaluator.failures))
		if study.returned.CompareAndSwap(previous, latest) || err != nil {
			return attempt, err
		}
	}
}

func (study *Study) newAttempt(announced *announcement) *Attempt {
	attempt := &Attempt{agent: study.agent, feed: study.feed, announcement: announced}
	attempt.isEvaluation = evaluation.IsEvaluationRound(study.GetSpec(), attempt.GetID().GetRound())
	attempt.trainer = study.selectTrainer(attempt.isEvaluation)
	attempt.timing = *cmp.Or(study.timing.Load(), &study.agent.timing)
	if deadline := attempt.trainer.dropoutDeadline.Load(); deadline != nil {
		attempt.followsDropout = time.Until(*deadline) > roundwire.GracePeriod
	}
	if announced.relay.isUsable() {
		attempt.relay = announced.relay
	}
	return attempt
}

// Attempt is one agent's view of an announced attempt. It is immutable.
type Attempt struct {
	agent        *Agent
	feed         *feed
	announcement *announcement
	isEvaluation bool
	// trainer is the study's state for this kind of round.
	trainer *trainerState
	timing  Timing
	// summationTime is what a statistics round may need for the patients that it names. It is zero in other rounds.
	summationTime time.Duration
	// followsDropout is true if the attempt that the client dropped out of has ended before its upload deadline. This one then
	// declares no send_delay, and its failure is not counted, so a stall or an outage counts once in each upload_timeout.
	followsDropout bool
	// relay gets the first try of each call, unless it is nil.
	relay *relaySession
}

// bypassRelay returns the same attempt with every call going to the aggregator.
func (attempt *Attempt) bypassRelay() *Attempt {
	direct := *attempt
	direct.relay = nil
	return &direct
}

// GetID returns the attempt's identifier, which the caller must not modify.
func (attempt *Attempt) GetID() *pomonav1.AttemptID { return attempt.announcement.GetAttempt() }

// GetScheduledStart returns the start of the attempt's slot, by the aggregator's clock.
func (attempt *Attempt) GetScheduledStart() time.Time {
	return attempt.announcement.GetScheduledStart().AsTime()
}

// GetJoinDeadline returns the local time at which joining closes, at the latest.
func (attempt *Attempt) GetJoinDeadline() time.Time { return attempt.announcement.joinDeadline }

// GetUploadDeadline returns the local time at which uploads close, at the latest.
func (attempt *Attempt) GetUploadDeadline() time.Time { return attempt.announcement.uploadDeadline }

func (attempt *Attempt) getLogger() *slog.Logger {
	return attempt.agent.logger.With("study", attempt.GetID().GetStudy(), "round", attempt.GetID().GetRound())
}

func (attempt *Attempt) wrapError(action string, err error) error {
	if err == nil {
		return nil
	}
	id := attempt.GetID()
	return fmt.Errorf("%s for study %q, round %d, attempt %d: %w", action, id.GetStudy(), id.GetRound(), id.GetAttempt(), err)
}

// callAggregator tries call once through the relay, if there is one. If that fails, it retries call
// at the aggregator until uploads close or the lease moves.
func (attempt *Attempt) callAggregator(ctx context.Context, call func(context.Context, server) error) error {
	agent, relay := attempt.agent, attempt.relay
	return attempt.runDuringTenure(ctx, func(ctx context.Context) error {
		if relay != nil {
			err := relay.sendCall(ctx, func(ctx context.Context) error { return call(ctx, server{agent.toRelays, relay.address, true}) })
			if !needsFallback(ctx, err) {
				return err
			}
			agent.logger.Debug("call bypasses the relay", "relay", relay.address, "error", err)
		}
		aggregator := server{agent.toAggregators, attempt.announcement.holder.address, false}
		return transport.Retry(ctx, agent.retryPolicy, func(ctx context.Context) error { return call(ctx, aggregator) })
	})
}

// runDuringTenure cancels function when uploads close or the lease moves. A paused aggregator keeps
// its connections open, so only the feed's pings and the ledger can tell that a call is futile.
func (attempt *Attempt) runDuringTenure(ctx context.Context, function func(context.Context) error) error {
	holder := attempt.announcement.holder
	callCtx, cancel := context.WithTimeout(ctx, max(time.Until(attempt.GetUploadDeadline()), lateCallTimeout))
	defer cancel()
	defer context.AfterFunc(holder.tenure, cancel)()
	attempt.feed.addPendingCalls(1)
	defer attempt.feed.addPendingCalls(-1)

	err := function(callCtx)
	if err != nil && errors.Is(callCtx.Err(), context.Canceled) && ctx.Err() == nil {
		return errLeaseMoved
	}
	return err
}

// Join names patients under a fresh nonce, and waits for the assignment and the model. When it returns, every
// check has passed and every key is cached, so nothing before the upload needs the network.
func (attempt *Attempt) Join(ctx context.Context, patients []patient.Index) (*Update, error) {
	if attempt.feed.spec.IsStatistics() {
		return nil, attempt.wrapError("join", ErrStatisticsStudy)
	}
	update, _, err := attempt.joinWithModel(ctx, patients)
	return update, err
}

// joinWithModel overlaps the download with the join, so that a slow link cannot make the client miss the roster. The training
// time starts after both.
func (attempt *Attempt) joinWithModel(ctx context.Context, patients []patient.Index) (update *Update, weights *model.Model, err error) {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		weights, err = attempt.FetchModel(groupCtx)
		return err
	})
	group.Go(func() (err error) {
		update, err = attempt.joinRoster(groupCtx, patients)
		return attempt.wrapError("join", err)
	})
	if err = group.Wait(); err == nil {
		err = attempt.wrapError("train", update.startSchedule())
	}
	if err != nil {
		update.discardUnsealed()
		return nil, nil, err
	}
	return update, weights, nil
}

func (attempt *Attempt) joinRoster(ctx context.Context, cohort []patient.Index) (update *Update, err error) {
	stopFollowing := attempt.followStudy()
	if update, err = attempt.requestAdmission(ctx, cohort); err != nil {
		stopFollowing()
		return nil, err
	}
	update.stopFollowing = stopFollowing
	return update, nil
}

func (attempt *Attempt) requestAdmission(ctx context.Context, cohort []patient.Index) (update *Update, err error) {
	patients, err := attempt.omitExhaustedPatients(ctx, cohort)
	if err != nil {
		return nil, err
	}
	patientList, err := patient.EncodeList(patients)
	if err != nil {
		return attempt.requestAdmission(ctx, sortPatients(cohort))
	}
	omissions, err := attempt.describeOmissions(cohort, patients)
	if err != nil {
		return nil, err
	}
	key, err := attempt.agent.getEpochKey(attempt.announcement.GetEpoch())
	if err != nil {
		return nil, err
	}
	session := key.client.Join(secagg.NewStudy(attempt.feed.spec, attempt.GetID().GetRound()))
	sendDelay := attempt.computeSendDelay()
	response, isRelayed, err := attempt.sendJoin(ctx, key, session.GetNonce(), patientList, omissions, sendDelay)
	if err != nil {
		return nil, err
	}
	// A relay accepts the uploads of only those clients that joined through it.
	if !isRelayed {
		attempt = attempt.bypassRelay()
	}
	admissionTime := time.Now()
	uploadDeadline := admissionTime.Add(response.GetUploadTimeLeft().AsDuration())

	assignment, err := attempt.verifyAssignment(session, response.GetAssignment())
	if err != nil {
		return nil, err
	}
	declared := attempt.startDeclaration(ctx, sendDelay, admissionTime, uploadDeadline, func(ctx context.Context) {
		attempt.postponeUpload(ctx, assignment.ClientIndex)
	})
	defer func() {
		if err != nil {
			declared.stopTimer()
		} else {
			update.declaration = declared
		}
	}()
	bitWidth, err := secagg.ParseBitWidth("upload_bit_width", response.GetUploadBitWidth())
	if err != nil {
		return nil, err
	}
	admittedMask, err := roundwire.ParsePositionMask(response.GetAdmittedMask(), len(patients))
	if err != nil {
		return nil, err
	}
	admitted := admittedMask.AppendSelected(make([]patient.Index, 0, len(patients)), patients)
	if err := attempt.addNeighborKeys(ctx, key.client, assignment.Neighbors); err != nil {
		return nil, err
	}
	if err := attempt.checkRevocation(); err != nil {
		return nil, err
	}
	if err := runGuard(ctx, Guard.CheckAdmission); err != nil {
		return nil, err
	}
	return newUpdate(attempt, session, assignment, bitWidth, admitted, uploadDeadline)
}

// sortPatients returns a strictly ascending copy of patients.
func sortPatients(patients []patient.Index) []patient.Index {
	return slices.Compact(slices.Sorted(slices.Values(patients)))
}

func (attempt *Attempt) sendJoin(
	ctx context.Context,
	key *epochKey,
	nonce secagg.Nonce,
	patientList []byte,
	omissions *pomonav1.JoinRequest,
	sendDelay *durationpb.Duration,
) (response *pomonav1.JoinResponse, isRelayed bool, err error) {
	request := &pomonav1.JoinRequest{Attempt: attempt.GetID(), JoinNonce: nonce[:], KeyId: key.public.ID[:], PatientList: patientList}
	request.HasNoEvaluationPatient = attempt.IsEvaluation() && len(patientList) == 0
	request.ExhaustedPatientList, request.PostponedPatientCount = omissions.ExhaustedPatientList, omissions.PostponedPatientCount
	request.HeldPatientCount, request.ReportsOmissions, request.SendDelay = omissions.HeldPatientCount, true, sendDelay
	if _, wasSent := key.recipients.LoadOrStore(attempt.announcement.holder.address, nil); !wasSent {
		request.SignedKey = key.public.Signed
	}
	err = attempt.callAggregator(ctx, func(ctx context.Context, server server) (err error) {
		ctx, service := server.control.bindService(ctx, server.address)
		isRelayed = server.isRelay
		if response, err = service.Join(ctx, request); response.GetNeedsSignedKey() {
			request.SignedKey = key.public.Signed
			response, err = service.Join(ctx, request)
		}
		return err
	})
	return response, isRelayed, err
}

// verifyAssignment checks that the context is of this attempt, its model, the approved study and
// the session's nonce. Parsing derives the encoding and noise parameters locally.
func (attempt *Attempt) verifyAssignment(session *secagg.Session, encoded []byte) (*secagg.Assignment, error) {
	assignment, err := secagg.ParseAssignment(encoded)
	if err != nil {
		return nil, err
	}
	context, id := &assignment.Context, attempt.GetID()
	if context.Round != id.GetRound() || context.Attempt != id.GetAttempt() {
		return nil, fmt.Errorf("context is of round %d, attempt %d, expected the announced one", context.Round, context.Attempt)
	}
	if context.WeightsHash != attempt.announcement.modelHash {
		return nil, fmt.Errorf("context WeightsHash is %x, expected the announced %x", context.WeightsHash, attempt.announcement.modelHash)
	}
	return assignment, session.CheckAssignment(assignment)
}

// addNeighborKeys derives the secret of each neighbor that client has not met in this epoch. It
// downloads only the keys that no agent of the process has verified yet.
func (attempt *Attempt) addNeighborKeys(ctx context.Context, client *secagg.Client, neighbors []secagg.KeyID) error {
	verifiedKeys := attempt.agent.shared.clientKeys
	request := &pomonav1.GetClientKeysRequest{Attempt: attempt.GetID()}
	for _, id := range client.ListMissingKeys(neighbors) {
		if key, found := verifiedKeys.FindKey(id); !found {
			request.KeyIds = append(request.KeyIds, id[:])
		} else if err := client.AddNeighborKey(key); err != nil {
			return err
		}
	}
	if len(request.KeyIds) == 0 {
		return nil
	}

	var response *pomonav1.GetClientKeysResponse
	err := attempt.callAggregator(ctx, func(ctx context.Context, server server) (err error) {
		ctx, service := server.control.bindService(ctx, server.address)
		response, err = service.GetClientKeys(ctx, request)
		return err
	})
	if err != nil {
		return err
	}
	if len(response.GetSignedKeys()) != len(request.KeyIds) {
		return fmt.Errorf("signed_keys has %d keys, expected %d", len(response.GetSignedKeys()), len(request.KeyIds))
	}
	for position, signed := range response.GetSignedKeys() {
		key, err := verifiedKeys.VerifyKey(signed)
		if err != nil {
			return fmt.Errorf("signed_keys[%d]: %w", position, err)
		}
		if !bytes.Equal(key.ID[:], request.KeyIds[position]) {
			return fmt.Errorf("signed_keys[%d] has ID %s, expected %x", position, key.ID, request.KeyIds[position])
		}
		if err := client.AddNeighborKey(key); err != nil {
			return err
		}
	}
	return nil
}
