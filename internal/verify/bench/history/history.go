// Package history defines the record of a benchmark run: what the simulated clients sent and
// received, when faults began and ended, and the service's final state. It holds observations only;
// package checker judges them.
//
// Every time is measured from the end of setup, and is zero if the event was never observed.
// Patients are named by position (see Directory).
package history

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// Hash is a SHA-256 hash.
type Hash = [32]byte

// A generator whose lag at SchedulingLagQuantile exceeds MaxSchedulingLag did not apply the workload's load.
const (
	MaxSchedulingLag      = 250 * time.Millisecond
	SchedulingLagQuantile = 0.99
)

const (
	// ReadTimeout bounds one poll or read, so that a faulty group delays no later one for long.
	ReadTimeout = 2 * time.Second
	// DecisionPollInterval separates the polls that find when reservations end.
	DecisionPollInterval = 500 * time.Millisecond
	// TransactionRetryTime is how long after its arrival a transaction's requests are retried.
	TransactionRetryTime = 10 * time.Second
)

// History is one run.
type History struct {
	Directory Directory
	// Models is indexed by model index.
	Models       []Model
	Transactions []Transaction
	Reads        []BudgetRead
	// FailedReadTimes has the begin of each budget read that got no answer.
	FailedReadTimes []time.Duration
	// Faults has one element for each fault of the workload.
	Faults []Fault
	Final  FinalState
	Usage  Usage
	// OldAggregatorEndTime is the time from which no aggregator of an earlier release ran. It is 0 except in an upgrade.
	OldAggregatorEndTime time.Duration
	// Soak is nil except in a soak run.
	Soak *Soak
	// SchedulingLag counts how late the generator began each scheduled action.
	SchedulingLag Histogram
	// RequestErrorCounts counts failed requests by call and error code. It is for diagnosis only.
	RequestErrorCounts map[string]int
	// Failures are errors that invalidate the run, such as a process that exited on its own.
	Failures []string
}

// Model is everything observed about one study.
type Model struct {
	// Rounds has one element for each scheduled start.
	Rounds []Round
	// Attempts is in order of AttemptID, and includes those that no client joined.
	Attempts []Attempt
	// Versions has one element for each change between consecutive polls of the latest version,
	// and then one for each retained version, read again at the end with IsFinalRead set.
	Versions []Version
	Prepares []Prepare
	Reveals  []Reveal
	// IsFinalStateUnread means that the outcomes and versions could not all be read again at the end.
	IsFinalStateUnread bool
}

// Round is one scheduled start of a model. The service numbers only the rounds that it charges, so
// an index in Model.Rounds is unrelated to AttemptID.Round.
type Round struct {
	// AdmittingAttempt is the round's last attempt that admitted a client, or zero.
	AdmittingAttempt AttemptID
	// Denied holds the patients that clients named, or were due to name, and that AdmittingAttempt
	// gave to no client. It leaves out the clients of a hospital that a fault kept from joining.
	Denied *roaring.Bitmap
}

// AttemptID identifies an attempt within a model. Both numbers start at 1.
type AttemptID struct {
	Round   uint64
	Attempt uint32
}

// Outcome is the ledger's statement about an attempt or a transaction.
type Outcome struct {
	State  pomonav1.OutcomeState
	Reason string
	// CostUnits is indexed by allowance class.
	CostUnits    []uint64
	ChargedCount uint64
	ModelHash    Hash
}

// IsCharged reports whether the state is the commit or follows it.
func (outcome Outcome) IsCharged() bool {
	switch outcome.State {
	case pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED,
		pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED,
		pomonav1.OutcomeState_OUTCOME_STATE_FAILED:
		return true
	default:
		return false
	}
}

// IsCanceled reports whether the state is final and without a charge.
func (outcome Outcome) IsCanceled() bool {
	return outcome.State == pomonav1.OutcomeState_OUTCOME_STATE_ABORTED || outcome.State == pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
}

// IsDecided reports whether the reservation has ended.
func (outcome Outcome) IsDecided() bool { return outcome.IsCharged() || outcome.IsCanceled() }

// StageNames are the aggregator's stages of an attempt, up to the call that releases its version.
var StageNames = []string{"open", "join", "reserve", "upload", "prepare", "commit", "unmask"}

// Attempt is one try at a round.
type Attempt struct {
	ID AttemptID
	// RoundIndex is an index in Model.Rounds, or -1 if no client learned of the attempt.
	RoundIndex int
	// OpenTime is by the ledger's clock.
	OpenTime time.Duration
	// DecisionTime is when Decision, the first decided outcome, was read.
	DecisionTime time.Duration
	Decision     Outcome
	// UndecidedTime is when the last request was sent whose reply showed the attempt as undecided, or the audit log
	// as too short to have its decision. LoggedTime is when the first reply arrived that showed the log as long enough.
	UndecidedTime, LoggedTime time.Duration
	// Final is the outcome at the end of the run.
	Final Outcome
	// StageDurations is the aggregator's statement, in the order of StageNames. It is nil without a release.
	StageDurations []time.Duration
	// UploadDeadline is the earliest that an admission reply stated.
	UploadDeadline time.Duration

	// Parameters and RotationSeed are those of the first admission reply.
	Parameters   quantization.Parameters
	RotationSeed [quantization.SeedSize]byte
	// Clients has one element for each client that sent a join.
	Clients []Client
	// Contributed is the union of the survivors' admitted patients, and Unused is the rest of the
	// union of all clients' admitted patients. Without a released version there are no survivors.
	Contributed, Unused *roaring.Bitmap
	// AreSurvivorsUnread means that the list of survivors could not be read, so that Unused may include
	// contributors.
	AreSurvivorsUnread bool
	// UnknownSurvivorCount counts the survivors that the service listed and that sent no join.
	UnknownSurvivorCount int
	// Sum adds, modulo 2^32, the noised and unmasked vectors of the clients with IsInSum set.
	Sum []uint32
	// ReplayCount counts the replayed requests that were answered, and ReplayAddedCount the
	// uploads among them that the service added to a sum.
	ReplayCount, ReplayAddedCount int
	// DuplicateTime is when the service answered the immediate duplicate of the first accepted upload.
	DuplicateTime time.Duration
}

// UploadState is how far a client's upload got.
type UploadState uint8

// The states of an upload.
const (
	UploadNotSent UploadState = iota
	// UploadTruncated means that the client stopped halfway through the body.
	UploadTruncated
	// UploadUnacknowledged means that the whole body may have arrived, and no reply did.
	UploadUnacknowledged
	UploadRefused
	UploadAccepted
)

func (state UploadState) String() string {
	return [...]string{"not sent", "truncated", "unacknowledged", "refused", "accepted"}[state]
}

// NoiseSignCount is the number of leading coordinates whose signs Client.NoiseSigns holds.
const NoiseSignCount = 256

// Client is one client's part in one attempt.
type Client struct {
	// Hospital and Index identify the client in all models.
	Hospital, Index uint16
	// JoinTime is when the join was first sent, AdmissionTime when its reply and the model had arrived, and
	// UploadTime when the upload was acknowledged.
	JoinTime, AdmissionTime, UploadTime time.Duration
	// LastJoinTime is when the last try of the join was sent.
	LastJoinTime time.Duration
	// UploadDueTime is when the simulated training ended, BuildStartTime and BuildEndTime enclose the building of
	// the upload, and ConfirmationTime is when the client learned that the aggregator had it, also behind a relay.
	UploadDueTime, BuildStartTime, BuildEndTime, ConfirmationTime time.Duration
	// OverdueTime is when the service may stop waiting for the client, by what it has declared.
	OverdueTime time.Duration
	RosterIndex uint16
	// Neighbors holds roster indexes. It is empty unless the tap saw the attempt's roster.
	Neighbors     []uint16
	AdmittedCount uint32
	Upload        UploadState
	// IsSurvivor is the service's statement that the released version includes this client.
	IsSurvivor bool
	IsInSum    bool

	// The remaining fields describe the vector, and are zero if the client built none.

	// Sigma is the noise parameter that the client was assigned.
	Sigma uint32
	// InputSquaredNorm is of the gradient sum and count coordinate, in squared clip norms.
	// EncodedSquaredNorm is of the integers that they were encoded to, and NoiseSquaredNorm is of
	// the integers then added. RoundingSquaredNorm is of those that rounding the upload added.
	InputSquaredNorm, EncodedSquaredNorm, NoiseSquaredNorm, RoundingSquaredNorm float64
	// NoiseSigns has a 1 bit for each negative noise value.
	NoiseSigns [NoiseSignCount / 64]uint64
	// UnmaskedCount is the number of coordinates that masking left unchanged.
	UnmaskedCount uint32
}

// Version is one read of a model version.
type Version struct {
	Number uint64
	// Time is when the reply arrived.
	Time time.Duration
	// FileHash and SumHash are the service's statements. Both are zero if they could not be read.
	FileHash, SumHash Hash
	// WeightsHash is HashWords of the float32 weights in the downloaded file. It is zero if that file
	// is invalid or does not have FileHash, and if IsFileUnread is set.
	WeightsHash Hash
	// IsFileUnread means that no download succeeded.
	IsFileUnread bool
	// IsLost means that the service denied having the version while the study still had to retain it.
	IsLost bool
	// IsUncommitted means that a later read of the ledger showed no charged attempt of this round.
	IsUncommitted bool
	// IsCommitUnread means that no such read succeeded promptly after Time.
	IsCommitUnread bool
	IsFinalRead    bool
}

// Prepare is a survivor set that an aggregator sent to the trustees.
type Prepare struct {
	Attempt AttemptID
	Digest  Hash
	// Survived is indexed by roster index.
	Survived []bool
}

// Reveal is a trustee's reply with shares.
type Reveal struct {
	Attempt    AttemptID
	Digest     Hash
	Trustee    int
	Time       time.Duration
	ShareCount int
	// IsUncommitted means that a later read of the ledger showed the attempt as not charged.
	IsUncommitted bool
	// IsCommitUnread means that the reply was passed on before any such read had succeeded.
	IsCommitUnread bool
}

// Transaction is one direct transaction.
type Transaction struct {
	// Number ends the transaction's key.
	Number        int
	ScheduledTime time.Duration
	// Named and Admitted hold positions. Admitted is valid if ReserveTime is set.
	Named, Admitted []uint32
	// ReserveTime is when the reservation's reply arrived.
	ReserveTime time.Duration
	// IsAbandoned means that the owner, as planned, neither committed nor released.
	IsAbandoned  bool
	IsCommitSent bool
	// FinishTime is when the owner had its commit or denial, abandoned, or stopped retrying.
	FinishTime time.Duration
	// DecisionTime is when Decision, the first decided outcome, was received. The state is
	// unspecified if the ledger stated that the transaction does not exist.
	DecisionTime time.Duration
	Decision     Outcome
	// UndecidedTime and LoggedTime are as in Attempt. OpenTime is by the ledger's clock.
	UndecidedTime, LoggedTime, OpenTime time.Duration
	// Replay is the outcome that the last replayed request returned from DecisionTime on, or nil.
	Replay *Outcome
}

// BudgetRead is one successful read of a patient's budget.
type BudgetRead struct {
	Position                                      uint32
	IsProvisional                                 bool
	BeginTime, EndTime                            time.Duration
	CommittedUnits, ReservedUnits, RemainingUnits uint64
}

// FinalState is read from the ledger after all work has finished.
type FinalState struct {
	// Time is when the read ended.
	Time time.Duration
	// RemainingUnits is indexed by position.
	RemainingUnits []uint64
	// HoldCount counts the shards' holds, and HeldPatientCount the patients with held units.
	HoldCount, HeldPatientCount int
}

// Usage is the resource consumption from the end of setup until all work has finished.
type Usage struct {
	ServiceCPUTime, RelayCPUTime, GeneratorCPUTime time.Duration
	// ProcessCPUTimes splits ServiceCPUTime by process name.
	ProcessCPUTimes map[string]time.Duration
	// PeakServiceMemoryBytes adds each process's own peak, setup included.
	PeakServiceMemoryBytes uint64
	DiskBytesWritten       uint64
	// WANBytes counts both directions of the hospitals' requests and replies in rounds.
	// Traffic to a relay stays within the hospital. WANBytes includes the uploads and the models.
	WANBytes, WANUploadBytes, WANModelBytes uint64
	// LedgerCounts is zero for a run on several machines.
	LedgerCounts LedgerCounts
	// StealTime is the time for which the hypervisor withheld the machine's CPUs, and MachineTime is the sum of all their states.
	StealTime, MachineTime time.Duration
	// Machines covers only the time from a fifth of the workload's duration to its end, when the load is steady.
	Machines []Machine
}

// LedgerCounts is the work of all ledger nodes. A count is 0 if their release does not export it.
type LedgerCounts struct {
	PeerMessageCount, SyncCount uint64
	// LogEntryCount counts each entry once, however many replicas store it.
	LogEntryCount uint64
}
