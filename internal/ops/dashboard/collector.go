package dashboard

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

const (
	snapshotLifetime = time.Second
	// stepTimeout bounds each of a snapshot's three consecutive steps: studies, attempts, histograms.
	stepTimeout = 3 * time.Second
	// maxParallelCallCount bounds the calls of one step.
	maxParallelCallCount = 16
)

// snapshot is everything on the page. A section is nil if the viewer may not see it, or if it failed.
type snapshot struct {
	Viewer     string `json:"viewer"`
	TimeUnixMs int64  `json:"time_unix_ms"`
	// Warnings say what could not be read.
	Warnings  []string          `json:"warnings"`
	Health    *health.Report    `json:"health"`
	Studies   []studyRow        `json:"studies"`
	Refusals  []refusalRow      `json:"refusals"`
	Overhead  *overhead         `json:"overhead"`
	Allowance []policyAllowance `json:"allowance"`
}

type studyRow struct {
	Name       string `json:"name"`
	Owner      string `json:"owner"`
	Stage      string `json:"stage"`
	Reason     string `json:"reason,omitempty"`
	Round      uint64 `json:"round"`
	RoundCount uint64 `json:"round_count"`
	Attempt    uint32 `json:"attempt"`
	Aggregator string `json:"aggregator"`
	// These are of the latest released round.
	ChargedCount uint64  `json:"charged_count,omitempty"`
	OverheadMs   *uint32 `json:"overhead_ms,omitempty"`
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
}

func newCollector(ledger pomonav1connect.LedgerServiceClient, viewer identity.Principal) *collector {
	return &collector{ledger: ledger, viewer: viewer, historiesByStudy: map[string]*history{}}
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
	result := &snapshot{Viewer: collector.viewer.String(), TimeUnixMs: time.Now().UnixMilli(), Warnings: []string{}}
	stepCtx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var status *pomonav1.GetStatusResponse
	var statusErr error
	var running sync.WaitGroup
	running.Go(func() { status, statusErr = collector.ledger.GetStatus(stepCtx, &pomonav1.GetStatusRequest{}) })
	listed, err := collector.ledger.ListStudies(stepCtx, &pomonav1.ListStudiesRequest{})
	running.Wait()

	if statusErr == nil {
		result.Health = health.NewReport(status)
	} else if connect.CodeOf(statusErr) != connect.CodePermissionDenied {
		result.addWarning("The cluster's health is unavailable: %v", statusErr)
	}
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
		if time.Since(collector.allowance.time) >= allowanceLifetime {
			collector.allowance = collector.scanAllowance(ctx, histories, result.Health)
		}
		if result.Allowance = collector.allowance.policies; collector.allowance.warning != "" {
			result.addWarning("%s", collector.allowance.warning)
		}
	}
	return result
}

func (result *snapshot) addWarning(format string, arguments ...any) {
	result.Warnings = append(result.Warnings, fmt.Sprintf(format, arguments...))
}

// updateHistories returns the history of each study, in order.
func (collector *collector) updateHistories(ctx context.Context, studies []*pomonav1.Study, result *snapshot) []*history {
	histories := make([]*history, len(studies))
	for index, study := range studies {
		if collector.historiesByStudy[study.GetName()] == nil {
			// A malformed specification leaves only round_count and period at zero.
			spec := &pomonav1.StudySpec{}
			_ = proto.Unmarshal(study.GetSpec(), spec)
			collector.historiesByStudy[study.GetName()] = &history{roundCount: spec.GetRoundCount(), period: spec.GetPeriod().AsDuration()}
		}
		histories[index] = collector.historiesByStudy[study.GetName()]
		histories[index].study = study
	}
	if errs := callInParallel(ctx, len(histories), func(ctx context.Context, index int) error {
		return histories[index].fetchAttempts(ctx, collector.ledger)
	}); len(errs) > 0 {
		result.addWarning("The latest attempts of %d of %d studies are unavailable: %v", len(errs), len(histories), errs[0])
	}
	return histories
}

// callInParallel runs call for each index below count, within stepTimeout, and returns the errors.
func callInParallel(ctx context.Context, count int, call func(ctx context.Context, index int) error) (errs []error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	results, slots := make(chan error, count), make(chan struct{}, maxParallelCallCount)
	for index := range count {
		slots <- struct{}{}
		go func() {
			results <- call(ctx, index)
			<-slots
		}()
	}
	for range count {
		if err := <-results; err != nil {
			errs = append(errs, err)
		}
	}
	return errs
}
