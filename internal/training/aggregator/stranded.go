package aggregator

import (
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const reasonSignersRemoved = "the manifest has removed too many of the trustees that signed the round"

// listSigners returns the indexes of the trustees that have a package in committed, and that the current manifest lists.
func (clients *trusteeClients) listSigners(committed *pomonav1.GetCommittedRoundResponse) (signerIndexes []int) {
	for trusteeIndex, processes := range clients.processes {
		if len(processes) > 0 && slices.ContainsFunc(committed.GetSealedSum().GetPackages(), func(sealed *pomonav1.TrusteePackage) bool {
			return sealed.GetTrustee() == clients.committee.GetName(trusteeIndex)
		}) {
			signerIndexes = append(signerIndexes, trusteeIndex)
		}
	}
	return signerIndexes
}

// checkSignersRemain returns an error if no retry can unmask committed. A publication allows that only for a stopped study, but
// a pinned manifest is not checked.
func (clients *trusteeClients) checkSignersRemain(committed *pomonav1.GetCommittedRoundResponse) error {
	if count, threshold := len(clients.listSigners(committed)), clients.committee.GetThreshold(); count < threshold {
		return fmt.Errorf("%d of the signers are still trustees, expected at least %d", count, threshold)
	}
	return nil
}
