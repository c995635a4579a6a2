package aggregator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

func TestCountAvailableTrusteesReturnsTheMinimumOverStudies(t *testing.T) {
	// Each field is a trustee, and each character a process that is up (+) or has failed (-).
	for states, expectedCount := range map[string]int{
		"+ + + +": 4, "- - + +": 2, "-+ +- ++ ++": 3, "+- +- ++ ++": 2, "+- ++- + +": 2, "+- -+-+ + +": 3,
	} {
		var healthByTrustee [][]*pomonav1.TrusteeProcessHealth
		for trusteeStates := range strings.FieldsSeq(states) {
			var processes []*pomonav1.TrusteeProcessHealth
			for _, state := range trusteeStates {
				processes = append(processes, &pomonav1.TrusteeProcessHealth{Error: strings.Trim(string(state), "+")})
			}
			healthByTrustee = append(healthByTrustee, processes)
		}
		if count := countAvailableTrustees(healthByTrustee); count != expectedCount {
			t.Errorf("states %q: count is %d, expected %d", states, count, expectedCount)
		}
	}
}

func TestTrusteeOfAnotherCommitteeIsNotAvailable(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var clients *trusteeClients
	cluster.startAggregator(t, "only", func(started *aggregator) { clients = started.trustees.current })
	process := clients.processes[1][0]
	pollUntil(t, func(ctx context.Context) error {
		_, err := clients.probeProcess(ctx, process)
		return err
	})

	manifest := *identitytest.IssueIdentity(t, cluster.Deployment, "aggregator/other").GetManifest()
	manifest.Trustees = slices.Clone(manifest.Trustees)
	manifest.Trustees[0].SigningKey[0]++
	other := &trusteeClients{committee: requireValue(secagg.NewCommittee(&manifest))(t)}
	if _, err := other.probeProcess(t.Context(), process); !strings.Contains(fmt.Sprint(err), "lists other trustees") {
		t.Errorf("error is %v, expected one that names the difference of the manifests", err)
	}
}

func TestAggregatorThatAdvertisesAnothersAddressHasFailed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var address string
	cluster.startAggregator(t, "first", func(started *aggregator) { address = started.address })
	cluster.startAggregator(t, "second", func(started *aggregator) { started.address = address })
	var probed []*pomonav1.AggregatorStatus
	pollUntil(t, func(ctx context.Context) error {
		status, err := cluster.admin.GetStatus(ctx, &pomonav1.GetStatusRequest{ProbeAggregators: true})
		if probed = status.GetAggregators(); len(probed) != 2 || probed[0].Error != "" {
			return fmt.Errorf("aggregators are %v with error %w, expected two, of which the first answers", probed, err)
		}
		return nil
	})
	if probed[1].Error == "" {
		t.Errorf("status of the second aggregator is %v, expected an error", probed[1])
	}
}
