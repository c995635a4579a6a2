package dashboard

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

const (
	// retainedAttemptCount is kept for each study: half an hour of 30 s rounds.
	retainedAttemptCount = 60
	maxOverheadPoints    = 60
	// minRoundsPerPoint keeps a point's median and 99th percentile apart.
	minRoundsPerPoint = 5

	stateOpen     = pomonav1.OutcomeState_OUTCOME_STATE_OPEN
	stateReserved = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED
	stateCharged  = pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED
	stateReleased = pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED
)

// attemptID orders a study's attempts.
type attemptID struct {
	round   uint64
	attempt uint32
}

func (id attemptID) isBefore(other attemptID) bool {
	return cmp.Or(cmp.Compare(id.round, other.round), cmp.Compare(id.attempt, other.attempt)) < 0
}

// history is one study and its latest ended attempts.
type history struct {
	study *pomonav1.Study
	spec  *studyspec.Spec
	// outcomes are oldest first. Every attempt before next has ended, and was read or skipped.
	outcomes []*pomonav1.Outcome
	next     attemptID
	// isHidden is true once the ledger has denied the viewer this study's attempts.
	isHidden bool
	// latestRelease is the latest attempt that released a model, or nil. It may be older than all of outcomes.
	latestRelease        *pomonav1.Outcome
	reservedCostsByOrder map[uint32]uint64
	cohort               cohortScan
}

func newHistory(study *pomonav1.Study) *history {
	// The ledger has validated the specification. A malformed one leaves its fields at zero.
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{}}
	_ = proto.Unmarshal(study.GetSpec(), spec.StudySpec)
	return &history{spec: spec, reservedCostsByOrder: map[uint32]uint64{}}
}

// isContinuedBy is false if a restore has lost rounds of the history, or the whole study, whose name is then free again.
func (history *history) isContinuedBy(study *pomonav1.Study) bool {
	previous := history.study
	return bytes.Equal(study.GetSpec(), previous.GetSpec()) && study.GetOwner() == previous.GetOwner() &&
		study.GetCurrentRound() >= previous.GetCurrentRound() && study.GetLatestVersion() >= previous.GetLatestVersion()
}

func (history *history) isRunning() bool {
	return history.study.GetState() == pomonav1.StudyState_STUDY_STATE_RUNNING
}

// fetchAttempts calls the ledger only if an attempt has ended since its previous call.
func (history *history) fetchAttempts(ctx context.Context, ledger pomonav1connect.LedgerServiceClient) error {
	study := history.study
	end := attemptID{study.GetCurrentRound(), max(study.GetLatestAttempt(), 1)}
	if study.GetLatestAttempt() > 0 && study.GetUndecidedState() == pomonav1.OutcomeState_OUTCOME_STATE_UNSPECIFIED &&
		!study.GetReleasePending() {
		end.attempt++
	}
	first := attemptID{end.round - min(end.round, retainedAttemptCount), 1}
	if end.attempt > retainedAttemptCount {
		first = attemptID{end.round, end.attempt - retainedAttemptCount}
	}
	if first.isBefore(history.next) {
		first = history.next
	}
	if history.isHidden || !first.isBefore(end) {
		return nil
	}
	response, err := ledger.ListAttempts(
		ctx,
		&pomonav1.ListAttemptsRequest{
			Study:        study.GetName(),
			FirstRound:   first.round,
			FirstAttempt: first.attempt,
			Limit:        2 * retainedAttemptCount,
		},
	)
	if history.isHidden = connect.CodeOf(err) == connect.CodePermissionDenied; history.isHidden {
		return nil
	} else if err != nil {
		return err
	}
	history.next = first
	for _, outcome := range response.GetAttempts() {
		if state := outcome.GetState(); state == stateOpen || state == stateReserved || state == stateCharged {
			break
		}
		if outcome.Certificate = nil; outcome.GetState() == stateReleased {
			history.latestRelease = outcome
		}
		history.outcomes = append(history.outcomes, outcome)
		history.next = attemptID{outcome.GetAttempt().GetRound(), outcome.GetAttempt().GetAttempt() + 1}
	}
	if len(response.GetAttempts()) < 2*retainedAttemptCount && history.next.isBefore(end) {
		history.next = end
	}
	history.outcomes = slices.Delete(history.outcomes, 0, max(0, len(history.outcomes)-retainedAttemptCount))
	return nil
}

// fetchLatestRelease finds the attempt of the latest version, if so many refusals have followed it that
// fetchAttempts skipped it.
func (history *history) fetchLatestRelease(ctx context.Context, ledger pomonav1connect.LedgerServiceClient) error {
	version := history.study.GetLatestVersion()
	for firstAttempt := uint32(1); !history.isHidden && history.latestRelease.GetAttempt().GetRound() < version; {
		response, err := ledger.ListAttempts(ctx, &pomonav1.ListAttemptsRequest{
			Study: history.study.GetName(), FirstRound: version, FirstAttempt: firstAttempt, Limit: retainedAttemptCount,
		})
		if err != nil || len(response.GetAttempts()) == 0 {
			return err
		}
		for _, outcome := range response.GetAttempts() {
			if outcome.GetAttempt().GetRound() != version {
				return nil
			}
			if firstAttempt = outcome.GetAttempt().GetAttempt() + 1; outcome.GetState() == stateReleased {
				history.latestRelease = outcome
			}
		}
	}
	return nil
}

func (history *history) listReleased() []*pomonav1.Outcome {
	return slices.DeleteFunc(slices.Clone(history.outcomes),
		func(outcome *pomonav1.Outcome) bool { return outcome.GetState() != stateReleased })
}

func (history *history) buildRow() studyRow {
	study := history.study
	row := studyRow{
		Name: study.GetName(), Owner: study.GetOwner(), Aggregator: study.GetAggregatorName(),
		Stage: getStage(study), Reason: study.GetStateReason(), Attempt: study.GetLatestAttempt(),
		ChargedRoundCount: health.CountChargedRounds(study), RoundCount: history.spec.GetRoundCount(),
		RefusalCount: len(history.outcomes) - len(history.listReleased()),
	}
	if latest := history.latestRelease; latest != nil {
		durationMs := sumDurationMs(latest.GetTimings())
		row.ChargedCount, row.ModelTimeUnixMs = latest.GetChargedCount(), latest.GetOpenTimeUnixMs()+int64(durationMs)
		if latest.GetTimings() != nil {
			row.DurationMs, row.OverheadMs = &durationMs, new(sumOverheadMs(latest.GetTimings()))
		}
	}
	return row
}

// getStage names what the ledger knows of the current round. To the ledger, reserving is the end of
// "join", and preparing and committing are the end of "upload".
func getStage(study *pomonav1.Study) string {
	switch {
	case study.GetReleasePending():
		return "unmask"
	case study.GetState() != pomonav1.StudyState_STUDY_STATE_RUNNING:
		return health.FormatEnum(study.GetState(), "STUDY_STATE_")
	case study.GetUndecidedState() == stateOpen:
		return "join"
	case study.GetUndecidedState() == stateReserved:
		return "upload"
	case study.GetAggregatorName() == "":
		return "unassigned"
	default:
		return "waiting"
	}
}

// refusalRow counts a study's retained attempts that ended without a model, in one state and for one reason.
type refusalRow struct {
	Study  string `json:"study"`
	State  string `json:"state"`
	Reason string `json:"reason"`
	Count  int    `json:"count"`
	// These are of the latest of those attempts.
	TimeUnixMs int64  `json:"time_unix_ms"`
	Round      uint64 `json:"round"`
	Attempt    uint32 `json:"attempt"`
	Detail     string `json:"detail,omitempty"`
}

// listRefusals returns the newest first.
func listRefusals(histories []*history) []refusalRow {
	rows := []refusalRow{}
	for _, history := range histories {
		rows = append(rows, history.groupRefusals()...)
	}
	slices.SortStableFunc(rows, func(a, b refusalRow) int { return cmp.Compare(b.TimeUnixMs, a.TimeUnixMs) })
	return rows
}

func (history *history) groupRefusals() (rows []refusalRow) {
	for _, outcome := range slices.Backward(history.outcomes) {
		if outcome.GetState() == stateReleased {
			continue
		}
		id, reason := outcome.GetAttempt(), outcome.GetReason()
		state := health.FormatEnum(outcome.GetState(), "OUTCOME_STATE_")
		index := slices.IndexFunc(rows, func(row refusalRow) bool { return row.State == state && row.Reason == reason })
		if index >= 0 {
			rows[index].Count++
			continue
		}
		rows = append(rows, refusalRow{
			Study: id.GetStudy(), State: state, Reason: reason, Count: 1, TimeUnixMs: outcome.GetOpenTimeUnixMs(),
			Round: id.GetRound(), Attempt: id.GetAttempt(), Detail: outcome.GetDetail(),
		})
	}
	return rows
}

// overhead describes the retained rounds that have timings.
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
			if outcome.GetTimings() != nil {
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
