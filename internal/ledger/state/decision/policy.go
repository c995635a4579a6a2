package decision

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	// requiredPoliciesKey holds the RequirePolicies command with the highest version, and is absent before the first.
	requiredPoliciesKey = "#policies"

	outdatedPoliciesMessage = "the node has missed a change of a policy's ceiling"
	missingCostMessage      = outdatedPoliciesMessage + ": cost_units"
)

// IsOutdatedPolicies reports whether err is the rejection of a command for its policy_version or a missing cost.
func IsOutdatedPolicies(err error) bool {
	return apierror.GetReason(err) == apierror.Stale && strings.Contains(err.Error(), outdatedPoliciesMessage)
}

// IsMissingCost reports whether err is the rejection of a commit that has fewer cost_units than its reservation.
func IsMissingCost(err error) bool {
	return IsOutdatedPolicies(err) && strings.Contains(err.Error(), missingCostMessage)
}

func (group *Group) loadRequiredPolicies() error {
	group.requiredPolicies = new(statev1.RequirePolicies)
	if encoded, _ := group.store.Get([]byte(requiredPoliciesKey)); proto.Unmarshal(encoded, group.requiredPolicies) != nil {
		return fmt.Errorf("the record at key %q is corrupt", requiredPoliciesKey)
	}
	return nil
}

func (group *Group) requirePolicies(command *statev1.RequirePolicies) *statev1.DecisionResult {
	if command.Version > group.requiredPolicies.Version {
		group.requiredPolicies = command
		group.store.Set([]byte(requiredPoliciesKey), statestore.Marshal(command))
	}
	return &statev1.DecisionResult{}
}

// checkPolicyVersion rejects a command to which its node has applied outdated ceilings.
func (group *Group) checkPolicyVersion(command *statev1.DecisionCommand) *statev1.DecisionResult {
	var version uint64
	switch operation := command.Operation.(type) {
	case *statev1.DecisionCommand_OpenTransaction:
		version = operation.OpenTransaction.GetPolicyVersion()
	case *statev1.DecisionCommand_OpenAttempt:
		version = operation.OpenAttempt.GetPolicyVersion()
	case *statev1.DecisionCommand_CreateStudy:
		version = operation.CreateStudy.GetPolicyVersion()
	default:
		return nil
	}
	if required := group.requiredPolicies.Version; version < required {
		return reject(apierror.Stale, "%s: policy_version is %d, expected at least %d", outdatedPoliciesMessage, version, required)
	}
	return nil
}

// checkCommitPolicies rejects a commit whose node has computed no cost for a reserved policy, because it has missed its creation.
func (group *Group) checkCommitPolicies(requestedUnits, reservedUnits []uint64) *statev1.DecisionResult {
	if len(requestedUnits) == 0 || len(requestedUnits) >= len(reservedUnits) || !group.hasThirdVersion() {
		return nil
	}
	return reject(apierror.Stale, "%s has %d elements, expected at least %d", missingCostMessage, len(requestedUnits), len(reservedUnits))
}
