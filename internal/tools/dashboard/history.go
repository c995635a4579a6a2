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
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

const (
	// retainedAttemptCount is kept for each study that has not ended: half an hour of 30 s rounds.
	retainedAttemptCount = 60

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
	latestRelease *pomonav1.Outcome
	// searchedVersion is the latest version whose attempt the ledger did not have.
	searchedVersion      uint64
	reservedCostsByOrder map[uint32]uint64
	cohort               cohortScan
	progress             progress
	spendBound           spendBound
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

func (history *history) hasEnded() bool {
	state := history.study.GetState()
	return state == pomonav1.StudyState_STUDY_STATE_STOPPED || state == pomonav1.StudyState_STUDY_STATE_COMPLETE
}

// findFirstUnendedAttempt returns the attempt of study that is in progress, or that opens next.
func findFirstUnendedAttempt(study *pomonav1.Study) attemptID {
	end := attemptID{study.GetCurrentRound(), max(study.GetLatestAttempt(), 1)}
	if study.GetLatestAttempt() > 0 && study.GetUndecidedState() == pomonav1.OutcomeState_OUTCOME_STATE_UNSPECIFIED &&
		!study.GetReleasePending() {
		end.attempt++
	}
	return end
}

func isAttemptEnded(outcome *pomonav1.Outcome) bool {
	state := outcome.GetState()
	return state != stateOpen && state != stateReserved && state != stateCharged
}

// getFirstRetainedRound keeps only the rounds from the last model on of a study that has ended, because such studies
// accumulate for as long as the ledger exists.
func (history *history) getFirstRetainedRound() uint64 {
	if history.hasEnded() {
		return max(history.study.GetLatestVersion(), 1)
	}
	round := history.study.GetCurrentRound()
	return max(round-min(round, retainedAttemptCount), 1)
}

// findUnreadAttempts returns the half-open range of the attempts to retain that have ended and are not read yet.
func (history *history) findUnreadAttempts() (first, end attemptID, hasAny bool) {
	first, end = attemptID{history.getFirstRetainedRound(), 1}, findFirstUnendedAttempt(history.study)
	if end.attempt > retainedAttemptCount {
		first = attemptID{end.round, end.attempt - retainedAttemptCount}
	}
	if first.isBefore(history.next) {
		first = history.next
	}
	return first, end, !history.isHidden && first.isBefore(end)
}

// fetchAttempts calls the ledger only if an attempt has ended since its previous call.
func (history *history) fetchAttempts(ctx context.Context, ledger pomonav1connect.LedgerServiceClient) error {
	first, end, hasAny := history.findUnreadAttempts()
	if !hasAny {
		return nil
	}
	response, err := ledger.ListAttempts(
		ctx,
		&pomonav1.ListAttemptsRequest{
			Study:        history.study.GetName(),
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
		if !isAttemptEnded(outcome) {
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
	return nil
}

// discardOldAttempts bounds outcomes by retainedAttemptCount and getFirstRetainedRound.
func (history *history) discardOldAttempts() {
	history.outcomes = slices.Delete(history.outcomes, 0, max(0, len(history.outcomes)-retainedAttemptCount))
	history.outcomes = slices.DeleteFunc(history.outcomes, func(outcome *pomonav1.Outcome) bool {
		return outcome.GetAttempt().GetRound() < history.getFirstRetainedRound()
	})
}

func (history *history) lacksLatestRelease() bool {
	return !history.isHidden && history.searchedVersion < history.study.GetLatestVersion() &&
		history.latestRelease.GetAttempt().GetRound() < history.study.GetLatestVersion()
}

// fetchLatestRelease finds the attempt of the latest version, if so many refusals have followed it that
// fetchAttempts skipped it.
func (history *history) fetchLatestRelease(ctx context.Context, ledger pomonav1connect.LedgerServiceClient) error {
	version := history.study.GetLatestVersion()
	for firstAttempt := uint32(1); history.lacksLatestRelease(); {
		response, err := ledger.ListAttempts(ctx, &pomonav1.ListAttemptsRequest{
			Study: history.study.GetName(), FirstRound: version, FirstAttempt: firstAttempt, Limit: retainedAttemptCount,
		})
		if err != nil {
			return err
		}
		if len(response.GetAttempts()) == 0 {
			history.searchedVersion = version
		}
		for _, outcome := range response.GetAttempts() {
			if outcome.GetAttempt().GetRound() != version {
				history.searchedVersion = version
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
		Name: study.GetName(), Owner: study.GetOwner(), Project: study.GetProject(), Aggregator: study.GetAggregatorName(),
		Stage: getStage(study), Reason: study.GetStateReason(), Attempt: study.GetLatestAttempt(),
		ChargedRoundCount: health.CountChargedRounds(study), RoundCount: history.spec.GetRoundCount(),
		RefusalCount: len(history.outcomes) - len(history.listReleased()), DeniedPercent: study.GetDeniedPercent(),
	}
	if history.hasEnded() {
		// Too few of its attempts are retained for a count.
		row.RefusalCount = 0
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
	case study.GetStateReason() == decision.QueuedReason:
		return "queued"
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

// listRefusals returns those of the studies that have not ended, the newest first.
func listRefusals(histories []*history) []refusalRow {
	rows := []refusalRow{}
	for _, history := range histories {
		if !history.hasEnded() {
			rows = append(rows, history.groupRefusals()...)
		}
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
