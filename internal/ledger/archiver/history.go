package archiver

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
)

// maxQueuedDamageCount bounds the objects that queries have found damaged, and that await a repair. A scrub finds the rest.
const maxQueuedDamageCount = 16

// historyTask is one of a leader's loops.
type historyTask int

const (
	taskSeal historyTask = iota
	taskCopy
	taskScrub
	taskCount
)

// historyState is the archiver's state for the sealed history.
type historyState struct {
	reader  *history.Reader
	damaged chan damagedObject
	losses  lossList
	disk    diskTrend

	mutex sync.Mutex // guards the fields below
	// errorsByGroup has each led decision group, with the latest result of each task.
	errorsByGroup    map[sharding.GroupID]*[taskCount]error
	damagedCopyCount uint64
	latestDamage     string
}

type damagedObject struct {
	id     sharding.GroupID
	object *statev1.HistoryObject
}

// hedgeDelay is what a slow location costs one read of the sealed history.
const hedgeDelay = 200 * time.Millisecond

func (archiver *Archiver) initializeHistory() {
	state := &archiver.history
	state.damaged, state.errorsByGroup = make(chan damagedObject, maxQueuedDamageCount), map[sharding.GroupID]*[taskCount]error{}
	key := archiver.epoch.Key
	if key == nil {
		// A rehearsal writes nothing, and reads its history from the locations of its configuration, if that has a key.
		key, _ = readKey(archiver.configuration)
	}
	state.reader = history.NewReader(func(decisionGroup uint32) history.Store {
		if key == nil {
			return history.Store{}
		}
		return history.Store{Key: key, DecisionGroup: decisionGroup, Locations: archiver.listReadableLocations(), HedgeDelay: hedgeDelay}
	}, func(decisionGroup uint32, object *statev1.HistoryObject) {
		select {
		case state.damaged <- damagedObject{sharding.MakeDecisionGroupID(decisionGroup), object}:
		default:
		}
	})
	state.reader.IsLost = func(decisionGroup uint32, name string) bool {
		return state.losses.hasLoss(sharding.MakeDecisionGroupID(decisionGroup), name)
	}
	state.reader.CheckObject = func(ctx context.Context, decisionGroup uint32, object *statev1.HistoryObject) {
		archiver.repairObject(ctx, damagedObject{sharding.MakeDecisionGroupID(decisionGroup), object})
	}
}

// CompleteQuery is [history.Reader.CompleteResult] for the decision group id.
func (archiver *Archiver) CompleteQuery(ctx context.Context, id sharding.GroupID, query *statev1.DecisionQuery, result *statev1.DecisionResult) error {
	return archiver.history.reader.CompleteResult(ctx, id.GetIndex(), query, result,
		func(ctx context.Context, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
			return archiver.Decisions.QueryDecisions(ctx, id, query)
		})
}

// listReadableLocations puts last those that this node cannot write, which may be only full. A restored ledger has none
// at first, and then reads those of its configuration.
func (archiver *Archiver) listReadableLocations() (readable []archive.Location) {
	working, _ := archiver.listWorkingLocations()
	archiver.mutex.Lock()
	all := slices.Concat(working, slices.DeleteFunc(slices.Clone(archiver.locations), func(other *location) bool { return slices.Contains(working, other) }))
	archiver.mutex.Unlock()
	if len(all) == 0 {
		for _, name := range archiver.configuration.Ledger.Archive.Locations {
			all = append(all, archiver.openLocation(&pomonav1.ArchiveLocation{Name: name}))
		}
	}
	for _, location := range all {
		if location.openErr == nil {
			readable = append(readable, archiver.guardLocation(location))
		}
	}
	return readable
}

// openHistory returns a group's history in the locations where a write counts now, and the number of all locations.
func (archiver *Archiver) openHistory(ctx context.Context, id sharding.GroupID) (store history.Store, locationCount int) {
	locations, working := archiver.listWorkingLocations()
	store = history.Store{Key: archiver.epoch.Key, DecisionGroup: id.GetIndex()}
	for index, location := range locations {
		if archiver.checkLocation(ctx, location, working.Locations[index]) == nil {
			store.Locations = append(store.Locations, working.Locations[index])
		}
	}
	return store, len(archiver.getSettings().GetLocations())
}

func (archiver *Archiver) queryLocalDecisions(id sharding.GroupID, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	encoded, err := archiver.QueryLocal(uint32(id), protocodec.MustMarshal(query))
	result := &statev1.DecisionResult{}
	if err = errors.Join(err, protocodec.UnmarshalUnchecked(encoded, result)); err != nil {
		return nil, err
	}
	return result, apierror.FromDetail(result.Error)
}

func newHistoryQuery() *statev1.DecisionQuery {
	return &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ReadHistory{ReadHistory: &statev1.ReadHistory{}}}
}

// leadHistory is the work of a decision group's leader.
func (archiver *Archiver) leadHistory(ctx context.Context, id sharding.GroupID) {
	state, errs := &archiver.history, new([taskCount]error)
	state.mutex.Lock()
	state.errorsByGroup[id] = errs
	state.mutex.Unlock()
	defer func() {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		maps.DeleteFunc(state.errorsByGroup, func(_ sharding.GroupID, other *[taskCount]error) bool { return other == errs })
	}()
	recordResult := func(task historyTask, err error) {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		if err != nil && errs[task] == nil && ctx.Err() == nil {
			archiver.logger.Warn("the history's maintenance has failed, and will be repeated", "group", id, "error", flattenError(err))
		}
		errs[task] = err
	}
	interval, copyWakeups := archiver.configuration.Ledger.Archive.GetSnapshotInterval(), make(chan struct{}, 1)
	var running sync.WaitGroup
	running.Go(func() {
		archiver.repeatCopy(ctx, id, copyWakeups, func() error {
			// The status shows a location as lacking the history for as long as the copy takes.
			check := history.Check{ReportDamage: func(err error) { recordResult(taskCopy, err) }}
			err := archiver.repairHistory(ctx, id, nil, check)
			recordResult(taskCopy, err)
			return err
		})
	})
	running.Go(func() {
		repeatScrub(ctx, interval, func(afterRead func(int)) {
			check := history.Check{ReadsAll: true, ReportDamage: archiver.recordDamage, AfterRead: afterRead}
			recordResult(taskScrub, archiver.repairHistory(ctx, id, nil, check))
		})
	})
	sealer := archiver.newSealer(id)
	for pause := archive.FlushInterval; sleep(ctx, pause, nil); {
		// The ledger has locations only once every node supports sealing.
		if archiver.getSettings().GetVersion() == 0 {
			continue
		}
		hasWorked, err := sealer.RunStep(ctx, time.Now())
		if recordResult(taskSeal, err); err != nil {
			notify(copyWakeups)
			pause = failureDelay
		} else if pause = archive.FlushInterval; hasWorked {
			pause = 0
		}
	}
	running.Wait()
}

func (archiver *Archiver) newSealer(id sharding.GroupID) *history.Sealer {
	settings := archiver.configuration.Ledger
	return &history.Sealer{
		Query: func(_ context.Context, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
			return archiver.queryLocalDecisions(id, query)
		},
		Propose: func(ctx context.Context, command *statev1.DecisionCommand) error {
			ctx, cancel := context.WithTimeout(ctx, maxWaitDuration)
			defer cancel()
			_, err := archiver.Decisions.ProposeDecision(ctx, id, command)
			return err
		},
		OpenStore: func(ctx context.Context) (history.Store, int) { return archiver.openHistory(ctx, id) },
		Window: history.Window{
			RecordCount: settings.Archive.GetWindowRecordCount() / uint64(archiver.placements.GetLayout().DecisionGroupCount), MinAge: settings.Archive.GetMinWindowAge(),
		},
	}
}

// repairHistory checks and repairs objects, or else the whole history of a group that this node has a replica of.
// A lost object is no error. Its tree is sealed again if the group has all of its records, and otherwise it goes to the
// node's [lossList].
func (archiver *Archiver) repairHistory(ctx context.Context, id sharding.GroupID, objects []*statev1.HistoryObject, check history.Check) error {
	result, err := archiver.queryLocalDecisions(id, newHistoryQuery())
	if err != nil && objects != nil {
		// A query can find damage on a node that has no replica.
		result, err = archiver.Decisions.QueryDecisions(ctx, id, newHistoryQuery())
	}
	sealed := result.GetHistoryPage().GetSealed()
	roots, storedRoots := sealed.GetRoots(), decision.ListStoredRoots(sealed)
	if len(roots) == 0 {
		return err
	}
	if objects == nil {
		// A scrub may outlast its leader, and the next one must not always read the same roots.
		start := rand.IntN(len(roots))
		objects = slices.Concat(roots[start:], roots[:start])
	}
	store, locationCount := archiver.openHistory(ctx, id)
	if len(store.Locations) == 0 {
		return nil
	}
	if check.Repairs = true; len(store.Locations) < locationCount {
		// An object is not lost while a location that has failed may have it.
		check.Sources = archiver.listReadableLocations()
		return store.CheckTree(ctx, objects, check)
	}
	firstLostIndex := len(storedRoots)
	check.ReportLoss = func(loss history.Loss) {
		position := loss.GetFirstPosition()
		if index := slices.IndexFunc(storedRoots, func(root *statev1.HistoryObject) bool {
			return root.FirstPosition <= position && position < root.EndPosition
		}); index >= 0 {
			firstLostIndex = min(firstLostIndex, index)
		} else if position < decision.GetSealedEnd(sealed).EndPosition {
			archiver.recordLoss(id, loss)
		}
	}
	if err := store.CheckTree(ctx, objects, check); !errors.Is(err, history.ErrLost) {
		return err
	} else if firstLostIndex == len(storedRoots) {
		return nil
	}
	root := storedRoots[firstLostIndex]
	archiver.logger.Warn("a part of the history has no intact copy, and is sealed again from the nodes", "group", id, "position", root.FirstPosition)
	unseal := &statev1.DecisionCommand_UnsealHistory{UnsealHistory: &statev1.UnsealHistory{Root: root}}
	if err := archiver.newSealer(id).Propose(ctx, &statev1.DecisionCommand{Operation: unseal}); apierror.GetReason(err) != apierror.Stale {
		return err
	}
	return nil
}

func (archiver *Archiver) recordDamage(err error) {
	archiver.logger.Warn("a copy of the history is damaged, and is repaired from another location if one has it", "error", err)
	state := &archiver.history
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.damagedCopyCount, state.latestDamage = state.damagedCopyCount+1, err.Error()
}

// repairReadDamage repairs the objects in which queries have found damage, until ctx ends.
func (archiver *Archiver) repairReadDamage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case damaged := <-archiver.history.damaged:
			archiver.repairObject(ctx, damaged)
		}
	}
}

func (archiver *Archiver) repairObject(ctx context.Context, damaged damagedObject) {
	check := history.Check{ReadsParts: true, ReportDamage: archiver.recordDamage}
	if err := archiver.repairHistory(ctx, damaged.id, []*statev1.HistoryObject{damaged.object}, check); err != nil && ctx.Err() == nil {
		archiver.logger.Error("a damaged part of the history was not repaired", "group", damaged.id, "error", flattenError(err))
	}
}

func (archiver *Archiver) getHistoryStatus() *pomonav1.NodeHistoryStatus {
	state := &archiver.history
	state.mutex.Lock()
	status := &pomonav1.NodeHistoryStatus{DamagedCopyCount: state.damagedCopyCount, LatestDamage: state.latestDamage}
	for _, id := range slices.Sorted(maps.Keys(state.errorsByGroup)) {
		group := &pomonav1.GroupHistoryStatus{DecisionGroup: id.GetIndex()}
		for _, err := range state.errorsByGroup[id] {
			if err != nil {
				group.Errors = append(group.Errors, flattenError(err).Error())
			}
		}
		status.Groups = append(status.Groups, group)
	}
	state.mutex.Unlock()
	for _, group := range status.Groups {
		// A replica that has stopped has no figures.
		result, _ := archiver.queryLocalDecisions(sharding.MakeDecisionGroupID(group.DecisionGroup), newHistoryQuery())
		page := result.GetHistoryPage()
		group.RecordCount, group.DroppedCount = page.GetRecordCount(), page.GetSealed().GetDroppedPosition()
		group.SealedCount = decision.GetSealedEnd(page.GetSealed()).EndPosition
		for _, root := range page.GetSealed().GetRoots() {
			group.SealedBytes += root.SizeBytes
		}
	}
	state.losses.addToStatus(status)
	status.Disk = proto.CloneOf(state.disk.status.Load())
	return status
}
