package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// CreatePolicy implements LedgerService.
func (service *Service) CreatePolicy(ctx context.Context, request *pomonav1.CreatePolicyRequest) (*pomonav1.CreatePolicyResponse, error) {
	policy, err := derivePolicy(request)
	if err != nil {
		return nil, asInvalidArgument(err)
	}
	command := &statev1.CreatePolicy{Request: makePolicyParameters(request), Policy: policy}
	if service.members.Placements.GetClusterVersion() >= clusterversion.Fifth {
		if command.Caller, err = service.describePolicyCaller(ctx); err != nil {
			return nil, err
		}
	}
	if policy, err = service.policies.CreatePolicy(ctx, command); err != nil {
		return nil, err
	}
	return &pomonav1.CreatePolicyResponse{Policy: policy}, service.publishPolicies(ctx)
}

// describePolicyCaller is [describeCaller] for a command that advances the pools.
func (service *Service) describePolicyCaller(ctx context.Context) (*statev1.Caller, error) {
	now, err := service.router.ReadMajorityTime(ctx)
	return &statev1.Caller{Actor: getActor(ctx), TimeUnixNs: now.UnixNano()}, err
}

func makePolicyParameters(request *pomonav1.CreatePolicyRequest) *statev1.PolicyParameters {
	parameters := &statev1.PolicyParameters{Name: request.Name, Delta: request.Delta, Order: request.Order}
	if request.MaxAllowanceShare != accounting.DefaultCeilingShare {
		parameters.MaxAllowanceShare = request.MaxAllowanceShare
	}
	switch allowance := request.Allowance.(type) {
	case *pomonav1.CreatePolicyRequest_Epsilon:
		parameters.Allowance = &statev1.PolicyParameters_Epsilon{Epsilon: allowance.Epsilon}
	case *pomonav1.CreatePolicyRequest_CapacityUnits:
		parameters.Allowance = &statev1.PolicyParameters_CapacityUnits{CapacityUnits: allowance.CapacityUnits}
	}
	return parameters
}

func derivePolicy(request *pomonav1.CreatePolicyRequest) (*pomonav1.Policy, error) {
	share := cmp.Or(request.MaxAllowanceShare, accounting.DefaultCeilingShare)
	err := cmp.Or(identity.ValidateName("name", request.Name), accounting.ValidateAllowanceShare(share))
	if err != nil {
		return nil, err
	}
	policy := &pomonav1.Policy{
		Name:          request.Name,
		Epsilon:       request.GetEpsilon(),
		Delta:         request.Delta,
		CapacityUnits: request.GetCapacityUnits(),
	}
	policy.MaxAllowanceShare, policy.InitialMaxAllowanceShare = share, share
	order := int(request.Order)
	switch request.Allowance.(type) {
	case *pomonav1.CreatePolicyRequest_Epsilon:
		if order == 0 {
			if order, err = accounting.ComputeDefaultOrder(policy.Epsilon, policy.Delta); err != nil {
				return nil, err
			}
		}
		policy.CapacityUnits, err = accounting.ComputeCapacityUnits(policy.Epsilon, policy.Delta, order)
	case *pomonav1.CreatePolicyRequest_CapacityUnits:
		if policy.CapacityUnits > accounting.MaxCapacityUnits {
			return nil, fmt.Errorf("capacity_units is %d, expected at most %d", policy.CapacityUnits, accounting.MaxCapacityUnits)
		}
		policy.Epsilon, err = accounting.ComputeEpsilon(accounting.RoundUpToRDP(policy.CapacityUnits), policy.Delta, order)
	default:
		err = errors.New("allowance is unset, expected epsilon or capacity_units")
	}
	policy.Order = uint32(order)
	return policy, err
}

// ListPolicies implements LedgerService. While the catalog is unreachable, it
// answers from the node's cache.
func (service *Service) ListPolicies(ctx context.Context, _ *pomonav1.ListPoliciesRequest) (*pomonav1.ListPoliciesResponse, error) {
	policies, err := service.policies.ListPolicies(ctx)
	if err != nil && len(policies) == 0 {
		return nil, err
	}
	return &pomonav1.ListPoliciesResponse{Policies: policies}, nil
}

// computeCosts returns the cost of mechanism by policy ID, and those policies.
func (service *Service) computeCosts(ctx context.Context, mechanism *pomonav1.Mechanism) ([]uint64, []*pomonav1.Policy, error) {
	noiseMultiplier, samplingRate := mechanism.GetNoiseMultiplier(), cmp.Or(mechanism.GetSamplingRate(), 1)
	if err := cmp.Or(accounting.ValidateNoiseMultiplier(noiseMultiplier), accounting.ValidateSamplingRate(samplingRate)); err != nil {
		return nil, nil, apierror.New(apierror.InvalidArgument, "mechanism: %v", err)
	}
	policies, err := service.policies.ListCachedPolicies(ctx)
	if err != nil {
		return nil, nil, err
	}
	costUnits := make([]uint64, len(policies))
	for id, policy := range policies {
		if costUnits[id], err = accounting.ComputeCostUnits(noiseMultiplier, samplingRate, int(policy.Order)); err != nil {
			return nil, nil, apierror.New(apierror.InvalidArgument, "mechanism under policy %q: %v", policy.Name, err)
		}
	}
	return costUnits, policies, nil
}
