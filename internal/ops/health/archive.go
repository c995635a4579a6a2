package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// maxArchiveLag is the lag of a location above which the report warns.
const maxArchiveLag = 10 * time.Second

// Archive is the state of the archive.
type Archive struct {
	Locations          []ArchiveLocation `json:"locations"`
	MaxUnarchivedShare float64           `json:"max_unarchived_share"`
	// IsComplete says that a restore can recover every group.
	IsComplete bool `json:"complete"`
}

// ArchiveLocation is the worst that any ledger node reports of a location.
type ArchiveLocation struct {
	Name  string `json:"name"`
	Zone  string `json:"zone,omitempty"`
	LagMs uint64 `json:"lag_ms"`
	// FailedNodeIDs are the nodes that report an error, and Error is that of the first.
	FailedNodeIDs []uint64 `json:"failed_node_ids,omitempty"`
	Error         string   `json:"error,omitempty"`
	// IsRemoving says that the ledger is copying the location's objects to the others, and will then drop it.
	IsRemoving bool `json:"removing,omitempty"`
}

// addArchive follows the groups, because only a leader knows whether its group has a snapshot.
func (report *Report) addArchive(status *pomonav1.GetStatusResponse) {
	settings := status.GetArchive()
	report.Archive = Archive{Locations: []ArchiveLocation{}, MaxUnarchivedShare: float64(settings.GetMaxUnarchivedBillionths()) / 1e9}
	if status.GetLedger().GetIsRehearsal() {
		return
	} else if version := clusterversion.Normalize(status.GetClusterVersion()); version < clusterversion.Fourth {
		report.addWarning("The archive is incomplete: the cluster version is %d, and the ledger archives nothing until every ledger node "+
			"is upgraded and running. Keep taking backups.", version)
		return
	}
	report.addHistory(status)
	for _, listed := range settings.GetLocations() {
		location := report.describeLocation(listed.Name, status.Nodes)
		if location.IsRemoving = listed.Removal != nil; listed.Removal.GetError() != "" {
			report.addWarning("The removal of archive location %s has failed, and the ledger retries it: %s", listed.Name, listed.Removal.Error)
		}
		report.Archive.Locations = append(report.Archive.Locations, location)
	}
	var incompleteCount uint32
	var failure string
	var outdatedNodeIDs []uint64
	for _, node := range status.Nodes {
		if node.Archive.GetIsConfigurationOutdated() {
			outdatedNodeIDs = append(outdatedNodeIDs, node.Id)
		}
		incompleteCount += node.Archive.GetIncompleteGroupCount()
		if err := node.Archive.GetError(); err != "" && failure == "" {
			failure = fmt.Sprintf("ledger node %d cannot write the archive: %s", node.Id, err)
		}
	}
	hasAllLeaders := !slices.ContainsFunc(report.Groups, func(group Group) bool { return group.LeaderNodeID == 0 })
	report.Archive.IsComplete = len(settings.GetLocations()) > 0 && incompleteCount == 0 && hasAllLeaders
	switch {
	case failure != "":
		report.addProblem("%s", failure)
		if settings.GetIsRequired() || settings.GetVersion() > 0 {
			report.RoundProblems = append(report.RoundProblems, "the ledger cannot write its archive")
		}
	case settings.GetIsRequired() && settings.GetVersion() == 0:
		report.addRoundProblem("the ledger has not added its archive's locations yet")
	case settings.GetVersion() == 0:
		report.addWarning("The archive is incomplete: the ledger has not added its locations yet. Keep the last backup.")
	case incompleteCount > 0:
		report.addWarning("The archive is incomplete: %d of %d groups await a snapshot.", incompleteCount, len(report.Groups))
	}
	if len(outdatedNodeIDs) > 0 {
		report.addWarning("Ledger nodes %v have none of these locations in ledger.archive.locations, so a restore with their "+
			"configurations could miss everything since the change: update them, and restart the nodes.", outdatedNodeIDs)
	}
	if len(settings.GetLocations()) == 1 {
		report.addWarning("The archive has one location, and every round depends on it: see 'pomona archive add'.")
	}
}

func (report *Report) describeLocation(name string, nodes []*pomonav1.NodeStatus) ArchiveLocation {
	location := ArchiveLocation{Name: name}
	for _, node := range nodes {
		for _, seen := range node.Archive.GetLocations() {
			if seen.Name != name {
				continue
			}
			location.Zone = cmp.Or(location.Zone, seen.Zone)
			if location.LagMs = max(location.LagMs, seen.LagMs); seen.Error != "" {
				if location.FailedNodeIDs = append(location.FailedNodeIDs, node.Id); location.Error == "" {
					location.Error = seen.Error
				}
			}
		}
	}
	if lag := time.Duration(location.LagMs) * time.Millisecond; location.Error != "" {
		report.addWarning("Ledger nodes %v report an error of %s", location.FailedNodeIDs, location.Error)
	} else if lag > maxArchiveLag {
		report.addWarning("Archive location %s is %v behind.", name, lag.Round(time.Second))
	}
	return location
}
