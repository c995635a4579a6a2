package decision

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A group remembers the changes of a study's state and pins, so that a delayed copy of one cannot undo a later one.
// From version 3 it remembers them for good, and before that only the latest of each study.

func makeControlRequestKey(study *statev1.StudyRecord, requestID uint64) []byte {
	return append(statestore.AppendIntegerKey([]byte{controlRequestPrefix}, requestID), study.Definition.Name...)
}

func (group *Group) hasAppliedRequest(study *statev1.StudyRecord, requestID uint64) bool {
	_, found := group.store.Get(makeControlRequestKey(study, requestID))
	return found || slices.Contains(study.RecentControlRequestIds, requestID)
}

// recordRequest must precede saveStudy.
func (group *Group) recordRequest(study *statev1.StudyRecord, requestID uint64) {
	if !group.hasThirdVersion() {
		study.RecentControlRequestIds = appendRequestID(study.RecentControlRequestIds, requestID)
	} else if requestID != 0 {
		group.store.Set(makeControlRequestKey(study, requestID), []byte{1})
	}
}
