package ledger_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (f *fixture) createEvaluatingStudy(name string) *pomonav1.Study {
	request := newStudyRequest(name, 4)
	request.Spec.Evaluation = &pomonav1.EvaluationSpec{NoiseMultiplier: noiseMultiplier}
	studyspec.SelectFormatVersion(request.Spec)
	return testutil.Must(f.researcher.CreateStudy(f.ctx, request)).Study
}

// The command line of version 3 parses every listed specification, and fails if one has format_version 2.
func TestThirdVersionListsAStudyWithAnEvaluationSum(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	evaluating, plain := f.createEvaluatingStudy("evaluating"), testutil.Must(f.researcher.CreateStudy(f.ctx, newStudyRequest("plain", 4))).Study
	// A direct caller of the API announces no version, which counts as the first.
	for _, version := range []uint32{clusterversion.First, clusterversion.Third, clusterversion.Fourth} {
		ledger := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "researcher/other", version))
		listed := testutil.Must(ledger.ListStudies(f.ctx, &pomonav1.ListStudiesRequest{})).Studies
		spec, isThird := testutil.Must(studyspec.Parse(listed[0].Spec)), version == clusterversion.Third
		if isThird && (spec.FormatVersion > 1 || spec.Evaluation != nil || spec.RoundCount != 10 || !strings.Contains(listed[0].StateReason, "upgrade")) {
			t.Errorf("version 3 gets %v with state_reason %q, expected format_version 1 and a request to upgrade", spec, listed[0].StateReason)
		}
		if bytes.Equal(listed[0].Spec, evaluating.Spec) == isThird || !bytes.Equal(listed[1].Spec, plain.Spec) || listed[1].StateReason != "" {
			t.Errorf("version %d gets %v, expected only version 3's evaluating study to be changed", version, listed)
		}
		if read := testutil.Must(ledger.GetStudy(f.ctx, &pomonav1.GetStudyRequest{Study: "evaluating"})); !bytes.Equal(read.Study.Spec, evaluating.Spec) {
			t.Errorf("GetStudy gives version %d another specification than the stored one", version)
		}
	}
}

func TestThirdVersionAggregatorGetsNoStudyWithAnEvaluationSum(t *testing.T) {
	t.Parallel()
	topology := smallTopology
	topology.DecisionGroupCount = 1
	f := startFixture(t, topology)
	defer f.Clock.PauseTime()()
	f.createEvaluatingStudy("evaluating")
	testutil.Must(f.researcher.CreateStudy(f.ctx, newStudyRequest("plain", 4)))
	old := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "aggregator/old", clusterversion.Third))
	expectStudies := func(ledger pomonav1connect.LedgerServiceClient, renewal *pomonav1.RenewLeaseRequest, expected ...string) {
		t.Helper()
		var names []string
		for _, study := range testutil.Must(ledger.RenewLease(f.ctx, renewal)).Studies {
			names = append(names, study.Name)
		}
		if !slices.Equal(names, expected) {
			t.Fatalf("renewal %v gets the studies %q, expected %q", renewal, names, expected)
		}
	}
	expectStudies(old, &pomonav1.RenewLeaseRequest{Incarnation: 1}, "plain")
	// The other load makes the old aggregator the better holder of an unstarted study.
	expectStudies(f.aggregator, &pomonav1.RenewLeaseRequest{Incarnation: 2, OtherLoad: 1 << 30}, "evaluating")
	expectStudies(old, &pomonav1.RenewLeaseRequest{Incarnation: 1}, "plain")
	expectStudies(f.aggregator, &pomonav1.RenewLeaseRequest{Incarnation: 2, DefersMoves: true, StalledStudies: []string{"evaluating"}}, "evaluating")
	expectStudies(f.aggregator, &pomonav1.RenewLeaseRequest{Incarnation: 2, Mode: pomonav1.LeaseMode_LEASE_MODE_ENDED})
	expectStudies(old, &pomonav1.RenewLeaseRequest{Incarnation: 1}, "plain")
	expectStudies(f.aggregator, &pomonav1.RenewLeaseRequest{Incarnation: 3, DefersMoves: true}, "evaluating")

	// A renewal from before cluster version 4 has not marked the lease, just as one of this release.
	expectStudies(f.aggregator, &pomonav1.RenewLeaseRequest{Incarnation: 3, Mode: pomonav1.LeaseMode_LEASE_MODE_ENDED})
	unmarked := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "aggregator/old", clusterversion.Fourth))
	expectStudies(unmarked, &pomonav1.RenewLeaseRequest{Incarnation: 1}, "evaluating", "plain")
	expectStudies(old, &pomonav1.RenewLeaseRequest{Incarnation: 1}, "plain")
}

// Versions 3 and 4 refuse these fields, so they can neither run such a study nor join it.
func TestEarlierVersionsGetNoStatisticsStudy(t *testing.T) {
	t.Parallel()
	topology := smallTopology
	topology.DecisionGroupCount = 1
	f := startFixture(t, topology)
	described := newStudyRequest("described", 4)
	described.Spec.Description = "A purpose"
	counts := &pomonav1.CreateStudyRequest{Spec: &pomonav1.StudySpec{
		Name: "counts", ClientCount: 4, NoiseMultiplier: 100, MaxCohortSize: 1000, Data: &pomonav1.DataSpec{Table: "visits"},
		Statistics: []*pomonav1.Statistic{{Function: pomonav1.StatisticFunction_STATISTIC_FUNCTION_COUNT}},
	}}
	for _, request := range []*pomonav1.CreateStudyRequest{described, counts} {
		if spec := testutil.Must(studyspec.Parse(testutil.Must(f.researcher.CreateStudy(f.ctx, request)).Study.Spec)); spec.FormatVersion != 3 {
			t.Errorf("study %s has format_version %d, expected 3", spec.Name, spec.FormatVersion)
		}
	}
	for version, expectedFormat := range map[uint32]uint32{clusterversion.Third: 0, clusterversion.Fourth: 2} {
		old := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "aggregator/old", version))
		if leased := testutil.Must(old.RenewLease(f.ctx, &pomonav1.RenewLeaseRequest{Incarnation: uint64(version)})).Studies; len(leased) > 0 {
			t.Errorf("an aggregator of version %d gets %v, expected no study", version, leased)
		}
		old = pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "researcher/other", version))
		for _, study := range testutil.Must(old.ListStudies(f.ctx, &pomonav1.ListStudiesRequest{})).Studies {
			spec := testutil.Must(studyspec.Parse(study.Spec))
			if spec.FormatVersion != expectedFormat || !strings.Contains(study.StateReason, "upgrade") {
				t.Errorf("version %d lists %v with state_reason %q, expected format_version %d and a request to upgrade",
					version, spec, study.StateReason, expectedFormat)
			}
		}
	}
}
