package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// A round is required only if at least these many of its clients would complete.
const (
	minCompletingCount        = 8
	minCompletingPercent      = 75
	minOtherCompletingPercent = 70 // of those outside the largest hospital
)

// Round is the result of one scheduled start.
type Round struct {
	ModelIndex, RoundIndex int
	Start, Deadline        time.Duration
	// IsRequired ignores, until BuildFromParts, whether a named patient was eligible.
	IsRequired bool
	// ReadableTime, Overhead and PatientCount are zero unless a version was released.
	ReadableTime, Overhead time.Duration
	PatientCount           uint64
	// OmittedCount counts the clients that had their upload ready before the deadline, and are not among the SurvivorCount.
	SurvivorCount, OmittedCount int
	ReplayCount                 int
	// JoinSeconds has, for each client of the first attempt that any joined, the time from Start until
	// it sent the last try of its join.
	JoinSeconds []float64
	Description string
}

// IsOnTime reports whether the version was readable within one period of the scheduled start.
func (round Round) IsOnTime() bool {
	return round.ReadableTime != 0 && round.ReadableTime <= round.Deadline
}

// ListRounds returns the rounds of the given models.
func ListRounds(definition *workload.Workload, record *history.History, models []*population.Model) (rounds []Round) {
	for _, model := range models {
		modelRecord := &record.Models[model.Index]
		attempts := map[int][]*history.Attempt{}
		for index := range modelRecord.Attempts {
			attempt := &modelRecord.Attempts[index]
			attempts[attempt.RoundIndex] = append(attempts[attempt.RoundIndex], attempt)
		}
		for roundIndex := range model.RoundCount {
			result := Round{
				ModelIndex: model.Index,
				RoundIndex: roundIndex,
				Start:      model.GetScheduledStart(roundIndex),
				Deadline:   model.GetScheduledStart(roundIndex + 1),
			}
			result.IsRequired = hasEnoughClients(definition, record.Faults, model, roundIndex)
			var outcomes []string
			for position, attempt := range attempts[roundIndex] {
				if result.JoinSeconds == nil {
					for index := range attempt.Clients {
						result.JoinSeconds = append(result.JoinSeconds, (attempt.Clients[index].LastJoinTime - result.Start).Seconds())
					}
				}
				result.ReplayCount += attempt.ReplayCount
				outcomes = append(outcomes, strings.TrimSpace(fmt.Sprintf("%d joins, %v at %.2f s %s",
					len(attempt.Clients), attempt.Final.State, attempt.DecisionTime.Seconds(), attempt.Final.Reason)))
				if version := modelRecord.FindFirstRead(attempt.ID.Round); version != nil && attempt.IsCharged() {
					result.ReadableTime, result.PatientCount = version.Time, attempt.Contributed.GetCardinality()
					result.Overhead = computeOverhead(model, attempt, position > 0, version.Time)
					result.SurvivorCount, result.OmittedCount = countSurvivors(attempt)
				}
			}
			result.Description = fmt.Sprintf("model %d at %.2f s: readable at %.2f s; attempts %q",
				model.Index, result.Start.Seconds(), result.ReadableTime.Seconds(), outcomes)
			rounds = append(rounds, result)
		}
	}
	return rounds
}

// hasEnoughClients reports whether enough clients would upload in time if the service took no time.
func hasEnoughClients(definition *workload.Workload, faults []history.Fault, model *population.Model, roundIndex int) bool {
	plans, start := model.PlanRound(roundIndex), model.GetScheduledStart(roundIndex)
	joinClose, uploadClose := start+model.GetPeriodFraction(workload.JoinFraction), start+model.GetPeriodFraction(workload.UploadFraction)
	admissionTime, largestHospital := start, model.Clients[0].Hospital
	for number, client := range model.Clients {
		if plans[number].Dropout == population.DropBeforeJoin ||
			history.IsHospitalFaulty(definition, faults, client.Hospital, start, start) {
			admissionTime = joinClose
		}
		if model.GetHospitalClientCount(client.Hospital) > model.GetHospitalClientCount(largestHospital) {
			largestHospital = client.Hospital
		}
	}
	var completingCount, otherCompletingCount int
	for number, client := range model.Clients {
		uploadTime := admissionTime + plans[number].TrainingDelay
		if plans[number].Dropout >= population.DropAfterUpload && uploadTime < uploadClose &&
			!history.IsHospitalFaulty(definition, faults, client.Hospital, start, uploadTime) {
			completingCount++
			if client.Hospital != largestHospital {
				otherCompletingCount++
			}
		}
	}
	otherCount := len(plans) - model.GetHospitalClientCount(largestHospital)
	return completingCount >= minCompletingCount && 100*completingCount >= minCompletingPercent*len(plans) &&
		100*otherCompletingCount >= minOtherCompletingPercent*otherCount
}

func countSurvivors(attempt *history.Attempt) (survivorCount, omittedCount int) {
	for index := range attempt.Clients {
		switch client := &attempt.Clients[index]; {
		case client.IsSurvivor:
			survivorCount++
		case client.Upload > history.UploadTruncated && client.BuildEndTime < attempt.UploadDeadline:
			omittedCount++
		}
	}
	return survivorCount, omittedCount
}

// computeOverhead returns the part of a round's duration that was not spent waiting for clients.
func computeOverhead(model *population.Model, attempt *history.Attempt, isRetry bool, readableTime time.Duration) time.Duration {
	start := model.GetScheduledStart(attempt.RoundIndex)
	_, lastAdmission := attempt.GetTimeRange((*history.Client).GetAdmissionTime)
	admissionOverhead := lastAdmission - start
	if len(attempt.Clients) < len(model.Clients) {
		admissionOverhead = max(0, admissionOverhead-model.GetPeriodFraction(workload.JoinFraction))
	}
	uploadClose := start + model.GetPeriodFraction(workload.UploadFraction)
	if isRetry {
		uploadClose = attempt.UploadDeadline
	}
	_, lastWait := attempt.GetTimeRange((*history.Client).GetUploadTime)
	isAnyMissing := false
	for index := range attempt.Clients {
		if client := &attempt.Clients[index]; client.AdmissionTime != 0 && !client.IsSurvivor {
			isAnyMissing, lastWait = true, max(lastWait, client.OverdueTime)
		}
	}
	if !isAnyMissing || readableTime < uploadClose {
		uploadClose = min(uploadClose, lastWait, readableTime)
	}
	return admissionOverhead + readableTime - uploadClose
}
