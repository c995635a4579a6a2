package main

import (
	"context"
	"errors"
	"log"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

var sites = []string{"a", "b", "c"}

// bucketSite has the bucket. The archive's directory is outside all sites.
const bucketSite = "b"

// getSite spreads ledger nodes, aggregators and the first trustees over the sites. Other servers are at the hospitals.
func getSite(role string, index int) string {
	if role == roleLedger || role == roleAggregator || role == roleTrustee && index < len(sites) {
		return sites[index%len(sites)]
	}
	return ""
}

func (cluster *cluster) listSiteServers(site string) []*server {
	return slices.DeleteFunc(cluster.listServers(), func(target *server) bool { return target.site != site || target.process == nil })
}

// listParties returns the names in the network of the parties whose site satisfies include.
func (cluster *cluster) listParties(include func(site string) bool) (names []string) {
	for name, site := range map[string]string{agentsParty: "", bucketParty: bucketSite} {
		if include(site) {
			names = append(names, name)
		}
	}
	for _, target := range cluster.listServers() {
		if include(target.site) {
			names = append(names, target.name)
		}
	}
	return names
}

// listSiteLinks returns the links from the parties of source to those of destination, or of all other sites if that is empty.
func (cluster *cluster) listSiteLinks(source, destination string) (links []link) {
	for _, sender := range cluster.listParties(func(site string) bool { return site == source }) {
		for _, receiver := range cluster.listParties(func(site string) bool { return site != source && (destination == "" || site == destination) }) {
			links = append(links, link{sender, receiver})
		}
	}
	return links
}

func reverseLinks(links []link) (reversed []link) {
	for _, direction := range links {
		reversed = append(reversed, link{direction.destination, direction.source})
	}
	return reversed
}

func (network *network) blockLinks(links []link) {
	for _, direction := range links {
		network.blockLink(direction.source, direction.destination)
	}
}

// failSite applies one of processActions to a whole site. Within a partitioned site, the servers still reach each other.
func (injector *injector) failSite(site, action string) (err error) {
	cluster, outbound := injector.cluster, injector.cluster.listSiteLinks(site, "")
	log.Printf("  site %s: %s", site, action)
	switch action {
	case actionPartition:
		cluster.network.blockLinks(slices.Concat(outbound, reverseLinks(outbound)))
	case actionOneWay:
		cluster.network.blockLinks(drawElement(injector.random, [][]link{outbound, reverseLinks(outbound)}))
	default:
		if site == bucketSite {
			injector.failBucket(bucketRefuses, bucketHangs)
		}
		for _, target := range cluster.listSiteServers(site) {
			err = errors.Join(err, injector.injectFault(target, action))
		}
	}
	return err
}

// drawDispensableSite returns a site without which every decision group and half of the shards keep a majority, or "".
// With three replicas, the first placement has groups with two in one site.
func (injector *injector) drawDispensableSite(ctx context.Context) (string, error) {
	status, err := injector.run.getStatus(ctx)
	if err != nil {
		return "", err
	}
	for _, index := range injector.random.Perm(len(sites)) {
		lostGroupCounts := map[pomonav1.GroupKind]int{}
		for _, group := range status.Groups {
			if countMatches(group.Replicas, func(replica *pomonav1.ReplicaStatus) bool {
				return injector.cluster.servers[roleLedger][replica.NodeId-1].site == sites[index]
			}) > injector.getMinority() {
				lostGroupCounts[group.Kind]++
			}
		}
		if lostGroupCounts[pomonav1.GroupKind_GROUP_KIND_DECISION] == 0 && lostGroupCounts[pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD] <= shardCount/2 {
			return sites[index], nil
		}
	}
	log.Print("  skipped: the placement depends on every site")
	return "", nil
}

// injectSiteOutage requires two more versions of every study without one site. The first may have been under way.
func (injector *injector) injectSiteOutage(ctx context.Context) error {
	site, err := injector.drawDispensableSite(ctx)
	if site == "" {
		return err
	}
	return errors.Join(injector.failSite(site, drawElement(injector.random, processActions)),
		injector.waitForReleases(ctx), injector.waitForReleases(ctx))
}

// injectSiteOutageAndCrash kills a site, and later restarts another node, which may have lost its disk. The studies must
// resume while the site is down, without an operator.
func (injector *injector) injectSiteOutageAndCrash(ctx context.Context) error {
	site, err := injector.drawDispensableSite(ctx)
	if site == "" {
		return err
	}
	if err := errors.Join(injector.failSite(site, actionKill), injector.waitForReleases(ctx), injector.waitForReleases(ctx)); err != nil {
		return err
	}
	sleepFor(ctx, 3*time.Second) // docs/operator/runbook.md: the ledger records an ended process after about a second
	node := drawElement(injector.random, slices.DeleteFunc(slices.Clone(injector.activeNodes), func(node *server) bool { return node.site == site }))
	return errors.Join(injector.injectFault(node, drawElement(injector.random, []string{actionKill, actionKill, actionEmptyDisk, actionOldDisk})),
		injector.cluster.startServer(node), injector.waitForReleases(ctx), injector.waitForReleases(ctx))
}

// cutSiteLink separates two sites, in one direction or both. Each still reaches the third, so no study may stop.
func (injector *injector) cutSiteLink(ctx context.Context) error {
	order := injector.random.Perm(len(sites))
	links, isOneWay := injector.cluster.listSiteLinks(sites[order[0]], sites[order[1]]), injector.random.IntN(3) == 0
	log.Printf("  site %s: link to site %s is cut (one-way: %t)", sites[order[0]], sites[order[1]], isOneWay)
	if injector.cluster.network.blockLinks(links); !isOneWay {
		injector.cluster.network.blockLinks(reverseLinks(links))
	}
	return errors.Join(injector.waitForReleases(ctx), injector.waitForReleases(ctx))
}

// slowSite delays the traffic between one site and all other parties, from below a heartbeat to above an election timeout.
func (injector *injector) slowSite(ctx context.Context) error {
	site, delay := drawElement(injector.random, sites), drawDuration(injector.random, 50*time.Millisecond, 1500*time.Millisecond)
	log.Printf("  site %s: delay of %s each way", site, delay)
	outbound := injector.cluster.listSiteLinks(site, "")
	injector.cluster.network.delayLinks(slices.Concat(outbound, reverseLinks(outbound)), delay)
	injector.sleepDuringFault(ctx)
	return nil
}

// flapSites partitions one site after another, each for about an election timeout.
func (injector *injector) flapSites(ctx context.Context) (err error) {
	for range 6 {
		err = errors.Join(err, injector.failSite(drawElement(injector.random, sites), drawElement(injector.random, []string{actionPartition, actionOneWay})))
		sleepFor(ctx, drawDuration(injector.random, 200*time.Millisecond, 2500*time.Millisecond))
		injector.cluster.network.unblockLinks()
		sleepFor(ctx, drawDuration(injector.random, 0, 500*time.Millisecond))
	}
	return err
}
