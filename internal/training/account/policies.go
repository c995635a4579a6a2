package account

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// An account's policy IDs are the ledger's, until a restored ledger gives a recorded ID to another policy. The account
// then records that policy under its next free ID.

// getLedgerPolicyID takes ledgerIDs as in AccountRecord.
func getLedgerPolicyID(ledgerIDs []byte, accountID int) int {
	if accountID < len(ledgerIDs) {
		return int(ledgerIDs[accountID])
	}
	return accountID
}

// matchPolicies returns a record with those of the ledger's policies that state lacks, and the account's ID of each of them all.
func (state *state) matchPolicies(listed []*pomonav1.Policy) (record *statev1.AccountRecord, accountIDs []byte) {
	policies := slices.Clone(state.policies)
	for _, policy := range listed {
		accountID := slices.IndexFunc(policies, func(recorded *pomonav1.Policy) bool {
			return recorded.Name == policy.GetName() && recorded.Order == policy.GetOrder() && recorded.CapacityUnits == policy.GetCapacityUnits()
		})
		if accountID < 0 {
			added := proto.CloneOf(policy)
			accountID, added.Id = len(policies), uint32(len(policies))
			policies = append(policies, added)
		}
		// applyRecord refuses a policy whose ID does not fit.
		accountIDs = append(accountIDs, byte(accountID))
	}
	record = &statev1.AccountRecord{Policies: policies[len(state.policies):]}
	var ledgerIDs, recordedIDs []byte
	for accountID, policy := range policies {
		// A cost depends only on the order.
		hasOrder := func(other *pomonav1.Policy) bool { return other.GetOrder() == policy.Order }
		recordedID := getLedgerPolicyID(state.ledgerPolicyIDs, accountID)
		ledgerID := slices.IndexFunc(listed, hasOrder)
		if ledgerID < 0 || recordedID < len(listed) && hasOrder(listed[recordedID]) {
			ledgerID = recordedID
		}
		ledgerIDs, recordedIDs = append(ledgerIDs, byte(ledgerID)), append(recordedIDs, byte(recordedID))
	}
	if !bytes.Equal(ledgerIDs, recordedIDs) {
		record.LedgerPolicyIds = ledgerIDs
	}
	return record, accountIDs
}
