package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

var modelPattern = regexp.MustCompile(`^[0-9a-f]{32}\.\d{19}(\.\d{4})?$`)

// getModels has the versions that were the latest when they were written, with their optimizer state.
func (archive Archive) getModels() collection { return archive.getCollection("models", modelPattern) }

// getPinnedModels has the pinned versions that a kept snapshot lacks.
func (archive Archive) getPinnedModels() collection {
	return archive.getCollection("pinned", modelPattern)
}

// formatModelPrefix keeps a study's name, which a researcher chooses, out of paths.
func formatModelPrefix(study string) string {
	hash := sha256.Sum256([]byte(study))
	return fmt.Sprintf("%x.", hash[:16])
}

func formatModelName(study string, version uint64) string {
	return fmt.Sprintf("%s%019d", formatModelPrefix(study), version)
}

func formatPartName(modelName string, partIndex uint32) string {
	return fmt.Sprintf("%s.%04d", modelName, partIndex)
}

// parseModelName takes a base name that matches modelPattern. prefix is the result of formatModelPrefix.
func parseModelName(name string) (prefix string, version uint64, isPart bool) {
	fields := strings.Split(name, ".")
	version, _ = strconv.ParseUint(fields[1], 10, 64)
	return fields[0] + ".", version, len(fields) > 2
}

// ModelWriter writes one version to every location, in parts, so that neither it nor a location holds a large model at once.
// The version exists once its last part does, whose name has no part index.
type ModelWriter struct {
	archive   Archive
	models    collection
	partCount uint32
}

// NewModelWriter returns the writer of a study's latest version or, if isPinned, of one that pruning keeps until every kept
// snapshot has it.
func (archive Archive) NewModelWriter(isPinned bool) *ModelWriter {
	archive.Key = archive.Key.WithoutCompression()
	if isPinned {
		return &ModelWriter{archive: archive, models: archive.getPinnedModels()}
	}
	return &ModelWriter{archive: archive, models: archive.getModels()}
}

// WritePart sets part_count of the last part. It leaves out each location that has failed, and fails only if none remains.
// A backfill completes the others.
func (writer *ModelWriter) WritePart(ctx context.Context, part *statev1.ArchivedModel, isLast bool) error {
	name := writer.models.formatName(formatModelName(part.Study, part.Metadata.GetVersion()))
	if isLast {
		part.PartCount = writer.partCount
	} else {
		name = formatPartName(name, writer.partCount)
		writer.partCount++
	}
	object, err := writer.archive.sealMessage(name, part)
	if err != nil {
		return err
	}
	locations := writer.archive.Locations
	errs := runOnEach(locations, func(location Location) error { return location.Store.PutObject(ctx, name, object) })
	if !slices.Contains(errs, nil) {
		return errors.Join(errs...)
	}
	writer.archive.Locations = nil
	for index, location := range locations {
		if errs[index] == nil {
			writer.archive.Locations = append(writer.archive.Locations, location)
		}
	}
	return nil
}

// PinnedModels tells which pinned versions of a decision group a restore can read, from either of the kept snapshots.
type PinnedModels struct {
	// CoveredVersions is that of the oldest kept snapshot.
	CoveredVersions map[string]uint64
	// names is sorted.
	names []string
}

// HasVersion reports whether a snapshot or an object has the version.
func (models PinnedModels) HasVersion(study string, version uint64) bool {
	_, isStored := slices.BinarySearch(models.names, formatModelName(study, version))
	return isStored || version <= models.CoveredVersions[study]
}

// ReadPinnedModels fails with [fs.ErrNotExist] if the group has no readable snapshot.
func (archive Archive) ReadPinnedModels(ctx context.Context, groupID uint32) (models PinnedModels, err error) {
	// The objects are listed first, so the snapshots cover any that was pruned before the listing.
	if models.names, err = archive.listNames(ctx, archive.getPinnedModels()); err != nil {
		return models, err
	}
	namesByGroup, err := archive.ListSnapshots(ctx)
	if err != nil {
		return models, err
	}
	names := namesByGroup[groupID]
	for _, name := range slices.Backward(names[:min(len(names), keptSnapshotCount)]) {
		if snapshot, err := archive.ReadSnapshot(ctx, name); !repository.IsDamage(err) {
			models.CoveredVersions = snapshot.CoveredVersions
			return models, err
		}
	}
	return models, fmt.Errorf("a snapshot of group %d: %w", groupID, fs.ErrNotExist)
}

// ListModelVersions returns the versions of a study that were written as its latest, newest first.
func (archive Archive) ListModelVersions(ctx context.Context, study string) (versions []uint64, err error) {
	names, err := archive.listNames(ctx, archive.getModels())
	studyPrefix := formatModelPrefix(study)
	for _, name := range slices.Backward(names) {
		if prefix, version, isPart := parseModelName(name); prefix == studyPrefix && !isPart {
			versions = append(versions, version)
		}
	}
	return versions, err
}

// ModelReader reads the models that existed before it was created. It is safe for concurrent use.
type ModelReader struct{ latest, pinned collectionReader }

// NewModelReader returns a reader that lists each location once for all the versions that it lacks.
func (archive Archive) NewModelReader() ModelReader {
	return ModelReader{archive.newReader(archive.getModels()), archive.newReader(archive.getPinnedModels())}
}

// ReadModel is [ModelReader.ReadModel] for one version.
func (archive Archive) ReadModel(ctx context.Context, study string, version uint64) (*statev1.ArchivedModel, error) {
	return archive.NewModelReader().ReadModel(ctx, study, version)
}

// ReadModel joins any intact copies of a model's parts. Its release need not be in the archived log.
func (reader ModelReader) ReadModel(ctx context.Context, study string, version uint64) (*statev1.ArchivedModel, error) {
	baseName := formatModelName(study, version)
	model, latestErr := reader.latest.readModelParts(ctx, baseName)
	if latestErr == nil {
		return model, nil
	}
	model, err := reader.pinned.readModelParts(ctx, baseName)
	switch {
	case err == nil:
		return model, nil
	case errors.Is(err, errMissingPart):
		// Pruning deletes a pinned version only once the snapshots have it.
		err = fmt.Errorf("model %s %w: %s", reader.pinned.collection.formatName(baseName), repository.ErrCorrupt, err.Error())
	}
	if errors.Is(err, fs.ErrNotExist) || !repository.IsDamage(latestErr) {
		return nil, latestErr
	}
	return nil, err
}

var errMissingPart = errors.New("a part is missing")

func (reader collectionReader) readModelParts(ctx context.Context, baseName string) (*statev1.ArchivedModel, error) {
	model := &statev1.ArchivedModel{}
	if err := reader.readMessage(ctx, baseName, model); err != nil || model.PartCount == 0 {
		return model, err
	}
	weights, optimizerState := make([]byte, 0, model.Metadata.GetSizeBytes()), []byte(nil)
	for partIndex := range model.PartCount {
		part := &statev1.ArchivedModel{}
		if err := reader.readMessage(ctx, formatPartName(baseName, partIndex), part); errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", errMissingPart, err)
		} else if err != nil {
			return nil, err
		}
		weights, optimizerState = append(weights, part.Weights...), append(optimizerState, part.OptimizerState...)
	}
	model.Weights, model.OptimizerState = append(weights, model.Weights...), append(optimizerState, model.OptimizerState...)
	return model, nil
}
