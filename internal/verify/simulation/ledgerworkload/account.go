package ledgerworkload

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

const (
	// stateGranted is the state of a sequence number that no opening has named.
	stateGranted   = pomonav1.OutcomeState_OUTCOME_STATE_UNSPECIFIED
	stateOpen      = pomonav1.OutcomeState_OUTCOME_STATE_OPEN
	stateReserved  = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED
	stateCommitted = pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED
	stateAborted   = pomonav1.OutcomeState_OUTCOME_STATE_ABORTED
	stateExpired   = pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
)

// account is the expected state of the whole ledger. It sees a command when the first
// replica applies it, and so before any client can see its effect.
type account struct {
	run    *simulation.Simulation
	shards [shardCount]shardAccount
	groups [decisionGroupCount]groupAccount
	// triesByDigest has the sequence numbers under which each direct transaction has reserved, in any group.
	triesByDigest map[string][]*transaction
	// transactions holds every transaction and attempt, in order of opening.
	transactions []*transaction
	// holds has every hold that a shard has had.
	holds []*hold
	// reads are the budget reads in progress.
	reads []*budgetRead
	// blobsByID holds the values that clients have staged.
	blobsByID map[uint64][]byte
	// setsBySHA256 holds every set that a shard has admitted for an attempt.
	setsBySHA256 map[string][]byte
}

type shardAccount struct {
	// patients is indexed by slot.
	patients          []*patientAccount
	holdCount         int
	hasUncheckedRound bool
}

type patientAccount struct {
	digest          string
	index, policyID uint32
	isWithdrawn     bool
	// spentUnits is the prior spend and every committed charge. settledUnits is the part of
	// it that the shard has been told, and heldUnits is the sum of the shard's holds.
	spentUnits, settledUnits, heldUnits uint64
	// studyUnits and roundCount are the settled charges of rounds.
	studyUnits, roundCount uint64
	mergeAccount
}

func (enrolled *patientAccount) getUnheldUnits() uint64 {
	units := capacityUnits[enrolled.policyID] - enrolled.settledUnits - enrolled.heldUnits
	return units - min(units, enrolled.getMergedUnits())
}

type groupAccount struct {
	nowMs uint64
	// transactions is indexed by sequence number.
	transactions, undecided, granted []*transaction
	leaseDeadlinesMs                 map[uint64]uint64
	unconfirmedCount                 uint64
	study                            studyAccount
}

type transaction struct {
	group                              uint32
	subject                            *statev1.Subject
	state                              pomonav1.OutcomeState
	reservedUnits                      []uint64
	timeoutMs, deadlineMs, incarnation uint64
	// holds has nil for a shard with no hold, and isDelivered marks the shards that have the decision.
	holds       [shardCount]*hold
	isDelivered [shardCount]bool
	// isAdmitted marks the shards whose holds a commit charges.
	isAdmitted   [shardCount]bool
	chargedUnits map[*patientAccount]uint64
	commitDigest []byte
	maskedSum    []byte
	digest       string
	// presumed is nil unless a presumption stands.
	presumed    []*statev1.ShardPatients
	hasAnswer   bool
	firstAnswer []patient.Index
}

type hold struct {
	patients  []*patientAccount
	startTime time.Duration
	opened    *transaction
	shard     uint32
	// These are set only in a run with an archive: the positions of the commands that decided and ended the hold, or zero.
	decisionPosition, endPosition int
}

func (opened *transaction) isDecided() bool {
	return opened.state != stateGranted && opened.state != stateOpen && opened.state != stateReserved
}

func (opened *transaction) String() string {
	return fmt.Sprintf("{%v} of decision group %d in %v", opened.subject, opened.group, opened.state)
}

type studyAccount struct {
	// weightsByVersion is nil until the study exists.
	weightsByVersion map[uint64][]byte
	commitsByRound   map[uint64]*transaction
	// endedRound is the latest that was released or failed.
	latestVersion, endedRound uint64
}

func newAccount(run *simulation.Simulation) *account {
	account := &account{run: run, blobsByID: map[uint64][]byte{}, setsBySHA256: map[string][]byte{}}
	for group := range account.groups {
		account.groups[group].leaseDeadlinesMs = map[uint64]uint64{}
		account.groups[group].study.commitsByRound = map[uint64]*transaction{}
	}
	account.triesByDigest = map[string][]*transaction{}
	return account
}

// isSettled reports that no transaction, hold, queued decision or unreleased round remains.
// Every shard's balances then equal the committed charges, because they equal the settled ones.
func (account *account) isSettled() bool {
	return !slices.ContainsFunc(account.groups[:], func(group groupAccount) bool {
		return len(group.undecided) > 0 || group.unconfirmedCount > 0 || group.study.commitsByRound[group.study.endedRound+1] != nil
	}) && !slices.ContainsFunc(account.shards[:], func(shard shardAccount) bool { return shard.holdCount > 0 })
}

// checkBudgetRead runs when a read ends. The patient's spend was spentUnitsAtStart when it began.
func (account *account) checkBudgetRead(enrolled *patientAccount, spentUnitsAtStart uint64, budget *pomonav1.GetBudgetResponse) {
	account.run.IncrementCounter(fmt.Sprint("read/budget_provisional_", budget.Provisional))
	switch remainingUnits := capacityUnits[enrolled.policyID] - spentUnitsAtStart; {
	case budget.RemainingUnits > remainingUnits:
		account.run.Fail(fmt.Errorf(
			"patient %#x reads remaining_units %d, above the true %d", enrolled.index, budget.RemainingUnits, remainingUnits))
	case budget.CommittedUnits > enrolled.spentUnits, budget.CommittedUnits < spentUnitsAtStart && !budget.Provisional:
		account.run.Fail(fmt.Errorf("patient %#x reads {%v}, expected committed_units from %d to %d",
			enrolled.index, budget, spentUnitsAtStart, enrolled.spentUnits))
	}
}

// checkModel accepts only the first release of a committed round, of minimumVersion or later.
func (study *studyAccount) checkModel(result *statev1.DecisionResult, minimumVersion uint64) error {
	version := result.Model.GetModel().GetVersion()
	if expected, found := study.weightsByVersion[version]; !found || version < minimumVersion ||
		!bytes.Equal(result.Model.GetWeights(), expected) {
		return fmt.Errorf("the latest model is {%v}, expected a released version from %d on, with weights %q",
			result, minimumVersion, expected)
	}
	return nil
}

// checkSealedSum accepts only the sum that the round's commit stored.
func (study *studyAccount) checkSealedSum(response *pomonav1.GetCommittedRoundResponse) error {
	committed := study.commitsByRound[response.Attempt.Round]
	if committed == nil {
		return fmt.Errorf("attempt {%v} is revealed before its commit", response.Attempt)
	}
	if !proto.Equal(response.Attempt, committed.subject.GetAttempt()) || !bytes.Equal(response.SealedSum.MaskedSum, committed.maskedSum) {
		return fmt.Errorf("the committed round is {%v}, expected %v with masked_sum %q", response, committed, committed.maskedSum)
	}
	return nil
}

func decodeIndexes(encodedSet []byte) []patient.Index {
	set, err := patient.DecodeSet(encodedSet)
	if err != nil {
		panic(err)
	}
	return set.ToArray()
}
