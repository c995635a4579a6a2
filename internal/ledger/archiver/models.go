package archiver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// modelInterval separates two archived models of a running study. A restore loses that much of its training, and no charge.
// Every model of every round would be most of the archive's bytes and CPU time.
const modelInterval = time.Minute

var errModelReplaced = errors.New("the model was replaced while it was being read")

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
			model, err := archiver.readModel(id, latest.Study)
			if err == nil {
				err = cmp.Or(working.WriteModel(ctx, model), archiver.checkLocations(ctx, locations, working))
			}
			if err == nil {
				writtenByStudy[latest.Study] = writtenModel{model.Metadata.Version, time.Now()}
			} else if !errors.Is(err, errModelReplaced) && ctx.Err() == nil {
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

func (archiver *Archiver) readModel(id sharding.GroupID, study string) (model *statev1.ArchivedModel, err error) {
	var weights, optimizerState *statev1.Blob
	if err := archiver.readDecisions(id, func(group *decision.Group) {
		model, weights, optimizerState = group.DescribeLatestModel(study)
		model = proto.CloneOf(model)
	}); err != nil {
		return nil, err
	}
	// The next release deletes the optimizer state.
	if model.OptimizerState, err = archiver.readBlob(id, optimizerState); err == nil {
		model.Weights, err = archiver.readBlob(id, weights)
	}
	return model, err
}

// readBlob lets commands be applied between its chunks.
func (archiver *Archiver) readBlob(id sharding.GroupID, blob *statev1.Blob) ([]byte, error) {
	value := make([]byte, 0, blob.GetSizeBytes())
	for uint64(len(value)) < blob.GetSizeBytes() {
		var chunk []byte
		if err := archiver.readDecisions(id, func(group *decision.Group) { chunk, _ = group.GetChunk(blob, uint64(len(value))) }); err != nil {
			return nil, err
		} else if len(chunk) == 0 {
			return nil, errModelReplaced
		}
		value = append(value, chunk...)
	}
	return value, nil
}
