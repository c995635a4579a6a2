package archiver

import (
	"cmp"
	"context"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	// modelInterval separates two archived models of a running study. A restore loses that much of its training, and no charge.
	// Every model of every round would be most of the archive's bytes and CPU time.
	modelInterval = time.Minute
	// modelRetryDelay follows a failed write.
	modelRetryDelay = modelInterval / 10
)

// writtenModel is the newest version of a study that has an object.
type writtenModel struct {
	version   uint64
	writeTime time.Time
}

// modelWriter is one leader's knowledge of its decision group's archived models. A new leader starts from the archive's
// listings, so it rewrites nothing.
type modelWriter struct {
	*Archiver
	id             sharding.GroupID
	writtenByStudy map[string]writtenModel
}

// writeModels is the work of a decision group's leader.
func (archiver *Archiver) writeModels(ctx context.Context, id sharding.GroupID) {
	writer := &modelWriter{Archiver: archiver, id: id, writtenByStudy: map[string]writtenModel{}}
	for sleep(ctx, archive.FlushInterval, nil) {
		writer.writeLatestModels(ctx, archiver.listLatestModels(id))
	}
}

// listLatestModels returns nothing if the replica has stopped.
func (archiver *Archiver) listLatestModels(id sharding.GroupID) (models []decision.LatestModel) {
	_ = archiver.readDecisions(id, func(group *decision.Group) { models = group.ListLatestModels() })
	return models
}

// isModelDue reports whether a study's latest version, which follows written, must be archived now. A restore continues from a
// pinned version, whose own object lacks the optimizer state, so neither that nor the last model of a study waits for modelInterval.
func isModelDue(latest decision.LatestModel, isPinned bool, written writtenModel) bool {
	return isPinned || !latest.IsRunning || time.Since(written.writeTime) >= modelInterval
}

// writeLatestModels archives each of models that is due.
func (writer *modelWriter) writeLatestModels(ctx context.Context, models []decision.LatestModel) {
	for _, latest := range models {
		// The log has version 0.
		written, isKnown := writer.writtenByStudy[latest.Study]
		if latest.Version == written.version {
			continue
		}
		// The error is that of a stopped replica.
		pinnedVersions, _ := writer.listPinnedVersions(writer.groups[writer.id], latest.Study, latest.Version-1)
		if !isModelDue(latest, len(pinnedVersions) > 0, written) {
			continue
		}
		locations, working := writer.listWorkingLocations()
		if len(working.Locations) == 0 || ctx.Err() != nil {
			return
		}
		if !isKnown {
			if versions, err := working.ListModelVersions(ctx, latest.Study); err == nil && len(versions) > 0 && versions[0] == latest.Version {
				writer.writtenByStudy[latest.Study] = writtenModel{version: latest.Version}
				continue
			}
		}
		if version, err := writer.writeModel(ctx, writer.id, locations, working, latest.Study, nil); err == nil {
			writer.writtenByStudy[latest.Study] = writtenModel{version, time.Now()}
		} else if !isModelDeleted(err) && ctx.Err() == nil {
			writer.logger.Warn("a model was not archived", "study", latest.Study, "error", flattenError(err))
			writer.writtenByStudy[latest.Study] = writtenModel{written.version, time.Now().Add(modelRetryDelay - modelInterval)}
		}
	}
}

// writeModel writes pinnedVersion, or the latest version if it is nil, and returns the version's number.
func (archiver *Archiver) writeModel(
	ctx context.Context, id sharding.GroupID, locations []*location, working archive.Archive, study string, pinnedVersion *uint64,
) (version uint64, err error) {
	parts := working.NewModelWriter(pinnedVersion != nil)
	withGroup := func(read func(*decision.Group)) error { return archiver.readDecisions(id, read) }
	err = decision.ReadModel(study, pinnedVersion, withGroup, func(part *statev1.ArchivedModel, isLast bool) error {
		version = part.Metadata.Version
		return parts.WritePart(ctx, part, isLast)
	})
	return version, cmp.Or(err, archiver.checkLocations(ctx, locations, working))
}

// isModelDeleted reports whether a release or an unpin has deleted a part of the version that writeModel was reading.
func isModelDeleted(err error) bool {
	reason := apierror.GetDetail(err).GetReason()
	return reason == apierror.Unavailable || reason == apierror.NotFound
}

func (archiver *Archiver) readDecisions(id sharding.GroupID, read func(*decision.Group)) error {
	return archiver.host.ReadLocal(uint32(id), func(machine statestore.StateMachine) { read(versioned.Unwrap(machine).(*decision.Group)) })
}
