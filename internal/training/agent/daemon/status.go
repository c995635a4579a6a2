package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

// State says what an agent does for a study. docs/hospital/runner.md explains each one.
type State string

// The states.
const (
	StateStarting State = "starting"
	StateRunning  State = "running"
	// StateFailing is the wait before the next start, and the time from that start until an upload.
	StateFailing State = "failing"
	// StateBlocked is a failure that is no fault of the study's program, such as a missing table.
	StateBlocked    State = "blocked"
	StateNoProgram  State = "no_program"
	StateEnded      State = "ended"
	StateRoundLimit State = "round_limit"
	StateRevoked    State = "revoked"
	StateSuspended  State = "suspended"
	StateExpired    State = "expired"
	// StateNeedsReview is that of a study which no standing approval of its project covers.
	StateNeedsReview State = "needs_review"
	// StateUnknown means that the daemon does not answer.
	StateUnknown State = "unknown"
)

// StudyStatus is one line of 'pomona agent status'. Its times and its cause depend on the records, so it stays in the hospital.
type StudyStatus struct {
	Study string `json:"study"`
	State State  `json:"state"`
	// These are from the approval.
	LastRound      uint64 `json:"last_round"`
	UsedRoundCount uint64 `json:"used_round_count"`
	RoundLimit     uint64 `json:"round_limit"`
	Standing       string `json:"standing,omitempty"`

	// The other fields begin at the daemon's start.
	UploadCount int `json:"upload_count"`
	MissCount   int `json:"miss_count"`
	// The last attempt allowed AllowedSeconds. The program waited QueuedSeconds of them for cores, and then used UsedSeconds.
	AllowedSeconds   float64 `json:"allowed_seconds"`
	QueuedSeconds    float64 `json:"queued_seconds"`
	UsedSeconds      float64 `json:"used_seconds"`
	TotalUsedSeconds float64 `json:"total_used_seconds"`
	// The program got PatientCount patients in that attempt, of whom ZeroedCount failed or had no finite result.
	PatientCount int `json:"patient_count"`
	ZeroedCount  int `json:"zeroed_count"`
	// FailureCount is the number of times that the program has ended since the last upload, and Cause is the last problem since then.
	FailureCount int       `json:"failure_count"`
	Cause        string    `json:"cause,omitempty"`
	RetryTime    time.Time `json:"retry_time,omitzero"`
	// These are set for a program of the runner.
	ProcessID int    `json:"process_id,omitempty"`
	LogPath   string `json:"log,omitempty"`
}

// statusBoard has the daemon's part of each StudyStatus. It is safe for concurrent use.
type statusBoard struct {
	mutex           sync.Mutex // guards statusesByStudy
	statusesByStudy map[string]StudyStatus
}

func (board *statusBoard) copyStatuses() map[string]StudyStatus {
	board.mutex.Lock()
	defer board.mutex.Unlock()
	return maps.Clone(board.statusesByStudy)
}

func (board *statusBoard) updateStatus(study string, change func(*StudyStatus)) {
	board.mutex.Lock()
	defer board.mutex.Unlock()
	status := board.statusesByStudy[study]
	change(&status)
	board.statusesByStudy[study] = status
}

func (board *statusBoard) setState(study string, state State, cause string) {
	board.updateStatus(study, func(status *StudyStatus) { status.State, status.Cause = state, cause })
}

// recordAttempt takes nil for an upload.
func (board *statusBoard) recordAttempt(study string, err error) {
	board.updateStatus(study, func(status *StudyStatus) {
		if err == nil {
			status.UploadCount, status.FailureCount, status.Cause = status.UploadCount+1, 0, ""
			if 2*status.ZeroedCount > status.PatientCount {
				status.Cause = fmt.Sprintf("%d of %d patients had no finite result in the last upload, and are charged for it: "+
					"'pomona agent revoke' stops the study", status.ZeroedCount, status.PatientCount)
			}
		} else {
			status.MissCount, status.Cause = status.MissCount+1, err.Error()
		}
	})
}

// ErrDaemonUnavailable accompanies statuses that have only what the approvals say.
var ErrDaemonUnavailable = errors.New("the agent does not answer: 'pomona agent check' says why")

// ListStatuses returns the status of each study that has an approval or awaits one, in order of name. It needs no cluster.
func ListStatuses(ctx context.Context, loaded *config.Config) ([]StudyStatus, error) {
	approvals, err := OpenApprovals(loaded)
	if err != nil {
		return nil, err
	}
	records, err := approvals.ListRecords()
	if err != nil {
		return nil, err
	}
	finding, answer := checkDaemon(ctx, loaded)
	if finding.Severity != SeverityOK || answer.StatusesByStudy == nil {
		err = ErrDaemonUnavailable
	}
	return mergeStatuses(records, answer.StatusesByStudy), err
}

func mergeStatuses(records []approval.Record, reported map[string]StudyStatus) []StudyStatus {
	merged := map[string]StudyStatus{}
	for name, status := range reported {
		if status.State == StateNeedsReview {
			merged[name] = status
		}
	}
	for _, record := range records {
		status, defaultState := reported[record.Study], StateStarting
		if reported == nil {
			defaultState = StateUnknown
		}
		status.LastRound, status.UsedRoundCount, status.RoundLimit = record.LastRound, record.UsedRoundCount, record.RoundLimit
		status.Standing = record.Standing
		switch {
		case record.IsRevoked:
			status.State, status.Cause = StateRevoked, ""
		case record.IsSuspended:
			status.State, status.Cause = StateSuspended, "the approval is a copy: approve the study again"
		case record.EndDate.HasPassed(time.Now()) && status.State != StateEnded:
			status.State, status.Cause = StateExpired, "its standing approval ended on "+string(record.EndDate)
		case status.State == StateNeedsReview:
			status.State, status.Cause = StateStarting, ""
		case status.State == StateRunning && status.FailureCount > 0:
			status.State = StateFailing
		}
		status.State = cmp.Or(status.State, defaultState)
		merged[record.Study] = status
	}
	statuses := []StudyStatus{}
	for _, name := range slices.Sorted(maps.Keys(merged)) {
		status := merged[name]
		status.Study = name
		statuses = append(statuses, status)
	}
	return statuses
}
