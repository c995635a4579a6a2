package population

import (
	"cmp"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// ClientID identifies a client. Every model with more than Index clients at Hospital uses it.
type ClientID struct{ Hospital, Index uint16 }

// Model is one study's clients and schedule.
type Model struct {
	workload.ModelGroup
	Index int
	// Clients is in order of hospital and index. A client number is an index into it.
	Clients []ClientID
	// ClientOffsets has each hospital's first client number, and then the client count.
	ClientOffsets []int
	// RoundCount is the number of scheduled starts.
	RoundCount int

	workload   *workload.Workload
	firstStart time.Duration
}

// ListModels returns every model of a workload, by index.
func ListModels(definition *workload.Workload) []*Model {
	var models []*Model
	for index, group := range definition.ListModels() {
		model := &Model{ModelGroup: group, Index: index, workload: definition, ClientOffsets: []int{0}}
		model.firstStart = group.GetPeriodFraction(definition.StartSpread * model.getSeed("first start").ToFraction()).
			Truncate(time.Millisecond)
		for model.GetScheduledStart(model.RoundCount) < definition.Duration.ToDuration() {
			model.RoundCount++
		}
		for hospital, clientCount := range model.apportionClients() {
			for clientIndex := range clientCount {
				model.Clients = append(model.Clients, ClientID{uint16(hospital), uint16(clientIndex)})
			}
			model.ClientOffsets = append(model.ClientOffsets, len(model.Clients))
		}
		models = append(models, model)
	}
	return models
}

func (model *Model) getSeed(purpose string) draw.Value {
	return draw.NewValue(model.workload.Seed, purpose).Derive(model.Index)
}

// GetScheduledStart returns when the round at roundIndex, from 0, is due.
func (model *Model) GetScheduledStart(roundIndex int) time.Duration {
	return model.firstStart + time.Duration(roundIndex)*model.Period.ToDuration()
}

// GetHospitalClientCount returns the number of the model's clients at a hospital.
func (model *Model) GetHospitalClientCount(hospital uint16) int {
	return model.ClientOffsets[hospital+1] - model.ClientOffsets[hospital]
}

// apportionClients returns each hospital's client count: one for each of the model's hospitals, and
// the rest by weight, with the method of largest remainders.
func (model *Model) apportionClients() []int {
	hospitalCount := model.workload.HospitalCount
	counts, hospitals := make([]int, hospitalCount), make([]int, min(model.ClientCount, hospitalCount))
	permutation := draw.NewPermutation(model.getSeed("model hospitals"), hospitalCount)
	weights, weightSum := draw.ListZipfWeights(hospitalCount, model.workload.HospitalZipfExponent), 0.0
	for position := range hospitals {
		hospitals[position] = permutation.GetElement(position)
		weightSum += weights[hospitals[position]]
	}
	remainders, unassignedCount := make([]float64, hospitalCount), model.ClientCount
	for _, hospital := range hospitals {
		quota := float64(model.ClientCount-len(hospitals)) * weights[hospital] / weightSum
		counts[hospital], remainders[hospital] = 1+int(quota), quota-float64(int(quota))
		unassignedCount -= counts[hospital]
	}
	slices.SortStableFunc(hospitals, func(a, b int) int { return cmp.Compare(remainders[b], remainders[a]) })
	for _, hospital := range hospitals[:unassignedCount] {
		counts[hospital]++
	}
	return counts
}

// DropoutPoint is where a client leaves a round. Later points compare greater.
type DropoutPoint uint8

// The dropout points.
const (
	DropBeforeJoin DropoutPoint = iota
	DropAfterAdmission
	DropDuringUpload
	DropAfterUpload
	NoDropout
)

// MaxUsualTrainingFraction is the longest training delay of a client that is no straggler, in periods.
const MaxUsualTrainingFraction = 0.2

// ClientPlan is what one client does in one round.
type ClientPlan struct {
	Dropout DropoutPoint
	// TrainingDelay runs from the admission reply until the client builds its upload.
	TrainingDelay time.Duration
}

// PlanRound returns the plan of each client, by client number.
func (model *Model) PlanRound(roundIndex int) []ClientPlan {
	drawDropout := func(seed draw.Value, rate float64) DropoutPoint {
		if seed.ToFraction() >= rate {
			return NoDropout
		}
		return DropoutPoint(seed.Derive(0).ToIndex(int(NoDropout)))
	}
	clientSeed := model.getSeed("client dropout").Derive(roundIndex)
	hospitalSeed := model.getSeed("hospital dropout").Derive(roundIndex)
	delaySeed := model.getSeed("training delay").Derive(roundIndex)
	plans := make([]ClientPlan, len(model.Clients))
	for number, client := range model.Clients {
		seed := delaySeed.Derive(number)
		delayFraction := seed.ToRange(0.02, MaxUsualTrainingFraction)
		if seed.Derive(0).ToFraction() < model.workload.StragglerFraction {
			delayFraction = seed.ToRange(0.3, 1.2)
		}
		plans[number] = ClientPlan{
			Dropout: min(
				drawDropout(clientSeed.Derive(number), model.workload.ClientDropoutRate),
				drawDropout(hospitalSeed.Derive(int(client.Hospital)), model.workload.HospitalDropoutRate),
			),
			TrainingDelay: model.GetPeriodFraction(delayFraction),
		}
	}
	return plans
}

// replayFraction is the share of rounds and transactions whose requests are sent a second time.
const replayFraction = 0.02

// IsRoundReplayed reports whether the round is replayed even without a fault.
func (model *Model) IsRoundReplayed(roundIndex int) bool {
	return model.getSeed("round replay").Derive(roundIndex).ToFraction() < replayFraction
}
