package service

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// This file applies each policy's ceiling, max_allowance_share, to studies and direct transactions.

const ceilingRefusalPrefix = "one release exceeds the max_allowance_share of every policy: "

// ceilingLookupTimeout bounds a budget read's wait for a policy that the node lacks.
const ceilingLookupTimeout = time.Second

// UpdatePolicy implements LedgerService.
func (service *Service) UpdatePolicy(
	ctx context.Context, request *pomonav1.UpdatePolicyRequest,
) (*pomonav1.UpdatePolicyResponse, error) {
	if err := validatePolicyUpdate(request); err != nil {
		return nil, asInvalidArgument(err)
	}
	update := &statev1.UpdatePolicy{
		Name: request.Name, MaxAllowanceShare: request.MaxAllowanceShare, RequestId: cmp.Or(request.RequestId, rand.Uint64()),
		UnlockPerYear: request.UnlockPerYear, TransactionFloor: request.TransactionFloor,
	}
	if err := service.requireVersion(clusterversion.Fourth, "unlock_per_year or transaction_floor"); err == nil {
		if update.Caller, err = service.describePolicyCaller(ctx); err != nil {
			return nil, err
		}
	} else if update.UnlockPerYear != nil || update.TransactionFloor != nil {
		return nil, err
	}
	policy, err := service.policies.UpdatePolicy(ctx, update)
	if err == nil {
		err = service.publishPolicies(ctx)
	}
	return &pomonav1.UpdatePolicyResponse{Policy: policy}, err
}

// maxUnlockPerYear is about 30 allowances a second.
const maxUnlockPerYear = 1e9

func validatePolicyUpdate(request *pomonav1.UpdatePolicyRequest) error {
	if rate := request.GetUnlockPerYear(); !(rate >= 0 && rate <= maxUnlockPerYear) {
		return fmt.Errorf("unlock_per_year is %v, expected 0 to %v", rate, maxUnlockPerYear)
	}
	if floor := request.GetTransactionFloor(); !(floor >= 0 && floor <= 1) {
		return fmt.Errorf("transaction_floor is %v, expected 0 to 1", floor)
	}
	err := identity.ValidateName("name", request.Name)
	if request.MaxAllowanceShare != 0 || request.UnlockPerYear == nil && request.TransactionFloor == nil {
		err = cmp.Or(err, accounting.ValidateAllowanceShare(request.MaxAllowanceShare))
	}
	return err
}

// computeFloorUnits returns what a direct transaction must leave to a patient, by policy ID, or nil if no policy has a floor.
func computeFloorUnits(policies []*pomonav1.Policy) (floorUnits []uint64) {
	for id, policy := range policies {
		if policy.TransactionFloor > 0 {
			floorUnits = append(floorUnits, make([]uint64, id+1-len(floorUnits))...)
			floorUnits[id] = accounting.ComputeShareUnits(policy.CapacityUnits, policy.TransactionFloor)
		}
	}
	return floorUnits
}

// listFloorBillionths returns the floors as shares, by policy ID, or nil if none can bind a patient of another policy.
func (service *Service) listFloorBillionths(policies []*pomonav1.Policy) (billionths []uint64) {
	for id, policy := range policies {
		if policy.TransactionFloor > 0 && len(policies) > 1 && service.members.Placements.GetClusterVersion() >= clusterversion.Fifth {
			billionths = append(billionths, make([]uint64, id+1-len(billionths))...)
			billionths[id] = uint64(math.Round(policy.TransactionFloor * accounting.ShareDenominator))
		}
	}
	return billionths
}

// publishPolicies makes a change take effect before its call returns. A node that lacks a new policy has no cost for it, and
// would deny its patients. So would a study that has no grant under it.
func (service *Service) publishPolicies(ctx context.Context) error {
	err := service.fenceEarlierCeilings(ctx)
	if err == nil {
		service.reconcileGrants(ctx)
	}
	return err
}

// fenceEarlierCeilings gives this node's policies to every decision group, so that a node that has missed them learns of
// them from the first group that it uses, even while the catalog is down.
func (service *Service) fenceEarlierCeilings(ctx context.Context) error {
	policies := service.policies.GetPolicies()
	required := &statev1.RequirePolicies{Version: policycache.ComputeVersion(policies), Policies: policies}
	if required.Version == 0 {
		return nil
	}
	return service.proposeToDecisionGroups(ctx,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RequirePolicies{RequirePolicies: required}})
}

// retryWithStudyPolicies is [retryWithGroupPolicies] for the decision group of a study.
func retryWithStudyPolicies[Response any](ctx context.Context, service *Service, name string, call func() (Response, error)) (Response, error) {
	group, err := service.router.FindStudyGroup(ctx, name)
	if err != nil {
		return *new(Response), err
	}
	return retryWithGroupPolicies(ctx, service, group, call)
}

// retryWithGroupPolicies repeats call, with the policies of group, if that has rejected the node's.
func retryWithGroupPolicies[Response any](
	ctx context.Context, service *Service, group sharding.GroupID, call func() (Response, error),
) (Response, error) {
	response, err := call()
	// The node's own refusal reaches no group, and may be from a ceiling that has since been raised.
	mayBeOutdated := apierror.GetReason(err) == apierror.InvalidArgument && strings.Contains(err.Error(), ceilingRefusalPrefix)
	if !decision.IsOutdatedPolicies(err) && !mayBeOutdated {
		return response, err
	}
	listing := &statev1.DecisionQuery_ListRequiredPolicies{ListRequiredPolicies: &pomonav1.ListPoliciesRequest{}}
	result, err := service.router.QueryDecisions(ctx, group, &statev1.DecisionQuery{Operation: listing})
	if err != nil {
		return response, err
	}
	version := policycache.ComputeVersion(service.policies.MergePolicies(result.RequiredPolicies.GetPolicies()))
	response, err = call()
	// The group lacks a reserved policy whose creation was interrupted, or preceded cluster version 3.
	if decision.IsMissingCost(err) && service.policies.FetchFromPeers(ctx, version) {
		response, err = call()
	}
	if decision.IsOutdatedPolicies(err) {
		// The ceiling has changed again, no reachable peer has the policy, or the node has also missed the rise of the cluster version.
		err = apierror.New(apierror.Unavailable, "the node has missed a change of a policy's ceiling: repeat the call")
	}
	return response, err
}

// setCeilingShares sets the ceilings that a new study keeps, by policy ID, and returns those policies. If isNew, it refuses
// a study of which they admit no round.
func (service *Service) setCeilingShares(
	ctx context.Context, spec *studyspec.Spec, create *statev1.CreateStudy, isNew bool,
) ([]*pomonav1.Policy, error) {
	// The study keeps these ceilings for good, so the cache is refreshed first.
	if _, err := service.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{}); err != nil {
		return nil, err
	}
	costs, policies, err := service.computeRoundCosts(ctx, spec)
	if err == nil && isNew {
		err = costs.checkCeilings(spec, policies)
	}
	for _, policy := range policies {
		create.CeilingShares = append(create.CeilingShares, policy.MaxAllowanceShare)
	}
	create.PolicyVersion = policycache.ComputeVersion(policies)
	return policies, err
}

// computeSpendLimits returns the study's limit under each policy, or nil if it may spend every allowance in full.
func (definition *studyDefinition) computeSpendLimits(policies []*pomonav1.Policy) []uint64 {
	created := &pomonav1.Study{CeilingShares: definition.ceilingShares}
	limitUnits, isLimited := make([]uint64, len(policies)), false
	for id, policy := range policies {
		share := definition.ComputeAllowedShare(policy, created)
		limitUnits[id], isLimited = accounting.ComputeShareUnits(policy.CapacityUnits, share), isLimited || share < 1
	}
	if !isLimited {
		return nil
	}
	return limitUnits
}

// applyCeilings zeroes the cost of one release, which denies the patients, under each policy whose ceiling it
// exceeds. It returns an error if that is every policy.
func applyCeilings(costUnits []uint64, policies []*pomonav1.Policy) error {
	exceededCount := 0
	for id, policy := range policies {
		units, limitUnits := costUnits[id], accounting.ComputeShareUnits(policy.CapacityUnits, policy.MaxAllowanceShare)
		if policy.MaxAllowanceShare == 1 || units <= limitUnits {
			continue
		}
		costUnits[id] = 0
		if exceededCount++; exceededCount == len(policies) {
			return apierror.New(apierror.InvalidArgument, ceilingRefusalPrefix+
				"it costs %.6g under policy %q, whose max_allowance_share %v allows %.6g; "+
				"raise noise_multiplier, or ask the operator to raise the ceiling",
				accounting.RoundUpToRDP(units), policy.Name, policy.MaxAllowanceShare, accounting.RoundDownToRDP(limitUnits))
		}
	}
	return nil
}

// restoreCeiling replaces the shard's copy of the policy in budget, which has no ceiling or floor, with the node's.
func (service *Service) restoreCeiling(ctx context.Context, budget *pomonav1.GetBudgetResponse) error {
	policyID := int(budget.Policy.GetId())
	if policyID >= len(service.policies.GetPolicies()) {
		service.fetchPolicy(ctx, policyID)
	}
	policies := service.policies.GetPolicies()
	if policyID >= len(policies) {
		return apierror.New(apierror.Unavailable,
			"the node lacks policy %q, and neither a group nor a peer has sent it: repeat the call", budget.Policy.GetName())
	}
	budget.Policy = policies[policyID]
	return nil
}

// fetchPolicy asks the catalog, every decision group and every peer, until the cache has policyID. Each group stores every
// policy whose creation was acknowledged. A peer's cache serves while only the patient's shard has a quorum.
func (service *Service) fetchPolicy(ctx context.Context, policyID int) {
	ctx, cancel := context.WithTimeout(ctx, ceilingLookupTimeout)
	defer cancel()
	var running sync.WaitGroup
	startFetch := func(fetch func() []*pomonav1.Policy) {
		running.Go(func() {
			if policyID < len(service.policies.MergePolicies(fetch())) {
				cancel()
			}
		})
	}
	startFetch(func() []*pomonav1.Policy {
		policies, _ := service.policies.ListPolicies(ctx)
		return policies
	})
	startFetch(func() []*pomonav1.Policy {
		service.policies.FetchFromPeers(ctx, policycache.ComputeVersion(service.policies.GetPolicies()))
		return nil
	})
	for index := range uint32(service.getLayout().DecisionGroupCount) {
		startFetch(func() []*pomonav1.Policy {
			listing := &statev1.DecisionQuery_ListRequiredPolicies{ListRequiredPolicies: &pomonav1.ListPoliciesRequest{}}
			result, _ := service.router.QueryDecisions(ctx, sharding.MakeDecisionGroupID(index), &statev1.DecisionQuery{Operation: listing})
			return result.GetRequiredPolicies().GetPolicies()
		})
	}
	running.Wait()
}
