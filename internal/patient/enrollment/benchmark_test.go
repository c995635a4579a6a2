package enrollment

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pomona-consortium/pomona/internal/patient"
)

// The sets are scattered, as no bulk import leaves them. Together they exceed the CPU's caches.
func BenchmarkVerifyIndexes(b *testing.B) {
	const slotCount = 3_500_000
	for _, testCase := range []struct{ hospitalCount, membersPerNaming int }{{60, 5}, {600, 50}, {600, 1000}} {
		b.Run(fmt.Sprintf("hospitals=%d/members_per_naming=%d", testCase.hospitalCount, testCase.membersPerNaming), func(b *testing.B) {
			ledger := &fakeLedger{}
			cache := NewCache(b.Context(), shardCount, ledger.fetchEnrollment)
			hospitals, lists, namingCount := listHospitals(testCase.hospitalCount), make([][]patient.Index, testCase.hospitalCount), 0
			for number, hospital := range hospitals {
				members := patient.NewSet()
				for range shardCount * slotCount / len(hospitals) {
					members.Add(patient.MakeIndex(rand.Uint32N(shardCount), rand.Uint32N(slotCount)))
				}
				for shard, part := range patient.SplitSet(members) {
					cache.getEntries(hospital)[shard].members.Store(new(patient.PackSet(part)))
				}
				for _, member := range members.ToArray() {
					if rand.IntN(testCase.membersPerNaming) == 0 {
						lists[number] = append(lists[number], member)
					}
				}
			}
			for iteration := 0; b.Loop(); iteration++ {
				number := iteration % len(hospitals)
				if _, err := cache.VerifyIndexes(b.Context(), hospitals[number], lists[number]); err != nil {
					b.Fatal(err)
				}
				namingCount += len(lists[number])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(namingCount), "ns/index")
		})
	}
}
