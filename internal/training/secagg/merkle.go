package secagg

import "crypto/sha256"

// The prefixes keep a leaf from being presented as an interior node.
const (
	merkleLeafPrefix = 0
	merkleNodePrefix = 1
)

// merkleTree holds each level's hashes, leaves first. The last node of a level
// of odd length moves up unchanged, which gives the tree of RFC 6962.
type merkleTree [][]Hash

func hashMerkleNode(left, right Hash) Hash {
	encoded := [1 + 2*sha256.Size]byte{merkleNodePrefix}
	copy(encoded[1:], left[:])
	copy(encoded[1+sha256.Size:], right[:])
	return sha256.Sum256(encoded[:])
}

func buildMerkleTree(leaves []Hash) merkleTree {
	tree := merkleTree{leaves}
	for level := leaves; len(level) > 1; level = tree[len(tree)-1] {
		parents := make([]Hash, (len(level)+1)/2)
		for index := range parents {
			parents[index] = level[2*index]
			if 2*index+1 < len(level) {
				parents[index] = hashMerkleNode(level[2*index], level[2*index+1])
			}
		}
		tree = append(tree, parents)
	}
	return tree
}

func (tree merkleTree) getRoot() Hash { return tree[len(tree)-1][0] }

// buildProof returns the siblings on the path from the leaf at index to the root.
func (tree merkleTree) buildProof(index int) []Hash {
	proof := make([]Hash, 0, len(tree)-1)
	for _, level := range tree {
		if sibling := index ^ 1; sibling < len(level) {
			proof = append(proof, level[sibling])
		}
		index /= 2
	}
	return proof
}

// verifyMerkleProof reports whether leaf is at index in the tree of leafCount
// leaves that has the given root.
func verifyMerkleProof(root, leaf Hash, index, leafCount int, proof []Hash) bool {
	if index >= leafCount {
		return false
	}
	node := leaf
	for levelSize := leafCount; levelSize > 1; index, levelSize = index/2, (levelSize+1)/2 {
		switch {
		case index^1 >= levelSize:
			continue
		case len(proof) == 0:
			return false
		case index%2 == 0:
			node = hashMerkleNode(node, proof[0])
		default:
			node = hashMerkleNode(proof[0], node)
		}
		proof = proof[1:]
	}
	return len(proof) == 0 && node == root
}
