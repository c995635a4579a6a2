package dashboard

import (
	"context"
	"fmt"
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
	// stepTimeout bounds each of a snapshot's later steps: attempts, the catalog, histograms and cohorts.
	stepTimeout = 3 * time.Second
	// maxParallelCallCount bounds the calls of one step.
	maxParallelCallCount = 16
	// maxEndedFetchCount bounds the ended studies whose attempts one snapshot reads. Each is read once.
	maxEndedFetchCount = 100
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
	Servers   []serverRow       `json:"servers"`
	Policies  []policyRow       `json:"policies"`
	Projects  []projectRow      `json:"projects"`
	Queue     []queueRow        `json:"queue"`
	Studies   []studyRow        `json:"studies"`
	Refusals  []refusalRow      `json:"refusals"`
	Overhead  *overhead         `json:"overhead"`
	Allowance []policyAllowance `json:"allowance"`
	// AllowanceTimeUnixMs is when Allowance was read.
	AllowanceTimeUnixMs int64     `json:"allowance_time_unix_ms,omitempty"`
	NextStep            *nextStep `json:"next_step"`
	// IsSpendBound is true if the ledger hides the studies' spend from the viewer. Each spent share is then an upper bound.
	IsSpendBound bool `json:"is_spend_bound"`
	// Study is set only in the snapshot of one study's page.
	Study *studyPage `json:"study,omitempty"`
	// HasAllStudies is true if every decision group has listed its studies, and HasAllPatients if Allowance covers every shard.
	HasAllStudies  bool `json:"has_all_studies"`
	HasAllPatients bool `json:"has_all_patients"`
}

type studyRow struct {
	Name    string `json:"name"`
	Owner   string `json:"owner"`
	Project string `json:"project,omitempty"`
	Stage   string `json:"stage"`
	// Reason explains the study's state, or why a running study has no new model. IsStalled says that one is overdue.
	Reason    string `json:"reason,omitempty"`
	IsStalled bool   `json:"is_stalled,omitempty"`
	// These are shares of an allowance, in the order of the snapshot's Policies.
	SpentShares       []float64 `json:"spent_shares,omitempty"`
	GrantShares       []float64 `json:"grant_shares,omitempty"`
	DeniedPercent     uint32    `json:"denied_percent,omitempty"`
	ChargedRoundCount uint64    `json:"charged_round_count"`
	RoundCount        uint64    `json:"round_count"`
	Attempt           uint32    `json:"attempt"`
	Aggregator        string    `json:"aggregator"`
	// RefusalCount is the retained attempts that ended without a model.
	RefusalCount int `json:"refusal_count,omitempty"`
	// These are of the latest released round. Without its timings, ModelTimeUnixMs is when it opened.
	ModelTimeUnixMs int64   `json:"model_time_unix_ms,omitempty"`
	ChargedCount    uint64  `json:"charged_count,omitempty"`
	DurationMs      *uint32 `json:"duration_ms,omitempty"`
	OverheadMs      *uint32 `json:"overhead_ms,omitempty"`
}

// collector takes a snapshot only while a page asks, and however many do, at most once in snapshotLifetime.
type collector struct {
	viewer  identity.Principal
	getTime func() time.Time
	// reconnect may be nil.
	reconnect Reconnect

	mutex  sync.Mutex // guards the fields below, and is held while collecting
	ledger pomonav1connect.LedgerServiceClient
	// isUnreachable is true if the latest snapshot has no health from ledger.
	isUnreachable    bool
	latest           *snapshot
	latestTime       time.Time
	historiesByStudy map[string]*history
	allowance        allowanceScan
	catalog          catalogView
	servers          serverTable
	// timelines are those of the latest study pages, the most recently requested one last.
	timelines []*timeline
}

func newCollector(ledger pomonav1connect.LedgerServiceClient, viewer identity.Principal) *collector {
	return &collector{ledger: ledger, viewer: viewer, getTime: time.Now, historiesByStudy: map[string]*history{}}
}

// getSnapshot returns a snapshot that nothing modifies: of the overview if study is empty, or else of that study's page.
func (collector *collector) getSnapshot(ctx context.Context, study string) *snapshot {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	if time.Since(collector.latestTime) >= snapshotLifetime {
		collector.latest = collector.collectSnapshot(ctx)
		collector.latestTime = time.Now()
	}
	if study != "" {
		return collector.collectStudySnapshot(ctx, collector.latest, study)
	}
	return collector.latest
}

func (collector *collector) collectSnapshot(ctx context.Context) *snapshot {
	result := &snapshot{
		Viewer: collector.viewer.String(), TimeUnixMs: collector.getTime().UnixMilli(), Problems: []string{}, Warnings: []string{},
		IsSpendBound: collector.viewer.Role == identity.RoleResearcher,
	}
	collector.replaceLedger(ctx)
	stepCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var running sync.WaitGroup
	var healthErr, catalogErr error
	running.Go(func() { healthErr = collector.readHealth(stepCtx, result) })
	running.Go(func() { catalogErr = collector.catalog.fetchCatalog(ctx, collector.ledger) })
	listed, err := collector.ledger.ListStudies(stepCtx, &pomonav1.ListStudiesRequest{})
	running.Wait()
	collector.servers.updateServers(result)
	if collector.isUnreachable = healthErr != nil; collector.isUnreachable {
		result.Problems = append(result.Problems, fmt.Sprintf("the ledger did not report its health: %v", healthErr))
	}
	if err != nil {
		result.addWarning("Studies are unavailable: %v", err)
		return result
	}
	if catalogErr != nil {
		result.addWarning("Projects and the queue are missing or out of date: %v", catalogErr)
	}
	groups := listed.GetUnavailableDecisionGroups()
	if result.HasAllStudies = len(groups) == 0; !result.HasAllStudies {
		result.addWarning("The studies of decision groups %v and their spend are missing, because those groups did not answer.", groups)
	}
	histories := collector.updateHistories(ctx, listed.GetStudies(), result)
	result.Studies = make([]studyRow, len(histories))
	for index, history := range histories {
		row := history.buildRow()
		history.explainDelay(&row, collector.getTime())
		row.SpentShares, row.GrantShares = history.computeShares(collector.catalog.policies)
		result.Studies[index] = row
	}
	collector.catalog.addProjects(result)
	if collector.viewer.Role != identity.RoleHospital {
		result.Refusals = listRefusals(histories)
	}
	// The roles that may read the cluster's health are those that may read timings and budgets.
	if result.Health != nil {
		result.Overhead = computeOverhead(histories)
		if collector.allowance.isExpired(result.Health) && collector.catalog.hasPolicies {
			collector.allowance = collector.scanAllowance(ctx, histories, result)
		}
		result.AllowanceTimeUnixMs, result.HasAllPatients = collector.allowance.time.UnixMilli(), collector.allowance.warning == ""
		if result.Allowance = collector.allowance.policies; collector.allowance.warning != "" {
			result.addWarning("%s", collector.allowance.warning)
		}
	}
	if result.HasAllStudies {
		result.NextStep = collector.findNextStep(histories)
	}
	return result
}

// replaceLedger switches to the new addresses of an unreachable ledger, if it has any. Its other servers have then moved too.
func (collector *collector) replaceLedger(ctx context.Context) {
	if !collector.isUnreachable || collector.reconnect == nil {
		return
	}
	if ledger := collector.reconnect(ctx); ledger != nil {
		collector.ledger, collector.servers, collector.allowance = ledger, serverTable{}, allowanceScan{}
	}
}

// readHealth sets the problems of result, and for an operator or auditor its health.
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
	return nil
}

func (result *snapshot) addWarning(format string, arguments ...any) {
	result.Warnings = append(result.Warnings, fmt.Sprintf(format, arguments...))
}

// updateHistories returns the history of each study, in order.
func (collector *collector) updateHistories(ctx context.Context, studies []*pomonav1.Study, result *snapshot) []*history {
	histories := make([]*history, len(studies))
	var open, ended []*history
	for index, study := range studies {
		if cached := collector.historiesByStudy[study.GetName()]; cached == nil || !cached.isContinuedBy(study) {
			collector.historiesByStudy[study.GetName()] = newHistory(study)
		}
		history := collector.historiesByStudy[study.GetName()]
		history.progress.recordChanges(history.study, study, collector.getTime())
		histories[index], history.study = history, study
		if _, _, hasUnread := history.findUnreadAttempts(); !hasUnread && !history.lacksLatestRelease() {
			continue
		}
		if history.hasEnded() {
			ended = append(ended, history)
		} else {
			open = append(open, history)
		}
	}
	outdated := slices.Concat(open, ended[:min(len(ended), maxEndedFetchCount)])
	if errs := callInParallel(ctx, len(outdated), func(ctx context.Context, index int) error {
		if err := outdated[index].fetchAttempts(ctx, collector.ledger); err != nil {
			return err
		}
		return outdated[index].fetchLatestRelease(ctx, collector.ledger)
	}); len(errs) > 0 {
		result.addWarning("The latest attempts of %d of %d studies are unavailable: %v", len(errs), len(histories), errs[0])
	}
	for _, history := range histories {
		history.discardOldAttempts()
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
