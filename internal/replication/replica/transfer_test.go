package replica

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

type scriptedBudget struct {
	isExhausted bool
	heldCount   int
}

func (budget *scriptedBudget) RunRead(_ uint64, read func() int) func() {
	if budget.isExhausted {
		return nil
	}
	read()
	budget.heldCount++
	return func() { budget.heldCount-- }
}

// runTransfer copies three large values over a link of bytesPerSecond, which carries requests only every delayTicks, and
// loses everything while isDown returns true for the second. It returns the duration in seconds, and the ratio of the bytes sent to those of the values.
func runTransfer(t *testing.T, bytesPerSecond, delayTicks int64, isDown func(second int64) bool) (seconds int64, overhead float64) {
	return runTransferWithBudget(t, bytesPerSecond, delayTicks, isDown, nil)
}

// runTransferWithBudget gives the source no budget while isExhausted, unless it is nil, returns true for the second.
func runTransferWithBudget(t *testing.T, bytesPerSecond, delayTicks int64, isDown, isExhausted func(second int64) bool) (seconds int64, overhead float64) {
	const valueCount, valueBytes = 3, 4 << 20
	source, receiver := newScriptedGroup(t), newScriptedGroup(t)
	source.limits.CheckpointBytes, source.clusterVersion = valueBytes/4, clusterversion.Fourth
	source.electReplica()
	for index := range valueCount {
		source.Propose(fmt.Appendf(nil, "%d=%s", index, strings.Repeat("v", valueBytes)), func(Outcome) {})
		source.runTasks()
		source.acknowledgeLog(2)
		source.acknowledgeLog(3)
		source.trimDiskLog()
		source.runTasks()
	}
	receiver.startTransfer(2, source.log.getLast())
	receiver.recovery.pathCounter = &receiver.counters.FullRecoveries
	var link [][]byte
	var creditBytes, sentBytes, tick int64
	budget := &scriptedBudget{}
	source.transferBudget = budget
	for ; !receiver.HasRecovered(); tick++ {
		budget.isExhausted = isExhausted != nil && isExhausted(tick/ticksPerSecond)
		if receiver.counters.AbortedTransfers > 0 || tick > 3600*ticksPerSecond {
			t.Fatalf("after %d s and %d bytes, the transfer has been aborted %d times", tick/ticksPerSecond, sentBytes, receiver.counters.AbortedTransfers)
		}
		source.tickCount++
		source.tickSources()
		receiver.Tick()
		receiver.runTasks()
		var requests []*wire.Message
		if tick%delayTicks == 0 {
			requests, receiver.sent = receiver.sent, nil
		}
		if isDown(tick / ticksPerSecond) {
			link = nil
			continue
		}
		for _, request := range requests {
			if body, isRequest := request.Body.(*wire.TransferRequest); isRequest {
				for _, answer := range source.deliver(3, body) {
					link = append(link, wire.AppendMessage(nil, answer))
				}
			}
		}
		for creditBytes += bytesPerSecond / ticksPerSecond; len(link) > 0 && int64(len(link[0])) <= creditBytes; link = link[1:] {
			creditBytes, sentBytes = creditBytes-int64(len(link[0])), sentBytes+int64(len(link[0]))
			receiver.Step(testutil.Must(wire.DecodeMessage(link[0], 2, 1)))
		}
		if len(link) == 0 {
			creditBytes = 0
		}
	}
	if value, _ := receiver.applier.store.Get([]byte("value/0")); !bytes.Equal(value, bytes.Repeat([]byte("v"), valueBytes)) ||
		receiver.counters.SnapshotInstalls != 1 || receiver.log.getLast() != source.log.getLast() {
		t.Errorf("the receiver has a value of %d bytes and status %+v, expected the source's snapshot and log", len(value), receiver.GetStatus())
	}
	if budget.heldCount != 0 {
		t.Errorf("the source holds %d chunks after the transfer, expected none", budget.heldCount)
	}
	seconds, overhead = tick/ticksPerSecond, float64(sentBytes)/(valueCount*valueBytes)
	t.Logf("%d bytes a second: %d ticks, and %.2f times the values' bytes", bytesPerSecond, tick, overhead)
	return seconds, overhead
}

func TestTransferWaitsForALargeValueOnASlowLink(t *testing.T) {
	// One value takes 210 s, 35 s and 0.04 s.
	for bytesPerSecond, maxSeconds := range map[int64]int64{20_000: 700, 120_000: 130, 100_000_000: 1} {
		if seconds, _ := runTransfer(t, bytesPerSecond, 1, func(int64) bool { return false }); seconds > maxSeconds {
			t.Errorf("at %d bytes a second, the transfer takes %d s, expected at most %d", bytesPerSecond, seconds, maxSeconds)
		}
	}
}

func TestTransferIsNotKeptSlowByADelayOfEveryAnswer(t *testing.T) {
	for _, delayTicks := range []int64{ticksPerSecond / 2, ticksPerSecond * 5 / 2} {
		if seconds, _ := runTransfer(t, 100_000_000, delayTicks, func(int64) bool { return false }); seconds*ticksPerSecond > 20*delayTicks {
			t.Errorf("with a delay of %d ticks, the transfer takes %d s, expected at most 20 delays", delayTicks, seconds)
		}
	}
}

func TestTransferResumesAfterAnOutageOfTheLink(t *testing.T) {
	if _, overhead := runTransfer(t, 120_000, 1, func(second int64) bool { return second >= 50 && second < 90 }); overhead > 1.05 {
		t.Errorf("the source sent %.2f times the values' bytes, expected no repetition", overhead)
	}
}

// The empty chunks must not make the answers grow beyond what the slow link carries.
func TestTransferWaitsForItsSourcesBudget(t *testing.T) {
	seconds, overhead := runTransferWithBudget(t, 120_000, 1, func(int64) bool { return false }, func(second int64) bool { return second < 100 })
	if seconds < 200 || seconds > 230 || overhead > 1.05 {
		t.Errorf("the transfer takes %d s and %.2f times the values' bytes, expected 100 s more than without a wait, and no repetition", seconds, overhead)
	}
}

func TestBudgetDelaysNoShortTransferAndOutlastsNoSilentReceiver(t *testing.T) {
	source, budget := newScriptedGroup(t), &scriptedBudget{isExhausted: true}
	source.transferBudget = budget
	source.electReplica()
	requestChunk := func(transferID uint64) *wire.TransferChunk {
		source.Propose([]byte("key=value"), func(Outcome) {})
		source.runTasks()
		return source.deliver(3, &wire.TransferRequest{TransferID: transferID, Last: wire.Position{Index: 1, Term: 1}})[0].Body.(*wire.TransferChunk)
	}
	if chunk := requestChunk(1); !chunk.IsFinal {
		t.Errorf("chunk is %+v, expected all of a short log", chunk)
	}
	source.Propose(bytes.Repeat([]byte("v"), int(2*source.limits.MessageBytes)), func(Outcome) {})
	source.runTasks()
	budget.isExhausted = false
	requestChunk(2)
	for _, expectedCount := range []int{1, 0} {
		if source.tickSources(); budget.heldCount != expectedCount {
			t.Errorf("at tick %d the source holds %d chunks, expected %d", source.tickCount, budget.heldCount, expectedCount)
		}
		source.tickCount += transferTimeoutTicks
	}
}

// A receiver of version 4 accepts any answer with the awaited transfer ID and sequence number. Two that differ would leave pairs out.
func TestSnapshotRequestHasOnlyOneAnswer(t *testing.T) {
	source, budget := newScriptedGroup(t), &scriptedBudget{}
	source.limits.CheckpointBytes, source.transferBudget = 100, budget
	source.electReplica()
	for index := range 100 {
		source.Propose(fmt.Appendf(nil, "%d=%s", index, strings.Repeat("v", 100)), func(Outcome) {})
		source.runTasks()
		source.acknowledgeLog(2)
		source.acknowledgeLog(3)
		source.trimDiskLog()
		source.runTasks()
	}
	requestChunk := func(transferID uint64) *wire.TransferChunk {
		return findBody[wire.TransferChunk](source.deliver(3, &wire.TransferRequest{TransferID: transferID}), 3)
	}
	first := requestChunk(1)
	budget.isExhausted = true
	if second := requestChunk(2); first.SnapshotMembership.Index == 0 || len(first.Pairs) != len(second.Pairs) {
		t.Errorf("the first chunk is %+v with a budget and %+v without, expected the same start of a snapshot", first, second)
	}
}

// Node 2 is the source of a snapshot, during which node 3 becomes leader.
func TestCatchUpContinuesFromItsSourceAfterAChangeOfLeader(t *testing.T) {
	type transfer struct {
		expectedSourceID uint64
		tickCount        int64
		hasSnapshot      bool
	}
	for name, testCase := range map[string]struct {
		delayTicks int64
		transfers  []transfer
	}{
		"shorter each time":      {0, []transfer{{2, 50, false}, {2, 10, false}, {2, 10, false}, {3, 10, false}}},
		"source lacks entries":   {0, []transfer{{2, 0, true}, {3, 10, true}, {3, 10, false}}},
		"source has since idled": {sourceIdleTicks, []transfer{{3, 10, true}}},
	} {
		group := newScriptedGroup(t)
		group.respond(nil, 2, 3, 2, 3)
		runCatchUp := func(leaderID uint64, step transfer) {
			last := group.log.getLast()
			target := wire.Position{Index: last.Index + 1, Term: 2}
			notice := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: new(leaderID), Index: &target.Index, LogTerm: &target.Term}
			request := findBody[wire.TransferRequest](group.deliver(leaderID, notice), step.expectedSourceID)
			if request == nil {
				t.Fatalf("%s: the replica does not ask node %d for the entries after %+v", name, step.expectedSourceID, last)
			}
			chunk := &wire.TransferChunk{TransferID: request.TransferID, Term: leaderID, CommitIndex: target.Index, Last: target, IsFinal: true}
			if step.hasSnapshot {
				chunk.Previous, chunk.SnapshotMembership = target, initialMembership
			} else {
				chunk.Previous, chunk.Entries = last, []*raftpb.Entry{{Index: &target.Index, Term: &target.Term}}
			}
			group.tickCount += step.tickCount
			group.deliver(step.expectedSourceID, chunk)
			if isRefused := step.hasSnapshot && step.expectedSourceID != leaderID; (group.log.getLast() == last) != isRefused {
				t.Errorf("%s: the log ends at %+v after %+v, and ended at %+v before", name, group.log.getLast(), step, last)
			}
		}
		runCatchUp(2, transfer{2, 100, true})
		group.tickCount += testCase.delayTicks
		for _, step := range testCase.transfers {
			runCatchUp(3, step)
		}
	}
}

func TestFormerLeaderServesTheEntriesAfterItsSnapshot(t *testing.T) {
	const valueBytes, keyCount = 1000, 20
	source, receiver := newScriptedGroup(t), newScriptedGroup(t)
	source.limits.CheckpointBytes = 2 * (valueBytes + entryOverheadBytes)
	source.electReplica()
	writeValues := func() {
		for index := range keyCount {
			source.Propose(fmt.Appendf(nil, "%d=%s", index, strings.Repeat("v", valueBytes)), func(Outcome) {})
			source.runTasks()
			source.acknowledgeLog(2)
			source.acknowledgeLog(3)
			source.trimDiskLog()
			source.runTasks()
		}
	}
	// The receiver knows the source as node 2, and the source knows the receiver as node 3.
	exchangeChunk := func() {
		request := findBody[wire.TransferRequest](receiver.sent, 2)
		if request == nil {
			t.Fatalf("the receiver has sent %+v, expected a request to its source", receiver.sent)
		}
		receiver.deliver(2, findBody[wire.TransferChunk](source.deliver(3, request), 3))
	}
	writeValues()
	receiver.startTransfer(2, source.log.getLast())
	receiver.recovery.pathCounter = &receiver.counters.BarrierRecoveries
	receiver.runTasks()
	exchangeChunk()
	// These are ten checkpoint limits, of which a replica without a transfer keeps two.
	writeValues()
	last := source.log.getLast()
	source.deliver(2, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(last.Term + 1)})
	for receiver.receiver != nil {
		exchangeChunk()
	}
	source.trimDiskLog()
	source.runTasks()
	receiver.deliver(3, &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: new(last.Term + 1), Index: &last.Index, LogTerm: &last.Term})
	for receiver.receiver != nil {
		exchangeChunk()
	}
	if counters := receiver.counters; source.isLeader() || receiver.log.getLast() != last || counters.SnapshotInstalls != 1 || counters.LogCopies != 2 {
		t.Errorf("the receiver has status %+v, expected a log up to %+v after one snapshot and two transfers", receiver.GetStatus(), last)
	}
}
