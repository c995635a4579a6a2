package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	tokenBatchLength   = 1 << 15
	parallelBatchCount = 4
)

// Token is a patient's pseudonym, an array of 32 bytes. It prints as a placeholder.
type Token = patient.Token

// PatientIndex is the number that the ledger gives a patient at enrollment. It never names another patient.
type PatientIndex = uint32

// EnrollPatients enrolls one batch of patients; see [Ledger.EnrollTokens]. SharesPriorSpend defaults to false, for the
// operator too.
func (ledger *Ledger) EnrollPatients(
	ctx context.Context, request *pomonav1.EnrollPatientsRequest,
) (*pomonav1.EnrollPatientsResponse, error) {
	if request != nil && request.SharesPriorSpend == nil {
		request = proto.CloneOf(request)
		request.SharesPriorSpend = new(false)
	}
	return ledger.LedgerServiceClient.EnrollPatients(ctx, request)
}

// SelectTokens returns the patients of a direct transaction, by token.
func SelectTokens(tokens []Token) *pomonav1.PatientSelection {
	return &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_Tokens{Tokens: patient.JoinTokens(tokens)}}
}

// SelectPatients returns the patients of a direct transaction, by index.
func SelectPatients(patients []PatientIndex) *pomonav1.PatientSelection {
	return &pomonav1.PatientSelection{
		Form: &pomonav1.PatientSelection_PatientSet{PatientSet: patient.EncodeSet(patient.NewSet(patients...))},
	}
}

// DecodePatientSet returns the members of a response's patient set, in ascending order.
func DecodePatientSet(encoded []byte) ([]PatientIndex, error) {
	set, err := patient.DecodeSet(encoded)
	if err != nil {
		return nil, err
	}
	return set.ToArray(), nil
}

// ComputeEpsilon returns the epsilon, rounded up, that a spend amounts to at the policy's delta.
func ComputeEpsilon(policy *pomonav1.Policy, spentUnits uint64) (float64, error) {
	return accounting.ComputeEpsilon(accounting.RoundUpToRDP(spentUnits), policy.GetDelta(), int(policy.GetOrder()))
}

// Enrollment is the argument of [Ledger.EnrollTokens].
type Enrollment struct {
	// Policy is the name of the policy of the patients who are new to the ledger.
	Policy string
	Tokens []Token

	// Hospital defaults to the caller's. Only the operator may name another.
	Hospital string
	// PriorSpendUnits is empty, or has one value for each token: what the patient has spent outside the ledger, at
	// Policy's order. The highest value of an ID stands, and a person's prior spend is the sum over IDs.
	PriorSpendUnits []uint64
	// SpendID is the ID of PriorSpendUnits. Hospitals that state one spend, such as a joint study, use the same one. If
	// it is empty, a value's ID is the hospital and the token.
	SpendID string
	// SharesPriorSpend asserts that a value equal to another hospital's for the same token is the same spend, which then
	// counts once. Prefer SpendID, which excludes it.
	SharesPriorSpend bool
	// ReportProgress, if set, receives the number of tokens done so far. Calls never overlap.
	ReportProgress func(doneCount int)
}

// EnrollmentResult is the result of [Ledger.EnrollTokens].
type EnrollmentResult struct {
	// Patients has one index for each token.
	Patients []PatientIndex
	// EnrolledCount is the number of patients who were new to the ledger.
	EnrolledCount int
	// ConflictPositions are the ascending positions of the tokens that were first enrolled with
	// another policy, which they keep, whose prior spend has changed, whose ID has a higher value,
	// or that have a prior spend and are overspent.
	ConflictPositions []int
	// RaisedPriorSpendCount is the number of patients who were already enrolled, and whose prior spend has risen.
	RaisedPriorSpendCount int
	// UnboundedPositions are those of ConflictPositions that have a prior spend, and whose own policy has a higher
	// order. They have no allowance until the hospital states at least that value under that policy.
	UnboundedPositions []int
	// ReplacedPositions are those of ConflictPositions whose prior spend does not count, because the operator has
	// corrected that value to a lower one.
	ReplacedPositions []int
}

// EnrollTokens enrolls any number of patients, in parallel batches. After an error some batches may
// be enrolled, and the call is safe to repeat.
func (ledger *Ledger) EnrollTokens(ctx context.Context, enrollment Enrollment) (*EnrollmentResult, error) {
	tokens, priorSpends := enrollment.Tokens, enrollment.PriorSpendUnits
	if len(priorSpends) != 0 && len(priorSpends) != len(tokens) {
		return nil, apierror.New(
			apierror.InvalidArgument,
			"PriorSpendUnits has %d values, expected 0 or one for each of %d tokens",
			len(priorSpends),
			len(tokens),
		)
	}
	result := &EnrollmentResult{Patients: make([]PatientIndex, len(tokens))}
	var mutex sync.Mutex // guards result and doneCount
	doneCount := 0
	err := processTokenBatches(ctx, tokens, func(ctx context.Context, start, end int) error {
		request := &pomonav1.EnrollPatientsRequest{
			Hospital: enrollment.Hospital,
			Policy:   enrollment.Policy,
			Tokens:   patient.JoinTokens(tokens[start:end]),
		}
		if len(priorSpends) != 0 {
			request.PriorSpendUnits, request.SharesPriorSpend = priorSpends[start:end], &enrollment.SharesPriorSpend
			request.SpendId = enrollment.SpendID
		}
		response, err := ledger.EnrollPatients(ctx, request)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err := copyIndexes(result.Patients[start:end], response.GetPatientIndexes()); err != nil {
			return err
		}
		result.EnrolledCount += int(response.GetEnrolledCount())
		result.RaisedPriorSpendCount += int(response.GetRaisedPriorSpendCount())
		result.ConflictPositions = appendPositions(result.ConflictPositions, start, response.GetConflictPositions())
		result.UnboundedPositions = appendPositions(result.UnboundedPositions, start, response.GetUnboundedPositions())
		result.ReplacedPositions = appendPositions(result.ReplacedPositions, start, response.GetReplacedPositions())
		if doneCount += end - start; enrollment.ReportProgress != nil {
			enrollment.ReportProgress(doneCount)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(result.ConflictPositions)
	slices.Sort(result.UnboundedPositions)
	slices.Sort(result.ReplacedPositions)
	return result, nil
}

// appendPositions appends the positions of offsets, which are relative to the batch that begins at start.
func appendPositions(positions []int, start int, offsets []uint32) []int {
	for _, offset := range offsets {
		positions = append(positions, start+int(offset))
	}
	return positions
}

func checkTokens(tokens []Token) error {
	if position := slices.IndexFunc(tokens, Token.IsZero); position >= 0 {
		return apierror.New(apierror.InvalidArgument, "the token at position %d is all zeros", position)
	}
	return nil
}

// processTokenBatches checks every token, and then calls process for each range of positions.
func processTokenBatches(ctx context.Context, tokens []Token, process func(ctx context.Context, start, end int) error) error {
	if err := checkTokens(tokens); err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatchCount)
	for start := 0; start < len(tokens) && groupCtx.Err() == nil; start += tokenBatchLength {
		group.Go(func() error {
			err := process(groupCtx, start, min(start+tokenBatchLength, len(tokens)))
			if err != nil && start > 0 {
				return fmt.Errorf("batch of tokens from position %d: %w", start, err)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func copyIndexes(destination, indexes []PatientIndex) error {
	if len(indexes) != len(destination) {
		return fmt.Errorf("patient_indexes has %d values, expected %d", len(indexes), len(destination))
	}
	copy(destination, indexes)
	return nil
}
