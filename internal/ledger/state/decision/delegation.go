package decision

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// A name, which is a study's or a transaction's key, exists in at most one decision group, however many are added.
//
// A name's first group is its hash modulo the ledger's first count of groups. Each later count is a multiple of the one
// before, so under it the name hashes to the same group or to an added one. A group keeps every name that it has when it
// applies DelegateNames. It delegates every other name that now hashes elsewhere: it never creates that name, and never
// reports it as absent. A caller goes on to the next group only after this one has said so, and so no placement, however
// stale, can lead to a second copy.
//
//	"#delegation"         DelegationRecord
//	"#kept/" study name   present if the group keeps the name of a study that does not exist
const (
	delegationKey  = "#delegation"
	keptNamePrefix = "#kept/"
)

func (group *Group) loadDelegation() error {
	group.delegation = new(statev1.DelegationRecord)
	if encoded, _ := group.store.Get([]byte(delegationKey)); proto.Unmarshal(encoded, group.delegation) != nil ||
		len(group.delegation.MinKeyTimesUnixMs) != len(group.delegation.DecisionGroupCounts) {
		return fmt.Errorf("the record at key %q is corrupt", delegationKey)
	}
	return nil
}

// ListGroupCounts returns the count of each DelegateNames command that has had an effect, in ascending order.
func (group *Group) ListGroupCounts() []uint32 {
	return slices.Clone(group.delegation.DecisionGroupCounts)
}

// GetRequirements returns the group's highest RequirePolicies command, which the caller must not modify, and the sequence of its
// highest RequireManifest.
func (group *Group) GetRequirements() (policies *statev1.RequirePolicies, manifestSequence uint64) {
	return group.requiredPolicies, group.readRequiredManifest()
}

// getGroupCount returns zero before the first DelegateNames.
func (group *Group) getGroupCount() uint32 {
	if counts := group.delegation.DecisionGroupCounts; len(counts) > 0 {
		return counts[len(counts)-1]
	}
	return 0
}

// delegateNames passes names only to groups that require what this one does. A later requirement reaches them too,
// because its result here has the new count.
func (group *Group) delegateNames(command *statev1.DelegateNames) *statev1.DecisionResult {
	if command.DecisionGroupCount <= max(group.getGroupCount(), group.id) {
		return &statev1.DecisionResult{}
	}
	if sequence := group.readRequiredManifest(); command.PolicyVersion < group.requiredPolicies.Version || command.ManifestSequence < sequence {
		rejection := reject(apierror.Stale, "policy_version is %d and manifest_sequence %d, expected at least %d and %d",
			command.PolicyVersion, command.ManifestSequence, group.requiredPolicies.Version, sequence)
		rejection.RequiredPolicies, rejection.RequiredManifest = group.requiredPolicies, sequence
		return rejection
	}
	group.delegation.DecisionGroupCounts = append(group.delegation.DecisionGroupCounts, command.DecisionGroupCount)
	group.delegation.MinKeyTimesUnixMs = append(group.delegation.MinKeyTimesUnixMs, group.sealed.MinKeyTimeUnixMs)
	group.store.Set([]byte(delegationKey), statestore.Marshal(group.delegation))
	return &statev1.DecisionResult{}
}

// findDelegatedCount returns the first count under which name hashes to another group, or zero.
func (group *Group) findDelegatedCount(name string) uint32 {
	for _, count := range group.delegation.DecisionGroupCounts {
		if studyspec.GetDecisionGroup(name, int(count)) != group.id {
			return count
		}
	}
	return 0
}

// keepName stops the group from ever delegating a study's name.
func (group *Group) keepName(name string) { group.store.Set([]byte(keptNamePrefix+name), []byte{1}) }

// hasStudyName includes a study that a restore has lost, whose name must stay refused.
func (group *Group) hasStudyName(name string) bool {
	if group.studies.Get(name) != nil {
		return true
	}
	_, isKept := group.store.Get([]byte(keptNamePrefix + name))
	return isKept || group.hasAttemptHistory(name)
}

func (group *Group) findOwner(query *statev1.FindOwner) *statev1.DecisionResult {
	result, id := &statev1.DecisionResult{}, &pomonav1.TransactionID{Hospital: query.Hospital, Key: query.Name}
	if !query.IsTransaction {
		result.HasName = group.hasStudyName(query.Name)
	} else if _, found := group.findTransaction(MakeTransactionSubject(id)); found || group.isKeyRefused(id) {
		// HasName is false, because a restore can lose a key.
		return result
	}
	if !result.HasName {
		result.DelegatedCount = group.findDelegatedCount(query.Name)
	}
	return result
}

// checkStudyOwner rejects an operation on a study that the group does not have, if it has delegated the name.
func (group *Group) checkStudyOwner(name string) *statev1.DecisionResult {
	if group.findDelegatedCount(name) == 0 || group.hasStudyName(name) {
		return nil
	}
	return group.rejectDelegated()
}

// checkKeyOwner rejects an operation on a key that the group does not have, if it has delegated the key.
func (group *Group) checkKeyOwner(id *pomonav1.TransactionID) *statev1.DecisionResult {
	if group.findDelegatedCount(id.Key) == 0 || group.isKeyRefused(id) {
		return nil
	}
	return group.rejectDelegated()
}

// isRefusedByTime reports whether the group refuses key without having its digest. For a key that hashes elsewhere, the bound is
// that of the delegation. A later one would take back keys that an added group has opened since.
func (group *Group) isRefusedByTime(key string) bool {
	minTimeUnixMs := group.sealed.MinKeyTimeUnixMs
	if index := slices.Index(group.delegation.DecisionGroupCounts, group.findDelegatedCount(key)); index >= 0 {
		minTimeUnixMs = group.delegation.MinKeyTimesUnixMs[index]
	}
	return IsKeyOlder(key, minTimeUnixMs)
}

// isKeyRefused is true of a key that the group may have dropped, or whose record a restore has lost. It must stay refused,
// so the group never delegates it.
func (group *Group) isKeyRefused(id *pomonav1.TransactionID) bool {
	return group.isRefusedByTime(id.Key) || group.isKeyRemembered(id) || group.checkLostKey(id) != nil
}

// checkSubjectOwner is for a subject without a record.
func (group *Group) checkSubjectOwner(named subject) *statev1.DecisionResult {
	if id := named.GetTransaction(); id != nil {
		return group.checkKeyOwner(id)
	}
	return group.checkStudyOwner(named.GetAttempt().GetStudy())
}

func (group *Group) rejectDelegated() *statev1.DecisionResult {
	return reject(apierror.Unavailable, "decision group %d has delegated the name to an added group: repeat the call", group.id)
}
