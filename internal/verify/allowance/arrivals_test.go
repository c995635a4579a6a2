package allowance

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	arrivalDuration = flag.Duration("arrival-duration", 0, "the time in which the studies arrive")
	unlockedShare   = flag.Float64("unlocked-share", 1.05, "the allowances that unlock in that time")
)

const (
	arrivalCount     = 600
	hotPatientCount  = 1000
	researcherCount  = 60
	roundsPerArrival = 3
	// A study is served if every round has at least this fraction of its cohort.
	minServedFraction = 0.95
	minServedCount    = 420
)

// arrivalSummary divides the studies by how they ended. A starved one was charged, and was not served.
type arrivalSummary struct{ servedCount, starvedCount, unchargedCount, refusedCount, peakOpenCount int }

// TestArrivingStudiesAreServed compresses the consortium's life into -arrival-duration. With -old-binary it also runs an earlier
// release, which has no pool, and then only reports.
func TestArrivingStudiesAreServed(t *testing.T) {
	if *arrivalDuration == 0 {
		t.Skip("set -arrival-duration, as 'make allowance-test' does")
	}
	consortium := startConsortium(t, localcluster.Topology{ShardCount: 2, DecisionGroupCount: 2}, hotPatientCount, 0)
	var researchers []*client.Ledger
	for number := range researcherCount {
		researchers = append(researchers, consortium.openResearcher(fmt.Sprint("researcher-", number)))
	}
	ctx := t.Context()
	hasPool := testutil.Must(consortium.operator.GetLayout(ctx, &pomonav1.GetLayoutRequest{})).ClusterVersion >= clusterversion.Fourth
	options := []client.StudyOption{client.AllowNoisyRounds()}
	setUnlockRate := func(unlockPerYear float64) {
		if hasPool {
			testutil.Must(consortium.operator.UpdatePolicy(ctx, &pomonav1.UpdatePolicyRequest{Name: policyName, UnlockPerYear: &unlockPerYear}))
		}
	}
	if setUnlockRate(*unlockedShare * 365.25 * 24 / arrivalDuration.Hours()); hasPool {
		options = append(options, client.MaxDeniedFraction(0.1))
	}

	// A study's first and last rounds are a quarter of the duration apart, in which 150 others arrive.
	period, startTime := *arrivalDuration/4/(roundsPerArrival-1), time.Now()
	random, cohortSizes := rand.New(rand.NewPCG(*seed, 0)), map[string]int{}
	var creations sync.WaitGroup
	for number := range arrivalCount {
		share := math.Pow(1000.0/150, random.Float64()) / 1000
		if random.Float64() < 0.05 {
			share = 0.1
		}
		cohort := slices.DeleteFunc(slices.Clone(consortium.patients), func(client.PatientIndex) bool { return random.Float64() >= 0.9 })
		time.Sleep(time.Until(startTime.Add(*arrivalDuration * time.Duration(number+1) / arrivalCount)))
		spec := consortium.newSpec(fmt.Sprint("study-", number), share, roundsPerArrival, period)
		spec.StartTime, cohortSizes[spec.Name] = timestamppb.New(time.Now().Add(time.Second)), len(cohort)
		creations.Go(func() {
			if approval, err := researchers[number%researcherCount].SubmitStudy(ctx, spec, initialModel, options...); err == nil {
				consortium.startTraining(approval, cohort)
			} else if client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT {
				t.Errorf("create %s: %v", spec.Name, err)
			}
		})
	}
	// Nothing more unlocks, and the studies that have started run to their end.
	setUnlockRate(1e-9)
	creations.Wait()
	summary := consortium.summarizeArrivals(consortium.waitUntilIdle(2*period), cohortSizes)
	t.Logf("of %d studies, %d finished with 95%% of their hot patients, %d were charged and then starved, %d were never charged "+
		"and %d were refused; up to %d were between their first and last rounds at once",
		arrivalCount, summary.servedCount, summary.starvedCount, summary.unchargedCount, summary.refusedCount, summary.peakOpenCount)
	if hasPool && (summary.servedCount < minServedCount || summary.starvedCount > 0) {
		t.Errorf("expected at least %d served studies, and no starved one", minServedCount)
	}
}

// waitUntilIdle returns the studies once none runs, or none has advanced for idleTimeout.
func (consortium *consortium) waitUntilIdle(idleTimeout time.Duration) []*pomonav1.Study {
	var latestRoundCount uint64
	for progressTime := time.Now(); ; time.Sleep(time.Second) {
		studies := testutil.Must(consortium.operator.ListStudies(consortium.t.Context(), &pomonav1.ListStudiesRequest{})).Studies
		roundCount, isRunning := uint64(0), false
		for _, study := range studies {
			roundCount, isRunning = roundCount+study.CurrentRound, isRunning || study.State == pomonav1.StudyState_STUDY_STATE_RUNNING
		}
		if roundCount != latestRoundCount {
			latestRoundCount, progressTime = roundCount, time.Now()
		} else if !isRunning || time.Since(progressTime) > idleTimeout {
			return studies
		}
	}
}

func (consortium *consortium) summarizeArrivals(studies []*pomonav1.Study, cohortSizes map[string]int) arrivalSummary {
	summary := arrivalSummary{refusedCount: arrivalCount - len(studies)}
	var firstTimesMs, lastTimesMs []int64
	for _, study := range studies {
		attempts := testutil.Must(consortium.operator.ListAttempts(consortium.t.Context(), &pomonav1.ListAttemptsRequest{Study: study.Name})).Attempts
		charged := slices.DeleteFunc(attempts, func(attempt *pomonav1.Outcome) bool { return attempt.ChargedCount == 0 })
		if len(charged) == 0 {
			summary.unchargedCount++
			continue
		}
		firstTimesMs, lastTimesMs = append(firstTimesMs, charged[0].OpenTimeUnixMs), append(lastTimesMs, charged[len(charged)-1].OpenTimeUnixMs)
		if study.State != pomonav1.StudyState_STUDY_STATE_COMPLETE || slices.ContainsFunc(charged, func(attempt *pomonav1.Outcome) bool {
			return float64(attempt.ChargedCount) < minServedFraction*float64(cohortSizes[study.Name])
		}) {
			summary.starvedCount++
		} else {
			summary.servedCount++
		}
	}
	slices.Sort(firstTimesMs)
	slices.Sort(lastTimesMs)
	for index, timeMs := range firstTimesMs {
		endedCount, _ := slices.BinarySearch(lastTimesMs, timeMs)
		summary.peakOpenCount = max(summary.peakOpenCount, index+1-endedCount)
	}
	return summary
}
