package replicatedseeds

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/apierror"
	"github.com/pomona-consortium/pomona/internal/kernel"
)

// ErrCheckFailed means that no subset of the signers yields zero check coordinates, and that a retry cannot help.
var ErrCheckFailed = errors.New("check coordinates do not unmask to zero")

// Unmasker is the aggregator's side of one committed round.
type Unmasker struct {
	TrusteeCount int
	// SignerIndexes lists the trustees that have a package in the commit.
	SignerIndexes []int
	Request       *pomonav1.RevealSharesRequest
	// CallTrustee sends one request. It is called concurrently.
	CallTrustee func(trusteeIndex int, request *pomonav1.RevealSharesRequest) (*pomonav1.RevealSharesResponse, error)
}

// UnmaskSum returns the first vectorLength coordinates of maskedSum without their masks. The others
// are check coordinates, which must unmask to zero. It does not modify maskedSum.
//
// It divides the seeds among all signers. After a failed call or check it tries their subsets, largest
// first, and each try expands every mask again. A mask sum that is wrong only outside the check
// coordinates is not detected.
func (unmasker Unmasker) UnmaskSum(maskedSum []uint32, vectorLength int) ([]uint32, error) {
	failures := make([]error, unmasker.TrusteeCount)
	hasFailure := func(participants trusteeSet) bool {
		return slices.ContainsFunc(participants.listTrustees(), func(trusteeIndex int) bool { return failures[trusteeIndex] != nil })
	}
	hasFailedCheck := false
	for _, participants := range unmasker.listParticipantSets() {
		if hasFailure(participants) {
			continue
		}
		sum := slices.Clone(maskedSum)
		if unmasker.addMaskSums(sum, participants, failures); hasFailure(participants) {
			continue
		}
		if slices.Max(sum[vectorLength:]) == 0 {
			return sum[:vectorLength], nil
		}
		hasFailedCheck = true
	}
	isTransient := func(err error) bool { return err != nil && apierror.GetReason(err) != apierror.InvalidArgument }
	if hasFailedCheck && !slices.ContainsFunc(failures, isTransient) {
		failures = append(failures, ErrCheckFailed)
	}
	return nil, errors.Join(fmt.Errorf("no subset of SignerIndexes %v unmasks the sum", unmasker.SignerIndexes), errors.Join(failures...))
}

// listParticipantSets returns every set of more than f signers, in descending order of size.
func (unmasker Unmasker) listParticipantSets() (sets []trusteeSet) {
	var signers trusteeSet
	for _, trusteeIndex := range unmasker.SignerIndexes {
		signers |= 1 << trusteeIndex
	}
	for subset := signers; subset != 0; subset = (subset - 1) & signers {
		if subset.countTrustees() > unmasker.TrusteeCount/3 {
			sets = append(sets, subset)
		}
	}
	slices.SortStableFunc(sets, func(first, second trusteeSet) int { return second.countTrustees() - first.countTrustees() })
	return sets
}

// addMaskSums adds each participant's reveal to sum, or else stores an error at its index in failures.
func (unmasker Unmasker) addMaskSums(sum []uint32, participants trusteeSet, failures []error) {
	request := addParticipants(unmasker.Request, participants)
	var calls sync.WaitGroup
	var sumMutex sync.Mutex
	for _, trusteeIndex := range participants.listTrustees() {
		calls.Go(func() {
			maskSum := make([]uint32, len(sum))
			if err := unmasker.fetchMaskSum(maskSum, trusteeIndex, request); err != nil {
				failures[trusteeIndex] = fmt.Errorf("trustee %d: %w", trusteeIndex, err)
				return
			}
			sumMutex.Lock()
			defer sumMutex.Unlock()
			kernel.AddVector(sum, maskSum)
		})
	}
	calls.Wait()
}

func (unmasker Unmasker) fetchMaskSum(maskSum []uint32, trusteeIndex int, request *pomonav1.RevealSharesRequest) error {
	response, err := unmasker.CallTrustee(trusteeIndex, request)
	if err != nil {
		return err
	}
	if size, expectedSize := len(response.GetShares()), binary.Size(maskSum); size != expectedSize {
		return apierror.New(apierror.InvalidArgument, "shares has %d bytes, expected %d", size, expectedSize)
	}
	_, err = binary.Decode(response.GetShares(), binary.LittleEndian, maskSum)
	return err
}
