package secagg

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// trusteeKeyCapacity is the number of client keys that a trustee always keeps.
const trusteeKeyCapacity = 4 * MaxClientCount

// ErrNotCommitted means that a commit is not of the attempt and digest requested.
var ErrNotCommitted = errors.New("attempt is not committed")

// Trustee is one trustee process. It is safe for concurrent use.
type Trustee struct {
	committee *Committee
	index     int
	keys      *identity.TrusteeKeys
	clients   secretCache[*knownClient]
	log       *signingLog
}

type knownClient struct {
	key         *identity.ClientKey
	shareSecret secret
}

// NewTrustee returns the member of committee that owns the keys, with a fresh nonce.
func NewTrustee(committee *Committee, keys *identity.TrusteeKeys) (*Trustee, error) {
	return newTrustee(committee, keys, newSigningLog(signaturesPerNonce))
}

// WithCommittee returns the same process as a member of committee. It keeps its nonce and its
// record of signed contexts, and knows no client key, so that each is verified again.
func (trustee *Trustee) WithCommittee(committee *Committee) (*Trustee, error) {
	return newTrustee(committee, trustee.keys, trustee.log)
}

func newTrustee(committee *Committee, keys *identity.TrusteeKeys, log *signingLog) (*Trustee, error) {
	signingKey, exchangeKey := keys.SigningKey.GetPublicKey(), keys.ExchangeKey.GetPublicKey()
	index := slices.IndexFunc(committee.trustees, func(member identity.Trustee) bool {
		return member.SigningKey == signingKey && member.ExchangeKey == exchangeKey
	})
	if index < 0 {
		return nil, fmt.Errorf("no trustee in the manifest has signing key %x and exchange key %x", signingKey, exchangeKey)
	}
	trustee := &Trustee{committee: committee, index: index, keys: keys, log: log}
	trustee.clients.capacity = trusteeKeyCapacity
	return trustee, nil
}

// GetIndex returns the trustee's index in the committee.
func (trustee *Trustee) GetIndex() int { return trustee.index }

// GetNonce returns the nonce that a new context must hold for this trustee.
func (trustee *Trustee) GetNonce() Nonce { return trustee.log.getNonce() }

// HasClientKey reports whether the key was added and is still cached.
func (trustee *Trustee) HasClientKey(id KeyID) bool {
	_, found := trustee.clients.getValue(id)
	return found
}

// AddClientKey caches the secret shared with a client, whose key the caller has
// verified.
func (trustee *Trustee) AddClientKey(key *identity.ClientKey) error {
	shareSecret, err := exchangeSecret(trustee.keys.ExchangeKey, key.PublicKey, labelShareSecret, key.ID[:],
		trustee.committee.trustees[trustee.index].SigningKey[:])
	if err != nil {
		return fmt.Errorf("key of %s: %w", key.Principal, err)
	}
	trustee.clients.putValue(key.ID, &knownClient{key: key, shareSecret: shareSecret})
	return nil
}

// ListMissingKeys returns the indexes of the clients in compactRoster, a result of
// Roster.EncodeCompact, whose keys are not cached.
func (trustee *Trustee) ListMissingKeys(compactRoster []byte) ([]uint32, error) {
	if size := len(compactRoster); size%compactEntrySize != 0 || size > MaxClientCount*compactEntrySize {
		return nil, fmt.Errorf("roster has %d bytes, expected %d for each of at most %d clients", size, compactEntrySize, MaxClientCount)
	}
	_, _, missingIndexes := trustee.resolveRoster(compactRoster)
	return missingIndexes, nil
}

// Prepare runs every check on a survivor set, and then signs its digest and
// seals the shares that Reveal will return. Missing keys and bad shares are
// reported in the response instead. It ignores request.SignedKeys, which the
// caller verifies and passes to AddClientKey first. study must come from the
// ledger, not from the aggregator.
func (trustee *Trustee) Prepare(request *pomonav1.PrepareRoundRequest, study Study) (*pomonav1.PrepareRoundResponse, error) {
	record, err := ParseRecord(request.GetRecord())
	if err != nil {
		return nil, err
	}
	context := &record.Context
	if err := trustee.committee.checkContext(context); err != nil {
		return nil, err
	}
	if context.Study != study {
		return nil, fmt.Errorf("context Study is %+v, expected %+v", context.Study, study)
	}
	nonce := context.TrusteeNonces[trustee.index]
	if err := trustee.log.checkNonce(nonce); err != nil {
		return nil, err
	}
	if expectedSize := int(context.ClientCount) * compactEntrySize; len(request.GetRoster()) != expectedSize {
		return nil, fmt.Errorf("roster has %d bytes, expected %d for ClientCount %d",
			len(request.GetRoster()), expectedSize, context.ClientCount)
	}
	entries, shareSecrets, missingIndexes := trustee.resolveRoster(request.GetRoster())
	if missingIndexes != nil {
		return &pomonav1.PrepareRoundResponse{MissingKeyIndexes: missingIndexes}, nil
	}
	roster, neighbors, err := checkRecord(record, entries)
	if err != nil {
		return nil, err
	}
	shares, badIndexes, err := trustee.selectShares(record, roster, neighbors, shareSecrets, request.GetSealedShares())
	if err != nil {
		return nil, err
	}
	if badIndexes != nil {
		return &pomonav1.PrepareRoundResponse{BadShareIndexes: badIndexes}, nil
	}

	digest := record.ComputeDigest()
	if err := trustee.log.recordDigest(nonce, context.computeHash(), digest); err != nil {
		return nil, err
	}
	return &pomonav1.PrepareRoundResponse{
		Signature:     ed25519.Sign(trustee.keys.SigningKey.ToEd25519(), buildSignedMessage(digest)),
		SealedPackage: trustee.newPackageAEAD(digest).appendSealed(nil, shares, nil),
	}, nil
}

// resolveRoster looks up each key ID of a compact roster among the verified keys.
func (trustee *Trustee) resolveRoster(compactRoster []byte) (entries []RosterEntry, shareSecrets []secret, missingIndexes []uint32) {
	entries = make([]RosterEntry, len(compactRoster)/compactEntrySize)
	shareSecrets = make([]secret, len(entries))
	for index := range entries {
		encoded := compactRoster[index*compactEntrySize:]
		client, found := trustee.clients.getValue(KeyID(encoded))
		if !found {
			missingIndexes = append(missingIndexes, uint32(index))
			continue
		}
		entries[index] = RosterEntry{Key: client.key, JoinNonce: Nonce(encoded[len(KeyID{}):])}
		shareSecrets[index] = client.shareSecret
	}
	return entries, shareSecrets, missingIndexes
}

// checkRecord derives the roster and the graph from entries, and checks record
// against them. ParseRecord derived the parameters from the counts checked here.
func checkRecord(record *Record, entries []RosterEntry) (*Roster, graph, error) {
	context := &record.Context
	if !slices.IsSortedFunc(entries, compareEntries) {
		return nil, nil, fmt.Errorf("roster of %d clients is not in ascending order of key ID", len(entries))
	}
	roster, err := NewRoster(entries)
	if err != nil {
		return nil, nil, err
	}
	if roster.GetHash() != context.RosterHash {
		return nil, nil, fmt.Errorf("context RosterHash is %x, expected %x", context.RosterHash, roster.GetHash())
	}
	if err := roster.checkEpoch(context.Epoch); err != nil {
		return nil, nil, err
	}
	if largestSize := roster.GetLargestHospitalSize(); int(context.LargestHospitalSize) != largestSize {
		return nil, nil, fmt.Errorf("context LargestHospitalSize is %d, expected %d", context.LargestHospitalSize, largestSize)
	}
	neighbors := buildGraph(roster, context.Parameters.MinHonestSurvivors)
	if _, err := checkSurvivors(roster, neighbors, record.Survived, context.Parameters.MinHonestSurvivors); err != nil {
		return nil, nil, err
	}
	if counts := countResidualSeeds(neighbors, record.Survived); record.seedCounts != counts {
		return nil, nil, fmt.Errorf("record has seed counts %+v, expected %+v", record.seedCounts, counts)
	}
	return roster, neighbors, nil
}

// selectShares opens every survivor's sealed shares and returns those of the
// residual seeds: first the added masks, then the subtracted ones.
func (trustee *Trustee) selectShares(
	record *Record, roster *Roster, neighbors graph, shareSecrets []secret, sealedShares []byte,
) (shares []byte, badIndexes []uint32, err error) {
	expectedSize := 0
	for client, survived := range record.Survived {
		if survived {
			expectedSize += getSealedSize(len(neighbors[client]))
		}
	}
	if hash := sha256.Sum256(sealedShares); len(sealedShares) != expectedSize || hash != record.shareHashes[trustee.index] {
		return nil, nil, fmt.Errorf("sealed_shares has %d bytes with hash %x, expected %d with %x",
			len(sealedShares), hash, expectedSize, record.shareHashes[trustee.index])
	}

	contextHash := record.Context.computeHash()
	added, subtracted := make([]byte, 0, record.seedCounts.getShareSize()), make([]byte, 0, int(record.seedCounts.subtracted)*seedSize)
	var neighborIDs, opened []byte
	for client, survived := range record.Survived {
		if !survived {
			continue
		}
		sealed := sealedShares[:getSealedSize(len(neighbors[client]))]
		sealedShares = sealedShares[len(sealed):]
		neighborIDs = neighborIDs[:0]
		for _, neighbor := range neighbors[client] {
			neighborIDs = append(neighborIDs, roster.entries[neighbor].Key.ID[:]...)
		}
		aead := newShareAEAD(shareSecrets[client], contextHash, roster.entries[client].JoinNonce)
		if opened, err = aead.appendOpened(opened[:0], sealed, neighborIDs); err != nil {
			badIndexes = append(badIndexes, uint32(client))
			continue
		}
		visitResidualSeeds(neighbors, record.Survived, client, func(seedIndex int, isAdded bool) {
			share := opened[seedIndex*seedSize:][:seedSize]
			if isAdded {
				added = append(added, share...)
			} else {
				subtracted = append(subtracted, share...)
			}
		})
	}
	return append(added, subtracted...), badIndexes, nil
}

// newPackageAEAD returns the cipher of the package for digest. The digest
// determines the plaintext, so the key seals only one. A package is that
// ciphertext and its tag; the record's format version covers it.
func (trustee *Trustee) newPackageAEAD(digest Hash) singleUseAEAD {
	return newSingleUseAEAD(secret(trustee.keys.ExchangeKey.ToECDH().Bytes()).deriveSecret(labelPackageKey, digest[:]))
}

// Reveal opens this trustee's package in commit, if commit is of the requested
// attempt and digest and a quorum signed its record. It needs no state from
// Prepare. The caller must have read commit from the ledger itself.
func (trustee *Trustee) Reveal(request *pomonav1.RevealSharesRequest, commit *pomonav1.GetCommittedRoundResponse) ([]byte, error) {
	record, err := ParseRecord(commit.GetSealedSum().GetUnmaskingRecord())
	if err != nil {
		return nil, err
	}
	context, digest := &record.Context, record.ComputeDigest()
	if err := trustee.committee.checkContext(context); err != nil {
		return nil, err
	}
	// The ledger does not interpret the record, so a commit of one attempt could
	// carry the record of another, whose patients were never charged.
	for _, attempt := range []*pomonav1.AttemptID{commit.GetAttempt(), request.GetAttempt()} {
		if attempt.GetStudy() != context.Study.Name || attempt.GetRound() != context.Round || attempt.GetAttempt() != context.Attempt {
			return nil, fmt.Errorf("committed record is of study %q, round %d, attempt %d, expected %q, %d, %d: %w", context.Study.Name,
				context.Round, context.Attempt, attempt.GetStudy(), attempt.GetRound(), attempt.GetAttempt(), ErrNotCommitted)
		}
	}
	for _, expectedDigest := range [][]byte{commit.GetCertificate().GetDigest(), request.GetDigest()} {
		if !bytes.Equal(digest[:], expectedDigest) {
			return nil, fmt.Errorf("committed record has digest %x, expected %.32x: %w", digest, expectedDigest, ErrNotCommitted)
		}
	}
	if err := trustee.committee.verifyQuorum(digest, commit.GetCertificate().GetSignatures()); err != nil {
		return nil, err
	}
	name := trustee.committee.GetName(trustee.index)
	for _, sealed := range commit.GetSealedSum().GetPackages() {
		if sealed.GetTrustee() == name {
			shares, err := trustee.newPackageAEAD(digest).appendOpened(nil, sealed.GetPackage(), nil)
			if err != nil {
				return nil, fmt.Errorf("package of trustee %q was not sealed for digest %x: %w", name, digest, err)
			}
			return shares, nil
		}
	}
	return nil, fmt.Errorf("commit with digest %x has no package of trustee %q", digest, name)
}
