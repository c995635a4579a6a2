package secagg

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/identity"
)

const (
	// MinHospitalCount is the fewest hospitals in a roster or a survivor set.
	MinHospitalCount = 3
	// MaxClientCount bounds a roster.
	MaxClientCount = 1 << 15
)

// ErrTooFewHospitals means that a roster has fewer than MinHospitalCount hospitals.
var ErrTooFewHospitals = errors.New("too few hospitals")

// RosterEntry is one client's join.
type RosterEntry struct {
	Key       *identity.ClientKey
	JoinNonce Nonce
}

// Roster is the clients of one attempt in ascending order of key ID. A client
// index is an index into that order. It is immutable.
type Roster struct {
	entries []RosterEntry
	// hospitals numbers each client's hospital, in order of first appearance.
	hospitals     []int32
	hospitalSizes []int
	tree          merkleTree
}

func compareKeyIDs(first, second KeyID) int { return bytes.Compare(first[:], second[:]) }

func compareEntries(first, second RosterEntry) int { return compareKeyIDs(first.Key.ID, second.Key.ID) }

// NewRoster returns the roster of entries, which may be in any order. A client
// may appear only once.
func NewRoster(entries []RosterEntry) (*Roster, error) {
	if len(entries) > MaxClientCount {
		return nil, fmt.Errorf("roster has %d clients, expected at most %d", len(entries), MaxClientCount)
	}
	roster := &Roster{entries: slices.Clone(entries), hospitals: make([]int32, len(entries))}
	slices.SortFunc(roster.entries, compareEntries)

	hospitalNumbers := map[string]int32{}
	seenClients := make(map[identity.Principal]bool, len(entries))
	leaves := make([]Hash, len(entries))
	for index, entry := range roster.entries {
		key := entry.Key
		if seenClients[key.Principal] {
			return nil, fmt.Errorf("roster repeats %s", key.Principal)
		}
		seenClients[key.Principal] = true
		number, found := hospitalNumbers[key.Principal.Hospital]
		if !found {
			number = int32(len(roster.hospitalSizes))
			hospitalNumbers[key.Principal.Hospital] = number
			roster.hospitalSizes = append(roster.hospitalSizes, 0)
		}
		roster.hospitals[index] = number
		roster.hospitalSizes[number]++
		leaves[index] = entry.computeLeafHash()
	}
	if len(roster.hospitalSizes) < MinHospitalCount {
		return nil, fmt.Errorf("roster has clients of %d hospitals, expected at least %d: %w",
			len(roster.hospitalSizes), MinHospitalCount, ErrTooFewHospitals)
	}
	roster.tree = buildMerkleTree(leaves)
	return roster, nil
}

// computeLeafHash hashes this layout:
//
//	1        merkleLeafPrefix
//	u8 list  client name
//	u8 list  hospital name
//	32, 16   key ID, JoinNonce
func (entry RosterEntry) computeLeafHash() Hash {
	encoded := append(make([]byte, 0, 256), merkleLeafPrefix)
	for _, name := range [...]string{entry.Key.Principal.Name, entry.Key.Principal.Hospital} {
		encoded = append(append(encoded, byte(len(name))), name...)
	}
	return sha256.Sum256(append(append(encoded, entry.Key.ID[:]...), entry.JoinNonce[:]...))
}

// GetHash returns the Merkle root of the entries.
func (roster *Roster) GetHash() Hash { return roster.tree.getRoot() }

// GetClientCount returns m, the number of clients.
func (roster *Roster) GetClientCount() int { return len(roster.entries) }

// GetLargestHospitalSize returns the most clients that one hospital has.
func (roster *Roster) GetLargestHospitalSize() int { return slices.Max(roster.hospitalSizes) }

// GetEntry returns the entry at clientIndex.
func (roster *Roster) GetEntry(clientIndex int) RosterEntry { return roster.entries[clientIndex] }

// FindIndex returns the index of the client whose key is id.
func (roster *Roster) FindIndex(id KeyID) (clientIndex int, found bool) {
	return slices.BinarySearchFunc(roster.entries, id, func(entry RosterEntry, id KeyID) int { return compareKeyIDs(entry.Key.ID, id) })
}

func (roster *Roster) checkEpoch(epoch identity.Epoch) error {
	for _, entry := range roster.entries {
		if entry.Key.Epoch != epoch {
			return fmt.Errorf("key of %s has Epoch %d, expected %d", entry.Key.Principal, entry.Key.Epoch, epoch)
		}
	}
	return nil
}

// compactEntrySize is the size of one client in PrepareRoundRequest.roster.
const compactEntrySize = sha256.Size + NonceSize

// EncodeCompact returns the roster as trustees receive it: each entry's key ID and join nonce.
func (roster *Roster) EncodeCompact() []byte {
	encoded := make([]byte, 0, len(roster.entries)*compactEntrySize)
	for _, entry := range roster.entries {
		encoded = append(append(encoded, entry.Key.ID[:]...), entry.JoinNonce[:]...)
	}
	return encoded
}
