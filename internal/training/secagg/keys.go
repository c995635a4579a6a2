package secagg

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/kernel"
)

// Hash is a SHA-256 hash.
type Hash = [sha256.Size]byte

// KeyID is the SHA-256 hash of a signed client key.
type KeyID = identity.KeyID

// seedSize is the length of a mask seed, and of one share of it.
const seedSize = kernel.SeedSize

// NonceSize is the length of a Nonce in bytes.
const NonceSize = 16

// Nonce is a client's join nonce or a trustee's process nonce.
type Nonce [NonceSize]byte

func drawNonce() (nonce Nonce) {
	rand.Read(nonce[:])
	return nonce
}

// A label separates the domain of one hash or key derivation from all others.
// Each ends in a zero byte, so none is a prefix of another.
type label string

const (
	labelCommittee    label = "pomona/secagg/1/committee\x00"
	labelContext      label = "pomona/secagg/1/context\x00"
	labelRotationSeed label = "pomona/secagg/1/rotation-seed\x00"
	labelRecord       label = "pomona/secagg/1/record\x00"
	labelDigest       label = "pomona/secagg/1/digest\x00"
	labelSignature    label = "pomona/secagg/1/signature\x00"
	labelPairSecret   label = "pomona/secagg/1/pair-secret\x00"
	labelPairSeed     label = "pomona/secagg/1/pair-seed\x00"
	labelShareSecret  label = "pomona/secagg/1/share-secret\x00"
	labelShareKey     label = "pomona/secagg/1/share-key\x00"
	labelPackageKey   label = "pomona/secagg/1/package-key\x00"
)

func computeHash(domain label, data []byte) Hash {
	return sha256.Sum256(append([]byte(domain), data...))
}

// secret is 256 bits of key material.
type secret [sha256.Size]byte

// deriveSecret returns HMAC-SHA-256(parent, domain || inputs). For one domain,
// each input must have a fixed length. It spells out RFC 2104 on the stack,
// because crypto/hmac spends most of its time on five allocations for each key.
func (parent secret) deriveSecret(domain label, inputs ...[]byte) secret {
	var buffer [3 * sha256.BlockSize]byte
	message := append(parent.appendPadded(buffer[:0], 0x36), domain...)
	for _, input := range inputs {
		message = append(message, input...)
	}
	innerHash := sha256.Sum256(message)
	return sha256.Sum256(append(parent.appendPadded(buffer[:0], 0x5c), innerHash[:]...))
}

// appendPadded appends the key, extended with zeros to one block, XOR pad in every byte.
func (parent secret) appendPadded(output []byte, pad byte) []byte {
	var block [sha256.BlockSize]byte
	copy(block[:], parent[:])
	for index := 0; index < len(block); index += 8 {
		output = binary.LittleEndian.AppendUint64(output, binary.LittleEndian.Uint64(block[index:])^uint64(pad)*0x0101010101010101)
	}
	return output
}

// exchangeSecret runs X25519 and binds the result to both parties' names. The
// binding keeps a hospital that certifies a copy of another client's public key
// from getting that client's seeds revealed through the copy's dropout.
func exchangeSecret(
	privateKey identity.ExchangePrivateKey, publicKey identity.ExchangePublicKey, domain label, firstName, secondName []byte,
) (secret, error) {
	shared, err := privateKey.ToECDH().ECDH(publicKey.ToECDH())
	if err != nil {
		return secret{}, fmt.Errorf("X25519 with public key %x: %w", publicKey, err)
	}
	return secret(shared).deriveSecret(domain, firstName, secondName), nil
}

// newBlock returns the AES cipher of a key whose type fixes a valid length.
func newBlock(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	return block
}

const tagSize = 16

// singleUseAEAD is AES-256-GCM with a zero nonce, for a key that seals one
// plaintext only.
type singleUseAEAD struct{ aead cipher.AEAD }

var zeroGCMNonce [12]byte

func newSingleUseAEAD(key secret) singleUseAEAD {
	aead, err := cipher.NewGCM(newBlock(key[:]))
	if err != nil {
		panic(err)
	}
	return singleUseAEAD{aead}
}

func (single singleUseAEAD) appendSealed(output, plaintext, associatedData []byte) []byte {
	return single.aead.Seal(output, zeroGCMNonce[:], plaintext, associatedData)
}

func (single singleUseAEAD) appendOpened(output, ciphertext, associatedData []byte) ([]byte, error) {
	return single.aead.Open(output, zeroGCMNonce[:], ciphertext, associatedData)
}

// newShareAEAD returns the cipher of one client's shares for one trustee. The
// join nonce makes the key single-use even if a deviating aggregator puts two
// sessions of one client in the same context.
func newShareAEAD(shareSecret secret, contextHash Hash, joinNonce Nonce) singleUseAEAD {
	return newSingleUseAEAD(shareSecret.deriveSecret(labelShareKey, contextHash[:], joinNonce[:]))
}

// getSealedSize returns the bytes that a client seals to one trustee: a share
// of its self seed, a share of each pairwise seed in neighbor order, and a tag.
// The neighbors' key IDs are the associated data.
func getSealedSize(neighborCount int) int {
	return (1+neighborCount)*seedSize + tagSize
}
