package service

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestCommitDelayIsThatOfTheFastestMajorityOfVoters(t *testing.T) {
	for name, testCase := range map[string]struct {
		acknowledgementDelaysMs map[uint64]uint64
		expectedDelayMs         uint64
	}{
		"one stalled disk":               {map[uint64]uint64{1: 0, 2: 0, 3: 50}, 50},
		"that, and a silent voter":       {map[uint64]uint64{1: 0, 2: 0, 3: 9000}, 9000},
		"two of four voters":             {map[uint64]uint64{1: 0, 2: 0, 3: 0, 4: 9000}, 9000},
		"a leader of version 4 has none": {nil, 0},
	} {
		group := &pomonav1.GroupStatus{Replicas: []*pomonav1.ReplicaStatus{{NodeId: 1}, {NodeId: 2, WriteDelayMs: 30_000}, {NodeId: 3}, {NodeId: 4}}}
		if addWriteDelays(group, testCase.acknowledgementDelaysMs); group.CommitDelayMs != testCase.expectedDelayMs {
			t.Errorf("%s: group is %v, expected a commit delay of %d ms", name, group, testCase.expectedDelayMs)
		}
	}
}
