package bench

import (
	"context"
	"net/http"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// scrapeInterval bounds the work that is not counted when a node is killed. It is also a scrape's timeout.
const scrapeInterval = 5 * time.Second

// ledgerMeter counts the ledger's messages, syncs and log entries, from the metrics of its nodes.
type ledgerMeter struct {
	nodes []*meteredNode

	mutex sync.Mutex // guards the fields below
	// totals is since each node's first start.
	totals history.LedgerCounts
	// appliedIndexesByGroup has the highest index that any replica has reported.
	appliedIndexesByGroup map[string]uint64
}

type meteredNode struct {
	process        *localcluster.Process
	metricsAddress string
	releaseAddress func()
	// latestCounts is the latest scrape, of the process with latestPID. A restart resets the node's counters.
	latestCounts history.LedgerCounts
	latestPID    int
}

// addMetricsAddresses adds a metrics address to what configure returns for a ledger node.
func (meter *ledgerMeter) addMetricsAddresses(configure configureFunc) configureFunc {
	return func(process *localcluster.Process) localcluster.ProcessOptions {
		options := configure(process)
		if process.Principal.Role != identity.RoleLedger {
			return options
		}
		// Without a free port the node's own address cannot be reserved either, which localcluster.Open reports.
		if address, release, err := loopback.ReserveAddress(); err == nil {
			options.MetricsAddress = address
			meter.nodes = append(meter.nodes, &meteredNode{process: process, metricsAddress: address, releaseAddress: release})
		}
		return options
	}
}

func (meter *ledgerMeter) releaseAddresses() {
	for _, node := range meter.nodes {
		node.releaseAddress()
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
			families, err := scrapeMetrics(ctx, node.metricsAddress)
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

func scrapeMetrics(ctx context.Context, address string) (map[string]*dto.MetricFamily, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	// The zero transport ignores the environment's proxy.
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}
