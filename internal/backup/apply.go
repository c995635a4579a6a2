package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// preparedRestore is what a node imports.
type preparedRestore struct {
	ledger.RestoredState
	layout    sharding.Layout
	lostNodes []*pomonav1.LedgerNode
	// witnesses have applied it, and have recorded that in repositories.
	witnesses    []string
	repositories []repository.Repository
	// fenceOthers precedes the first change of the node.
	fenceOthers func() error
}

// Apply creates a node's replicas from the newest prepared restore, and returns its ID. It takes the place of
// [ledger.Init], and may be repeated after an interruption. It refuses a restore that the node has applied before, unless
// the ledger has never served, because that would roll the ledger back.
func (origin *Origin) Apply(ctx context.Context, configuration *config.Config) (restoreID string, err error) {
	if err := configuration.CheckRole(identity.RoleLedger); err != nil {
		return "", err
	}
	findRestore := origin.findPreparedEpoch
	if !origin.HasArchive() {
		findRestore = origin.findPreparedIndex
	}
	prepared, err := findRestore(ctx, configuration)
	if err != nil {
		return "", err
	}
	settings := configuration.Ledger
	if layout := prepared.layout; layout.ShardCount != settings.ShardCount || layout.GetFirstGroupCount() != settings.DecisionGroupCount {
		return "", fmt.Errorf("ledger.shard_count is %d and ledger.decision_group_count is %d, expected the lost ledger's %d and %d",
			settings.ShardCount, settings.DecisionGroupCount, layout.ShardCount, layout.GetFirstGroupCount())
	}
	prepared.AddedGroupCount = prepared.layout.AddedGroupCount
	if settings, err = selectRestoredNodes(settings, prepared.lostNodes); err != nil {
		return "", err
	}
	configuration.Ledger, settings.RestoreID = settings, prepared.RestoreID
	witness := formatWitness(settings)
	if err := checkRestoreUnused(configuration, prepared.witnesses, witness); err != nil {
		return "", err
	}
	if err := prepared.fenceOthers(); err != nil {
		return "", err
	}
	// The data directory names its restore, so any replicas in it are from a call that was interrupted at its end.
	if err := ledger.ImportReplicas(configuration, &prepared.RestoredState); err != nil && !errors.Is(err, storage.ErrAlreadyInitialized) {
		return "", err
	}
	var firstNodes []*pomonav1.LedgerNode
	for _, node := range settings.ListInitialNodes() {
		firstNodes = append(firstNodes, &pomonav1.LedgerNode{Id: node.ID, Address: node.Address, Zone: node.Zone, State: placement.Active})
	}
	for _, target := range prepared.repositories {
		if err := target.MarkApplied(ctx, getWitnessID(prepared.RestoreID), witness, firstNodes...); err != nil {
			return "", fmt.Errorf("the restore was not recorded beside its data, which must be writable: repeat the command: %w", err)
		}
	}
	return prepared.RestoreID, nil
}

// findPreparedEpoch returns the newest epoch, and adopts its manifest. It fails unless that epoch follows the last one that
// can have served.
func (origin *Origin) findPreparedEpoch(ctx context.Context, configuration *config.Config) (*preparedRestore, error) {
	view, err := origin.findEpoch(ctx, (*epochView).selectNewest)
	if err != nil {
		return nil, err
	}
	record, served := view.record, view.selectServed()
	if err := checkDeploymentID(record.DeploymentId, configuration); err != nil {
		return nil, err
	}
	if record.Restore == nil || view.isFenced[record.Epoch] || served != nil && served.Epoch != record.Epoch && served.Epoch != record.ParentEpoch {
		return nil, fmt.Errorf("%s has no prepared restore that follows its latest ledger, and an earlier one would roll the ledger back. %s",
			origin.location.Name, repeatedApplyAdvice)
	}
	// A rehearsal archives nothing.
	if !ledgeridentity.IsRehearsal(record.Epoch) {
		if err := installKey(configuration, view.Key); err != nil {
			return nil, fmt.Errorf("ledger.archive.key_file: %w", err)
		} else if err := origin.checkConfiguredLocations(ctx, configuration, view); err != nil {
			return nil, err
		}
	}
	if err := AdoptGzipManifest(configuration, record.GetRestore().GetManifest()); err != nil {
		return nil, fmt.Errorf("the manifest of restore %s: %w", record.Epoch, err)
	}
	namesByGroup, err := view.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	prepared := &preparedRestore{layout: view.getLayout(), lostNodes: record.GetRestore().GetLostNodes(), witnesses: view.witnesses[record.Epoch]}
	prepared.RestoreID, prepared.LedgerID, prepared.RequiresNaming = record.Epoch, record.LedgerId, record.GetRestore().GetRequiresNaming()
	prepared.MaxUnarchivedBillionths = record.Restore.MaxUnarchivedBillionths
	prepared.ImportGroup = func(id sharding.GroupID, writePairs func([]replication.Pair) error) error {
		names := namesByGroup[uint32(id)]
		if len(names) == 0 || names[len(names)-1].Index != archive.ImportedIndex {
			return errors.Join(append(view.listFailures(), fmt.Errorf("restore %s has no snapshot of %s", record.Epoch, id))...)
		}
		snapshot, err := view.ReadSnapshot(ctx, names[len(names)-1])
		if err != nil {
			return err
		}
		return importChunks(snapshot.Group.GetChunks(), func(chunk *statev1.ChunkReference) ([]*statev1.KeyValuePair, error) {
			return view.ReadChunk(ctx, uint32(id), chunk)
		}, writePairs)
	}
	for _, location := range view.Locations {
		prepared.repositories = append(prepared.repositories, repository.Repository{Store: location.Store, Key: view.Key})
	}
	// Two concurrent calls of Prepare can both have finished without a fence for the other.
	prepared.fenceOthers = func() (err error) {
		for _, epoch := range view.listEpochs() {
			if epoch > record.ParentEpoch && epoch != record.Epoch && !view.isFenced[epoch] {
				for _, location := range view.Locations {
					err = cmp.Or(err, location.WriteFence(ctx, epoch))
				}
			}
		}
		return err
	}
	return prepared, nil
}

// installKey writes the archive's key to the node's key file if that is missing, as after a loss that only a backup has survived.
func installKey(configuration *config.Config, key *repository.Key) error {
	if configuration.Ledger.Archive == nil || configuration.Ledger.Archive.KeyPath == "" {
		return nil
	}
	path := configuration.Ledger.Archive.KeyPath
	if !config.IsMissingFile(path) {
		stored, err := config.ParseFile(path, repository.MaxKeyBytes, repository.ParseKey)
		if err == nil && !bytes.Equal(stored.FormatFile(), key.FormatFile()) {
			err = fmt.Errorf("%s is not the archive's key: move it away, and this command writes the right one", path)
		}
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return config.ReplaceFiles([]string{path}, 0o600, func(_ string, file *os.File) error {
		_, err := file.Write(key.FormatFile())
		// The service must read what root writes.
		if info, statErr := os.Stat(configuration.Server.DataDirectory); statErr == nil && os.Geteuid() == 0 {
			owner := info.Sys().(*syscall.Stat_t)
			err = errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)))
		}
		return err
	})
}

// checkConfiguredLocations fails unless the ledger that view starts can archive to the locations of configuration. Each
// of them that the restore was written to must also record that it is applied.
func (origin *Origin) checkConfiguredLocations(ctx context.Context, configuration *config.Config, view *epochView) error {
	record := view.record
	key, keyErr := archiver.LoadKey(configuration)
	names := ledger.ListArchiveLocations(configuration)
	if keyErr != nil {
		return keyErr
	}
	// The next restore finds the ledger's own records only through a location that both list.
	if !slices.ContainsFunc(names, func(name string) bool { return origin.isListed(record, normalizeLocation(name)) }) {
		return fmt.Errorf("ledger.archive.locations is %q, expected it to include a location that has the restore, such as %s",
			names, origin.resolveLocation(record.Settings.Locations[0].Name))
	}
	for _, name := range names {
		var control archive.Control
		store, err := origin.openStore(normalizeLocation(name))
		if err == nil {
			control, err = archive.Location{Name: name, Store: store}.ReadControl(ctx, key)
		}
		for _, stored := range control.Records {
			err = cmp.Or(err, checkOwner("archive location "+name, stored.LedgerId, record.LedgerId))
		}
		for failedName, failure := range view.failures {
			if origin.resolveLocation(failedName) == normalizeLocation(name) {
				err = cmp.Or(err, failure)
			}
		}
		if err != nil {
			return fmt.Errorf("%w\nThe restored ledger needs every one of ledger.archive.locations: repair that one, or remove it from the list", err)
		}
	}
	return nil
}

// findPreparedIndex returns the restore that package frozen has prepared from a backup of version 2 or 3, and adopts its
// manifest. It must be the repository's newest index.
func (origin *Origin) findPreparedIndex(ctx context.Context, configuration *config.Config) (*preparedRestore, error) {
	ids, listErr := origin.ListIDs(ctx)
	witnessesByID, err := origin.ListApplied(ctx)
	if err := errors.Join(listErr, err); err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("%s has no archive and no backup: check that it is mounted", origin.location.Name)
	}
	index, err := origin.ReadIndex(ctx, ids[len(ids)-1])
	if err != nil {
		return nil, err
	}
	if index.GetSourceId() == "" {
		return nil, fmt.Errorf("the newest entry of %s is no prepared restore, and an earlier one would roll the ledger back. %s",
			origin.location.Name, repeatedApplyAdvice)
	}
	if err := checkNeverArchived(ctx, configuration); err != nil {
		return nil, err
	}
	// A restore that has a manifest was checked for a missing one when it was prepared.
	if err := (Snapshot{origin.Repository, index}).AdoptManifest(ctx, configuration, len(index.Manifest) > 0); err != nil {
		return nil, err
	}
	prepared := &preparedRestore{
		layout: GetLayout(index), lostNodes: index.LostNodes, witnesses: witnessesByID[index.Id],
		repositories: []repository.Repository{origin.Repository}, fenceOthers: func() error { return nil },
	}
	prepared.RestoreID = index.Id
	prepared.ImportGroup = func(id sharding.GroupID, writePairs func([]replication.Pair) error) error {
		position := slices.IndexFunc(index.Groups, func(group *statev1.GroupBackup) bool { return group.GroupId == uint32(id) })
		return importChunks(index.Groups[position].Chunks, func(chunk *statev1.ChunkReference) ([]*statev1.KeyValuePair, error) {
			return origin.ReadChunk(ctx, chunk)
		}, writePairs)
	}
	return prepared, nil
}

// checkNeverArchived refuses a backup of version 2 or 3 if the node's archive has the ledger's later history.
func checkNeverArchived(ctx context.Context, configuration *config.Config) error {
	record, err := ledger.FindNewestRecord(ctx, configuration)
	if record != nil {
		return fmt.Errorf("ledger.archive.locations has a later history of this ledger than any backup of version 2 or 3: "+
			"restore from there, with 'pomona restore prepare --config %s'. Only if that finds a group without a snapshot, because "+
			"the ledger was lost during its upgrade, name empty locations instead and repeat this command", configuration.Path)
	}
	return err
}

// importChunks joins chunks into batches, because each call of writePairs syncs the disk.
func importChunks(chunks []*statev1.ChunkReference, readChunk repository.ChunkReader, writePairs func([]replication.Pair) error) error {
	const minBatchBytes = 16 << 20
	var batch []replication.Pair
	var batchBytes uint64
	for position, chunk := range chunks {
		pairs, err := readChunk(chunk)
		if err != nil {
			return err
		}
		for _, pair := range pairs {
			batch = append(batch, replication.Pair{Key: pair.Key, Value: pair.Value})
		}
		if batchBytes += chunk.SizeBytes; batchBytes >= minBatchBytes || position == len(chunks)-1 {
			if err := writePairs(batch); err != nil {
				return err
			}
			batch, batchBytes = nil, 0
		}
	}
	return nil
}
