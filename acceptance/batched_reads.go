package main

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	// batchedSource is the BudgetRead.Node and ModelRead.Source of the calls that the Go library batches.
	batchedSource = "batched"
	// batchedReaderCount readers start every 100 ms. That exceeds 40 calls a second for each
	// group, below which the library sends a call at once.
	batchedReaderCount = 32
)

// sendBatchedReads makes concurrent calls on one client, which sends them as BatchReads. Each reader
// gets the latest version's metadata, and then a budget or attempts that must reflect that version.
func (run *run) sendBatchedReads(ctx context.Context) {
	random, studyNames := run.newRandom(batchedSource), slices.Sorted(maps.Keys(run.record.Studies))
	var readers sync.WaitGroup
	defer readers.Wait()
	for sleepFor(ctx, 100*time.Millisecond) {
		for index := range batchedReaderCount {
			patient, study, delay := run.drawPatient(random), drawElement(random, studyNames), drawDuration(random, 0, 50*time.Millisecond)
			readers.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
				defer cancel()
				sleepFor(ctx, delay)
				version, err := run.readLatestMetadata(ctx, study)
				if !run.recordError(err) && version > 0 && index%4 == 0 {
					run.recordError(run.readReleasedRound(ctx, study, version))
				}
				if read, err := run.readBudget(ctx, run.operator, batchedSource, patient); !run.recordError(err) {
					appendLocked(run, &run.record.BudgetReads, read)
				}
			})
		}
	}
}

func (run *run) readLatestMetadata(ctx context.Context, study string) (version uint64, err error) {
	start := run.getTime()
	response, err := run.operator.GetModel(ctx, &pomonav1.GetModelRequest{Study: study, MetadataOnly: true})
	if err != nil {
		return 0, err
	}
	appendLocked(
		run,
		&run.metadataReads,
		ModelRead{
			Interval{start, run.getTime()},
			batchedSource,
			study,
			response.Model.Version,
			true,
			hex.EncodeToString(response.Model.Sha256),
		},
	)
	return response.Model.Version, nil
}

// readReleasedRound requires a released attempt for version, which has already been read.
func (run *run) readReleasedRound(ctx context.Context, study string, version uint64) error {
	reads, err := run.listAttempts(ctx, study, version)
	if err == nil && !slices.ContainsFunc(reads, func(read AttemptRead) bool {
		return read.ID.Study == study && read.ID.Round == version && read.State == stateReleased
	}) {
		run.reportIncident("version %d of %s was readable, and a later ListAttempts has no released attempt for it: %+v",
			version, study, reads)
	}
	appendLocked(run, &run.record.AttemptReads, reads...)
	return err
}

// recordMetadataReads replaces each file's hash with that of its weights, so that checkGate judges
// metadataReads like downloads. A file that was never downloaded gets an empty hash, which fails.
func (run *run) recordMetadataReads() {
	for _, read := range run.metadataReads {
		read.SHA256 = run.weightHashes[read.SHA256]
		appendLocked(run, &run.record.ModelReads, read)
	}
}
