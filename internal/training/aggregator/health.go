package aggregator

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// maxProcessCombinationCount bounds countAvailableTrustees. It is the least common multiple of 1 to 12,
// so the count is exact for up to 12 processes a trustee, and for any equal numbers of processes.
const maxProcessCombinationCount = 27720

// trusteeProbePolicy replaces a closed connection once, and accepts any answer of the trustee itself.
var trusteeProbePolicy = transport.RetryPolicy{
	MaxAttemptCount: 2,
	IsRetryable:     func(err error) bool { return apierror.GetDetail(err) == nil },
}

// GetAggregatorHealth implements pomonav1connect.AggregatorHealthServiceHandler.
func (aggregator *aggregator) GetAggregatorHealth(
	ctx context.Context, _ *pomonav1.GetAggregatorHealthRequest,
) (*pomonav1.GetAggregatorHealthResponse, error) {
	clients, err := aggregator.trustees.getCurrentClients()
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "%v", err)
	}
	healthByTrustee := clients.probeProcesses(ctx)
	response := &pomonav1.GetAggregatorHealthResponse{
		ShedWork:              aggregator.refusals.ListShedWork(),
		TrusteeQuorum:         uint32(clients.committee.GetQuorum()),
		AvailableTrusteeCount: uint32(countAvailableTrustees(healthByTrustee)),
	}
	for _, processes := range healthByTrustee {
		response.TrusteeProcesses = append(response.TrusteeProcesses, processes...)
	}
	return response, nil
}

// probeProcesses returns the health of clients.processes. It waits as long as an attempt would.
func (clients *trusteeClients) probeProcesses(ctx context.Context) [][]*pomonav1.TrusteeProcessHealth {
	ctx, cancel := context.WithTimeout(ctx, nonceQuorumTimeout)
	defer cancel()
	healthByTrustee := make([][]*pomonav1.TrusteeProcessHealth, len(clients.processes))
	var running sync.WaitGroup
	for trusteeIndex, processes := range clients.processes {
		name := clients.committee.GetName(trusteeIndex)
		for _, process := range processes {
			health := &pomonav1.TrusteeProcessHealth{Trustee: name, Address: process.address}
			healthByTrustee[trusteeIndex] = append(healthByTrustee[trusteeIndex], health)
			running.Go(func() {
				zone, err := clients.probeProcess(ctx, process)
				if health.Zone = fmt.Sprintf("%.255s", zone); err != nil {
					health.Error = strings.ToValidUTF8(fmt.Sprintf("%.300v", err), "?")
				}
			})
		}
	}
	running.Wait()
	return healthByTrustee
}

// probeProcess returns the zone of process. It fails unless process would sign an attempt of clients.committee.
func (clients *trusteeClients) probeProcess(ctx context.Context, process *trusteeProcess) (zone string, err error) {
	response, err := transport.RetryValue(ctx, trusteeProbePolicy, func(ctx context.Context) (*pomonav1.GetNonceResponse, error) {
		return process.GetNonce(ctx, &pomonav1.GetNonceRequest{CheckHealth: true})
	})
	if hash, expected := response.GetCommitteeHash(), clients.committee.GetHash(); len(hash) > 0 && !bytes.Equal(hash, expected[:]) {
		return "", fmt.Errorf("its manifest lists other trustees than the aggregator's (committee %.8x, expected %.8x): "+
			"publish the newer manifest", hash, expected[:])
	}
	return response.GetZone(), err
}

// countAvailableTrustees returns the fewest trustees that any study can use. selectProcess reduces one
// hash of the study's name modulo each trustee's process count, so this tries every residue.
func countAvailableTrustees(healthByTrustee [][]*pomonav1.TrusteeProcessHealth) int {
	minCount := len(healthByTrustee)
	for hash := range maxProcessCombinationCount {
		availableCount, isLastResidue := 0, true
		for _, processes := range healthByTrustee {
			if processes[hash%len(processes)].Error == "" {
				availableCount++
			}
			isLastResidue = isLastResidue && (hash+1)%len(processes) == 0
		}
		if minCount = min(minCount, availableCount); isLastResidue {
			break
		}
	}
	return minCount
}
