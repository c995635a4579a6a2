package secagg

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// MaxSealedSharesSize bounds the sealed shares of one client, in bytes.
const MaxSealedSharesSize = MaxTrusteeCount * ((1+maxDegree)*seedSize + tagSize)

// ErrRoundClosed means that the survivors are already fixed.
var ErrRoundClosed = errors.New("round is closed")

// OverlapError means that an upload was not added because some of its
// contributors are already in the sum.
type OverlapError struct {
	// AcceptedIndexes lists the upload's contributors that are in the sum.
	AcceptedIndexes []int
}

func (err *OverlapError) Error() string {
	return fmt.Sprintf("upload repeats the accepted clients %v", err.AcceptedIndexes)
}

// Contribution names one client whose masked vector is in an upload.
type Contribution struct {
	ClientIndex  int
	SealedShares []byte
}

// Round is the aggregator's side of one attempt. It is safe for concurrent use.
type Round struct {
	context   Context
	roster    *Roster
	neighbors graph
	trustees  []int
	// encodedContext is the prefix of every encoded assignment.
	encodedContext []byte

	// mutex guards the fields below, which are immutable once isClosed is set.
	// maskedSum is the sum of exactly the clients that have sealedShares. It is unset before the first upload.
	mutex         sync.Mutex
	maskedSum     Vector
	sealedShares  [][]byte
	acceptedCount int
	isClosed      bool
}

// NewRound starts an attempt, and completes context from committee and roster.
// It fails with ErrNoQuorum if too few trustees gave a nonce, and with the
// errors of quantization.DeriveParameters.
func NewRound(committee *Committee, context Context, roster *Roster) (*Round, error) {
	context.TrusteeNonces = slices.Clone(context.TrusteeNonces)
	context.Deployment, context.CommitteeHash, context.RosterHash = committee.deployment, committee.hash, roster.GetHash()
	context.ClientCount, context.LargestHospitalSize = uint32(roster.GetClientCount()), uint32(roster.GetLargestHospitalSize())
	var err error
	if context.Parameters, err = context.deriveParameters(); err != nil {
		return nil, err
	}
	if err := committee.checkContext(&context); err != nil {
		return nil, err
	}
	if err := roster.checkEpoch(context.Epoch); err != nil {
		return nil, err
	}
	return &Round{
		context:        context,
		encodedContext: encodeValue(&context),
		roster:         roster,
		neighbors:      buildGraph(roster, context.Parameters.MinHonestSurvivors),
		trustees:       context.ListTrustees(),
		sealedShares:   make([][]byte, roster.GetClientCount()),
	}, nil
}

// GetContext returns the attempt's context, which the caller must not modify.
func (round *Round) GetContext() *Context { return &round.context }

// GetAssignment returns the assignment of the client at clientIndex.
func (round *Round) GetAssignment(clientIndex int) *Assignment {
	neighborIDs := make([]KeyID, len(round.neighbors[clientIndex]))
	for index, neighbor := range round.neighbors[clientIndex] {
		neighborIDs[index] = round.roster.entries[neighbor].Key.ID
	}
	return &Assignment{
		Context:     round.context,
		ClientIndex: uint32(clientIndex),
		Proof:       round.roster.tree.buildProof(clientIndex),
		Neighbors:   neighborIDs,
	}
}

// EncodeAssignment returns GetAssignment(clientIndex).EncodeBytes(), without encoding the context again.
func (round *Round) EncodeAssignment(clientIndex int) []byte {
	assignment := round.GetAssignment(clientIndex)
	capacity := len(round.encodedContext) + (1+len(assignment.Proof)+len(assignment.Neighbors))*sha256.Size
	builder := cryptobyte.NewBuilder(append(make([]byte, 0, capacity), round.encodedContext...))
	assignment.writeClientFields(builder)
	return builder.BytesOrPanic()
}

// AddUpload adds vector, the sum of the contributors' masked vectors, whole or
// not at all, and returns the number of clients accepted so far. It fails with
// an *OverlapError if a contributor is already in the sum, even after Close, and
// otherwise with ErrRoundClosed after Close. It retains each SealedShares slice,
// but not vector.
func (round *Round) AddUpload(contributions []Contribution, vector Vector) (acceptedCount int, err error) {
	if err := round.validateUpload(contributions, vector); err != nil {
		return 0, err
	}
	round.mutex.Lock()
	defer round.mutex.Unlock()
	var acceptedIndexes []int
	for _, contribution := range contributions {
		if round.sealedShares[contribution.ClientIndex] != nil {
			acceptedIndexes = append(acceptedIndexes, contribution.ClientIndex)
		}
	}
	if acceptedIndexes != nil {
		return round.acceptedCount, &OverlapError{AcceptedIndexes: acceptedIndexes}
	}
	if round.isClosed {
		return round.acceptedCount, ErrRoundClosed
	}
	if round.acceptedCount == 0 {
		round.maskedSum = Vector{vector.Length, vector.BitWidth, kernel.AppendVector(nil, vector.Bytes)}
	} else {
		round.maskedSum.AddVector(vector)
	}
	for _, contribution := range contributions {
		round.sealedShares[contribution.ClientIndex] = contribution.SealedShares
	}
	round.acceptedCount += len(contributions)
	return round.acceptedCount, nil
}

func (round *Round) validateUpload(contributions []Contribution, vector Vector) error {
	if err := vector.checkLength("upload vector", round.context.GetMaskedLength()); err != nil {
		return err
	}
	if len(contributions) == 0 {
		return errors.New("upload has 0 contributors, expected at least 1")
	}
	seenIndexes := map[int]bool{}
	for _, contribution := range contributions {
		index := contribution.ClientIndex
		if index < 0 || index >= len(round.neighbors) || seenIndexes[index] {
			return fmt.Errorf("upload has ClientIndex %d, expected distinct values from 0 to %d", index, len(round.neighbors)-1)
		}
		seenIndexes[index] = true
		expectedSize := len(round.trustees) * getSealedSize(len(round.neighbors[index]))
		if len(contribution.SealedShares) != expectedSize {
			return fmt.Errorf("SealedShares of client %d has %d bytes, expected %d", index, len(contribution.SealedShares), expectedSize)
		}
	}
	return nil
}

// ClosedRound is an attempt whose survivors are fixed. It is immutable.
type ClosedRound struct {
	Record *Record
	// Digest is Record.ComputeDigest().
	Digest    Hash
	MaskedSum Vector
	// HonestSurvivorCount is h', the survivors outside the largest surviving hospital.
	HonestSurvivorCount int

	encodedRecord, compactRoster []byte
	// sealedShares holds the survivors' shares for each trustee.
	sealedShares [][]byte
}

// Close refuses all further uploads and fixes the survivors. It fails with
// ErrUnsafeSurvivors if the trustees would refuse them; the attempt must then abort.
func (round *Round) Close() (*ClosedRound, error) {
	survived := round.FixSurvivors()
	honestCount, err := checkSurvivors(round.roster, round.neighbors, survived, round.context.Parameters.MinHonestSurvivors)
	if err != nil {
		return nil, err
	}
	return round.buildClosedRound(survived, honestCount), nil
}

// FixSurvivors refuses all further uploads, and returns for each client whether its vector is in the sum.
func (round *Round) FixSurvivors() (survived []bool) {
	round.mutex.Lock()
	defer round.mutex.Unlock()
	round.isClosed = true
	return round.listSurvivorsLocked()
}

// CheckSurvivors returns what FixSurvivors and the error that Close would return now, and leaves the round open.
func (round *Round) CheckSurvivors() (survived []bool, err error) {
	round.mutex.Lock()
	survived = round.listSurvivorsLocked()
	round.mutex.Unlock()
	_, err = checkSurvivors(round.roster, round.neighbors, survived, round.context.Parameters.MinHonestSurvivors)
	return survived, err
}

func (round *Round) listSurvivorsLocked() (survived []bool) {
	for _, sealed := range round.sealedShares {
		survived = append(survived, sealed != nil)
	}
	return survived
}

func (round *Round) buildClosedRound(survived []bool, honestCount int) *ClosedRound {
	trusteeCount := len(round.context.TrusteeNonces)
	record := &Record{
		Context:     round.context,
		Survived:    survived,
		shareHashes: make([]Hash, trusteeCount),
		seedCounts:  countResidualSeeds(round.neighbors, survived),
	}
	totalSize := 0
	for _, sealed := range round.sealedShares {
		totalSize += len(sealed)
	}
	sealedShares := make([][]byte, trusteeCount)
	for position, trusteeIndex := range round.trustees {
		concatenated := make([]byte, 0, totalSize/len(round.trustees))
		for _, sealed := range round.sealedShares {
			size := len(sealed) / len(round.trustees)
			concatenated = append(concatenated, sealed[position*size:][:size]...)
		}
		sealedShares[trusteeIndex], record.shareHashes[trusteeIndex] = concatenated, sha256.Sum256(concatenated)
	}
	return &ClosedRound{
		Record:              record,
		Digest:              record.ComputeDigest(),
		MaskedSum:           round.maskedSum,
		HonestSurvivorCount: honestCount,
		encodedRecord:       record.EncodeBytes(),
		compactRoster:       round.roster.EncodeCompact(),
		sealedShares:        sealedShares,
	}
}

// BuildPrepareRequest returns the request for one of Context.ListTrustees,
// without signed keys. The caller must not modify the contents of its slices.
func (closed *ClosedRound) BuildPrepareRequest(trusteeIndex int) *pomonav1.PrepareRoundRequest {
	return &pomonav1.PrepareRoundRequest{
		Record:       closed.encodedRecord,
		Roster:       closed.compactRoster,
		SealedShares: closed.sealedShares[trusteeIndex],
	}
}

// BuildProbeRequest returns a request whose roster has no real key. A trustee of any release that accepts the round's
// study and context answers it with the missing keys, and signs nothing.
func (round *Round) BuildProbeRequest() *pomonav1.PrepareRoundRequest {
	closed := round.buildClosedRound(make([]bool, round.roster.GetClientCount()), 0)
	return &pomonav1.PrepareRoundRequest{Record: closed.encodedRecord, Roster: make([]byte, len(closed.compactRoster))}
}
