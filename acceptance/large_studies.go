package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	largeCohortStudy = "large-cohort"
	largeCohortSize  = 40_000
	largeModelStudy  = "large-model"
	// largeParameterCount makes a sum and a model exceed the 6 MiB that share one log entry.
	largeParameterCount = 1_700_000
)

func getParameterCount(study string) int {
	if study == largeModelStudy {
		return largeParameterCount
	}
	return parameterCount
}

// listPatients returns the patients that the client names in an attempt. The large cohort is a window of the shuffled
// bulk patients. It moves by 1% in each round, by 0.1% in each retry, and by its whole size in every 50th round.
func (trainer *trainingClient) listPatients(id AttemptID) []uint32 {
	population := &trainer.run.population
	switch id.Study {
	case noisyStudy:
		return population.noisy
	case largeModelStudy:
		return trainer.patients[:hotPatientCount+8]
	case largeCohortStudy:
		const clientShare = largeCohortSize / clientCount
		start := largeCohortSize/100*int(id.Round) + largeCohortSize/1000*int(id.Attempt) + largeCohortSize*int(id.Round/50)
		patients := make([]uint32, clientShare+clientShare/10) // overlaps the next client's
		for offset := range patients {
			patients[offset] = population.bulk[(start+trainer.index*clientShare+offset)%bulkPatientCount]
		}
		return patients
	default:
		return trainer.patients
	}
}

// ListedBudget is one slot in a reply to ListBudgets.
type ListedBudget struct {
	PolicyID        uint32
	Remaining, Held uint64
}

// listSettledBudgets returns every slot, once no shard has a hold.
func (run *run) listSettledBudgets(ctx context.Context) (map[uint32]ListedBudget, error) {
	budgets := map[uint32]ListedBudget{}
	return budgets, waitUntil(ctx, func(ctx context.Context) error {
		for shard := range uint32(shardCount) {
			for slot, slotCount := uint32(0), uint32(1); slot < slotCount; {
				page, err := run.auditor.ListBudgets(ctx, &pomonav1.ListBudgetsRequest{Shard: shard, FirstSlot: slot})
				if err != nil {
					return err
				}
				if slotCount = page.PatientCount; page.HoldCount > 0 || len(page.PolicyIds) == 0 {
					return fmt.Errorf("shard %d has hold_count %d and a page of %d slots", shard, page.HoldCount, len(page.PolicyIds))
				}
				for index, policyID := range page.PolicyIds {
					budgets[shard<<24|slot] = ListedBudget{uint32(policyID), page.RemainingUnits[index], page.HeldUnits[index]}
					slot++
				}
			}
		}
		return nil
	})
}

// LargeVersion summarizes the vectors of one round that are too large for the record.
type LargeVersion struct {
	// SurvivorSumSHA256 is the hash of the sum of the unmasked vectors that the survivors traced.
	WeightsSHA256, SurvivorSumSHA256 string
	// MaxStep is the largest change from the previous version of any weight but the first.
	MaxStep float64
}

func (version *Version) hashWeights() string {
	if version.Large != nil {
		return version.Large.WeightsSHA256
	}
	return hashWords(version.Weights)
}

func truncateVector(vector []uint32) []uint32 { return slices.Clone(vector[:parameterCount+1]) }

type vectorID struct {
	round  uint64
	client string
}

// largeModel holds the whole vectors of largeModelStudy until their round's version is read. A retry replaces a
// client's vector, so a survivor's is that of the charged attempt. mutex guards both other fields.
type largeModel struct {
	mutex           sync.Mutex
	vectors         map[vectorID][]uint32
	previousWeights []float32
}

func (model *largeModel) storeVector(id vectorID, vector []uint32) {
	model.mutex.Lock()
	defer model.mutex.Unlock()
	model.vectors[id] = vector
}

// summarizeVersion sets version.Large and truncates version.Weights. It must get the versions in order.
func (model *largeModel) summarizeVersion(version *Version) {
	model.mutex.Lock()
	defer model.mutex.Unlock()
	sum := make([]uint32, len(version.Weights)+1)
	for id, vector := range model.vectors {
		if id.round == version.Version && slices.Contains(version.Survivors, id.client) {
			for index, word := range vector {
				sum[index] += word
			}
		}
		if id.round <= version.Version {
			delete(model.vectors, id)
		}
	}
	version.Large = &LargeVersion{WeightsSHA256: hashWords(version.Weights), SurvivorSumSHA256: hashWords(sum)}
	for index := 1; index < len(model.previousWeights); index++ {
		step := math.Abs(float64(version.Weights[index] - model.previousWeights[index]))
		version.Large.MaxStep = max(version.Large.MaxStep, step)
	}
	model.previousWeights, version.Weights = version.Weights, slices.Clone(version.Weights[:parameterCount])
}

// readModelRanges downloads the latest large model in ranges of random lengths, each from a random node.
func (run *run) readModelRanges(ctx context.Context) {
	random := run.newRandom("model ranges")
	for sleepFor(ctx, time.Second) {
		start, file := run.getTime(), &pomonav1.GetModelResponse{}
		for range 30 {
			request := &pomonav1.GetModelRequest{
				Study: largeModelStudy, OffsetBytes: uint64(len(file.Weights)), MaxBytes: 1 + random.Uint64N(3<<20),
			}
			if file.Model != nil {
				request.Version = &file.Model.Version
			}
			callCtx, cancel := context.WithTimeout(ctx, time.Second)
			response, err := drawElement(random, run.auditorNodes).GetModel(callCtx, request)
			cancel()
			if run.recordError(err) {
				continue
			}
			file.Model, file.Weights = response.Model, append(file.Weights, response.Weights...)
			if uint64(len(file.Weights)) >= file.Model.SizeBytes {
				latest := &pomonav1.GetModelRequest{Study: largeModelStudy}
				_, err := run.recordModel(Interval{start, run.getTime()}, "ranges", latest, file)
				run.recordError(err)
				break
			}
		}
	}
}
