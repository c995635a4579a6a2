package generator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// settleTimeout is how long the last attempts and holds get to end before they are recorded as they are.
const settleTimeout = 60 * time.Second

// CollectHistory reads the service's final state, and returns the history without its process usage.
// A failed read is one of the history's Failures. The only error is ctx's.
func (generator *Generator) CollectHistory(ctx context.Context) (*history.History, error) {
	generator.ReadFinalOutcomes(ctx)
	final, err := generator.ReadFinalBalances(ctx, 0, len(generator.enrollment.ShardOffsets)-1)
	if err != nil {
		generator.addFailure("read the final balances: %v", err)
	}
	generator.VerifyAuditLog(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	record := generator.GetHistory()
	record.Final = final
	return record, nil
}

// ReadFinalOutcomes reads every study's attempts and versions again, and every decision in the audit log. A failed
// read is one of the history's Failures.
func (generator *Generator) ReadFinalOutcomes(ctx context.Context) {
	if err := generator.readFinalStates(ctx); err != nil {
		generator.addFailure("read the final outcomes: %v", err)
	}
	if err := generator.readLoggedDecisions(ctx); err != nil {
		generator.addFailure("read the decisions in the audit log: %v", err)
	}
}

func (generator *Generator) readFinalStates(ctx context.Context) error {
	settleDeadline := time.Now().Add(settleTimeout)
	ctx, cancel := context.WithDeadline(ctx, settleDeadline.Add(settleTimeout))
	defer cancel()
	return generator.visitStudies(ctx, parallelRequestCount, func(study *study, ctx context.Context) error {
		err := study.readFinalState(ctx, settleDeadline)
		study.mutex.Lock()
		defer study.mutex.Unlock()
		study.record.IsFinalStateUnread = err != nil
		return err
	})
}

// VerifyAuditLog adds to the history's Failures if the audit log is unreadable or invalid.
func (generator *Generator) VerifyAuditLog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*settleTimeout)
	defer cancel()
	if _, err := audit.VerifyCluster(ctx, generator.auditor, generator.Deployment.GetManifest()); err != nil {
		generator.addFailure("verify the audit log: %v", err)
	}
}

// GetHistory returns what has been recorded, without the final balances. The models of other shares
// are empty.
func (generator *Generator) GetHistory() *history.History {
	record := &history.History{
		Directory: generator.enrollment.Directory,
		Faults:    generator.Faults.ListFaults(),
		Models:    make([]history.Model, len(generator.Workload.ListModels())),
		Usage: history.Usage{
			WANBytes:       generator.wanTraffic.TotalBytes.Load(),
			WANUploadBytes: generator.wanTraffic.UploadBytes.Load(),
			WANModelBytes:  generator.wanTraffic.ModelBytes.Load(),
		},
		SchedulingLag: generator.schedulingLag,
	}
	for _, study := range generator.studies {
		record.Models[study.Index] = study.getRecord()
	}
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	slices.SortFunc(generator.transactions, func(a, b history.Transaction) int { return cmp.Compare(a.ScheduledTime, b.ScheduledTime) })
	record.Transactions, record.Reads = generator.transactions, generator.reads
	record.FailedReadTimes = generator.failedReadTimes
	record.RequestErrorCounts, record.Failures = maps.Clone(generator.errorCounts), slices.Clone(generator.failures)
	return record
}

func (study *study) getRecord() history.Model {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	record := study.record
	for _, id := range slices.SortedFunc(maps.Keys(study.attempts), history.CompareAttemptIDs) {
		attempt := study.attempts[id]
		attempt.mutex.Lock()
		record.Attempts = append(record.Attempts, attempt.record)
		attempt.mutex.Unlock()
	}
	return record
}

// readFinalState reads every outcome and every retained version again.
func (study *study) readFinalState(ctx context.Context, settleDeadline time.Time) error {
	for first := (history.AttemptID{}); ; {
		outcomes, err := callWithRetry(ctx, study.readAttempts, first)
		if err != nil {
			return err
		}
		if len(outcomes) == 0 {
			break
		}
		for _, outcome := range outcomes {
			first = convertAttemptID(outcome.GetAttempt())
			attempt := study.getAttempt(first)
			attempt.mutex.Lock()
			attempt.record.Final = convertOutcome(outcome)
			attempt.mutex.Unlock()
		}
		if convertOutcome(outcomes[len(outcomes)-1]).IsDecided() || time.Now().After(settleDeadline) {
			first.Attempt++
		} else if err := transport.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	listed, err := callWithRetry(ctx, study.generator.auditor.ListModels, &pomonav1.ListModelsRequest{Study: study.name})
	if err != nil {
		return err
	}
	for _, message := range listed.GetModels() {
		version := convertVersion(message, study.generator.getTime())
		version.IsFinalRead = true
		if study.generator.Share.hasDownloads(study.Index) {
			if _, err := callWithRetry(ctx, study.downloadVersion, &version); err != nil {
				return err
			}
		}
		study.addVersion(version)
	}
	return nil
}

// ReadFinalBalances reads each shard from beginShard up to endShard, once its holds have been settled.
func (generator *Generator) ReadFinalBalances(ctx context.Context, beginShard, endShard int) (final history.FinalState, err error) {
	settleDeadline := time.Now().Add(settleTimeout)
	ctx, cancel := context.WithDeadline(ctx, settleDeadline.Add(settleTimeout))
	defer cancel()
	defer func() { final.Time = generator.getTime() }()
	listBudgets := generator.auditor.ListBudgets
	offsets := generator.enrollment.ShardOffsets
	for shard := uint32(beginShard); shard < uint32(endShard); shard++ {
		for time.Now().Before(settleDeadline) {
			page, err := callWithRetry(ctx, listBudgets, &pomonav1.ListBudgetsRequest{Shard: shard, SlotCount: 1})
			if err != nil {
				return final, err
			}
			if page.GetHoldCount() == 0 || transport.Sleep(ctx, versionPollInterval) != nil {
				break
			}
		}
		firstSlot := generator.enrollment.FirstSlots[shard]
		expectedCount := firstSlot + offsets[shard+1] - offsets[shard]
		for slot := firstSlot; slot < expectedCount; {
			request := &pomonav1.ListBudgetsRequest{Shard: shard, FirstSlot: slot, SlotCount: expectedCount - slot}
			page, err := callWithRetry(ctx, listBudgets, request)
			if err != nil {
				return final, err
			}
			hasOtherPatients := generator.Hooks.EnrollOtherPatients != nil && page.GetPatientCount() > expectedCount
			if page.GetPatientCount() != expectedCount && !hasOtherPatients || len(page.GetRemainingUnits()) == 0 {
				return final, fmt.Errorf("shard %d has %d patients and %d balances from slot %d, expected %d patients",
					shard, page.GetPatientCount(), len(page.GetRemainingUnits()), slot, expectedCount)
			}
			if slot == firstSlot {
				final.HoldCount += int(page.GetHoldCount())
			}
			for _, heldUnits := range page.GetHeldUnits() {
				final.HeldPatientCount += int(min(heldUnits, 1))
			}
			final.RemainingUnits = append(final.RemainingUnits, page.GetRemainingUnits()...)
			slot += uint32(len(page.GetRemainingUnits()))
		}
	}
	return final, nil
}
