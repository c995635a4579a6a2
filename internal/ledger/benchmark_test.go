package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// enrollPopulation enrolls count more patients, four batches at a time.
func (f *fixture) enrollPopulation(count int) []patient.Index {
	const batchLength = 1 << 15
	indexes := make([]patient.Index, count)
	var running errgroup.Group
	running.SetLimit(4)
	for start := 0; start < count; start += batchLength {
		running.Go(func() error {
			tokens := patient.JoinTokens(makeTokens(patientCount+start, min(batchLength, count-start)))
			response, err := f.hospital.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: tokens})
			copy(indexes[start:], response.GetPatientIndexes())
			return err
		})
	}
	if err := running.Wait(); err != nil {
		f.t.Fatal(err)
	}
	return indexes
}

// chargePatients reserves and commits at a cost that exhausts no patient.
func (f *fixture) chargePatients(key string, patients *pomonav1.PatientSelection) {
	reserved := testutil.Must(f.operator.ReserveBudget(f.ctx,
		&pomonav1.ReserveBudgetRequest{Key: key, Patients: patients, Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 1e5}}))
	if committed := testutil.Must(
		f.operator.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: key}),
	); committed.Transaction.ChargedCount != reserved.Transaction.NamedCount {
		f.t.Errorf("charged_count is %d, expected %d", committed.Transaction.ChargedCount, reserved.Transaction.NamedCount)
	}
}

func BenchmarkEnroll14MPatients(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		f := startFixture(b, localcluster.Topology{})
		b.StartTimer()
		f.enrollPopulation(14_000_000)
	}
}

func BenchmarkCharge3MOf14MPatients(b *testing.B) {
	f := startFixture(b, localcluster.Topology{})
	indexes := f.enrollPopulation(14_000_000)
	rand.Shuffle(len(indexes), func(i, j int) { indexes[i], indexes[j] = indexes[j], indexes[i] })
	patients := selectIndexes(indexes[:3_000_000]...)
	for iteration := 0; b.Loop(); iteration++ {
		f.chargePatients(fmt.Sprint(iteration), patients)
	}
}

func BenchmarkCharge100HotPatients(b *testing.B) {
	f := startFixture(b, localcluster.Topology{})
	patients := selectIndexes(f.indexes[:100]...)
	var keyCount atomic.Int64
	b.SetParallelism(8)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			f.chargePatients(fmt.Sprint(keyCount.Add(1)), patients)
		}
	})
	b.StopTimer()
}
