package ledgerjob

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// unchargedFraction is the part of a round's admitted patients that its commit releases.
const unchargedFraction = 0.05

// maxCohortCount bounds the cohorts that a job draws, each of which takes a pass over the patients. Later rounds name them again.
const maxCohortCount = 100

// roundLoad is JobRounds. Its cohorts are drawn and encoded before the timed part.
type roundLoad struct {
	ledger   *client.Ledger
	patients *Accounts
	rounds   []round
}

type round struct {
	named, uncharged *pomonav1.PatientSelection
	expectedAdmitted *patient.Set

	reserved  *pomonav1.ReserveBudgetResponse
	committed *pomonav1.Outcome
}

func drawRounds(options Options, ledger *client.Ledger, patients *Accounts) *roundLoad {
	load := &roundLoad{ledger: ledger, patients: patients, rounds: make([]round, options.RoundCount)}
	namedFraction := float64(options.CohortSize) / float64(options.PatientCount)
	var running errgroup.Group
	running.SetLimit(runtime.GOMAXPROCS(0))
	for roundIndex := range min(len(load.rounds), maxCohortCount) {
		running.Go(func() error {
			useCount := uint32((len(load.rounds)-1-roundIndex)/maxCohortCount + 1)
			seed := draw.NewValue(options.Seed, "ledger rounds").Derive(roundIndex)
			var named, admitted, uncharged []client.PatientIndex
			for number, index := range patients.Indexes {
				fraction := seed.Derive(number).ToFraction()
				if fraction >= namedFraction {
					continue
				}
				if named = append(named, index); !patients.isEligible(number) {
					continue
				}
				if admitted = append(admitted, index); fraction < unchargedFraction*namedFraction {
					uncharged = append(uncharged, index)
				} else {
					atomic.AddUint32(&patients.ChargeCounts[number], useCount)
				}
			}
			load.rounds[roundIndex] = round{
				named:            client.SelectPatients(named),
				uncharged:        client.SelectPatients(uncharged),
				expectedAdmitted: patient.NewSet(admitted...),
			}
			return nil
		})
	}
	_ = running.Wait() // No function fails.
	for roundIndex := maxCohortCount; roundIndex < len(load.rounds); roundIndex++ {
		load.rounds[roundIndex] = load.rounds[roundIndex%maxCohortCount]
	}
	// The answers then reuse the memory of the draws, and cause no page faults in the timed part.
	runtime.GC()
	return load
}

func (load *roundLoad) sendTransactions(ctx context.Context, latencies history.Histogram) error {
	callers, ctx := errgroup.WithContext(ctx)
	callers.SetLimit(load.patients.options.CallerCount)
	for roundIndex := range load.rounds {
		callers.Go(func() (err error) {
			current, beginTime := &load.rounds[roundIndex], time.Now()
			key := fmt.Sprintf("round-%d-%d", load.patients.options.Seed, roundIndex)
			current.reserved, current.committed, err = chargePatients(ctx, load.ledger, key, current.named, current.uncharged)
			latencies.AddSample(time.Since(beginTime))
			return err
		})
	}
	return callers.Wait()
}

func (load *roundLoad) checkAnswers() (transactionCount, chargeCount int) {
	for roundIndex, current := range load.rounds {
		admitted, err := patient.DecodeSet(current.reserved.AdmittedPatientSet)
		if err != nil || !admitted.Equals(current.expectedAdmitted) {
			load.patients.AddViolation("round %d admitted %d patients, expected exactly the %d eligible named ones",
				roundIndex, current.committed.AdmittedCount, current.expectedAdmitted.GetCardinality())
		}
		chargeCount += int(current.expectedAdmitted.GetCardinality())
	}
	return len(load.rounds), chargeCount
}
