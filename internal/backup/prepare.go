package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Options are the operator's statements. The zero value restores an intact archive whose ledger has stopped.
type Options struct {
	// RehearsalLocation, if set, receives the result in place of the archive, which is then only read.
	RehearsalLocation string
	// FencesRunningLedger allows the restore although the ledger runs.
	FencesRunningLedger bool
	// LostLocations cannot be read, fenced or written. Every node that can reach one is destroyed or revoked.
	LostLocations []string
	// Bound is always charged. HasBound states that it covers whatever the archive lacks.
	Bound    replay.Bound
	HasBound bool
	// LossTime is when the ledger was lost. It may be zero if the archive ends shortly before the restore, or with HasBound.
	LossTime time.Time
	// DamagedBackups are the IDs of backups that the restore may pass over for older ones.
	DamagedBackups []string
	// WithdrawnDigests are further withdrawals, from hospitals' own records of consent.
	WithdrawnDigests []patient.Digest
	// IgnoresMissingManifest states that a manifest of which the catalog has only the digest never came into force.
	IgnoresMissingManifest bool
}

// Report describes a prepared restore.
type Report struct {
	RestoreID string `json:"restore_id"`
	// Locations have the prepared restore.
	Locations []string `json:"locations"`
	// EndTime is when the latest entry was archived or, if anything is Missing, the earliest of GroupEndTimes.
	EndTime       time.Time            `json:"end_time"`
	GroupEndTimes map[string]time.Time `json:"group_end_times"`
	// Missing describes what only the operator's bound covers.
	Missing []string `json:"missing,omitempty"`
	// Damage names the snapshots that were passed over, and the models that are lost.
	Damage []string `json:"damage,omitempty"`
	// HistoryLoss names the sealed objects that no location has. The budgets do not depend on them.
	HistoryLoss string `json:"history_loss,omitempty"`
	replay.Summary
}

// Prepare ends the lost ledger's epoch, replays it, and stores the result as a new epoch. It may be interrupted or
// repeated: until a node has applied a result, the next call starts from the same epoch. configuration may be of any role.
func (origin *Origin) Prepare(ctx context.Context, configuration *config.Config, options Options) (*Report, error) {
	if share := options.Bound.AllowanceShare; !(share >= 0 && share <= 1) {
		return nil, fmt.Errorf("--unrecorded-share is %v, expected 0 to 1", share)
	}
	startTime := time.Now()
	view, err := origin.findServedEpoch(ctx, configuration)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkDeploymentID(view.record.DeploymentId, configuration), origin.checkLocations(view, options)); err != nil {
		return nil, err
	}
	if options.RehearsalLocation == "" {
		if err := checkLedgerStopped(ctx, view, configuration, options); err != nil {
			return nil, err
		}
		if view, err = origin.fenceEpoch(ctx, view, options); err != nil {
			return nil, err
		}
	}
	target, err := origin.selectTarget(ctx, view, options)
	if err != nil {
		return nil, err
	}
	var report *Report
	restoreEpoch := func(ctx context.Context, load replay.LoadFunc) error {
		replayed, err := origin.replayEpoch(ctx, view, load)
		if err != nil {
			return err
		}
		if err := origin.checkCoverage(view, replayed, configuration, options, startTime); err != nil {
			return err
		}
		report, err = origin.writeRestore(ctx, view, target, replayed, configuration, options)
		return err
	}
	err = view.repeatIfPruned(ctx, func() error { return runWithScratchSpace(ctx, restoreEpoch) })
	if errors.Is(err, archive.ErrUnreadable) {
		return nil, fmt.Errorf("%w\nRepeat the command. If the storage has lost an object for good, overwrite it with any content, "+
			"so that it counts as damaged", err)
	} else if err != nil {
		return nil, err
	}
	return report, nil
}

// checkCoverage refuses a replay that may lack an acknowledged call, unless options cover that. It completes replayed.missing.
func (origin *Origin) checkCoverage(view *epochView, replayed *replayedEpoch, configuration *config.Config, options Options, startTime time.Time) error {
	// The replayed catalog may have shown a further location.
	if err := origin.checkLocations(view, options); err != nil {
		return err
	}
	coverage := replayed.GetCoverage()
	endErr := checkEndTime(coverage, configuration, options.LossTime, startTime)
	if errors.Is(endErr, errUnconfirmedEnd) && len(replayed.missing) == 0 && !options.HasBound {
		return endErr
	} else if endErr != nil && !errors.Is(endErr, errUnconfirmedEnd) {
		replayed.missing = append(replayed.missing, endErr)
	}
	if len(replayed.missing) == 0 && endErr == nil {
		return nil
	} else if !options.HasBound {
		return fmt.Errorf("%w\nThe readable log of each group ends at:%s\nRecover what is missing, or bound what the ledger did after "+
			"those times with --unrecorded-share, --unrecorded-patients and --unrecorded-rounds",
			errors.Join(slices.Concat(replayed.missing, coverage.Damage)...), formatEndTimes(coverage))
	}
	return origin.checkSkippedBackups(view, coverage, options)
}

func (origin *Origin) isLost(name string, options Options) bool {
	return slices.ContainsFunc(options.LostLocations, func(lost string) bool {
		return lost == name || normalizeLocation(lost) == origin.resolveLocation(name)
	})
}

// checkLocations refuses a failed location that the operator has not given up. It may have the only copy of a write.
func (origin *Origin) checkLocations(view *epochView, options Options) error {
	for _, name := range slices.Sorted(maps.Keys(view.failures)) {
		if !origin.isLost(name, options) {
			return fmt.Errorf("%w\nIt may have the only copy of the ledger's last calls: mount or reconnect it, and repeat the command. "+
				"If it is lost for good, destroy or revoke every old ledger node, and pass --lost-location %s", view.failures[name], origin.resolveLocation(name))
		}
	}
	return nil
}

func (origin *Origin) selectKeptLocations(view *epochView, options Options) []archive.Location {
	return slices.DeleteFunc(slices.Clone(view.Locations), func(location archive.Location) bool { return origin.isLost(location.Name, options) })
}

// fenceEpoch fences the epoch of view and the restores that were prepared from it, and returns a view that was read after
// every location had those fences. Until then the ledger can add a location, and a node can apply such a restore.
func (origin *Origin) fenceEpoch(ctx context.Context, view *epochView, options Options) (*epochView, error) {
	type fence struct{ location, epoch string }
	for isWritten := map[fence]bool{}; ; {
		writtenCount := len(isWritten)
		for _, location := range origin.selectKeptLocations(view, options) {
			for _, epoch := range view.listEpochs() {
				if epoch < view.Epoch || isWritten[fence{location.Name, epoch}] {
					continue
				}
				if err := location.WriteFence(ctx, epoch); err != nil {
					return nil, fmt.Errorf("write the fence: %w\nMake it writable, and repeat the command", err)
				}
				isWritten[fence{location.Name, epoch}] = true
			}
		}
		if len(isWritten) == writtenCount {
			return view, nil
		}
		var err error
		if view, err = origin.findEpoch(ctx, (*epochView).selectServed); err != nil {
			return nil, err
		}
		if err := origin.checkLocations(view, options); err != nil {
			return nil, err
		}
	}
}

// selectTarget returns the new epoch, with the locations that will have it.
func (origin *Origin) selectTarget(ctx context.Context, view *epochView, options Options) (target archive.Archive, err error) {
	target = archive.Archive{Key: view.Key, Epoch: newEpochAfter(view.selectNewest().Epoch), Locations: origin.selectKeptLocations(view, options)}
	if len(target.Locations) == 0 {
		target.Locations = []archive.Location{origin.location}
	}
	if options.RehearsalLocation != "" || ledgeridentity.IsRehearsal(view.Epoch) {
		target.Epoch += ledgeridentity.RehearsalSuffix
	}
	if options.RehearsalLocation == "" {
		return target, nil
	}
	name := normalizeLocation(options.RehearsalLocation)
	store, err := origin.opener.openStore(name)
	if err != nil {
		return target, fmt.Errorf("--rehearsal: %w", err)
	}
	target.Key, target.Locations = origin.Key, []archive.Location{{Name: name, Store: store}}
	found, err := readContents(ctx, name, repository.Repository{Store: store, Key: target.Key})
	if err = cmp.Or(err, found.controlErr); err == nil && (found.ledgerID != 0 || found.hasRecords || len(found.damagedBackups) > 0 || name == origin.location.Name || origin.isListed(view.record, name)) {
		err = fmt.Errorf("--rehearsal is %s, which has an archive or the backups, expected a new location", name)
	}
	return target, err
}

// newEpochAfter returns a new restore ID that sorts after earlier, even if this machine's clock is behind.
func newEpochAfter(earlier string) string {
	const layout = "20060102-150405"
	earlierTime, _ := time.Parse(layout, earlier[:min(len(earlier), len(layout))])
	if id := repository.NewID(time.Now()); id > earlier {
		return id
	}
	return repository.NewID(earlierTime.Add(time.Second))
}

// replayedEpoch is the state at the end of an epoch's readable log.
type replayedEpoch struct {
	*replay.Ledger
	*replay.ArchiveSource
	// missing describes each reason for which it may lack an acknowledged call.
	missing []error
}

func (origin *Origin) replayEpoch(ctx context.Context, view *epochView, load replay.LoadFunc) (*replayedEpoch, error) {
	source, err := replay.NewArchiveSource(ctx, view.Archive, origin.listBackupSnapshots(ctx, view.record), load)
	if err != nil {
		return nil, err
	}
	ledger, err := replay.Replay(ctx, source, view.getLayout(), runtime.GOMAXPROCS(0))
	if err != nil {
		return nil, err
	}
	placed, err := ReadPlacement(ledger.GetCatalog())
	if err != nil {
		return nil, err
	}
	// A running ledger may have changed its locations since the view.
	if view.IsFenced {
		view.comparePlacement(knownPlacement{Placement: placed, epoch: view.Epoch, source: "the archived catalog"})
	}
	coverage := source.GetCoverage()
	replayed := &replayedEpoch{ledger, source,
		slices.Concat(view.listFailures(), view.missing, coverage.Missing, origin.compareMarks(view, coverage), ledger.ListErasedHolds())}
	// Pruning keeps the newest segment, also of an idle ledger.
	hasSegments, err := view.HasSegments(ctx)
	if !hasSegments && coverage.HasRun && len(coverage.Missing) == 0 {
		replayed.missing = append(replayed.missing, errors.New("the archive has snapshots of a running ledger, and no location has any of its log"))
	}
	return replayed, err
}

func formatEndTimes(coverage replay.Coverage) string {
	var endTimes strings.Builder
	for _, id := range slices.Sorted(maps.Keys(coverage.EndTimesUnixMs)) {
		fmt.Fprintf(&endTimes, "\n  %s: %s", id, time.UnixMilli(coverage.EndTimesUnixMs[id]).UTC().Format(time.RFC3339))
	}
	return endTimes.String()
}

// newReport must follow the restore commands.
func newReport(target archive.Archive, replayed *replayedEpoch, summary replay.Summary) *Report {
	coverage := replayed.GetCoverage()
	report := &Report{
		RestoreID: target.Epoch, Locations: listLocationNames(target.Locations), Summary: summary,
		EndTime: getLatestEndTime(coverage), GroupEndTimes: map[string]time.Time{},
	}
	for id, timeUnixMs := range coverage.EndTimesUnixMs {
		endTime := time.UnixMilli(timeUnixMs).UTC()
		if report.GroupEndTimes[id.String()] = endTime; len(replayed.missing) > 0 && endTime.Before(report.EndTime) {
			report.EndTime = endTime
		}
	}
	for _, err := range replayed.missing {
		report.Missing = append(report.Missing, err.Error())
	}
	for _, err := range slices.Concat(coverage.Damage, coverage.LostModels) {
		report.Damage = append(report.Damage, err.Error())
	}
	return report
}

// writeRestore applies the restore commands, and stores their result in target. The record is last, so that an interrupted
// call leaves nothing that a node can apply.
func (origin *Origin) writeRestore(
	ctx context.Context, view *epochView, target archive.Archive, replayed *replayedEpoch, configuration *config.Config, options Options,
) (*Report, error) {
	catalog, coverage := replayed.GetCatalog(), replayed.GetCoverage()
	earlier := &statev1.BackupIndex{Id: cmp.Or(view.Epoch, "archive"), SourceId: view.Epoch, Manifest: view.record.GetRestore().GetManifest()}
	err := adoptRecordedManifests(configuration, earlier, catalog.ReadManifest(0), catalog.ListManifestDigests(), options.IgnoresMissingManifest)
	if err != nil {
		return nil, err
	}
	result, err := replayed.Restore(ctx, replay.Plan{
		RestoreID: target.Epoch, UnarchivedBillionths: coverage.UnarchivedBillionths, Secret: []byte(rand.Text() + rand.Text()),
		Bound: options.Bound, EarliestShardEndUnixMs: coverage.GetEarliestShardEnd(), WithdrawnDigests: options.WithdrawnDigests,
		Caller: &statev1.Caller{Actor: configuration.Identity.GetPrincipal().String(), TimeUnixNs: time.Now().UnixNano()},
	})
	if err != nil {
		return nil, err
	}
	record := &statev1.ArchiveRecord{
		Epoch: target.Epoch, ParentEpoch: view.Epoch, DeploymentId: view.record.DeploymentId, LedgerId: view.record.LedgerId,
		ShardCount: view.record.ShardCount, DecisionGroupCount: view.record.DecisionGroupCount,
		Settings: makeSettings(0, view.getLayout(), listLocationNames(target.Locations)),
	}
	if record.Restore, err = describeLostCluster(ctx, view, result.LostPlacement); err != nil {
		return nil, err
	}
	record.Restore.Manifest = configuration.Identity.GetManifest().EncodeGzip()
	if options.RehearsalLocation != "" {
		record.LedgerId, record.Restore.RequiresNaming = uint64(identity.NewLedgerID()), true
	} else if len(options.LostLocations) > 0 {
		if err := checkNodesStopped(ctx, configuration, record.Restore.LostNodes); err != nil {
			return nil, err
		}
	}
	if err := writeSnapshots(ctx, target, result); err != nil {
		return nil, err
	}
	report := newReport(target, replayed, result.Summary)
	// The restored ledger may keep any one of these locations. A rehearsal reads its history from the archive.
	if options.RehearsalLocation == "" {
		roots, err := readSealedRoots(result.Stores)
		loss, copyErr := roots.checkHistory(ctx, target, newCopyCheck(append(slices.Clone(view.Locations), origin.location)))
		if err := cmp.Or(err, copyErr); err != nil {
			return nil, fmt.Errorf("copy the sealed history: %w", err)
		} else if loss != nil {
			report.HistoryLoss = loss.Error()
		}
	}
	return report, target.WriteRecord(ctx, record)
}

// describeLostCluster takes the nodes from lost, which is nil if the epoch of view was applied and never ran.
func describeLostCluster(ctx context.Context, view *epochView, lost *statev1.Placement) (*statev1.RestoredCluster, error) {
	cluster := &statev1.RestoredCluster{LostNodes: lost.GetNodes(), RequiresNaming: lost.GetRequiresNaming()}
	if settings := lost.GetArchive(); settings != nil {
		cluster.MaxUnarchivedBillionths = &settings.MaxUnarchivedBillionths
	}
	if earlier := view.record.Restore; lost == nil && earlier != nil {
		cluster.RequiresNaming, cluster.MaxUnarchivedBillionths = earlier.RequiresNaming, earlier.MaxUnarchivedBillionths
		for _, location := range view.Locations {
			_, firstNodes, err := ListAppliedNodes(ctx, repository.Repository{Store: location.Store, Key: view.Key}, getWitnessID(view.Epoch))
			if err != nil {
				return nil, err
			} else if len(firstNodes) > 0 {
				cluster.LostNodes = firstNodes
			}
		}
		cluster.LostNodes = AppendRemovedNodes(cluster.LostNodes, earlier.LostNodes)
	}
	return cluster, nil
}

func writeSnapshots(ctx context.Context, target archive.Archive, result *replay.Result) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(runtime.GOMAXPROCS(0))
	for id, store := range result.Stores {
		writes.Go(func() error {
			snapshot := &statev1.ArchiveSnapshot{
				Group: &statev1.GroupBackup{GroupId: uint32(id)}, Index: archive.ImportedIndex, TimeUnixMs: time.Now().UnixMilli(),
				CoveredVersions: result.LatestVersions[id],
			}
			_, err := target.WriteSnapshot(ctx, snapshot, nil, func(addPair repository.AddPairFunc) error { return repository.CopyPairs(store, addPair) })
			return err
		})
	}
	return writes.Wait()
}
