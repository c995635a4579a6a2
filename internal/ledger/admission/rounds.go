package admission

import (
	"maps"
	"math"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
)

const (
	// The rounds are delayed while one of their calls has waited for backlogDelay, or several are behind a log
	// that exceeds targetLogDelay.
	backlogDelay = 500 * time.Millisecond
	// They have a backlog once they have been delayed for minBacklogDuration longer than not. It exceeds an election.
	minBacklogDuration = 3 * time.Second
	// maxBacklogDuration ends a backlog 2 s after the last delay.
	maxBacklogDuration = minBacklogDuration + 2*time.Second
	// measurementDuration is the interval over which the rate of finished cost is measured.
	measurementDuration = 10 * time.Second
	// The open rounds may be queuePeriodFraction of a period of work ahead of the capacity. Any more is an excess,
	// which is drained in drainPeriodFraction of a period.
	queuePeriodFraction = 0.1
	drainPeriodFraction = 0.25
	// minUtilization of the capacity is admitted despite any excess, so that small studies keep their rounds.
	minUtilization = 0.25
	// initialLeadFraction is the gate's leadFraction until a round is released. Each release moves it by leadGain.
	initialLeadFraction = 0.3
	leadGain            = 0.1
	// A study is forgotten studyRetention after it has missed two slots.
	studyRetention = 30 * time.Second
	// minAdmittedFraction of a study's slots is admitted however little the ledger finishes.
	minAdmittedFraction = 0.125
	// The admitted rate returns to the demand within recoveryPeriodCount mean periods after the last backlog.
	// A round's calls arrive up to a period after it opens, so a faster rise would not be measured in time.
	recoveryPeriodCount = 3
	maxRecoveryDuration = 2 * time.Minute
	// A short backlog is more likely a fault than a lack of capacity. So the recovery also takes at most the square
	// of the recent backlogs' duration, divided by recoveryScale: 7 s after 10 s of backlog, and 60 s after 30 s.
	recoveryScale = 15 * time.Second
	// That duration is at most maxOverloadDuration, and falls overloadDecayDivisor times more slowly than it rises.
	maxOverloadDuration  = time.Minute
	overloadDecayDivisor = 4
	// unscheduledPeriod stands for the period of a study whose rounds run back to back.
	unscheduledPeriod = 2 * time.Second
)

// Round describes a round that is about to open.
type Round struct {
	Study string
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
// While the calls of rounds have a backlog, the rate at which they finish is the node's capacity. The gate then
// divides that rate among the studies with max-min fairness, after it has subtracted what the rounds that are
// already open will need. The controller's mutex guards it.
type roundGate struct {
	studies map[string]*studyDemand
	// addedStudyCount spreads the studies' first credits.
	addedStudyCount int
	// lastReservationCost is the cost of the latest first reservation of a study. A new study is assumed to equal it.
	lastReservationCost float64
	// leadFraction is the mean time from the opening of a round to a unit of its cost, as a fraction of its period.
	// It excludes the duration of the round's calls, so a backlog does not change it.
	leadFraction float64
	// samples covers the last measurementDuration, oldest first.
	samples []costSample
	// finishedCost is the total cost of the successful calls of rounds.
	finishedCost float64
	// backlogDuration rises while the rounds are delayed, and otherwise falls.
	backlogDuration time.Duration
	// overloadDuration is the duration of the recent backlogs, and recoveryLimit the bound that the last one set.
	overloadDuration, recoveryLimit time.Duration
	// capacity is the highest rate, in cost a second, measured since the last backlog, which was at backlogTime.
	capacity    float64
	backlogTime time.Time
}

type costSample struct {
	finishedCost float64
	sampleTime   time.Time
}

type studyDemand struct {
	period time.Duration
	// roundCost is the cost of the last complete round, and openCost that of the open round so far.
	roundCost, openCost float64
	// Until hasReservationCost is set by the study's first call, roundCost includes assumedReservationCost.
	hasReservationCost     bool
	assumedReservationCost float64
	// callDuration is the total duration of the open round's calls so far, and leadCostSeconds the sum of their
	// costs, each multiplied by the rest of the time since the round opened.
	callDuration    time.Duration
	leadCostSeconds float64
	// isOpen is set from the admission of a round until its release or the next decision.
	isOpen bool
	// credit grows by the admitted fraction in each slot, and an admitted round takes 1 of it.
	credit float64
	// The latest decision, which holds for all attempts in its slot.
	slot         uint64
	decisionTime time.Time
	isShed       bool
}

func (study *studyDemand) getRate() float64 { return study.roundCost / study.period.Seconds() }

func (round Round) applyDefaults() Round {
	if round.Period == 0 {
		round.Period, round.NextSlotDelay = unscheduledPeriod, unscheduledPeriod
	}
	return round
}

func (study *studyDemand) isNewSlot(round Round) bool {
	return round.Slot != study.slot || time.Since(study.decisionTime) >= round.Period ||
		(round.Slot == 0 && !study.isShed)
}

// FindRefusal returns the refusal of round if [Controller.AdmitRound] has already shed its slot, or else nil.
func (controller *Controller) FindRefusal(round Round) *pomonav1.Error {
	round = round.applyDefaults()
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if study := controller.rounds.studies[round.Study]; study != nil && study.isShed && !study.isNewSlot(round) {
		return controller.newRoundRefusal(round)
	}
	return nil
}

// AdmitRound returns nil, or the refusal of round. The decision holds for all attempts in its slot.
func (controller *Controller) AdmitRound(round Round) *pomonav1.Error {
	round = round.applyDefaults()
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	study := controller.rounds.getStudy(round)
	isNewSlot := study.isNewSlot(round)
	if isNewSlot {
		study.slot, study.decisionTime = round.Slot, time.Now()
		study.credit += controller.rounds.computeAdmittedFraction(study)
		if study.isShed = study.credit < 1; !study.isShed {
			study.credit--
		}
	}
	if study.isOpen = !study.isShed; study.isOpen {
		study.openCost, study.callDuration, study.leadCostSeconds = 0, 0, 0
		return nil
	}
	if isNewSlot {
		controller.RecordRefusal(shedding.RoundMethod, round.Study, controller.bottleneck)
	}
	return controller.newRoundRefusal(round)
}

// newRoundRefusal requires the mutex.
func (controller *Controller) newRoundRefusal(round Round) *pomonav1.Error {
	return apierror.NewOverloadDetail(controller.bottleneck, max(round.NextSlotDelay, RetryDelay),
		"the ledger is overloaded and sheds rounds in turn, now that of study %q", round.Study)
}

// AddRoundCost records a successful call of the open round of a study. isLastCall is set for its release.
func (controller *Controller) AddRoundCost(studyName string, cost float64, duration time.Duration, isLastCall bool) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	gate := &controller.rounds
	gate.finishedCost += cost
	study := gate.studies[studyName]
	if study == nil || !study.isOpen {
		return
	}
	if !study.hasReservationCost && !isLastCall {
		study.roundCost += cost - study.assumedReservationCost
		study.hasReservationCost, gate.lastReservationCost = true, cost
	}
	study.isOpen = !isLastCall
	study.openCost += cost
	study.callDuration += duration
	study.leadCostSeconds += cost * max(time.Since(study.decisionTime)-study.callDuration, 0).Seconds()
	if !isLastCall {
		return
	}
	gate.leadFraction += leadGain * (study.leadCostSeconds/study.openCost/study.period.Seconds() - gate.leadFraction)
	if study.openCost > cost {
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

// updateCapacity takes the pool of the rounds' calls, and whether the logs exceed their target delay.
func (gate *roundGate) updateCapacity(pool *pool, isLogDelayed bool) {
	now := time.Now()
	maps.DeleteFunc(gate.studies, func(_ string, study *studyDemand) bool {
		return now.Sub(study.decisionTime) > 2*study.period+studyRetention
	})
	if pool.getLongestWait() >= backlogDelay || (isLogDelayed && pool.runningCount+pool.waitingCount > 1) {
		gate.backlogDuration = min(gate.backlogDuration+UpdateInterval, maxBacklogDuration)
	} else {
		gate.backlogDuration = max(gate.backlogDuration-UpdateInterval, 0)
	}
	gate.samples = append(gate.samples, costSample{gate.finishedCost, now})
	oldest := gate.samples[0]
	duration := max(now.Sub(oldest.sampleTime), UpdateInterval)
	if duration > measurementDuration {
		gate.samples = gate.samples[1:]
	}
	rate := (gate.finishedCost - oldest.finishedCost) / duration.Seconds()
	if gate.hasBacklog() {
		gate.capacity, gate.backlogTime = rate, now
		gate.overloadDuration = min(gate.overloadDuration+UpdateInterval, maxOverloadDuration)
		limit := time.Duration(float64(gate.overloadDuration) * gate.overloadDuration.Seconds() / recoveryScale.Seconds())
		gate.recoveryLimit = min(max(limit, minBacklogDuration), maxRecoveryDuration)
	} else {
		gate.overloadDuration = max(gate.overloadDuration-UpdateInterval/overloadDecayDivisor, 0)
		// After a stall, the calls that it delayed finish faster than the demand, which ends the shedding.
		gate.capacity = max(gate.capacity, rate)
	}
}

func (gate *roundGate) hasBacklog() bool { return gate.backlogDuration >= minBacklogDuration }

// computeAdmittedRate returns the cost a second that new rounds may have. It counts the calls that the open rounds
// have yet to send, because the queue shows those only when it is too late to shed.
func (gate *roundGate) computeAdmittedRate() float64 {
	if !gate.hasBacklog() {
		return gate.capacity
	}
	// pendingRate would finish the remaining cost of each open round in one period.
	var pendingRate float64
	for _, study := range gate.studies {
		if study.isOpen && time.Since(study.decisionTime) <= 2*study.period {
			pendingRate += max(study.roundCost-study.openCost, 0) / study.period.Seconds()
		}
	}
	excessRate := max(pendingRate-(gate.leadFraction+queuePeriodFraction)*gate.capacity, 0) / drainPeriodFraction
	return max(gate.capacity-excessRate, minUtilization*gate.capacity)
}

// computeAdmittedFraction returns the fraction of its slots that study may use now.
func (gate *roundGate) computeAdmittedFraction(study *studyDemand) float64 {
	sinceBacklog := time.Since(gate.backlogTime)
	if sinceBacklog >= gate.recoveryLimit {
		return 1
	}
	var rates []float64
	var totalRate, totalCost float64
	for _, other := range gate.studies {
		if time.Since(other.decisionTime) <= 2*other.period {
			rates, totalRate, totalCost = append(rates, other.getRate()), totalRate+other.getRate(), totalCost+other.roundCost
		}
	}
	recoverySeconds := min(recoveryPeriodCount*totalCost/totalRate, gate.recoveryLimit.Seconds())
	recoveredFraction := sinceBacklog.Seconds() / recoverySeconds
	if recoveredFraction >= 1 {
		return 1
	}
	admittedRate := gate.computeAdmittedRate()
	remainingRate := admittedRate + max(totalRate-admittedRate, 0)*recoveredFraction*recoveredFraction
	slices.Sort(rates)
	for index, rate := range rates {
		if share := remainingRate / float64(len(rates)-index); share < rate {
			return min(max(share/study.getRate(), minAdmittedFraction), 1)
		}
		remainingRate -= rate
	}
	return 1
}
