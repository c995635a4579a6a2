package researcher

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

const (
	watchPollInterval = 500 * time.Millisecond
	attemptPageLength = 1000
)

func (app *application) newStudyWatchCommand() *cobra.Command {
	var isOnce bool
	var firstRound uint64
	command := &cobra.Command{
		Use:   "watch NAME",
		Short: "Follow a study's rounds, with the reason for each failed attempt",
		Long: `Print each attempt of a study as it ends, with the reason if it released no model. With --json each
line is one object. Researchers see no counts of patients or clients. They see the fraction of the cohort that is
denied for lack of allowance, in steps of 5%, whenever it changes.

The command ends when the study does: with exit code 0 if it is complete, and 1 if it is paused or stopped.`,
		Example: `  pomona study watch heart
  pomona study watch heart --from-round 100 --once --json`,
		Args: common.RequireArguments("NAME"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			watcher := &studyWatcher{
				app: app, session: session, name: arguments[0], nextRound: firstRound, printedDenial: newDenial(studyspec.DeniedPercentStep, true).deniedText,
			}
			for hasConnected := false; ; hasConnected = true {
				study, err := watcher.printNewEvents(ctx)
				switch {
				case hasConnected && client.IsRetryable(err) && ctx.Err() == nil:
					slog.Warn("ledger is unavailable; retrying", "error", common.FormatError(err))
				case err != nil || isOnce:
					return err
				case study.GetReleasePending() || isWaitingInQueue(study):
				case study.GetState() == pomonav1.StudyState_STUDY_STATE_COMPLETE:
					return nil
				case study.GetState() != pomonav1.StudyState_STUDY_STATE_RUNNING:
					return fmt.Errorf("study %q is %s", watcher.name, watcher.printedState)
				}
				if err := transport.Sleep(ctx, watchPollInterval); err != nil {
					return err
				}
			}
		}),
	}
	command.Flags().BoolVar(&isOnce, "once", false, "print the attempts so far, and exit with code 0")
	command.Flags().Uint64Var(&firstRound, "from-round", 1, "first `ROUND` to print")
	return command
}

type studyWatcher struct {
	app     *application
	session *common.Session
	name    string
	// nextRound and nextAttempt identify the first attempt that is not yet printed.
	nextRound    uint64
	nextAttempt  uint32
	printedState string
	// waitsForAggregator is the printed value of studyResult.WaitsForAggregator.
	waitsForAggregator bool
	// printedDenial starts at the first step, which needs no line of its own.
	printedDenial string
	// hasPrintedNote limits the note on reading an evaluation to the first one.
	hasPrintedNote bool
}

type attemptEvent struct {
	Event       string            `json:"event"`
	OpenTime    time.Time         `json:"open_time,omitzero"`
	Round       uint64            `json:"round"`
	Attempt     uint32            `json:"attempt"`
	State       string            `json:"state"`
	Reason      string            `json:"reason,omitempty"`
	Detail      string            `json:"detail,omitempty"`
	ModelSHA256 string            `json:"model_sha256,omitempty"`
	Evaluation  *evaluationResult `json:"evaluation,omitempty"`
	// attemptCounts is nil if the attempt had no roster, or if the caller may not see it.
	*attemptCounts
}

type attemptCounts struct {
	AdmittedCount uint64 `json:"admitted_count"`
	DeniedCount   uint64 `json:"denied_count"`
	ChargedCount  uint64 `json:"charged_count"`
	ClientCount   uint32 `json:"client_count"`
	SurvivorCount uint32 `json:"survivor_count"`
}

// printNewEvents prints the attempts that have ended since the last call, and a change of state. It
// reads the study first, so every attempt of a study that it reports as ended has been printed.
func (watcher *studyWatcher) printNewEvents(ctx context.Context) (*pomonav1.Study, error) {
	response, err := watcher.session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: watcher.name})
	if err != nil {
		return nil, err
	}
	study, err := newStudyResult(response.GetStudy())
	if err != nil {
		return nil, err
	}
	if err := watcher.printEndedAttempts(ctx, study.RoundCount); err != nil {
		return nil, err
	}
	deniedText, hasWaitChanged := study.deniedText, study.WaitsForAggregator != watcher.waitsForAggregator
	watcher.waitsForAggregator = study.WaitsForAggregator
	if state := study.formatState(); state != watcher.printedState || hasWaitChanged || deniedText != "" && deniedText != watcher.printedDenial {
		watcher.printedState, watcher.printedDenial = state, cmp.Or(deniedText, watcher.printedDenial)
		study.addQueueEntry(ctx, watcher.session)
		if study.studyEpsilons, err = computeStudyEpsilons(response.GetStudy(), study.spec); err != nil {
			return nil, err
		}
		event := struct {
			Event string `json:"event"`
			studyResult
		}{"study", study}
		line := fmt.Sprintf("Study %s has %d of %d rounds, and is %s.",
			study.Name, study.ChargedRoundCount, study.RoundCount, state)
		if wait := study.formatWait(); wait != "" {
			line += " It waits for " + wait + "."
		}
		if study.QueuePosition > 0 {
			line += " Its expected start is " + study.FormatStart() + "."
		}
		if advice := study.formatAdvice(); advice != "" {
			line += "\n" + advice
		}
		if deniedText != "" {
			line = "Denied for lack of allowance: " + deniedText + ".\n" + line
		}
		if study.ChargedRoundCount > 0 {
			line = "Study epsilon: " + study.formatValues() + ".\n" + line
		}
		err = watcher.printEvent(event, line)
	}
	return response.GetStudy(), err
}

func (watcher *studyWatcher) printEndedAttempts(ctx context.Context, roundCount uint64) error {
	for {
		response, err := watcher.session.ListAttempts(ctx, &pomonav1.ListAttemptsRequest{
			Study: watcher.name, FirstRound: watcher.nextRound, FirstAttempt: watcher.nextAttempt, Limit: attemptPageLength,
		})
		if err != nil {
			return err
		}
		for _, outcome := range response.GetAttempts() {
			switch outcome.GetState() {
			case pomonav1.OutcomeState_OUTCOME_STATE_OPEN,
				pomonav1.OutcomeState_OUTCOME_STATE_RESERVED,
				pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED:
				return nil
			}
			event := newAttemptEvent(outcome)
			if err := watcher.printEvent(event, event.formatLine(roundCount)); err != nil {
				return err
			}
			if event.Evaluation != nil && !watcher.app.IsJSON && !watcher.hasPrintedNote {
				watcher.hasPrintedNote = true
				if err := watcher.printEvent(nil, event.Evaluation.formatNote()); err != nil {
					return err
				}
			}
			watcher.nextRound, watcher.nextAttempt = event.Round, event.Attempt+1
		}
		if len(response.GetAttempts()) < attemptPageLength {
			return nil
		}
	}
}

func (watcher *studyWatcher) printEvent(event any, line string) error {
	if watcher.app.IsJSON {
		return json.NewEncoder(watcher.app.Stdout).Encode(event)
	}
	_, err := fmt.Fprintln(watcher.app.Stdout, line)
	return err
}

func newAttemptEvent(outcome *pomonav1.Outcome) attemptEvent {
	event := attemptEvent{
		Event: "attempt", Round: outcome.GetAttempt().GetRound(), Attempt: outcome.GetAttempt().GetAttempt(),
		State: common.FormatOutcomeState(outcome.GetState()), Reason: outcome.GetReason(), Detail: outcome.GetDetail(),
		ModelSHA256: hex.EncodeToString(outcome.GetModelSha256()), Evaluation: newEvaluationResult(outcome.GetEvaluation()),
	}
	// A round that a restore has skipped has no time.
	if openTime := outcome.GetOpenTimeUnixMs(); openTime != 0 {
		event.OpenTime = time.UnixMilli(openTime)
	}
	if outcome.GetNamedCount() > 0 || outcome.GetRosterClientCount() > 0 {
		event.attemptCounts = &attemptCounts{
			outcome.GetAdmittedCount(), outcome.GetNamedCount() - outcome.GetAdmittedCount(), outcome.GetChargedCount(),
			outcome.GetRosterClientCount(), outcome.GetSurvivorCount(),
		}
	}
	return event
}

func (event attemptEvent) formatLine(roundCount uint64) string {
	timeText := "(time unknown)"
	if !event.OpenTime.IsZero() {
		timeText = event.OpenTime.Format(time.DateTime)
	}
	line := fmt.Sprintf("%-19s  round %d/%d attempt %d: ", timeText, event.Round, roundCount, event.Attempt)
	if event.ModelSHA256 == "" {
		return line + event.State + ": " + event.formatReason()
	}
	line += fmt.Sprintf("released version %d", event.Round)
	if event.Reason != "" {
		line += "; " + event.formatReason()
	}
	if event.Evaluation != nil {
		line += "; " + event.Evaluation.formatMetrics()
	}
	if event.attemptCounts != nil {
		line += fmt.Sprintf("; %s charged, %d denied; %d of %d clients",
			common.FormatCount(event.ChargedCount, "patient"), event.DeniedCount, event.SurvivorCount, event.ClientCount)
	}
	return line
}

func (event attemptEvent) formatReason() string {
	if event.Detail == "" {
		return event.Reason
	}
	return event.Reason + " (" + event.Detail + ")"
}
