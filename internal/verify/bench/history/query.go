package history

import (
	"cmp"
	"slices"
	"time"
)

// CompareAttemptIDs orders attempts by round, then by attempt number.
func CompareAttemptIDs(a, b AttemptID) int {
	return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.Attempt, b.Attempt))
}

// FindAttempt returns the attempt with this ID, or nil.
func (model *Model) FindAttempt(id AttemptID) *Attempt {
	index, found := slices.BinarySearchFunc(model.Attempts, id, func(attempt Attempt, id AttemptID) int {
		return CompareAttemptIDs(attempt.ID, id)
	})
	if !found {
		return nil
	}
	return &model.Attempts[index]
}

// FindFirstRead returns the first read of a version, or nil if it was never readable.
func (model *Model) FindFirstRead(number uint64) *Version {
	index := slices.IndexFunc(model.Versions, func(version Version) bool { return version.Number == number })
	if index < 0 {
		return nil
	}
	return &model.Versions[index]
}

// IsCharged reports whether the ledger ever stated that the attempt is charged.
func (attempt *Attempt) IsCharged() bool {
	return attempt.Decision.IsCharged() || attempt.Final.IsCharged()
}

// IsDecidedForOwner reports whether the owner's own requests returned the decision, rather than a later poll or replay.
func (transaction *Transaction) IsDecidedForOwner() bool {
	return transaction.DecisionTime != 0 && transaction.DecisionTime <= transaction.FinishTime
}

// GetTimeRange returns the earliest and latest of one time field of the clients, or zeros if no
// client has it set.
func (attempt *Attempt) GetTimeRange(getTime func(*Client) time.Duration) (earliest, latest time.Duration) {
	for index := range attempt.Clients {
		if instant := getTime(&attempt.Clients[index]); instant != 0 {
			earliest, latest = min(cmp.Or(earliest, instant), instant), max(latest, instant)
		}
	}
	return earliest, latest
}

// GetJoinTime is for Attempt.GetTimeRange.
func (client *Client) GetJoinTime() time.Duration { return client.JoinTime }

// GetAdmissionTime is for Attempt.GetTimeRange.
func (client *Client) GetAdmissionTime() time.Duration { return client.AdmissionTime }

// GetUploadTime is for Attempt.GetTimeRange.
func (client *Client) GetUploadTime() time.Duration { return client.UploadTime }
