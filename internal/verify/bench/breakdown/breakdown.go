// Package breakdown shows where the time of a run went: in the phases of its rounds, in single
// requests, and on each machine. It judges nothing.
//
//	measure.go    reads /proc and the servers' metrics during the run
//	timeline.go   summarizes one round of the history
//	breakdown.go  combines rounds and requests
//	machines.go   converts the machines' counters to shares
//	markdown.go   prints the tables
package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// Breakdown includes the fault windows. All times are in seconds.
type Breakdown struct {
	// Groups has each model group of the workload that released a round.
	Groups []Group `json:"groups"`
	// FanOuts has means over all rounds, from the start of the parallel calls. It counts only successful replies.
	FanOuts   []Phase        `json:"fan_outs"`
	Requests  []Distribution `json:"requests"`
	Methods   []Method       `json:"methods"`
	Machines  []Usage        `json:"machines"`
	Processes []Usage        `json:"processes"`
}

// Group describes the released rounds of one model group.
type Group struct {
	Name string `json:"name"`
	// Durations has the whole round, its longest training, and then each stage.
	Durations []Distribution `json:"durations"`
	// Phases has medians over the rounds, from the scheduled start.
	Phases []Phase `json:"phases"`
	// ClientSteps has the distribution over the rounds of Timeline.StepMeans.
	ClientSteps []Distribution `json:"client_steps"`
}

// Distribution describes some durations.
type Distribution struct {
	Name  string  `json:"name"`
	Count int     `json:"count"`
	Mean  float64 `json:"mean_s"`
	P50   float64 `json:"p50_s"`
	P99   float64 `json:"p99_s"`
}

// Phase is one step that many members take in parallel.
type Phase struct {
	Name string `json:"name"`
	// Times is when half, 90% and all of the members had finished.
	Times [3]float64 `json:"times_s"`
	// LastMembers names the hospitals, shards or trustees that were last most often, by index, with their shares of the rounds.
	LastMembers string `json:"last_members"`
}

// Method describes the calls of one method, as the servers of one role measured them.
type Method struct {
	Name string  `json:"name"`
	Rate float64 `json:"calls_per_s"`
	Mean float64 `json:"mean_s"`
	// P99Bound is the upper bound of a histogram's bucket, or 0 if the p99 exceeds all.
	P99Bound float64 `json:"p99_bound_s"`
}

// Build reads no model of record.
func Build(definition *workload.Workload, record *history.History, timelines []Timeline) *Breakdown {
	built, firstIndex := &Breakdown{}, 0
	for _, group := range definition.ModelGroups {
		selected := slices.DeleteFunc(slices.Clone(timelines), func(timeline Timeline) bool {
			return timeline.ModelIndex < firstIndex || timeline.ModelIndex >= firstIndex+group.ModelCount
		})
		if firstIndex += group.ModelCount; len(selected) > 0 {
			built.Groups = append(built.Groups, buildGroup(group, selected))
		}
	}
	built.addRequests(record, timelines)
	built.addMetrics(record.Usage.Machines)
	built.addUsage(record.Usage.Machines)
	return built
}

// getQuantile returns the value of nearest rank, or 0 if sorted is empty.
func getQuantile(sorted []float64, quantile float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(math.Ceil(quantile*float64(len(sorted))))-1]
}

func describeValues[Item any](name string, items []Item, getValue func(Item) float64) Distribution {
	described, values := Distribution{Name: name, Count: len(items)}, make([]float64, len(items))
	for index, item := range items {
		values[index] = getValue(item)
		described.Mean += values[index] / float64(len(items))
	}
	slices.Sort(values)
	described.P50, described.P99 = getQuantile(values, 0.5), getQuantile(values, 0.99)
	return described
}

func formatLastMembers(countsByMember map[string]float64) string {
	const maxMemberCount = 3
	var totalCount float64
	for _, count := range countsByMember {
		totalCount += count
	}
	members := slices.SortedFunc(maps.Keys(countsByMember), func(a, b string) int {
		return cmp.Or(cmp.Compare(countsByMember[b], countsByMember[a]), cmp.Compare(a, b))
	})
	var texts []string
	for _, member := range members[:min(len(members), maxMemberCount)] {
		if count := countsByMember[member]; count > 0 {
			texts = append(texts, fmt.Sprintf("%s (%.0f%%)", member, 100*count/totalCount))
		}
	}
	return strings.Join(texts, ", ")
}

func buildGroup(group workload.ModelGroup, timelines []Timeline) Group {
	built := Group{
		Name: fmt.Sprintf("%d studies of %d patients, %d clients and %d parameters",
			group.ModelCount, group.CohortSize, group.ClientCount, group.ParameterCount),
		Durations: []Distribution{
			describeValues("The round", timelines, func(timeline Timeline) float64 { return timeline.Duration }),
			describeValues("Its longest training", timelines, func(timeline Timeline) float64 { return timeline.LongestTrainingDelay }),
		},
	}
	staged := slices.DeleteFunc(slices.Clone(timelines), func(timeline Timeline) bool { return timeline.Stages == nil })
	for index, name := range slices.Concat(history.StageNames, []string{"release, the reader's poll, and any earlier attempt"}) {
		built.Durations = append(built.Durations, describeValues(name, staged, func(timeline Timeline) float64 { return timeline.Stages[index] }))
	}
	for index, definition := range clientPhases {
		phase, lastCounts := Phase{Name: definition.name}, map[string]float64{}
		for position := range phase.Times {
			phase.Times[position] = describeValues("", timelines, func(timeline Timeline) float64 { return timeline.Phases[index].Times[position] }).P50
		}
		for _, timeline := range timelines {
			lastCounts[fmt.Sprint("hospital ", timeline.Phases[index].LastHospital)]++
		}
		phase.LastMembers = formatLastMembers(lastCounts)
		built.Phases = append(built.Phases, phase)
	}
	for index, name := range clientStepNames {
		built.ClientSteps = append(built.ClientSteps,
			describeValues(name, timelines, func(timeline Timeline) float64 { return timeline.StepMeans[index] }))
	}
	return built
}

func (built *Breakdown) addRequests(record *history.History, timelines []Timeline) {
	var announcementDelays, sendDelays, transactionDelays []float32
	for _, timeline := range timelines {
		announcementDelays, sendDelays = append(announcementDelays, timeline.AnnouncementDelays...), append(sendDelays, timeline.SendDelays...)
	}
	for index := range record.Transactions {
		if transaction := &record.Transactions[index]; !transaction.IsAbandoned {
			transactionDelays = append(transactionDelays, float32((transaction.FinishTime - transaction.ScheduledTime).Seconds()))
		}
	}
	convertDelay := func(seconds float32) float64 { return float64(seconds) }
	built.Requests = []Distribution{
		describeValues("The announcement", announcementDelays, convertDelay),
		describeValues("An upload", sendDelays, convertDelay),
		describeValues("A direct transaction", transactionDelays, convertDelay),
		describeValues("A successful budget read", record.Reads, func(read history.BudgetRead) float64 { return (read.EndTime - read.BeginTime).Seconds() }),
	}
}

func getRole(process history.Process) string {
	role, _, _ := strings.Cut(process.Name, "-")
	return role
}

// addMetrics adds the rates of each role's processes, so that machines with different intervals weigh alike.
func (built *Breakdown) addMetrics(machines []history.Machine) {
	rates, lastRatesByPhase := history.Counters{}, map[string]map[string]float64{}
	for _, machine := range machines {
		for _, process := range machine.Processes {
			for key, value := range process.Metrics {
				rate, fields := value/machine.Time.Seconds(), strings.Fields(key)
				if rates[getRole(process)+" "+key] += rate; fields[0] == metricFanOutLast {
					// Labels are in the order of their names.
					member, phase := fields[1], fields[2]
					if lastRatesByPhase[phase] == nil {
						lastRatesByPhase[phase] = map[string]float64{}
					}
					kind, _, _ := strings.Cut(phase, "_")
					lastRatesByPhase[phase][kind+" "+member] += rate
				}
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(rates)) {
		prefix, isCount := strings.CutSuffix(key, "count")
		fields, rate := strings.Fields(key), rates[key]
		switch role, metric := fields[0], fields[1]; {
		case !isCount || rate == 0:
		case metric == metricCalls:
			method := Method{Name: role + " " + fields[2], Rate: rate, Mean: rates[prefix+"sum"] / rate}
			for _, bound := range slices.Backward(monitoring.DurationBuckets) {
				if rates[prefix+formatBound(bound)] >= 0.99*rate {
					method.P99Bound = bound
				}
			}
			built.Methods = append(built.Methods, method)
		case metric == metricFanOut && fields[2] == "100":
			phase := Phase{Name: fields[3], LastMembers: formatLastMembers(lastRatesByPhase[fields[3]])}
			for position, percent := range []string{"50", "90", "100"} {
				phase.Times[position] = rates[strings.Join([]string{role, metric, percent, phase.Name, "sum"}, " ")] / rate
			}
			built.FanOuts = append(built.FanOuts, phase)
		}
	}
}
