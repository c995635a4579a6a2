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
	// The rounds have a backlog while one of their calls has waited for backlogDelay.
	backlogDelay = 500 * time.Millisecond
	// measurementDuration is how long a backlog lasts before it sheds rounds. It exceeds an election.
	measurementDuration = 3 * time.Second
	// The admitted rate is targetUtilization of the measured one, less what drains the backlog in drainDuration.
	targetUtilization = 0.95
	drainDuration     = 30 * time.Second
	// minAdmittedFraction of a study's slots is admitted however little the ledger finishes.
	minAdmittedFraction = 0.125
	// The admitted rate returns to the demand within recoveryPeriodCount mean periods after the last backlog.
	// A round's calls arrive up to a period after it opens, so a faster rise would not be measured in time.
	recoveryPeriodCount = 3
	maxRecoveryDuration = 2 * time.Minute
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
	// EstimatedCost is the total cost of the round's calls, until a round of the study has been measured.
	EstimatedCost float64
}

// roundGate sheds whole rounds. Most of a round's cost arrives many seconds after it opens, so a limit on the
// calls in progress cannot refuse it in time, and the gate limits the rate of cost instead.
//
// While the calls of rounds have a backlog, the rate at which they finish is the node's capacity. The gate then
// divides that rate among the studies with max-min fairness. The controller's mutex guards it.
type roundGate struct {
	studies map[string]*studyDemand
	// addedStudyCount spreads the studies' first credits.
	addedStudyCount int
	// backlogSamples covers up to drainDuration of the current backlog, oldest first.
	backlogSamples []costSample
	// admittedRate is in cost a second. It was measured at measurementTime.
	admittedRate    float64
	measurementTime time.Time
}

type costSample struct {
	finishedCost float64
	sampleTime   time.Time
}

type studyDemand struct {
	period time.Duration
	// roundCost is the cost of the last complete round, and openCost that of the open round so far.
	roundCost, openCost float64
	// credit grows by the admitted fraction in each slot, and an admitted round takes 1 of it.
	credit float64
	// The latest decision, which holds for all attempts in its slot.
	slot         uint64
	decisionTime time.Time
	isShed       bool
}

func (study *studyDemand) getRate() float64 { return study.roundCost / study.period.Seconds() }

// AdmitRound returns nil, or the refusal of round. isFirstRefusal is set once for each slot that is shed.
func (controller *Controller) AdmitRound(round Round) (refusal *pomonav1.Error, isFirstRefusal bool) {
	if round.Period == 0 {
		round.Period, round.NextSlotDelay = unscheduledPeriod, unscheduledPeriod
	}
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	study := controller.rounds.getStudy(round)
	isNewSlot := round.Slot != study.slot || time.Since(study.decisionTime) >= round.Period ||
		(round.Slot == 0 && !study.isShed)
	if isNewSlot {
		study.slot, study.decisionTime = round.Slot, time.Now()
		study.credit += controller.rounds.computeAdmittedFraction(study)
		if study.isShed = study.credit < 1; !study.isShed {
			study.credit--
		}
	}
	if !study.isShed {
		study.openCost = 0
		return nil, false
	}
	if isNewSlot {
		controller.RecordRefusal(shedding.RoundMethod, round.Study, controller.bottleneck)
	}
	return apierror.NewOverloadDetail(controller.bottleneck, max(round.NextSlotDelay, RetryDelay),
		"the ledger is overloaded and sheds rounds in turn, now that of study %q", round.Study), isNewSlot
}

// AddRoundCost records a successful call of the open round of a study. isLastCall is set for its release.
func (controller *Controller) AddRoundCost(studyName string, cost float64, isLastCall bool) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if study := controller.rounds.studies[studyName]; study != nil {
		if study.openCost += cost; isLastCall && study.openCost > cost {
			study.roundCost, study.openCost = study.openCost, 0
		}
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
		gate.studies[round.Study] = &studyDemand{period: round.Period, roundCost: round.EstimatedCost, credit: credit}
	}
	return gate.studies[round.Study]
}

// updateRate takes the longest current wait of a round's call, and the total cost of those that have finished.
func (gate *roundGate) updateRate(longestWait time.Duration, finishedCost float64) {
	now := time.Now()
	maps.DeleteFunc(gate.studies, func(_ string, study *studyDemand) bool {
		return now.Sub(study.decisionTime) > 2*study.period+drainDuration
	})
	if longestWait < backlogDelay {
		gate.backlogSamples = nil
		return
	}
	gate.backlogSamples = append(gate.backlogSamples, costSample{finishedCost, now})
	oldest := gate.backlogSamples[0]
	duration := now.Sub(oldest.sampleTime)
	if duration > drainDuration {
		gate.backlogSamples = gate.backlogSamples[1:]
	}
	if duration >= measurementDuration {
		utilization := max(targetUtilization-longestWait.Seconds()/drainDuration.Seconds(), 0.5)
		gate.admittedRate, gate.measurementTime = utilization*(finishedCost-oldest.finishedCost)/duration.Seconds(), now
	}
}

// computeAdmittedFraction returns the fraction of its slots that study may use now.
func (gate *roundGate) computeAdmittedFraction(study *studyDemand) float64 {
	sinceBacklog := time.Since(gate.measurementTime)
	if sinceBacklog >= maxRecoveryDuration {
		return 1
	}
	var rates []float64
	var totalRate, totalCost float64
	for _, other := range gate.studies {
		if time.Since(other.decisionTime) <= 2*other.period {
			rates, totalRate, totalCost = append(rates, other.getRate()), totalRate+other.getRate(), totalCost+other.roundCost
		}
	}
	recoveredFraction := sinceBacklog.Seconds() / min(recoveryPeriodCount*totalCost/totalRate, maxRecoveryDuration.Seconds())
	if recoveredFraction >= 1 {
		return 1
	}
	remainingRate := gate.admittedRate + max(totalRate-gate.admittedRate, 0)*recoveredFraction*recoveredFraction
	slices.Sort(rates)
	for index, rate := range rates {
		if share := remainingRate / float64(len(rates)-index); share < rate {
			return min(max(share/study.getRate(), minAdmittedFraction), 1)
		}
		remainingRate -= rate
	}
	return 1
}
