package dashboard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

const (
	snapshotLifetime = time.Second
	// statusTimeout bounds the first step. It exceeds the ledger's own timeouts on servers that do not answer.
	statusTimeout = 6 * time.Second
	// stepTimeout bounds each of a snapshot's later steps: attempts, policies, histograms and cohorts.
	stepTimeout = 3 * time.Second
	// maxParallelCallCount bounds the calls of one step.
	maxParallelCallCount = 16
)

// snapshot is everything on the page. A section is nil if the viewer may not see it, or if it failed.
type snapshot struct {
	Viewer     string `json:"viewer"`
	TimeUnixMs int64  `json:"time_unix_ms"`
	// Problems say why the cluster is not ready. The list is empty only if the ledger has confirmed that it is.
	Problems []string `json:"problems"`
	// Warnings name the failed servers, and what could not be read.
	Warnings  []string          `json:"warnings"`
	Health    *health.Report    `json:"health"`
	Studies   []studyRow        `json:"studies"`
	Refusals  []refusalRow      `json:"refusals"`
	Overhead  *overhead         `json:"overhead"`
	Allowance []policyAllowance `json:"allowance"`
	// AllowanceTimeUnixMs is when Allowance was read.
	AllowanceTimeUnixMs int64     `json:"allowance_time_unix_ms,omitempty"`
	NextStep            *nextStep `json:"next_step"`
}

type studyRow struct {
	Name              string `json:"name"`
	Owner             string `json:"owner"`
	Stage             string `json:"stage"`
	Reason            string `json:"reason,omitempty"`
	ChargedRoundCount uint64 `json:"charged_round_count"`
	RoundCount        uint64 `json:"round_count"`
	Attempt           uint32 `json:"attempt"`
	Aggregator        string `json:"aggregator"`
	// RefusalCount is the retained attempts that ended without a model.
	RefusalCount int `json:"refusal_count,omitempty"`
	// These are of the latest released round. Without its timings, ModelTimeUnixMs is when it opened.
	ModelTimeUnixMs int64   `json:"model_time_unix_ms,omitempty"`
	ChargedCount    uint64  `json:"charged_count,omitempty"`
	DurationMs      *uint32 `json:"duration_ms,omitempty"`
	OverheadMs      *uint32 `json:"overhead_ms,omitempty"`
}

// collector calls the ledger only while a page asks, and however many do, at most once in snapshotLifetime.
type collector struct {
	ledger pomonav1connect.LedgerServiceClient
	viewer identity.Principal

	mutex            sync.Mutex // guards the fields below, and is held while collecting
	latest           *snapshot
	latestTime       time.Time
	historiesByStudy map[string]*history
	allowance        allowanceScan
	// leaseTimesByAggregator is when a snapshot last showed each aggregator with a lease.
	leaseTimesByAggregator map[string]time.Time
}

func newCollector(ledger pomonav1connect.LedgerServiceClient, viewer identity.Principal) *collector {
	return &collector{
		ledger: ledger, viewer: viewer,
		historiesByStudy: map[string]*history{}, leaseTimesByAggregator: map[string]time.Time{},
	}
}

// getSnapshot returns a snapshot that nothing modifies.
func (collector *collector) getSnapshot(ctx context.Context) *snapshot {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	if time.Since(collector.latestTime) >= snapshotLifetime {
		collector.latest = collector.collectSnapshot(ctx)
		collector.latestTime = time.Now()
	}
	return collector.latest
}

func (collector *collector) collectSnapshot(ctx context.Context) *snapshot {
	result := &snapshot{
		Viewer: collector.viewer.String(), TimeUnixMs: time.Now().UnixMilli(), Problems: []string{}, Warnings: []string{},
	}
	stepCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var running sync.WaitGroup
	running.Go(func() {
		if err := collector.readHealth(stepCtx, result); err != nil {
			result.Problems = append(result.Problems, fmt.Sprintf("the ledger did not report its health: %v", err))
		}
	})
	listed, err := collector.ledger.ListStudies(stepCtx, &pomonav1.ListStudiesRequest{})
	running.Wait()
	if err != nil {
		result.addWarning("Studies are unavailable: %v", err)
		return result
	}
	if groups := listed.GetUnavailableDecisionGroups(); len(groups) > 0 {
		result.addWarning("The studies of decision groups %v are missing, because those groups did not answer.", groups)
	}
	histories := collector.updateHistories(ctx, listed.GetStudies(), result)
	result.Studies = make([]studyRow, len(histories))
	for index, history := range histories {
		result.Studies[index] = history.buildRow()
	}
	if collector.viewer.Role != identity.RoleHospital {
		result.Refusals = listRefusals(histories)
	}
	// The roles that may read the cluster's health are those that may read timings and budgets.
	if result.Health != nil {
		result.Overhead = computeOverhead(histories)
		if collector.allowance.isExpired(result.Health) {
			collector.allowance = collector.scanAllowance(ctx, histories, result.Health)
		}
		result.AllowanceTimeUnixMs = collector.allowance.time.UnixMilli()
		if result.Allowance = collector.allowance.policies; collector.allowance.warning != "" {
			result.addWarning("%s", collector.allowance.warning)
		}
	}
	if len(listed.GetUnavailableDecisionGroups()) == 0 {
		result.NextStep = collector.findNextStep(histories)
	}
	return result
}

// readHealth sets the problems of result, and for an operator or auditor its health and failed servers.
func (collector *collector) readHealth(ctx context.Context, result *snapshot) error {
	if role := collector.viewer.Role; role != identity.RoleOperator && role != identity.RoleAuditor {
		readiness, err := collector.ledger.GetReadiness(ctx, &pomonav1.GetReadinessRequest{})
		result.Problems = append(result.Problems, readiness.GetProblems()...)
		return err
	}
	status, err := collector.ledger.GetStatus(ctx, &pomonav1.GetStatusRequest{ProbeAggregators: true})
	if err != nil {
		return err
	}
	result.Health = health.NewReport(status)
	result.Problems = append(result.Problems, result.Health.Problems...)
	result.Warnings = append(result.Warnings, result.Health.Warnings...)

	// The ledger keeps no record of an aggregator whose leases have ended.
	now := time.Now()
	for _, aggregator := range result.Health.Aggregators {
		collector.leaseTimesByAggregator[aggregator.Name] = now
	}
	// A decision group without a leader reports no leases, whether or not its aggregators run.
	if countLeaderlessGroups(result.Health, health.KindDecision) > 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(collector.leaseTimesByAggregator)) {
		if leaseTime := collector.leaseTimesByAggregator[name]; leaseTime.Before(now) {
			result.addWarning("Aggregator %s no longer holds a lease, and may be down. It was last seen at %s.",
				name, leaseTime.Format(time.RFC3339))
		}
	}
	return nil
}

func (result *snapshot) addWarning(format string, arguments ...any) {
	result.Warnings = append(result.Warnings, fmt.Sprintf(format, arguments...))
}

// updateHistories returns the history of each study, in order.
func (collector *collector) updateHistories(ctx context.Context, studies []*pomonav1.Study, result *snapshot) []*history {
	histories := make([]*history, len(studies))
	for index, study := range studies {
		if cached := collector.historiesByStudy[study.GetName()]; cached == nil || !cached.isContinuedBy(study) {
			collector.historiesByStudy[study.GetName()] = newHistory(study)
		}
		histories[index] = collector.historiesByStudy[study.GetName()]
		histories[index].study = study
	}
	if errs := callInParallel(ctx, len(histories), func(ctx context.Context, index int) error {
		if err := histories[index].fetchAttempts(ctx, collector.ledger); err != nil {
			return err
		}
		return histories[index].fetchLatestRelease(ctx, collector.ledger)
	}); len(errs) > 0 {
		result.addWarning("The latest attempts of %d of %d studies are unavailable: %v", len(errs), len(histories), errs[0])
	}
	return histories
}

// callInParallel runs call for each index below count, within stepTimeout, and returns the errors.
func callInParallel(ctx context.Context, count int, call func(ctx context.Context, index int) error) (errs []error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	results, semaphore := make(chan error, count), make(chan struct{}, maxParallelCallCount)
	for index := range count {
		semaphore <- struct{}{}
		go func() {
			results <- call(ctx, index)
			<-semaphore
		}()
	}
	for range count {
		if err := <-results; err != nil {
			errs = append(errs, err)
		}
	}
	return errs
}
