package generator

import (
	"context"
	"net/http"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// relayPollInterval bounds the traffic that goes uncounted when a relay is killed.
const relayPollInterval = time.Second

// canRelayFail reports whether some fault targets the hospital's relay.
//
// A real client keeps its upload until the relay has forwarded it. At the ceiling that would be about
// 80,000 vectors in this process, twice with their plaintexts. So only the clients of such a hospital
// keep theirs. The others give up their fallback, which can only make a result worse.
func (generator *Generator) canRelayFail(hospital string) bool {
	return slices.ContainsFunc(generator.Workload.Faults, func(fault workload.Fault) bool {
		kind := fault.Target.Kind
		return (kind == workload.TargetHospital || kind == workload.TargetRelay) &&
			identity.FormatHospitalName(fault.Target.Index) == hospital
	})
}

// relayedSum is the plaintexts of the uploads in one of a relay's sums.
type relayedSum struct {
	vector  []uint32
	members []*participant
}

// recordRelayedUpload takes the plaintext of an upload that only a relay can still deliver, and does
// not retain it.
func (attempt *attempt) recordRelayedUpload(member *participant, sumID uint64, plaintext []uint32) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if attempt.isResolved {
		if attempt.survivors[member.name] {
			attempt.addToSum(member, plaintext)
		}
		return
	}
	if sum := attempt.relayedSums[sumID]; sum != nil {
		kernel.AddVector(sum.vector, plaintext)
		sum.members = append(sum.members, member)
		return
	}
	if attempt.relayedSums == nil {
		attempt.relayedSums = map[uint64]*relayedSum{}
	}
	attempt.relayedSums[sumID] = &relayedSum{slices.Clone(plaintext), []*participant{member}}
}

// resolveRelayedSums requires mutex. If only some of a sum's members survived, the checker finds
// that the others' IsInSum differs from their IsSurvivor.
func (attempt *attempt) resolveRelayedSums() {
	for _, sum := range attempt.relayedSums {
		if attempt.survivors[sum.members[0].name] {
			attempt.addToSum(sum.members[0], sum.vector)
			for _, member := range sum.members {
				member.IsInSum = true
			}
		}
	}
	attempt.relayedSums = nil
}

// relayMeter reads one relay's count of its WAN traffic. Its connection is subject to no network fault.
type relayMeter struct {
	httpClient *http.Client
	canFail    bool
	service    pomonav1connect.RelayServiceClient
}

func (generator *Generator) addRelayMeters(hospital string, addresses []string) error {
	for _, address := range addresses {
		if generator.relayMeters[address] != nil {
			continue
		}
		issued, err := generator.Deployment.IssueIdentity(
			identity.Principal{Role: identity.RoleHospital, Hospital: hospital, Name: "bench"})
		if err != nil {
			return err
		}
		httpClient := transport.NewDialer(issued, nil).NewControlClient(transport.Peer{Role: identity.RoleRelay})
		generator.relayMeters[address] = &relayMeter{
			httpClient,
			generator.canRelayFail(hospital),
			pomonav1connect.NewRelayServiceClient(httpClient, transport.FormatURL(address), transport.NewClientOptions()),
		}
	}
	return nil
}

// pollRelayTraffic adds a relay's traffic to wanTraffic once stop is closed, and periodically if
// the relay can fail.
func (generator *Generator) pollRelayTraffic(ctx context.Context, meter *relayMeter, stop <-chan struct{}) {
	defer meter.httpClient.CloseIdleConnections()
	var counted *pomonav1.ProbeRelayResponse
	for isLast := false; !isLast; {
		var tick <-chan time.Time
		if meter.canFail {
			tick = time.After(relayPollInterval)
		}
		select {
		case <-tick:
		case <-stop:
			isLast = true
		}
		current, err := callOnce(ctx, meter.service.ProbeRelay, &pomonav1.ProbeRelayRequest{})
		if generator.countError("ProbeRelay", err) {
			continue
		}
		if current.GetIncarnation() != counted.GetIncarnation() {
			counted = nil
		}
		generator.wanTraffic.TotalBytes.Add(current.GetTotalBytes() - counted.GetTotalBytes())
		generator.wanTraffic.UploadBytes.Add(current.GetUploadBytes() - counted.GetUploadBytes())
		generator.wanTraffic.ModelBytes.Add(current.GetModelBytes() - counted.GetModelBytes())
		counted = current
	}
}
