package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// TargetKind is the part of a fault's target before the colon.
type TargetKind string

// The kinds of target. Target.Index is a patient index for the first three, a model index for the
// next three, and otherwise the index of a trustee, hospital, ledger node or site.
const (
	TargetLedgerLeader   TargetKind = "ledger_leader"
	TargetLedgerFollower TargetKind = "ledger_follower"
	TargetLedgerShard    TargetKind = "ledger_shard"
	TargetDecisionLeader TargetKind = "decision_leader"
	TargetDecisionGroup  TargetKind = "decision_group"
	TargetAggregator     TargetKind = "aggregator"
	TargetTrustee        TargetKind = "trustee"
	TargetHospital       TargetKind = "hospital"
	// TargetRelay is a hospital's relay without its clients.
	TargetRelay      TargetKind = "relay"
	TargetLedgerNode TargetKind = "ledger_node"
	// TargetSite is a site's ledger nodes, aggregators and archive locations.
	TargetSite TargetKind = "site"
	// TargetLink is the traffic between two such sites, Index and OtherIndex.
	TargetLink TargetKind = "link"
)

// Action is what a fault does to its target.
type Action string

// The actions.
const (
	ActionKill      Action = "kill"
	ActionPause     Action = "pause"
	ActionPartition Action = "partition"
	ActionSlow      Action = "slow"
	ActionEmptyDisk Action = "empty_disk"
	ActionOldDisk   Action = "old_disk"
	// ActionReboot is ActionKill, and also discards what the target kept in its machine's memory.
	ActionReboot Action = "reboot"
	// ActionOneWayPartition stops only the traffic that the target sends. For a link, that is its first site's.
	ActionOneWayPartition Action = "one_way_partition"
	// ActionFlap alternates between ActionPartition and no fault.
	ActionFlap Action = "flap"
)

// IsCrash reports whether the action kills its target.
func (action Action) IsCrash() bool {
	return action == ActionKill || action == ActionReboot || action == ActionEmptyDisk || action == ActionOldDisk
}

// IsNetworkFault reports whether the action holds or delays its target's traffic.
func (action Action) IsNetworkFault() bool { return slices.Contains(networkActions, action) }

var (
	networkActions = []Action{ActionPartition, ActionOneWayPartition, ActionFlap, ActionSlow}
	allActions     = append([]Action{ActionKill, ActionReboot, ActionPause, ActionEmptyDisk, ActionOldDisk}, networkActions...)
)

// Trigger is the event at which a fault begins.
type Trigger string

// The triggers. All but TriggerTime are points of a round, in the order in which they occur.
const (
	TriggerTime           Trigger = "time"
	TriggerAfterAdmission Trigger = "after_admission"
	TriggerAfterUploads   Trigger = "after_uploads"
	TriggerAfterCommit    Trigger = "after_commit"
	TriggerAfterUnmask    Trigger = "after_unmask"
)

// Target is "kind:index", or "link:index-other_index".
type Target struct {
	Kind              TargetKind
	Index, OtherIndex int
}

// IsBudgetShard reports whether the target is all or part of the budget shard of patient Index.
func (target Target) IsBudgetShard() bool {
	return target.Kind == TargetLedgerLeader || target.Kind == TargetLedgerFollower || target.Kind == TargetLedgerShard
}

// HandlesUploads reports whether the target sends, forwards or receives masked vectors.
func (target Target) HandlesUploads() bool {
	return target.HasAggregator() || target.Kind == TargetHospital || target.Kind == TargetRelay || target.Kind == TargetLink
}

// HasAggregator reports whether the target's processes include an aggregator.
func (target Target) HasAggregator() bool {
	return target.Kind == TargetAggregator || target.Kind == TargetSite
}

// IsWholeGroup reports whether the target is every replica of a Raft group.
func (target Target) IsWholeGroup() bool {
	return target.Kind == TargetLedgerShard || target.Kind == TargetDecisionGroup
}

func (target Target) hasModelIndex() bool {
	return target.Kind == TargetDecisionLeader || target.Kind == TargetDecisionGroup || target.Kind == TargetAggregator
}

// String returns the form that a workload file uses.
func (target Target) String() string {
	if target.Kind == TargetLink {
		return fmt.Sprintf("%s:%d-%d", target.Kind, target.Index, target.OtherIndex)
	}
	return fmt.Sprintf("%s:%d", target.Kind, target.Index)
}

// MarshalText implements encoding.TextMarshaler.
func (target Target) MarshalText() ([]byte, error) { return []byte(target.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (target *Target) UnmarshalText(text []byte) error {
	kind, indexText, _ := strings.Cut(string(text), ":")
	otherIndexText, expectedForm := "0", "KIND:INDEX"
	if TargetKind(kind) == TargetLink {
		indexText, otherIndexText, _ = strings.Cut(indexText, "-")
		expectedForm = "link:SITE-SITE"
	}
	index, err := strconv.Atoi(indexText)
	otherIndex, otherErr := strconv.Atoi(otherIndexText)
	if err != nil || otherErr != nil {
		return fmt.Errorf("target is %q, expected %s", text, expectedForm)
	}
	*target = Target{TargetKind(kind), index, otherIndex}
	return nil
}

// Fault is the row [at_s, target, action, duration_s, trigger].
type Fault struct {
	At       Seconds
	Target   Target
	Action   Action
	Duration Seconds
	Trigger  Trigger
}

// GetTriggerModel returns the index of the model whose round fires the fault.
func (fault Fault) GetTriggerModel() int {
	if fault.Target.hasModelIndex() {
		return fault.Target.Index
	}
	return 0
}

func (fault *Fault) listColumns() []any {
	return []any{&fault.At, &fault.Target, &fault.Action, &fault.Duration, &fault.Trigger}
}

// UnmarshalJSON implements json.Unmarshaler.
func (fault *Fault) UnmarshalJSON(text []byte) error { return decodeRow(text, fault.listColumns()) }

// MarshalJSON implements json.Marshaler.
func (fault Fault) MarshalJSON() ([]byte, error) { return json.Marshal(fault.listColumns()) }

func (fault Fault) validateFields(workload *Workload, modelCount int) error {
	// The trustee count belongs to the cluster, and each trustee to a different hospital.
	indexCount, actions := workload.HospitalCount, allActions
	switch target := fault.Target; {
	case target.IsBudgetShard():
		indexCount = workload.PatientCount
	case target.hasModelIndex():
		indexCount = modelCount
	case target.Kind == TargetLedgerNode:
		indexCount = maxLedgerNodeCount
	case target.Kind != TargetSite && target.Kind != TargetLink:
	case workload.Sites == nil:
		return fmt.Errorf("target is %s, but the workload has no sites", target)
	case target.Kind == TargetSite:
		indexCount = workload.Sites.Count
	case target.Index == target.OtherIndex:
		return fmt.Errorf("target is %s, expected two different sites", target)
	default:
		indexCount, actions = workload.Sites.Count, networkActions
	}
	return cmp.Or(
		checkRange("at_s", fault.At, 0, workload.Duration),
		checkChoice("target", fault.Target.Kind, TargetLedgerLeader, TargetLedgerFollower, TargetLedgerShard, TargetDecisionLeader,
			TargetDecisionGroup, TargetAggregator, TargetTrustee, TargetHospital, TargetRelay, TargetLedgerNode, TargetSite, TargetLink),
		checkRange("the index of target "+string(fault.Target.Kind), fault.Target.Index, 0, indexCount-1),
		checkRange("the second index of target "+string(fault.Target.Kind), fault.Target.OtherIndex, 0, indexCount-1),
		checkChoice("action", fault.Action, actions...),
		checkRange("duration_s", fault.Duration, 0, maxDuration),
		checkChoice("trigger", fault.Trigger, TriggerTime, TriggerAfterAdmission, TriggerAfterUploads, TriggerAfterCommit,
			TriggerAfterUnmask),
	)
}
