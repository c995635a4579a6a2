package daemon

import (
	"context"
	"errors"
	"log/slog"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/table"
)

// tableLoadSlots bounds the tables in memory. A study keeps only a few bytes for each patient and statistic.
var tableLoadSlots = make(chan struct{}, 2)

// runStatistics takes part in an approved statistics study, without a program. It always returns an error, which says why it stopped.
func (daemon *daemon) runStatistics(ctx context.Context, approved approval.Record, spec *studyspec.Spec, load *loadSchedule) error {
	study, err := daemon.agent.OpenStudy(ctx, client.Approval{Study: approved.Study, SpecHash: approved.Hash})
	if err != nil {
		return err
	}
	defer study.Close()
	for {
		if err := daemon.contributeTable(ctx, approved, study, spec, load); ctx.Err() != nil || !errors.Is(err, errSessionClosed) {
			return err
		}
	}
}

// contributeTable joins attempts with one version of the table. It returns errSessionClosed when there is another.
func (daemon *daemon) contributeTable(
	ctx context.Context, approved approval.Record, study *client.Study, spec *studyspec.Spec, load *loadSchedule,
) error {
	state, err := daemon.checkTable(study.GetSpec())
	if err != nil {
		return err
	}
	logger := slog.With("study", approved.Study)
	cohort, err := daemon.loadCohort(ctx, spec, state.registration, load, logger)
	if err != nil {
		return err
	}

	// As the end of a program's session does, this stops the next attempt, and not one that has admitted patients.
	tableCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	if daemon.watchTable(tableCtx, state, cancel); tableCtx.Err() != nil {
		return errSessionClosed
	}
	started := &participant{
		approvals: daemon.approvals, approved: approved, study: study, ledger: daemon.ledger, cohort: cohort, board: &daemon.board,
		logger: logger, sessionCtx: tableCtx, placeholders: newPlaceholderTable(),
		requests: make(chan struct{}), stopped: make(chan struct{}),
	}
	// No program has to ask for an attempt.
	close(started.requests)
	if err := daemon.startParticipant(ctx, started); err != nil {
		return err
	}
	<-started.stopped
	return started.result
}

// loadCohort needs every shard, because a result that lacks one's patients looks like any other.
func (daemon *daemon) loadCohort(
	ctx context.Context, spec *studyspec.Spec, registration table.Registration, load *loadSchedule, logger *slog.Logger,
) (*client.Cohort, error) {
	load.start(scaleLoadTime(registration.GetLoadTime(), spec))
	tokens, values, err := daemon.reduceTable(ctx, spec, registration)
	if err != nil {
		return nil, err
	}
	if err := load.waitForEnd(ctx, logger); err != nil {
		return nil, err
	}
	patients, err := daemon.ledger.ResolveTokens(ctx, tokens)
	if err != nil {
		return nil, explainLookupError(registration.Name, err)
	}
	return agent.NewCohort(spec.Hash, values, patients)
}

// reduceTable does all the work that depends on the records. A patient's number in the cohort is the index of their token.
func (daemon *daemon) reduceTable(
	ctx context.Context, spec *studyspec.Spec, registration table.Registration,
) ([]client.Token, *statistics.Cohort, error) {
	select {
	case tableLoadSlots <- struct{}{}:
		defer func() { <-tableLoadSlots }()
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	rows, err := registration.ReadColumns(spec.GetData().GetColumns(), daemon.tokenEncoding)
	if err != nil {
		return nil, nil, err
	}
	values, err := spec.StatisticsLayout.NewCohort(&rows.Frame, rows.PatientOfRow, len(rows.Tokens))
	return rows.Tokens, values, err
}
