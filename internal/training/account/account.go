// Package account keeps a hospital's own durable record of what its patients contributed to training, and
// reconciles it with the ledger. docs/hospital/accounts.md is the guide.
//
// An account mirrors the ledger's escrow. For each attempt, an agent makes these calls in order:
//
//  1. [Account.SelectPatients] settles earlier uploads, and omits the patients who lack allowance from the join.
//  2. [Account.HoldAllowance] records the worst-case cost for the admitted patients.
//  3. [Hold.WaitUntilDurable] must succeed before the agent masks its update.
//
// The operator's report can reduce a hold to the actual cost, or release it. It cannot change a settled charge, or
// a policy that the account has recorded.
package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// roundingTolerance is the relative difference that is allowed between two machines' results of package accounting.
const roundingTolerance = 1e-9

// blockedHoldTimeout bounds the part of the training window that HoldAllowance waits for the ledger.
const blockedHoldTimeout = time.Second

// errAdmissionBlocked drops out of an attempt, which would otherwise charge patients whom the update omits.
var errAdmissionBlocked = errors.New("another round holds the allowance of admitted patients in the account, and its charge is not known yet")

// Options configure an Account.
type Options struct {
	// Path is a result of BuildPath.
	Path string
	// Client is the agent's name within its hospital.
	Client string
	// IsStrict enforces the allowance on Spend.WorstCaseUnits instead of Spend.MaxUnits. The bound then holds even
	// if the operator reports false outcomes. It is off by default, because it leaves patients out before an honest
	// ledger would; turn it on where the operator is not trusted. See journal/hospital-accounts.md.
	IsStrict bool
	Ledger   Ledger
	Logger   *slog.Logger
}

// Account is one agent's handle on an account file, which other agents of its hospital may share. It is safe for
// concurrent use.
//
// After every transaction, each patient's enforced spend plus held units is at most the capacity of the policy.
// No lock is held during a call to the ledger.
type Account struct {
	options Options
	store   *store
	// lifetime bounds the calls to the ledger, which may outlast the join that started them.
	lifetime context.Context
	cancel   context.CancelFunc
	merges   mergePoller
}

// Open loads an account, or creates an empty one.
func Open(options Options) (*Account, error) { return OpenContext(context.Background(), options) }

// OpenContext is Open, whose wait for the file lock also ends with ctx.
func OpenContext(ctx context.Context, options Options) (*Account, error) {
	store, err := openStore(ctx, options.Path)
	if err != nil {
		return nil, fmt.Errorf("open account %s: %w", options.Path, err)
	}
	lifetime, cancel := context.WithCancel(context.Background())
	return &Account{
		options: options, store: store, lifetime: lifetime, cancel: cancel,
		merges: mergePoller{isPolled: map[uint32]bool{}, reads: map[patient.Index]keptTokenRead{}},
	}, nil
}

// Close cancels the calls to the ledger. Later use of the account fails.
func (account *Account) Close() {
	account.cancel()
	account.store.closeStore()
}

// Attempt describes an attempt that the agent joins.
type Attempt struct {
	// IsEvaluation makes SelectPatients fail instead of selecting nobody while a lookup or a hold is pending, because an
	// aggregator skips an evaluation round whose clients name no patients.
	IsEvaluation bool
	// NeedsAllPatients makes it fail instead of omitting any patient whose lookup is pending.
	NeedsAllPatients bool

	ID *pomonav1.AttemptID
	// NoiseMultiplier and SamplingRate are those of the approved specification.
	NoiseMultiplier, SamplingRate float64
	// LastCommit comes from the announcement, and may be nil.
	LastCommit *pomonav1.CommitSummary
}

// computeCosts returns the cost of a mechanism under each policy.
func (state *state) computeCosts(noiseMultiplier, samplingRate float64) (costUnits []uint64, err error) {
	costUnits = make([]uint64, len(state.policies))
	for id, policy := range state.policies {
		costUnits[id], err = accounting.ComputeCostUnits(noiseMultiplier, samplingRate, int(policy.Order))
		if err != nil {
			return nil, err
		}
	}
	return costUnits, nil
}

// selection divides patients by whether they have the allowance for a cost.
type selection struct {
	// blocked patients lack only what pending uploads hold. unknown patients have no recorded policy, or a retired index.
	allowed, blocked, unknown, exhausted []patient.Index
	costUnits                            []uint64
	duplicateCount                       int
}

// dividePatients omits the keys of omittedDuplicates. Any other duplicate needs its own allowance, and its
// person's allowance for one cost of each token.
func (account *Account) dividePatients(
	state *state, attempt Attempt, patients []patient.Index, omittedDuplicates map[patient.Index]patient.Index,
) (selection, error) {
	costUnits, err := state.computeCosts(attempt.NoiseMultiplier, attempt.SamplingRate)
	if err != nil {
		return selection{}, err
	}
	result := selection{allowed: make([]patient.Index, 0, len(patients)), costUnits: costUnits}
	duplicates := state.groupDuplicates()
	for position, stored := range state.entries.findEntries(patients) {
		index := patients[position]
		if stored == nil || stored.isRetired {
			result.unknown = append(result.unknown, index)
			continue
		}
		isAllowed, isAllowedWithoutHolds := account.checkAllowance(state, stored, costUnits, 1)
		if len(state.keptIndexes) > 0 {
			kept, others, costCount := stored, duplicates[index], 1
			if keptIndex, isDuplicate := state.keptIndexes[index]; isDuplicate {
				kept, others = state.findPersonEntries(keptIndex, duplicates[keptIndex])
				costCount += len(others)
			}
			combined, isBounded := state.combineEntries(*kept, others)
			if _, isOmitted := omittedDuplicates[index]; isOmitted {
				result.duplicateCount++
				continue
			}
			if !isBounded {
				continue
			}
			isPersonAllowed, isPersonAllowedWithoutHolds := account.checkAllowance(state, &combined, costUnits, costCount)
			isAllowed, isAllowedWithoutHolds = isAllowed && isPersonAllowed, isAllowedWithoutHolds && isPersonAllowedWithoutHolds
		}
		switch {
		case isAllowed:
			result.allowed = append(result.allowed, index)
		case isAllowedWithoutHolds:
			result.blocked = append(result.blocked, index)
		default:
			result.exhausted = append(result.exhausted, index)
		}
	}
	return result, nil
}

// checkAllowance reports whether stored has the allowance for costCount times its policy's value of costUnits.
func (account *Account) checkAllowance(state *state, stored *entry, costUnits []uint64, costCount int) (isAllowed, isAllowedWithoutHolds bool) {
	requiredUnits := stored.settled.MaxUnits
	if account.options.IsStrict {
		requiredUnits = stored.settled.WorstCaseUnits
	}
	for range costCount {
		requiredUnits = addUnits(requiredUnits, costUnits[stored.policyID])
	}
	capacityUnits := state.policies[stored.policyID].CapacityUnits
	return addUnits(requiredUnits, stored.heldUnits) <= capacityUnits, requiredUnits <= capacityUnits
}

// SelectPatients returns those of patients, in order, who have the allowance for attempt. It calls the ledger only
// for new patients, merges, and uploads that attempt.LastCommit does not settle. Once ctx ends it stops waiting for the
// answers, and omits the patients who depend on them.
func (account *Account) SelectPatients(
	ctx context.Context, attempt Attempt, patients []patient.Index,
) ([]patient.Index, error) {
	if err := cmp.Or(account.settleFromSummary(attempt), account.releaseAbandonedUploads(attempt.ID)); err != nil {
		return nil, err
	}
	var selected selection
	var queried []*statev1.PendingUpload
	var polledShards []uint32
	err := account.store.runTransaction(func(state *state) (_ *statev1.AccountRecord, err error) {
		selected, err = account.dividePatients(state, attempt, patients, state.keptIndexes)
		account.store.startJoin(attempt.ID, state.keptIndexes)
		queried = state.scheduleQueries(attempt.ID, selected.blocked, time.Now())
		polledShards = account.scheduleMergePolls(state, selected.unknown)
		return nil, err
	})
	if err != nil {
		return nil, err
	}
	if err := account.queryLedger(ctx, selected, queried, polledShards); err != nil {
		return nil, err
	}
	if len(selected.blocked)+len(selected.unknown)+len(polledShards) > 0 {
		err = account.store.runTransaction(func(state *state) (_ *statev1.AccountRecord, err error) {
			selected, err = account.dividePatients(state, attempt, patients, state.keptIndexes)
			return nil, err
		})
	}
	if pendingCount := len(selected.blocked) + len(selected.unknown); err == nil && attempt.IsEvaluation &&
		len(selected.allowed) == 0 && pendingCount > 0 {
		err = fmt.Errorf("no evaluation patient is selected, and %d await a policy lookup or the end of a hold", pendingCount)
	}
	if err == nil && attempt.NeedsAllPatients && len(selected.unknown) > 0 {
		err = fmt.Errorf("%d patients await a policy lookup, and the statistics would lack them", len(selected.unknown))
	}
	return selected.allowed, cmp.Or(err, account.store.checkWritable())
}

// Denials divides the patients whom an account denies in an attempt.
type Denials struct {
	// Exhausted has, in order, those who lack the allowance even without any hold.
	Exhausted []patient.Index
	// HeldCount counts those who lack it only because of a hold, and DuplicateCount the tokens that were merged into another.
	HeldCount, DuplicateCount int
}

// ListDenied returns the denials among patients.
func (account *Account) ListDenied(attempt Attempt, patients []patient.Index) (Denials, error) {
	var selected selection
	err := account.store.runTransaction(func(state *state) (_ *statev1.AccountRecord, err error) {
		selected, err = account.dividePatients(state, attempt, patients, state.keptIndexes)
		return nil, err
	})
	return Denials{Exhausted: selected.exhausted, HeldCount: len(selected.blocked), DuplicateCount: selected.duplicateCount}, err
}

// Admission is the verified result of a join.
type Admission struct {
	// Patients is in ascending order.
	Patients    []patient.Index
	RosterIndex uint32
	// MaxNoiseMultiplier is the sum's noise multiplier if the whole roster survives.
	MaxNoiseMultiplier float64
}

// Hold is the allowance that an account holds for one upload.
type Hold struct {
	// Patients are the admitted patients whose data the agent may use.
	Patients []patient.Index
	syncOnce func() error
	account  *Account
	uploadID uint64
}

// Release ends the hold at no cost, even in a strict account. The caller must never mask the update.
func (hold Hold) Release() error {
	if hold.account == nil {
		return nil
	}
	return hold.account.applySettlement(&statev1.UploadSettlement{UploadId: hold.uploadID, Unsent: true})
}

// WaitUntilDurable returns nil once the hold is on disk. From then on, a strict account pays for it whatever the outcome. A Hold
// that no account returned has nothing to wait for.
func (hold Hold) WaitUntilDurable() error {
	if hold.syncOnce == nil {
		return nil
	}
	return hold.syncOnce()
}

// HoldAllowance holds the worst-case cost for each admitted patient who has the allowance. A concurrent attempt may
// have taken it since SelectPatients, which must precede the join. It omits the patients of other clients' uploads to
// the same attempt, because k updates in one sum cost k² times as much as one. The write to disk overlaps the caller's training.
func (account *Account) HoldAllowance(attempt Attempt, admission Admission) (Hold, error) {
	hold, blocking, err := account.tryHold(attempt, admission, true)
	if len(blocking) == 0 {
		return hold, err
	}
	// The ledger has admitted the blocked patients, so it has probably ended those uploads at a lower cost.
	areUndecided := account.settleBlockingUploads(blocking)
	if hold, blocking, err = account.tryHold(attempt, admission, !areUndecided); len(blocking) > 0 {
		return Hold{}, errAdmissionBlocked
	}
	return hold, err
}

// tryHold with canDefer holds nothing if pending uploads block an admitted patient, and returns those uploads.
func (account *Account) tryHold(attempt Attempt, admission Admission, canDefer bool) (_ Hold, blocking []*statev1.PendingUpload, err error) {
	hold := Hold{account: account, uploadID: rand.Uint64()}
	err = account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		patients, err := account.store.omitRepeatedPatients(attempt.ID, account.options.Client, admission.Patients)
		if err != nil {
			return nil, err
		}
		// The ledger admitted a later duplicate before its merge, and charges it whether or not the update has it.
		selected, err := account.dividePatients(state, attempt, patients, account.store.findJoin(attempt.ID).keptIndexes)
		for _, upload := range state.uploads {
			if canDefer && slices.ContainsFunc(selected.blocked, upload.hasPatient) {
				blocking = append(blocking, upload.PendingUpload)
			}
		}
		if len(blocking) > 0 {
			return nil, nil
		}
		if hold.Patients = selected.allowed; len(hold.Patients) == 0 {
			return nil, err
		}
		upload := &statev1.PendingUpload{
			Id: hold.uploadID, Attempt: attempt.ID, Client: account.options.Client, RosterIndex: admission.RosterIndex,
			WorstCaseUnits: selected.costUnits, TimeUnixMs: time.Now().UnixMilli(), LedgerPolicyIds: state.ledgerPolicyIDs,
			IsUnmasked: account.options.IsStrict,
		}
		upload.BestCaseUnits, err = state.computeCosts(admission.MaxNoiseMultiplier, attempt.SamplingRate)
		if err != nil {
			return nil, err
		}
		upload.PatientList, err = patient.EncodeList(hold.Patients)
		record := state.buildSettlementRecord(state.listRollbackSettlements(upload)...)
		record.Uploads = []*statev1.PendingUpload{upload}
		return record, err
	})
	if err != nil || len(hold.Patients) == 0 {
		return Hold{}, blocking, err
	}
	if account.options.IsStrict {
		hold.syncOnce = sync.OnceValue(func() error { return account.recordMasking(hold.uploadID) })
		return hold, nil, nil
	}
	hold.syncOnce = sync.OnceValue(account.store.syncFile)
	go func() { _ = hold.WaitUntilDurable() }()
	return hold, nil, nil
}
