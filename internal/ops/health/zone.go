package health

import (
	"fmt"
	"maps"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// listCriticalZones returns the zones without which fewer than requiredCount members remain. Each member has the
// zones of its processes, and is lost with any of them. The empty zone is none.
func listCriticalZones(zonesByMember [][]string, requiredCount int) []string {
	lostCounts := map[string]int{}
	for _, zones := range zonesByMember {
		for _, zone := range slices.Compact(slices.Sorted(slices.Values(zones))) {
			lostCounts[zone]++
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(lostCounts)), func(zone string) bool {
		return zone == "" || len(zonesByMember)-lostCounts[zone] >= requiredCount
	})
}

// CheckTrusteeZones returns a warning for each zone whose loss would leave fewer than quorum trustees.
// zonesByTrustee has the zones of each trustee's processes.
func CheckTrusteeZones(zonesByTrustee map[string][]string, quorum int) (warnings []string) {
	for _, zone := range listCriticalZones(slices.Collect(maps.Values(zonesByTrustee)), quorum) {
		warnings = append(warnings, fmt.Sprintf("Losing zone %q would stop every round, which needs %d of the %d trustees: "+
			"run at most %d of them in one zone.", zone, quorum, len(zonesByTrustee), len(zonesByTrustee)-quorum))
	}
	return warnings
}

// CheckArchiveZones returns a warning if one zone has every location.
func CheckArchiveZones(locations []ArchiveLocation) (warnings []string) {
	var zonesByLocation [][]string
	for _, location := range locations {
		zonesByLocation = append(zonesByLocation, []string{location.Zone})
	}
	for _, zone := range listCriticalZones(zonesByLocation, 1) {
		warnings = append(warnings, fmt.Sprintf("Losing zone %q would take every archive location, and stop every round: add one elsewhere.", zone))
	}
	return warnings
}

// addLedgerZones needs the report's nodes, groups and archive.
func (report *Report) addLedgerZones() {
	zonesByNode, groupCounts := map[uint64]string{}, map[string]int{}
	for _, node := range report.Nodes {
		zonesByNode[node.ID] = node.Zone
	}
	for _, group := range report.Groups {
		var zonesByVoter [][]string
		for _, replica := range group.Replicas {
			if !replica.IsLeaving {
				zonesByVoter = append(zonesByVoter, []string{zonesByNode[replica.NodeID]})
			}
		}
		for _, zone := range listCriticalZones(zonesByVoter, len(zonesByVoter)/2+1) {
			groupCounts[zone]++
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(groupCounts)) {
		report.addWarning("Losing zone %q would take the quorum of %d of the ledger's %d groups: "+
			"use 'pomona node add' to spread the ledger nodes over at least three zones.", zone, groupCounts[zone], len(report.Groups))
	}
	report.Warnings = append(report.Warnings, CheckArchiveZones(report.Archive.Locations)...)
}

func (report *Report) addTrusteeZones(aggregators []*pomonav1.AggregatorStatus) {
	zonesByTrustee, quorum := map[string][]string{}, uint32(0)
	for _, aggregator := range aggregators {
		quorum = max(quorum, aggregator.GetHealth().GetTrusteeQuorum())
		for _, process := range aggregator.GetHealth().GetTrusteeProcesses() {
			zonesByTrustee[process.Trustee] = append(zonesByTrustee[process.Trustee], process.Zone)
		}
	}
	report.Warnings = append(report.Warnings, CheckTrusteeZones(zonesByTrustee, int(quorum))...)
}
