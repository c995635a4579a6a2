// Command etcdgaps applies a workload's network faults between sites to five etcd members, and prints each fault's longest
// gap between acknowledged writes. Its arguments are the etcd executable and the workload file.
//
// It uses the benchmark's proxy, sites and rate of transactions, so the gaps compare with fault_transaction_gaps_s. The members
// have etcd's default timeouts, and pre-vote. Action slow delays only their messages, not their fsync calls.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault/proxy"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// putTimeout is how long a write waits before later ones go to the next member. It equals the ledger client's silence timeout.
const putTimeout = 750 * time.Millisecond

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: etcdgaps ETCD_PATH WORKLOAD")
	}
	if err := runWorkload(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func runWorkload(etcdPath, workloadPath string) error {
	definition, err := workload.Load(workloadPath)
	if err != nil {
		return err
	}
	if definition.Sites == nil || definition.DirectTransactions.RatePerSecond == 0 {
		return errors.New("the workload lacks sites or direct_transactions")
	}
	cluster, err := startCluster(etcdPath, definition.Sites)
	defer cluster.close()
	if err != nil {
		return err
	}
	startTime, duration := time.Now(), definition.Duration.ToDuration()
	results := make(chan []time.Duration, 1)
	go func() { results <- cluster.sendPuts(startTime, duration, definition.DirectTransactions.RatePerSecond) }()
	for _, row := range definition.Faults {
		// The ledger's leaders return to site 0 by themselves.
		time.Sleep(time.Until(startTime.Add(row.At.ToDuration() - 2*time.Second)))
		if err := cluster.moveLeaderToFirstMember(); err != nil {
			return err
		}
		time.Sleep(time.Until(startTime.Add(row.At.ToDuration())))
		if err := cluster.runFault(row); err != nil {
			return err
		}
	}
	putTimes := <-results
	for _, row := range definition.Faults {
		end := (row.At + row.Duration).ToDuration() + history.RecoveryGracePeriod
		fmt.Printf("%s %s: %.1f s\n", row.Action, row.Target, report.ComputeMaxGap(putTimes, row.At.ToDuration(), end, duration).Seconds())
	}
	return nil
}

// runFault returns when the fault has ended.
func (cluster *cluster) runFault(row workload.Fault) error {
	target := row.Target
	if target.Kind != workload.TargetSite && target.Kind != workload.TargetLink || !row.Action.IsNetworkFault() {
		return fmt.Errorf("fault is %s %s, expected a network fault of a site or a link", row.Action, target)
	}
	isInSite := func(endpoint string, site int) bool {
		return endpoint != clientEndpoint && cluster.zones[endpoint] == fmt.Sprint(site)
	}
	isOutgoing := func(sender, receiver string) bool {
		return isInSite(sender, target.Index) && !isInSite(receiver, target.Index) &&
			(target.Kind == workload.TargetSite || isInSite(receiver, target.OtherIndex))
	}
	rule := proxy.Rule{IsHeld: true, Matches: func(sender, receiver string) bool {
		return isOutgoing(sender, receiver) || row.Action != workload.ActionOneWayPartition && isOutgoing(receiver, sender)
	}}
	if row.Action == workload.ActionSlow {
		if rule.IsHeld, rule.Delay = false, fault.SlowDelay; target.Kind == workload.TargetSite {
			rule.Matches = func(sender, _ string) bool { return isInSite(sender, target.Index) }
		}
	}
	interval := row.Duration.ToDuration()
	ctx, cancel := context.WithTimeout(context.Background(), interval)
	defer cancel()
	if row.Action == workload.ActionFlap {
		interval = fault.FlapInterval
	}
	for ctx.Err() == nil {
		removeRule := cluster.proxy.AddRule(rule)
		_ = transport.Sleep(ctx, interval) // The loop tests ctx.
		removeRule()
		_ = transport.Sleep(ctx, interval)
	}
	return nil
}

// sendPuts writes open-loop, and returns the sorted times of the acknowledgements.
func (cluster *cluster) sendPuts(startTime time.Time, duration time.Duration, ratePerSecond float64) (putTimes []time.Duration) {
	var puts sync.WaitGroup
	var mutex sync.Mutex // guards putTimes
	var failoverCount atomic.Int64
	for instant := time.Duration(0); instant < duration; instant += time.Duration(float64(time.Second) / ratePerSecond) {
		time.Sleep(time.Until(startTime.Add(instant)))
		puts.Go(func() {
			count := failoverCount.Load()
			failover := time.AfterFunc(putTimeout, func() { failoverCount.CompareAndSwap(count, count+1) })
			if cluster.callMember(int(count%memberCount), "kv/put", `{"key": "a2V5"}`, nil) == nil {
				failover.Stop()
				mutex.Lock()
				defer mutex.Unlock()
				putTimes = append(putTimes, time.Since(startTime))
			}
		})
	}
	puts.Wait()
	slices.Sort(putTimes)
	return putTimes
}
