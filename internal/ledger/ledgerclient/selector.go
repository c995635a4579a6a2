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

const (
	maxLearnedNodeCount  = 4096
	maxLearnedStudyCount = 1 << 16
)

// nodeSelector remembers the nodes' health and the groups' leaders. A node is an
// index into addresses.
type nodeSelector struct {
	maxNodeCount int
	announcement *announcement

	mutex sync.Mutex // guards the fields below
	// addresses only grows. A node that has left stays suspected.
	addresses []string
	health    []nodeHealth
	// announced is the last announcement that addresses includes. spareNodes has the nodes that only an announcement
	// has named. They may be unreachable from this process's network, so the other unsuspected nodes precede them.
	announced  *[]string
	spareNodes map[int]bool
	// defaultNode receives the calls whose leader is unknown. It starts at random,
	// which spreads clients over the nodes, and changes only after a failure or to a node nearer to the leaders.
	defaultNode    int
	layout         sharding.Layout
	leadersByGroup map[sharding.GroupID]int
	// groupsByStudy has the studies that precede the addition of groups, and are not where their names hash in layout.
	groupsByStudy map[string]sharding.GroupID
}

type nodeHealth struct {
	suspicion        time.Duration
	suspicionEndTime time.Time
}

func newNodeSelector(addresses []string) *nodeSelector {
	return &nodeSelector{
		maxNodeCount:   len(addresses),
		announcement:   &announcement{},
		addresses:      slices.Clone(addresses),
		health:         make([]nodeHealth, len(addresses)),
		defaultNode:    rand.N(max(len(addresses), 1)),
		leadersByGroup: map[sharding.GroupID]int{},
		groupsByStudy:  map[string]sharding.GroupID{},
		spareNodes:     map[int]bool{},
	}
}

// findGroup returns request's group, or zero until a response has given the layout.
func (selector *nodeSelector) findGroup(request any) sharding.GroupID {
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	return selector.findGroupLocked(request)
}

func (selector *nodeSelector) findGroupLocked(request any) sharding.GroupID {
	if group, found := selector.groupsByStudy[sharding.FindStudyName(request)]; found {
		return group
	}
	return selector.layout.FindGroup(request)
}

// findLeader returns the node that a response has named as the leader of group.
func (selector *nodeSelector) findLeader(group sharding.GroupID) (node int, found bool) {
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	node, found = selector.leadersByGroup[group]
	return node, found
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
	if announced := selector.announcement.addresses.Load(); announced != selector.announced {
		selector.announced = announced
		for _, address := range *announced {
			if selector.addNodeLocked(address) {
				selector.spareNodes[len(selector.addresses)-1] = true
			}
		}
	}
	firstNode, found := selector.leadersByGroup[selector.findGroupLocked(request)]
	if !found {
		firstNode = selector.defaultNode
	}
	order := make([]int, 0, len(selector.addresses))
	var spare, suspected []int
	for offset := range selector.addresses {
		node := (firstNode + offset) % len(selector.addresses)
		if now.Before(selector.health[node].suspicionEndTime) {
			suspected = append(suspected, node)
		} else if selector.spareNodes[node] {
			spare = append(spare, node)
		} else {
			order = append(order, node)
		}
	}
	return append(append(order, spare...), suspected...)
}

func (selector *nodeSelector) addNodeLocked(address string) (isAdded bool) {
	if address == "" || len(selector.addresses) >= selector.maxNodeCount || slices.Contains(selector.addresses, address) {
		return false
	}
	selector.addresses, selector.health = append(selector.addresses, address), append(selector.health, nodeHealth{})
	return true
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
	delete(selector.spareNodes, answeringNode)
	selector.addNodeLocked(hint.LeaderAddress)
	if leader := slices.Index(selector.addresses, hint.LeaderAddress); leader >= 0 {
		delete(selector.spareNodes, leader)
		selector.recordHintLocked(request, hint.Layout, leader)
	}
}

// recordHintLocked keeps the layout with the most groups. A hint has fewer if the request's study precedes some of them.
func (selector *nodeSelector) recordHintLocked(request any, layout sharding.Layout, leader int) {
	if layout.DecisionGroupCount >= selector.layout.DecisionGroupCount {
		selector.layout = layout
	}
	group := layout.FindGroup(request)
	if group == 0 {
		return
	}
	selector.leadersByGroup[group] = leader
	if name := sharding.FindStudyName(request); name != "" && group != selector.findGroupLocked(request) &&
		len(selector.groupsByStudy) < maxLearnedStudyCount {
		selector.groupsByStudy[name] = group
	}
}

// preferNode makes address the default node, unless it is empty, unknown or suspected.
func (selector *nodeSelector) preferNode(address string) {
	if address == "" {
		return
	}
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	if node := slices.Index(selector.addresses, address); node >= 0 && !time.Now().Before(selector.health[node].suspicionEndTime) {
		selector.defaultNode = node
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

// leaveNode is recordFailure for a node that answers, and so would otherwise remain the default.
func (selector *nodeSelector) leaveNode(node int) {
	selector.recordFailure(node)
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	selector.defaultNode = (node + 1) % len(selector.addresses)
}
