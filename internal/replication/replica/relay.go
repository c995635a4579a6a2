package replica

import (
	"time"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// A recovery needs answers from the leader or from every voter, whereas Raft needs only a majority. So a recovering replica
// whose link to a peer is down also sends its requests through the other peers, and each answer takes the route of the last request.
// A leader probes an absent voter in the same way, because only one that no voter reaches should be absent.
//
// The conditions of a recovery hold for any delay and order of messages, and so for any route. Raft's messages are never relayed.

// minDownRoundTrip is the round trip from which a link counts as down.
const minDownRoundTrip = time.Second

func (replica *Replica) isLinkDown(nodeID uint64) bool {
	return replica.environment.GetRoundTrip(nodeID) >= minDownRoundTrip
}

// sendThroughRelay sends body directly if relayID is zero.
func (replica *Replica) sendThroughRelay(relayID, to uint64, body any) {
	if relayID == 0 {
		replica.send(to, body)
	} else {
		replica.send(relayID, &wire.Relayed{Message: replica.makeMessage(to, body)})
	}
}

// sendOnEveryRoute sends request directly. If that link is down, it also sends it through each of relayIDs whose link is not.
func (replica *Replica) sendOnEveryRoute(to uint64, relayIDs []uint64, request any) {
	replica.send(to, request)
	if !replica.isLinkDown(to) || replica.environment.GetClusterVersion() < clusterversion.Fifth {
		return
	}
	for _, relayID := range relayIDs {
		if relayID != replica.nodeID && relayID != to && !replica.isLinkDown(relayID) {
			replica.sendThroughRelay(relayID, to, request)
		}
	}
}

// findTransferRelay returns the relay for a request to sourceID, or zero. Only a recovery keeps its knowledge of the routes current.
func (replica *Replica) findTransferRelay(sourceID uint64) uint64 {
	if replica.recovery == nil || !replica.isLinkDown(sourceID) {
		return 0
	}
	return replica.getPeer(sourceID).responseRelayID
}

// handleRelayed delivers or forwards message, which sender has passed on or created. A route has one relay at most.
func (replica *Replica) handleRelayed(sender *peer, message *wire.Message) {
	if message.To == replica.nodeID {
		replica.stepMessage(message, sender.nodeID)
	} else if message.From == sender.nodeID {
		replica.send(message.To, &wire.Relayed{Message: message})
	}
}
