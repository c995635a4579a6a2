package bench

import (
	"context"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/bench/breakdown"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// scrapeInterval bounds the work that is not counted when a node is killed.
const scrapeInterval = 5 * time.Second

// ledgerMeter counts the ledger's messages, syncs and log entries, from the metrics of its nodes.
type ledgerMeter struct {
	nodes []*meteredNode
	// metricsAddresses has the ledger nodes and the aggregators, by process name.
	metricsAddresses map[string]string
	addressReleases  []func()

	mutex sync.Mutex // guards the fields below
	// totals is since each node's first start.
	totals history.LedgerCounts
	// appliedIndexesByGroup has the highest index that any replica has reported.
	appliedIndexesByGroup map[string]uint64
}

type meteredNode struct {
	process        *localcluster.Process
	metricsAddress string
	// latestCounts is the latest scrape, of the process with latestPID. A restart resets the node's counters.
	latestCounts history.LedgerCounts
	latestPID    int
}

// addMetricsAddresses adds a metrics address to what configure returns for a ledger node or an aggregator.
func (meter *ledgerMeter) addMetricsAddresses(configure configureFunc) configureFunc {
	meter.metricsAddresses = map[string]string{}
	return func(process *localcluster.Process) localcluster.ProcessOptions {
		options := configure(process)
		if process.Principal.Role != identity.RoleLedger && process.Principal.Role != identity.RoleAggregator {
			return options
		}
		// Without a free port the node's own address cannot be reserved either, which localcluster.Open reports.
		if address, release, err := loopback.ReserveAddress(); err == nil {
			options.MetricsAddress, meter.metricsAddresses[process.Name] = address, address
			meter.addressReleases = append(meter.addressReleases, release)
			if process.Principal.Role == identity.RoleLedger {
				meter.nodes = append(meter.nodes, &meteredNode{process: process, metricsAddress: address})
			}
		}
		return options
	}
}

func (meter *ledgerMeter) releaseAddresses() {
	for _, release := range meter.addressReleases {
		release()
	}
}

// startCounting scrapes the nodes until finish is called, which returns the counts in between.
func (meter *ledgerMeter) startCounting(ctx context.Context) (finish func() history.LedgerCounts) {
	meter.appliedIndexesByGroup = map[string]uint64{}
	before := meter.scrapeNodes(ctx)
	scrapeCtx, cancel := context.WithCancel(ctx)
	var scrapes sync.WaitGroup
	scrapes.Go(func() {
		for transport.Sleep(scrapeCtx, scrapeInterval) == nil {
			meter.scrapeNodes(scrapeCtx)
		}
	})
	return func() history.LedgerCounts {
		cancel()
		scrapes.Wait()
		after := meter.scrapeNodes(ctx)
		return history.LedgerCounts{
			PeerMessageCount: after.PeerMessageCount - before.PeerMessageCount,
			SyncCount:        after.SyncCount - before.SyncCount,
			LogEntryCount:    after.LogEntryCount - before.LogEntryCount,
		}
	}
}

// scrapeNodes returns the updated totals. It skips a node that does not answer.
func (meter *ledgerMeter) scrapeNodes(ctx context.Context) history.LedgerCounts {
	var scrapes sync.WaitGroup
	for _, node := range meter.nodes {
		scrapes.Go(func() {
			pid, _ := node.process.GetPID()
			families, err := breakdown.ScrapeMetrics(ctx, node.metricsAddress)
			if laterPID, _ := node.process.GetPID(); err == nil && laterPID == pid {
				meter.addScrape(node, pid, families)
			}
		})
	}
	scrapes.Wait()
	return meter.totals
}

func (meter *ledgerMeter) addScrape(node *meteredNode, pid int, families map[string]*dto.MetricFamily) {
	getCounter := func(name string) (value uint64) {
		for _, metric := range families[name].GetMetric() {
			value += uint64(metric.GetCounter().GetValue())
		}
		return value
	}
	counts := history.LedgerCounts{
		PeerMessageCount: getCounter("pomona_peer_messages_total"), SyncCount: getCounter("pomona_disk_syncs_total"),
	}
	if pid != node.latestPID {
		node.latestCounts = history.LedgerCounts{}
	}
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.totals.PeerMessageCount += counts.PeerMessageCount - node.latestCounts.PeerMessageCount
	meter.totals.SyncCount += counts.SyncCount - node.latestCounts.SyncCount
	node.latestCounts, node.latestPID = counts, pid
	for _, metric := range families["pomona_replica_applied_index"].GetMetric() {
		for _, label := range metric.GetLabel() {
			group, index := label.GetValue(), uint64(metric.GetGauge().GetValue())
			if label.GetName() == "group" && index > meter.appliedIndexesByGroup[group] {
				meter.totals.LogEntryCount += index - meter.appliedIndexesByGroup[group]
				meter.appliedIndexesByGroup[group] = index
			}
		}
	}
}
