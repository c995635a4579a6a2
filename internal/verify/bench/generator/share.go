package generator

import (
	"context"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// survivorPollFraction is the part of a period between two polls of pollSurvivors.
const survivorPollFraction = 0.05

// Share is one generator's part of a run. It has either the readers and the direct transactions, or
// the clients of some hospitals in some models. A nil Share has all of them.
type Share struct {
	// ClientsFinished is set only for the share of the readers, which poll until it is closed.
	ClientsFinished <-chan struct{}
	// HasModel and HasHospital are indexed by model and hospital index.
	HasModel, HasHospital []bool
	// DownloadedModels has the indexes of the models whose versions this share downloads. The readers
	// download none, because one machine cannot receive every version within its retention.
	DownloadedModels []int
}

func (share *Share) hasReaders() bool { return share == nil || share.ClientsFinished != nil }

func (share *Share) hasClients() bool { return share == nil || share.ClientsFinished == nil }

func (share *Share) hasModel(index int) bool { return share.hasReaders() || share.HasModel[index] }

func (share *Share) hasDownloads(modelIndex int) bool {
	return share == nil || slices.Contains(share.DownloadedModels, modelIndex)
}

func (share *Share) hasHospital(index uint16) bool {
	return share == nil || share.hasClients() && share.HasHospital[index]
}

// countOwnClients counts the names, each "hospital/name", that are not of another share's hospital.
func (share *Share) countOwnClients(names map[string]bool) (count int) {
	if share == nil {
		return len(names)
	}
	isOther := map[string]bool{}
	for index, isOwn := range share.HasHospital {
		isOther[identity.FormatHospitalName(index)] = !isOwn
	}
	for name := range names {
		if hospital, _, _ := strings.Cut(name, "/"); !isOther[hospital] {
			count++
		}
	}
	return count
}

// pollSurvivors resolves an attempt for a share without readers. It starts once the round's uploads
// have closed, so that it adds about two requests a round to the workload.
func (round *round) pollSurvivors(ctx context.Context, attempt *attempt) {
	generator, interval := round.generator, round.GetPeriodFraction(survivorPollFraction)
	_ = generator.sleepUntil(ctx, round.start+round.GetPeriodFraction(workload.UploadFraction)) // The loop tests ctx.
	for transport.Sleep(ctx, interval) == nil {
		outcomes, err := round.readAttempts(ctx, attempt.id)
		if err == nil && len(outcomes) > 0 && convertAttemptID(outcomes[0].GetAttempt()) == attempt.id &&
			outcomes[0].GetState() == pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED {
			var survivors []string
			survivors, err = round.readVersion(ctx, &history.Version{Number: attempt.id.Round}, false)
			if err == nil {
				attempt.recordSurvivors(survivors)
			} else if isNotFound(err) {
				attempt.abandonSurvivors()
			}
		}
		generator.countError("read the survivors", err)
		select {
		case <-attempt.resolved:
			return
		default:
		}
	}
}

// GetRecentContributors returns some positions of the latest released round of this share.
func (generator *Generator) GetRecentContributors() []uint32 {
	if positions := generator.recentContributors.Load(); positions != nil {
		return *positions
	}
	return nil
}

// SetRecentContributors gives the budget readers the GetRecentContributors of another share.
func (generator *Generator) SetRecentContributors(positions []uint32) {
	if len(positions) > 0 {
		generator.recentContributors.Store(&positions)
	}
}
