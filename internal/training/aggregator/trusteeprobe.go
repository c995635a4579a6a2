package aggregator

import (
	"context"
	"errors"
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const reasonTrusteesRefuseStudy = "too few trustees accept the study; it waits until their hospitals have upgraded them"

// probeTrustees refuses an attempt that no quorum of trustees could sign. It must precede the admission, from which on a
// strict account counts the attempt as spent. A trustee that has accepted the study is asked again only after a restart.
func (runner *studyRunner) probeTrustees(ctx context.Context, attempt *attempt, clients *trusteeClients, round *secagg.Round) error {
	// Every release parses the first format.
	if attempt.definition.spec.GetFormatVersion() <= 1 {
		return nil
	}
	nonces, missingCount := round.GetContext().TrusteeNonces, clients.committee.GetQuorum()
	var probedIndexes []int
	for _, trusteeIndex := range round.GetContext().ListTrustees() {
		if runner.acceptingNonces[trusteeIndex] == nonces[trusteeIndex] {
			missingCount--
		} else {
			probedIndexes = append(probedIndexes, trusteeIndex)
		}
	}
	if missingCount <= 0 {
		return nil
	}

	ctx, cancel := context.WithDeadline(ctx, attempt.plan.uploadDeadline)
	defer cancel()
	request := round.BuildProbeRequest()
	replies := callTrustees(clients, "probe", runner.name, probedIndexes, func(_ int, process *trusteeProcess) (*pomonav1.PrepareRoundResponse, error) {
		return transport.RetryValue(ctx, trusteeRetryPolicy, func(ctx context.Context) (*pomonav1.PrepareRoundResponse, error) {
			return process.PrepareRound(ctx, request)
		})
	})
	var failures []error
	isRefused := false
	for range probedIndexes {
		reply := <-replies
		if reply.err != nil {
			failures, isRefused = append(failures, reply.err), isRefused || apierror.GetReason(reply.err) == apierror.InvalidArgument
			continue
		}
		runner.acceptingNonces[reply.trusteeIndex] = nonces[reply.trusteeIndex]
		if missingCount--; missingCount == 0 {
			return nil
		}
	}
	err := fmt.Errorf("a quorum lacks %d trustees that accept the study: %w", missingCount, errors.Join(failures...))
	if isRefused {
		return refusal{reasonTrusteesRefuseStudy, err}
	}
	return refuseTrustees(err)
}
