package simulation

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// RunSeeds runs the seeds in [firstSeed, firstSeed+seedCount) on all cores,
// until one fails, and returns the sum of their counters. makeConfig is called
// concurrently, and must return a new workload each time.
func RunSeeds(firstSeed, seedCount uint64, makeConfig func(seed uint64) Config) (map[string]uint64, error) {
	runs, ctx := errgroup.WithContext(context.Background())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	totals := map[string]uint64{}
	for offset := uint64(0); offset < seedCount && ctx.Err() == nil; offset++ {
		runs.Go(func() error {
			report, err := Run(makeConfig(firstSeed + offset))
			mutex.Lock()
			defer mutex.Unlock()
			totals["run"]++
			for name, count := range report.Counters {
				totals[name] += count
			}
			return err
		})
	}
	return totals, runs.Wait()
}
