package aggregator

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	// leaseDuration is what one renewal grants, on the decision group's clock.
	leaseDuration   = 5 * time.Second
	renewalInterval = 500 * time.Millisecond
	renewalTimeout  = 2 * time.Second
	leaseEndTimeout = time.Second
)

// lease keeps one runner for each study that one decision group has assigned to this process.
//
// No promise depends on this process's view of the lease: the decision group refuses the calls of
// an attempt that it has ended. So a failed renewal stops no runner. A renewal that waits
// for an outage of the group to end can precede the expiry, and the attempts in progress may yet commit.
type lease struct {
	aggregator    *aggregator
	set           *leaseSet
	decisionGroup uint32
	logger        *slog.Logger

	runnersByStudy map[string]*studyRunner
	runners        sync.WaitGroup
	// lastRenewalTime is when the last successful renewal was sent.
	lastRenewalTime time.Time
	isFailing       bool
	// isDeclined is true while the group has no use for this process.
	isDeclined bool
	// stalledStudies is for the next renewal.
	stalledStudies []string
	// peers are those of the last successful renewal.
	peers []*pomonav1.LeasePeer
}

func newLease(aggregator *aggregator, set *leaseSet, decisionGroup uint32) *lease {
	return &lease{
		aggregator:     aggregator,
		set:            set,
		decisionGroup:  decisionGroup,
		logger:         slog.With("decision_group", decisionGroup),
		runnersByStudy: map[string]*studyRunner{},
	}
}

// holdLease renews the lease until drainCtx ends, continues until the attempts in progress have
// finished or ctx ends, and then ends the lease.
func (lease *lease) holdLease(ctx, drainCtx context.Context) {
	ticker := time.NewTicker(renewalInterval)
	defer ticker.Stop()
	for drainCtx.Err() == nil {
		for _, study := range lease.renewLease(drainCtx, pomonav1.LeaseMode_LEASE_MODE_UNSPECIFIED) {
			lease.startRunner(ctx, drainCtx, study)
		}
		ticks, offerTurns := ticker.C, lease.set.offerTurns
		if lease.isDeclined {
			ticks = nil
		} else {
			offerTurns = nil
		}
		lease.aggregator.peers.watchPeers(drainCtx, lease.peers)
		stoppedIncarnations, peerStopped := lease.listStoppedPeers()
		if len(stoppedIncarnations) > 0 && !lease.isFailing {
			continue
		}
		select {
		case <-ticks:
		case <-peerStopped:
		case <-offerTurns:
		case <-drainCtx.Done():
		}
	}

	runnersCtx, reportFinished := context.WithCancel(ctx)
	defer reportFinished()
	go func() {
		lease.runners.Wait()
		reportFinished()
	}()
	for runnersCtx.Err() == nil && lease.isConfirmed() {
		lease.renewLease(runnersCtx, pomonav1.LeaseMode_LEASE_MODE_DRAINING)
		select {
		case <-ticker.C:
		case <-runnersCtx.Done():
		}
	}
	lease.retainRunners(nil)
	lease.runners.Wait()

	endCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseEndTimeout)
	defer cancel()
	if _, err := lease.sendRenewal(endCtx, pomonav1.LeaseMode_LEASE_MODE_ENDED); err != nil {
		lease.logger.Warn("lease was not ended, and will expire", "error", err)
	}
}

// renewLease renews once, stops the runners of the studies that the lease no longer covers, and
// returns the covered studies. It returns nil if the renewal failed.
func (lease *lease) renewLease(ctx context.Context, mode pomonav1.LeaseMode) []*pomonav1.Study {
	sendTime := time.Now()
	renewalCtx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	response, err := lease.sendRenewal(renewalCtx, mode)
	switch {
	case err == nil:
		if lease.isFailing {
			lease.logger.Info("lease renewed")
		}
		lease.lastRenewalTime, lease.isFailing = sendTime, false
		if lease.isDeclined && !response.GetDeclined() {
			// What made this group short of aggregators may have struck others too.
			lease.set.grantOfferTurn()
		}
		lease.isDeclined, lease.peers = response.GetDeclined(), response.GetPeers()
		lease.set.recordRenewal(lease.decisionGroup, response.GetLoad(), lease.isDeclined)
		lease.retainRunners(response.GetStudies())
		if lease.stalledStudies = lease.aggregator.stalls.listStalledStudies(response.GetStudies(), time.Now()); lease.stalledStudies != nil {
			lease.logger.Info("studies that cannot advance here are offered to other aggregators", "studies", lease.stalledStudies)
		}
	case ctx.Err() == nil && !lease.isFailing:
		lease.isFailing = true
		lease.logger.Warn("lease renewal failed", "error", err)
	}
	probeAddresses := response.GetProbeAddresses()
	for _, runner := range lease.runnersByStudy {
		runner.broadcaster.setLeaseConfirmed(lease.isConfirmed())
		runner.probeAddresses.Store(&probeAddresses)
	}
	return response.GetStudies()
}

func (lease *lease) sendRenewal(ctx context.Context, mode pomonav1.LeaseMode) (*pomonav1.RenewLeaseResponse, error) {
	otherLoad, defersMoves := lease.set.describeOthers(lease.decisionGroup)
	stoppedIncarnations, _ := lease.listStoppedPeers()
	return lease.aggregator.ledger.RenewLease(ctx, &pomonav1.RenewLeaseRequest{
		DecisionGroup:  lease.decisionGroup,
		Incarnation:    lease.aggregator.incarnation,
		Address:        lease.aggregator.address,
		Mode:           mode,
		OtherLoad:      otherLoad,
		DefersMoves:    defersMoves || lease.aggregator.stalls.hasRecentStall(time.Now()),
		StalledStudies: lease.stalledStudies,
		AwaitsClient:   lease.aggregator.stalls.awaitsClient(),

		StoppedIncarnations: stoppedIncarnations,
	})
}

// listStoppedPeers omits a peer that a successful renewal has already reported. So the lease of a live peer that this process
// can no longer reach is shortened only once.
func (lease *lease) listStoppedPeers() (incarnations []uint64, peerStopped <-chan struct{}) {
	return lease.aggregator.peers.listStopped(lease.peers, lease.lastRenewalTime)
}

// isConfirmed reports whether the last renewal is too recent for the lease to have expired.
func (lease *lease) isConfirmed() bool { return time.Since(lease.lastRenewalTime) < leaseDuration }

// retainRunners stops the runner of every study that is not in studies, or that was lost and has returned. What such a
// runner knows or waits for is out of date.
func (lease *lease) retainRunners(studies []*pomonav1.Study) {
	uncovered := maps.Clone(lease.runnersByStudy)
	for _, study := range studies {
		if runner := uncovered[study.GetName()]; runner != nil && runner.assignmentNumber == study.GetAssignmentNumber() {
			delete(uncovered, study.GetName())
		}
	}
	for name, runner := range uncovered {
		runner.cancel()
		delete(lease.runnersByStudy, name)
	}
}

// startRunner starts a study's runner, unless it has one.
func (lease *lease) startRunner(ctx, drainCtx context.Context, record *pomonav1.Study) {
	study := record.GetName()
	if lease.runnersByStudy[study] != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	runner := newStudyRunner(lease.aggregator, study, cancel)
	runner.assignmentNumber = record.GetAssignmentNumber()
	lease.runnersByStudy[study] = runner
	lease.aggregator.runnersByStudy.Store(study, runner)
	lease.runners.Go(func() {
		runner.runStudy(ctx, drainCtx)
		// The study may have come back, with a new runner, while this one was stopping.
		lease.aggregator.runnersByStudy.CompareAndDelete(study, runner)
	})
}
