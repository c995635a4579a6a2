package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

const (
	// reportInterval is how long a report waits for its transaction's commit to carry it.
	reportInterval = 100 * time.Millisecond
	// maxReportCount keeps a ReportPresumptions command below 1 MB.
	maxReportCount = 2048
	// maxReportAge exceeds the life of a grant plus that of a transaction.
	maxReportAge = time.Minute
)

// reportQueue has what this process knows of its presumptions, and one decision group may not know yet. Losing
// a report is safe: any coordinator can ask the shards instead.
type reportQueue struct {
	mutex   sync.Mutex // guards the fields below
	reports map[transactionKey]pendingReport
	// isScheduled is set while a call of sendReports is due or running.
	isScheduled bool
}

type transactionKey struct{ hospital, key string }

func makeTransactionKey(id *pomonav1.TransactionID) transactionKey {
	return transactionKey{id.GetHospital(), id.GetKey()}
}

type pendingReport struct {
	report    *statev1.PresumptionReport
	addedTime time.Time
}

// addReport keeps a confirmation, because a concurrent try of the same transaction has a sequence number that lost.
func (protocol *Protocol) addReport(
	id sharding.GroupID, transaction *pomonav1.TransactionID, report *statev1.PresumptionReport,
) {
	queue, key := &protocol.reports[id.GetIndex()], makeTransactionKey(transaction)
	now := protocol.environment.GetTime()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !queue.isScheduled {
		queue.reports, queue.isScheduled = map[transactionKey]pendingReport{}, true
		protocol.scheduleReports(id)
	}
	if !queue.reports[key].report.GetConfirmed() {
		queue.reports[key] = pendingReport{report, now}
	}
}

// findReport returns nil if there is no report of transaction, which may be nil.
func (protocol *Protocol) findReport(
	id sharding.GroupID, transaction *pomonav1.TransactionID,
) *statev1.PresumptionReport {
	queue := &protocol.reports[id.GetIndex()]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.reports[makeTransactionKey(transaction)].report
}

// deleteReport discards the report of sequence, which the group has applied.
func (protocol *Protocol) deleteReport(id sharding.GroupID, transaction *pomonav1.TransactionID, sequence uint64) {
	queue, key := &protocol.reports[id.GetIndex()], makeTransactionKey(transaction)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.reports[key].report.GetSequence() == sequence {
		delete(queue.reports, key)
	}
}

func (protocol *Protocol) scheduleReports(id sharding.GroupID) {
	protocol.environment.ScheduleTask(reportInterval, func(ctx context.Context) { protocol.sendReports(ctx, id) })
}

// sendReports proposes the reports that have waited for reportInterval.
func (protocol *Protocol) sendReports(ctx context.Context, id sharding.GroupID) {
	queue := &protocol.reports[id.GetIndex()]
	for reports := range slices.Chunk(queue.listDueReports(protocol.environment.GetTime()), maxReportCount) {
		operation := &statev1.DecisionCommand_ReportPresumptions{
			ReportPresumptions: &statev1.ReportPresumptions{Reports: reports},
		}
		if _, err := protocol.proposeDecision(ctx, id, &statev1.DecisionCommand{Operation: operation}); err != nil {
			break
		}
		for _, report := range reports {
			protocol.deleteReport(id, report.Id, report.Sequence)
		}
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.isScheduled = len(queue.reports) > 0; queue.isScheduled {
		protocol.scheduleReports(id)
	}
}

// listDueReports returns reports in order of sequence number, and discards those older than maxReportAge.
func (queue *reportQueue) listDueReports(now time.Time) (reports []*statev1.PresumptionReport) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for key, pending := range queue.reports {
		if age := now.Sub(pending.addedTime); age > maxReportAge {
			delete(queue.reports, key)
		} else if age >= reportInterval {
			reports = append(reports, &statev1.PresumptionReport{
				Id:       &pomonav1.TransactionID{Hospital: key.hospital, Key: key.key},
				Sequence: pending.report.Sequence, Confirmed: pending.report.Confirmed,
			})
		}
	}
	slices.SortFunc(reports, func(left, right *statev1.PresumptionReport) int {
		return cmp.Compare(left.Sequence, right.Sequence)
	})
	return reports
}
