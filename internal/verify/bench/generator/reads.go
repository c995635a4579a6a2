package generator

import (
	"cmp"
	"context"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// defaultReadInterval gives 500 budget reads a second.
const defaultReadInterval = 2 * time.Millisecond

// readBudgets reads from each ledger node in turn until stop is closed. It alternates between hot
// patients and those of the latest released round, or any patient while there are none of those.
func (generator *Generator) readBudgets(ctx context.Context, stop <-chan struct{}) {
	var running sync.WaitGroup
	defer running.Wait()
	definition, readInterval := generator.Workload, cmp.Or(generator.ReadInterval, defaultReadInterval)
	rootSeed := draw.NewValue(definition.Seed, "budget reads")
	for index := 0; generator.sleepUntil(ctx, time.Duration(index)*readInterval) == nil; index++ {
		select {
		case <-stop:
			return
		default:
		}
		seed := rootSeed.Derive(index)
		position := uint32(seed.ToIndex(definition.PatientCount))
		if contributors := generator.recentContributors.Load(); index%2 == 0 && contributors != nil {
			position = (*contributors)[seed.ToIndex(len(*contributors))]
		} else if index%2 == 1 && definition.HotPatientCount > 0 {
			position = generator.enrollment.Positions[seed.ToIndex(definition.HotPatientCount)]
		}
		endpoint := generator.endpoints[index/2%len(generator.endpoints)]
		running.Go(func() { generator.readBudget(ctx, endpoint, position) })
	}
}

func (generator *Generator) readBudget(ctx context.Context, endpoint *client.Ledger, position uint32) {
	memory.GrowStack()
	token := generator.tokens.GetToken(int(generator.enrollment.PatientIndexes[position]))
	beginTime := generator.getTime()
	response, err := callOnce(ctx, endpoint.GetBudget, &pomonav1.GetBudgetRequest{Token: token[:]})
	endTime, hasFailed := generator.getTime(), generator.countError("GetBudget", err)
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	if hasFailed {
		generator.failedReadTimes = append(generator.failedReadTimes, beginTime)
		return
	}
	generator.reads = append(generator.reads, history.BudgetRead{
		Position:       position,
		IsProvisional:  response.GetProvisional(),
		BeginTime:      beginTime,
		EndTime:        endTime,
		CommittedUnits: response.GetCommittedUnits(),
		ReservedUnits:  response.GetReservedUnits(),
		RemainingUnits: response.GetRemainingUnits(),
	})
}
