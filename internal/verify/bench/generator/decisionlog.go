package generator

import (
	"context"
	"math"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// An outage leaves tens of thousands of transactions to poll, so a poll can wait for minutes, and then says nothing about
// when its transaction ended. The ledger records no such time. But a decision appends a record to its group's audit log, so
// one poll of each log's length, and the record's position, bound the time of every decision.

// headSample is one linearizable read of the length of a decision group's audit log.
type headSample struct {
	sendTime, replyTime time.Duration
	recordCount         uint64
}

// pollAuditHeads samples the audit logs of a decision group and of all later ones, until ctx ends.
func (generator *Generator) pollAuditHeads(ctx context.Context, group uint32) {
	var later sync.WaitGroup
	defer later.Wait()
	pollNextGroup := sync.OnceFunc(func() { later.Go(func() { generator.pollAuditHeads(ctx, group+1) }) })
	groupCount := uint32(generator.decisionGroupCount)
	for err := generator.sleepUntil(ctx, 0); err == nil; err = transport.Sleep(ctx, history.DecisionPollInterval) {
		if group+1 < groupCount {
			pollNextGroup()
		}
		sendTime := generator.getTime()
		page, err := callOnce(ctx, generator.auditor.ListAuditRecords,
			&pomonav1.ListAuditRecordsRequest{DecisionGroup: group, FirstPosition: math.MaxInt64})
		if ctx.Err() == nil && !generator.countError("ListAuditRecords", err) {
			groupCount = max(groupCount, page.GetHead().GetDecisionGroupCount())
			generator.addHeadSample(page.GetHead(), group, sendTime)
		}
	}
}

// addHeadSample records the reply to a request that was sent at sendTime, and returns all samples of the group.
func (generator *Generator) addHeadSample(head *pomonav1.AuditHead, group uint32, sendTime time.Duration) []headSample {
	generator.mutex.Lock()
	if generator.headSamples == nil {
		generator.headSamples = map[uint32][]headSample{}
	}
	samples := append(generator.headSamples[group], headSample{sendTime, generator.getTime(), head.GetRecordCount()})
	generator.headSamples[group] = samples
	generator.mutex.Unlock()
	if last := len(samples) - 1; last > 0 && samples[last].recordCount < samples[last-1].recordCount {
		generator.addFailure("the audit log of decision group %d had %d records at %v, and %d at %v",
			group, samples[last-1].recordCount, samples[last-1].replyTime, samples[last].recordCount, samples[last].replyTime)
	}
	return samples
}

// retryingAuditor retries each read of the audit log.
type retryingAuditor struct{ audit.Ledger }

func (auditor retryingAuditor) ListAuditRecords(
	ctx context.Context, request *pomonav1.ListAuditRecordsRequest,
) (*pomonav1.ListAuditRecordsResponse, error) {
	return callWithRetry(ctx, auditor.Ledger.ListAuditRecords, request)
}

// readLoggedDecisions adds the evidence of the audit logs to the attempts and transactions. It runs after every poll.
func (generator *Generator) readLoggedDecisions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*settleTimeout)
	defer cancel()
	transactionsByNumber := make(map[int]*history.Transaction, len(generator.transactions))
	for index := range generator.transactions {
		transactionsByNumber[generator.transactions[index].Number] = &generator.transactions[index]
	}
	var samples []headSample
	beginTime, keyPrefix := generator.getTime(), generator.NamePrefix+transactionKeyPrefix
	return audit.FetchLog(ctx, retryingAuditor{generator.auditor}, func(line *pomonav1.AuditLine) error {
		if head := line.GetHead(); head != nil {
			samples = generator.addHeadSample(head, head.GetDecisionGroup(), beginTime)
		}
		message, position := line.GetRecord().GetOutcome(), line.GetRecord().GetPosition()
		outcome := convertOutcome(message)
		if !outcome.IsDecided() {
			return nil
		}
		// The last sample is of the head that includes the record.
		first := sort.Search(len(samples)-1, func(index int) bool { return samples[index].recordCount > position })
		undecidedTime, loggedTime := time.Duration(0), samples[first].replyTime
		if first > 0 {
			undecidedTime = samples[first-1].sendTime
		}
		if study := generator.studiesByName[message.GetAttempt().GetStudy()]; study != nil {
			study.recordLoggedDecision(convertAttemptID(message.GetAttempt()), undecidedTime, loggedTime)
		}
		suffix, hasPrefix := strings.CutPrefix(message.GetTransaction().GetKey(), keyPrefix)
		number, err := strconv.Atoi(suffix)
		transaction := transactionsByNumber[number]
		if !hasPrefix || err != nil || transaction == nil {
			return nil
		}
		if transaction.LoggedTime != 0 {
			generator.addFailure("the audit log has a second decision of %s%d, at position %d", keyPrefix, number, position)
		}
		transaction.UndecidedTime, transaction.LoggedTime = max(transaction.UndecidedTime, undecidedTime), loggedTime
		transaction.OpenTime = generator.getOpenTime(message)
		if transaction.DecisionTime == 0 {
			transaction.DecisionTime, transaction.Decision = generator.getTime(), outcome
		}
		return nil
	})
}

// recordLoggedDecision takes the bounds of an attempt's record. Only its first is the decision.
func (study *study) recordLoggedDecision(id history.AttemptID, undecidedTime, loggedTime time.Duration) {
	study.mutex.Lock()
	attempt := study.attempts[id]
	study.mutex.Unlock()
	if attempt == nil {
		return
	}
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if record := &attempt.record; record.LoggedTime == 0 {
		record.UndecidedTime, record.LoggedTime = max(record.UndecidedTime, undecidedTime), loggedTime
	}
}
