package decision

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// steppedStudy releases real versions. Version 1 is whole.
type steppedStudy struct {
	*testGroup
	random   *rand.Rand
	versions []model.Version
	// omitsData stages values as the archive's log has them.
	omitsData bool
}

func newSteppedStudy(t *testing.T, parameterCount int) *steppedStudy {
	weights := testutil.Must(model.New([]model.Tensor{{Name: "w", Shape: []int{parameterCount}}}))
	study := &steppedStudy{testGroup: newStudyGroup(t, 100), random: rand.New(rand.NewPCG(1, 2))}
	study.versions = []model.Version{{Weights: weights, File: weights.EncodeSafetensors()}}
	study.mustApply(study.makeNextRelease(true))
	return study
}

func (study *steppedStudy) stageValue(value []byte) *statev1.Blob {
	blob, commands := SplitBlob(study.random.Uint64(), value)
	for _, command := range commands {
		command.GetStageChunk().Kind = statev1.BlobKind_BLOB_KIND_MODEL
		encoded := protocodec.MustMarshal(command)
		if study.omitsData {
			encoded, _ = OmitLargeValues(encoded)
		}
		study.Apply(encoded)
	}
	return blob
}

func (study *steppedStudy) makeNextRelease(isWhole bool) *statev1.ReleaseModel {
	last := study.versions[len(study.versions)-1]
	gradient := make([]float64, last.Weights.GetParameterCount())
	for index := range gradient {
		gradient[index] = study.random.NormFloat64() * float64(1+index/5000%3)
	}
	optimizer := model.Optimizer{Algorithm: model.SGD, LearningRate: 1, Momentum: 0.5}
	next := testutil.Must(optimizer.ComputeNextVersion(last, quantization.Sum{Gradient: gradient}, 1))
	study.versions = append(study.versions, next)
	hash, baseHash := sha256.Sum256(next.File), sha256.Sum256(last.File)
	release := &statev1.ReleaseModel{Attempt: study.commitRound(1), WeightsSha256: hash[:], OptimizerState: study.stageValue(next.OptimizerState)}
	if isWhole {
		release.Weights = study.stageValue(next.File)
	} else {
		release.Step, release.BaseSha256 = study.stageValue(next.Step), baseHash[:]
	}
	return release
}

func (study *steppedStudy) readRange(version uint64, start, end int) []byte {
	result := study.query(&pomonav1.GetModelRequest{Study: testStudy, Version: &version})
	if result.Error != nil {
		study.t.Fatalf("version %d: %v", version, result.Error)
	}
	if result.Weights == nil {
		return result.Model.GetWeights()[start:end]
	}
	return testutil.Must(ReadValue(result.Weights, result.Steps, start, end, study.ReadChunks))
}

// checkVersions requires exactly the expected versions to be readable, and no chunk that the study does not refer to.
func (study *steppedStudy) checkVersions(t *testing.T, expected ...uint64) {
	t.Helper()
	record := study.studies.Get(testStudy)
	if len(record.Models) != len(expected) {
		t.Fatalf("the study has %d versions, expected %v", len(record.Models), expected)
	}
	chunkCounts := map[uint64]uint32{record.OptimizerState.GetId(): countChunks(record.OptimizerState)}
	for index, version := range expected {
		if file := study.versions[version].File; !bytes.Equal(study.readRange(version, 0, len(file)), file) {
			t.Errorf("version %d differs from its file", version)
		}
		for _, blob := range append(listWeightBlobs(record.Models[index]), record.Models[index].Survivors) {
			chunkCounts[blob.GetId()] = countChunks(blob)
		}
	}
	expectedCount := 0
	for _, count := range chunkCounts {
		expectedCount += int(count)
	}
	if chunkCount := study.countStoredChunks(); chunkCount != expectedCount {
		t.Errorf("the group has %d chunks, expected %d", chunkCount, expectedCount)
	}
}

func TestAnyRangeOfAVersionFollowsFromItsSteps(t *testing.T) {
	// The file spans two windows, and each step two chunks.
	study := newSteppedStudy(t, 1_200_003)
	study.mustApply(study.makeNextRelease(false))
	study.mustApply(study.makeNextRelease(false))
	file := study.versions[3].File
	bounds := []int{0, 1, 70, 81, 2049, ChunkSize, readWindowBytes + 5, len(file) - 3, len(file)}
	for index, start := range bounds {
		for _, end := range bounds[index:] {
			if !bytes.Equal(study.readRange(3, start, end), file[start:end]) {
				t.Errorf("the range from %d to %d differs from the file", start, end)
			}
		}
	}
}

func TestRetentionKeepsTheStepsThatAVersionNeeds(t *testing.T) {
	study := newSteppedStudy(t, 5000)
	study.mustApply(study.makeNextRelease(false))
	study.mustApply(&statev1.PinModel{Study: testStudy, Version: 2, Pinned: true})
	for range MaxStepCount - 1 {
		study.mustApply(study.makeNextRelease(false))
	}
	study.restart()
	study.checkVersions(t, 2, 15, 16)

	release := study.makeNextRelease(false)
	study.expectRejection(release, apierror.InvalidArgument, "follows 15 others")
	study.mustApply(&statev1.ReleaseModel{
		Attempt: release.Attempt, WeightsSha256: release.WeightsSha256, Weights: study.stageValue(study.versions[17].File),
	})
	release = study.makeNextRelease(false)
	release.BaseSha256[0]++
	study.expectRejection(release, apierror.Conflict, "base_sha256")
	release.BaseSha256[0]--
	study.mustApply(release)
	study.mustApply(&statev1.AdvanceClock{NowMs: 1})
	study.mustApply(&statev1.AdvanceClock{NowMs: 2 * stagingTimeoutMs})
	study.checkVersions(t, 2, 17, 18)
	study.mustApply(&statev1.PinModel{Study: testStudy, Version: 2})
	study.checkVersions(t, 17, 18)
}

func TestRestoreRecoversVersionsWhoseStepsTheLogOmits(t *testing.T) {
	// The snapshot has versions up to 2, and the log ends with version 6.
	for archivedVersion, expected := range map[uint64]uint64{0: 2, 3: 3, 5: 5, 6: 6} {
		study := newSteppedStudy(t, 5000)
		study.mustApply(study.makeNextRelease(false))
		recovery := study.StartRecovery(func(uint32) uint64 { return 0 })
		study.omitsData = true
		for range 4 {
			release := statestoretest.MarshalOperation(&statev1.DecisionCommand{}, study.makeNextRelease(false))
			// The fixture has restarted the group.
			study.recovery, recovery.group = recovery, study.Group
			study.Apply(release)
		}
		restore := recovery.RecoverModels(testStudy, func(version uint64) (weights, optimizerState []byte) {
			if version != archivedVersion {
				return nil, nil
			}
			return study.versions[version].File, study.versions[version].OptimizerState
		}, func(command *statev1.DecisionCommand) { study.Apply(protocodec.MustMarshal(command)) })
		study.mustApply(&statev1.RestoreGroup{RestoreId: "r", FirstSequence: 1000, Studies: []*statev1.StudyRestore{restore}})
		study.checkVersions(t, expected)
		var latest *statev1.ArchivedModel
		testutil.RequireNoError(t, ReadModel(testStudy, nil, func(read func(*Group)) error {
			read(study.Group)
			return nil
		}, func(part *statev1.ArchivedModel, _ bool) error {
			latest = part
			return nil
		}))
		if !bytes.Equal(latest.Weights, study.versions[expected].File) ||
			!bytes.Equal(latest.OptimizerState, study.versions[archivedVersion].OptimizerState) {
			t.Errorf("archived version %d: the study continues from other weights, or another optimizer state", archivedVersion)
		}
	}
}

func TestReadModelSplitsALargeVersion(t *testing.T) {
	study := newSteppedStudy(t, modelPartBytes/4)
	versioned.WriteVersion(study.store, clusterversion.Fifth)
	study.mustApply(study.makeNextRelease(false))
	var weights, optimizerState []byte
	var isLastByPart []bool
	testutil.RequireNoError(t, ReadModel(testStudy, nil, func(read func(*Group)) error {
		read(study.Group)
		return nil
	}, func(part *statev1.ArchivedModel, isLast bool) error {
		weights, optimizerState = append(weights, part.Weights...), append(optimizerState, part.OptimizerState...)
		isLastByPart = append(isLastByPart, isLast)
		return nil
	}))
	if expected := study.versions[2]; !bytes.Equal(weights, expected.File) || !bytes.Equal(optimizerState, expected.OptimizerState) ||
		!slices.Equal(isLastByPart, []bool{false, true}) {
		t.Errorf("parts with isLast %v have %d bytes of weights and %d of state, expected two with those of version 2",
			isLastByPart, len(weights), len(optimizerState))
	}
}

// This test shows an open bug, and is expected to fail: a restore continues from the newest readable version, and the archive's
// object of a pinned version has no optimizer state.
func TestRestoreFromAnEarlierPinnedVersionKeepsTheOptimizer(t *testing.T) {
	const pinnedVersion = 3
	readModel := func(study *steppedStudy, version *uint64) (model *statev1.ArchivedModel) {
		testutil.RequireNoError(t, ReadModel(testStudy, version, func(read func(*Group)) error {
			read(study.Group)
			return nil
		}, func(part *statev1.ArchivedModel, _ bool) error {
			model = part
			return nil
		}))
		return model
	}
	lost, restored := newSteppedStudy(t, 5000), newSteppedStudy(t, 5000)
	// The snapshot has versions up to 2, and the log ends with version 4.
	for version := 2; version <= 4; version++ {
		lost.mustApply(lost.makeNextRelease(false))
		restored.omitsData = version > 2
		restored.mustApply(restored.makeNextRelease(false))
	}
	pinned := readModel(lost, new(uint64(pinnedVersion)))
	restore := restored.StartRecovery(func(uint32) uint64 { return 0 }).RecoverModels(testStudy, func(version uint64) (weights, optimizerState []byte) {
		if version != pinnedVersion {
			return nil, nil
		}
		return pinned.Weights, pinned.OptimizerState
	}, func(command *statev1.DecisionCommand) { restored.Apply(protocodec.MustMarshal(command)) })
	restored.mustApply(&statev1.RestoreGroup{RestoreId: "r", FirstSequence: 1000, Studies: []*statev1.StudyRestore{restore}})
	latest := readModel(restored, nil)
	if latest.Metadata.Version != pinnedVersion || len(lost.versions[pinnedVersion].OptimizerState) == 0 {
		t.Fatalf("the study continues from version %d, expected version %d, which had an optimizer state", latest.Metadata.Version, pinnedVersion)
	}
	testutil.ExpectFailure(t, len(latest.OptimizerState) == 0, "the optimizer state has %d bytes, expected that of version %d", len(latest.OptimizerState), pinnedVersion)
}
