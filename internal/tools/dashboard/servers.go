package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

const (
	roleAggregator = "aggregator"
	roleTrustee    = "trustee"

	serverFailed = string(health.ServerFailed)
	// serverUnknown is the state of a server about which nothing that answers can report.
	serverUnknown = "unknown"

	serverPollInterval = 30 * time.Second
)

type serverRow struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Role    string `json:"role"`
	State   string `json:"state"`
	// LastSeenUnixMs is set if the latest status omits the server.
	LastSeenUnixMs int64 `json:"last_seen_unix_ms,omitempty"`
	// updateNumber is the table's updateCount when a status last had the server.
	updateNumber uint64
}

// serverTable remembers the servers that a status omits. The ledger keeps no record of an aggregator whose leases have
// ended, and learns of trustees only from aggregators. Every remembered row has its LastSeenUnixMs.
type serverTable struct {
	nodes, trustees   []serverRow
	aggregatorsByName map[string]serverRow
	updateCount       uint64
}

// watchServers keeps the table of servers current while no page asks for a snapshot, until ctx ends. The table would
// otherwise lack an aggregator that has started and failed while no page was visible.
func (collector *collector) watchServers(ctx context.Context) {
	for err := ctx.Err(); err == nil; err = transport.Sleep(ctx, serverPollInterval) {
		collector.pollServers(ctx)
	}
}

func (collector *collector) pollServers(ctx context.Context) {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	if time.Since(collector.latestTime) < serverPollInterval {
		return
	}
	collector.replaceLedger(ctx)
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	result := &snapshot{TimeUnixMs: collector.getTime().UnixMilli()}
	collector.isUnreachable = collector.readHealth(ctx, result) != nil
	collector.servers.updateServers(result)
}

// updateServers sets the servers of result, the failed ones first, and warns of each aggregator that has lost its leases.
func (table *serverTable) updateServers(result *snapshot) {
	report := result.Health
	if table.updateCount++; report != nil {
		table.recordServers(report, result.TimeUnixMs)
	}
	// A decision group without a leader reports no leases, whether or not its aggregators run.
	hasAllLeases := report != nil && countLeaderlessGroups(report, health.KindDecision) == 0
	aggregators := slices.SortedFunc(maps.Values(table.aggregatorsByName), func(a, b serverRow) int { return cmp.Compare(a.Name, b.Name) })
	var failed, others []serverRow
	for _, row := range slices.Concat(table.nodes, aggregators, table.trustees) {
		switch {
		case row.updateNumber == table.updateCount:
			row.LastSeenUnixMs = 0
		case row.Role == roleAggregator && hasAllLeases:
			row.State = serverFailed
			result.addWarning("Aggregator %s no longer holds a lease, and may be down. It was last seen at %s.",
				row.Name, time.UnixMilli(row.LastSeenUnixMs).Format(time.RFC3339))
		default:
			row.State = serverUnknown
		}
		if row.State == serverFailed {
			failed = append(failed, row)
		} else {
			others = append(others, row)
		}
	}
	result.Servers = slices.Concat(failed, others)
}

func (table *serverTable) recordServers(report *health.Report, nowMs int64) {
	table.nodes = nil
	for _, node := range report.Nodes {
		role, state := "ledger", node.State
		if node.Zone != "" {
			role += " in " + node.Zone
		}
		if !node.IsReachable {
			state = serverFailed
		}
		role += fmt.Sprintf(", leads %d of %d", node.LeaderCount, node.ReplicaCount)
		table.nodes = append(table.nodes, serverRow{fmt.Sprintf("node %d", node.ID), node.Address, role, state, nowMs, table.updateCount})
	}
	if table.aggregatorsByName == nil {
		table.aggregatorsByName = map[string]serverRow{}
	}
	for _, aggregator := range report.Aggregators {
		address := cmp.Or(aggregator.Address, table.aggregatorsByName[aggregator.Name].Address)
		table.aggregatorsByName[aggregator.Name] = serverRow{aggregator.Name, address, roleAggregator, string(aggregator.State), nowMs, table.updateCount}
	}
	// Any aggregator's view has every trustee process, so one that it omits was removed.
	if len(report.Trustees) > 0 {
		table.trustees = nil
	}
	for _, trustee := range report.Trustees {
		table.trustees = append(table.trustees, serverRow{trustee.Name, trustee.Address, roleTrustee, string(trustee.State), nowMs, table.updateCount})
	}
}
