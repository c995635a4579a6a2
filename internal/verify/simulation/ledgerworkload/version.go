package ledgerworkload

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

var enterVersionCommand = statestore.Marshal(&statev1.VersionCommand{EnterVersion: clusterversion.Current})

func isVersionCommand(command []byte) bool { return bytes.Equal(command, enterVersionCommand) }

// getCommandType returns an empty message of the type that a group applies.
func getCommandType(groupID uint32) proto.Message {
	switch {
	case groupID < shardCount:
		return &statev1.ShardCommand{}
	case groupID == catalogGroupID:
		return &statev1.CatalogCommand{}
	default:
		return &statev1.DecisionCommand{}
	}
}

// addGroup adds a group whose state machine has the same version wrapper as on a ledger node.
func addGroup(config *simulation.Config, open statestore.OpenFunc) {
	commandType := getCommandType(uint32(len(config.Groups)))
	config.Groups = append(config.Groups, func(store statestore.Store) (statestore.StateMachine, error) {
		return versioned.Open(store, open, commandType, func(err error) { panic(err) })
	})
}

// proposeCommand is Simulation.Propose. Like the router, it first brings the group to the version that command needs.
func (workload *workload) proposeCommand(groupID uint32, command []byte, done func(result []byte, err error)) {
	version, err := versioned.GetRequiredVersion(mustUnmarshal(command, getCommandType(groupID)), command)
	workload.run.Fail(err)
	if done = workload.loss.observeAnswers(groupID, command, done); workload.loss != nil {
		version = clusterversion.Current
	}
	if version <= clusterversion.Normalize(workload.enteredVersions[groupID]) {
		workload.run.Propose(groupID, command, done)
		return
	}
	workload.run.Propose(groupID, enterVersionCommand, func(_ []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		workload.run.IncrementCounter("version/entered")
		workload.enteredVersions[groupID] = clusterversion.Current
		workload.run.Propose(groupID, command, done)
	})
}
