package replicatedseeds

import "slices"

// IsClientConcealed replaces the history checker's test for a secret edge. revealedSets holds the
// survivor sets, by roster index, whose mask sums were revealed. It reports whether another client is
// in exactly the same sets, so that no linear combination of the sums has this client's masks alone.
func IsClientConcealed(revealedSets [][]bool, clientIndex int) bool {
	clientCount := clientIndex + 1
	for _, survived := range revealedSets {
		clientCount = max(clientCount, len(survived))
	}
	// Index clientCount is in no set, and so matches a client whose masks were never summed.
	for otherIndex := range clientCount + 1 {
		separatesClients := func(survived []bool) bool {
			return (clientIndex < len(survived) && survived[clientIndex]) != (otherIndex < len(survived) && survived[otherIndex])
		}
		if otherIndex != clientIndex && !slices.ContainsFunc(revealedSets, separatesClients) {
			return true
		}
	}
	return false
}
