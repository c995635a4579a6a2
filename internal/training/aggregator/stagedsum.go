package aggregator

import (
	"cmp"
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// stagingResult has a nil prefix if the sum has one chunk, or after an error.
type stagingResult struct {
	prefix *pomonav1.StagedPrefix
	err    error
}

func (runner *studyRunner) stageSum(ctx context.Context, id *pomonav1.AttemptID, maskedSum []byte) stagingResult {
	prefixes, err := ledgerclient.StageValues(ctx, func(ctx context.Context, part *pomonav1.ValuePart) error {
		_, err := runner.aggregator.ledger.StageRoundValue(ctx, &pomonav1.StageRoundValueRequest{Attempt: id, Part: part})
		return err
	}, maskedSum)
	if err != nil {
		return stagingResult{err: err}
	}
	return stagingResult{prefix: prefixes[0]}
}

// startStaging has the ledger replicate the masked sum while the trustees prepare.
func (runner *studyRunner) startStaging(ctx context.Context, attempt *attempt, maskedSum []byte) <-chan stagingResult {
	results := make(chan stagingResult, 1)
	go func() { results <- runner.stageSum(ctx, attempt.id, maskedSum) }()
	return results
}

// sendCommit sends request, which has the whole sum, without the bytes that are staged. If staging has failed,
// a sum that fits travels with the commit.
func (runner *studyRunner) sendCommit(
	ctx context.Context, request *pomonav1.CommitAttemptRequest, staged stagingResult,
) (*pomonav1.CommitAttemptResponse, error) {
	whole := request.SealedSum
	for isRepeated := false; ; isRepeated = true {
		request.StagedSum, request.SealedSum = staged.prefix, &pomonav1.SealedSum{
			MaskedSum: whole.MaskedSum[staged.prefix.GetSizeBytes():], UnmaskingRecord: whole.UnmaskingRecord, Packages: whole.Packages,
		}
		if err := checkCommitSize(request); err != nil {
			return nil, cmp.Or(staged.err, err)
		}
		response, err := runner.aggregator.ledger.CommitAttempt(ctx, request)
		if staged.prefix == nil || isRepeated || apierror.GetReason(err) != apierror.Stale {
			return response, err
		}
		// The prefix has expired while the trustees were slow, unless the attempt itself has ended.
		staged = runner.stageSum(ctx, request.Attempt, whole.MaskedSum)
	}
}
