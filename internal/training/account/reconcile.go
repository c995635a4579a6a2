package account

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Status is the result of comparing one patient's balance with the accounts.
type Status string

// The values of Status. A patient has the first that applies.
const (
	// StatusMissing means that the ledger does not list a patient who may have contributed.
	StatusMissing Status = "missing"
	// StatusPolicyChanged means that the order or the capacity is not the one that an account recorded.
	StatusPolicyChanged Status = "policy_changed"
	// StatusOverspent means that the accounts' confirmed charges together exceed the capacity.
	StatusOverspent Status = "overspent"
	// StatusUndercharged means that the ledger has less spend than the accounts' confirmed charges.
	StatusUndercharged Status = "undercharged"
	StatusConsistent   Status = "consistent"
)

// Balance is one patient's balance in the ledger, and their total in the accounts.
type Balance struct {
	Index patient.Index
	// Policy is the ledger's, or an account's with StatusMissing.
	Policy *pomonav1.Policy
	// For a duplicate of a merge, these are the person's.
	CommittedUnits, HeldUnits uint64
	Spend                     Spend
	// AccountCount is the number of accounts that have held allowance for the patient.
	AccountCount int
	Status       Status
	// kept is set for a duplicate of a merge, and has the index and the policy of the kept token.
	kept *Balance
}

// HospitalLedger is the part of the ledger's API that ReconcileAccounts uses.
type HospitalLedger interface {
	Ledger
	GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error)
	ListHospitalBudgets(
		context.Context, *pomonav1.ListHospitalBudgetsRequest,
	) (*pomonav1.ListHospitalBudgetsResponse, error)
}

// ReconcileAccounts compares the account files at paths with the balances of the caller's hospital. It returns the
// ledger's patients in ascending order, and then the missing ones. It changes no file, and rounds may be running.
func ReconcileAccounts(ctx context.Context, ledger HospitalLedger, paths []string) ([]Balance, error) {
	// The accounts are read first. Every charge that they confirm is then in the balances, as spend or as a hold.
	states := make([]*state, len(paths))
	for position, path := range paths {
		var err error
		if states[position], err = readSettledState(ctx, ledger, path); err != nil {
			return nil, err
		}
	}
	balances, err := fetchBalances(ctx, ledger)
	if err != nil {
		return nil, err
	}
	positions := make(map[patient.Index]int, len(balances))
	for position := range balances {
		positions[balances[position].Index] = position
	}
	for _, state := range states {
		for _, stored := range state.entries.listEntries() {
			if stored.settled == (Spend{}) || stored.isRetired {
				continue
			}
			index, policy := stored.index, state.policies[stored.policyID]
			position, found := positions[index]
			if !found {
				position, positions[index] = len(balances), len(balances)
				balances = append(balances, Balance{Index: index, Policy: policy, Status: StatusMissing})
			}
			balances[position].addAccount(policy, stored.settled)
		}
	}
	checkPersons(balances, positions)
	return balances, nil
}

func (balance *Balance) addAccount(policy *pomonav1.Policy, spend Spend) {
	balance.Spend.addSpend(spend)
	balance.AccountCount++
	isPolicyChanged := policy.Order != balance.Policy.Order || policy.CapacityUnits != balance.Policy.CapacityUnits
	if isPolicyChanged && balance.Status != StatusMissing {
		balance.Status = StatusPolicyChanged
	}
}

// checkPersons compares each balance with the confirmed charges of all of the person's tokens. It omits the charges at
// another order than the kept token's, which are not comparable.
func checkPersons(balances []Balance, positions map[patient.Index]int) {
	mergedUnits := map[patient.Index]uint64{}
	for _, balance := range balances {
		if balance.kept == nil {
			continue
		}
		keptIndex := balance.kept.Index
		units, isCounted := mergedUnits[keptIndex]
		if position, isListed := positions[keptIndex]; isListed && !isCounted {
			units = balances[position].Spend.MinUnits
		}
		if balance.Policy.Order == balance.kept.Policy.Order {
			units = addUnits(units, balance.Spend.MinUnits)
		}
		mergedUnits[keptIndex] = units
	}
	for position := range balances {
		balance := &balances[position]
		person := cmp.Or(balance.kept, balance)
		units, isMerged := mergedUnits[person.Index]
		if !isMerged {
			units = balance.Spend.MinUnits
		}
		switch {
		case balance.Status == StatusMissing || balance.Status == StatusPolicyChanged:
		case units > person.Policy.CapacityUnits || balance.Spend.MinUnits > balance.Policy.CapacityUnits:
			balance.Status = StatusOverspent
		case units > balance.CommittedUnits+balance.HeldUnits:
			balance.Status = StatusUndercharged
		}
	}
}

// readSettledState settles the pending uploads in memory. An undecided one counts as unconfirmed, at the worst case.
func readSettledState(ctx context.Context, ledger Ledger, path string) (*state, error) {
	state, err := readState(path)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	_, err = fetchSettlements(ctx, ledger, state.listUploads(), func(settlement *statev1.UploadSettlement) error {
		mutex.Lock()
		defer mutex.Unlock()
		state.settleUpload(settlement)
		return nil
	})
	for _, upload := range state.listUploads() {
		state.settleUpload(buildSettlement(upload, nil, false))
	}
	return state, err
}

func fetchBalances(ctx context.Context, ledger HospitalLedger) ([]Balance, error) {
	layout, err := ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return nil, err
	}
	pagesByShard := make([][]*pomonav1.ListHospitalBudgetsResponse, min(layout.GetShardCount(), patient.MaxShardCount))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCallCount)
	for shard := range pagesByShard {
		group.Go(func() (err error) {
			pagesByShard[shard], err = fetchShardPages(groupCtx, ledger, uint32(shard))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// The policies are read last, so that they include that of every listed patient.
	response, err := ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	if err != nil {
		return nil, err
	}
	var balances []Balance
	for _, page := range slices.Concat(pagesByShard...) {
		if balances, err = appendBalances(balances, page, response.GetPolicies()); err != nil {
			return nil, fmt.Errorf("the ledger's balances are invalid: %w", err)
		}
	}
	return balances, nil
}

func fetchShardPages(
	ctx context.Context, ledger HospitalLedger, shard uint32,
) (pages []*pomonav1.ListHospitalBudgetsResponse, err error) {
	for firstSlot := uint32(0); ; {
		request := &pomonav1.ListHospitalBudgetsRequest{Shard: shard, FirstSlot: firstSlot}
		page, err := ledger.ListHospitalBudgets(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("list the balances of shard %d: %w", shard, err)
		}
		if pages = append(pages, page); page.NextSlot <= firstSlot {
			return pages, nil
		}
		firstSlot = page.NextSlot
	}
}

func appendBalances(
	balances []Balance, page *pomonav1.ListHospitalBudgetsResponse, policies []*pomonav1.Policy,
) ([]Balance, error) {
	count := len(page.PatientIndexes)
	if len(page.PolicyIds) != count || len(page.RemainingUnits) != count || len(page.HeldUnits) != count {
		return nil, fmt.Errorf("a column does not have one value for each of %d patient_indexes", count)
	}
	keptBudgets := map[patient.Index]*pomonav1.KeptBudget{}
	for _, kept := range page.KeptBudgets {
		keptBudgets[kept.GetDuplicateIndex()] = kept
	}
	for position, index := range page.PatientIndexes {
		balance, err := buildBalance(index, uint32(page.PolicyIds[position]), page.RemainingUnits[position], page.HeldUnits[position], policies)
		if err != nil {
			return nil, err
		}
		if budget, isDuplicate := keptBudgets[index]; isDuplicate {
			kept, err := buildBalance(budget.GetKeptIndex(), budget.GetPolicyId(), budget.GetRemainingUnits(), budget.GetHeldUnits(), policies)
			if err != nil {
				return nil, err
			}
			balance.CommittedUnits, balance.HeldUnits, balance.Status, balance.kept = kept.CommittedUnits, kept.HeldUnits, kept.Status, &kept
		}
		balances = append(balances, balance)
	}
	return balances, nil
}

func buildBalance(index patient.Index, policyID uint32, remainingUnits, heldUnits uint64, policies []*pomonav1.Policy) (Balance, error) {
	if int(policyID) >= len(policies) {
		return Balance{}, fmt.Errorf("patient index %d has policy ID %d, expected less than %d", index, policyID, len(policies))
	}
	capacityUnits := policies[policyID].CapacityUnits
	balance := Balance{Index: index, Policy: policies[policyID], HeldUnits: heldUnits, Status: StatusUndercharged}
	if unspentUnits := addUnits(remainingUnits, heldUnits); unspentUnits <= capacityUnits {
		balance.CommittedUnits, balance.Status = capacityUnits-unspentUnits, StatusConsistent
	}
	return balance, nil
}
