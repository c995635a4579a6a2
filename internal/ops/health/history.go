package health

import (
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	// A node's disk warns if it is full within minDaysUntilFull, by a trend of at least minTrendDuration. A node's logs
	// fill in its first minutes, which a shorter trend takes for growth.
	minDaysUntilFull = 30
	minTrendDuration = time.Hour
)

// History counts the audit records of the decision groups that have a leader, and describes the ledger nodes' disks.
type History struct {
	RecordCount uint64 `json:"record_count"`
	// SealedCount counts the records that the archive has, and DroppedCount those of them that the nodes no longer have.
	SealedCount  uint64 `json:"sealed_count"`
	DroppedCount uint64 `json:"dropped_count"`
	// SealedBytes is their size in each location.
	SealedBytes uint64 `json:"sealed_bytes"`
	Disks       []Disk `json:"disks"`
}

// Disk describes a ledger node's data directory.
type Disk struct {
	NodeID    uint64 `json:"node_id"`
	UsedBytes uint64 `json:"used_bytes"`
	FreeBytes uint64 `json:"free_bytes"`
	// GrowthBytesPerDay is the trend of the last ObservedMs. It is nil in the node's first minutes.
	GrowthBytesPerDay *int64 `json:"growth_bytes_per_day,omitempty"`
	ObservedMs        uint64 `json:"observed_ms"`
	// DaysUntilFull is nil unless the directory grows.
	DaysUntilFull *float64 `json:"days_until_full,omitempty"`
}

func (report *Report) addHistory(status *pomonav1.GetStatusResponse) {
	report.History = History{Disks: []Disk{}}
	// Two nodes can report one group while its leader changes.
	var countedGroups, lostGroups []uint32
	for _, node := range status.Nodes {
		history := node.GetArchive().GetHistory()
		for _, group := range history.GetGroups() {
			if group.Loss != "" && !slices.Contains(lostGroups, group.DecisionGroup) {
				lostGroups = append(lostGroups, group.DecisionGroup)
				report.addProblem("decision group %d: %s; copy the object into a location from a backup or an earlier location", group.DecisionGroup, group.Loss)
			}
			// A node that does not lead the group reports only a loss.
			if (group.RecordCount > 0 || len(group.Errors) > 0) && !slices.Contains(countedGroups, group.DecisionGroup) {
				countedGroups = append(countedGroups, group.DecisionGroup)
				report.addGroupHistory(group)
			}
		}
		if count := history.GetDamagedCopyCount(); count > 0 {
			report.addWarning("Ledger node %d has found missing or damaged copies of the history (%d since its start), and repairs them from "+
				"another location. Check the location's storage. The latest: %s.", node.Id, count, history.LatestDamage)
		}
		if history.GetDisk() != nil {
			report.addDisk(node.Id, history.Disk, len(status.GetArchive().GetLocations()))
		}
	}
}

func (report *Report) addGroupHistory(group *pomonav1.GroupHistoryStatus) {
	total := &report.History
	total.RecordCount, total.SealedCount = total.RecordCount+group.RecordCount, total.SealedCount+group.SealedCount
	total.DroppedCount, total.SealedBytes = total.DroppedCount+group.DroppedCount, total.SealedBytes+group.SealedBytes
	for _, err := range group.Errors {
		report.addWarning("The history of decision group %d is not yet complete in every location: %s", group.DecisionGroup, err)
	}
}

func (report *Report) addDisk(nodeID uint64, status *pomonav1.DiskStatus, locationCount int) {
	disk := Disk{nodeID, status.UsedBytes, status.FreeBytes, status.GrowthBytesPerDay, status.ObservedMs, nil}
	if growth := status.GetGrowthBytesPerDay(); growth > 0 {
		disk.DaysUntilFull = new(float64(status.FreeBytes) / float64(growth))
	}
	report.History.Disks = append(report.History.Disks, disk)
	if disk.DaysUntilFull == nil || *disk.DaysUntilFull >= minDaysUntilFull || status.ObservedMs < uint64(minTrendDuration.Milliseconds()) {
		return
	}
	remedy := "Enlarge it, or lower ledger.archive.window_records."
	if locationCount < 2 {
		remedy = "The nodes keep all history until the archive has two locations: see 'pomona archive add'."
	}
	report.addWarning("At its present growth, the disk of ledger node %d is full in %.1f days. %s", nodeID, *disk.DaysUntilFull, remedy)
}
