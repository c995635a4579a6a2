package breakdown

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
)

// clientPhases are the events of a survivor. With isPerHospital, a hospital's event is that of its last client.
var clientPhases = []struct {
	name          string
	isPerHospital bool
	getTime       func(*history.Client) time.Duration
}{
	{"Clients: have the announcement", false, (*history.Client).GetJoinTime},
	{"Clients: admitted", false, (*history.Client).GetAdmissionTime},
	{"Clients: trained", false, func(client *history.Client) time.Duration { return client.UploadDueTime }},
	{"Clients: uploaded", false, (*history.Client).GetUploadTime},
	{"Hospitals or their relays: all delivered", true, func(client *history.Client) time.Duration { return client.ConfirmationTime }},
}

// clientStepNames divide a survivor's time from the scheduled start until the version is read. They match listClientEvents.
var clientStepNames = []string{
	"Waiting for the announcement", "Waiting for the model, the other joins and the reservation", "Training (simulated)",
	"Waiting for the generator's CPU", "Computing the upload", "Sending the upload", "Waiting for the relay to deliver it",
	"Waiting for uploads to close", "Waiting for the commit and the release",
}

// The indexes in clientStepNames of steps that have a use of their own.
const (
	stepAnnouncement = 0
	stepTraining     = 2
	stepSending      = 5
)

func listClientEvents(client *history.Client, closeTime, readTime time.Duration) []time.Duration {
	return []time.Duration{
		client.JoinTime, client.AdmissionTime, client.UploadDueTime, client.BuildStartTime, client.BuildEndTime, client.UploadTime,
		client.ConfirmationTime, closeTime, readTime,
	}
}

// Timeline summarizes one released round. Its times are in seconds, from the scheduled start.
type Timeline struct {
	ModelIndex                     int
	Duration, LongestTrainingDelay float64
	// Stages has those of history.StageNames, and then the rest of Duration. It is nil if the aggregator stated none.
	Stages []float64
	// Phases is in the order of clientPhases.
	Phases []Finish
	// StepMeans is in the order of clientStepNames, and of the 90% of the survivors that uploaded first.
	StepMeans []float64
	// AnnouncementDelays and SendDelays have one element for each survivor.
	AnnouncementDelays, SendDelays []float32
}

// Finish is when half, 90% and all of a phase's members had finished.
type Finish struct {
	Times        [3]float64
	LastHospital uint16
}

// ListTimelines returns the released rounds of the given models.
func ListTimelines(record *history.History, models []*population.Model) (timelines []Timeline) {
	for _, model := range models {
		modelRecord := &record.Models[model.Index]
		for index := range modelRecord.Attempts {
			attempt := &modelRecord.Attempts[index]
			var survivors []*history.Client
			for index := range attempt.Clients {
				if client := &attempt.Clients[index]; client.IsSurvivor && client.ConfirmationTime != 0 {
					survivors = append(survivors, client)
				}
			}
			if version := modelRecord.FindFirstRead(attempt.ID.Round); version != nil && attempt.IsCharged() && len(survivors) > 0 {
				timeline := buildTimeline(attempt, survivors, model.GetScheduledStart(attempt.RoundIndex), version.Time)
				timeline.ModelIndex = model.Index
				timelines = append(timelines, timeline)
			}
		}
	}
	return timelines
}

func buildTimeline(attempt *history.Attempt, survivors []*history.Client, start, readTime time.Duration) Timeline {
	timeline := Timeline{Duration: (readTime - start).Seconds(), StepMeans: make([]float64, len(clientStepNames))}
	closeTime, stageEnd := readTime, start
	for index, duration := range attempt.StageDurations {
		timeline.Stages, stageEnd = append(timeline.Stages, duration.Seconds()), stageEnd+duration
		if history.StageNames[index] == "upload" {
			closeTime = stageEnd
		}
	}
	if timeline.Stages != nil {
		timeline.Stages = append(timeline.Stages, (readTime - stageEnd).Seconds())
	}
	for _, phase := range clientPhases {
		slices.SortFunc(survivors, func(a, b *history.Client) int { return cmp.Compare(phase.getTime(a), phase.getTime(b)) })
		timesByMember := map[int]float64{}
		for member, client := range survivors {
			if phase.isPerHospital {
				member = int(client.Hospital)
			}
			timesByMember[member] = (phase.getTime(client) - start).Seconds()
		}
		times := slices.Sorted(maps.Values(timesByMember))
		timeline.Phases = append(timeline.Phases,
			Finish{[3]float64{getQuantile(times, 0.5), getQuantile(times, 0.9), getQuantile(times, 1)}, survivors[len(survivors)-1].Hospital})
	}
	slices.SortFunc(survivors, func(a, b *history.Client) int { return cmp.Compare(a.UploadTime, b.UploadTime) })
	countedCount := (9*len(survivors) + 9) / 10
	for rank, client := range survivors {
		steps, previous := make([]float64, len(clientStepNames)), start
		for index, instant := range listClientEvents(client, closeTime, readTime) {
			// Events of different machines can be out of order by their clocks' difference.
			instant = max(instant, previous)
			if steps[index], previous = (instant - previous).Seconds(), instant; rank < countedCount {
				timeline.StepMeans[index] += steps[index] / float64(countedCount)
			}
		}
		timeline.LongestTrainingDelay = max(timeline.LongestTrainingDelay, steps[stepTraining])
		timeline.AnnouncementDelays = append(timeline.AnnouncementDelays, float32(steps[stepAnnouncement]))
		timeline.SendDelays = append(timeline.SendDelays, float32(steps[stepSending]))
	}
	return timeline
}
