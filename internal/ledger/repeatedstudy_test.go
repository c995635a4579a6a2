package ledger_test

import (
	"math"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// countDecisionEntries sums the applied indexes of the decision groups' leaders.
func (f *fixture) countDecisionEntries() (entryCount uint64) {
	for _, group := range testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Groups {
		var appliedIndex uint64
		for _, replica := range group.Replicas {
			appliedIndex = max(appliedIndex, replica.AppliedIndex)
		}
		if group.Kind == pomonav1.GroupKind_GROUP_KIND_DECISION {
			entryCount += appliedIndex
		}
	}
	return entryCount
}

func TestRepeatedCreationLogsNoWeights(t *testing.T) {
	t.Parallel()
	// A client sends a larger model in parts, before a node knows of the repetition.
	const chunkCount = 7
	f, request := startFixture(t, separatedTopology), newStudyRequest("study", chunkCount*decision.ChunkSize/4)
	testutil.Must(f.researcher.CreateStudy(f.ctx, request))
	// Background commands may add to any one repetition.
	minEntryCount := uint64(math.MaxUint64)
	for repetition := 0; repetition < 20 && minEntryCount >= chunkCount-1; repetition++ {
		entryCount := f.countDecisionEntries()
		testutil.Must(f.researcher.CreateStudy(f.ctx, request))
		minEntryCount = min(minEntryCount, f.countDecisionEntries()-entryCount)
	}
	if minEntryCount >= chunkCount-1 {
		t.Errorf("every repetition has logged at least %d entries, expected none of the model's %d chunks", minEntryCount, chunkCount)
	}
}
