package sharding

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestFindGroup(t *testing.T) {
	layout := Layout{ShardCount: 4, DecisionGroupCount: 100}
	named := layout.HashName("name")
	for _, testCase := range []struct {
		request  any
		expected GroupID
	}{
		{&pomonav1.GetModelRequest{Study: "name"}, named},
		{&pomonav1.CommitAttemptRequest{Attempt: &pomonav1.AttemptID{Study: "name"}}, named},
		{&pomonav1.ReserveBudgetRequest{Key: "name"}, named},
		{&pomonav1.CreateStudyRequest{Spec: &pomonav1.StudySpec{Name: "name"}}, named},
		{&pomonav1.RenewLeaseRequest{DecisionGroup: 7}, 0x30007},
		{&pomonav1.ListBudgetsRequest{Shard: 3}, 0x20003},
		{&pomonav1.GetBudgetRequest{Token: []byte("short")}, 0},
		{&pomonav1.GetStatusRequest{}, 0},
	} {
		if group := layout.FindGroup(testCase.request); group != testCase.expected {
			t.Errorf("%T: group is %s, expected %s", testCase.request, group, testCase.expected)
		}
	}
}
