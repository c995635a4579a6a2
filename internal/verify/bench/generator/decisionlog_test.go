package generator

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

type timedDecision struct {
	time    time.Duration
	outcome *pomonav1.Outcome
}

// loggingLedger has two decision groups. The second appends each decision at its time.
type loggingLedger struct {
	stubLedger
	startTime time.Time
	decisions []timedDecision
}

func (stub loggingLedger) ListAuditRecords(
	_ context.Context, request *pomonav1.ListAuditRecordsRequest,
) (*pomonav1.ListAuditRecordsResponse, error) {
	page := &pomonav1.ListAuditRecordsResponse{Head: &pomonav1.AuditHead{DecisionGroup: request.DecisionGroup, DecisionGroupCount: 2}}
	for position, decision := range stub.decisions {
		if request.DecisionGroup == 0 || time.Since(stub.startTime) < decision.time {
			break
		}
		if page.Head.RecordCount++; uint64(position) >= request.FirstPosition {
			page.Records = append(page.Records, testutil.Must(proto.Marshal(&pomonav1.AuditRecord{Position: uint64(position), Outcome: decision.outcome})))
		}
	}
	return page, nil
}

func makeTransactionOutcome(key string, state pomonav1.OutcomeState) *pomonav1.Outcome {
	return &pomonav1.Outcome{Subject: &pomonav1.Outcome_Transaction{Transaction: &pomonav1.TransactionID{Key: key}}, State: state}
}

func TestAuditLogSuppliesUnpolledDecisionsAndTheirTimes(t *testing.T) {
	const committed, expired = pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED, pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
	const millisecond = time.Millisecond
	// The race detector can crash if several threads run expired timers of one bubble (compare go.dev/issue/78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		study := newStubStudy(stubLedger{})
		generator, subject := study.generator, &pomonav1.Outcome_Attempt{Attempt: firstAttemptID}
		generator.auditor = &client.Ledger{LedgerServiceClient: loggingLedger{startTime: generator.startTime, decisions: []timedDecision{
			{1200 * millisecond, makeTransactionOutcome("other-transaction-2", committed)},
			{1200 * millisecond, makeTransactionOutcome("transaction-0", committed)},
			{2200 * millisecond, &pomonav1.Outcome{Subject: subject, State: committed}},
			{9200 * millisecond, &pomonav1.Outcome{Subject: subject, State: pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED}},
			{70200 * millisecond, makeTransactionOutcome("transaction-1", expired)},
			{90 * time.Second, makeTransactionOutcome("transaction-3", committed)},
			{90 * time.Second, makeTransactionOutcome("transaction-3", committed)},
		}}}
		generator.transactions = []history.Transaction{{Number: 1}, {Number: 0}, {Number: 2}, {Number: 3}}
		attempt := study.getAttempt(convertAttemptID(firstAttemptID))
		ctx, cancel := context.WithTimeout(t.Context(), 80100*millisecond)
		defer cancel()
		generator.pollAuditHeads(ctx, 0)
		time.Sleep(19900 * millisecond)
		testutil.RequireNoError(t, generator.readLoggedDecisions(t.Context()))

		type evidence struct {
			state                     pomonav1.OutcomeState
			undecidedTime, loggedTime time.Duration
		}
		for index, expected := range []evidence{
			{expired, 70 * time.Second, 70500 * millisecond}, {committed, time.Second, 1500 * millisecond}, {}, {committed, 80 * time.Second, 100 * time.Second},
		} {
			transaction := generator.transactions[index]
			if recorded := (evidence{transaction.Decision.State, transaction.UndecidedTime, transaction.LoggedTime}); recorded != expected {
				t.Errorf("transaction %d has %+v, expected %+v", transaction.Number, recorded, expected)
			}
		}
		if record := attempt.record; record.UndecidedTime != 2*time.Second || record.LoggedTime != 2500*millisecond {
			t.Errorf("the attempt was decided between %v and %v, expected 2s and 2.5s", record.UndecidedTime, record.LoggedTime)
		}
		if len(generator.failures) != 1 || !strings.Contains(generator.failures[0], "second decision of transaction-3") {
			t.Errorf("the failures are %q, expected one for the second decision of transaction-3", generator.failures)
		}
	})
}
