package health

import (
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// makeZonedStatus has one group on all nodes. Each letter is the zone of a node, a trustee or a location, and "-" is none.
func makeZonedStatus(nodeZones, trusteeZones, locationZones string) *pomonav1.GetStatusResponse {
	getZone := func(letter rune) string { return strings.Trim(string(letter), "-") }
	group, view := &pomonav1.GroupStatus{LeaderNodeId: 1}, &pomonav1.GetAggregatorHealthResponse{TrusteeQuorum: 5, AvailableTrusteeCount: 7}
	status := &pomonav1.GetStatusResponse{
		ClusterVersion: 4, Groups: []*pomonav1.GroupStatus{group}, Archive: &pomonav1.ArchiveSettings{Version: 1},
		Aggregators: []*pomonav1.AggregatorStatus{{Health: view}},
	}
	archive := &pomonav1.NodeArchiveStatus{}
	for index, letter := range locationZones {
		name := string('0' + rune(index))
		status.Archive.Locations = append(status.Archive.Locations, &pomonav1.ArchiveLocation{Name: name})
		archive.Locations = append(archive.Locations, &pomonav1.ArchiveLocationStatus{Name: name, Zone: getZone(letter)})
	}
	for index, letter := range nodeZones {
		status.Nodes = append(status.Nodes, &pomonav1.NodeStatus{Id: uint64(index + 1), Zone: getZone(letter), Reachable: true, Archive: archive})
		group.Replicas = append(group.Replicas, &pomonav1.ReplicaStatus{NodeId: uint64(index + 1), Reachable: true})
	}
	for index, letter := range trusteeZones {
		view.TrusteeProcesses = append(view.TrusteeProcesses, &pomonav1.TrusteeProcessHealth{Trustee: string('0' + rune(index)), Zone: getZone(letter)})
	}
	return status
}

func TestReportNamesEachZoneWhoseLossStopsRounds(t *testing.T) {
	for _, testCase := range []struct{ nodeZones, trusteeZones, locationZones, expected string }{
		{"-----", "-------", "--", ""},
		{"aabbc", "aabbcc-", "ab", ""},
		{"aabbc", "aabbcc-", "a-", ""},
		{"aaabc", "aabbcc-", "ab", `zone "a" would take the quorum of 1 of the ledger's 1 groups`},
		{"abcc", "aabbcc-", "ab", `zone "c" would take the quorum`},
		{"aabbc", "aabbbcc", "ab", `zone "b" would stop every round, which needs 5 of the 7 trustees: run at most 2`},
		{"aabbc", "aabbcc-", "cc", `zone "c" would take every archive location`},
	} {
		report := NewReport(makeZonedStatus(testCase.nodeZones, testCase.trusteeZones, testCase.locationZones))
		warnings := slices.DeleteFunc(report.Warnings, func(warning string) bool { return !strings.HasPrefix(warning, "Losing") })
		if len(warnings) != min(1, len(testCase.expected)) || !strings.Contains(strings.Join(warnings, ""), testCase.expected) {
			t.Errorf("%+v: warnings are %q", testCase, warnings)
		}
	}
}

func TestReportNamesTheCommandThatEndsAStall(t *testing.T) {
	for _, testCase := range []struct {
		downCount             int
		awaitedIDs, absentIDs []uint64
		expected              string
	}{
		{1, nil, nil, ""},
		{2, []uint64{4, 5}, nil, "'pomona node excuse 4 5 --fenced'"},
		{2, []uint64{4}, []uint64{5}, "'pomona node excuse 4 --fenced'"},
		{1, nil, []uint64{3, 4}, "'pomona node excuse 5 --fenced'"},
		{3, []uint64{3, 4, 5}, nil, "no majority without the ledger nodes 3 4 5: start them, or run 'pomona restore'"},
	} {
		status := makeZonedStatus("-----", "", "--")
		group := status.Groups[0]
		group.LeaderNodeId, group.Replicas[0].AwaitedNodeIds, group.Replicas[0].AbsentNodeIds = 0, testCase.awaitedIDs, testCase.absentIDs
		for index := 5 - testCase.downCount; index < 5; index++ {
			status.Nodes[index].Reachable, group.Replicas[index].Reachable = false, false
		}
		report := NewReportWithoutTrustees(status)
		problems := slices.DeleteFunc(report.Problems, func(problem string) bool { return !strings.HasPrefix(problem, "a group") })
		if len(problems) != min(1, len(testCase.expected)) || !strings.Contains(strings.Join(problems, ""), testCase.expected) {
			t.Errorf("%+v: problems are %q", testCase, problems)
		}
	}
}
