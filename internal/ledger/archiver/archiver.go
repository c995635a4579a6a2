// Package archiver writes the groups that a ledger node leads to the archive, and withholds results until it has them.
//
//	rules.go        which commands and queries wait
//	calls.go        runs each call on the local replica, through its group's [archive.Gate]
//	queries.go      which results of a gated query need no wait
//	segments.go     one goroutine reads the logs and writes segments
//	snapshots.go    each group's leader takes its snapshots
//	models.go       each decision group's leader writes the latest models
//	pinned.go       the pinned models, and the answers that wait for them
//	history.go      each decision group's leader seals and checks its history; any node reads it
//	historycopy.go  when that history is copied, and the lag of a location that lacks it
//	disk.go         the growth of the node's data directory
//	maintenance.go  backfill, and pruning by the catalog's leader
//	pacer.go        the rate of backfills
//	location.go     one location's checks and failures
//	substitute.go   the evidence on which a leader that can write no location hands over
//	growth.go       the decision groups that were added to the running ledger
//	independence.go a location counts once, and never inside a data directory
//	lostlocation.go the return of a location that was dropped as lost
//	settings.go     runs the changes of package locationchange
//
// docs/contributor/archive.md explains the protocol.
package archiver

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
)

// Catalog is the part of the router that an archiver uses.
type Catalog interface {
	ProposeToCatalog(ctx context.Context, command *statev1.CatalogCommand) (*statev1.CatalogResult, error)
	QueryCatalog(ctx context.Context, query *statev1.CatalogQuery) (*statev1.CatalogResult, error)
}

// Decisions is the part of the router that reaches the decision groups.
type Decisions interface {
	ProposeDecision(ctx context.Context, id sharding.GroupID, command *statev1.DecisionCommand) (*statev1.DecisionResult, error)
	QueryDecisions(ctx context.Context, id sharding.GroupID, query *statev1.DecisionQuery) (*statev1.DecisionResult, error)
}

// Archiver is safe for concurrent use.
type Archiver struct {
	// These must be set before the node serves. They are built on the archiver, so New cannot take them.
	Catalog     Catalog
	Decisions   Decisions
	GetPolicies func() []*pomonav1.Policy

	configuration *config.Config
	host          *replication.Host
	placements    *placementcache.Cache
	logger        *slog.Logger
	// epoch has no locations.
	epoch    archive.Archive
	writerID string
	// groups is not modified after New. It also has every decision group that can be added.
	groups map[sharding.GroupID]*group
	// ledGroupCount exceeds the index of each decision group that this node has led, which its placement may lack.
	ledGroupCount atomic.Uint32
	// The filters are method values, which would otherwise be allocated for each call.
	plainFilter, sampledFilter replication.ResultFilter

	// wakeups tells the segment writer that a group has become urgent.
	wakeups     chan struct{}
	fatalErrors chan error
	// outage is nil while any location works.
	outage atomic.Pointer[error]
	// refusedBytes is the size of the latest segment that a location has refused. Probes have it during an outage, because a
	// full disk can still take a smaller object.
	refusedBytes atomic.Int64
	// snapshotSlot admits one periodic snapshot at a time.
	snapshotSlot chan struct{}
	// segmentCount and waitCount are metrics.
	segmentCount, waitCount atomic.Uint64
	history                 historyState
	backfillPacer           pacer

	mutex sync.Mutex // guards the fields below, and the locations' states
	// locations[i] has writer.Locations[i].
	locations []*location
	writer    archive.SegmentWriter
	// historyCopiesByGroup has each decision group that this node leads.
	historyCopiesByGroup map[sharding.GroupID]*historyCopies
	// setupErr is why this node, as the catalog's leader, has not added the first locations.
	setupErr error
}

// group is the archiver's state for one Raft group.
type group struct {
	id sharding.GroupID
	// snapshotWakeups tells the leader that the gate needs a snapshot.
	snapshotWakeups chan struct{}
	// pinned is set for a decision group.
	pinned pinnedState
	// archivedSlotCount is a lower bound on the slots of a shard that a restore has.
	archivedSlotCount atomic.Uint64

	mutex     sync.Mutex // guards the fields below
	gate      archive.Gate[heldResult]
	isLeading bool
	// isUrgent is set while the segment writer knows that the gate is, so that further results do not wake it.
	isUrgent bool
	// These are of the newest snapshot that this node knows.
	snapshotSettingsVersion uint64
	snapshotPrecedesWaits   bool
	// countedBillionths is the share of the latest counted segment with entries of the group.
	countedBillionths uint64
	markTime          time.Time
	// costUnits is a buffer.
	costUnits []uint64
}

// LoadKey checks that a ledger node's configuration names usable locations, and returns the archive's key. It writes nothing.
// The key is nil for the rehearsal of a restore, which serves only reads and archives nothing.
func LoadKey(configuration *config.Config) (*repository.Key, error) {
	if ledgeridentity.IsRehearsal(configuration.Ledger.RestoreID) {
		return nil, nil
	}
	return readKey(configuration)
}

func readKey(configuration *config.Config) (*repository.Key, error) {
	settings := configuration.Ledger.Archive
	if settings == nil || len(settings.Locations) == 0 {
		return nil, fmt.Errorf("%s has no ledger.archive.locations, and a ledger node requires them. Nothing was changed. Add a table "+
			"[ledger.archive] with key_file, the key from 'pomona backup keygen', and locations, two directories that all ledger nodes "+
			"share or s3://BUCKET/PREFIX", configuration.Path)
	}
	for index, name := range settings.Locations {
		if _, err := objectstore.Open(name); err != nil {
			return nil, fmt.Errorf("ledger.archive.locations[%d]: %w", index, err)
		}
		if err := checkConfiguredPath(configuration, name); err != nil {
			return nil, fmt.Errorf("ledger.archive.locations[%d]: %w", index, err)
		}
	}
	file, err := config.ReadBoundedFile(settings.KeyPath, repository.MaxKeyBytes)
	if err != nil {
		return nil, fmt.Errorf("ledger.archive.key_file: %w", err)
	}
	key, err := repository.ParseKey(file)
	if err != nil {
		return nil, fmt.Errorf("ledger.archive.key_file %s: %w", settings.KeyPath, err)
	}
	return key, nil
}

// New returns an archiver, which writes once [Archiver.Run] is called. key is the result of [LoadKey].
func New(
	configuration *config.Config, key *repository.Key, host *replication.Host, placements *placementcache.Cache, logger *slog.Logger,
) *Archiver {
	settings := configuration.Ledger
	archiver := &Archiver{
		configuration: configuration, host: host, placements: placements, logger: logger,
		epoch: archive.Archive{Key: key, Epoch: settings.RestoreID}, writerID: archive.NewWriterID(settings.NodeID),
		groups: map[sharding.GroupID]*group{}, historyCopiesByGroup: map[sharding.GroupID]*historyCopies{},
		wakeups: make(chan struct{}, 1), fatalErrors: make(chan error, 1), snapshotSlot: make(chan struct{}, 1),
	}
	archiver.plainFilter, archiver.sampledFilter = archiver.newFilter(false), archiver.newFilter(true)
	for _, id := range (sharding.Layout{ShardCount: settings.ShardCount, DecisionGroupCount: config.MaxDecisionGroupCount}).ListGroups() {
		added := &group{id: id, snapshotWakeups: make(chan struct{}, 1)}
		if id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION {
			added.gate.ShareDivisor = uint64(settings.DecisionGroupCount)
			added.pinned = pinnedState{writeSlot: make(chan struct{}, 1), restorableVersions: map[string]uint64{}}
		}
		archiver.groups[id] = added
	}
	archiver.initializeHistory()
	return archiver
}

// Run writes segments until ctx ends.
func (archiver *Archiver) Run(ctx context.Context) {
	if archiver.epoch.Key == nil {
		return
	}
	var running sync.WaitGroup
	running.Go(func() { archiver.runMaintenance(ctx) })
	running.Go(func() { archiver.repairReadDamage(ctx) })
	running.Go(func() { archiver.recheckLosses(ctx) })
	running.Go(func() { archiver.sampleSlots(ctx) })
	running.Go(func() { archiver.probeForPeers(ctx) })
	archiver.writeSegments(ctx)
	running.Wait()
}

// GetFatalErrors returns a channel that receives an [archive.ErrFenced]. The node must then exit.
func (archiver *Archiver) GetFatalErrors() <-chan error { return archiver.fatalErrors }

// LeadGroup is the work of a group's leader. ctx must end with its term.
func (archiver *Archiver) LeadGroup(ctx context.Context, id sharding.GroupID, _ uint64) {
	if archiver.epoch.Key == nil {
		return
	}
	group := archiver.groups[id]
	archiver.recordLedGroup(id)
	// After a linearizable read, the replica has applied its predecessors' marks.
	for archiver.confirmLeadership(ctx, id) != nil {
		if !sleep(ctx, retryInterval, nil) {
			return
		}
	}
	index, term, err := archiver.host.ReadAppliedPosition(ctx, uint32(id))
	if err != nil {
		// The term has ended, or the replica has stopped.
		return
	}
	archiver.updateGate(group, func() {
		group.isLeading = true
		group.gate.RecordTerm(index, term)
	})
	defer archiver.updateGate(group, func() { group.isLeading = false })
	var running sync.WaitGroup
	switch id.GetKind() {
	case pomonav1.GroupKind_GROUP_KIND_CATALOG:
		running.Go(func() { archiver.leadSettings(ctx) })
	case pomonav1.GroupKind_GROUP_KIND_DECISION:
		running.Go(func() { archiver.writeModels(ctx, id) })
		running.Go(func() { archiver.writePinnedModels(ctx, group) })
		running.Go(func() { archiver.leadHistory(ctx, id) })
	}
	archiver.takeSnapshots(ctx, group)
	running.Wait()
}

// GetStatus describes the archive as this node sees it.
func (archiver *Archiver) GetStatus() *pomonav1.NodeArchiveStatus {
	status := &pomonav1.NodeArchiveStatus{History: archiver.getHistoryStatus()}
	for _, id := range archiver.listGroupIDs() {
		group := archiver.groups[sharding.GroupID(id)]
		group.mutex.Lock()
		if group.isLeading && (group.gate.NeedsSnapshot() || group.snapshotPrecedesWaits || archiver.precedesRemovalLocked(group)) {
			status.IncompleteGroupCount++
		}
		group.mutex.Unlock()
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	now := time.Now()
	status.IsConfigurationOutdated = len(archiver.locations) > 0
	for _, location := range archiver.locations {
		locationStatus := location.getStatus(now)
		locationStatus.LagMs = max(locationStatus.LagMs, uint64(archiver.getHistoryLagLocked(location, now).Milliseconds()))
		for name, zone := range archiver.configuration.Ledger.Archive.Zones {
			if filepath.Clean(archiver.resolveName(name)) == filepath.Clean(archiver.resolveName(location.Name)) {
				locationStatus.Zone = zone
			}
		}
		status.Locations = append(status.Locations, locationStatus)
		status.IsConfigurationOutdated = status.IsConfigurationOutdated && !archiver.isConfigured(location.Name)
	}
	if err := archiver.findOutageLocked(now); err != nil {
		status.Error = err.Error()
	}
	return status
}

func (archiver *Archiver) getSettings() *pomonav1.ArchiveSettings {
	return archiver.placements.GetPlacement().Archive
}

func notify(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// sleep waits for duration or a wakeup, and reports whether ctx has not ended.
func sleep(ctx context.Context, duration time.Duration, wakeups <-chan struct{}) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wakeups:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
