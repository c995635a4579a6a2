package ledgerworkload

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

// retryTimeout is how long a client repeats a request that fails.
const retryTimeout = 4 * time.Second

func mustUnmarshal[Message proto.Message](encoded []byte, message Message) Message {
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(fmt.Sprintf("unmarshal %T: %v", message, err))
	}
	return message
}

// drawClientFault counts the fault if it occurs.
func (workload *workload) drawClientFault(name string, weight float64) bool {
	hasFault := workload.run.HasFaults() && workload.run.DrawChance(weight*workload.clientFaultProbability)
	if hasFault {
		workload.run.IncrementCounter("client_fault/" + name)
	}
	return hasFault
}

// drawStall is usually near a lease's duration, and sometimes longer than every timeout.
func (workload *workload) drawStall() time.Duration {
	if workload.run.DrawChance(0.03) {
		return workload.run.DrawDuration(30*time.Second, 40*time.Second)
	}
	return workload.run.DrawDuration(0, 7*time.Second)
}

// runStep runs a client's next step, unless the client crashes first. It may stall.
func (workload *workload) runStep(step func()) {
	switch {
	case workload.drawClientFault("crash", 0.5):
	case workload.drawClientFault("stall", 1):
		workload.run.Schedule(workload.drawStall(), step)
	default:
		step()
	}
}

// sendFunc is workload.proposeCommand or Simulation.Query.
type sendFunc func(groupID uint32, request []byte, done func(result []byte, err error))

// sendRequest calls done once, or never if the workload has finished. Copies of request
// may arrive at any later time.
func (workload *workload) sendRequest(send sendFunc, groupID uint32, request []byte, done func(result []byte, err error)) {
	if workload.hasFinished {
		return
	}
	if workload.drawClientFault("replay", 2) {
		workload.pendingRequestCount++
		workload.run.Schedule(workload.drawStall(), func() {
			send(groupID, request, func([]byte, error) { workload.pendingRequestCount-- })
		})
	}
	deadline := workload.run.GetTime() + retryTimeout
	var sendOnce func()
	sendOnce = func() {
		if workload.hasFinished {
			return
		}
		send(groupID, request, func(result []byte, err error) {
			if err != nil && workload.run.GetTime() < deadline {
				workload.run.Schedule(workload.run.DrawDuration(0, 500*time.Millisecond), sendOnce)
			} else {
				done(result, err)
			}
		})
	}
	sendOnce()
}

// decodeResult passes nil to done if the request got no answer.
func decodeResult[Message any, Pointer interface {
	*Message
	proto.Message
}](done func(Pointer)) func([]byte, error) {
	return func(result []byte, err error) {
		if err != nil {
			done(nil)
		} else {
			done(mustUnmarshal(result, Pointer(new(Message))))
		}
	}
}

func (workload *workload) proposeToShard(shard uint32, operation proto.Message, done func(*statev1.ShardResult)) {
	workload.sendRequest(
		workload.proposeCommand,
		shard,
		statestoretest.MarshalOperation(&statev1.ShardCommand{}, operation),
		decodeResult(done),
	)
}

func (workload *workload) proposeDecision(group uint32, operation proto.Message, done func(*statev1.DecisionResult)) {
	workload.sendRequest(
		workload.proposeCommand,
		shardCount+group,
		statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation),
		decodeResult(done),
	)
}

func (workload *workload) queryDecisions(group uint32, operation proto.Message, done func(*statev1.DecisionResult)) {
	workload.sendRequest(
		workload.run.Query,
		shardCount+group,
		statestoretest.MarshalOperation(&statev1.DecisionQuery{}, operation),
		decodeResult(done),
	)
}

func ignoreResult[Result any](Result) {}

func isAccepted(result *statev1.DecisionResult) bool { return result != nil && result.Error == nil }

// addBlob appends to commands those that stage value.
func (workload *workload) addBlob(commands *[]*statev1.DecisionCommand, value []byte) *statev1.Blob {
	blob, chunks := decision.SplitBlob(workload.makeID(), value)
	*commands = append(*commands, chunks...)
	workload.account.blobsByID[blob.GetId()] = value
	return blob
}

// addOmittedBlob is addBlob for a value that the archive's log omits.
func (workload *workload) addOmittedBlob(commands *[]*statev1.DecisionCommand, value []byte, kind statev1.BlobKind) *statev1.Blob {
	blob := workload.addBlob(commands, value)
	if workload.loss != nil {
		(*commands)[len(*commands)-1].GetStageChunk().Kind = kind
	}
	return blob
}

// proposeAfter proposes earlier in parallel, and then last if they all succeed.
func (workload *workload) proposeAfter(
	group uint32,
	earlier []*statev1.DecisionCommand,
	last proto.Message,
	done func(*statev1.DecisionResult),
) {
	proposeLast := func() { workload.runStep(func() { workload.proposeDecision(group, last, done) }) }
	remainingCount := len(earlier)
	if remainingCount == 0 {
		proposeLast()
	}
	for _, command := range earlier {
		workload.proposeDecision(group, command, func(result *statev1.DecisionResult) {
			if !isAccepted(result) {
				return
			}
			if remainingCount--; remainingCount == 0 {
				proposeLast()
			}
		})
	}
}
