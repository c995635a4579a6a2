package decision

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// maxEarlierSurvivorCount bounds a study's earlier_survivor_hashes.
const maxEarlierSurvivorCount = 20_000

func (group *Group) readSurvivors(blob *statev1.Blob) []string {
	if isEmptyBlob(blob) {
		return nil
	}
	return strings.Split(strings.ToValidUTF8(string(group.readBlob(blob)), ""), "\n")
}

// updateEarlierSurvivors precedes the release of the committed round. It records the earlier versions' survivors that
// the round lacks, so that any aggregator can make an evaluation round wait for them.
func (group *Group) updateEarlierSurvivors(study *statev1.StudyRecord) {
	if !group.hasThirdVersion() {
		return
	}
	var spec pomonav1.StudySpec
	if proto.Unmarshal(study.Definition.Spec, &spec) != nil || spec.Evaluation == nil {
		return
	}
	hashes := slices.Clone(study.EarlierSurvivorHashes)
	if !study.SkippedSinceRelease {
		for _, name := range group.readSurvivors(getLatestModel(study).Survivors) {
			hashes = append(hashes, evaluation.HashClientName(name))
		}
	}
	isCurrentSurvivor := map[uint64]bool{}
	for _, name := range group.readSurvivors(study.CommittedRound.Survivors) {
		isCurrentSurvivor[evaluation.HashClientName(name)] = true
	}
	hashes = slices.DeleteFunc(hashes, func(hash uint64) bool { return isCurrentSurvivor[hash] })
	study.EarlierSurvivorHashes, study.SkippedSinceRelease = hashes[max(0, len(hashes)-maxEarlierSurvivorCount):], false
}
