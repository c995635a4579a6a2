package rlwe

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

const (
	// CheckCount is the number of check coordinates. Each is a copy of a noised coordinate under
	// a one-time pad that is independent of the ring secret.
	CheckCount = 4
	// keyLength is Dimension + CheckCount, rounded up to kernel.MaskAlignment.
	keyLength = Dimension + kernel.MaskAlignment
)

// Key holds a ring secret and the check pads, or an additive share of them.
type Key [keyLength]uint32

// Hash is a SHA-256 hash.
type Hash = [sha256.Size]byte

// Attempt holds the public values of one attempt. The prototype omits signatures and survivor checks.
type Attempt struct {
	FaultCount, TrusteeCount int
	ContextHash              Hash
	Public                   []uint32
	// Subsets has, for each seed, the bitmask of the FaultCount trustees that do not receive it.
	Subsets []uint
}

// NewAttempt returns an attempt with 3*faultCount + 1 trustees and a random context hash.
func NewAttempt(faultCount, vectorLength int) *Attempt {
	attempt := &Attempt{
		FaultCount:   faultCount,
		TrusteeCount: 3*faultCount + 1,
		Public:       ExpandPublicPolynomials("deployment", vectorLength),
	}
	rand.Read(attempt.ContextHash[:])
	for subset := range uint(1) << attempt.TrusteeCount {
		if bits.OnesCount(subset) == faultCount {
			attempt.Subsets = append(attempt.Subsets, subset)
		}
	}
	return attempt
}

// Contribution is the part of an upload that the trustees read.
type Contribution struct {
	ClientIndex int
	// SeedHashes has one hash for each subset. The signed digest must cover it.
	SeedHashes  []byte
	SealedSeeds [][]byte
}

// newShareAEAD derives its key from a public placeholder for secagg's cached X25519 secret.
func (attempt *Attempt) newShareAEAD(clientIndex, trusteeIndex int) cipher.AEAD {
	mac := hmac.New(sha256.New, []byte{byte(clientIndex), byte(clientIndex >> 8), byte(trusteeIndex)})
	mac.Write(attempt.ContextHash[:])
	block, _ := aes.NewCipher(mac.Sum(nil))
	aead, _ := cipher.NewGCM(block)
	return aead
}

var zeroNonce = make([]byte, 12)

func (attempt *Attempt) hashSeed(clientIndex, subsetIndex int, seed *[kernel.SeedSize]byte) Hash {
	message := [52]byte{byte(clientIndex), byte(clientIndex >> 8), byte(subsetIndex), byte(subsetIndex >> 8)}
	copy(message[4:], attempt.ContextHash[:])
	copy(message[36:], seed[:])
	return sha256.Sum256(message[:])
}

func (key *Key) computeHash() Hash {
	return sha256.Sum256((*[4 * keyLength]byte)(unsafe.Pointer(key))[:])
}

func getCheckedIndex(checkIndex, vectorLength int) int {
	return checkIndex * (vectorLength - 1) / (CheckCount - 1)
}

// MaskVector masks vector in place. It holds the noised update, then CheckCount spare elements.
func (attempt *Attempt) MaskVector(clientIndex int, vector []uint32) Contribution {
	var key, share Key
	contribution := Contribution{ClientIndex: clientIndex, SealedSeeds: make([][]byte, attempt.TrusteeCount)}
	for subsetIndex, subset := range attempt.Subsets {
		// Rejecting a seed with any word of at least Modulus (probability 0.6%) removes the modulo bias.
		var seed [kernel.SeedSize]byte
		for isRejected := true; isRejected; isRejected = slices.Max(share[:]) >= Modulus {
			rand.Read(seed[:])
			kernel.ExpandMask(share[:], 0, &seed)
		}
		AddResidues(key[:], share[:])
		hash := attempt.hashSeed(clientIndex, subsetIndex, &seed)
		contribution.SeedHashes = append(contribution.SeedHashes, hash[:]...)
		for trusteeIndex := range attempt.TrusteeCount {
			if subset>>trusteeIndex&1 == 0 {
				contribution.SealedSeeds[trusteeIndex] = append(contribution.SealedSeeds[trusteeIndex], seed[:]...)
			}
		}
	}
	for trusteeIndex, seeds := range contribution.SealedSeeds {
		contribution.SealedSeeds[trusteeIndex] = attempt.newShareAEAD(clientIndex, trusteeIndex).
			Seal(nil, zeroNonce, seeds, contribution.SeedHashes)
	}
	vectorLength := len(vector) - CheckCount
	for checkIndex := range CheckCount {
		value := int64(int32(vector[getCheckedIndex(checkIndex, vectorLength)]))
		vector[vectorLength+checkIndex] = uint32((value + Modulus + int64(key[Dimension+checkIndex])) % Modulus)
	}
	ApplyMask(vector[:vectorLength], attempt.Public, (*[Dimension]uint32)(key[:]), true)
	return contribution
}

// PrepareSums returns one trustee's sums and their hashes by subset index. It publishes the
// hashes in Prepare, and the sums only after the commit.
func (attempt *Attempt) PrepareSums(
	trusteeIndex int,
	survivors []Contribution,
) (sums []*Key, hashes []Hash, err error) {
	sums, hashes = make([]*Key, len(attempt.Subsets)), make([]Hash, len(attempt.Subsets))
	var subsetIndexes []int
	for subsetIndex, subset := range attempt.Subsets {
		if subset>>trusteeIndex&1 == 0 {
			subsetIndexes, sums[subsetIndex] = append(subsetIndexes, subsetIndex), new(Key)
		}
	}
	var seeds []byte
	share := new(Key)
	for _, survivor := range survivors {
		seeds, err = attempt.newShareAEAD(survivor.ClientIndex, trusteeIndex).
			Open(seeds[:0], zeroNonce, survivor.SealedSeeds[trusteeIndex], survivor.SeedHashes)
		if err != nil || len(seeds) != len(subsetIndexes)*kernel.SeedSize ||
			len(survivor.SeedHashes) != len(sums)*sha256.Size {
			return nil, nil, fmt.Errorf("client %d: SealedSeeds[%d] is invalid", survivor.ClientIndex, trusteeIndex)
		}
		for seedIndex, subsetIndex := range subsetIndexes {
			seed := (*[kernel.SeedSize]byte)(seeds[seedIndex*kernel.SeedSize:])
			if attempt.hashSeed(
				survivor.ClientIndex,
				subsetIndex,
				seed,
			) != Hash(
				survivor.SeedHashes[subsetIndex*sha256.Size:],
			) {
				return nil, nil, fmt.Errorf(
					"client %d: seed of subset %d does not match SeedHashes",
					survivor.ClientIndex,
					subsetIndex,
				)
			}
			kernel.ExpandMask(share[:], 0, seed)
			AddResidues(sums[subsetIndex][:], share[:])
		}
	}
	for _, subsetIndex := range subsetIndexes {
		hashes[subsetIndex] = sums[subsetIndex].computeHash()
	}
	return sums, hashes, nil
}

// SelectHashes returns, for each subset, the hash that FaultCount + 1 of its holders reported.
// On error the attempt must abort before the commit.
func (attempt *Attempt) SelectHashes(hashesByTrustee map[int][]Hash) ([]Hash, error) {
	selected := make([]Hash, len(attempt.Subsets))
	for subsetIndex, subset := range attempt.Subsets {
		voteCounts := map[Hash]int{}
		for trusteeIndex, hashes := range hashesByTrustee {
			if hash := hashes[subsetIndex]; subset>>trusteeIndex&1 == 0 {
				if voteCounts[hash]++; voteCounts[hash] > attempt.FaultCount {
					selected[subsetIndex] = hash
				}
			}
		}
		if selected[subsetIndex] == (Hash{}) {
			return nil, fmt.Errorf("subset %d has no hash with %d votes", subsetIndex, attempt.FaultCount+1)
		}
	}
	return selected, nil
}

// UnmaskSum returns the survivors' sum as int32 values. It ignores sums that do not match hashes.
func (attempt *Attempt) UnmaskSum(maskedSum []uint32, hashes []Hash, replies [][]*Key) ([]uint32, error) {
	var key Key
	for subsetIndex, hash := range hashes {
		replyIndex := slices.IndexFunc(
			replies,
			func(sums []*Key) bool { return sums[subsetIndex] != nil && sums[subsetIndex].computeHash() == hash },
		)
		if replyIndex < 0 {
			return nil, fmt.Errorf("none of %d replies matches the hash of subset %d", len(replies), subsetIndex)
		}
		AddResidues(key[:], replies[replyIndex][subsetIndex][:])
	}
	for index, value := range key {
		key[index] = (Modulus - value) % Modulus
	}
	vectorLength := len(maskedSum) - CheckCount
	sum := slices.Clone(maskedSum[:vectorLength])
	ApplyMask(sum, attempt.Public, (*[Dimension]uint32)(key[:]), false)
	for checkIndex := range CheckCount {
		expected := int64(maskedSum[vectorLength+checkIndex]) + int64(key[Dimension+checkIndex])
		if index := getCheckedIndex(checkIndex, vectorLength); (expected-int64(int32(sum[index])))%Modulus != 0 {
			return nil, fmt.Errorf("check coordinate %d does not match coordinate %d", checkIndex, index)
		}
	}
	return sum, nil
}
