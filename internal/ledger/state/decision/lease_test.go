package decision

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// leaseModel renews leases as aggregators do, over groups whose studies all have load 1.
type leaseModel struct {
	groups       []*Group
	incarnations []uint64
	random       *rand.Rand
	// acceptsUnstartedStudies sets accepts_unstarted_study in each renewal that does not defer moves.
	acceptsUnstartedStudies bool
}

func newLeaseModel(t *testing.T, groupCount, aggregatorCount, studyCount int) *leaseModel {
	model := &leaseModel{random: rand.New(rand.NewPCG(1, 2))}
	for id := range groupCount {
		group, err := Open(uint32(id), statestore.MemoryStore{})
		if err != nil {
			t.Fatal(err)
		}
		model.groups = append(model.groups, group)
	}
	for range aggregatorCount {
		model.incarnations = append(model.incarnations, model.random.Uint64())
	}
	model.renewLeases()
	for index := range studyCount {
		model.groups[model.random.IntN(groupCount)].saveStudy(
			&statev1.StudyRecord{
				State:        studyRunning,
				CurrentRound: 1,
				Models:       []*statev1.ModelRecord{{Metadata: &pomonav1.ModelVersion{}}},
				Definition:   &statev1.CreateStudy{Name: fmt.Sprint(index), Load: 1},
			},
		)
	}
	return model
}

func (model *leaseModel) sumTotalLoads() map[uint64]uint64 {
	totals := map[uint64]uint64{}
	for _, group := range model.groups {
		loads := group.sumLoads()
		for _, incarnation := range model.incarnations {
			totals[incarnation] += loads[incarnation]
		}
	}
	return totals
}

// renewLeases gives every group the loads of one earlier moment, and returns the leases held.
func (model *leaseModel) renewLeases() (heldCount int) {
	totals, movingGroups := model.sumTotalLoads(), map[uint64]*Group{}
	for _, incarnation := range model.incarnations {
		held := slices.DeleteFunc(slices.Clone(model.groups), func(group *Group) bool { return group.leases.Get(incarnation) == nil })
		if len(held) > 0 {
			movingGroups[incarnation] = held[model.random.IntN(len(held))]
		}
	}
	for _, group := range model.groups {
		loads := group.sumLoads()
		for _, incarnation := range model.incarnations {
			group.renewLease(&statev1.RenewLease{Request: &statev1.LeaseRenewal{
				Incarnation:           incarnation,
				OtherLoad:             totals[incarnation] - loads[incarnation],
				DefersMoves:           movingGroups[incarnation] != group,
				AcceptsUnstartedStudy: model.acceptsUnstartedStudies && movingGroups[incarnation] == group,
			}})
		}
		heldCount += group.leases.Len()
	}
	return heldCount
}

// releaseRounds releases a round of every study at the same moment.
func (model *leaseModel) releaseRounds() {
	for _, group := range model.groups {
		for _, study := range group.studies.SelectAll() {
			group.rebalanceStudy(study)
		}
	}
}

func (model *leaseModel) getMaxLoad() uint64 {
	return slices.Max(slices.Collect(maps.Values(model.sumTotalLoads())))
}

func TestStudiesSpreadOverAggregatorsAcrossGroups(t *testing.T) {
	const groupCount, aggregatorCount, studyCount = 16, 30, 120
	model := newLeaseModel(t, groupCount, aggregatorCount, studyCount)
	convergeTo := func(event string, expectedMaxLoad uint64) {
		model.renewLeases()
		maxLoads := []uint64{model.getMaxLoad()}
		for maxLoads[len(maxLoads)-1] > expectedMaxLoad {
			model.renewLeases()
			model.releaseRounds()
			if maxLoads = append(maxLoads, model.getMaxLoad()); len(maxLoads) > 60 ||
				maxLoads[len(maxLoads)-1] > maxLoads[len(maxLoads)-2] {
				t.Fatalf("%s: the highest load by round is %v, expected it to fall to %d and never rise", event, maxLoads, expectedMaxLoad)
			}
		}
		model.renewLeases()
		heldCount := model.renewLeases()
		t.Logf("%s: the highest load by round is %v, with %d leases", event, maxLoads, heldCount)
		if maxHeldCount := studyCount + groupCount*maxSpareLeaseCount; heldCount > maxHeldCount {
			t.Errorf("%s: %d leases are held, expected at most %d", event, heldCount, maxHeldCount)
		}
	}
	convergeTo("start", 5)

	for _, group := range model.groups {
		group.renewLease(
			&statev1.RenewLease{
				Request: &statev1.LeaseRenewal{Incarnation: model.incarnations[0], Mode: pomonav1.LeaseMode_LEASE_MODE_ENDED},
			},
		)
		if unassignedLoad := group.sumLoads()[0]; unassignedLoad > 0 {
			t.Errorf("group %d has %d studies without an aggregator, expected 0", group.id, unassignedLoad)
		}
	}
	model.incarnations = model.incarnations[1:]
	convergeTo("one leaves", 5)

	for range aggregatorCount + 1 {
		model.incarnations = append(model.incarnations, model.random.Uint64())
	}
	convergeTo("doubled", 3)
}

func TestEachLeaseIsThePeerOfEquallyMany(t *testing.T) {
	model, watcherCounts := newLeaseModel(t, 1, 7, 0), map[uint64]int{}
	for _, incarnation := range model.incarnations {
		result := model.groups[0].renewLease(&statev1.RenewLease{Request: &statev1.LeaseRenewal{Incarnation: incarnation, ListsPeers: true}})
		for _, peer := range result.LeasePeers {
			if watcherCounts[peer.Incarnation]++; peer.Incarnation == incarnation {
				t.Errorf("incarnation %#x is its own peer", incarnation)
			}
		}
	}
	for _, incarnation := range model.incarnations {
		if count := watcherCounts[incarnation]; count != MaxLeasePeerCount {
			t.Errorf("incarnation %#x has %d watchers, expected %d", incarnation, count, MaxLeasePeerCount)
		}
	}
}

func TestStudiesOfAStoppedPeerAvoidAnAggregatorThatAwaitsAClient(t *testing.T) {
	model := newLeaseModel(t, 1, 3, 9)
	model.renewLeases()
	group, stopped, isolated, healthy := model.groups[0], model.incarnations[0], model.incarnations[1], model.incarnations[2]
	renewLease := func(request *statev1.LeaseRenewal) *statev1.DecisionResult {
		return group.renewLease(&statev1.RenewLease{Request: request})
	}
	renewLease(&statev1.LeaseRenewal{Incarnation: isolated, Address: "isolated:1", AwaitsClient: true})
	result := renewLease(&statev1.LeaseRenewal{Incarnation: healthy, StoppedIncarnations: []uint64{stopped, healthy, 1}, ListsPeers: true})
	if expected := map[uint64]uint64{isolated: 3, healthy: 6}; !maps.Equal(group.sumLoads(), expected) || group.leases.Get(stopped) != nil {
		t.Errorf("loads are %v, expected %v and no lease of %d", group.sumLoads(), expected, stopped)
	}
	if len(result.Studies) != 6 || !slices.Equal(result.ProbeAddresses, []string{"isolated:1"}) {
		t.Errorf("the result has %d studies and probe_addresses %q, expected 6 and the isolated one", len(result.Studies), result.ProbeAddresses)
	}
	// The only aggregator gets every study, whatever it awaits.
	if result = renewLease(&statev1.LeaseRenewal{Incarnation: isolated, StoppedIncarnations: []uint64{healthy}, AwaitsClient: true}); len(result.Studies) != 9 {
		t.Errorf("the last aggregator has %d studies, expected 9", len(result.Studies))
	}
}

// The loads are those of workloads/national.json, whose studies are created largest first.
func TestSmallStudiesStopMovingOnceLoadsAreNearlyEven(t *testing.T) {
	for version, expectsMoves := range map[uint32]bool{clusterversion.Fourth: true, clusterversion.Fifth: false} {
		model, studyCount := newLeaseModel(t, 8, 16, 0), 0
		for _, group := range model.groups {
			versioned.WriteVersion(group.store, version)
		}
		for _, class := range []struct{ count, load int }{{150, 33334}, {10, 16667}, {240, 281}, {600, 63}} {
			for range class.count {
				studyCount++
				model.groups[model.random.IntN(len(model.groups))].saveStudy(&statev1.StudyRecord{
					State: studyRunning, CurrentRound: 1, Models: []*statev1.ModelRecord{{Metadata: &pomonav1.ModelVersion{}}},
					Definition: &statev1.CreateStudy{Name: fmt.Sprint(studyCount), Load: uint64(class.load)},
				})
			}
			model.renewLeases()
		}
		// Each study has a release in one of 50 intervals between renewals, on average.
		var moveCounts [3]int
		for interval := range 50 * len(moveCounts) {
			model.renewLeases()
			for _, group := range model.groups {
				for _, study := range group.studies.SelectAll() {
					if holder := study.Incarnation; model.random.IntN(50) == 0 {
						if group.rebalanceStudy(study); study.Incarnation != holder {
							moveCounts[interval/50]++
						}
					}
				}
			}
		}
		loads := slices.Sorted(maps.Values(model.sumTotalLoads()))
		t.Logf("version %d: moves by period are %v, and loads from %d to %d", version, moveCounts, loads[0], loads[len(loads)-1])
		if hasMoves := moveCounts[len(moveCounts)-1] > 10; hasMoves != expectsMoves || 7*loads[len(loads)-1] > 8*loads[0]+8 {
			t.Errorf("version %d: expected over 10 moves in the last period to be %t, and loads within an eighth", version, expectsMoves)
		}
	}
}
