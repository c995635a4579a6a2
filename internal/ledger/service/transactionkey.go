package service

import (
	"context"
	"slices"

	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// checkKeyHasNoToken refuses a transaction key that contains the token of one of the caller's patients, because before
// cluster version 3 every hospital can read the key in the audit log. A hash has the form of a token and is a valid key, so each candidate is
// looked up. One whose shard does not answer is accepted, so that a shard never blocks the transactions of the others.
func (service *Service) checkKeyHasNoToken(ctx context.Context, key string) error {
	candidates := patient.FindTokens(key)
	if len(candidates) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, coordinator.TransactionShardTimeout)
	defer cancel()
	resolution, err := service.coordinator.ResolveTokens(ctx, getHospital(ctx), candidates)
	if apierror.GetReason(err) == apierror.Overloaded {
		return nil
	}
	if err == nil && slices.Contains(resolution.IsResolved, true) {
		return apierror.New(apierror.InvalidArgument, "key contains a patient's token, which every hospital could read in the audit log")
	}
	return err
}
