package aggregator

import (
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// patientList is the patients that one client named.
type patientList struct {
	// encoded is the request's patient_list, which has half the size of indexes. It is nil after the upload.
	encoded []byte
	// indexes is the decoded list, and runs its eligible parts. Both are nil after releaseIndexes.
	indexes []patient.Index
	runs    []patientRun
	// mask is the positions that the client may use. It is empty until assignPatients.
	mask roundwire.PositionMask
}

// patientRun is the positions [start, end) of a list, which are eligible and of one shard.
type patientRun struct {
	list       *patientList
	start, end int
	lastIndex  patient.Index
}

func (run patientRun) getIndexes() []patient.Index { return run.list.indexes[run.start:run.end] }

// indexPools[k] holds buffers of capacity 2^k - 1.
var indexPools [bits.UintSize]memory.FreeList[[]patient.Index]

// decodePatientList returns a list without eligible patients. It retains encoded.
func decodePatientList(encoded []byte) (*patientList, error) {
	sizeClass := bits.Len(uint(patient.CountList(encoded)))
	buffer, found := indexPools[sizeClass].TakeValue()
	if !found {
		buffer = make([]patient.Index, 1<<sizeClass-1)
	}
	indexes, err := patient.DecodeList(buffer[:0], encoded)
	if err != nil {
		return nil, err
	}
	return &patientList{encoded: encoded, indexes: indexes, mask: roundwire.NewPositionMask(len(indexes))}, nil
}

// releaseIndexes recycles the decoded indexes of lists.
func releaseIndexes(lists []*patientList) {
	for _, list := range lists {
		indexPools[bits.Len(uint(cap(list.indexes)))].FreeValue(list.indexes)
		list.indexes, list.runs = nil, nil
	}
}

// setEligible sets runs to the positions of eligible, which is a subsequence of indexes.
func (list *patientList) setEligible(eligible []patient.Index) {
	for start := 0; len(eligible) > 0; {
		start += slices.Index(list.indexes[start:], eligible[0])
		length := sort.Search(len(eligible), func(offset int) bool {
			return eligible[offset] != list.indexes[start+offset] || patient.GetShard(eligible[offset]) != patient.GetShard(eligible[0])
		})
		list.runs = append(list.runs, patientRun{list, start, start + length, eligible[length-1]})
		start, eligible = start+length, eligible[length:]
	}
}

// selectAssigned returns a list whose eligible patients are those in mask.
func (list *patientList) selectAssigned() *patientList {
	assigned, err := decodePatientList(list.encoded)
	if err != nil {
		panic(fmt.Sprintf("patient_list was valid at the join: %v", err))
	}
	assigned.indexes = list.mask.AppendSelected(assigned.indexes[:0], assigned.indexes)
	assigned.setEligible(assigned.indexes)
	return assigned
}
