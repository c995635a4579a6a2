package secagg

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestDeriveSecretMatchesHMAC(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parent := secret(rapid.SliceOfN(rapid.Byte(), sha256.Size, sha256.Size).Draw(t, "parent"))
		input := rapid.SliceOfN(rapid.Byte(), 200, 200).Draw(t, "input")[:rapid.IntRange(0, 200).Draw(t, "length")]
		mac := hmac.New(sha256.New, parent[:])
		mac.Write(append([]byte(labelPairSeed), input...))
		if derived, expected := parent.deriveSecret(
			labelPairSeed, input[:len(input)/2], input[len(input)/2:],
		), mac.Sum(nil); !bytes.Equal(derived[:], expected) {
			t.Fatalf("derived secret is %x, expected %x", derived, expected)
		}
	})
}

func TestSortCycleMatchesSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		elements := rapid.SliceOfN(rapid.Uint64(), 1, 300).Draw(t, "elements")
		sorted := make([]uint64, len(elements))
		if sortCycle(sorted, elements); !slices.Equal(sorted, slices.Sorted(slices.Values(elements))) {
			t.Fatalf("sortCycle returned %v", sorted)
		}
	})
}

func TestFieldMatchesAES(t *testing.T) {
	// The examples of FIPS 197, section 4.2, in two lanes of one word.
	if product := multiplyBytes(0x83<<56|0x13, 0x57); product != 0xc1<<56|0xfe {
		t.Errorf("product is %#x, expected 0xc1000000000000fe", product)
	}
	for scalar := 1; scalar < 256; scalar++ {
		if product := multiplyScalars(byte(scalar), invertScalar(byte(scalar))); product != 1 {
			t.Errorf("%d times its inverse is %d", scalar, product)
		}
	}
}

func TestThresholdOfSharesIsNecessaryAndSufficient(t *testing.T) {
	seeds := slices.Concat([]byte("0123456789abcdef"), make([]byte, seedSize))
	for trusteeCount, expectedSubsetCount := range map[int]int{4: 6, 7: 35, 10: 210, 13: 1287} {
		shares := map[int][]byte{}
		var indexes []int
		for index, share := range splitSeeds(seeds, trusteeCount) {
			shares[index], indexes = share, append(indexes, index)
		}
		subsetCount := 0
		for subset := range enumerateSubsets(indexes, computeThreshold(trusteeCount)) {
			subsetCount++
			if !bytes.Equal(reconstructSeeds(shares, subset), seeds) || bytes.Equal(reconstructSeeds(shares, subset[1:]), seeds) {
				t.Fatalf("%d trustees: expected subset %v, and no smaller one, to reconstruct the seeds", trusteeCount, subset)
			}
		}
		if subsetCount != expectedSubsetCount {
			t.Errorf("%d trustees have %d subsets, expected %d", trusteeCount, subsetCount, expectedSubsetCount)
		}
	}
}

// With 7 trustees, any 2 shares of a constant secret take all 65,536 values.
func TestSharesBelowThresholdAreUniform(t *testing.T) {
	shares := splitSeeds(make([]byte, 1<<18), 7)
	for pair := range enumerateSubsets([]int{0, 1, 2, 3, 4, 5, 6}, 2) {
		var counts [1 << 16]int32
		for index, first := range shares[pair[0]] {
			counts[int(first)<<8|int(shares[pair[1]][index])]++
		}
		chiSquare := 0.0
		for _, count := range counts {
			chiSquare += float64((count-4)*(count-4)) / 4
		}
		// The mean is 65,535 and the standard deviation about 360.
		if chiSquare > 69_000 {
			t.Errorf("shares %v have chi-square %.0f, expected at most 69000", pair, chiSquare)
		}
	}
}

func TestMerkleProofVerifiesOnlyItsOwnLeaf(t *testing.T) {
	var leaves []Hash
	for leafCount := 1; leafCount <= 33; leafCount++ {
		leaves = append(leaves, sha256.Sum256([]byte{byte(leafCount)}))
		tree := buildMerkleTree(leaves)
		for index, leaf := range leaves {
			proof := tree.buildProof(index)
			for claimedIndex := range leafCount + 1 {
				if isValid := verifyMerkleProof(tree.getRoot(), leaf, claimedIndex, leafCount, proof); isValid != (claimedIndex == index) {
					t.Fatalf("leaf %d of %d at index %d: valid is %t", index, leafCount, claimedIndex, isValid)
				}
			}
			if verifyMerkleProof(tree.getRoot(), Hash{}, index, leafCount, proof) ||
				verifyMerkleProof(tree.getRoot(), leaf, index, leafCount, append(proof, leaf)) ||
				leafCount > 1 && verifyMerkleProof(tree.getRoot(), leaf, index, leafCount, proof[1:]) {
				t.Fatalf("leaf %d of %d: a wrong leaf or proof length verifies", index, leafCount)
			}
		}
	}
}

func TestSigningLogNeverAcceptsSecondDigest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const rotationInterval = 3
		log := newSigningLog(rotationInterval)
		nonces := []Nonce{log.getNonce()}
		signedDigests := map[Hash]Hash{}
		for range 60 {
			if rapid.IntRange(0, 19).Draw(t, "restart") == 19 {
				log = newSigningLog(rotationInterval)
			}
			if !slices.Contains(nonces, log.getNonce()) {
				nonces = append(nonces, log.getNonce())
			}
			nonceIndex := len(nonces) - 1 - rapid.IntRange(0, min(3, len(nonces)-1)).Draw(t, "nonceAge")
			contextHash := Hash{byte(nonceIndex), rapid.ByteMax(5).Draw(t, "context")}
			digest := Hash{rapid.ByteMax(1).Draw(t, "digest")}
			signedDigest, isSigned := signedDigests[contextHash]
			isConflict, isCurrent := isSigned && signedDigest != digest, nonces[nonceIndex] == log.getNonce()
			err := log.recordDigest(nonces[nonceIndex], contextHash, digest)
			if err == nil {
				signedDigests[contextHash] = digest
			}
			if isConflict && err == nil || !isConflict && isCurrent && err != nil {
				t.Fatalf("conflict %t, current nonce %t: error %v", isConflict, isCurrent, err)
			}
			if size := len(log.current.digestsByContext) + len(log.previous.digestsByContext); size > 2*rotationInterval {
				t.Fatalf("log holds %d contexts, expected at most %d", size, 2*rotationInterval)
			}
		}
	})
}

func TestNonceOutlivesOneRotation(t *testing.T) {
	log := newSigningLog(1)
	nonce := log.getNonce()
	for index, expectedError := range []error{nil, nil, ErrStaleNonce} {
		if err := log.recordDigest(nonce, Hash{byte(index)}, Hash{}); !errors.Is(err, expectedError) {
			t.Errorf("after %d rotations: error %v, expected %v", index, err, expectedError)
		}
	}
}

func TestSecretCacheKeepsRecentlyUsedValues(t *testing.T) {
	cache := secretCache[int]{capacity: 4}
	cache.putValue(KeyID{}, -1)
	for index := 1; index < 100; index++ {
		cache.putValue(KeyID{byte(index)}, index)
		if value, _ := cache.getValue(KeyID{}); value != -1 || len(cache.current)+len(cache.previous) > 8 {
			t.Fatalf("after %d values: value %d, size %d; expected -1 and at most 8", index, value, len(cache.current)+len(cache.previous))
		}
	}
}
