package secagg

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/kernel"
)

var (
	// ErrNotInRoster means that a context does not hold the session's nonce.
	ErrNotInRoster = errors.New("session is not in the roster")
	// ErrAlreadyMasked means that a session has masked its one vector.
	ErrAlreadyMasked = errors.New("session has already masked a vector")
)

// Client is one client process in one epoch. It is safe for concurrent use, and
// may take part in any number of attempts at once.
type Client struct {
	committee    *Committee
	key          *identity.ClientKey
	privateKey   identity.ExchangePrivateKey
	shareSecrets []secret
	pairSecrets  secretCache[secret]
}

// NewClient returns the client that owns key, whose private half is privateKey.
func NewClient(committee *Committee, key *identity.ClientKey, privateKey identity.ExchangePrivateKey) (*Client, error) {
	if privateKey.GetPublicKey() != key.PublicKey {
		return nil, fmt.Errorf("privateKey does not belong to key %s", key.ID)
	}
	client := &Client{committee: committee, key: key, privateKey: privateKey}
	client.pairSecrets.capacity = MaxClientCount
	for trusteeIndex, trustee := range committee.trustees {
		shareSecret, err := exchangeSecret(privateKey, trustee.ExchangeKey, labelShareSecret, key.ID[:], trustee.SigningKey[:])
		if err != nil {
			return nil, fmt.Errorf("trustee %d: %w", trusteeIndex, err)
		}
		client.shareSecrets = append(client.shareSecrets, shareSecret)
	}
	return client, nil
}

// ListMissingKeys returns the neighbors that Session.StartMasking needs AddNeighborKey for.
func (client *Client) ListMissingKeys(neighbors []KeyID) []KeyID {
	var missing []KeyID
	for _, id := range neighbors {
		if _, found := client.pairSecrets.getValue(id); !found {
			missing = append(missing, id)
		}
	}
	return missing
}

// AddNeighborKey caches the secret shared with another client, whose key the
// caller has verified.
func (client *Client) AddNeighborKey(key *identity.ClientKey) error {
	if key.Epoch != client.key.Epoch {
		return fmt.Errorf("neighbor key %s has Epoch %d, expected %d", key.ID, key.Epoch, client.key.Epoch)
	}
	lower, higher := client.key.ID, key.ID
	switch compareKeyIDs(lower, higher) {
	case 0:
		return fmt.Errorf("neighbor key %s is the client's own", key.ID)
	case 1:
		lower, higher = higher, lower
	}
	pairSecret, err := exchangeSecret(client.privateKey, key.PublicKey, labelPairSecret, lower[:], higher[:])
	if err != nil {
		return fmt.Errorf("neighbor key %s: %w", key.ID, err)
	}
	client.pairSecrets.putValue(key.ID, pairSecret)
	return nil
}

func derivePairSeed(pairSecret secret, contextHash Hash) [seedSize]byte {
	seed := pairSecret.deriveSecret(labelPairSeed, contextHash[:])
	return [seedSize]byte(seed[:])
}

// Session is one join. It lives only in memory, so a restarted client cannot
// mask a second vector under a context that it has used.
type Session struct {
	client    *Client
	study     Study
	nonce     Nonce
	hasMasked atomic.Bool
}

// Join starts a session of study, with a fresh nonce.
func (client *Client) Join(study Study) *Session {
	return &Session{client: client, study: study, nonce: drawNonce()}
}

// GetNonce returns the nonce to send with the join.
func (session *Session) GetNonce() Nonce { return session.nonce }

// CheckAssignment checks that assignment is for this session. StartMasking does so
// too; call it first to avoid training for an attempt that the client must sit out.
func (session *Session) CheckAssignment(assignment *Assignment) error {
	client, context := session.client, &assignment.Context
	if err := client.committee.checkContext(context); err != nil {
		return err
	}
	if err := assignment.validateFields(); err != nil {
		return err
	}
	if context.Study != session.study {
		return fmt.Errorf("context Study is %+v, expected %+v", context.Study, session.study)
	}
	if context.Epoch != client.key.Epoch {
		return fmt.Errorf("context Epoch is %d, expected %d", context.Epoch, client.key.Epoch)
	}
	leaf := RosterEntry{Key: client.key, JoinNonce: session.nonce}.computeLeafHash()
	if !verifyMerkleProof(context.RosterHash, leaf, int(assignment.ClientIndex), int(context.ClientCount), assignment.Proof) {
		return fmt.Errorf("proof for ClientIndex %d does not match RosterHash %x: %w",
			assignment.ClientIndex, context.RosterHash, ErrNotInRoster)
	}
	return nil
}

// StartMasking returns a Masker for the client's vector, and the sealed shares to
// upload with it. The vector has Context.GetMaskedLength elements: the encoded,
// noised update, then the check coordinates. It succeeds at most once for a
// session; to retry an upload, send the same bytes. On error nothing changes.
func (session *Session) StartMasking(assignment *Assignment) (masker *Masker, sealedShares []byte, err error) {
	client, context := session.client, &assignment.Context
	if err := session.CheckAssignment(assignment); err != nil {
		return nil, nil, err
	}

	contextHash := context.computeHash()
	seeds := make([]byte, seedSize, (1+len(assignment.Neighbors))*seedSize)
	rand.Read(seeds)
	neighborIDs := make([]byte, 0, len(assignment.Neighbors)*len(KeyID{}))
	lowerCount := 0
	for _, id := range assignment.Neighbors {
		pairSecret, found := client.pairSecrets.getValue(id)
		if !found {
			return nil, nil, fmt.Errorf("neighbor key %s has not been verified and added", id)
		}
		pairSeed := derivePairSeed(pairSecret, contextHash)
		seeds = append(seeds, pairSeed[:]...)
		neighborIDs = append(neighborIDs, id[:]...)
		if compareKeyIDs(id, client.key.ID) < 0 {
			lowerCount++
		}
	}
	if session.hasMasked.Swap(true) {
		return nil, nil, fmt.Errorf("mask for study %q, round %d, attempt %d: %w",
			context.Study.Name, context.Round, context.Attempt, ErrAlreadyMasked)
	}

	shares := splitSeeds(seeds, client.committee.GetSize())
	sealedShares = make([]byte, 0, len(shares)*getSealedSize(len(assignment.Neighbors)))
	for _, trusteeIndex := range context.ListTrustees() {
		aead := newShareAEAD(client.shareSecrets[trusteeIndex], contextHash, session.nonce)
		sealedShares = aead.appendSealed(sealedShares, shares[trusteeIndex], neighborIDs)
	}
	higherStart := (1 + lowerCount) * seedSize
	return &Masker{
		addedSeeds:      slices.Concat(seeds[:seedSize], seeds[higherStart:]),
		subtractedSeeds: seeds[seedSize:higherStart],
		checkStart:      context.Parameters.GetVectorLength(),
	}, sealedShares, nil
}

// Masker masks one vector from its start to its end, so no coordinate's masks
// can be applied to two values. It is not safe for concurrent use.
type Masker struct {
	addedSeeds, subtractedSeeds []byte
	// offset is the next coordinate, and checkStart the first check coordinate.
	offset, checkStart int
}

// MaskBlock masks the next len(block) coordinates in place, and sets the check coordinates among them. It then rounds
// the others to their high bitWidth bits. Unless roundingErrors is nil, it has an element for each of those, which
// receives what the rounding added.
//
// The rounding reads only masked values, so the result is a function of the unrounded upload and reveals no more.
func (masker *Masker) MaskBlock(block []uint32, bitWidth int, roundingErrors []uint32) {
	checkStart := min(max(masker.checkStart-masker.offset, 0), len(block))
	clear(block[checkStart:])
	kernel.AddMasks(block, masker.offset, masker.addedSeeds)
	kernel.SubtractMasks(block, masker.offset, masker.subtractedSeeds)
	masker.offset += len(block)
	if bitWidth == WholeBitWidth {
		clear(roundingErrors)
	} else {
		kernel.RoundWords(block[:checkStart], roundingErrors, WholeBitWidth-bitWidth)
	}
}
