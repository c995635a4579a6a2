package ledgeridentity

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// peerTimeout bounds the wait for a node that may be down.
const peerTimeout = 2 * time.Second

const lostDiskAdvice = "If this node has lost its disk, start it with an empty data directory and without this command: " +
	"it recovers from its peers. If most voters of a group have, restore the ledger from its archive."

func newStartedLedgerError(startedID uint64) error {
	return fmt.Errorf("node %d belongs to a ledger that has already started, and new replicas would grant spent allowance again. %s "+
		"If this node is new, set standby = true for it in ledger.nodes, start it likewise, and run 'pomona node add'",
		startedID, lostDiskAdvice)
}

func fetchIdentity(
	ctx context.Context, dialer *transport.Dialer, nodeID uint64, address string,
) (*peerv1.GetIdentityResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	httpClient := dialer.NewControlClient(transport.ExpectLedgerNode(nodeID))
	defer httpClient.CloseIdleConnections()
	client := peerv1connect.NewIdentityServiceClient(httpClient, transport.FormatURL(address), transport.NewClientOptions())
	response, err := client.GetIdentity(ctx, &peerv1.GetIdentityRequest{})
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		// An earlier release denies the path. It shares no new ledger with this one.
		return &peerv1.GetIdentityResponse{HasStarted: true}, nil
	}
	return response, err
}

// survey has the answers of the nodes with this node's restore_id, by node ID.
type survey map[uint64]*peerv1.GetIdentityResponse

// surveyNodes asks those of nodes for which isIncluded is true.
func surveyNodes(
	ctx context.Context, configuration *config.Config, nodes []config.LedgerNode, dialer *transport.Dialer,
	isIncluded func(nodeID uint64) bool,
) survey {
	answers := survey{}
	var mutex sync.Mutex
	var running sync.WaitGroup
	for _, node := range nodes {
		if node.ID == configuration.Ledger.NodeID || !isIncluded(node.ID) {
			continue
		}
		running.Go(func() {
			if response, err := fetchIdentity(ctx, dialer, node.ID, node.Address); err == nil &&
				response.RestoreId == configuration.Ledger.RestoreID {
				mutex.Lock()
				defer mutex.Unlock()
				answers[node.ID] = response
			}
		})
	}
	running.Wait()
	return answers
}

func surveyConfiguredNodes(configuration *config.Config) survey {
	return surveyNodes(context.Background(), configuration, configuration.Ledger.Nodes, configuration.NewDialer(), func(uint64) bool { return true })
}

// findStartedNode returns zero if no node belongs to a ledger that has started.
func (answers survey) findStartedNode() uint64 {
	for _, nodeID := range slices.Sorted(maps.Keys(answers)) {
		if answers[nodeID].HasStarted {
			return nodeID
		}
	}
	return 0
}

// findConfirmation returns the nonces that a node has confirmed, if they include that of record.
func (answers survey) findConfirmation(nodeID uint64, record *peerv1.InitRecord) map[uint64]uint64 {
	for _, answer := range answers {
		if nonces := answer.InitRecord.GetConfirmedNonces(); nonces[nodeID] == record.Nonce {
			return nonces
		}
	}
	return nil
}

// collectNonces returns the nonces of the peerIDs that are initialized like record, and why each other one is awaited.
func (answers survey) collectNonces(peerIDs []uint64, record *peerv1.InitRecord) (nonces map[uint64]uint64, reasons map[uint64]string) {
	nonces, reasons = map[uint64]uint64{}, map[uint64]string{}
	for _, nodeID := range peerIDs {
		switch answer := answers[nodeID]; {
		case answer == nil:
			reasons[nodeID] = "unreachable, or with another restore_id"
		case answer.InitRecord == nil:
			reasons[nodeID] = "not initialized"
		case !bytes.Equal(answer.InitRecord.PlacementDigest, record.PlacementDigest):
			reasons[nodeID] = "initialized with other nodes, counts or voters"
		default:
			nonces[nodeID] = answer.InitRecord.Nonce
		}
	}
	return nonces, reasons
}

func formatReasons(reasons map[uint64]string) string {
	const maxListedCount = 8
	var descriptions []string
	for _, nodeID := range slices.Sorted(maps.Keys(reasons))[:min(len(reasons), maxListedCount)] {
		descriptions = append(descriptions, fmt.Sprintf("%d (%s)", nodeID, reasons[nodeID]))
	}
	return strings.Join(descriptions, ", ")
}
