package ledgerclient

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// A node is tried last for minSuspicion after its first failure, and twice as
// long after each further one, up to maxSuspicion.
const (
	minSuspicion = 2 * time.Second
	maxSuspicion = 32 * time.Second
)

const maxLearnedNodeCount = 4096

// nodeSelector remembers the nodes' health and the groups' leaders. A node is an
// index into addresses.
type nodeSelector struct {
	maxNodeCount int

	mutex sync.Mutex // guards the fields below
	// addresses only grows. A node that has left stays suspected.
	addresses []string
	health    []nodeHealth
	// defaultNode receives the calls whose leader is unknown. It starts at random,
	// which spreads clients over the nodes, and changes only after a failure.
	defaultNode    int
	layout         sharding.Layout
	leadersByGroup map[sharding.GroupID]int
}

type nodeHealth struct {
	suspicion        time.Duration
	suspicionEndTime time.Time
}

func newNodeSelector(addresses []string) *nodeSelector {
	return &nodeSelector{
		maxNodeCount:   len(addresses) + maxLearnedNodeCount,
		addresses:      slices.Clone(addresses),
		health:         make([]nodeHealth, len(addresses)),
		defaultNode:    rand.N(max(len(addresses), 1)),
		leadersByGroup: map[sharding.GroupID]int{},
	}
}

// findGroup returns request's group, or zero until a response has given the layout.
func (selector *nodeSelector) findGroup(request any) sharding.GroupID {
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	return selector.layout.FindGroup(request)
}

func (selector *nodeSelector) getAddress(node int) string {
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	return selector.addresses[node]
}

// orderNodes returns every node: the leader of request's group first, and the
// suspected nodes last.
func (selector *nodeSelector) orderNodes(request any) []int {
	now := time.Now()
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	firstNode, found := selector.leadersByGroup[selector.layout.FindGroup(request)]
	if !found {
		firstNode = selector.defaultNode
	}
	order := make([]int, 0, len(selector.addresses))
	var suspected []int
	for offset := range selector.addresses {
		node := (firstNode + offset) % len(selector.addresses)
		if now.Before(selector.health[node].suspicionEndTime) {
			suspected = append(suspected, node)
		} else {
			order = append(order, node)
		}
	}
	return append(order, suspected...)
}

// recordAnswer notes that answeringNode answered request, and that
// earlierNodes, which were tried before it, did not. hint is zero if the response had none.
func (selector *nodeSelector) recordAnswer(request any, earlierNodes []int, answeringNode int, hint Hint) {
	for _, node := range earlierNodes {
		if node != answeringNode {
			selector.recordFailure(node)
		}
	}
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	selector.health[answeringNode] = nodeHealth{}
	if selector.health[selector.defaultNode] != (nodeHealth{}) {
		selector.defaultNode = answeringNode
	}
	if hint.LeaderAddress != "" && len(selector.addresses) < selector.maxNodeCount &&
		!slices.Contains(selector.addresses, hint.LeaderAddress) {
		selector.addresses, selector.health = append(selector.addresses, hint.LeaderAddress), append(selector.health, nodeHealth{})
	}
	if leader := slices.Index(selector.addresses, hint.LeaderAddress); leader >= 0 {
		selector.layout = hint.Layout
		if group := hint.Layout.FindGroup(request); group != 0 {
			selector.leadersByGroup[group] = leader
		}
	}
}

func (selector *nodeSelector) recordFailure(node int) {
	now := time.Now()
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	// Concurrent calls that fail together count once.
	if health := &selector.health[node]; !now.Before(health.suspicionEndTime) {
		health.suspicion = min(max(2*health.suspicion, minSuspicion), maxSuspicion)
		health.suspicionEndTime = now.Add(health.suspicion)
	}
	maps.DeleteFunc(selector.leadersByGroup, func(_ sharding.GroupID, leader int) bool { return leader == node })
}
