package secagg

import (
	"errors"
	"fmt"
	"sync"
)

var (
	// ErrStaleNonce means that a context does not hold a live nonce of this
	// trustee process.
	ErrStaleNonce = errors.New("stale trustee nonce")
	// ErrSecondSurvivorSet means that the trustee has signed another digest for
	// the same context.
	ErrSecondSurvivorSet = errors.New("context already has a signed survivor set")
)

// signaturesPerNonce is the number of contexts after which the nonce rotates.
// An attempt loses a trustee only if that many others are signed while it runs.
const signaturesPerNonce = 1 << 16

// signingLog ensures that a trustee signs at most one digest for a context,
// ever, with bounded memory and no disk. Invariant: for each live nonce, the
// log holds every context with that nonce that was signed. Forgetting contexts,
// by rotation or by a restart, therefore also retires their nonce.
//
// It is safe for concurrent use. recordDigest checks and records under one lock, so
// of two concurrent calls with different digests for one context, at most one succeeds.
type signingLog struct {
	rotationInterval int

	mutex             sync.Mutex // guards the fields below
	current, previous nonceGeneration
	// signedCount counts the contexts signed since the last rotation.
	signedCount int
}

type nonceGeneration struct {
	nonce            Nonce
	digestsByContext map[Hash]Hash
}

func newNonceGeneration() nonceGeneration {
	return nonceGeneration{nonce: drawNonce(), digestsByContext: map[Hash]Hash{}}
}

func newSigningLog(rotationInterval int) *signingLog {
	return &signingLog{rotationInterval: rotationInterval, current: newNonceGeneration(), previous: newNonceGeneration()}
}

func (log *signingLog) getNonce() Nonce {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.current.nonce
}

func (log *signingLog) findDigestsLocked(nonce Nonce) (map[Hash]Hash, error) {
	switch nonce {
	case log.current.nonce:
		return log.current.digestsByContext, nil
	case log.previous.nonce:
		return log.previous.digestsByContext, nil
	}
	return nil, fmt.Errorf("context has trustee nonce %x, expected %x: %w", nonce, log.current.nonce, ErrStaleNonce)
}

func (log *signingLog) checkNonce(nonce Nonce) error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	_, err := log.findDigestsLocked(nonce)
	return err
}

// recordDigest must succeed before digest is signed. An identical retry succeeds.
func (log *signingLog) recordDigest(nonce Nonce, contextHash, digest Hash) error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	digestsByContext, err := log.findDigestsLocked(nonce)
	if err != nil {
		return err
	}
	if signedDigest, found := digestsByContext[contextHash]; found {
		if signedDigest != digest {
			return fmt.Errorf("digest is %x, expected %x: %w", digest, signedDigest, ErrSecondSurvivorSet)
		}
		return nil
	}
	digestsByContext[contextHash] = digest
	if log.signedCount++; log.signedCount == log.rotationInterval {
		log.current, log.previous, log.signedCount = newNonceGeneration(), log.current, 0
	}
	return nil
}
