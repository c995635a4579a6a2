package dashboard

import (
	"cmp"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	maxOverheadPoints = 60
	// minRoundsPerPoint keeps a point's median and 99th percentile apart.
	minRoundsPerPoint = 5
)

// overhead describes the retained rounds that have timings, of the studies that have not ended.
type overhead struct {
	overheadPoint
	RoundCount int             `json:"round_count"`
	Points     []overheadPoint `json:"points"`
	Stages     []stageMedian   `json:"stages"`
}

// overheadPoint summarizes consecutive rounds, the last of which opened at TimeUnixMs.
type overheadPoint struct {
	TimeUnixMs int64  `json:"time_unix_ms"`
	MedianMs   uint32 `json:"median_ms"`
	P99Ms      uint32 `json:"p99_ms"`
}

type stageMedian struct {
	Name     string `json:"name"`
	MedianMs uint32 `json:"median_ms"`
}

// overheadStages are the stages that do not wait for clients.
var overheadStages = []struct {
	name  string
	getMs func(*pomonav1.StageTimings) uint32
}{
	{"open", (*pomonav1.StageTimings).GetOpenMs},
	{"reserve", (*pomonav1.StageTimings).GetReserveMs},
	{"prepare", (*pomonav1.StageTimings).GetPrepareMs},
	{"commit", (*pomonav1.StageTimings).GetCommitMs},
	{"unmask", (*pomonav1.StageTimings).GetUnmaskMs},
}

func sumOverheadMs(timings *pomonav1.StageTimings) (totalMs uint32) {
	for _, stage := range overheadStages {
		totalMs += stage.getMs(timings)
	}
	return totalMs
}

// sumDurationMs returns the time from an attempt's opening until its model was computed.
func sumDurationMs(timings *pomonav1.StageTimings) uint32 {
	return sumOverheadMs(timings) + timings.GetJoinMs() + timings.GetUploadMs()
}

func computeOverhead(histories []*history) *overhead {
	var rounds []*pomonav1.Outcome
	for _, history := range histories {
		for _, outcome := range history.outcomes {
			if outcome.GetTimings() != nil && !history.hasEnded() {
				rounds = append(rounds, outcome)
			}
		}
	}
	result := &overhead{RoundCount: len(rounds), Points: []overheadPoint{}, Stages: []stageMedian{}}
	if len(rounds) == 0 {
		return result
	}
	slices.SortFunc(rounds, func(a, b *pomonav1.Outcome) int { return cmp.Compare(a.GetOpenTimeUnixMs(), b.GetOpenTimeUnixMs()) })
	result.overheadPoint = summarizeRounds(rounds)
	for chunk := range slices.Chunk(rounds, max(minRoundsPerPoint, (len(rounds)+maxOverheadPoints-1)/maxOverheadPoints)) {
		result.Points = append(result.Points, summarizeRounds(chunk))
	}
	for _, stage := range overheadStages {
		result.Stages = append(result.Stages, stageMedian{stage.name, computePercentile(rounds, stage.getMs, 50)})
	}
	return result
}

func summarizeRounds(rounds []*pomonav1.Outcome) overheadPoint {
	return overheadPoint{
		rounds[len(rounds)-1].GetOpenTimeUnixMs(),
		computePercentile(rounds, sumOverheadMs, 50),
		computePercentile(rounds, sumOverheadMs, 99),
	}
}

// computePercentile uses the nearest rank. rounds must not be empty.
func computePercentile(rounds []*pomonav1.Outcome, getMs func(*pomonav1.StageTimings) uint32, percent int) uint32 {
	values := make([]uint32, len(rounds))
	for index, round := range rounds {
		values[index] = getMs(round.GetTimings())
	}
	slices.Sort(values)
	return values[(len(values)*percent+99)/100-1]
}
