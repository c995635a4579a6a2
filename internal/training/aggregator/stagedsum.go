package aggregator

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// stagedChunkBytes is the unit in which the ledger replicates a sum.
const stagedChunkBytes = 1 << 20

// startStaging has the ledger replicate the masked sum while the trustees prepare. The result receives the staged prefix, or
// nil. Staging only saves time, so a failure leaves the whole sum to the commit.
//
// The last chunk travels with the commit and shares its log entry. Staged too, it would add a commit in sequence.
func (runner *studyRunner) startStaging(ctx context.Context, attempt *attempt, maskedSum []byte) <-chan *pomonav1.StagedPrefix {
	prefixes, prefixBytes := make(chan *pomonav1.StagedPrefix, 1), (len(maskedSum)-1)/stagedChunkBytes*stagedChunkBytes
	if prefixBytes == 0 {
		close(prefixes)
		return prefixes
	}
	go func() {
		response, err := runner.aggregator.ledger.StageSum(ctx,
			&pomonav1.StageSumRequest{Attempt: attempt.id, Prefix: maskedSum[:prefixBytes], SizeBytes: uint64(len(maskedSum))})
		if err != nil && ctx.Err() == nil {
			attempt.log.logger.Warn("the sum is not staged", "error", err)
		}
		prefixes <- response.GetStaged()
	}()
	return prefixes
}

// sendCommit sends request, which has the whole sum, without the bytes of staged. staged may be nil.
func (runner *studyRunner) sendCommit(
	ctx context.Context, request *pomonav1.CommitAttemptRequest, staged *pomonav1.StagedPrefix,
) (*pomonav1.CommitAttemptResponse, error) {
	if staged == nil {
		return runner.aggregator.ledger.CommitAttempt(ctx, request)
	}
	whole := request.SealedSum
	request.StagedSum, request.SealedSum = staged, &pomonav1.SealedSum{
		MaskedSum: whole.MaskedSum[staged.GetSizeBytes():], UnmaskingRecord: whole.UnmaskingRecord, Packages: whole.Packages,
	}
	response, err := runner.aggregator.ledger.CommitAttempt(ctx, request)
	if apierror.GetReason(err) != apierror.Stale {
		return response, err
	}
	// The prefix has expired while the trustees were slow, unless the attempt itself has ended.
	request.StagedSum, request.SealedSum = nil, whole
	return runner.aggregator.ledger.CommitAttempt(ctx, request)
}
