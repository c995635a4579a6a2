package budget

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A shard remembers what its latest enrollments changed, so that a retry gets the answer of the first application.
//
//	"#raised" request ID:8   the positions whose prior spend changed, as a patient set (cluster version 3)
const (
	// maxRecentEnrollmentCount covers the retries of every import that can run at once.
	maxRecentEnrollmentCount = 4096
	raisedPositionsPrefix    = "#raised"
)

// declarationBatch accumulates the result of one command's declarations.
type declarationBatch struct {
	shard  *Shard
	result *statev1.ShardResult
	// raisedPositions has the conflicts that a retry would not find again, such as those whose person's total rose.
	raisedPositions []uint32
	// isForwarded is set at version 3 if the values were stated for duplicates of the tokens.
	isForwarded bool
}

func (shard *Shard) newDeclarationBatch() *declarationBatch {
	return &declarationBatch{shard: shard, result: &statev1.ShardResult{Enrollment: &pomonav1.EnrollPatientsResponse{}}}
}

func (batch *declarationBatch) recordRise(position int, isRaised bool) bool {
	if isRaised {
		batch.result.Enrollment.RaisedPriorSpendCount++
		batch.raisedPositions = append(batch.raisedPositions, uint32(position))
	}
	return isRaised
}

// forwardValue lists position for forwarding if state, which may be nil, is that of a duplicate.
func (batch *declarationBatch) forwardValue(position int, state *statev1.MergeState) (isDuplicate bool) {
	if isDuplicate = len(state.GetKeptDigest()) > 0; isDuplicate {
		batch.result.ForwardedPositions = append(batch.result.ForwardedPositions, uint32(position))
		batch.result.ForwardedDigests = append(batch.result.ForwardedDigests, state.KeptDigest...)
	}
	return isDuplicate
}

// recordEnrollmentCounts remembers the counts of response, or restores those of the request's first application.
// hasRaisedPositions marks a first application even if the counts are zero.
func (shard *Shard) recordEnrollmentCounts(requestID uint64, response *pomonav1.EnrollPatientsResponse, hasRaisedPositions bool) {
	if requestID == 0 {
		return
	}
	if response.EnrolledCount > 0 || response.RaisedPriorSpendCount > 0 || hasRaisedPositions {
		kept := shard.recentEnrollments[max(0, len(shard.recentEnrollments)+1-maxRecentEnrollmentCount):]
		shard.recentEnrollments = append(kept, &statev1.RecentEnrollment{
			RequestId: requestID, EnrolledCount: response.EnrolledCount, RaisedPriorSpendCount: response.RaisedPriorSpendCount,
		})
		return
	}
	for _, recent := range shard.recentEnrollments {
		if recent.RequestId == requestID {
			response.EnrolledCount, response.RaisedPriorSpendCount = recent.EnrolledCount, recent.RaisedPriorSpendCount
			return
		}
	}
}

// recordRequest is [Shard.recordEnrollmentCounts] that also remembers or restores the conflicts of raised values.
// tokenCount bounds the restored positions, because a caller may reuse a request ID for other tokens.
func (batch *declarationBatch) recordRequest(requestID uint64, tokenCount int) {
	shard, response := batch.shard, batch.result.Enrollment
	var oldest *statev1.RecentEnrollment
	if len(shard.recentEnrollments) > 0 {
		oldest = shard.recentEnrollments[0]
	}
	shard.recordEnrollmentCounts(requestID, response, len(batch.raisedPositions) > 0)
	if oldest != nil && shard.recentEnrollments[0] != oldest {
		shard.store.Delete(makeRaisedPositionsKey(oldest.RequestId))
	}
	if requestID == 0 {
		return
	}
	key := makeRaisedPositionsKey(requestID)
	if len(batch.raisedPositions) > 0 {
		raised := patient.NewSet(batch.raisedPositions...)
		raised.RunOptimize()
		shard.store.Set(key, patient.EncodeSet(raised))
		return
	}
	encoded, found := shard.store.Get(key)
	if !found {
		return
	}
	conflicts := patient.OpenPackedSet(encoded).Unpack()
	conflicts.AddMany(response.ConflictPositions)
	response.ConflictPositions = slices.DeleteFunc(conflicts.ToArray(), func(position uint32) bool { return int(position) >= tokenCount })
}

func makeRaisedPositionsKey(requestID uint64) []byte {
	return statestore.AppendIntegerKey([]byte(raisedPositionsPrefix), requestID)
}
