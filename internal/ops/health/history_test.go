package health

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestLossThatAnyNodeReportsIsOneProblemAndHidesNoCount(t *testing.T) {
	leader := &pomonav1.GroupHistoryStatus{DecisionGroup: 1, RecordCount: 30, SealedCount: 20}
	follower := &pomonav1.GroupHistoryStatus{DecisionGroup: 1, Loss: "an object is lost"}
	for _, groups := range [][]*pomonav1.GroupHistoryStatus{{leader, follower}, {follower, leader, follower}} {
		status, report := &pomonav1.GetStatusResponse{}, &Report{}
		for _, group := range groups {
			history := &pomonav1.NodeHistoryStatus{Groups: []*pomonav1.GroupHistoryStatus{group}}
			status.Nodes = append(status.Nodes, &pomonav1.NodeStatus{Archive: &pomonav1.NodeArchiveStatus{History: history}})
		}
		if report.addHistory(status); len(report.Problems) != 1 || report.History.RecordCount != leader.RecordCount {
			t.Errorf("groups %v: the problems are %q and RecordCount is %d, expected one problem and %d",
				groups, report.Problems, report.History.RecordCount, leader.RecordCount)
		}
	}
}
