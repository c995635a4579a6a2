package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// A restore has a pinned version only if the log has its release and its pin, and a snapshot or an object has its weights.
// A release with an evaluation or statistics report pins its version, and waits for neither, so that no round is slower.
// Instead these answers wait for both:
//
//   - that of a PinModel command that pins;
//   - that of a query by which a researcher reads a study's results, unless no location works.

var (
	pinNumber            = getFieldNumber(&statev1.DecisionCommand{}, "pin_model")
	pinStudyNumber       = getFieldNumber(&statev1.PinModel{}, "study")
	pinnedNumber         = getFieldNumber(&statev1.PinModel{}, "pinned")
	getModelNumber       = getFieldNumber(&statev1.DecisionQuery{}, "get_model")
	includesReportNumber = getFieldNumber(&pomonav1.GetModelRequest{}, "include_evaluation_report")

	// studyNumbersByQuery has the field that names the study in each query that can show a result.
	studyNumbersByQuery = map[protowire.Number]protowire.Number{
		getModelNumber: getFieldNumber(&pomonav1.GetModelRequest{}, "study"),
		getFieldNumber(&statev1.DecisionQuery{}, "list_models"):        getFieldNumber(&pomonav1.ListModelsRequest{}, "study"),
		getFieldNumber(&statev1.DecisionQuery{}, "list_attempts"):      getFieldNumber(&pomonav1.ListAttemptsRequest{}, "study"),
		getFieldNumber(&statev1.DecisionQuery{}, "get_release_record"): getFieldNumber(&pomonav1.GetReceiptRequest{}, "study"),
	}
)

// findPinnedStudy returns the study of a marshalled command that pins a version, or "".
func findPinnedStudy(id sharding.GroupID, command []byte) string {
	if id.GetKind() != pomonav1.GroupKind_GROUP_KIND_DECISION {
		return ""
	} else if pin := findField(command, pinNumber); findField(pin, pinnedNumber) != nil {
		return string(findField(pin, pinStudyNumber))
	}
	return ""
}

// findResultStudy returns the study whose results a marshalled query reads, or "". The queries of rounds read none.
func findResultStudy(id sharding.GroupID, query []byte) string {
	for id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION && len(query) > 0 {
		number, request, remaining := splitField(query)
		if studyNumber, found := studyNumbersByQuery[number]; found && (number != getModelNumber || findField(request, includesReportNumber) != nil) {
			return string(findField(request, studyNumber))
		}
		query = remaining
	}
	return ""
}

// pinnedState is what a node knows of a decision group's archived versions. It stays true when the leader changes.
type pinnedState struct {
	// writeSlot admits one writer at a time, and guards stored.
	writeSlot chan struct{}
	// stored may lack what was written after it was read.
	stored archive.PinnedModels
	// restorableVersions has, by study, a version up to which a restore has every release that pinned its version.
	// group.mutex guards it.
	restorableVersions map[string]uint64
}

// writePinnedModels is the work of a decision group's leader. It covers the results that nobody reads.
func (archiver *Archiver) writePinnedModels(ctx context.Context, group *group) {
	for delay := archive.FlushInterval; sleep(ctx, delay, nil); {
		delay = archive.FlushInterval
		for _, latest := range archiver.listLatestModels(group.id) {
			err := archiver.writePinnedVersions(ctx, group, latest.Study)
			if errors.Is(err, errNoLocation) || errors.Is(err, errNoSnapshot) || ctx.Err() != nil {
				break
			} else if err != nil {
				archiver.logger.Warn("a pinned model was not archived", "group", group.id, "error", flattenError(err))
				delay = modelRetryDelay
			}
		}
	}
}

// errNoSnapshot ends when the group's due snapshot, which has every pinned version, is complete.
var errNoSnapshot = errors.New("the decision group has no readable snapshot yet")

// writePinnedVersions writes each pinned version of study that is neither in both kept snapshots nor in an object.
func (archiver *Archiver) writePinnedVersions(ctx context.Context, group *group, study string) error {
	pinned := &group.pinned
	select {
	case pinned.writeSlot <- struct{}{}:
		defer func() { <-pinned.writeSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	versions, err := archiver.listPinnedVersions(group, study, pinned.stored.CoveredVersions[study])
	isStored := func(version uint64) bool { return pinned.stored.HasVersion(study, version) }
	if versions = slices.DeleteFunc(versions, isStored); len(versions) == 0 {
		return err
	}
	locations, working := archiver.listWorkingLocations()
	if len(locations) == 0 {
		return errNoLocation
	}
	// As for a segment, nobody waits for a degraded location while another one succeeds.
	if timely, timelyPart, degraded := archiver.splitDegradedLocations(locations, working); len(timely) > 0 && len(degraded) > 0 {
		if err := archiver.storePinnedVersions(ctx, group, study, versions, timely, timelyPart); err == nil {
			archiver.mutex.Lock()
			defer archiver.mutex.Unlock()
			for _, location := range degraded {
				location.state.RecordMiss(time.Now())
			}
			return nil
		}
	}
	return archiver.storePinnedVersions(ctx, group, study, versions, locations, working)
}

// splitDegradedLocations divides a result of listWorkingLocations.
func (archiver *Archiver) splitDegradedLocations(
	locations []*location, working archive.Archive,
) (timely []*location, timelyPart archive.Archive, degraded []*location) {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	timelyPart = archiver.epoch
	for index, location := range locations {
		if location.state.IsDegraded() {
			degraded = append(degraded, location)
		} else {
			timely, timelyPart.Locations = append(timely, location), append(timelyPart.Locations, working.Locations[index])
		}
	}
	return timely, timelyPart, degraded
}

// storePinnedVersions writes those of versions that working lacks. The caller holds the group's writeSlot.
func (archiver *Archiver) storePinnedVersions(
	ctx context.Context, group *group, study string, versions []uint64, locations []*location, working archive.Archive,
) error {
	stored, err := working.ReadPinnedModels(ctx, uint32(group.id))
	if errors.Is(err, fs.ErrNotExist) {
		return errNoSnapshot
	} else if err != nil {
		return err
	}
	// An object that another node has written counts only if it has preceded every fence.
	if err := archiver.checkLocations(ctx, locations, working); err != nil {
		return err
	}
	group.pinned.stored = stored
	var failure error
	for _, version := range versions {
		if stored.HasVersion(study, version) {
			continue
		}
		// An unpin may delete the version meanwhile.
		if _, err := archiver.writeModel(ctx, group.id, locations, working, study, &version); err != nil && !isModelDeleted(err) {
			failure = fmt.Errorf("version %d of study %q: %w", version, study, err)
		}
	}
	return failure
}

// listPinnedVersions returns the study's pinned versions after afterVersion, newest first.
func (archiver *Archiver) listPinnedVersions(group *group, study string, afterVersion uint64) (versions []uint64, err error) {
	err = archiver.readDecisions(group.id, func(decisions *decision.Group) { versions = decisions.ListPinnedVersions(study, afterVersion) })
	return versions, err
}

// waitForPinnedVersions returns once the archive has the weights of each version of study that is pinned now.
func (archiver *Archiver) waitForPinnedVersions(ctx context.Context, group *group, study string) error {
	for delay := retryInterval; ; delay = min(2*delay, failureDelay) {
		err := archiver.writePinnedVersions(ctx, group, study)
		if err == nil {
			return nil
		} else if outage := archiver.outage.Load(); outage != nil {
			return *outage
		} else if !sleep(ctx, delay, nil) {
			return fmt.Errorf("the pinned versions of study %q are not archived yet: %w", study, flattenError(err))
		}
	}
}

func (archiver *Archiver) isRequired(group *group) bool {
	archiver.lockGate(group)
	defer group.mutex.Unlock()
	return archiver.isRequiredLocked(group)
}

// waitFunc returns once a result may leave the node, or else why it may not.
type waitFunc func(ctx context.Context) error

// delayResult returns a function that passes a result on to done after the wait that selectWait returns, if any.
// Neither that function nor selectWait blocks.
func delayResult(done func([]byte, error), selectWait func() waitFunc) func([]byte, error) {
	return func(result []byte, err error) {
		var wait waitFunc
		if err == nil {
			wait = selectWait()
		}
		if wait == nil {
			done(result, err)
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), maxWaitDuration)
			defer cancel()
			if err := wait(ctx); err != nil {
				done(nil, err)
			} else {
				done(result, nil)
			}
		}()
	}
}

// delayPinResult returns the function that receives the result of a pin once its entry is archived.
func (archiver *Archiver) delayPinResult(group *group, study string, done func([]byte, error)) func([]byte, error) {
	return delayResult(done, func() waitFunc {
		if !archiver.isRequired(group) {
			return nil
		}
		return func(ctx context.Context) error {
			if err := archiver.waitForPinnedVersions(ctx, group, study); err != nil {
				return newUnavailableError(err)
			}
			return nil
		}
	})
}

// delayStudyResult returns the function that receives the result of a query of study.
func (archiver *Archiver) delayStudyResult(group *group, study string, done func([]byte, error)) func([]byte, error) {
	return delayResult(done, func() waitFunc {
		group.mutex.Lock()
		restorableVersion := group.pinned.restorableVersions[study]
		group.mutex.Unlock()
		// This follows the query, so it lists every result that the answer can show.
		switch versions, err := archiver.listPinnedVersions(group, study, restorableVersion); {
		case err != nil:
			return func(context.Context) error { return err }
		case len(versions) == 0 || !archiver.isRequired(group):
			return nil
		default:
			return func(ctx context.Context) error { return archiver.waitForResults(ctx, group, study, versions[0]) }
		}
	})
}

// waitForResults returns once a restore would have the study's results up to version, which the replica has applied.
func (archiver *Archiver) waitForResults(ctx context.Context, group *group, study string, version uint64) error {
	index, _, err := archiver.host.ReadAppliedPosition(ctx, uint32(group.id))
	if err != nil {
		return err
	}
	if _, err = waitForResult(ctx, func(done func([]byte, error)) {
		archiver.lockGate(group)
		archiver.deliverAndUnlock(group, index, heldResult{done: done})
	}); err == nil {
		err = archiver.waitForPinnedVersions(ctx, group, study)
	}
	if err == nil {
		group.mutex.Lock()
		defer group.mutex.Unlock()
		group.pinned.restorableVersions[study] = max(group.pinned.restorableVersions[study], version)
	} else if archiver.outage.Load() == nil {
		return fmt.Errorf("version %d of study %q is shown once it is archived: %w", version, study, err)
	}
	// Reads continue while no location works.
	return nil
}
