package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	// An enroller sends a command for each hospital, policy and shard, however few patients it has.
	maxEnrollerCount, patientsPerEnroller = 32, 250_000
	// indexTreeDegree is the number of members that read all ledger indexes from one member.
	indexTreeDegree = 2
	// parallelIndexPartCount overlaps the encoding, transfer and decoding of the enrollers' parts.
	parallelIndexPartCount = 4
	// parallelModelCount is the number of models, or parts of one, that a member reads at once.
	parallelModelCount = 4
)

// layout is the division of a run, which every member computes alike. The generators, from member 1
// on, form a grid: each row is a group of hospitals, and each column a set of models.
type layout struct {
	models                []*population.Model
	rowCount, columnCount int
	// enrollerCount is the number of generators, from the first on, that enroll patients.
	enrollerCount int
	// hospitalRows is indexed by hospital.
	hospitalRows []int
	// modelCheckers has, by model, the member that checks it, which is in the model's column.
	modelCheckers []int
}

func newLayout(definition *workload.Workload, generatorCount, rowCount int) (*layout, error) {
	models := population.ListModels(definition)
	switch {
	case generatorCount < 1:
		return nil, fmt.Errorf("member count is %d, expected the coordinator and at least 1 generator", generatorCount+1)
	case rowCount < 1 || rowCount > definition.HospitalCount || generatorCount%rowCount != 0:
		return nil, fmt.Errorf("hospital group count is %d, expected a divisor of the generator count %d, up to hospital_count %d",
			rowCount, generatorCount, definition.HospitalCount)
	case generatorCount/rowCount > len(models):
		return nil, fmt.Errorf("each hospital group has %d generators, expected at most the model count %d",
			generatorCount/rowCount, len(models))
	}
	grid := &layout{
		models:        models,
		rowCount:      rowCount,
		columnCount:   generatorCount / rowCount,
		hospitalRows:  make([]int, definition.HospitalCount),
		modelCheckers: make([]int, len(models)),
	}
	grid.enrollerCount = min(generatorCount, maxEnrollerCount, 1+definition.PatientCount/patientsPerEnroller)

	// Assigning models of one size in order of their start spreads each column's rounds over the period.
	for rank, model := range slices.SortedStableFunc(slices.Values(models), func(a, b *population.Model) int {
		return cmp.Or(cmp.Compare(b.ClientCount*b.ParameterCount, a.ClientCount*a.ParameterCount), cmp.Compare(a.GetScheduledStart(0), b.GetScheduledStart(0)))
	}) {
		grid.modelCheckers[model.Index] = 1 + rank%generatorCount
	}
	// Hospitals descend by weight, so each goes to the row that has the fewest clients so far.
	clientCounts := make([]int, rowCount)
	for hospital := range grid.hospitalRows {
		row := slices.Index(clientCounts, slices.Min(clientCounts))
		grid.hospitalRows[hospital] = row
		for _, model := range models {
			clientCounts[row] += model.GetHospitalClientCount(uint16(hospital))
		}
	}
	return grid, nil
}

func (grid *layout) getGeneratorCount() int { return grid.rowCount * grid.columnCount }

func (grid *layout) getColumn(member int) int { return (member - 1) % grid.columnCount }

// getIndexParent returns the member that a generator reads the ledger indexes from, in a tree below the coordinator.
func getIndexParent(member int) int { return (member - 1) / indexTreeDegree }

// getShare returns the clients of a generator.
func (grid *layout) getShare(member int) *generator.Share {
	share := &generator.Share{DownloadedModels: grid.listCheckedModels(member)}
	for _, checker := range grid.modelCheckers {
		share.HasModel = append(share.HasModel, grid.getColumn(checker) == grid.getColumn(member))
	}
	for _, row := range grid.hospitalRows {
		share.HasHospital = append(share.HasHospital, row == (member-1)/grid.columnCount)
	}
	return share
}

// listCheckedModels returns the indexes of the models that a member checks.
func (grid *layout) listCheckedModels(member int) (indexes []int) {
	for index, checker := range grid.modelCheckers {
		if checker == member {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// splitRange returns a member's part of itemCount items, if the first maxMemberCount generators
// divide them. It is empty for any other member.
func (grid *layout) splitRange(itemCount, maxMemberCount, member int) (begin, end int) {
	memberCount := min(maxMemberCount, grid.getGeneratorCount())
	if member < 1 || member > memberCount {
		return 0, 0
	}
	return itemCount * (member - 1) / memberCount, itemCount * member / memberCount
}
