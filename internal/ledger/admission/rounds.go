package admission

import (
	"maps"
	"math"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
)

const (
	// The rounds are delayed while one of their calls has waited for backlogDelay, or several are behind a log
	// that exceeds targetLogDelay.
	backlogDelay = 500 * time.Millisecond
	// measurementDuration is the shorter of the two sliding windows of the capacity. The longer is a study's period.
	measurementDuration = 10 * time.Second
	// No round is shed unless the rounds were delayed for minDelayedDuration of a window. It exceeds an election.
	minDelayedDuration = 3 * time.Second
	// The gate steers the remaining cost of the open rounds to what the node finishes in targetPeriodFraction of a
	// period. The rest of the period is the margin for a round to be on time.
	targetPeriodFraction = 0.4
	// minUtilization of the capacity is admitted despite any excess, so that every study gains credit.
	minUtilization = 0.5
	// A study is forgotten studyRetention after it has missed two slots.
	studyRetention = 30 * time.Second
	// unscheduledPeriod stands for the period of a study whose rounds run back to back.
	unscheduledPeriod = 2 * time.Second
	// maxPeriod stands for any longer period, so that a short overload does not cost a daily study its whole slot.
	maxPeriod = time.Minute
	// An overload is transient if it has delayed the rounds for at most maxTransientDuration of the last maxPeriod.
	maxTransientDuration = maxPeriod / 3
	// minShedDuration lets the samples show the delay for which a reservation was shed.
	minShedDuration = time.Second
)

// Round describes a round that is open or about to open.
type Round struct {
	Study string
	// Group is the study's decision group.
	Group sharding.GroupID
	// Attempt counts the round's attempts from 1, shed ones included.
	Attempt uint32
	// Slot and Period are zero for a study whose rounds run back to back.
	Slot   uint64
	Period time.Duration
	// NextSlotDelay is the time until the study's next slot.
	NextSlotDelay time.Duration
	// EstimatedCost is the cost of the round's calls after its reservation, whose size is not known yet. It applies
	// until a round of the study has been measured.
	EstimatedCost float64
}

// roundGate sheds whole rounds. Most of a round's cost arrives many seconds after it opens, so a limit on the
// calls in progress cannot refuse it in time, and the gate limits the rate of cost instead.
//
// The node's capacity is the cost that it finishes for each second in which rounds are delayed. The gate admits that
// rate while the open rounds' remaining cost is at its target, and corrects a difference over one period. So
// an underestimate corrects itself twice: the remaining cost falls, and the delayed time does too. The rate is divided
// among the studies with max-min fairness.
//
// The only memory of an overload is the window of samples, so shedding ends within measurementDuration of the last
// delay. The controller's mutex guards the gate.
type roundGate struct {
	studies map[string]*studyDemand
	// addedStudyCount spreads the studies' first credits.
	addedStudyCount int
	// lastReservationCost is the cost of the latest first reservation of a study. A new study is assumed to equal it.
	lastReservationCost float64
	// samples is a ring buffer with one element for each update. sampleIndex is the one in progress.
	samples         [maxPeriod / UpdateInterval]costSample
	sampleIndex     int
	sampleStartTime time.Time
}

type costSample struct {
	// finishedCost is the cost of the calls of rounds that succeeded.
	finishedCost float64
	// delayedDuration is the length of the sample if the rounds were delayed at its end, and otherwise zero.
	delayedDuration time.Duration
}

type studyDemand struct {
	period time.Duration
	// roundCost is the cost of the last complete round, and openCost that of the open round so far.
	roundCost, openCost float64
	// Until hasReservationCost is set by the study's first call, roundCost includes assumedReservationCost.
	hasReservationCost     bool
	assumedReservationCost float64
	lastCallTime           time.Time
	// isOpen is set from the admission of a round until its release or the next decision.
	isOpen bool
	// credit grows by the admitted fraction in each slot, and an admitted round takes 1 of it.
	credit float64
	// The latest decision, which holds for all attempts in its slot unless FindRefusal reverses it.
	slot         uint64
	attempt      uint32
	decisionTime time.Time
	isShed       bool
}

func (study *studyDemand) getRate() float64 { return study.roundCost / study.period.Seconds() }

func (round Round) applyDefaults() Round {
	if round.Period == 0 {
		round.Period, round.NextSlotDelay = unscheduledPeriod, unscheduledPeriod
	}
	round.Period, round.NextSlotDelay = min(round.Period, maxPeriod), min(round.NextSlotDelay, maxPeriod)
	return round
}

func (study *studyDemand) isNewSlot(round Round) bool {
	return round.Slot != study.slot || time.Since(study.decisionTime) >= round.Period ||
		(round.Slot == 0 && !study.isShed)
}

// FindRefusal returns the refusal of round if its slot is already shed, or else nil. Once a transient overload has ended, it
// admits that slot instead.
func (controller *Controller) FindRefusal(round Round) *pomonav1.Error {
	round = round.applyDefaults()
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	lane := controller.selectLane(round.Group)
	study := lane.rounds.studies[round.Study]
	if study == nil || !study.isShed || study.isNewSlot(round) {
		return nil
	}
	if !lane.canReadmitRound(study) {
		return controller.newRoundRefusal(round)
	}
	study.isShed, study.credit = false, 0
	return nil
}

// canReadmitRound reports whether the shed slot of study may still be used. A lasting overload has moments of spare capacity
// too, but a round that starts late in one of them delays the rounds that follow.
func (lane *roundLane) canReadmitRound(study *studyDemand) bool {
	_, delayedDuration := lane.rounds.measureCapacity(maxPeriod)
	return study.slot != 0 && time.Since(study.decisionTime) >= minShedDuration && delayedDuration <= maxTransientDuration &&
		lane.rounds.computeAdmittedFraction(study, lane.computeQueuedRate()) >= 1
}

// ShedAgain returns the refusal of round if its study's previous slot was shed too, and its turn has not come. The study's
// latest attempt already shows the reason, and two more log entries for each slot would take a large part of an overloaded
// node. Only the leader of the study's group may call it, because another node's record of the study can be outdated.
func (controller *Controller) ShedAgain(round Round) *pomonav1.Error {
	round = round.applyDefaults()
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	lane := controller.selectLane(round.Group)
	study := lane.rounds.studies[round.Study]
	if study == nil || !study.isShed || !study.isNewSlot(round) {
		return nil
	}
	credit := study.credit + lane.rounds.computeAdmittedFraction(study, lane.computeQueuedRate())
	if credit >= 1 {
		return nil
	}
	study.slot, study.decisionTime, study.credit = round.Slot, time.Now(), credit
	controller.RecordRefusal(shedding.RoundMethod, round.Study, controller.getRoundBottleneck(round))
	return controller.newRoundRefusal(round)
}

// AdmitRound returns nil, or the refusal of round. The decision holds for all attempts in its slot, unless FindRefusal
// reverses it.
func (controller *Controller) AdmitRound(round Round) *pomonav1.Error {
	round = round.applyDefaults()
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	lane := controller.selectLane(round.Group)
	study := lane.rounds.getStudy(round)
	isNewSlot := study.isNewSlot(round)
	if isNewSlot {
		// The slots that another node has shed, as an earlier leader, earn their credit here.
		slotCount := max(float64(round.Attempt)-float64(study.attempt), 1)
		study.slot, study.attempt, study.decisionTime = round.Slot, round.Attempt, time.Now()
		study.credit += min(slotCount*lane.rounds.computeAdmittedFraction(study, lane.computeQueuedRate()), 1)
		if study.isShed = study.credit < 1; !study.isShed {
			study.credit--
		}
	}
	if study.isOpen = !study.isShed; study.isOpen {
		study.openCost = 0
		return nil
	}
	if isNewSlot {
		controller.RecordRefusal(shedding.RoundMethod, round.Study, controller.getRoundBottleneck(round))
	}
	return controller.newRoundRefusal(round)
}

// shedOpenRound sheds a round whose reservation did not start in time, and returns the refusal. No client has
// trained yet. The study has lost its turn, so its next slot is admitted. The caller holds the mutex.
func (controller *Controller) shedOpenRound(round Round) *pomonav1.Error {
	round = round.applyDefaults()
	study := controller.selectLane(round.Group).rounds.getStudy(round)
	study.slot, study.decisionTime, study.isShed, study.isOpen, study.credit = round.Slot, time.Now(), true, false, 1
	controller.RecordRefusal(shedding.RoundMethod, round.Study, controller.getRoundBottleneck(round))
	return controller.newRoundRefusal(round)
}

// newRoundRefusal requires the mutex.
func (controller *Controller) newRoundRefusal(round Round) *pomonav1.Error {
	return apierror.NewOverloadDetail(controller.getRoundBottleneck(round), max(round.NextSlotDelay, RetryDelay),
		"the ledger is overloaded and sheds rounds in turn, now that of study %q", round.Study)
}

// AddRoundCost records a successful call of the open round of a study. isLastCall is set for its release.
func (controller *Controller) AddRoundCost(studyName string, cost float64, isLastCall bool) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	gate := &controller.findStudyLane(studyName).rounds
	gate.samples[gate.sampleIndex].finishedCost += cost
	study := gate.studies[studyName]
	if study == nil || !study.isOpen {
		return
	}
	if !study.hasReservationCost && !isLastCall {
		study.roundCost += cost - study.assumedReservationCost
		study.hasReservationCost, gate.lastReservationCost = true, cost
	}
	study.isOpen, study.lastCallTime = !isLastCall, time.Now()
	study.openCost += cost
	if isLastCall && study.openCost > cost {
		study.roundCost = study.openCost
	}
}

func (gate *roundGate) getStudy(round Round) *studyDemand {
	if gate.studies == nil {
		gate.studies = map[string]*studyDemand{}
	}
	if gate.studies[round.Study] == nil {
		// Multiples of the golden ratio are evenly spread, so any fraction sheds every few studies of a period
		// and not all of them in the same period.
		gate.addedStudyCount++
		_, credit := math.Modf(float64(gate.addedStudyCount) * math.Phi)
		gate.studies[round.Study] = &studyDemand{
			period: round.Period, credit: credit,
			roundCost: round.EstimatedCost + gate.lastReservationCost, assumedReservationCost: gate.lastReservationCost,
		}
	}
	return gate.studies[round.Study]
}

// finishSample ends the sample in progress, and starts the next.
func (gate *roundGate) finishSample(isDelayed bool) {
	now := time.Now()
	maps.DeleteFunc(gate.studies, func(_ string, study *studyDemand) bool {
		return now.Sub(study.decisionTime) > 2*study.period+studyRetention
	})
	if isDelayed {
		// Updates are late on a saturated CPU. A pause of the whole process is not an overload.
		gate.samples[gate.sampleIndex].delayedDuration = min(max(now.Sub(gate.sampleStartTime), UpdateInterval), backlogDelay)
	}
	gate.sampleStartTime = now
	gate.sampleIndex = (gate.sampleIndex + 1) % len(gate.samples)
	gate.samples[gate.sampleIndex] = costSample{}
}

// measureCapacity returns the cost for each delayed second in the latest windowDuration, and the delayed time.
// The capacity is infinite if that time is below minDelayedDuration.
func (gate *roundGate) measureCapacity(windowDuration time.Duration) (capacity float64, delayedDuration time.Duration) {
	var finishedCost float64
	for age := int(windowDuration/UpdateInterval) - 1; age >= 0; age-- {
		sample := gate.samples[(gate.sampleIndex+len(gate.samples)-age)%len(gate.samples)]
		delayedDuration += sample.delayedDuration
		// The cost before the first delay would inflate the capacity at the onset of an overload.
		if delayedDuration > 0 {
			finishedCost += sample.finishedCost
		}
	}
	if delayedDuration < minDelayedDuration {
		return math.Inf(1), delayedDuration
	}
	return finishedCost / delayedDuration.Seconds(), delayedDuration
}

// computeQueuedRate returns the rate that would finish each waiting reservation in one period.
func (lane *roundLane) computeQueuedRate() (rate float64) {
	for ticket := range lane.roundPool.iterateReservations {
		rate += ticket.Cost / ticket.Round.applyDefaults().Period.Seconds()
	}
	return rate
}

// computeAdmittedFraction returns the fraction of its slots that study may use now.
func (gate *roundGate) computeAdmittedFraction(study *studyDemand, queuedRate float64) float64 {
	capacity, delayedDuration := gate.measureCapacity(measurementDuration)
	// After many rounds were shed, few commits follow. That is no spare capacity, and a burst that filled it would be late.
	periodCapacity, _ := gate.measureCapacity(max(study.period, measurementDuration))
	capacity = min(capacity, periodCapacity)
	if delayedDuration == 0 || math.IsInf(capacity, 1) {
		return 1
	}
	rates, now := make([]float64, 0, len(gate.studies)), time.Now()
	// pendingRate would finish the remaining cost of each open round in one period. Most of that cost is in no queue
	// yet, and by the time it is, the clients have trained.
	var pendingRate float64
	for _, other := range gate.studies {
		// A study is part of the demand until it omits a slot. The eighth allows for a slow opening.
		age := now.Sub(other.decisionTime)
		if min(age, now.Sub(other.lastCallTime)) <= other.period+other.period/8 {
			rates = append(rates, other.getRate())
		}
		if other.isOpen && other != study && age <= 2*other.period {
			pendingRate += max(other.roundCost-other.openCost, 0) / other.period.Seconds()
		}
	}
	// Waiting reservations count three times. That keeps their wait below a third of the target, and so within their
	// timeout, even if clients answer at once and all of the remaining cost is in the queue.
	excessRate := pendingRate + 2*queuedRate - targetPeriodFraction*capacity
	// An excess is not the fault of a study that is within its share of the capacity.
	if study.getRate() <= capacity/float64(len(rates)) {
		return 1
	}
	slices.Sort(rates)
	remainingRate := max(capacity-excessRate, minUtilization*capacity)
	for index, rate := range rates {
		if share := remainingRate / float64(len(rates)-index); share < rate {
			return min(share/study.getRate(), 1)
		}
		remainingRate -= rate
	}
	return 1
}
