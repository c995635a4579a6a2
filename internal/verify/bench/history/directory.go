package history

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"
)

// Directory records where the ledger put each patient. A position is a patient's rank in the ledger's
// order: by shard, then by slot. Positions are dense, so columns are arrays and sets are compact, and
// a list that ascends by position also ascends by ledger index.
type Directory struct {
	// ShardOffsets has the first position of each shard, and then the patient count.
	ShardOffsets []uint32
	// PatientIndexes maps a position to the patient's index in the workload.
	PatientIndexes []uint32
}

// GetShard returns the shard of position.
func (directory *Directory) GetShard(position uint32) int {
	return sort.Search(len(directory.ShardOffsets), func(shard int) bool { return directory.ShardOffsets[shard] > position }) - 1
}

// HashWords returns the SHA-256 hash of words in little-endian order.
func HashWords[Word uint32 | float32](words []Word) Hash {
	hash := sha256.New()
	_ = binary.Write(hash, binary.LittleEndian, words) // A hash never returns an error.
	return Hash(hash.Sum(nil))
}
