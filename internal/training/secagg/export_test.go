package secagg

import (
	"crypto/subtle"
	"slices"
)

// Internals for the tests that play a deviating aggregator.
var ReconstructSeeds = reconstructSeeds

const SeedSize = seedSize

// DerivePairSeed returns the client's seed with a neighbor whose key it has added.
func (client *Client) DerivePairSeed(neighbor KeyID, context *Context) []byte {
	pairSecret, _ := client.pairSecrets.getValue(neighbor)
	seed := derivePairSeed(pairSecret, context.computeHash())
	return seed[:]
}

// AddPublicPairSecrets replaces X25519, which dominates a large test under the
// race detector, by a value that both ends of an edge compute.
func (client *Client) AddPublicPairSecrets(neighbors []KeyID) {
	for _, neighbor := range neighbors {
		var pairSecret secret
		subtle.XORBytes(pairSecret[:], client.key.ID[:], neighbor[:])
		client.pairSecrets.putValue(neighbor, pairSecret)
	}
}

// CloseUnchecked is Close without the checks on the survivors.
func (round *Round) CloseUnchecked() *ClosedRound {
	return round.buildClosedRound(round.FixSurvivors(), 0)
}

// EditContext changes the context before any assignment is taken.
func (round *Round) EditContext(edit func(*Context)) {
	edit(&round.context)
	round.context.Parameters, _ = round.context.deriveParameters()
}

// BuildAssignmentPair returns two assignments of one context whose roster holds
// both entries, which NewRoster would refuse if they are of one client.
func (round *Round) BuildAssignmentPair(clientIndex int, entries [2]RosterEntry) (pair [2]*Assignment) {
	leaves := slices.Clone(round.roster.tree[0])
	leaves[0], leaves[1] = entries[0].computeLeafHash(), entries[1].computeLeafHash()
	tree := buildMerkleTree(leaves)
	for index := range pair {
		pair[index] = round.GetAssignment(clientIndex)
		pair[index].Context.RosterHash, pair[index].ClientIndex, pair[index].Proof = tree.getRoot(), uint32(index), tree.buildProof(index)
	}
	return pair
}

// ShiftSeedCounts moves one seed from the subtracted to the added ones.
func (record *Record) ShiftSeedCounts() {
	record.seedCounts.added++
	record.seedCounts.subtracted--
}

func (record *Record) GetAddedSeedCount() int { return int(record.seedCounts.added) }
