package generator

import (
	"context"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// attempt collects what the clients, the polls and the tap learn about one attempt.
//
// The survivors are known only after the release, and keeping every plaintext until then would take
// clients times parameters. So an acknowledged upload goes into a running sum at once, a refused one
// is discarded, and only one without an answer is kept whole.
type attempt struct {
	study *study
	id    history.AttemptID
	// resolved is closed once the survivors are known, or there will be none.
	resolved chan struct{}

	mutex                    sync.Mutex // guards the fields below
	record                   history.Attempt
	isResolved, hasDuplicate bool
	// These are set from attachRound until finishClients. participants is indexed by client number.
	participants []*participant
	stopAwaiting context.CancelFunc
	// survivors holds names as "hospital/name".
	survivors map[string]bool
	// rosterIndexes is set once the tap has seen the roster.
	rosterIndexes map[secagg.KeyID]uint16
	// relayedSums is keyed by the relay's sum ID, and nil once the attempt is resolved.
	relayedSums map[uint64]*relayedSum
}

// participant is one client in one attempt. Its goroutine owns it, except where noted.
type participant struct {
	history.Client
	name           string
	neighborIDs    []secagg.KeyID
	uploadDeadline time.Duration
	// admitted and unacknowledgedVector are guarded by the attempt's mutex.
	admitted             []client.PatientIndex
	unacknowledgedVector []uint32
}

func newAttempt(study *study, id history.AttemptID) *attempt {
	return &attempt{
		study:    study,
		id:       id,
		resolved: make(chan struct{}),
		record:   history.Attempt{ID: id, RoundIndex: -1, Contributed: roaring.New(), Unused: roaring.New()},
	}
}

func (attempt *attempt) attachRound(round *round) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.record.RoundIndex, attempt.stopAwaiting = round.index, round.stopAwaiting
	attempt.participants = make([]*participant, len(round.Clients))
}

// getScheduledStart returns false if no client has learned of the attempt.
func (attempt *attempt) getScheduledStart() (time.Duration, bool) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	return attempt.study.GetScheduledStart(attempt.record.RoundIndex), attempt.record.RoundIndex >= 0
}

func (attempt *attempt) addParticipant(number int) *participant {
	id := attempt.study.Clients[number]
	principal := getClientPrincipal(id)
	added := &participant{
		Client: history.Client{Hospital: id.Hospital, Index: id.Index, JoinTime: attempt.study.generator.getTime()},
		name:   principal.Hospital + "/" + principal.Name,
	}
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.participants[number] = added
	return added
}

func (attempt *attempt) recordAdmission(member *participant, update *client.Update, uploadDeadline time.Duration) error {
	admissionTime := attempt.study.generator.getTime()
	assignment, err := secagg.ParseAssignment(update.EncodeAssignment())
	if err != nil {
		return err
	}
	parameters := update.GetParameters()
	member.AdmissionTime, member.uploadDeadline, member.Sigma = admissionTime, uploadDeadline, parameters.Sigma
	member.RosterIndex, member.neighborIDs = uint16(parameters.ClientIndex), assignment.Neighbors
	member.AdmittedCount = uint32(len(update.GetAdmittedPatients()))

	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	member.admitted = update.GetAdmittedPatients()
	if record := &attempt.record; record.UploadDeadline == 0 {
		record.UploadDeadline, record.Parameters, record.RotationSeed = uploadDeadline, assignment.Context.Parameters, parameters.RotationSeed
	}
	return nil
}

// recordUpload takes the plaintext of an upload whose state is final, and reports whether it keeps it.
func (attempt *attempt) recordUpload(member *participant, plaintext []uint32) (isKept bool) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	isUnacknowledged := member.Upload == history.UploadUnacknowledged
	if isUnacknowledged && !attempt.isResolved {
		member.unacknowledgedVector = plaintext
		attempt.study.generator.unansweredBytes.Add(int64(roundwire.WordSize * len(plaintext)))
		return true
	}
	if member.Upload == history.UploadAccepted || isUnacknowledged && attempt.survivors[member.name] {
		attempt.addToSum(member, plaintext)
	}
	return false
}

// addToSum requires mutex.
func (attempt *attempt) addToSum(member *participant, plaintext []uint32) {
	if attempt.record.Sum == nil {
		attempt.record.Sum = make([]uint32, len(plaintext))
	}
	kernel.AddVector(attempt.record.Sum, plaintext)
	member.IsInSum = true
}

func (attempt *attempt) recordReplay(isAddedTwice bool) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.record.ReplayCount++
	if isAddedTwice {
		attempt.record.ReplayAddedCount++
	}
}

// claimDuplicate returns true for its first caller, who then sends its upload a second time.
func (attempt *attempt) claimDuplicate() bool {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	isFirst := !attempt.hasDuplicate
	attempt.hasDuplicate = true
	return isFirst
}

func (attempt *attempt) recordDuplicateReply() {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.record.DuplicateTime = attempt.study.generator.getTime()
}

func (attempt *attempt) wasChargeSeen() bool {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	return attempt.record.Decision.IsCharged()
}

// recordOutcome takes the reply to a request that was sent at sendTime.
func (attempt *attempt) recordOutcome(message *pomonav1.Outcome, sendTime time.Duration) {
	generator, outcome := attempt.study.generator, convertOutcome(message)
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	record := &attempt.record
	if timings := message.GetTimings(); timings != nil && record.StageDurations == nil {
		for _, milliseconds := range []uint32{
			timings.OpenMs, timings.JoinMs, timings.ReserveMs, timings.UploadMs, timings.PrepareMs, timings.CommitMs, timings.UnmaskMs,
		} {
			record.StageDurations = append(record.StageDurations, time.Duration(milliseconds)*time.Millisecond)
		}
	}
	record.OpenTime = generator.getOpenTime(message)
	if !outcome.IsDecided() {
		record.UndecidedTime = max(record.UndecidedTime, sendTime)
	} else if record.DecisionTime == 0 {
		record.DecisionTime, record.Decision = generator.getTime(), outcome
	}
	if outcome.IsCharged() && attempt.stopAwaiting != nil {
		attempt.stopAwaiting()
	}
	if outcome.IsCanceled() || outcome.State == pomonav1.OutcomeState_OUTCOME_STATE_FAILED {
		attempt.resolveSurvivors(nil)
	}
}

func (attempt *attempt) recordSurvivors(names []string) {
	const maxSampleLength = 256
	survivors := make(map[string]bool, len(names))
	for _, name := range names {
		survivors[name] = true
	}
	generator := attempt.study.generator
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if !attempt.isResolved {
		generator.releasedCount.Add(1)
	}
	attempt.resolveSurvivors(survivors)

	// The budget readers continue with patients from across the survivors' lists.
	var sample []uint32
	for step := range maxSampleLength * min(1, len(attempt.participants)) {
		member := attempt.participants[step*len(attempt.participants)/maxSampleLength]
		if member != nil && survivors[member.name] && len(member.admitted) > 0 {
			sample = append(sample,
				generator.enrollment.GetPosition(member.admitted[step*61%maxSampleLength*len(member.admitted)/maxSampleLength]))
		}
	}
	if len(sample) > 0 {
		generator.recentContributors.Store(&sample)
	}
}

// abandonSurvivors ends the wait for the survivors, unless they are known.
func (attempt *attempt) abandonSurvivors() {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if !attempt.isResolved {
		attempt.record.AreSurvivorsUnread = true
		attempt.resolveSurvivors(nil)
	}
}

// resolveSurvivors requires mutex. Only its first call has an effect.
func (attempt *attempt) resolveSurvivors(survivors map[string]bool) {
	if attempt.isResolved {
		return
	}
	attempt.isResolved, attempt.survivors = true, survivors
	for _, member := range attempt.participants {
		if member != nil && member.unacknowledgedVector != nil {
			if survivors[member.name] {
				attempt.addToSum(member, member.unacknowledgedVector)
			}
			attempt.study.generator.unansweredBytes.Add(-int64(roundwire.WordSize * len(member.unacknowledgedVector)))
			member.unacknowledgedVector = nil
		}
	}
	attempt.resolveRelayedSums()
	close(attempt.resolved)
}

// finishClients runs after every client's goroutine, and frees their state. It returns the admitted
// patients, and by client number who had an admission reply.
func (attempt *attempt) finishClients() (admitted *roaring.Bitmap, isAdmitted []bool) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	record := &attempt.record
	record.UnknownSurvivorCount = attempt.study.generator.Share.countOwnClients(attempt.survivors)
	isAdmitted = make([]bool, len(attempt.participants))
	var survivorLists, otherLists [][]client.PatientIndex
	for number, member := range attempt.participants {
		if member == nil {
			continue
		}
		isAdmitted[number] = member.AdmissionTime != 0
		if member.IsSurvivor = attempt.survivors[member.name]; member.IsSurvivor {
			record.UnknownSurvivorCount--
			survivorLists = append(survivorLists, member.admitted)
		} else {
			otherLists = append(otherLists, member.admitted)
		}
		for _, id := range member.neighborIDs {
			if rosterIndex, found := attempt.rosterIndexes[id]; found {
				member.Neighbors = append(member.Neighbors, rosterIndex)
			}
		}
		record.Clients = append(record.Clients, member.Client)
	}
	enrollment := attempt.study.generator.enrollment
	record.Contributed, record.Unused = enrollment.MergeLists(survivorLists), enrollment.MergeLists(otherLists)
	record.Unused.AndNot(record.Contributed)
	if attempt.survivors == nil {
		record.Sum = nil
	}
	attempt.study.generator.Spool.StoreAttempt(record)
	attempt.participants, attempt.stopAwaiting, attempt.survivors, attempt.rosterIndexes = nil, nil, nil, nil
	return roaring.Or(record.Contributed, record.Unused), isAdmitted
}
