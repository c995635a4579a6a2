package main

import (
	"fmt"
	"math"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	recordFormatVersion = 6
	never               = time.Duration(math.MaxInt64)

	stateOpen      = pomonav1.OutcomeState_OUTCOME_STATE_OPEN
	stateReserved  = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED
	stateCommitted = pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED
	stateAborted   = pomonav1.OutcomeState_OUTCOME_STATE_ABORTED
	stateExpired   = pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
	stateReleased  = pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED
	stateFailed    = pomonav1.OutcomeState_OUTCOME_STATE_FAILED

	reasonConflict = pomonav1.ErrorReason_ERROR_REASON_CONFLICT
	reasonStale    = pomonav1.ErrorReason_ERROR_REASON_STALE
)

// Record is what the clients of one run sent and received, and the only input of the checks.
// It is saved as JSON, and has no patient token.
type Record struct {
	FormatVersion int
	Seed          uint64
	Policies      []Policy // by policy ID
	Patients      map[uint32]Patient
	Studies       map[string]Study

	Transactions  []*Transaction
	Contributions []*Contribution
	Withdrawals   []Withdrawal
	Merges        []Merge
	BudgetReads   []BudgetRead
	ModelReads    []ModelRead
	AttemptReads  []AttemptRead
	AuditHeads    []AuditHead
	Faults        []Fault
	Renewals      []Renewal
	Sequences     []*Sequence
	Refusals      []Refusal

	ArchiveOutages []ArchiveOutage
	ProjectStudies []*ProjectStudy
	ProjectReads   []ProjectRead
	Statistics     Statistics

	PriorStatements []PriorStatement // in order of time, without overlap
	ClusterVersions []uint32         // in order of time, one for each recovery of the cluster
	ResumeCount     int              // calls that may have resumed noisyStudy

	PythonAttempts  []*PythonAttempt // each client's in order of time
	Revocations     []Revocation
	UsedRoundCounts map[string]int // by client, from `pomona agent approvals` after the last kill

	// AggregatorCrash is when the last aggregator was killed at the end of the run. None restarts
	// until HoldsEnded, the start of the first pass over all patients that found no hold.
	AggregatorCrash, HoldsEnded time.Duration

	// These are read after the load has stopped.
	FinalAttempts []AttemptRead
	FinalBudgets  []BudgetRead
	Versions      []Version
	AuditLogs     [][]AuditEntry // by decision group
	ListedBudgets map[uint32]ListedBudget
	AccessRecords []AccessRecord
	AccountRows   []AccountRow
	// RestrictedCalls has the result of each call, by another role, that only an auditor may make.
	RestrictedCalls map[string]pomonav1.ErrorReason

	// These are of the restored ledger, in this order.
	Restore       Restore
	Losses        Losses
	SealedHistory SealedHistory

	// AbortReason is the error that ended the run early. The checks need a complete record.
	AbortReason string

	// Incidents are unexpected process exits, failed commands and expired waits for progress.
	Incidents []string
	// TokenLeaks names each log or error message in which a patient token was found.
	TokenLeaks []string
}

// Interval is the duration of a call or fault, in monotonic time since the start of the run.
type Interval struct{ Start, End time.Duration }

// Policy is the reply to CreatePolicy.
type Policy struct {
	Epsilon, Delta float64
	Order          uint32
	CapacityUnits  uint64
	CeilingShare   float64
}

// Patient is what the patient was enrolled with.
type Patient struct {
	PolicyID   uint32
	PriorUnits uint64
	// Bulk means that only the patient's final balance is read, with ListBudgets.
	Bulk bool `json:",omitempty"`
	// Late means that one hospital enrolled the patient, during the load.
	Late bool `json:",omitempty"`
}

// Study is the part of a specification that the checks need. Every study has a clip norm and a
// divisor of 1, and every clipped gradient is a unit vector: the first, for a Go client.
type Study struct {
	NoiseMultiplier, SamplingRate, MaxAllowanceShare, LearningRate float64
	Period                                                         time.Duration
}

// Outcome is the state of a transaction or attempt in one reply.
type Outcome struct {
	State        pomonav1.OutcomeState
	CostUnits    []uint64
	ChargedCount uint64
}

func convertOutcome(outcome *pomonav1.Outcome) Outcome {
	return Outcome{outcome.GetState(), outcome.GetCostUnits(), outcome.GetChargedCount()}
}

func (outcome Outcome) isCharged() bool {
	return outcome.State == stateCommitted || outcome.State == stateReleased || outcome.State == stateFailed
}

func (outcome Outcome) isUndecided() bool {
	return outcome.State == stateOpen || outcome.State == stateReserved
}

func (outcome Outcome) getCost(policyID uint32) uint64 {
	if int(policyID) >= len(outcome.CostUnits) {
		return 0
	}
	return outcome.CostUnits[policyID]
}

// Transaction is one idempotency key, with every call that used it.
type Transaction struct {
	Key                                 string
	Hospital                            int
	Named, Uncharged                    []uint32
	ReserveMultiplier, CommitMultiplier float64
	Calls                               []Call
	Final                               Outcome // zero if the ledger does not know the key
	Restored                            Outcome // the same, from the restored ledger
}

// The kinds of Call. callConflict is a ReserveBudget with a used key and another mechanism.
const (
	callReserve  = "reserve"
	callCommit   = "commit"
	callRelease  = "release"
	callConflict = "conflict"
)

// Call is one request of a direct transaction, and its reply.
type Call struct {
	Interval
	Outcome
	Kind              string
	Error             string
	Reason            pomonav1.ErrorReason // set if the ledger refused the call for good
	Admitted          []uint32
	UnavailableShards []uint32
}

// AttemptID identifies one try at one round.
type AttemptID struct {
	Study   string
	Round   uint64
	Attempt uint32
}

func (id AttemptID) String() string {
	return fmt.Sprintf("%s round %d attempt %d", id.Study, id.Round, id.Attempt)
}

func convertAttemptID(id *pomonav1.AttemptID) AttemptID {
	return AttemptID{id.GetStudy(), id.GetRound(), id.GetAttempt()}
}

// Contribution is one client's part in one attempt that admitted it.
type Contribution struct {
	ID                        AttemptID
	Client                    string // "hospital/name"
	SlotUnixNano              int64
	Join, Send                Interval // Send is zero if the client dropped out
	Accepted                  bool
	Admitted                  []uint32
	SampledCount              int
	Sigma, Sensitivity, Scale uint32
	// These and Uploads have at most the first parameterCount + 1 coordinates.
	Encoded, Noised []uint32
	// Uploads has the vector of each upload request, taken from the HTTP body.
	Uploads [][]uint32

	// python is set in the contributions that the analysis derives, which have no vector or parameter.
	python *PythonAttempt
}

// PythonAttempt is the gradients that a Python program computed for one attempt, from the first to the last.
type PythonAttempt struct {
	Interval
	Client, WeightsSHA256 string
	Coordinate            int // of this client's gradients
	Patients              []uint32
}

// Revocation lasts from the end of `pomona agent revoke` until the start of the next approval.
type Revocation struct {
	Interval
	Client string
}

// Renewal has the expiry, in Unix seconds, of a process's old certificate, of the renewed file, and of
// the certificate that the process used at least 4 s after the renewal.
type Renewal struct {
	Process                               string
	OldExpiry, IssuedExpiry, ServedExpiry int64
}

// Withdrawal is an acknowledged withdrawal of one patient, alone or in a file, from its first try.
type Withdrawal struct {
	Interval
	Patient uint32
}

// BudgetRead is one reply to GetBudget. It has a statement unless Node is batchedSource.
type BudgetRead struct {
	Interval
	Node                           string
	Patient                        uint32
	Committed, Reserved, Remaining uint64
	Provisional, Withdrawn         bool
	Prior, Excess                  uint64
	Unnamed                        bool              // the caller is no auditor, and expects one total under unnamedSource
	Spend                          map[string]uint64 // by study name, or directSource
	RoundCounts                    map[string]uint64
	Merge                          *pomonav1.MergeSummary `json:",omitempty"`
}

func (read BudgetRead) isBatched() bool { return read.Node == batchedSource }

// directSource is the key of direct transactions in BudgetRead.Spend. No study can have this name.
const directSource = "(direct)"

// unnamedSource is the key of all studies together in BudgetRead.Spend.
const unnamedSource = ""

// ModelRead is one model that a ledger node or an aggregator served.
type ModelRead struct {
	Interval
	Source, Study string
	Version       uint64
	Latest        bool   // the request asked for the latest version
	SHA256        string // of the weights, as float32 values
}

// Version is one released model, with the operator's metadata.
type Version struct {
	Study     string
	Version   uint64
	Weights   []float32
	SumSHA256 string
	Survivors []string
	// Large is set for largeModelStudy, of which Weights has only the first parameterCount.
	Large *LargeVersion `json:",omitempty"`
}

// AttemptRead is one attempt in a reply to ListAttempts.
type AttemptRead struct {
	Interval
	Outcome
	ID AttemptID
}

// AuditHead is the length and last hash of a decision group's log in one reply.
type AuditHead struct {
	Group       uint32
	RecordCount uint64
	LastSHA256  string
}

// AuditEntry is one record of an audit log. SHA256 is computed from the bytes received.
type AuditEntry struct {
	SHA256, PreviousSHA256 string
	Subject                string // a transaction's key, or an AttemptID as a string
	State                  pomonav1.OutcomeState
}

// Fault is one fault scenario, from its injection until the cluster has recovered.
type Fault struct {
	Interval
	Scenario string
	// MajorityAtRisk means that some decision group may have had no working majority.
	MajorityAtRisk bool
}
