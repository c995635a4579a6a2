package archiver

import (
	"cmp"
	"context"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// modelInterval separates two archived models of a running study. A restore loses that much of its training, and no charge.
// Every model of every round would be most of the archive's bytes and CPU time.
const modelInterval = time.Minute

// writtenModel is the newest version of a study that has an object.
type writtenModel struct {
	version   uint64
	writeTime time.Time
}

// writeModels is the work of a decision group's leader. A study that is not running gets its last model archived at once.
func (archiver *Archiver) writeModels(ctx context.Context, id sharding.GroupID) {
	writtenByStudy := map[string]writtenModel{}
	for sleep(ctx, archive.FlushInterval, nil) {
		var models []decision.LatestModel
		// A replica that has stopped has no models.
		_ = archiver.readDecisions(id, func(group *decision.Group) { models = group.ListLatestModels() })
		for _, latest := range models {
			// The log has version 0.
			written, isKnown := writtenByStudy[latest.Study]
			if latest.Version == written.version || latest.IsRunning && time.Since(written.writeTime) < modelInterval {
				continue
			}
			locations, working, _ := archiver.listWorkingLocations()
			if len(working.Locations) == 0 || ctx.Err() != nil {
				break
			}
			if !isKnown {
				if versions, err := working.ListModelVersions(ctx, latest.Study); err == nil && len(versions) > 0 && versions[0] == latest.Version {
					writtenByStudy[latest.Study] = writtenModel{version: latest.Version}
					continue
				}
			}
			model, err := decision.ReadLatestModel(latest.Study, func(read func(*decision.Group)) error { return archiver.readDecisions(id, read) })
			// A release has deleted a part of the version.
			isReplaced := apierror.GetDetail(err).GetReason() == apierror.Unavailable
			if err == nil {
				err = cmp.Or(working.WriteModel(ctx, model), archiver.checkLocations(ctx, locations, working))
			}
			if err == nil {
				writtenByStudy[latest.Study] = writtenModel{model.Metadata.Version, time.Now()}
			} else if !isReplaced && ctx.Err() == nil {
				archiver.logger.Warn("a model was not archived in every location", "study", latest.Study, "error", flattenError(err))
				// A running study tries again when a tenth of the interval has passed.
				writtenByStudy[latest.Study] = writtenModel{written.version, time.Now().Add(modelInterval/10 - modelInterval)}
			}
		}
	}
}

func (archiver *Archiver) readDecisions(id sharding.GroupID, read func(*decision.Group)) error {
	return archiver.host.ReadLocal(uint32(id), func(machine statestore.StateMachine) { read(versioned.Unwrap(machine).(*decision.Group)) })
}
