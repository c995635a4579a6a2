package studyspec

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// IsDefaultStartTime reports whether startTime is unset or the Unix epoch, which mean the same.
func IsDefaultStartTime(startTime *timestamppb.Timestamp) bool {
	return startTime.GetSeconds() == 0 && startTime.GetNanos() == 0
}

// MatchesHash reports whether hash is that of a specification with the same meaning. A study file omits the default
// start_time, but a study that was created through the API or by an earlier release may state it.
func (spec *Spec) MatchesHash(hash [sha256.Size]byte) bool {
	if hash == spec.Hash || !IsDefaultStartTime(spec.GetStartTime()) {
		return hash == spec.Hash
	}
	equivalent := proto.CloneOf(spec.StudySpec)
	if equivalent.StartTime = nil; spec.GetStartTime() == nil {
		equivalent.StartTime = &timestamppb.Timestamp{}
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(equivalent)
	return err == nil && hash == sha256.Sum256(encoded)
}
