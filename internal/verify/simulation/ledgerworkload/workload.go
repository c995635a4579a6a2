// Package ledgerworkload runs the real budget shards and decision groups in package
// simulation, and checks the ledger's promises.
//
// Hospitals enroll, withdraw, read and run direct transactions (hospital.go), aggregators
// run rounds (aggregator.go), and leaders advance clocks and deliver decisions (settlement.go).
// Reservations, commits and budget reads run the product's coordinator.Protocol (process.go).
// Each group starts at version 1, and enters the current one by a command (version.go).
// All of them crash, stall and repeat requests while the faults last (request.go).
//
// An account follows the committed commands of every group (account.go, account_shard.go
// and account_decision.go). It computes each patient's balance without the state machines,
// and compares after every command. In a run with an archive, it is also the reference for each restore (loss.go).
// In growth.go, decision groups are added meanwhile.
package ledgerworkload

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

// Shards have the first simulated group IDs, and decision groups the rest.
const (
	shardCount         = 3
	decisionGroupCount = 2
	aggregatorCount    = 2

	// maxHoldDuration is the promised lifetime of a hold, counted from the end of the faults.
	maxHoldDuration = 60 * time.Second
)

// MakeConfig returns the run of a seed.
func MakeConfig(seed uint64) simulation.Config {
	config := simulation.Config{Seed: seed, Workload: &workload{tasks: map[*task]struct{}{}}, FaultDuration: 15 * time.Second}
	if seed%16 == 0 {
		// A staged blob expires only after 30 s.
		config.FaultDuration = time.Minute
	}
	for shard := range uint32(shardCount) {
		openCount := 0
		addGroup(&config, func(store statestore.Store) (statestore.StateMachine, error) {
			machine, err := budget.Open(shard, store)
			// Every other replica uses prepayments for these small sets too, and must still have the state of the rest.
			if openCount++; err == nil && openCount%2 == 0 {
				machine.MinDeferredCount = 1 + seed%3
			}
			return machine, err
		})
	}
	for group := range uint32(decisionGroupCount) {
		addGroup(&config, func(store statestore.Store) (statestore.StateMachine, error) { return decision.Open(group, store) })
	}
	return config
}

type workload struct {
	run     *simulation.Simulation
	account *account
	// loss is nil in a run without an archive.
	loss *lossWorkload
	// growth is nil unless decision groups are added.
	growth *growth
	// clientFaultProbability applies to each request and to each step between requests.
	clientFaultProbability float64
	lastID                 uint64
	// processes are the coordinators, and tasks their blocked calls.
	processes [decisionGroupCount]*process
	tasks     map[*task]struct{}
	// enteredVersions has the version that each group is known to have entered, or zero.
	enteredVersions [catalogGroupID + 1]uint32

	// healTime is zero until the faults stop. The arrays mark the decision groups whose
	// transactions and rounds have succeeded since then.
	healTime                   time.Duration
	hasCommitted, hasReleased  [decisionGroupCount]bool
	pendingRequestCount        int
	hasReadBudget, hasFinished bool
}

func (workload *workload) Start(run *simulation.Simulation) {
	workload.run, workload.account = run, newAccount(run)
	workload.clientFaultProbability = []float64{0.01, 0.04, 0.1}[run.Random.IntN(3)]
	workload.startHospitals()
	if workload.growth != nil {
		workload.startGrowth()
	}
	for group := range uint32(decisionGroupCount) {
		workload.startSettlement(group)
		workload.startResearcher(group)
	}
	for range aggregatorCount {
		workload.startAggregator()
	}
}

func (workload *workload) CheckCommand(groupID uint32, command, result []byte, machine statestore.StateMachine) error {
	if isVersionCommand(command) {
		return nil
	}
	defer func() {
		for _, read := range workload.account.reads {
			workload.account.recordBudget(read)
		}
	}()
	if groupID < shardCount {
		return workload.account.checkShardCommand(groupID, command, result, machine)
	}
	return cmp.Or(
		workload.growth.checkOwner(workload.run, groupID-shardCount,
			mustUnmarshal(command, &statev1.DecisionCommand{}), mustUnmarshal(result, &statev1.DecisionResult{})),
		workload.account.checkDecisionCommand(groupID-shardCount, command, result, machine),
	)
}

// IsFinished requires new work to succeed in every group, and then all work to end.
func (workload *workload) IsFinished() bool {
	now := workload.run.GetTime()
	if workload.healTime == 0 {
		workload.healTime = now
	}
	for _, opened := range workload.account.transactions {
		for shard, held := range opened.holds {
			if held != nil && now-max(held.startTime, workload.healTime) > maxHoldDuration {
				workload.run.Fail(fmt.Errorf("shard %d still has a hold of %v after %v without faults", shard, opened, maxHoldDuration))
			}
		}
	}
	workload.hasFinished = workload.isDraining() && workload.pendingRequestCount == 0 && workload.account.isSettled()
	if workload.hasFinished {
		for blocked := range workload.tasks {
			blocked.stop()
		}
	}
	return workload.hasFinished
}

// isDraining reports that clients must start no new transaction or attempt.
func (workload *workload) isDraining() bool {
	return workload.hasReadBudget && !slices.Contains(workload.hasCommitted[:], false) && !slices.Contains(workload.hasReleased[:], false)
}

// makeID returns a nonzero value that is unique in the run.
func (workload *workload) makeID() uint64 {
	workload.lastID++
	return workload.lastID
}

// scheduleRepeatedly calls function at random intervals until it returns false or the workload finishes.
func (workload *workload) scheduleRepeatedly(meanInterval time.Duration, function func() (shouldRepeat bool)) {
	workload.run.Schedule(workload.run.DrawDuration(meanInterval/2, meanInterval*3/2), func() {
		if !workload.hasFinished && function() {
			workload.scheduleRepeatedly(meanInterval, function)
		}
	})
}
