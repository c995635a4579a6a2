package placement

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// SelectHosts returns those of [ListHosts] for which isSelected is true.
func SelectHosts(group *statev1.GroupPlacement, isSelected func(nodeID uint64) bool) []uint64 {
	return slices.DeleteFunc(ListHosts(group), func(nodeID uint64) bool { return !isSelected(nodeID) })
}

// KeepsMajority reports whether the nodes that are not lost are a majority of every Raft membership that group can have.
//
// A placement is a target, and a group without a quorum never reaches it. Its Raft voters are any of its hosts, and at
// least as many as the target's. So the worst membership has every lost host, and no more than that number of voters.
func KeepsMajority(group *statev1.GroupPlacement, isLost func(nodeID uint64) bool) bool {
	return 2*len(SelectHosts(group, isLost)) < len(group.GetVoters())
}
