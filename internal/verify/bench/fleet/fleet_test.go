package fleet

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// tinyWorkload has the fewest patients that two generators enroll.
const tinyWorkload = `{
	"seed": 1, "core_count": null, "duration_s": 12, "patient_count": 250000, "hospital_count": 8,
	"hospital_zipf_exponent": 0, "multi_hospital_fraction": 0.2, "hot_patient_count": 50, "patient_id_layout": "sparse",
	"allowance_classes": [[0.05, 0, 0, 0], [0.65, 1, 0, 0.5], [0.3, 0.3, 0.28, 0.3]],
	"model_groups": [{"model_count": 2, "cohort_size": 400, "cohort_churn": 0.2, "client_count": 12,
		"parameter_count": 300, "period_s": 6, "noise_multiplier": 8, "sampling_rate": 0.9}],
	"client_dropout_rate": 0.1, "hospital_dropout_rate": 0, "straggler_fraction": 0, "start_spread": 0.2,
	"direct_transactions": [5, 4, 0.002, 0], "faults": [],
	"pass_criteria": {"min_on_time_fraction": null, "min_fault_on_time_fraction": null, "min_admission_fraction": null,
		"max_p99_overhead_s": null, "max_direct_p99_ms": null}
}`

func findFreeAddress() string {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().String()
}

// runMembers runs a monitor, a coordinator and two generators that split the hospitals.
func runMembers(t *testing.T, definition *workload.Workload) (result *report.Report, err error) {
	cluster := testutil.Must(localcluster.Open(localcluster.Options{Directory: t.TempDir(), BinaryPath: clustertest.BuildBinary(t)}))
	defer cluster.Close()
	if err := cluster.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	addresses := []string{findFreeAddress(), findFreeAddress(), findFreeAddress(), findFreeAddress()}
	ctx, stopMonitor := context.WithCancel(t.Context())
	defer stopMonitor()
	var members errgroup.Group
	members.Go(func() error { return RunMonitor(ctx, cluster.Deployment, cluster.Directory, addresses[3]) })
	for index := range 3 {
		options := Options{
			Workload:           definition,
			Deployment:         cluster.Deployment,
			LedgerAddresses:    cluster.ListLedgerAddresses(),
			MemberAddresses:    addresses[:3],
			MemberIndex:        index,
			HospitalGroupCount: 2,
			MonitorAddresses:   addresses[3:],
			Clients:            generator.ClientOptions{TransactionClientCount: 3, HasSeparateAgents: true},
			RelayBinaryPath:    clustertest.BuildBinary(t),
			RelayDirectory:     t.TempDir(),
			Logger:             slog.New(slog.NewTextHandler(t.Output(), nil)),
		}
		members.Go(func() error {
			built, err := Run(ctx, options)
			if index == 0 {
				result = built
				stopMonitor()
			}
			return err
		})
	}
	err = members.Wait()
	return result, err
}

// The test asserts safety only. On a slow machine rounds may be refused, so it doubles the period
// until a run has released one.
func TestTwoGeneratorsProduceOneCheckedReport(t *testing.T) {
	definition := testutil.Must(workload.Parse([]byte(tinyWorkload)))
	for range 3 {
		result := testutil.Must(runMembers(t, definition))
		if result.ViolationCount > 0 || result.ScheduledRoundCount != 4 || len(result.ProcessCPUSeconds) != 9 ||
			!slices.Equal(result.Omissions, checkOmissions) {
			t.Fatalf("report is %+v, expected no violation, 4 scheduled rounds and the usage of 9 processes", result)
		}
		if result.ReleasedRoundCount > 0 {
			if machineCount := len(result.Breakdown.Machines); machineCount != 4 || len(result.Breakdown.Groups) != 1 {
				t.Errorf("the breakdown has %d machines and %d model groups, expected 4 and 1", machineCount, len(result.Breakdown.Groups))
			}
			if count := result.UncheckedCounts["weights"]; count != 0 {
				t.Errorf("the weights of %d versions are unchecked, expected the generators to download all", count)
			}
			return
		}
		definition.Duration *= 2
		definition.ModelGroups[0].Period *= 2
	}
	t.Error("no run released a round")
}

func TestLayoutGivesEachClientToOneGenerator(t *testing.T) {
	definition := testutil.Must(workload.Load("../../../../workloads/ceiling_4mb.json"))
	grid := testutil.Must(newLayout(definition, 24, 6))
	ownerCounts := map[[2]int]int{}
	for member := 1; member <= 24; member++ {
		share, clientCount := grid.getShare(member), 0
		for _, model := range grid.models {
			for number, id := range model.Clients {
				if share.HasModel[model.Index] && share.HasHospital[id.Hospital] {
					ownerCounts[[2]int{model.Index, number}]++
					clientCount++
				}
			}
		}
		if mean := 150 * 2000 / 24; clientCount > mean*11/10 {
			t.Errorf("member %d has %d clients, expected at most a tenth above the mean of %d", member, clientCount, mean)
		}
	}
	for client, count := range ownerCounts {
		if count != 1 || len(ownerCounts) != 150*2000 {
			t.Fatalf("client %v has %d generators and %d clients have one, expected 1 and all", client, count, len(ownerCounts))
		}
	}
	if _, err := newLayout(definition, 24, 5); err == nil || !strings.Contains(err.Error(), "hospital group count is 5") {
		t.Errorf("error is %v, expected a refusal of 5 groups for 24 generators", err)
	}
}
