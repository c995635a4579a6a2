package aggregator

import (
	"fmt"
)

// A sum that lacks a hospital or a shard looks like any other. Training averages that out, and a count does not. So these checks
// abort an attempt, uncharged, that is less complete than its study requires.

const reasonShardUnavailable = "a shard of the ledger is unavailable, and the statistics would lack its patients"

// checkClientCount takes the number of clients that joined, or that uploaded.
func (attempt *attempt) checkClientCount(clientCount int) error {
	if minCount := int(attempt.definition.spec.GetMinClientCount()); clientCount < minCount {
		return fmt.Errorf("the attempt has %d clients, expected min_client_count %d", clientCount, minCount)
	}
	return nil
}

func (attempt *attempt) checkShards(unavailableShards []uint32) error {
	if attempt.definition.spec.IsStatistics() && len(unavailableShards) > 0 {
		return refusal{reasonShardUnavailable, fmt.Errorf("shards %v are unavailable", unavailableShards)}
	}
	return nil
}
