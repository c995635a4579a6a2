package ledgerworkload

import (
	"fmt"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

var layout = sharding.Layout{ShardCount: shardCount, DecisionGroupCount: decisionGroupCount}

// MakeArchiveConfig is [MakeMergeConfig] behind an archive, from which the ledger is restored at random moments. The
// original ledger runs on behind the fence, and restored.go compares the restored one with all that it has done by then.
func MakeArchiveConfig(seed uint64) simulation.Config {
	config := MakeMergeConfig(seed)
	losing := &lossWorkload{mergeWorkload: config.Workload.(mergeWorkload), positionsByCommand: map[groupCommand]int{}}
	losing.admissionsByID = map[admissionID]*admission{}
	losing.loss, config.Workload, config.FaultDuration = losing, losing, 15*time.Second
	config.Archive = &simulation.ArchiveConfig{Layout: layout}
	for groupID := range uint32(len(config.Groups)) {
		config.Archive.GroupIDs = append(config.Archive.GroupIDs, getLedgerGroupID(groupID))
	}
	for policyID := range capacityUnits {
		config.Archive.Policies = append(config.Archive.Policies, losing.makePolicy(uint32(policyID)))
	}
	return config
}

func getLedgerGroupID(groupID uint32) sharding.GroupID {
	switch {
	case groupID < shardCount:
		return sharding.MakeShardID(groupID)
	case groupID == catalogGroupID:
		return sharding.Catalog
	}
	return sharding.MakeDecisionGroupID(groupID - shardCount)
}

type lossWorkload struct {
	mergeWorkload
	// A command's position is its number among the commands of its group, from 1.
	commandCounts      [catalogGroupID + 1]int
	positionsByCommand map[groupCommand]int
	// promisedCommands are those whose answer tells a caller that no restore undoes them.
	promisedCommands []groupCommand
	admissionsByID   map[admissionID]*admission
	// knownPatients are those whose enrollment an answer has shown.
	knownPatients []*patientAccount
	// mergedPairs have the kept token and the duplicate of each acknowledged merge.
	mergedPairs [][2]*patientAccount
	isRestoring bool
}

type groupCommand struct {
	groupID uint32
	command string
}

// admissionID names a shard's hold, or a direct transaction's admitted set in its decision group.
type admissionID struct {
	groupID uint32
	opened  *transaction
}

// admission lets a caller use patients once isAnswered is set. position is that of the command that made it.
type admission struct {
	position   int
	isAnswered bool
	// patients is set for a hold.
	patients []patient.Index
}

// listAdmissions returns one element for each transaction of which the result shows admitted patients.
func (workload *lossWorkload) listAdmissions(groupID uint32, encodedCommand, encodedResult []byte) (admissions []*admission) {
	addAdmission := func(opened *transaction, patients []patient.Index) {
		id := admissionID{groupID, opened}
		if workload.admissionsByID[id] == nil {
			workload.admissionsByID[id] = &admission{position: workload.commandCounts[groupID], patients: patients}
		}
		admissions = append(admissions, workload.admissionsByID[id])
	}
	switch command := mustUnmarshal(encodedCommand, getCommandType(groupID)).(type) {
	case *statev1.ShardCommand:
		for reserve, result := range iterateReserves(command, mustUnmarshal(encodedResult, &statev1.ShardResult{})) {
			if len(result.AdmittedPatientSet) > 0 {
				addAdmission(workload.account.groups[reserve.Id.DecisionGroup].transactions[reserve.Id.Sequence], decodeIndexes(result.AdmittedPatientSet))
			}
		}
	case *statev1.DecisionCommand:
		if result := mustUnmarshal(encodedResult, &statev1.DecisionResult{}); result.Error == nil &&
			result.Outcome.GetState() == stateReserved && result.Outcome.GetTransaction() != nil {
			addAdmission(workload.account.groups[groupID-shardCount].findTransaction(decision.MakeSubject(result.Outcome)), nil)
		}
	}
	return admissions
}

func (workload *lossWorkload) Start(run *simulation.Simulation) {
	workload.mergeWorkload.Start(run)
	workload.scheduleRepeatedly(200*time.Millisecond, func() bool {
		workload.resolveToken(run.Random.Uint32N(shardCount))
		return !workload.isDraining()
	})
	workload.scheduleRepeatedly(4*time.Second, func() bool {
		if run.HasFaults() && !workload.isRestoring {
			workload.restoreLedger()
		}
		return run.HasFaults()
	})
}

func (workload *lossWorkload) IsFinished() bool {
	return !workload.isRestoring && workload.mergeWorkload.IsFinished()
}

func (workload *lossWorkload) restoreLedger() {
	run := workload.run
	workload.isRestoring = true
	run.RestoreArchive(func(restore *simulation.Restore) {
		var restored *restoredLedger
		if restore != nil {
			restored = openRestoredLedger(workload, restore)
			run.Fail(restored.checkExcess())
		}
		run.Schedule(run.DrawDuration(0, []time.Duration{time.Second, 6 * time.Second}[run.Random.IntN(2)]), func() {
			if restored != nil {
				run.Fail(restored.checkPromises())
			}
			run.RemoveFences()
			workload.isRestoring = false
		})
	})
}

func (workload *lossWorkload) CheckCommand(groupID uint32, command, result []byte, machine statestore.StateMachine) error {
	workload.commandCounts[groupID]++
	position, applied := workload.commandCounts[groupID], groupCommand{groupID, string(command)}
	if workload.positionsByCommand[applied] == 0 && isPromise(groupID, command, result) {
		workload.positionsByCommand[applied] = position
	}
	err := workload.mergeWorkload.CheckCommand(groupID, command, result, machine)
	if err == nil && !isVersionCommand(command) {
		workload.listAdmissions(groupID, command, result)
	}
	for _, held := range workload.account.holds {
		if held.endPosition == 0 && held.opened.holds[held.shard] != held {
			held.endPosition = position
		}
		if held.decisionPosition == 0 && held.opened.isDecided() {
			held.decisionPosition = workload.commandCounts[shardCount+held.opened.group]
		}
	}
	return err
}

// isPromise has the manual's list of what no restore loses, apart from the product's table of rules.
func isPromise(groupID uint32, encodedCommand, encodedResult []byte) bool {
	switch command := mustUnmarshal(encodedCommand, getCommandType(groupID)).(type) {
	case *statev1.ShardCommand:
		return (command.GetEnroll() != nil || command.GetWithdrawConsent() != nil || command.GetUpdateMerge() != nil ||
			command.GetCorrectPriorSpend() != nil) && mustUnmarshal(encodedResult, &statev1.ShardResult{}).Error == nil
	case *statev1.DecisionCommand:
		return (command.GetCreateStudy() != nil || command.GetSetStudyState() != nil) && isAccepted(mustUnmarshal(encodedResult, &statev1.DecisionResult{}))
	}
	return false
}

// observeAnswers returns done, preceded by the recording of a promise or an admission. workload may be nil.
func (workload *lossWorkload) observeAnswers(groupID uint32, command []byte, done func([]byte, error)) func([]byte, error) {
	if workload == nil {
		return done
	}
	return func(result []byte, err error) {
		if err == nil && isPromise(groupID, command, result) {
			workload.promisedCommands = append(workload.promisedCommands, groupCommand{groupID, string(command)})
		} else if err == nil {
			for _, answered := range workload.listAdmissions(groupID, command, result) {
				answered.isAnswered = true
			}
		}
		done(result, err)
	}
}

// resolveToken reads the index of a token, which another caller may just be enrolling.
func (workload *lossWorkload) resolveToken(shard uint32) {
	patients := workload.account.shards[shard].patients
	if len(patients) == 0 {
		return
	}
	newest := patients[len(patients)-1]
	query := statestoretest.MarshalOperation(&statev1.ShardQuery{}, &statev1.Resolve{TokenDigests: []byte(newest.digest)})
	workload.run.Query(shard, query, decodeResult(func(result *statev1.ShardResult) {
		if result != nil {
			workload.knownPatients = append(workload.knownPatients, newest)
		}
	}))
}

// makePolicy names the policy only if the catalog must accept it, after a restore.
func (workload *workload) makePolicy(id uint32) *pomonav1.Policy {
	policy := &pomonav1.Policy{Id: id, CapacityUnits: capacityUnits[id]}
	if workload.loss != nil {
		policy.Name = fmt.Sprint("policy-", id)
	}
	return policy
}
