package main

import (
	"context"
	"log"
)

// isolateAggregator cuts one aggregator off from only the trustees, only the clients or only the ledger. Its studies
// must release a version elsewhere.
func (injector *injector) isolateAggregator(ctx context.Context) error {
	cluster := injector.cluster
	target := drawElement(injector.random, cluster.servers[roleAggregator])
	role := drawElement(injector.random, []string{roleTrustee, roleRelay, roleLedger})
	log.Printf("  %s: partition from each %s", target.name, role)
	var peers []string
	for _, peer := range cluster.servers[role] {
		peers = append(peers, peer.name)
	}
	if role == roleRelay {
		peers = append(peers, agentsParty)
		for _, peer := range cluster.servers[roleAgent] {
			peers = append(peers, peer.name)
		}
	}
	for _, peer := range peers {
		cluster.network.blockLink(peer, target.name)
		cluster.network.blockLink(target.name, peer)
	}
	// The first release may have been under way.
	if err := injector.waitForReleases(ctx); err != nil {
		return err
	}
	return injector.waitForReleases(ctx)
}

// cutLedgerLink blocks the link between two ledger nodes, in one direction or both. Every study must still release versions.
func (injector *injector) cutLedgerLink(ctx context.Context) error {
	order := injector.random.Perm(len(injector.activeNodes))
	source, destination := injector.activeNodes[order[0]].name, injector.activeNodes[order[1]].name
	isOneWay := injector.random.IntN(3) == 0
	log.Printf("  %s: link to %s is cut (one-way: %t)", source, destination, isOneWay)
	injector.cluster.network.blockLink(source, destination)
	if !isOneWay {
		injector.cluster.network.blockLink(destination, source)
	}
	injector.sleepDuringFault(ctx)
	return injector.waitForReleases(ctx)
}
