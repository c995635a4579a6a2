package enrollment

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	shardCount      = 4
	refusedHospital = "refused"
)

// fakeLedger has the same patients for every hospital. A fetch reads them, and answers latency later.
type fakeLedger struct {
	latency time.Duration
	// maxFurtherCount is the number of further_hospitals that a fetch answers.
	maxFurtherCount int

	mutex        sync.Mutex // guards the fields below
	enrolled     *patient.Set
	isShard1Down bool
	fetchCount   int
}

func (ledger *fakeLedger) update(modify func()) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	modify()
}

func (ledger *fakeLedger) fetchEnrollment(
	ctx context.Context, request *pomonav1.GetEnrollmentRequest,
) (*pomonav1.GetEnrollmentResponse, error) {
	response, isDown := &pomonav1.GetEnrollmentResponse{}, false
	ledger.update(func() {
		ledger.fetchCount++
		isDown = ledger.isShard1Down && request.Shard == 1
		members := patient.SelectShard(ledger.enrolled, request.Shard)
		if response.PatientCount = members.GetCardinality(); response.PatientCount != request.KnownPatientCount {
			response.PatientSet = patient.EncodeSet(members)
		}
		for range min(len(request.FurtherHospitals), ledger.maxFurtherCount) {
			response.FurtherPatientSets = append(response.FurtherPatientSets, patient.EncodeSet(members))
		}
	})
	if request.Hospital == refusedHospital {
		return nil, apierror.New(apierror.InvalidArgument, "hospital is not in the manifest")
	}
	if isDown {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(ledger.latency)
	return response, nil
}

func TestVerifyAcceptsExactlyTheEnrolledPatients(t *testing.T) {
	drawIndex := rapid.Custom(func(t *rapid.T) patient.Index {
		return patient.MakeIndex(rapid.Uint32Range(0, shardCount).Draw(t, "shard"),
			rapid.OneOf(rapid.Uint32Range(0, 70), rapid.Uint32Range(0, 70_000)).Draw(t, "slot"))
	})
	rapid.Check(t, func(t *rapid.T) {
		enrolled := patient.NewSet(rapid.SliceOfN(drawIndex, 1, 40).Draw(t, "enrolled")...)
		named := patient.NewSet(rapid.SliceOf(rapid.SampledFrom(enrolled.ToArray())).Draw(t, "named")...)
		named.AddMany(rapid.SliceOfN(drawIndex, 0, 1).Draw(t, "extra"))
		enrolled.RemoveRange(uint64(patient.MakeIndex(shardCount, 0)), 1<<32)
		var expectedReason pomonav1.ErrorReason
		if named.AndCardinality(enrolled) != named.GetCardinality() {
			expectedReason = apierror.UnknownPatient
		}
		ledger := &fakeLedger{enrolled: enrolled}
		verified, listError := NewCache(t.Context(), shardCount, ledger.fetchEnrollment).VerifyIndexes(t.Context(),
			"north", named.ToArray())
		_, setError := NewCache(t.Context(), shardCount, ledger.fetchEnrollment).VerifySet(t.Context(), "north", patient.PackSet(named))
		if apierror.GetReason(listError) != expectedReason || apierror.GetReason(setError) != expectedReason ||
			(expectedReason == 0 && !slices.Equal(verified, named.ToArray())) {
			t.Fatalf("verified %v with errors %v and %v, expected reason %v", verified, listError, setError, expectedReason)
		}
	})
}

func TestMissesShareAFetchThatStartsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := &fakeLedger{latency: 100 * time.Millisecond, enrolled: patient.NewSet(0)}
		cache := NewCache(t.Context(), shardCount, ledger.fetchEnrollment)
		var running sync.WaitGroup
		verifyIndex := func(index patient.Index) {
			if _, err := cache.VerifyIndexes(t.Context(), "north", []patient.Index{index}); err != nil {
				t.Error(err)
			}
		}
		running.Go(func() { verifyIndex(0) })
		synctest.Wait()
		// The fetch in flight does not have this patient.
		ledger.update(func() { ledger.enrolled.Add(1) })
		for range 100 {
			running.Go(func() { verifyIndex(1) })
		}
		running.Wait()
		verifyIndex(1)
		if ledger.fetchCount != 2 {
			t.Errorf("fetchCount is %d, expected 2", ledger.fetchCount)
		}
		if _, err := cache.VerifyIndexes(t.Context(), "north", []patient.Index{1, 2}); err == nil ||
			!strings.Contains(err.Error(), `index 2 is not enrolled by hospital "north"`) {
			t.Errorf("error is %v, expected one that names index 2", err)
		}
		time.Sleep(time.Second)
	})
}

func TestUnreachableShardIsAwaitedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		indexes := []patient.Index{0, patient.MakeIndex(1, 0)}
		ledger := &fakeLedger{enrolled: patient.NewSet(indexes...), isShard1Down: true}
		cache := NewCache(t.Context(), shardCount, ledger.fetchEnrollment)
		checkVerification := func(expected []patient.Index, expectedDuration time.Duration) {
			t.Helper()
			startTime := time.Now()
			verified, err := cache.VerifyIndexes(t.Context(), "north", indexes)
			if duration := time.Since(startTime); err != nil || !slices.Equal(verified, expected) || duration != expectedDuration {
				t.Errorf("verified %v with error %v in %v, expected %v in %v", verified, err, duration, expected, expectedDuration)
			}
		}
		checkVerification(indexes[:1], roundWaitTimeout)
		time.Sleep(time.Minute)
		checkVerification(indexes[:1], 0)
		if shards, err := cache.VerifySet(t.Context(), "north", patient.PackSet(patient.NewSet(indexes...))); err != nil ||
			!slices.Equal(shards, []uint32{1}) {
			t.Errorf("unavailable shards are %v with error %v, expected [1]", shards, err)
		}
		ledger.update(func() { ledger.isShard1Down = false })
		time.Sleep(time.Minute)
		checkVerification(indexes, 0)
	})
}

func listHospitals(count int) (names []string) {
	for number := range count {
		names = append(names, fmt.Sprint("hospital-", number))
	}
	return names
}

func TestPrefetchSharesFetchesAndOutlastsAnOutage(t *testing.T) {
	// A ledger of version 3 answers no further hospital.
	for maxFurtherCount, expectedCount := range map[int]int{0: 600, 99: 6, MaxFurtherHospitalCount: 3} {
		synctest.Test(t, func(t *testing.T) {
			indexes := []patient.Index{patient.MakeIndex(0, 5), patient.MakeIndex(1, 0), patient.MakeIndex(2, 7), patient.MakeIndex(3, 1)}
			ledger := &fakeLedger{enrolled: patient.NewSet(indexes...), maxFurtherCount: maxFurtherCount, isShard1Down: true}
			cache, hospitals := NewCache(t.Context(), shardCount, ledger.fetchEnrollment), listHospitals(600)
			cache.Prefetch(hospitals)
			time.Sleep(time.Second)
			ledger.update(func() { ledger.isShard1Down = false })
			time.Sleep(time.Minute)
			cache.Prefetch(hospitals)
			for _, hospital := range hospitals {
				if verified, err := cache.VerifyIndexes(t.Context(), hospital, indexes); err != nil || !slices.Equal(verified, indexes) {
					t.Fatalf("verified %v of %s with error %v, expected all", verified, hospital, err)
				}
			}
			if time.Sleep(time.Minute); ledger.fetchCount != shardCount*expectedCount+1 {
				t.Errorf("fetchCount is %d, expected %d for each shard and one that failed", ledger.fetchCount, expectedCount)
			}
		})
	}
}

func TestMissPrecedesPrefetchesAndIgnoresTheirErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := &fakeLedger{latency: 100 * time.Millisecond, enrolled: patient.NewSet(0), maxFurtherCount: 1}
		cache, hospitals := NewCache(t.Context(), shardCount, ledger.fetchEnrollment), listHospitals(600)
		cache.Prefetch(hospitals)
		synctest.Wait()
		var running sync.WaitGroup
		running.Go(func() {
			if _, err := cache.VerifyIndexes(t.Context(), refusedHospital, []patient.Index{0}); apierror.GetReason(err) != apierror.InvalidArgument {
				t.Errorf("error is %v, expected the ledger's refusal", err)
			}
		})
		synctest.Wait()
		startTime := time.Now()
		// The fetch in flight has asked for this hospital, and leaves it unanswered.
		verified, err := cache.VerifyIndexes(t.Context(), hospitals[100], []patient.Index{0})
		if duration := time.Since(startTime); err != nil || len(verified) != 1 || duration != 2*ledger.latency {
			t.Errorf("verified %v with error %v in %v, expected the patient after two fetches", verified, err, duration)
		}
		running.Wait()
		time.Sleep(time.Hour)
	})
}
