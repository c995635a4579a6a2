package ledger

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// nodeCollector reads this node's own replicas at each scrape. It makes no call to another node, so
// it answers without a quorum, and it adds nothing to the path of a command.
type nodeCollector struct {
	host          *replication.Host
	groups        *router.Router
	dataDirectory string
	// deploymentID lets the alert rules distinguish the groups of two deployments, whatever their target labels are.
	deploymentID string

	mutex sync.Mutex // guards sinceByQueueHead
	// sinceByQueueHead has the first scrape that saw each current head of a queue of decisions.
	sinceByQueueHead map[queueHead]time.Time
}

// queueHead is the oldest decision of a group that a shard has not confirmed.
type queueHead struct {
	group  sharding.GroupID
	shard  uint32
	cursor uint64
}

// emitFunc exports one value of a group.
type emitFunc func(name, help string, value float64)

func registerMonitoring(ctx context.Context, host *replication.Host, groups *router.Router, dataDirectory, deploymentID string) {
	collector := &nodeCollector{host: host, groups: groups, dataDirectory: dataDirectory, deploymentID: deploymentID}
	monitoring.Register(ctx, collector)
	monitoring.SetReadinessCheck(ctx, collector.checkRecovered)
}

// checkRecovered does not require leaders, because one group without a quorum would otherwise make
// every node unready for the other groups too.
func (collector *nodeCollector) checkRecovered() error {
	for _, status := range collector.host.ListStatuses() {
		if status.Role == replica.RoleRecovering || status.Role == replica.RoleDiverged {
			return fmt.Errorf("the replica of %s is %s", sharding.GroupID(status.GroupID), status.Role)
		}
	}
	return nil
}

// Describe implements [prometheus.Collector]. It describes nothing, because the replicas change.
func (collector *nodeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (collector *nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	newEmitter := func(labels prometheus.Labels) emitFunc {
		return func(name, help string, value float64) {
			valueType := prometheus.GaugeValue
			if strings.HasSuffix(name, "_total") {
				valueType = prometheus.CounterValue
			}
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), valueType, value)
		}
	}
	var filesystem unix.Statfs_t
	if err := unix.Statfs(collector.dataDirectory, &filesystem); err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), fmt.Errorf("measure data_directory: %w", err))
	} else {
		emit := newEmitter(nil)
		emit("pomona_disk_size_bytes", "The size of data_directory's filesystem.", float64(filesystem.Blocks)*float64(filesystem.Bsize))
		emit("pomona_disk_available_bytes", "The space on it that this process may still use.",
			float64(filesystem.Bavail)*float64(filesystem.Bsize))
	}
	emitForNode := newEmitter(nil)
	emitForNode("pomona_disk_syncs_total", "Syncs of files and directories in data_directory.", float64(collector.host.GetSyncCount()))
	emitForNode("pomona_peer_messages_total", "Messages sent to other ledger nodes on the replication connections.",
		float64(collector.host.GetSentMessageCount()))

	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	sinceByQueueHead := map[queueHead]time.Time{}
	for _, status := range collector.host.ListStatuses() {
		id := sharding.GroupID(status.GroupID)
		emit := newEmitter(prometheus.Labels{"group": id.String(), "pomona_deployment": collector.deploymentID})
		emitReplica(emit, status)
		if id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION {
			collector.emitDecisionGroup(emit, id, sinceByQueueHead)
		}
	}
	collector.sinceByQueueHead = sinceByQueueHead
}

func emitReplica(emit emitFunc, status replication.Status) {
	emit("pomona_replica_leader", "1 if this replica leads its group.", monitoring.ConvertBool(status.IsLeader))
	emit("pomona_replica_recovering", "1 while this replica recovers, and does not vote.",
		monitoring.ConvertBool(status.Role == replica.RoleRecovering))
	emit("pomona_replica_diverged", "1 if this replica has stopped because a majority of its group has another state.",
		monitoring.ConvertBool(status.Role == replica.RoleDiverged))
	emit("pomona_replica_state_hashes_total", "Hashes of its state that this replica has computed for a comparison.",
		float64(status.Counters.StateHashes))
	emit("pomona_replica_state_mismatches_total", "Those for which a peer had another hash.",
		float64(status.Counters.StateMismatches))
	emit("pomona_replica_term", "The Raft term.", float64(status.Term))
	emit("pomona_replica_applied_index", "The index of the last applied log entry.", float64(status.AppliedIndex))
	emit("pomona_replica_snapshot_installs_total", "Snapshots that this replica has installed.", float64(status.Counters.SnapshotInstalls))
	if !status.IsLeader {
		return
	}
	var maxLagEntryCount uint64
	var inactiveCount float64
	for _, follower := range status.Followers {
		maxLagEntryCount = max(maxLagEntryCount, follower.LagEntryCount)
		inactiveCount += monitoring.ConvertBool(!follower.IsActive)
	}
	emit("pomona_group_max_lag_entries", "On the leader: committed entries that the slowest member lacks.", float64(maxLagEntryCount))
	emit("pomona_group_inactive_replicas", "On the leader: members that are silent or recovering.", inactiveCount)
}

// emitDecisionGroup adds the group's queue heads to sinceByQueueHead. It emits nothing for a replica
// that is recovering.
func (collector *nodeCollector) emitDecisionGroup(emit emitFunc, id sharding.GroupID, sinceByQueueHead map[queueHead]time.Time) {
	result, err := collector.groups.QueryLocalDecisions(id,
		&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetStatistics{GetStatistics: &statev1.GetDecisionStatistics{}}})
	var cursorsByShard map[uint32]uint64
	if err != nil || collector.host.ReadLocal(uint32(id), func(machine statestore.StateMachine) {
		cursorsByShard = versioned.Unwrap(machine).(*decision.Group).GetPendingCursors()
	}) != nil {
		return
	}
	var longestStall time.Duration
	for shard, cursor := range cursorsByShard {
		head := queueHead{id, shard, cursor}
		since, found := collector.sinceByQueueHead[head]
		if !found {
			since = time.Now()
		}
		sinceByQueueHead[head] = since
		longestStall = max(longestStall, time.Since(since))
	}
	statistics := result.Statistics
	emit("pomona_decision_clock_seconds", "The logical clock, by which reservations expire.", float64(statistics.NowMs)/1000)
	emit("pomona_undecided_reservations", "Attempts and direct transactions that are open.", float64(statistics.UndecidedCount))
	emit("pomona_oldest_reservation_age_seconds", "The age of the oldest of them, by the logical clock.",
		float64(statistics.OldestUndecidedAgeMs)/1000)
	emit("pomona_unsettled_decisions", "Decisions that a shard has not confirmed.", float64(statistics.UnsettledDecisionCount))
	emit(
		"pomona_settlement_stall_seconds", "The longest time for which a shard has left the same decision unconfirmed, as seen by scrapes.",
		longestStall.Seconds(),
	)
	emit("pomona_aggregator_leases", "Aggregators that hold a lease on the group.", float64(len(statistics.Aggregators)))
}
