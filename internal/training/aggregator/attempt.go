package aggregator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// An attempt's clients may name namedPatientFactor times max_cohort_size patients, and always
// minNamedPatientLimit. Denied and shared patients count here, and not toward the cohort.
const (
	namedPatientFactor   = 16
	minNamedPatientLimit = 1 << 22
)

// attempt is the state that a study's runner shares with the requests of one attempt's clients.
// The runner closes joining, publishes the admission and ends the attempt, in that order, and may
// end it at any earlier point.
type attempt struct {
	id         *pomonav1.AttemptID
	epoch      identity.Epoch
	plan       plan
	definition *studyDefinition
	model      *modelVersion
	// lastCommit and excludedClients are immutable.
	lastCommit      *pomonav1.CommitSummary
	excludedClients map[identity.Principal]bool
	log             *stageLog
	// admittedPatientSet is the ledger's answer to the reservation. Only the study's runner uses it.
	admittedPatientSet []byte
	// lacksHospitals is true if the attempt counts toward skipping its evaluation round. Only the study's runner uses it.
	lacksHospitals bool
	// lacksClients is true if the attempt failed for clients that did not join or upload. Only the study's runner uses it.
	lacksClients bool

	// allJoined is closed when the roster is full.
	allJoined chan struct{}
	// admitted is closed after admission is set.
	admitted  chan struct{}
	admission *admission
	// ended is closed after endError is set.
	ended    chan struct{}
	endError error

	mutex             sync.Mutex // guards the fields below
	membersByClient   map[identity.Principal]*member
	namedPatientCount int
	// decodingPatientCount counts the patients of the joins that are being checked.
	decodingPatientCount int
	isJoinClosed         bool
	// lastSignedKeyTime is when the latest member with hasSignedKey was added.
	lastSignedKeyTime time.Time
}

// member is one client that has joined.
type member struct {
	join joinFingerprint
	key  *identity.ClientKey
	// hasSignedKey is true if the join carried the key, as a client's first one with that key does.
	hasSignedKey bool
	// hasUnconfirmedEmptyList is true if the join has neither a patient nor has_no_evaluation_patient. An agent of cluster
	// version 2 also sends such a join while its lookup of the patients' policies fails.
	hasUnconfirmedEmptyList bool
	// patients belongs to the runner once the member is added, and is immutable after the admission.
	patients *patientList
	// exhausted has those whom the client has left out for lack of allowance. It may be nil, and belongs to the runner likewise.
	exhausted *patientList
	// postponedCount is the number that it has left out for any other reason but a merge, and heldCount the part whose allowance is held.
	postponedCount, heldCount uint32
	// reportsOmissions is false for an agent of version 3, which states neither.
	reportsOmissions bool
	// uploadLock holds a value while an upload of this client is being read.
	uploadLock chan struct{}
}

// formatSurvivorName returns the member's name in a version's list of survivors.
func (member *member) formatSurvivorName() string {
	return member.key.Principal.Hospital + "/" + member.key.Principal.Name
}

// joinFingerprint tells a repeated Join from a different one.
type joinFingerprint struct {
	keyID           identity.KeyID
	nonce           secagg.Nonce
	patientListHash uint64
}

// admission is the result of the join and reserve stages. Its fields are not reassigned.
type admission struct {
	roster *secagg.Roster
	// members is indexed like roster.
	members        []*member
	round          *secagg.Round
	uploadDeadline time.Time
	uploadBitWidth int
	uploads        *roundwire.UploadTracker
	// relayUploadLocks maps a relay's principal to its equivalent of member.uploadLock.
	relayUploadLocks sync.Map
}

// announceAttempt returns the attempt's announcement, or nil if joining has closed.
func (attempt *attempt) announceAttempt() *pomonav1.AttemptAnnouncement {
	attempt.mutex.Lock()
	isJoinClosed := attempt.isJoinClosed
	attempt.mutex.Unlock()
	if isJoinClosed {
		return nil
	}
	return &pomonav1.AttemptAnnouncement{
		Attempt:        attempt.id,
		ScheduledStart: timestamppb.New(attempt.plan.scheduledStart),
		Epoch:          uint64(attempt.epoch),
		Model:          attempt.model.metadata,
		ModelFile:      attempt.model.getInlineFile(),
		LastCommit:     attempt.lastCommit,
		JoinTimeLeft:   roundwire.ComputeTimeLeft(attempt.plan.joinDeadline),
		UploadTimeLeft: roundwire.ComputeTimeLeft(attempt.plan.uploadDeadline),
	}
}

// findMember returns the member that an identical Join added. It returns nil and no error if the
// client may still join.
func (attempt *attempt) findMember(client identity.Principal, join joinFingerprint) (*member, error) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	return attempt.findMemberLocked(client, join)
}

func (attempt *attempt) findMemberLocked(client identity.Principal, join joinFingerprint) (*member, error) {
	switch existing := attempt.membersByClient[client]; {
	case existing != nil && existing.join == join:
		return existing, nil
	case existing != nil:
		return nil, apierror.New(apierror.Conflict, "%s has joined %s with another key_id, join_nonce or patient_list",
			client, roundwire.FormatAttemptID(attempt.id))
	case attempt.excludedClients[client]:
		return nil, apierror.New(apierror.Stale, "%s is excluded from %s, because its shares in an earlier attempt were invalid",
			client, roundwire.FormatAttemptID(attempt.id))
	case attempt.isJoinClosed:
		return nil, apierror.New(apierror.Stale, "joining has closed for %s", roundwire.FormatAttemptID(attempt.id))
	}
	return nil, nil
}

func (attempt *attempt) getNamedPatientLimit() int {
	return max(minNamedPatientLimit, namedPatientFactor*int(attempt.definition.spec.GetMaxCohortSize()))
}

func (attempt *attempt) checkNamedCountLocked(namedCount int) error {
	if limit := attempt.getNamedPatientLimit(); attempt.namedPatientCount+namedCount > limit {
		return apierror.New(apierror.InvalidArgument,
			"patient_list has %d patients, but the clients of one attempt may name only %d in all when max_cohort_size is %d",
			namedCount, limit, attempt.definition.spec.GetMaxCohortSize())
	}
	return nil
}

// reserveDecoding bounds the lists that are decoded at once, which take several times the bytes of their requests.
func (attempt *attempt) reserveDecoding(namedCount int) (releaseDecoding func(), err error) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if err := attempt.checkNamedCountLocked(namedCount); err != nil {
		return nil, err
	}
	if limit := attempt.getNamedPatientLimit(); attempt.decodingPatientCount+namedCount > limit {
		return nil, apierror.New(apierror.Overloaded, "the joins in progress would name more than %d patients", limit)
	}
	attempt.decodingPatientCount += namedCount
	return func() {
		attempt.mutex.Lock()
		defer attempt.mutex.Unlock()
		attempt.decodingPatientCount -= namedCount
	}, nil
}

// addMember adds joining to the roster, unless an identical Join already has.
func (attempt *attempt) addMember(joining *member) error {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if existing, err := attempt.findMemberLocked(joining.key.Principal, joining.join); existing != nil || err != nil {
		return err
	}
	spec, namedCount := attempt.definition.spec, len(joining.patients.indexes)
	if joining.exhausted != nil {
		namedCount += len(joining.exhausted.indexes)
	}
	if err := attempt.checkNamedCountLocked(namedCount); err != nil {
		return err
	}
	attempt.namedPatientCount += namedCount
	if joining.hasSignedKey {
		attempt.lastSignedKeyTime = time.Now()
	}
	attempt.membersByClient[joining.key.Principal] = joining
	if len(attempt.membersByClient) == int(spec.GetClientCount()) {
		attempt.isJoinClosed = true
		close(attempt.allJoined)
	}
	return nil
}

// waitForJoins returns when the roster is full or the join deadline, with any extension, has passed.
func (attempt *attempt) waitForJoins(ctx context.Context) error {
	for {
		attempt.mutex.Lock()
		isJoinClosed, deadline := attempt.isJoinClosed,
			attempt.definition.schedule.computeJoinDeadline(attempt.plan, attempt.lastSignedKeyTime)
		attempt.mutex.Unlock()
		if isJoinClosed || !time.Now().Before(deadline) {
			return ctx.Err()
		}
		if err := waitUntil(ctx, attempt.allJoined, deadline); err != nil {
			return err
		}
	}
}

// closeJoining refuses further clients, and returns those that have joined.
func (attempt *attempt) closeJoining() []*member {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.isJoinClosed = true
	return slices.Collect(maps.Values(attempt.membersByClient))
}

func (attempt *attempt) publishAdmission(admission *admission) {
	attempt.admission = admission
	close(attempt.admitted)
}

// getAdmission returns the admission for a request that must not precede it.
func (attempt *attempt) getAdmission() (*admission, error) {
	select {
	case <-attempt.admitted:
		return attempt.admission, nil
	default:
		return nil, apierror.New(apierror.Stale, "%s has not admitted its clients", roundwire.FormatAttemptID(attempt.id))
	}
}

func (attempt *attempt) waitForAdmission(ctx context.Context) (*admission, error) {
	select {
	case <-attempt.admitted:
		return attempt.admission, nil
	case <-attempt.ended:
		return nil, attempt.endError
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// endAttempt fails the requests that still wait for the attempt. reason must hold no counts.
func (attempt *attempt) endAttempt(reason string) {
	attempt.closeJoining()
	attempt.endError = apierror.New(apierror.Stale, "%s has ended: %s", roundwire.FormatAttemptID(attempt.id), reason)
	close(attempt.ended)
}

func (attempt *attempt) getMechanism() studyspec.Mechanism {
	return attempt.definition.spec.GetMechanism(attempt.id.GetRound())
}
