package simulation

import (
	"fmt"
	"hash/crc32"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	// maxMessageDelay bounds a healthy link, which already reorders messages.
	maxMessageDelay = 3 * time.Millisecond
	// slowDelay is added to each message and each write of a slow node.
	slowDelay = 400 * time.Millisecond
	// unresponsiveLatency is what a node measures for a peer or a disk that does
	// not respond.
	unresponsiveLatency = 2 * time.Second
)

type link struct{ from, to uint64 }

// networkState holds the faults of the network.
type networkState struct {
	// A link drops messages until its time in cutEnds, and holds them back until
	// its time in holdEnds, as a TCP connection does across an outage.
	cutEnds, holdEnds map[link]time.Duration
	// Each probability applies to every message.
	lossProbability, duplicationProbability, delayProbability float64
}

func (simulation *Simulation) isLinkCut(from, to uint64) bool {
	return simulation.now < simulation.network.cutEnds[link{from, to}]
}

// sendMessage passes message through the real encoding.
func (simulation *Simulation) sendMessage(message *wire.Message) {
	data := wire.AppendMessage(nil, message)
	var header [32]byte
	checksum := crc32.Update(simulation.report.TraceChecksum, crc32.IEEETable, data)
	simulation.report.TraceChecksum = crc32.Update(checksum, crc32.IEEETable,
		wire.AppendIntegers(header[:0], uint64(simulation.now), message.From, message.To))
	simulation.injectTargetedFault(message)

	network := &simulation.network
	if simulation.isLinkCut(message.From, message.To) {
		return
	}
	if simulation.DrawChance(network.lossProbability) {
		simulation.IncrementCounter("fault/message_lost")
		return
	}
	simulation.scheduleDelivery(data, message.From, message.To)
	if simulation.DrawChance(network.duplicationProbability) {
		simulation.IncrementCounter("fault/message_duplicated")
		simulation.scheduleDelivery(data, message.From, message.To)
	}
}

func (simulation *Simulation) scheduleDelivery(data []byte, from, to uint64) {
	delay := max(simulation.network.holdEnds[link{from, to}]-simulation.now, 0) +
		simulation.DrawDuration(0, maxMessageDelay) + simulation.getNode(from).getSlowDelay()
	if simulation.DrawChance(simulation.network.delayProbability) {
		simulation.IncrementCounter("fault/message_delayed")
		delay += simulation.DrawDuration(0, drawElement(simulation, []time.Duration{100 * time.Millisecond, time.Second, 10 * time.Second}))
	}
	simulation.Schedule(delay, func() {
		message, err := wire.DecodeMessage(data, from, to)
		if err != nil {
			simulation.Fail(fmt.Errorf("message from node %d to node %d: %w", from, to, err))
		} else if recipient := simulation.getNode(to).getReplica(message.GroupID); recipient != nil {
			recipient.runOnThread(func() { recipient.core.Step(message) })
		}
	})
}

// classifyMessage names the short protocol step that message belongs to, if any.
func classifyMessage(message *wire.Message) string {
	switch body := message.Body.(type) {
	case *wire.Relayed:
		return classifyMessage(body.Message)
	case *wire.RecoveryResponse:
		return "recovery"
	case *wire.StopReceipt, *wire.UnrecoveredStop:
		return "stop"
	case *wire.ProbeResponse:
		if len(body.Silent) > 0 {
			return "probe"
		}
	case *wire.TransferPart:
		return "log_transfer"
	case *wire.TransferChunk:
		if len(body.Pairs) > 0 {
			return "snapshot"
		}
		return "log_transfer"
	case *raftpb.Message:
		if body.GetType() == raftpb.MsgVoteResp {
			return "election"
		}
		for _, entry := range body.GetEntries() {
			if entry.GetType() == raftpb.EntryConfChange {
				return "membership_change"
			}
		}
	}
	return ""
}
