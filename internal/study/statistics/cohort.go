package statistics

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
)

// maxWorkerCount bounds the statistics that are prepared at once, because each holds several columns.
const maxWorkerCount = 8

func countWorkers() int { return min(runtime.GOMAXPROCS(0), maxWorkerCount) }

// Cohort has what each of a table's patients adds to a study's sum, and none of their rows. It is safe for concurrent use.
//
// All work that grows with a patient's rows is done when it is built, before the agent joins a round. What is left for the
// round cannot fail, and has the same bound for every patient, so no record can delay an upload.
type Cohort struct {
	layout       *Layout
	patientCount int
	parts        []encodedPart
}

type encodedPart struct {
	codes []int32
	// blockIndexes has, for each partition, each patient's block.
	blockIndexes [][]uint8
}

// CheckColumns returns the error that NewCohort has for any table with these columns.
func (layout *Layout) CheckColumns(typesByName map[string]dataframe.Type) error {
	_, err := layout.NewCohort(dataframe.NewEmptyFrame(typesByName), nil, 0)
	return err
}

// NewCohort applies the study's where, and reduces each patient's rows. patientOfRow numbers the patients from 0, in any order.
// No error depends on a value.
func (layout *Layout) NewCohort(frame *dataframe.Frame, patientOfRow []int32, patientCount int) (*Cohort, error) {
	rows, err := (&selectedRows{frame, patientOfRow, patientCount}).selectWhere(layout.where)
	if err != nil {
		return nil, err
	}
	rows = rows.sortByPatient()
	cohort := &Cohort{layout: layout, patientCount: patientCount, parts: make([]encodedPart, len(layout.parts))}
	var groups groupCache
	var workers errgroup.Group
	workers.SetLimit(countWorkers())
	// The first statistic's error is reported, whichever occurs first.
	partErrors := make([]error, len(layout.parts))
	for index, part := range layout.parts {
		workers.Go(func() (err error) {
			if cohort.parts[index], err = part.encodeRows(rows, &groups); err != nil {
				partErrors[index] = fmt.Errorf("statistic %q: %w", part.settings.Name, err)
			}
			return err
		})
	}
	if workers.Wait() != nil {
		return nil, cmp.Or(partErrors...)
	}
	return cohort, nil
}

func (part part) encodeRows(rows *selectedRows, groups *groupCache) (encoded encodedPart, err error) {
	if rows, err = rows.selectWhere(part.settings.Where); err != nil {
		return encodedPart{}, err
	}
	for _, partition := range part.partitions {
		blockIndexes, err := groups.assignGroups(rows, part.settings.Where, partition.attribute)
		if err != nil {
			return encodedPart{}, err
		}
		encoded.blockIndexes = append(encoded.blockIndexes, blockIndexes)
	}
	encoded.codes, err = part.encodePatients(rows)
	return encoded, err
}

// groupCache shares the groups among statistics, since a table of baseline characteristics has the same ones in every line.
type groupCache struct{ assignersByKey sync.Map }

func (cache *groupCache) assignGroups(rows *selectedRows, where string, attribute *pomonav1.GroupAttribute) ([]uint8, error) {
	assigner, _ := cache.assignersByKey.LoadOrStore(fmt.Sprintf("%q %q %q", where, attribute.GetAttribute(), attribute.GetValues()),
		sync.OnceValues(func() ([]uint8, error) { return rows.assignGroups(attribute) }))
	return assigner.(func() ([]uint8, error))()
}

// ComputeMaxSumTime returns over three times what one processor needs for [Cohort.SumPatients]. It reads no record.
func (layout *Layout) ComputeMaxSumTime(patientCount int) time.Duration {
	const timePerBlock, timePerProduct = 100 * time.Nanosecond, 6 * time.Nanosecond
	var timePerPatient time.Duration
	for _, part := range layout.parts {
		blockTime := timePerBlock
		if _, isDense := part.function.(covariance); isDense {
			blockTime += time.Duration(part.getBlockLength()) * timePerProduct
		}
		timePerPatient += time.Duration(len(part.partitions)) * blockTime
	}
	return time.Duration(patientCount) * timePerPatient
}

// SumPatients returns the sum of the vectors of the patients, who must be distinct.
func (cohort *Cohort) SumPatients(patients []int32) []float64 {
	// In ascending order the codes are read sequentially.
	patients = slices.Clone(patients)
	slices.Sort(patients)
	const minChunkLength = 4096
	layout := cohort.layout
	totals := make([]int64, layout.length)
	var mutex sync.Mutex // guards totals
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(patients, max(len(patients)/countWorkers()+1, minChunkLength)) {
		workers.Go(func() {
			chunkTotals := cohort.computeTotals(chunk)
			mutex.Lock()
			defer mutex.Unlock()
			for index, total := range chunkTotals {
				totals[index] += total
			}
		})
	}
	workers.Wait()

	sum := make([]float64, layout.length)
	for _, part := range layout.parts {
		blockTotals := make([]float64, part.getBlockLength())
		for _, partition := range part.partitions {
			for blockIndex := range partition.blockCount {
				for index, total := range getBlock(totals, partition, blockIndex, len(blockTotals)) {
					blockTotals[index] = float64(total) / fixedPointOne
				}
				part.encodeTotals(blockTotals, getBlock(sum, partition, blockIndex, len(blockTotals)))
			}
		}
	}
	return sum
}

func (cohort *Cohort) computeTotals(patients []int32) []int64 {
	totals := make([]int64, cohort.layout.length)
	for partIndex, part := range cohort.layout.parts {
		encoded, blockLength := cohort.parts[partIndex], part.getBlockLength()
		codeCount := len(encoded.codes) / cohort.patientCount
		for partitionIndex, partition := range part.partitions {
			blockIndexes := encoded.blockIndexes[partitionIndex]
			for _, patient := range patients {
				if codes := encoded.codes[int(patient)*codeCount:][:codeCount]; codes[0] != missingCode {
					part.addPatient(getBlock(totals, partition, int(blockIndexes[patient]), blockLength), codes)
				}
			}
		}
	}
	return totals
}
