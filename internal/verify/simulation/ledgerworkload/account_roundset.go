package ledgerworkload

import (
	"fmt"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

// decodeNamed returns the patients of a Reserve command that a shard has accepted.
func (account *account) decodeNamed(command *statev1.Reserve) []patient.Index {
	if len(command.PatientSetDelta) == 0 {
		return decodeIndexes(command.PatientSet)
	}
	account.run.IncrementCounter(fmt.Sprint("reserve/delta_has_base_", len(command.BaseSha256) > 0))
	base := patient.OpenPackedSet(account.setsBySHA256[string(command.BaseSha256)])
	named, err := patient.ApplyDelta(base, command.PatientSetDelta)
	account.run.Fail(err)
	return decodeIndexes(named.Encode())
}

// getAdmittedSet returns the set that answer contains or names by hash.
func (account *account) getAdmittedSet(answer *statev1.ShardPatients) []byte {
	if len(answer.PatientSetSha256) == 0 {
		return answer.PatientSet
	}
	return account.setsBySHA256[string(answer.PatientSetSha256)]
}

// compareStatements checks every patient's statement, if a round was settled since the previous check.
func (shard *shardAccount) compareStatements(machine statestore.StateMachine) error {
	if !shard.hasUncheckedRound {
		return nil
	}
	shard.hasUncheckedRound = false
	for _, enrolled := range shard.patients {
		query := &statev1.GetBalance{TokenDigest: []byte(enrolled.digest), IncludeStatement: true}
		result := machine.Query(statestoretest.MarshalOperation(&statev1.ShardQuery{}, query))
		var units, roundCount uint64
		for _, spend := range mustUnmarshal(result, &statev1.ShardResult{}).Balance.Statement.Studies {
			units, roundCount = units+spend.CommittedUnits, roundCount+spend.RoundCount
		}
		if units != enrolled.studyUnits || roundCount != enrolled.roundCount {
			return fmt.Errorf("the statement of patient %#x has %d units in %d rounds, expected %d in %d",
				enrolled.index, units, roundCount, enrolled.studyUnits, enrolled.roundCount)
		}
	}
	return nil
}
