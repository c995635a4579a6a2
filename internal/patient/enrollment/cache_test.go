package enrollment

import (
	"context"
	"math/rand/v2"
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

const shardCount = 4

// fakeLedger has one hospital's patients. A fetch reads them, and answers latency later.
type fakeLedger struct {
	latency time.Duration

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
	})
	if isDown {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(ledger.latency)
	return response, nil
}

func TestVerifyAcceptsExactlyTheEnrolledPatients(t *testing.T) {
	// Slots of both magnitudes give both dense and sparse snapshots.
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
		_, setError := NewCache(t.Context(), shardCount, ledger.fetchEnrollment).VerifySet(t.Context(), "north", named)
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
		if shards, err := cache.VerifySet(t.Context(), "north", patient.NewSet(indexes...)); err != nil ||
			!slices.Equal(shards, []uint32{1}) {
			t.Errorf("unavailable shards are %v with error %v, expected [1]", shards, err)
		}
		ledger.update(func() { ledger.isShard1Down = false })
		time.Sleep(time.Minute)
		checkVerification(indexes, 0)
	})
}

func BenchmarkVerifyIndexes(b *testing.B) {
	const slotCount, listLength = 3_500_000, 2000
	for name, slotsPerMember := range map[string]int{"dense": 60, "sparse": 600} {
		b.Run(name, func(b *testing.B) {
			ledger := &fakeLedger{enrolled: patient.NewSet()}
			for range shardCount * slotCount / slotsPerMember {
				ledger.enrolled.Add(patient.MakeIndex(rand.Uint32N(shardCount), rand.Uint32N(slotCount)))
			}
			members := ledger.enrolled.ToArray()
			rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
			lists := slices.Collect(slices.Chunk(members[:len(members)/listLength*listLength], listLength))
			for _, list := range lists {
				slices.Sort(list)
			}
			cache := NewCache(b.Context(), shardCount, ledger.fetchEnrollment)
			for iteration := 0; b.Loop(); iteration++ {
				if _, err := cache.VerifyIndexes(b.Context(), "north", lists[iteration%len(lists)]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/listLength, "ns/index")
		})
	}
}

func TestPrefetchSparesLaterFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		indexes := []patient.Index{patient.MakeIndex(0, 5), patient.MakeIndex(2, 7), patient.MakeIndex(3, 1)}
		ledger := &fakeLedger{enrolled: patient.NewSet(indexes...), isShard1Down: true}
		cache := NewCache(t.Context(), shardCount, ledger.fetchEnrollment)
		cache.Prefetch([]string{"north", "south"})
		cache.Prefetch([]string{"north", "south"})
		verified, err := cache.VerifyIndexes(t.Context(), "south", indexes)
		// Each pass tries the unreachable shard once.
		if expectedCount := 2*3 + 2; err != nil || !slices.Equal(verified, indexes) || ledger.fetchCount != expectedCount {
			t.Errorf("verified %v with error %v after %d fetches, expected all after %d", verified, err, ledger.fetchCount, expectedCount)
		}
	})
}

func TestOnlyUnusedHospitalsAreEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := &fakeLedger{enrolled: patient.NewSet(0)}
		cache := NewCache(t.Context(), shardCount, ledger.fetchEnrollment)
		cache.Prefetch([]string{"north", "south"})
		for range 2 {
			cache.RetainHospital("north")
			cache.EvictUnused()
		}
		for hospital, expectedCount := range map[string]int{"north": 0, "south": shardCount} {
			ledger.fetchCount = 0
			cache.RetainHospital(hospital)
			if synctest.Wait(); ledger.fetchCount != expectedCount {
				t.Errorf("fetchCount of %s is %d, expected %d", hospital, ledger.fetchCount, expectedCount)
			}
		}
		for _, isEmptyExpected := range []bool{false, true} {
			if cache.EvictUnused(); cache.IsEmpty() != isEmptyExpected {
				t.Errorf("IsEmpty is %t, expected %t", cache.IsEmpty(), isEmptyExpected)
			}
		}
	})
}
