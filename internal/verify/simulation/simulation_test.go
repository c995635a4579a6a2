package simulation_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/testmachine"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
	"github.com/pomona-consortium/pomona/internal/verify/simulation/ledgerworkload"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed; with -seeds 1, the run's events are logged")
	seedCount = flag.Uint64("seeds", 150, "number of seeds")
)

const groupCount = 2

// keyValueWorkload sets, deletes and reads random keys.
type keyValueWorkload struct {
	run *simulation.Simulation
	// At probeTime, unless it is zero, each leader gets a command. A nearly idle group can otherwise get none for over 10 s.
	probeTime time.Duration
	// The counts below are of requests that started after the faults stopped.
	commandCounts, queryCounts [groupCount]int
	committedCounts            [groupCount]int
}

func (workload *keyValueWorkload) Start(run *simulation.Simulation) {
	workload.run = run
	for groupID := range uint32(groupCount) {
		// A nearly idle group exposes different defects than a busy one.
		workload.scheduleRequest(groupID, []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, time.Second}[run.Random.IntN(3)])
		if workload.probeTime != 0 {
			run.Schedule(workload.probeTime, func() { workload.proposeProbe(groupID) })
		}
	}
}

func (workload *keyValueWorkload) proposeProbe(groupID uint32) {
	workload.run.ReadReplicas(groupID, func(view simulation.ReplicaView, _ statestore.StateMachine) {
		if view.IsLeader {
			workload.run.ProposeAt(view.NodeID, groupID, []byte("probe=1"), func([]byte, error) {})
		}
	})
}

func (workload *keyValueWorkload) scheduleRequest(groupID uint32, meanInterval time.Duration) {
	run := workload.run
	run.Schedule(run.DrawDuration(0, 2*meanInterval), func() {
		if workload.IsFinished() {
			return
		}
		workload.scheduleRequest(groupID, meanInterval)
		isHealed := !run.HasFaults()
		countSuccess := func(count *int) func([]byte, error) {
			return func(_ []byte, err error) {
				if err == nil && isHealed {
					*count++
				}
			}
		}
		key := strconv.Itoa(run.Random.IntN(30))
		switch choice := run.Random.IntN(10); {
		case choice < 3:
			run.Query(groupID, []byte(key), countSuccess(&workload.queryCounts[groupID]))
		case choice < 4:
			run.ReadReplicas(groupID, func(view simulation.ReplicaView, machine statestore.StateMachine) {
				if view.IsLeader && machine.Query([]byte(key)) != nil {
					run.ProposeAt(view.NodeID, groupID, []byte(key), countSuccess(&workload.commandCounts[groupID]))
				}
			})
		default:
			command := key + "=" + strings.Repeat(strconv.Itoa(run.Random.IntN(100)), 1+run.Random.IntN(40))
			run.Propose(groupID, []byte(command), countSuccess(&workload.commandCounts[groupID]))
		}
	})
}

func (workload *keyValueWorkload) CheckCommand(groupID uint32, _, result []byte, _ statestore.StateMachine) error {
	workload.committedCounts[groupID]++
	if expected := strconv.Itoa(workload.committedCounts[groupID]); string(result) != expected {
		return fmt.Errorf("result is %s, expected %s", result, expected)
	}
	return nil
}

func (workload *keyValueWorkload) IsFinished() bool {
	return min(slices.Min(workload.commandCounts[:]), slices.Min(workload.queryCounts[:])) > 0
}

func makeConfig(seed uint64) simulation.Config {
	return simulation.Config{
		Seed:          seed,
		Groups:        slices.Repeat([]statestore.OpenFunc{testmachine.Open}, groupCount),
		Workload:      &keyValueWorkload{},
		FaultDuration: 20 * time.Second,
	}
}

// checkSeeds runs the seeds that the flags select. From 100 seeds on, each of the
// space-separated expectedCounters must be positive.
func checkSeeds(t *testing.T, makeConfig func(seed uint64) simulation.Config, expectedCounters string) {
	counters, err := simulation.RunSeeds(*firstSeed, *seedCount, func(seed uint64) simulation.Config {
		config := makeConfig(seed)
		if *seedCount == 1 {
			config.Log = t.Output()
		}
		return config
	})
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		t.Logf("counter %-48s %d", name, counters[name])
	}
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(expectedCounters) {
		if counters[name] == 0 && *seedCount >= 100 {
			t.Errorf("no run exercised %s", name)
		}
	}
}

const replicationCounters = `
		checkpoint state_hash election command/committed command/outcome_unknown command/overloaded query/answered
		fault/clock_jump fault/crash fault/destroy fault/disk_stall fault/empty_disk fault/held_links fault/old_disk
		fault/message_delayed fault/message_duplicated fault/message_lost fault/one_way_partition fault/partition
		fault/pause fault/power_loss_everywhere fault/slow fault/torn_write fault/unsynced_write_lost
		fault_during/election fault_during/log_transfer fault_during/membership_change fault_during/recovery fault_during/snapshot
		handover/preferred handover/slow membership/learner_added membership/learner_promoted membership/member_removed
		recovery/all_voters recovery/barrier recovery/excused recovery/fenced_message
		transfer/aborted transfer/postponed transfer/log transfer/snapshot`

func TestReplicationIsSafeAndLiveUnderFaults(t *testing.T) {
	checkSeeds(t, makeConfig, replicationCounters)
}

func TestReplicationIsSafeAndLiveUnderCleanStops(t *testing.T) {
	checkSeeds(t, func(seed uint64) simulation.Config {
		config := makeConfig(seed)
		config.HasCleanStops = true
		return config
	}, "fault/clean_stop fault/empty_disk fault/old_disk fault_during/stop recovery/witnessed membership/member_removed "+
		"recovery/witnessed_after_unrecovered_stop")
}

func TestReplicationIsSafeAndLiveUnderOutages(t *testing.T) {
	checkSeeds(t, func(seed uint64) simulation.Config {
		config := makeConfig(seed)
		config.HasOutages, config.HasCleanStops = true, seed%3 == 0
		return config
	}, "fault/outage fault/moving_partition fault/old_quorum fault_during/probe membership/absence membership/readmission "+
		"membership/member_removed recovery/present_voters recovery/boot_record recovery/excused recovery/witnessed")
}

// Each seed draws one of the stalls, a way to restart, and up to two old or empty disks.
func TestReplicationEndsStallsAndLosesNothing(t *testing.T) {
	stalls := []simulation.Stall{
		{VoterCount: 5, DownCount: 2, RestartCount: 1},
		{VoterCount: 5, DownCount: 1, RestartCount: 2},
		{VoterCount: 5, DownCount: 1, RestartCount: 4, IsClean: true},
		{VoterCount: 5, DownCount: 1, RestartCount: 4},
		{VoterCount: 5, DownCount: 2, RestartCount: 3},
		{VoterCount: 3, DownCount: 1, RestartCount: 1},
		{VoterCount: 3, DownCount: 1, RestartCount: 2},
	}
	checkSeeds(t, func(seed uint64) simulation.Config {
		random := rand.New(rand.NewPCG(seed, 1))
		config, stall := makeConfig(seed), stalls[random.IntN(len(stalls))]
		stall.LostDiskCount = random.IntN(min(stall.RestartCount, stall.VoterCount/2) + 1)
		switch random.IntN(8) {
		case 0:
			// The missing machines have been silent for a minute, and the others reboot.
			stall.Delay, stall.IsSilent, stall.IsReboot, stall.HasBootRecords, stall.MustResume = time.Minute, true, true, seed%2 == 0, true
		case 1, 2:
			stall.Delay, stall.MustResume = 5*time.Second, true
		case 3, 4:
			stall.HasBootRecords, stall.MustResume = true, stall.LostDiskCount == 0
		default:
			// The restart can come before, during or after the record of the absence.
			stall.Delay, stall.HasBootRecords = time.Duration(random.Int64N(int64(2*time.Second))), seed%2 == 0
		}
		config.Stall, config.FaultDuration = &stall, stall.GetDuration()
		config.Workload = &keyValueWorkload{probeTime: stall.GetResumeDeadline() - time.Second}
		return config
	}, "stall/resumed stall/waited fault/old_disk fault/empty_disk recovery/present_voters recovery/boot_record")
}

// The stop comes before, during or after the record of the other node's absence.
func TestReplicationResumesAfterACleanStopWhileANodeIsDown(t *testing.T) {
	checkSeeds(t, func(seed uint64) simulation.Config {
		random := rand.New(rand.NewPCG(seed, 1))
		config, stall := makeConfig(seed), simulation.Stall{VoterCount: 3, DownCount: 1, RestartCount: 1, IsClean: true, MustResume: true}
		stall.Delay = 400*time.Millisecond + time.Duration(random.Int64N(int64(600*time.Millisecond)))
		config.Stall, config.FaultDuration = &stall, stall.GetDuration()
		config.Workload = &keyValueWorkload{probeTime: stall.GetResumeDeadline() - time.Second}
		return config
	}, "stall/resumed recovery/present_voters recovery/witnessed")
}

// The voters with stalled disks answer probes, but could not commit the absence of the one that crashes.
func TestReplicationResumesAfterACrashWhileDisksAreStalled(t *testing.T) {
	checkSeeds(t, func(seed uint64) simulation.Config {
		stalledCount := 1 + int(seed%2)
		stall := simulation.Stall{VoterCount: 2*stalledCount + 1, StalledDiskCount: stalledCount, RestartCount: 1, MustResume: true}
		config := makeConfig(seed)
		stall.Delay = time.Duration(rand.New(rand.NewPCG(seed, 1)).Int64N(int64(2 * time.Second)))
		config.Stall, config.FaultDuration = &stall, stall.GetDuration()
		config.Workload = &keyValueWorkload{probeTime: stall.GetResumeDeadline() - time.Second}
		return config
	}, "stall/resumed recovery/all_voters")
}

// One of five voters is absent, and the others crash. One of those is excused, and one may have lost its disk.
func TestReplicationEndsAStallBesideAnAbsenceWithOneExcuse(t *testing.T) {
	checkSeeds(t, func(seed uint64) simulation.Config {
		config := makeConfig(seed)
		// LostDiskCount includes the destroyed node.
		stall := simulation.Stall{
			VoterCount: 5, DownCount: 1, RestartCount: 4, Delay: 5 * time.Second, DestroysNode: true, LostDiskCount: 2 * int(seed%2), MustResume: true,
		}
		config.Stall, config.FaultDuration = &stall, stall.GetDuration()
		config.Workload = &keyValueWorkload{probeTime: stall.GetResumeDeadline() - time.Second}
		return config
	}, "stall/resumed fault/old_disk fault/empty_disk recovery/present_voters")
}

// The handover voids the notice of the first stop, long before that node would be recorded for its silence.
func TestReplicationEndsAStallAfterOnlyCleanStops(t *testing.T) {
	checkSeeds(t, func(seed uint64) simulation.Config {
		config := makeConfig(seed)
		stall := simulation.Stall{VoterCount: 3, DownCount: 1, RestartCount: 2, Delay: 8 * time.Second, IsClean: true, HandsOver: true, MustResume: true}
		config.Stall, config.FaultDuration = &stall, stall.GetDuration()
		config.Workload = &keyValueWorkload{probeTime: stall.GetResumeDeadline() - time.Second}
		return config
	}, "stall/resumed recovery/present_voters")
}

// Any number of voters restart while two sites reach each other only through a third, and up to a minority lose their disks.
func TestReplicationResumesAfterRestartsAcrossACutLink(t *testing.T) {
	checkSeeds(t, func(seed uint64) simulation.Config {
		random := rand.New(rand.NewPCG(seed, 1))
		config, stall := makeConfig(seed), simulation.Stall{VoterCount: 3 + 2*random.IntN(2), CutsLinks: true, IsClean: seed%4 == 0, MustResume: true}
		stall.RestartCount, stall.Delay = 1+random.IntN(stall.VoterCount), time.Duration(random.Int64N(int64(4*time.Second)))
		stall.LostDiskCount = random.IntN(min(stall.RestartCount, stall.VoterCount/2) + 1)
		config.Stall, config.FaultDuration = &stall, stall.GetDuration()
		config.Workload = &keyValueWorkload{probeTime: stall.GetResumeDeadline() - time.Second}
		return config
	}, "stall/resumed fault/old_disk fault/empty_disk recovery/all_voters recovery/barrier relayed/recovery relayed/log_transfer relayed/snapshot")
}

func TestLedgerKeepsItsPromisesUnderFaults(t *testing.T) {
	checkSeeds(t, ledgerworkload.MakeConfig, replicationCounters+`
		aborted/superseded_false aborted/superseded_true admit/partial
		client_fault/aggregator_crash client_fault/aggregator_pause client_fault/aggregator_shutdown client_fault/crash
		client_fault/early_release client_fault/replay client_fault/second_coordinator client_fault/stall client_fault/study_paused
		commit/direct commit/repeated commit/round_retried_false commit/round_retried_true commit/staged_uncharged_set
		enroll/repeated expired/deadline expired/lease open/repeated_decided_false open/repeated_decided_true
		patient/charged patient/denied_exhausted patient/denied_policy patient/denied_withdrawn
		reserve/delta_has_base_false reserve/delta_has_base_true reserve/base_missing
		read/budget_provisional_false read/budget_provisional_true read/model
		rejected/commit_after_OUTCOME_STATE_ABORTED rejected/commit_after_OUTCOME_STATE_EXPIRED rejected/different_commit
		rejected/not_lease_holder rejected/release reserve/between_decision_and_delivery reserve/late_refused reserve/repeated
		round/ended_again round/failed round/released round/released_by_successor settle/repeated settle/shard_left_out
		client_fault/coordinator_crash expired/grant_with_hold open/grant_expired_false open/grant_expired_true
		rejected/admit_omits_presumed_shard rejected/commit_after_OUTCOME_STATE_OPEN
		report/confirmed_false_attached_false report/confirmed_false_attached_true
		report/confirmed_true_attached_false report/confirmed_true_attached_true
		reserve/other_try_refused reserve/other_try_superseded version/entered
		reserve/batch_shared_true open/granted_with_admit_true open/granted_with_admit_false open/granted_try_aborted client_fault/late_opening`)
}

func TestMergesKeepOneAllowanceUnderFaults(t *testing.T) {
	checkSeeds(t, ledgerworkload.MakeMergeConfig, `
		merge/acknowledged merge/waited merge/refused merge/token_count_2 merge/token_count_3 merge/overspend
		merge/charged_afterwards merge/withdrawal_copied merge/withdrawal_forwarded client_fault/coordinator_crash
		prior_spend/acknowledged prior_spend/forwarded prior_spend/absorbed prior_spend/corrected`)
}

func TestArchiveRestoresEveryGroupUnderFaults(t *testing.T) {
	checkSeeds(t, ledgerworkload.MakeArchiveConfig, `
		fault/location_hangs fault/location_refuses archive/backfilled archive/cost_counted archive/cost_waited archive/entries_dropped
		archive/pruned archive/result_expired archive/result_released archive/snapshot_bridges_hole
		restore/damage_refused restore/damage_tolerated restore/earlier_snapshot restore/hold_charged restore/hold_settled restore/merge_unfinished restore/merged_afterwards restore/round_skipped restore/study_rewound`)
}

func TestSeedDeterminesRun(t *testing.T) {
	var previousChecksum uint32
	for seed := range uint64(9) {
		makeSeedConfig := []func(uint64) simulation.Config{makeConfig, ledgerworkload.MakeConfig, ledgerworkload.MakeArchiveConfig}[seed%3]
		first, firstErr := simulation.Run(makeSeedConfig(seed))
		second, secondErr := simulation.Run(makeSeedConfig(seed))
		if firstErr != nil || secondErr != nil {
			t.Fatal(firstErr, secondErr)
		}
		if first.TraceChecksum != second.TraceChecksum || !maps.Equal(first.Counters, second.Counters) {
			t.Errorf("seed %d gave %+v, and then %+v", seed, first, second)
		}
		if first.TraceChecksum == previousChecksum {
			t.Errorf("seed %d gave the same trace as the seed before", seed)
		}
		previousChecksum = first.TraceChecksum
	}
}

// unflushedMachine loses its command count at every restart.
type unflushedMachine struct{ statestore.StateMachine }

func (unflushedMachine) Flush() {}

func TestCheckerDetectsStateMachineThatDoesNotFlush(t *testing.T) {
	_, err := simulation.RunSeeds(1, 20, func(seed uint64) simulation.Config {
		config := makeConfig(seed)
		config.Groups[0] = func(store statestore.Store) (statestore.StateMachine, error) {
			machine, err := testmachine.Open(store)
			return unflushedMachine{machine}, err
		}
		return config
	})
	if err == nil || !strings.Contains(err.Error(), "in the reference") {
		t.Errorf("error is %v, expected a difference from the reference", err)
	}
}

func TestAddedGroupsOwnEachKeyOnce(t *testing.T) {
	checkSeeds(t, ledgerworkload.MakeGrowthConfig, "growth/opening_delegated growth/key_kept client_fault/stale_layout restore/done")
}
